//! What keeps a starting node from registering, in words for its operator.

use std::sync::Arc;
use std::time::Duration;

use braidstream_cluster::name_nodes;
use tokio::time::sleep;

use crate::node::Node;
use crate::objections::Objection;
use crate::voter;

/// An ordinary start is over before its first check.
const LOG_INTERVAL: Duration = Duration::from_millis(500);

/// Completes "the node ...". `None` once it has registered.
pub fn reason(node: &Node) -> Option<String> {
    if *node.incarnation.borrow() != 0 {
        return None;
    }
    let map = node.feed.latest().map;
    let missing = voter::missing_voters(node);
    let mut other_versions = node.admission.directory.incompatible();
    other_versions.retain(|_| node.route.fresh_leader().is_none());
    let objection = node.admission.objections.first();
    let objection = objection.filter(|_| node.route.fresh_leader().is_none());
    Some(if let Some((peer, Objection::Refusal(denial))) = objection {
        format!(
            "is not admitted by node {peer}: {denial}; if the cluster did move, and node {peer} \
             will not run again, restart this node"
        )
    } else if let Some((peer, Objection::Silence(address))) = objection {
        format!(
            "waits for node {peer} to say whether this data folder is from a copy of the cluster; \
             {address} takes connections but does not answer; resume the process there, or stop \
             it if the cluster did move"
        )
    } else if let Some((peer, denial)) = node.admission.denial() {
        format!("is not admitted by node {peer}: {denial}")
    } else if !other_versions.is_empty() {
        format!(
            "waits because of its version, which cannot run beside that of {}; \
             start all the nodes with the same version",
            name_nodes(&other_versions)
        )
    } else if map.is_bootstrapped() && map.member(node.id).is_none() {
        let address = &node.config.me().client;
        format!("is not a member, and waits for `braidstream rebalance --add {address}`")
    } else if !node.admission.knows_cluster() {
        "is blank, and waits to hear from its cluster; \
         if the cluster is new, start all its founders and run `braidstream found`"
            .into()
    } else if !missing.is_empty() && node.admission.has_no_address_to_try() {
        "has moved, and finds no peer; if the others have moved too, list the present nodes under \
         `members` in every config, in place of the founders and of `[join]`"
            .into()
    } else if node.voter.awaits_word() {
        "is the only Raft voter that its disk knows of, and cannot tell whether the cluster has \
         grown since; if it has, start the other nodes, and if not, run `braidstream force-election`"
            .into()
    } else if node.voter.may_have_twin() && node.route.fresh_leader().is_none() {
        "has moved, and has no vote until a Raft leader has registered it; if the other voters are \
         too few for that, make sure that it is off at its old address, and run \
         `braidstream force-election`"
            .into()
    } else if !voter::is_ready(node) && !missing.is_empty() {
        format!("waits to hear from the Raft voters {missing:?}")
    } else {
        "waits for a Raft leader to register it".into()
    })
}

/// Logs each new reason.
pub async fn log(node: Arc<Node>) {
    let mut logged = String::new();
    loop {
        sleep(LOG_INTERVAL).await;
        let Some(reason) = reason(&node) else { return };
        if reason != logged {
            tracing::warn!("this node {reason}");
            logged = reason;
        }
    }
}
