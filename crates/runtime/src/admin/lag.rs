//! Whose fault a link's lag is. The active measures it, but the cause is usually at the other end.

use std::collections::BTreeMap;

use braidstream_replication::NodeId;

use crate::admin::{NodeState, NodeStatus};

/// A node that causes this much lag makes the cluster unhealthy.
pub(crate) const LAGGING_MS: u64 = 1000;

/// The worst lag that each node causes.
pub(crate) fn blame(nodes: &[NodeStatus]) -> BTreeMap<NodeId, u64> {
    let mut caused = BTreeMap::new();
    for (active, replica, lag_ms) in links(nodes) {
        let is_alike = |other_ms: u64| other_ms * 2 >= lag_ms;
        let from_active = links(nodes).filter(|link| link.0.id == active.id && is_alike(link.2));
        let to_replica = links(nodes).filter(|link| link.1.id == replica.id && is_alike(link.2));
        let is_actives_fault = match (active.slow, replica.slow) {
            (Some(_), None) => true,
            (None, Some(_)) => false,
            _ => from_active.count() > to_replica.count(),
        };
        let worst =
            caused.entry(if is_actives_fault { active.id } else { replica.id }).or_insert(0);
        *worst = lag_ms.max(*worst);
    }
    caused
}

/// Each link that lags, as its two ends and the lag. A copy that is being filled is behind by design.
fn links(nodes: &[NodeStatus]) -> impl Iterator<Item = (&NodeStatus, &NodeStatus, u64)> {
    nodes.iter().flat_map(move |active| {
        active.links.iter().filter(|link| link.lag_ms > 0).filter_map(move |link| {
            let replica = nodes.iter().find(|node| node.id == link.peer)?;
            let counts = replica.learners == 0 && replica.state != NodeState::Loading;
            counts.then_some((active, replica, link.lag_ms))
        })
    })
}
