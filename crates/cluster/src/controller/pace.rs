//! Holds work that can wait to the pace that busy nodes have room for (rule H7).
//!
//! A node has little more than its own load's worth of cores, so a change that comes all at once makes
//! its requests late. The work never stops altogether, so it ends even in an overload.

use std::collections::BTreeMap;

use braidstream_replication::{Millis, NodeId, PartitionId};

use super::view::View;
use super::weights::{OVERLOAD_WAIT_MS, wait_of};
use crate::{Load, MemberState};

/// A node whose requests wait this long has no room.
const SHORT_OF_ROOM_MS: Millis = 20;
/// In a round, a node takes actives with this part of a mean node's load...
const PART_WITH_ROOM: Load = 8;
/// ...or with this part, if it has no room and the giver is no worse off.
const PART_WITHOUT_ROOM: Load = 100;
/// A move that has begun goes on whatever the room. So a busy node runs only a few at a time.
const BUSY_MOVES_PER_NODE: usize = 4;
/// Each change of the map costs every node some CPU, so busy ones get fewer and larger changes.
const BUSY_BATCH_INTERVALS: u64 = 4;
/// A node with no room starts a move once in this many rounds.
const ROUNDS_PER_MOVE_WITHOUT_ROOM: u64 = 2;

#[derive(Default)]
pub(super) struct Pace {
    /// `None` while the load is light, and nothing is held back.
    mean_load: Option<Load>,
    loads: Vec<Load>,
    /// The load of the actives that each node has been handed in this round.
    taken: BTreeMap<NodeId, Load>,
    last_move: BTreeMap<NodeId, Millis>,
}

impl Pace {
    /// Takes each partition's load.
    pub fn begin_round(&mut self, view: &View, loads: Vec<Load>) {
        let mean = loads.iter().sum::<Load>() / view.nodes.len().max(1) as Load;
        self.mean_load = Some(mean).filter(|&it| it >= view.settings.busy_load);
        self.loads = loads;
        self.taken.clear();
        self.last_move.retain(|node, _| view.nodes.contains_key(node));
    }

    /// Each partition's load, unless they are light.
    pub fn busy_loads(&self) -> Option<&[Load]> {
        self.mean_load.map(|_| &self.loads[..])
    }

    /// For how many batch intervals steps are gathered into one change of the map.
    pub fn intervals_per_batch(&self, view: &View) -> u64 {
        let is_any_stopping = view.map.members().any(|it| it.state == MemberState::Stopping);
        let is_paced = self.mean_load.is_some() && !is_any_stopping;
        if is_paced { BUSY_BATCH_INTERVALS } else { 1 }
    }

    /// The last partition of a round may pass the limit, so that one of any load gets its turn.
    pub fn may_hand_over(&self, view: &View, from: NodeId, to: NodeId) -> bool {
        let [giver_ms, taker_ms] = [from, to].map(|node| wait_of(view, node).unwrap_or(0));
        // On busy hosts every request waits, so that no node ever has room.
        let long_ms = if is_in_debt(view, to) { OVERLOAD_WAIT_MS } else { SHORT_OF_ROOM_MS };
        let is_relief = giver_ms >= long_ms && taker_ms < giver_ms.min(OVERLOAD_WAIT_MS);
        let part = if is_relief || has_room(view, to) { PART_WITH_ROOM } else { PART_WITHOUT_ROOM };
        self.mean_load.is_none_or(|mean| self.taken.get(&to).is_none_or(|&it| it < mean / part))
    }

    pub fn note_handover(&mut self, id: PartitionId, to: NodeId) {
        *self.taken.entry(to).or_default() += self.loads.get(usize::from(id)).unwrap_or(&0);
    }

    /// Whether the node may begin to send, or to receive, a copy beside those that are `running`.
    pub fn may_copy(&self, view: &View, node: NodeId, running: usize) -> bool {
        let pause = ROUNDS_PER_MOVE_WITHOUT_ROOM * view.settings.load_interval();
        let is_due = self.last_move.get(&node).is_none_or(|at| view.now - at >= pause);
        self.mean_load.is_none()
            || (running < BUSY_MOVES_PER_NODE && (has_room(view, node) || is_due))
    }

    pub fn note_move(&mut self, view: &View, node: NodeId) {
        self.last_move.insert(node, view.now);
    }
}

/// A node that has just caught up has no requests to wait, so only its debt shows that it is full.
/// The vitals come five times as often as the load reports, and show a queue sooner.
fn has_room(view: &View, node: NodeId) -> bool {
    !is_in_debt(view, node)
        && wait_of(view, node).is_none_or(|wait| wait < SHORT_OF_ROOM_MS)
        && !view.is_overloaded(node)
}

fn is_in_debt(view: &View, node: NodeId) -> bool {
    view.load(node).is_some_and(|it| it.debt_percent >= 100)
}
