//! Lets a gateway's clients cache a key only while its active is known to be telling of changes (rule C3).

use std::collections::BTreeMap;

use braidstream_replication::{Millis, NodeId};

use crate::caching::registry;
use crate::gateway::Route;

/// From the sending of the last ping that a node has answered. A link may be silent for longer.
const LEASE: Millis = 1_000;

/// When each node's last answered ping was sent.
#[derive(Default)]
pub struct Leases(BTreeMap<NodeId, Millis>);

impl Leases {
    /// The answer comes behind the invalidations of all that the node had staged before the ping.
    pub fn renew(&mut self, node: NodeId, sent_at: Millis) {
        self.0.insert(node, sent_at);
    }

    /// Call it at each heartbeat.
    pub fn enforce(&self, routes: &[Route], now: Millis) {
        invalidate_where(routes, |active| active.is_none_or(|node| self.has_lapsed(node, now)));
    }

    pub fn has_lapsed(&self, node: NodeId, now: Millis) -> bool {
        self.0.get(&node).is_none_or(|&sent_at| now > sent_at + LEASE)
    }

    /// Whether the node has read all that it was sent up to this time.
    pub fn has_heard(&self, node: NodeId, time: Millis) -> bool {
        self.0.get(&node).is_some_and(|&sent_at| sent_at > time)
    }
}

pub fn invalidate_keys_at(node: NodeId, routes: &[Route]) {
    invalidate_where(routes, |active| active == Some(node));
}

pub fn invalidate_moved_keys(old: &[Route], new: &[Route]) {
    let moved = (0..).zip(old.iter().zip(new)).filter(|(_, (old, new))| old != new);
    moved.for_each(|(partition, _)| registry::invalidate_partition(partition));
}

fn invalidate_where(routes: &[Route], is_lost: impl Fn(Option<NodeId>) -> bool) {
    if registry::memory_bytes() > 0 {
        let lost = (0..).zip(routes).filter(|(_, route)| is_lost(route.active));
        lost.for_each(|(partition, _)| registry::invalidate_partition(partition));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::caching::{Custody, Tracker};

    /// An old active mostly says so itself, which hides this rule from tests on real nodes.
    #[test]
    fn a_key_is_invalidated_when_its_partition_has_another_active() {
        registry::configure(1, 1 << 30);
        let tracker = Tracker::new(|| {});
        tracker.track(b"moved", &Custody::default());
        let route = |node| [Route { active: Some(node), history: 0 }];
        invalidate_moved_keys(&route(0), &route(1));
        assert!(tracker.take().is_some());
    }
}
