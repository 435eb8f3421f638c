//! Rule N3: folders of a release without lineages elect no leader until an operator says so.
//!
//! They may be the cluster's own, or those of machines that were given up, or snapshots of a site
//! that has since been replaced. Nothing in them tells which.

use std::time::Duration;

use futures_util::future::join_all;
use tokio::time::{sleep, timeout};

use crate::node::Node;
use crate::standing::Standing;
use crate::wire::Request;
use crate::{RequestError, waiting};

const ELECTION_TIMEOUT: Duration = Duration::from_secs(4);
const REPEAT_INTERVAL: Duration = Duration::from_millis(500);

/// Returns false, having changed nothing, if the cluster has its lineage already.
pub async fn upgrade(node: &Node) -> Result<bool, RequestError> {
    let reason = || waiting::reason(node).unwrap_or_default();
    match node.identity.standing() {
        Standing::Member(lineage) if !lineage.is_provisional() => return Ok(false),
        Standing::Member(_) if node.admission.is_in_place() => {}
        _ => return Err(RequestError::CannotUpgrade(reason())),
    }
    let given_up = node.admission.former_addresses();
    let visits = given_up.iter().map(|(id, address)| node.admission.visit(*id, address));
    if let Some(((id, address), _)) = given_up.iter().zip(join_all(visits).await).find(|it| it.1) {
        return Err(RequestError::GivenUpNodeRuns { node: *id, address: address.clone() });
    }
    node.identity.allow_upgrade();
    let tell_peers = async {
        loop {
            let peers = node.peers.known().into_iter().filter(|&peer| peer != node.id);
            join_all(peers.map(|peer| node.peers.call(peer, Request::Upgrade, ELECTION_TIMEOUT)))
                .await;
            sleep(REPEAT_INTERVAL).await;
        }
    };
    let mut feed = node.feed.subscribe();
    tokio::select! {
        _ = feed.wait_for(|latest| latest.applied.map.lineage().is_some()) => Ok(true),
        _ = timeout(ELECTION_TIMEOUT, tell_peers) => Err(RequestError::UpgradeUnfinished(reason())),
    }
}
