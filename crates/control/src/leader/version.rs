//! Raises the map's cluster version, once the last member has been upgraded.

use std::convert::Infallible;

use braidstream_cluster::{CLUSTER_VERSION, Command};
use tokio::time::sleep;

use super::watch::CHECK_INTERVAL;
use crate::node::{Leader, Node};

pub async fn raise(node: &Node, leader: &Leader) -> Infallible {
    while node.feed.latest().map.cluster_version() < CLUSTER_VERSION {
        if is_known_to_all(node) {
            leader.commit(Command::RaiseClusterVersion(CLUSTER_VERSION)).await.ok();
        }
        sleep(CHECK_INTERVAL).await;
    }
    std::future::pending().await
}

fn is_known_to_all(node: &Node) -> bool {
    let map = node.feed.latest().map;
    let mut peers =
        map.members().map(|it| it.info.id).filter(|&id| id != node.id && !map.was_given_up(id));
    peers.all(|id| node.admission.directory.cluster_version(id) >= CLUSTER_VERSION)
}
