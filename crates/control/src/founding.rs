//! Rule N1: a cluster is founded once, by an operator.
//!
//! Blank founders cannot tell a new cluster from one that goes on without them. So a blank log
//! neither ends a recovery nor wins a vote, until [`found`] has asked all the founders and none
//! knows of a cluster. If one exists all the same, the two differ in their founding id, and their
//! nodes refuse each other.

use std::time::Duration;

use futures_util::future::join_all;
use tokio::time::timeout;

use crate::RequestError;
use crate::guard::RunId;
use crate::node::Node;
use crate::types::FoundingId;
use crate::wire::{Reply, Request};

const CALL_PATIENCE: Duration = Duration::from_secs(2);
const ELECTION_PATIENCE: Duration = Duration::from_secs(5);

/// Returns false, having changed nothing, if a founder knows that the cluster exists.
pub async fn found(node: &Node, dry_run: bool) -> Result<bool, RequestError> {
    let Some(runs) = ask_founders(node, None).await? else { return Ok(false) };
    if !dry_run {
        // Random, and yet the same for two operators who found at once.
        let founding = runs.into_iter().fold(0, |id, run| id ^ run);
        // The first ones may elect a leader before the last is asked, so the answers mean nothing.
        ask_founders(node, Some(founding)).await.ok();
        let mut feed = node.feed.subscribe();
        let has_map = feed.wait_for(|latest| latest.applied.map.is_bootstrapped());
        timeout(ELECTION_PATIENCE, has_map).await.map_err(|_| RequestError::NoAnswer)?.ok();
    }
    Ok(true)
}

/// Returns their runs, or `None` if one of them knows of the cluster.
async fn ask_founders(
    node: &Node,
    founding: Option<FoundingId>,
) -> Result<Option<Vec<RunId>>, RequestError> {
    if node.admission.knows_cluster() {
        return Ok(None);
    }
    let asks = node.config.members.iter().map(|founder| async move {
        let reply = if founder.id == node.id {
            Ok(answer(node, founding).await)
        } else {
            node.peers.call(founder.id, Request::Found(founding), CALL_PATIENCE).await
        };
        (founder.id, reply)
    });
    let (mut runs, mut silent) = (Vec::new(), Vec::new());
    for (founder, reply) in join_all(asks).await {
        match reply {
            Ok(Reply::Blank(run)) => runs.push(run),
            Ok(_) => return Ok(None),
            Err(_) => silent.push(founder),
        }
    }
    if silent.is_empty() { Ok(Some(runs)) } else { Err(RequestError::FoundersMissing(silent)) }
}

pub async fn answer(node: &Node, founding: Option<FoundingId>) -> Reply {
    if let Some(founding) = founding
        && node.admission.join_founding(founding).await
    {
        node.voter.allow_founding();
    }
    if node.admission.knows_cluster() { Reply::Nothing } else { Reply::Blank(node.run) }
}
