//! Holds work that can wait to the pace that busy nodes have room for (rule H7).
//!
//! A node has little more than its own load's worth of cores, so a change that comes all at once makes
//! its requests late. The work never stops altogether, so it ends even in an overload.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use braidstream_replication::{Millis, NodeId, PartitionId};

use super::room::wait_of;
use super::view::View;
use crate::{Load, MemberState};

/// A node whose requests wait this long has no room.
const SHORT_OF_ROOM_MS: Millis = 20;
/// One whose requests wait this long is overloaded.
const OVERLOAD_WAIT_MS: Millis = 100;
/// In a round, a node takes actives with this part of a mean node's load...
const PART_WITH_ROOM: Load = 8;
/// ...or with this part, if it has no room and the giver is no worse off.
const PART_WITHOUT_ROOM: Load = 100;
/// A move that has begun goes on whatever the room. So a busy node runs only a few at a time.
const BUSY_MOVES_PER_NODE: usize = 4;
/// Each change of the map costs every node some CPU, so busy ones get fewer and larger changes.
const BUSY_BATCH_INTERVALS: u64 = 4;
/// Each batch of handovers holds up the pipelines behind them, so a round's go together. This many
/// times as many may run at a time.
const BUSY_HANDOVER_BATCHES: usize = 8;
/// In a round, a node with no room begins to send and receive copies of this many bytes.
const COPY_BYTES_WITHOUT_ROOM: u64 = 4 << 20;
/// A small copy costs its changes of the map too. A large one is paced as it is sent.
const COUNTED_COPY_BYTES: RangeInclusive<u64> = 256 << 10..=2 * COPY_BYTES_WITHOUT_ROOM;

#[derive(Default)]
pub(super) struct Pace {
    /// `None` while the load is light, and nothing is held back.
    mean_load: Option<Load>,
    loads: Vec<Load>,
    /// The load of the actives that each node has been handed in this round.
    taken: BTreeMap<NodeId, Load>,
    /// The bytes of the copies that each node has begun, less each round's allowance since.
    copied: BTreeMap<NodeId, u64>,
}

impl Pace {
    /// Takes each partition's load.
    pub fn begin_round(&mut self, view: &View, loads: Vec<Load>) {
        let mean = loads.iter().sum::<Load>() / view.nodes.len().max(1) as Load;
        self.mean_load = Some(mean).filter(|&it| it >= view.settings.busy_load);
        self.loads = loads;
        self.taken.clear();
        self.copied.retain(|_, bytes| {
            *bytes = bytes.saturating_sub(COPY_BYTES_WITHOUT_ROOM);
            *bytes > 0
        });
    }

    /// Each partition's load, unless they are light.
    pub fn busy_loads(&self) -> Option<&[Load]> {
        self.mean_load.map(|_| &self.loads[..])
    }

    /// For how many batch intervals steps are gathered into one change of the map.
    pub fn intervals_per_batch(&self, view: &View) -> u64 {
        if self.is_gathering(view) { BUSY_BATCH_INTERVALS } else { 1 }
    }

    /// How many times the usual number of handovers one change of the map may have.
    pub fn handover_batches(&self, view: &View) -> usize {
        if self.is_gathering(view) { BUSY_HANDOVER_BATCHES } else { 1 }
    }

    fn is_gathering(&self, view: &View) -> bool {
        self.mean_load.is_some() && view.map.members().all(|it| it.state != MemberState::Stopping)
    }

    /// The last partition of a round may pass the limit, so that one of any load gets its turn.
    pub fn may_hand_over(&self, view: &View, from: NodeId, to: NodeId) -> bool {
        let [giver_ms, taker_ms] = [from, to].map(|node| wait_of(view, node).unwrap_or(0));
        // On busy hosts every request waits, so that no node ever has room.
        let long_ms = if is_in_debt(view, to) { OVERLOAD_WAIT_MS } else { SHORT_OF_ROOM_MS };
        let is_relief = giver_ms >= long_ms && taker_ms < giver_ms.min(OVERLOAD_WAIT_MS);
        // At a high rate every node has a short queue. It is no reason to leave the load uneven.
        let fits = if view.is_overloaded(from) { keeps_up(view, to) } else { has_room(view, to) };
        let part = if is_relief || fits { PART_WITH_ROOM } else { PART_WITHOUT_ROOM };
        self.mean_load.is_none_or(|mean| self.taken.get(&to).is_none_or(|&it| it < mean / part))
    }

    pub fn note_handover(&mut self, id: PartitionId, to: NodeId) {
        *self.taken.entry(to).or_default() += self.loads.get(usize::from(id)).unwrap_or(&0);
    }

    /// Whether the node may begin to send, or to receive, a copy beside those that are `running`.
    pub fn may_copy(&self, view: &View, node: NodeId, running: usize) -> bool {
        let is_due = self.copied.get(&node).is_none_or(|&bytes| bytes < COPY_BYTES_WITHOUT_ROOM);
        self.mean_load.is_none()
            || (running < BUSY_MOVES_PER_NODE && (has_room(view, node) || is_due))
    }

    pub fn note_move(&mut self, node: NodeId, bytes: u64) {
        let (least, most) = COUNTED_COPY_BYTES.into_inner();
        let copied = self.copied.entry(node).or_default();
        // What it began while it had room must not stop it for long once it has none.
        *copied = (*copied).min(COPY_BYTES_WITHOUT_ROOM) + bytes.clamp(least, most);
    }
}

/// The vitals come five times as often as the load reports, and show a queue sooner.
fn has_room(view: &View, node: NodeId) -> bool {
    keeps_up(view, node) && !view.is_overloaded(node)
}

/// A node that has just caught up has no requests to wait, so only its debt shows that it is full.
fn keeps_up(view: &View, node: NodeId) -> bool {
    !is_in_debt(view, node) && wait_of(view, node).is_none_or(|wait| wait < SHORT_OF_ROOM_MS)
}

fn is_in_debt(view: &View, node: NodeId) -> bool {
    view.load(node).is_some_and(|it| it.debt_percent >= 100)
}
