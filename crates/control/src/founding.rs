//! Rule N1: a cluster is founded once, by an operator.
//!
//! Blank founders cannot tell a new cluster from one that goes on without them. So a blank log
//! neither ends a recovery nor wins a vote, until [`found`] has asked all the founders and none
//! knows of a cluster. If one exists all the same, the two differ in their lineage, and their
//! nodes refuse each other.
//!
//! Attempts may overlap, and founders may restart between them. They still end in one cluster, since
//! only one founder, the *opener*, leads from a blank log. The id is that of its run, and it
//! campaigns only once all the others have taken that id.

use std::time::Duration;

use braidstream_cluster::LineageId;
use braidstream_replication::NodeId;
use futures_util::FutureExt;
use futures_util::future::{join, join_all};
use tokio::time::sleep;

use crate::RequestError;
use crate::node::Node;
use crate::peers::CallError;
use crate::storage::first_voters;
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
        tokio::select! {
            _ = has_map => {}
            (cause, ()) = join(explain_delay(node), sleep(ELECTION_PATIENCE)) => return Err(cause),
        }
    }
    Ok(true)
}

/// All the founders have answered this node, but they may not reach each other.
async fn explain_delay(node: &Node) -> RequestError {
    sleep(CALL_PATIENCE).await;
    let others = first_voters(&node.config).into_iter().filter(|voter| voter.id != node.id);
    let asks = others.map(|voter| async move {
        let patience = ELECTION_PATIENCE - CALL_PATIENCE;
        match node.peers.call(voter.id, Request::SilentFounders, patience).await {
            Ok(Reply::SilentFounders(silent)) if !silent.is_empty() => {
                Some(RequestError::FoundersApart { asker: voter.id, silent })
            }
            _ => None,
        }
    });
    join_all(asks).await.into_iter().flatten().next().unwrap_or(RequestError::NoAnswer)
}

pub async fn silent_founders(node: &Node) -> Vec<NodeId> {
    let replies = ask_founders(node, Request::Ping).await;
    replies.into_iter().filter(|(_, reply)| reply.is_err()).map(|(founder, _)| founder).collect()
}

async fn ask_founders(node: &Node, request: Request) -> Vec<(NodeId, Result<Reply, CallError>)> {
    let others = node.config.members.iter().map(|it| it.id).filter(|&id| id != node.id);
    let ask = |id| node.peers.call(id, request.clone(), CALL_PATIENCE).map(move |it| (id, it));
    join_all(others.map(ask)).await
}

fn opener(node: &Node) -> Option<NodeId> {
    first_voters(&node.config).last().map(|founder| founder.id)
}

/// The opener asks again itself. A founder that has answered this run takes nothing more from an
/// earlier one, so it cannot turn out to have that run's entries.
pub async fn open(node: &Node) -> Reply {
    if opener(node) == Some(node.id)
        && are_all_blank(node, None).await == Ok(true)
        && are_all_blank(node, Some(LineageId(node.run))).await == Ok(true)
        && (node.voter.is_opener() || node.identity.join_founding(LineageId(node.run)).await)
    {
        node.voter.allow_opening();
    }
    Reply::Nothing
}

/// Whether no founder knows of the cluster. Given an id, the other founders take it.
async fn are_all_blank(node: &Node, founding: Option<LineageId>) -> Result<bool, RequestError> {
    if !node.identity.is_blank() {
        return Ok(false);
    }
    let (mut silent, mut differing) = (Vec::new(), Vec::new());
    for (founder, reply) in ask_founders(node, Request::Found(founding)).await {
        match reply {
            Ok(Reply::Blank { copies }) => {
                differing.extend((copies != node.config.copies).then_some(founder))
            }
            Ok(_) => return Ok(false),
            Err(_) => silent.push(founder),
        }
    }
    if !silent.is_empty() {
        Err(RequestError::FoundersMissing(silent))
    } else if !differing.is_empty() {
        Err(RequestError::CopiesDiffer { node: node.id, copies: node.config.copies, differing })
    } else {
        Ok(true)
    }
}

pub async fn answer(node: &Node, founding: Option<LineageId>) -> Reply {
    let openers_run = opener(node).and_then(|opener| node.admission.directory.admitted(opener));
    if let Some(founding) = founding {
        if openers_run != Some(founding.0) || !node.identity.join_founding(founding).await {
            return Reply::Nothing;
        }
        node.voter.allow_founding();
    }
    if node.identity.is_blank() {
        Reply::Blank { copies: node.config.copies }
    } else {
        Reply::Nothing
    }
}
