//! Holds back a forced election until the members that it leaves out can no longer serve (rule T4).
//!
//! A member whose map has the forced election tells the time to no peer whose map lacks it. So once
//! every live member has that map, the others evaluate no more requests.

use std::collections::BTreeSet;

use braidstream_replication::NodeId;

use crate::Map;

#[derive(Default)]
pub(super) struct ForceWait {
    /// The [`Map::last_forced`] that this wait is for.
    last_forced: u64,
    /// The members that have reported a map at least that new. A restart does not undo that.
    informed: BTreeSet<NodeId>,
}

impl ForceWait {
    pub fn note_map(&mut self, map: &Map) {
        if self.last_forced != map.last_forced() {
            *self = Self { last_forced: map.last_forced(), ..Self::default() };
        }
    }

    pub fn note_heartbeat(&mut self, node: NodeId, map_version: u64) {
        if map_version >= self.last_forced {
            self.informed.insert(node);
        }
    }

    pub fn is_over(&self, map: &Map) -> bool {
        let mut members = map.members().map(|it| it.info.id);
        members.all(|node| self.informed.contains(&node) || !map.is_alive(node))
    }
}
