//! Keeps the Raft group's voters on live nodes, and spread over the racks.
//!
//! A restarted voter must hear from one member of every majority (F5), so a dead voter makes the
//! next restart harder: with three voters, impossible. It is therefore demoted within
//! seconds, even if no other node can replace it.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::time::Duration;

use braidstream_cluster::{Map, voters_without};
use braidstream_replication::NodeId;
use openraft::async_runtime::WatchReceiver;
use openraft::errors::{ClientWriteError, RaftError};
use openraft::{BasicNode, ChangeMembers};
use tokio::time::{Instant, sleep_until};

use super::watch::synced_by;
use crate::heartbeats::next_beat;
use crate::node::Node;
use crate::types::{Raft, StoredMembership, Types};

/// Longer than an ordinary restart takes to register.
const DEMOTE_AFTER: Duration = Duration::from_millis(3000);
const CHECK_INTERVAL: Duration = Duration::from_millis(500);
const CATCH_UP_PATIENCE: Duration = Duration::from_secs(2);

pub async fn maintain(node: &Node, raft: &Raft) -> Infallible {
    let mut dead_since = BTreeMap::new();
    let mut feed = node.feed.subscribe();
    loop {
        tokio::select! {
            () = sleep_until(next_beat(node, CHECK_INTERVAL)) => {}
            _ = feed.changed() => {}
        }
        let membership = raft.server_metrics().borrow_watched().membership_config.clone();
        let map = node.feed.latest().map;
        let current = membership.get_joint_config().last().cloned().unwrap_or_default();
        dead_since.retain(|&voter, _| current.contains(&voter) && !map.is_alive(voter));
        let is_kept = |voter: &NodeId| {
            dead_since.entry(*voter).or_insert_with(Instant::now).elapsed() < DEMOTE_AFTER
        };
        let kept = current.iter().copied().filter(is_kept).collect();
        let choose = |unfit: &BTreeSet<NodeId>| choose(&map, &current, &kept, unfit);
        if let Err(cause) = reconfigure(raft, &map, &membership, choose).await {
            tracing::debug!(%cause, "could not change the Raft voters");
        }
    }
}

fn choose(
    map: &Map,
    current: &BTreeSet<NodeId>,
    kept: &BTreeSet<NodeId>,
    unfit: &BTreeSet<NodeId>,
) -> BTreeSet<NodeId> {
    let wanted = voters_without(map, kept, unfit);
    // Deaths alone never leave fewer than two.
    if kept.is_empty() || wanted.len() < 2 { voters_without(map, current, unfit) } else { wanted }
}

async fn reconfigure(
    raft: &Raft,
    map: &Map,
    membership: &StoredMembership,
    choose: impl Fn(&BTreeSet<NodeId>) -> BTreeSet<NodeId>,
) -> Result<(), RaftError<Types, ClientWriteError<Types>>> {
    let is_joint = membership.get_joint_config().len() > 1;
    let wanted = choose(&BTreeSet::new());
    // No voter gives up its place for a node that does not have the log.
    let mut unfit: BTreeSet<NodeId> = map.members().map(|member| member.info.id).collect();
    unfit.retain(|&id| !membership.voter_ids().any(|voter| voter == id));
    for member in map.members().filter(|member| wanted.contains(&member.info.id)) {
        let (id, address) = (member.info.id, BasicNode::new(&member.info.control_address));
        if unfit.contains(&id) {
            if catch_up(raft, membership, id, address).await? {
                unfit.remove(&id);
            }
        } else if membership.get_node(&id) != Some(&address) && !is_joint {
            raft.change_membership(ChangeMembers::SetNodes([(id, address)].into()), true).await?;
        }
    }
    let ready = choose(&unfit);
    let learners = membership.membership().non_write_voter_ids();
    let unwanted: BTreeSet<_> = learners.filter(|id| !wanted.contains(id)).collect();
    let is_different = is_joint || !membership.voter_ids().eq(ready.iter().copied());
    // A sole voter that forgets has nobody to learn from.
    if is_different && ready.len() >= membership.voter_ids().count().min(2) {
        raft.change_membership(ready.clone(), false).await?;
        tracing::info!(voters = ?ready, "changed the Raft voters");
    } else if !unwanted.is_empty() {
        raft.change_membership(ChangeMembers::RemoveNodes(unwanted), false).await?;
    }
    Ok(())
}

/// Sends a node the log, so that promoting it holds nothing up. Returns whether it has it in time.
async fn catch_up(
    raft: &Raft,
    membership: &StoredMembership,
    id: NodeId,
    address: BasicNode,
) -> Result<bool, RaftError<Types, ClientWriteError<Types>>> {
    if membership.get_node(&id).is_none() {
        raft.add_learner(id, address, false).await?;
    }
    let committed = raft.metrics().borrow_watched().last_applied;
    let wait = raft.wait(Some(CATCH_UP_PATIENCE));
    Ok(wait.metrics(|metrics| synced_by(metrics, id) >= committed, "a new voter").await.is_ok())
}
