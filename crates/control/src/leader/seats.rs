//! Keeps the Raft group's seats with live nodes.
//!
//! A restarted voter must hear from one member of every majority (F5), so a dead voter makes the
//! next restart harder: with three voters, impossible. Its seat is therefore taken away within
//! seconds, even if no other node can fill it.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::time::Duration;

use braidstream_controller::{Map, voters};
use braidstream_replication::NodeId;
use openraft::async_runtime::WatchReceiver;
use openraft::{BasicNode, ChangeMembers};
use tokio::time::{Instant, sleep, timeout};

use crate::node::Node;
use crate::types::{Raft, Seating};

/// Longer than an ordinary restart takes to register.
const UNSEAT_AFTER: Duration = Duration::from_millis(if cfg!(test) { 1000 } else { 3000 });
const CHECK_INTERVAL: Duration = Duration::from_millis(250);
const CHANGE_PATIENCE: Duration = Duration::from_secs(3);

pub async fn keep_filled(node: &Node, raft: &Raft) -> Infallible {
    let mut last_alive = BTreeMap::new();
    loop {
        sleep(CHECK_INTERVAL).await;
        let seating = raft.server_metrics().borrow_watched().membership_config.clone();
        let map = node.feed.latest().map;
        let current = seating.get_joint_config().last().cloned().unwrap_or_default();
        last_alive.retain(|&voter, _| current.contains(&voter) && !map.is_alive(voter));
        let is_kept = |voter: &NodeId| {
            last_alive.entry(*voter).or_insert_with(Instant::now).elapsed() < UNSEAT_AFTER
        };
        let kept = current.iter().copied().filter(is_kept).collect();
        let wanted = choose(&map, &current, &kept);
        if let Ok(Err(cause)) = timeout(CHANGE_PATIENCE, seat(raft, &map, &seating, wanted)).await {
            tracing::debug!(%cause, "could not change the Raft voters");
        }
    }
}

fn choose(map: &Map, current: &BTreeSet<NodeId>, kept: &BTreeSet<NodeId>) -> BTreeSet<NodeId> {
    let wanted = voters(map, kept);
    // Deaths never leave the map on a single disk.
    if kept.is_empty() || wanted.len() < 2 { voters(map, current) } else { wanted }
}

async fn seat(
    raft: &Raft,
    map: &Map,
    seating: &Seating,
    wanted: BTreeSet<NodeId>,
) -> Result<(), Box<dyn std::error::Error + Send + Sync>> {
    let is_joint = seating.get_joint_config().len() > 1;
    for member in map.members().filter(|member| wanted.contains(&member.info.id)) {
        let (id, address) = (member.info.id, BasicNode::new(&member.info.control_address));
        if !seating.voter_ids().any(|voter| voter == id) {
            // Waits until it has caught up, so that the new majority needs no one who is absent.
            raft.add_learner(id, address, true).await?;
        } else if seating.get_node(&id) != Some(&address) && !is_joint {
            raft.change_membership(ChangeMembers::SetNodes([(id, address)].into()), true).await?;
        }
    }
    let unwanted: BTreeSet<_> =
        seating.membership().non_write_voter_ids().filter(|id| !wanted.contains(id)).collect();
    if is_joint || !seating.voter_ids().eq(wanted.iter().copied()) {
        raft.change_membership(wanted.clone(), false).await?;
        tracing::info!(voters = ?wanted, "changed the Raft voters");
    } else if !unwanted.is_empty() {
        raft.change_membership(ChangeMembers::RemoveNodes(unwanted), false).await?;
    }
    Ok(())
}
