//! What a leader keeps an eye on: its own fitness, and the other nodes' processes.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use braidstream_cluster::MemberState;
use braidstream_replication::NodeId;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use openraft::async_runtime::WatchReceiver;
use openraft::{Instant as _, RaftMetrics};
use tokio::time::{Instant, sleep, sleep_until};

use super::Leader;
use crate::heartbeats::next_beat;
use crate::node::Node;
use crate::peers::CallError;
use crate::types::{Ballot, LogId, Raft, Types};
use crate::wire::{HELD_CALL_PATIENCE, Request};

pub const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// Three of Raft's heartbeats, and some slack.
const QUORUM_SILENCE: Duration = Duration::from_millis(900);
/// Every node sends ten heartbeats in this time.
const CALLERS_SILENCE: Duration = Duration::from_secs(1);
const MAX_DISK_LAG: Duration = Duration::from_millis(500);
/// Raft takes no writes during a transfer, so one that fails must not be waited out.
const TRANSFER_PATIENCE: Duration = Duration::from_millis(300);
const ANNOUNCE_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Returns why this node should no longer act as the leader of `ballot`.
pub async fn until_unfit(node: &Node, raft: &Raft, ballot: Ballot) -> &'static str {
    let since = Instant::now();
    let mut server = raft.server_metrics();
    let mut feed = node.feed.subscribe();
    let mut disk = DiskLag::default();
    loop {
        let is_replaced = {
            let server = server.borrow_and_update();
            !server.state.is_leader() || server.vote.leader_id != ballot
        };
        if is_replaced {
            return "another election has begun";
        }
        if node.voter.filter.is_abandoned(ballot) {
            return "a voter restarted during a commit";
        }
        if has_lost_quorum(raft, since) {
            return "a majority of the voters does not answer";
        }
        if is_deaf(node, raft, since) {
            node.voter.set_deaf(true);
            return "no other node's calls arrive";
        }
        let is_slow = feed.borrow_and_update().applied.map.slowness(node.id).is_some();
        if (is_slow || disk.is_far_behind(node, raft)) && hand_over(node, raft).await {
            sleep(TRANSFER_PATIENCE).await;
            return "it is slower than the other voters";
        }
        tokio::select! {
            Ok(()) = server.changed() => {}
            Ok(()) = feed.changed() => {}
            () = sleep_until(next_beat(node, CHECK_INTERVAL)) => {}
        }
    }
}

/// The first entry that the others committed before this node had synced it, and when. Comparing
/// with them keeps the leadership in place when every disk is slow.
#[derive(Default)]
struct DiskLag(Option<(Option<LogId>, Instant)>);

impl DiskLag {
    fn is_far_behind(&mut self, node: &Node, raft: &Raft) -> bool {
        let metrics = raft.metrics();
        let metrics = metrics.borrow_watched();
        let own = synced_by(&metrics, node.id);
        self.0.take_if(|(awaited, _)| own >= *awaited);
        // Raft knows nothing of a new leader's disk until that has synced an entry of its own.
        let is_own_entry =
            metrics.last_applied.is_some_and(|id| id.leader_id == metrics.vote.leader_id);
        is_own_entry
            && own < metrics.last_applied
            && self.0.get_or_insert((metrics.last_applied, Instant::now())).1.elapsed()
                > MAX_DISK_LAG
    }
}

pub fn synced_by(metrics: &RaftMetrics<Types>, voter: NodeId) -> Option<LogId> {
    *metrics.replication.as_ref()?.get(&voter)?
}

fn has_lost_quorum(raft: &Raft, since: Instant) -> bool {
    let metrics = raft.metrics();
    let metrics = metrics.borrow_watched();
    // The first acknowledgement waits for the voters' disks, and later ones do not.
    let is_silent = match metrics.last_quorum_acked {
        Some(acked) => acked.elapsed() > QUORUM_SILENCE && since.elapsed() > QUORUM_SILENCE,
        None => since.elapsed() > QUORUM_SILENCE * 4,
    };
    is_silent && metrics.membership_config.voter_ids().count() > 1
}

/// Its own calls are answered, so the voters go on backing it, but it hears no heartbeat.
fn is_deaf(node: &Node, raft: &Raft, since: Instant) -> bool {
    // The others must first learn who leads, and dial it.
    let heard_at = (*node.called_at.lock()).max(since + QUORUM_SILENCE * 2);
    heard_at.elapsed() > CALLERS_SILENCE
        && raft.metrics().borrow_watched().membership_config.voter_ids().count() > 1
}

/// Starts a transfer to a voter that is not slow and has synced everything committed. Returns
/// whether there is one.
pub async fn hand_over(node: &Node, raft: &Raft) -> bool {
    let metrics = raft.metrics().borrow_watched().clone();
    let map = node.feed.latest().map;
    let synced = |voter| synced_by(&metrics, voter);
    let state = |voter| map.member(voter).map(|member| member.state);
    let heir = metrics
        .membership_config
        .voter_ids()
        .filter(|&voter| voter != node.id && synced(voter) >= metrics.last_applied)
        .filter(|&voter| map.slowness(voter).is_none())
        .max_by_key(|&voter| (state(voter) == Some(MemberState::Up), synced(voter)));
    match heir {
        Some(heir) => raft.trigger().transfer_leader(heir).await.is_ok(),
        None => false,
    }
}

/// Voters that take no entries still answer Raft's heartbeats, so only this shows that none commits.
pub async fn commits(node: &Node, leader: &Leader) -> Infallible {
    let mut before = None;
    loop {
        let committed = node.feed.latest().log_id;
        if committed != before || committed >= node.store.state().last_log() {
            (before, *leader.progressed_at.lock()) = (committed, Instant::now());
        }
        sleep_until(next_beat(node, CHECK_INTERVAL)).await;
    }
}

/// Tells every member who leads, and the controller whose process is gone.
pub async fn members(node: &Node, leader: &Leader) -> Infallible {
    let mut feed = node.feed.subscribe();
    let mut watched = BTreeSet::from([node.id]);
    let mut watches = FuturesUnordered::new();
    loop {
        for member in feed.borrow_and_update().applied.map.members() {
            if watched.insert(member.info.id) {
                watches.push(watch_member(node, leader, member.info.id));
            }
        }
        tokio::select! {
            Some(removed) = watches.next() => drop(watched.remove(&removed)),
            _ = feed.changed() => {}
        }
    }
}

async fn watch_member(node: &Node, leader: &Leader, member: NodeId) -> NodeId {
    while node.feed.latest().map.member(member).is_some() {
        let announce = Request::Announce(leader.ballot);
        let Err(error) = node.peers.call(member, announce, HELD_CALL_PATIENCE).await else {
            continue;
        };
        if error == CallError::Gone {
            leader.tell(|to| to.handle_connection_lost(member));
        }
        sleep(ANNOUNCE_RETRY_DELAY).await;
    }
    member
}
