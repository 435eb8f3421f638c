//! Holds back a forced election until the members that it leaves out can no longer serve (rule T4).
//!
//! A member whose map has the forced election tells the time to no peer whose map lacks it. So once
//! every live member has that map, the others can renew no lease, and the wait begins.

use std::collections::BTreeSet;

use braidstream_replication::{Millis, NodeId};

use crate::{LEASE, Map, WITNESSES};

/// For what the witnesses' clocks may be off by, and for the requests that are under way.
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
            nodes().count() >= 2 * WITNESSES && self.waited < LEASE + LEASE_MARGIN;
        let mut uninformed = nodes().filter(|node| !self.informed.contains(node));
        uninformed.all(|node| !map.is_alive(node) && !may_have_leases)
    }
}
