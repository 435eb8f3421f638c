//! Paces the handovers to each node by how long its requests wait (M2).
//!
//! A handover is quick, but the new active may have its keys on disk, as after a restart. That shows
//! only once it serves. So a node gets a few actives, and then more for as long as it copes.

use std::collections::BTreeMap;

use braidstream_replication::{Millis, NodeId};

use super::view::View;
use crate::Partition;

/// What a node is handed in its first round, and what each calm round adds.
const STEP: usize = 4;
const LONG_WAIT_MS: Millis = 40;

/// The nodes that are being handed actives. A round lasts from one heartbeat to the next.
#[derive(Default)]
pub(super) struct HandoverPace(BTreeMap<NodeId, Round>);

struct Round {
    began_at: Millis,
    allowed: usize,
    taken: usize,
}

impl HandoverPace {
    pub fn has_room(&mut self, view: &View, partition: &Partition, successor: NodeId) -> bool {
        !is_paced(view, partition) || {
            let round = self.round(view, successor);
            round.taken < round.allowed
        }
    }

    pub fn count(&mut self, view: &View, successor: NodeId) {
        self.round(view, successor).taken += 1;
    }

    fn round(&mut self, view: &View, node: NodeId) -> &mut Round {
        let first = Round { began_at: view.now, allowed: STEP, taken: 0 };
        let round = self.0.entry(node).or_insert(Round { ..first });
        let age = view.now - round.began_at;
        if age >= view.settings.heartbeat_interval {
            let allowed = match () {
                _ if age >= view.settings.handover_damping => STEP,
                _ if is_strained(view, node) => STEP.max(round.allowed / 2),
                _ if round.taken >= round.allowed => round.allowed + STEP,
                _ => round.allowed,
            };
            *round = Round { allowed, ..first };
        }
        round
    }
}

/// A node with hardly any load hands over none, and one that is stopping or overloaded cannot wait.
fn is_paced(view: &View, partition: &Partition) -> bool {
    let is_loaded =
        |active| view.load(active).is_some_and(|it| it.total() >= view.settings.noticeable_load);
    !view.is_relieving(partition)
        && partition.active().is_some_and(|active| view.is_up(active) && is_loaded(active))
}

/// Whether some request of the node has just had a long wait.
pub(super) fn is_strained(view: &View, node: NodeId) -> bool {
    let longest = view.vitals(node).map_or(0, |it| it.delays.longest_wait_ms);
    view.without_travel(node, longest) >= LONG_WAIT_MS
}
