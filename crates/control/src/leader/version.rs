//! Raises the map's cluster version, once the last member has been upgraded.

use std::convert::Infallible;

use braidstream_cluster::{CLUSTER_VERSION, Command, OLDEST_PEER_VERSION};
use tokio::time::sleep;

use super::watch::CHECK_INTERVAL;
use crate::node::{Leader, Node};
use crate::types::Raft;

/// No older peer is admitted, so this waits for nobody. It comes before any order, since an older
/// map would not record the addresses that a move or a removal leaves.
pub async fn raise_to_oldest(node: &Node, raft: &Raft) {
    while node.feed.latest().map.cluster_version() < OLDEST_PEER_VERSION {
        let command = Command::RaiseClusterVersion(OLDEST_PEER_VERSION);
        if raft.client_write(command.into()).await.is_err() {
            sleep(CHECK_INTERVAL).await;
        }
    }
}

pub async fn raise(node: &Node, leader: &Leader) -> Infallible {
    while node.feed.latest().map.cluster_version() < CLUSTER_VERSION {
        if are_all_upgraded(node) {
            leader.commit(Command::RaiseClusterVersion(CLUSTER_VERSION)).await.ok();
        }
        sleep(CHECK_INTERVAL).await;
    }
    std::future::pending().await
}

/// Whether every member has told this node that it knows this node's version.
fn are_all_upgraded(node: &Node) -> bool {
    let map = node.feed.latest().map;
    let mut peers =
        map.members().map(|it| it.info.id).filter(|&id| id != node.id && !map.was_given_up(id));
    peers.all(|id| node.admission.directory.cluster_version(id) >= CLUSTER_VERSION)
}
