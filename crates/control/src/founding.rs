//! Rule N1: a cluster is founded once, by an operator.
//!
//! Blank founders cannot tell a new cluster from one that goes on without them. So a blank log
//! neither ends a recovery nor wins a vote, until [`found`] has asked all the founders and none
//! knows of a cluster. If one exists all the same, the two differ in their founding id, and their
//! nodes refuse each other.
//!
//! Attempts may overlap, and founders may restart between them. They still end in one cluster, since
//! only one founder, the *opener*, leads from a blank log. The id is that of its run, and it
//! campaigns only once all the others have taken that id.

use std::time::Duration;

use braidstream_replication::NodeId;
use futures_util::future::join_all;
use tokio::time::timeout;

use crate::RequestError;
use crate::node::Node;
use crate::storage::first_voters;
use crate::types::FoundingId;
use crate::wire::{Reply, Request};

const CALL_PATIENCE: Duration = Duration::from_secs(2);
const ELECTION_PATIENCE: Duration = Duration::from_secs(5);

/// Returns false, having changed nothing, if a founder knows that the cluster exists.
pub async fn found(node: &Node, dry_run: bool) -> Result<bool, RequestError> {
    if !are_all_blank(node, None).await? {
        return Ok(false);
    }
    if !dry_run {
        // Another operator's attempt may get there first, so only the map tells the outcome.
        match opener(node).filter(|&opener| opener != node.id) {
            Some(opener) => drop(node.peers.call(opener, Request::Open, CALL_PATIENCE * 2).await),
            None => drop(open(node).await),
        }
        let mut feed = node.feed.subscribe();
        let has_map = feed.wait_for(|latest| latest.applied.map.is_bootstrapped());
        timeout(ELECTION_PATIENCE, has_map).await.map_err(|_| RequestError::NoAnswer)?.ok();
    }
    Ok(true)
}

fn opener(node: &Node) -> Option<NodeId> {
    first_voters(&node.config).last().map(|founder| founder.id)
}

/// The opener asks again itself. A founder that has answered this run takes nothing more from an
/// earlier one, so it cannot turn out to have that run's entries.
pub async fn open(node: &Node) -> Reply {
    if opener(node) == Some(node.id)
        && are_all_blank(node, None).await == Ok(true)
        && are_all_blank(node, Some(node.run)).await == Ok(true)
        && (node.voter.is_opener() || node.admission.join_founding(node.run).await)
    {
        node.voter.allow_opening();
    }
    Reply::Nothing
}

/// Whether no founder knows of the cluster. Given an id, the other founders take it.
async fn are_all_blank(node: &Node, founding: Option<FoundingId>) -> Result<bool, RequestError> {
    if node.admission.knows_cluster() {
        return Ok(false);
    }
    let others = node.config.members.iter().filter(|founder| founder.id != node.id);
    let asks = others.map(|founder| async move {
        (founder.id, node.peers.call(founder.id, Request::Found(founding), CALL_PATIENCE).await)
    });
    let mut silent = Vec::new();
    for (founder, reply) in join_all(asks).await {
        match reply {
            Ok(Reply::Blank(_)) => {}
            Ok(_) => return Ok(false),
            Err(_) => silent.push(founder),
        }
    }
    if silent.is_empty() { Ok(true) } else { Err(RequestError::FoundersMissing(silent)) }
}

pub async fn answer(node: &Node, founding: Option<FoundingId>) -> Reply {
    let openers_run = opener(node).and_then(|opener| node.admission.directory.admitted(opener));
    if let Some(founding) = founding {
        if openers_run != Some(founding) || !node.admission.join_founding(founding).await {
            return Reply::Nothing;
        }
        node.voter.allow_founding();
    }
    if node.admission.knows_cluster() { Reply::Nothing } else { Reply::Blank(node.run) }
}
