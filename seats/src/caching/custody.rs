//! Invalidates what a node may no longer be the first to see change (rule C2).

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use braidstream_cluster::{Map, Partition};

use super::registry;

#[derive(Default)]
pub struct Custody {
    is_cut_off: AtomicBool,
    /// It shows a second before a cut does, and so at about the time of an election.
    lacks_majority: AtomicBool,
    /// A standby may be selling in its place, or the node is fenced, and so has no map.
    has_stopped_selling: AtomicBool,
}

impl Custody {
    pub fn follow(&self, map: &Map, older: &Map) {
        set_doubt(&self.has_stopped_selling, !map.is_bootstrapped() || !map.site().is_selling());
        let tenure = |it: &Partition| (it.assignment.epoch, it.active());
        for (partition, entry) in map.changed_since(older) {
            let Some(old) = older.partition(partition).map(tenure) else { continue };
            let new = tenure(entry);
            if old != new {
                registry::invalidate_partition(partition);
            }
        }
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
