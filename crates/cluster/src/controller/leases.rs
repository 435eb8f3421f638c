//! Holds back a forced election until the members that it leaves out can no longer serve (rule T4).
//!
//! A member whose map has the forced election tells the time to no peer whose map lacks it. So once
//! every live member has that map, the others evaluate no more requests. In a large cluster, nodes
//! of 0.6.0 go on for a lease by five members' clocks, so the election waits that out too.

use std::collections::BTreeSet;

use braidstream_replication::{Millis, NodeId};

use crate::{LEASE, Map};

/// In a smaller cluster, 0.6.0 has no leases.
const MIN_MEMBERS_FOR_LEASES: usize = 10;
/// For what the five clocks may be off by, and for the requests that are under way.
const LEASE_MARGIN: Millis = 500;

#[derive(Default)]
pub(super) struct LeaseWait {
    /// The [`Map::last_forced`] that this wait is for.
    last_forced: u64,
    /// The members that have reported a map at least that new. A restart does not undo that.
    informed: BTreeSet<NodeId>,
    waited: Millis,
}

impl LeaseWait {
    pub fn note_map(&mut self, map: &Map) {
        if self.last_forced != map.last_forced() {
            *self = Self { last_forced: map.last_forced(), ..Self::default() };
        }
    }

    pub fn note_heartbeat(&mut self, node: NodeId, map_version: u64) {
        // Until now it may have been renewing leases.
        if map_version >= self.last_forced && self.informed.insert(node) {
            self.waited = 0;
        }
    }

    pub fn advance(&mut self, elapsed: Millis) {
        self.waited += elapsed;
    }

    pub fn is_over(&self, map: &Map) -> bool {
        // A node that was removed while it was cut off is still a member in its own map.
        let nodes = || map.members().map(|it| it.info.id).chain(map.removed().iter().copied());
        let may_have_leases =
            nodes().count() >= MIN_MEMBERS_FOR_LEASES && self.waited < LEASE + LEASE_MARGIN;
        let mut uninformed = nodes().filter(|node| !self.informed.contains(node));
        uninformed.all(|node| !map.is_alive(node) && !may_have_leases)
    }
}
