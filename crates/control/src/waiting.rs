//! What keeps a node from serving, in words for its operator.

use std::sync::Arc;
use std::time::Duration;

use braidstream_cluster::{Lineage, name_nodes};
use tokio::time::sleep;

use crate::handshake::Denial;
use crate::node::Node;
use crate::standing::{Service, Standing};
use crate::voter;

/// An ordinary start is over before its first check.
const LOG_INTERVAL: Duration = Duration::from_millis(500);

/// Completes "the node ...". `None` while it serves.
pub fn reason(node: &Node) -> Option<String> {
    if is_serving(node) {
        return None;
    }
    let is_sealed = node.store.state().fence.as_ref().is_some_and(|it| it.is_seal);
    Some(match node.identity.standing() {
        Standing::Fenced { lineage, .. } if is_sealed => format!(
            "is sealed for a move. If the cluster has gone on elsewhere, delete this node's \
             `data_dir`. If not, run `braidstream recover --replace {}` on all the nodes",
            lineage.id
        ),
        Standing::Fenced { lineage, by } => why_fenced(&lineage, by.as_ref()),
        Standing::Prepared { next } => format!(
            "waits for a `braidstream recover` that has not finished, into lineage {next}; \
             start or reconnect that command's other nodes, or run it again. If the cluster \
             has gone on without this node, start it with an empty `data_dir`"
        ),
        Standing::Member(lineage) => why_misplaced(node, &lineage)
            .or_else(|| why_refused(node))
            .or_else(|| why_left_behind(node))
            .unwrap_or_else(|| why_without_leader(node, &lineage)),
        Standing::Founding(id) if !node.identity.is_blank() => {
            why_refused(node).unwrap_or_else(|| {
                format!(
                    "has lost its Raft file, and waits to hear from its cluster, of lineage {id}"
                )
            })
        }
        Standing::Blank | Standing::Founding(_) => why_refused(node).unwrap_or_else(|| {
            "is blank, and waits to hear from its cluster; \
             if the cluster is new, start all its founders and run `braidstream found`"
                .into()
        }),
    })
}

fn is_serving(node: &Node) -> bool {
    matches!(*node.process.service.borrow(), Service::Serving(_))
}

/// Whether it waits because its own map, or a peer's newer one, has it at other addresses.
pub fn is_misplaced(node: &Node) -> bool {
    let is_told_so = matches!(node.admission.denial(), Some((_, Denial::Misplaced { node: id, .. })) if id == node.id);
    node.identity.recorded_elsewhere().is_some() || is_told_so && !is_serving(node)
}

fn why_fenced(lineage: &Lineage, by: Option<&Lineage>) -> String {
    const WAY_BACK: &str = "its data is untouched, and may hold writes that the cluster lacks. \
        Once that is not needed, start it with an empty `data_dir` if it is still a member, or \
        else add the machine as a new node with `braidstream init --add`";
    let own = lineage.id;
    match by {
        Some(by) if by.has_replaced(lineage) => {
            format!("is fenced, since lineage {} has replaced its own, {own}; {WAY_BACK}", by.id)
        }
        Some(by) if lineage.has_replaced(by) => format!(
            "is fenced, since its lineage {own} has a node that lineage {other} had removed; its \
             data is untouched. If these nodes have the writes that you keep, switch the others \
             off, and run `braidstream recover --replace {own},{other} --accept-data-loss` on these",
            other = by.id
        ),
        Some(by) if !by.conflicts_with(lineage) => format!(
            "is fenced, since its cluster has gone on at other addresses, as lineage {}; {WAY_BACK}",
            by.id
        ),
        Some(Lineage { id, .. }) => format!(
            "is fenced, since its lineage {own} and lineage {id} have both replaced the same one; \
             its data is untouched. Choose the nodes of one of them, and run \
             `braidstream recover --replace {own},{id} --accept-data-loss` on those"
        ),
        None => format!("is fenced, since its cluster has gone on without it; {WAY_BACK}"),
    }
}

fn why_misplaced(node: &Node, lineage: &Lineage) -> Option<String> {
    let recorded = node.identity.recorded_elsewhere()?;
    let if_alone = match node.identity.has_run_elsewhere {
        true => "start it with an empty `data_dir`, and run",
        false => "run",
    };
    Some(format!(
        "is recorded at {}, with link {} and control {}, and its config has other addresses. If it \
         has moved, {if_alone} `braidstream move {} --to {}`. If the whole cluster has moved, run \
         `braidstream recover --replace {}`. If this is a copy, run `braidstream recover --copy`",
        recorded.client_address,
        recorded.link_address,
        recorded.control_address,
        node.id,
        node.config.me().client,
        lineage.id
    ))
}

fn why_refused(node: &Node) -> Option<String> {
    let address = &node.config.me().client;
    let other_versions = node.admission.directory.incompatible();
    let otherwise = match is_left_behind(node) {
        true => "If the cluster has left this address, switch this node off",
        false => {
            "If the cluster has no Raft leader without it, run `braidstream recover --replace`"
        }
    };
    Some(match node.admission.denial() {
        Some((_, Denial::NotAMember(id))) if id == node.id => {
            format!("is not a member, and waits for `braidstream rebalance --add {address}`")
        }
        Some((_, Denial::Misplaced { node: id, recorded })) if id == node.id => format!(
            "is recorded at {recorded}, and its config has other addresses. \
             If it has moved, run `braidstream move {id} --to {address}`. {otherwise}"
        ),
        Some((_, Denial::BothBehind)) if is_left_behind(node) => return None,
        Some((peer, denial)) => format!("is not admitted by node {peer}: {denial}"),
        None if other_versions.is_empty() || node.route.fresh_leader().is_some() => return None,
        None => format!(
            "waits because of its version, which cannot run beside that of {}; \
             start all the nodes with the same version",
            name_nodes(&other_versions)
        ),
    })
}

fn is_left_behind(node: &Node) -> bool {
    node.admission.has_missed_departures(&node.identity.newest_map())
}

fn why_left_behind(node: &Node) -> Option<String> {
    is_left_behind(node).then(|| {
        "has a data folder from before its cluster moved or removed a node, and waits for that \
         cluster's leader; if the cluster has left this address, switch this node off"
            .into()
    })
}

fn why_without_leader(node: &Node, lineage: &Lineage) -> String {
    let missing = voter::missing_voters(node);
    if node.voter.awaits_word() {
        format!(
            "is the only Raft voter that its disk knows of, and cannot tell whether the cluster \
             has grown since; if it has, start the other nodes, and if not, run \
             `braidstream recover --replace {} --nodes {}`",
            lineage.id,
            node.config.me().client
        )
    } else if node.identity.awaits_upgrade() && node.route.fresh_leader().is_none() {
        "has a data folder of version 0.5.0 or earlier. If these are the cluster's current folders, \
         start all its nodes and run `braidstream upgrade`. If the cluster has gone on without \
         them, switch this node off"
            .into()
    } else if !voter::is_ready(node) && !missing.is_empty() {
        format!("waits to hear from the Raft voters {missing:?}")
    } else if node.voter.lacks_committed_entries() {
        format!(
            "finds that the Raft voters' disks lack changes that another node has seen. Put their \
             latest data folders back, or run `braidstream recover --replace {}` on all the nodes",
            lineage.id
        )
    } else {
        "waits for a Raft leader to register it".into()
    }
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
