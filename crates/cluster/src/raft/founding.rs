//! Rule N1: a cluster is founded once, by an operator.
//!
//! Blank founders cannot tell a new cluster from one that goes on without them. So a blank log
//! neither ends a recovery nor wins a vote, until [`found`] has asked all the founders and none
//! knows of a cluster.

use std::time::Duration;

use futures_util::future::join_all;
use tokio::time::timeout;

use crate::raft::RequestError;
use crate::raft::node::Node;
use crate::raft::wire::{Reply, Request};

const CALL_PATIENCE: Duration = Duration::from_secs(2);
const ELECTION_PATIENCE: Duration = Duration::from_secs(5);

/// Returns false, having changed nothing, if a founder knows that the cluster exists.
pub async fn found(node: &Node, dry_run: bool) -> Result<bool, RequestError> {
    if !ask_founders(node, false).await? {
        return Ok(false);
    }
    if !dry_run {
        // The first ones may elect a leader before the last is asked, so the answers mean nothing.
        ask_founders(node, true).await?;
        let mut feed = node.feed.subscribe();
        let has_map = feed.wait_for(|latest| latest.applied.map.is_bootstrapped());
        timeout(ELECTION_PATIENCE, has_map).await.map_err(|_| RequestError::NoAnswer)?.ok();
    }
    Ok(true)
}

/// Returns whether all of them are blank.
async fn ask_founders(node: &Node, go_ahead: bool) -> Result<bool, RequestError> {
    if knows_cluster(node) {
        return Ok(false);
    }
    let asks = node.config.members.iter().map(|founder| async move {
        let reply = if founder.id == node.id {
            Ok(answer(node, go_ahead))
        } else {
            node.peers.call(founder.id, Request::Found { go_ahead }, CALL_PATIENCE).await
        };
        (founder.id, reply)
    });
    let mut silent = Vec::new();
    for (founder, reply) in join_all(asks).await {
        match reply {
            Ok(Reply::Founder { knows_cluster: true }) => return Ok(false),
            Ok(Reply::Founder { .. }) => {}
            _ => silent.push(founder),
        }
    }
    match silent.is_empty() {
        true => Ok(true),
        false if go_ahead => Err(RequestError::NoAnswer),
        false => Err(RequestError::FoundersMissing(silent)),
    }
}

pub fn answer(node: &Node, go_ahead: bool) -> Reply {
    let knows_cluster = knows_cluster(node);
    if go_ahead && !knows_cluster {
        node.voter.allow_founding();
    }
    Reply::Founder { knows_cluster }
}

/// Whether this node has been part of the cluster, or has heard from a node that has.
pub fn knows_cluster(node: &Node) -> bool {
    let has_history = node.store.state().has_history();
    has_history || node.route.last_heard().is_some() || node.voter.has_heard_of_a_log()
}
