//! Keeps the Raft group's voters on live nodes, and spread over the racks.
//!
//! A rebooted voter must hear from one member of every majority (F5), so a dead voter makes the
//! next reboot harder: with three voters, impossible. It is therefore demoted within
//! seconds, even if no other node can replace it.
//!
//! One of three whose connections are refused is demoted sooner, since the failover that follows a
//! death may bring down a second machine. A silent one is waited for: pauses are far more common.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::time::Duration;

use braidstream_cluster::{Map, voters_without};
use braidstream_replication::NodeId;
use openraft::async_runtime::WatchReceiver;
use openraft::errors::{ClientWriteError, RaftError};
use openraft::{BasicNode, ChangeMembers, EntryPayload, Membership, Precondition};
use tokio::time::{Instant, sleep_until};

use super::Leader;
use super::watch::synced_by;
use crate::heartbeats::next_beat;
use crate::node::Node;
use crate::types::{Raft, StoredMembership, Types};

/// Longer than an ordinary restart takes to register.
const DEMOTE_AFTER: Duration = Duration::from_millis(3000);
/// Three voters that are killed within this time all keep their votes, so any two can restart (F9).
const DEMOTE_GONE_AFTER: Duration = Duration::from_millis(500);
const CHECK_INTERVAL: Duration = Duration::from_millis(500);
const CATCH_UP_PATIENCE: Duration = Duration::from_secs(2);

pub async fn maintain(node: &Node, leader: &Leader) -> Infallible {
    let (raft, mut dead_since) = (&leader.raft, BTreeMap::<NodeId, Instant>::new());
    let mut feed = node.feed.subscribe();
    loop {
        let due = dead_since.values().map(|&since| since + DEMOTE_GONE_AFTER);
        let due = due.filter(|&at| at > Instant::now());
        let next_check = due.fold(next_beat(node, CHECK_INTERVAL), Instant::min);
        tokio::select! {
            () = sleep_until(next_check) => {}
            _ = feed.changed() => {}
        }
        let membership = raft.server_metrics().borrow_watched().membership_config.clone();
        let map = node.feed.latest().map;
        let current = membership.get_joint_config().last().cloned().unwrap_or_default();
        dead_since.retain(|&voter, _| current.contains(&voter) && !map.is_alive(voter));
        let is_kept = |&voter: &NodeId| {
            if map.is_alive(voter) {
                return true;
            }
            let is_gone = leader.controller.lock().is_disconnected(voter);
            let delay =
                if is_gone && current.len() == 3 { DEMOTE_GONE_AFTER } else { DEMOTE_AFTER };
            dead_since.entry(voter).or_insert_with(Instant::now).elapsed() < delay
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

/// Takes one step toward the chosen voters. Its entry then prompts the next.
///
/// Voters change only through a joint membership, and only forwards. Raft would skip that for a
/// change of one voter, since the old and the new majorities then share a member. But that member
/// may be the one that forgets, and its recovery (F5) would ask only the new voters.
async fn reconfigure(
    raft: &Raft,
    map: &Map,
    membership: &StoredMembership,
    choose: impl Fn(&BTreeSet<NodeId>) -> BTreeSet<NodeId>,
) -> Result<(), RaftError<Types, ClientWriteError<Types>>> {
    if let [_, .., voters] = &membership.get_joint_config()[..] {
        raft.change_membership(voters.clone(), false).await?;
        tracing::info!(?voters, "changed the Raft voters");
        return Ok(());
    }
    let (current, wanted) = (BTreeSet::from_iter(membership.voter_ids()), choose(&BTreeSet::new()));
    // No voter gives up its place for a node that does not have the log.
    let mut unfit = BTreeSet::from_iter(map.members().map(|member| member.info.id));
    unfit.retain(|id| !current.contains(id));
    for member in map.members().filter(|member| wanted.contains(&member.info.id)) {
        let (id, address) = (member.info.id, BasicNode::new(&member.info.control_address));
        if membership.get_node(&id) != Some(&address) {
            let learner_or_move = ChangeMembers::SetNodes([(id, address)].into());
            return raft.change_membership(learner_or_move, true).await.map(drop);
        }
        if unfit.contains(&id) && catches_up(raft, id).await {
            unfit.remove(&id);
        }
    }
    let ready = choose(&unfit);
    let learners = membership.membership().non_write_voter_ids();
    let unwanted: BTreeSet<_> = learners.filter(|id| !wanted.contains(id)).collect();
    // A sole voter that forgets has nobody to learn from.
    let is_due = ready != current && ready.len() >= current.len().min(2);
    let nodes = BTreeMap::from_iter(membership.nodes().map(|(id, node)| (*id, node.clone())));
    if is_due && let Ok(joint) = Membership::new(vec![current, ready], nodes) {
        let last_membership_log_id = *membership.log_id();
        let unchanged = Precondition::LastMembershipLogId { last_membership_log_id };
        raft.append_membership(joint, EntryPayload::Blank, [unchanged]).await?;
    } else if !unwanted.is_empty() {
        raft.change_membership(ChangeMembers::RemoveNodes(unwanted), false).await?;
    }
    Ok(())
}

/// Whether a learner has the log in time, so that promoting it holds nothing up.
async fn catches_up(raft: &Raft, id: NodeId) -> bool {
    let committed = raft.metrics().borrow_watched().last_applied;
    let wait = raft.wait(Some(CATCH_UP_PATIENCE));
    wait.metrics(|metrics| synced_by(metrics, id) >= committed, "a new voter").await.is_ok()
}
