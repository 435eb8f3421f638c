//! Invalidates what a node may no longer be the first to see change (rule C2).

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use braidstream_cluster::Map;
use braidstream_replication::{Epoch, NodeId};
use parking_lot::Mutex;

use super::registry;

#[derive(Default)]
pub struct Custody {
    /// For each partition, in the last map.
    tenures: Mutex<Vec<(Epoch, Option<NodeId>)>>,
    is_cut_off: AtomicBool,
    /// It shows a second before a cut does, and so at about the time of an election.
    lacks_majority: AtomicBool,
    /// A standby may be selling in its place, or the node is fenced, and so has no map.
    has_stopped_selling: AtomicBool,
}

impl Custody {
    pub fn follow(&self, map: &Map) {
        let tenures = map.partitions().map(|(_, it)| (it.assignment.epoch, it.active()));
        let tenures = Vec::from_iter(tenures);
        set_doubt(&self.has_stopped_selling, tenures.is_empty() || !map.site().is_selling());
        let mut known = self.tenures.lock();
        for ((partition, old), new) in (0..).zip(&*known).zip(&tenures) {
            if old != new {
                registry::invalidate_partition(partition);
            }
        }
        *known = tenures;
    }

    pub fn set_cut_off(&self, is_cut_off: bool) {
        set_doubt(&self.is_cut_off, is_cut_off);
    }

    pub fn set_lacks_majority(&self, lacks_majority: bool) {
        set_doubt(&self.lacks_majority, lacks_majority);
    }

    /// Whether keys may change elsewhere with no further news. Nothing stays cached meanwhile.
    pub(super) fn is_in_doubt(&self) -> bool {
        [&self.is_cut_off, &self.lacks_majority, &self.has_stopped_selling]
            .iter()
            .any(|it| it.load(SeqCst))
    }
}

fn set_doubt(doubt: &AtomicBool, is_in_doubt: bool) {
    doubt.store(is_in_doubt, SeqCst);
    if is_in_doubt {
        registry::invalidate_all();
    }
}
