//! Raises the map's cluster version, once the last member has been upgraded.

use std::convert::Infallible;

use braidstream_cluster::{CLUSTER_VERSION, Command};
use braidstream_replication::NodeId;
use tokio::time::sleep;

use super::watch::CHECK_INTERVAL;
use crate::RequestError;
use crate::node::{Leader, Node};

pub async fn raise(node: &Node, leader: &Leader) -> Infallible {
    while node.feed.latest().map.cluster_version() < CLUSTER_VERSION {
        if holdouts(node).is_empty() {
            leader.commit(Command::RaiseClusterVersion(CLUSTER_VERSION)).await.ok();
        }
        sleep(CHECK_INTERVAL).await;
    }
    std::future::pending().await
}

/// What to log before `leaving` are moved or removed. A map of an earlier version would not record
/// the addresses that they leave, so nothing would stop old snapshots there.
pub fn before_departure(node: &Node, leaving: &[NodeId]) -> Result<Option<Command>, RequestError> {
    let map = node.feed.latest().map;
    if leaving.is_empty() || map.cluster_version() >= CLUSTER_VERSION {
        return Ok(None);
    }
    let mut holdouts = holdouts(node);
    holdouts.retain(|&id| map.is_alive(id) || !leaving.contains(&id));
    match holdouts.is_empty() {
        true => Ok(Some(Command::RaiseClusterVersion(CLUSTER_VERSION))),
        false => Err(RequestError::NotUpgraded(holdouts)),
    }
}

/// The members that have not told this node that they know its version.
fn holdouts(node: &Node) -> Vec<NodeId> {
    let map = node.feed.latest().map;
    let peers =
        map.members().map(|it| it.info.id).filter(|&id| id != node.id && !map.was_given_up(id));
    peers.filter(|&id| node.admission.directory.cluster_version(id) < CLUSTER_VERSION).collect()
}
