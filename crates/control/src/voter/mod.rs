//! A node's part in the Raft group. Raft runs only on voters and on nodes being promoted, and
//! only after their recovery (F5).

mod election;
mod network;
mod recovery;

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use openraft::SnapshotPolicy;
use openraft::async_runtime::WatchReceiver;
use openraft::raft::{AppendError, VoteResponse};
use tokio::time::{Instant, sleep, timeout};

use self::network::Network;
pub use self::recovery::{answer as answer_recovery, missing as missing_voters, vouch};
use crate::guard::Runs;
use crate::node::Node;
use crate::storage::Machine;
use crate::types::{Raft, bytes_of};
use crate::verdict::Consequence;
use crate::wire::{RaftReply, RaftRequest, Reply};
use crate::{Error, leader};

/// Raft's own heartbeats only tell the leader that it still has a quorum.
const RAFT_HEARTBEAT_MS: u64 = 250;
const RAFT_LEASE_MS: u64 = 1000;
const ENTRIES_PER_SNAPSHOT: u64 = 1000;
/// The log is kept in memory, so large entries bring a snapshot sooner.
const MAX_LOG_BYTES: usize = 16 << 20;
const PLACE_CHECK_INTERVAL: Duration = Duration::from_millis(50);
const RETIRE_PATIENCE: Duration = Duration::from_millis(500);

/// Whether this node is no voter, or can vote and holds all that it may have forgotten. It
/// registers only then, so that once it shows as up, the next node can fail. If it cannot get that
/// far, the leader soon demotes it.
pub fn is_ready(node: &Node) -> bool {
    let (membership, own_log) = {
        let state = node.store.state();
        (state.membership(), state.last_log())
    };
    !membership.voter_ids().any(|voter| voter == node.id)
        || node.voter.raft.get().is_some() && node.voter.allows(own_log)
}

pub async fn run(node: Arc<Node>) -> Result<Infallible, Error> {
    if !node.store.state().may_be_needed() {
        node.voter.offered.notified().await;
    }
    // Peers refuse a node at an unrecorded address (N2), but a sole voter has no peer to do that.
    while !is_in_place(&node) {
        sleep(PLACE_CHECK_INTERVAL).await;
    }
    if !recovery::resume(&node).await {
        recovery::recover(&node).await.map_err(Error::raft)?;
    }
    node.spawn(give_way(node.clone()));
    let raft = start_raft(&node).await?;
    node.spawn(recovery::complete(node.clone()));
    node.spawn(election::campaign(node.clone(), raft.clone()));
    node.spawn(bound_log(node.clone(), raft.clone()));
    let mut server = raft.server_metrics();
    loop {
        let (state, vote) = {
            let now = server.borrow_and_update();
            (now.state, now.vote)
        };
        if state.is_leader() && !node.voter.filter.is_abandoned(vote.leader_id) {
            leader::lead(&node, &raft, vote.leader_id).await?;
        } else if server.changed().await.is_err() {
            let stopped = raft.is_initialized().await.err();
            return Err(stopped.map_or(Error::Stopped, Error::raft));
        }
    }
}

async fn bound_log(node: Arc<Node>, raft: Raft) {
    let mut feed = node.feed.subscribe();
    while feed.changed().await.is_ok() {
        let (bytes, snapshot) = {
            let state = node.store.state();
            (state.entries.iter().map(bytes_of).sum::<usize>(), state.snapshot.log_id)
        };
        // The snapshot takes a moment, so the next entry's turn drops what it covers.
        if bytes > MAX_LOG_BYTES {
            raft.trigger().purge_log(snapshot.map_or(0, |it| it.index)).await.ok();
            raft.trigger().snapshot().await.ok();
        }
    }
}

/// The newer run may be dead, so this process starts over, as one whose disk may be old.
async fn give_way(node: Arc<Node>) {
    node.runs.until_replaced().await;
    node.process.was_outbid.store(true, Ordering::Relaxed);
    tracing::warn!("another process has claimed this node's vote in the Raft group");
    node.admission.consequence.set(Consequence::Outbid).ok();
}

/// A folder that was copied during the founding has no map yet, but its log has the voters' addresses.
fn is_in_place(node: &Node) -> bool {
    let has_map = node.admission.directory.roster().log_id.is_some();
    let (voters, here) = (node.store.state().membership(), node.config.me().control.to_string());
    node.admission.is_in_place()
        && (has_map || voters.get_node(&node.id).is_none_or(|me| me.addr == here))
}

async fn start_raft(node: &Node) -> Result<Raft, Error> {
    let config = openraft::Config {
        heartbeat_interval: RAFT_HEARTBEAT_MS,
        election_timeout_min: RAFT_LEASE_MS - 1,
        election_timeout_max: RAFT_LEASE_MS,
        snapshot_policy: SnapshotPolicy::LogsSinceLast(ENTRIES_PER_SNAPSHOT),
        max_in_snapshot_log_to_keep: ENTRIES_PER_SNAPSHOT / 10,
        max_payload_entries: 64,
        backoff: Some("5ms 10ms 20ms ...100ms".into()),
        broadcast_submitted_on_append: Some(true),
        // Every campaign goes through `election`, which asks the guard first.
        enable_elect: false,
        enable_leader_restore: Some(false),
        allow_log_reversion: Some(true),
        ..openraft::Config::default()
    };
    let config = Arc::new(config.validate().map_err(Error::raft)?);
    let filter = node.voter.filter.clone();
    let machine = Machine::new(node.store.clone(), node.feed.clone(), filter.committed.clone());
    let network =
        Network { me: node.id, peers: node.peers.clone(), filter, runs: node.runs.clone() };
    let raft = Raft::new(node.id, config, network, node.store.clone(), machine).await;
    let raft = raft.map_err(Error::raft)?;
    let (stopped, running) = (node.stopped.clone(), raft.clone());
    tokio::spawn(async move {
        stopped.cancelled().await;
        running.shutdown().await.ok();
    });
    Ok(node.voter.raft.get_or_init(|| raft).clone())
}

pub async fn handle(node: &Node, request: RaftRequest, runs: &Runs) -> Reply {
    let Some(raft) = node.voter.raft.get() else {
        node.voter.offered.notify_one();
        return Reply::Nothing;
    };
    if node.runs.learn(runs).await.is_err() {
        return Reply::Nothing;
    }
    let reply = pass_to_raft(node, raft, request).await;
    // Read last, so that they include every recovery that this request's effect may have missed.
    let runs = node.runs.unless_replaced();
    reply.zip(runs).map_or(Reply::Nothing, |(reply, runs)| Reply::Raft(reply, runs))
}

async fn pass_to_raft(node: &Node, raft: &Raft, request: RaftRequest) -> Option<RaftReply> {
    match request {
        RaftRequest::PreVote(request) | RaftRequest::Vote(request)
            if !node.voter.allows(request.last_log_id) =>
        {
            Some(refuse_vote(node))
        }
        RaftRequest::PreVote(request) => {
            let candidate = request.vote.leader_id.node_id;
            if node.route.fresh_leader().is_some_and(|leader| leader != candidate) {
                return Some(refuse_vote(node));
            }
            election::release_lease(node, raft).await;
            raft.pre_vote(request).await.ok().map(RaftReply::Vote)
        }
        RaftRequest::Vote(request) => {
            *node.voter.yielded_at.lock() = Some(Instant::now());
            election::release_lease(node, raft).await;
            raft.vote(request).await.ok().map(RaftReply::Vote)
        }
        RaftRequest::Append(request) => {
            if request.vote.leader_id >= node.store.state().vote.leader_id {
                node.route.note_append(request.vote.leader_id);
            }
            Some(match raft.append_entries(request).await.ok()? {
                Ok(matching) => RaftReply::Appended(matching),
                Err(AppendError::Conflict { log_id, .. }) => RaftReply::Conflict(log_id),
                Err(AppendError::HigherVote(vote)) => RaftReply::HigherVote(vote),
            })
        }
        RaftRequest::Snapshot(vote, applied) => {
            raft.install_full_snapshot(vote, applied.into()).await.ok().map(RaftReply::Snapshot)
        }
        RaftRequest::Transfer(request) => {
            let is_heir = *request.to_node_id() == node.id;
            if is_heir && !node.voter.may_lead(request.last_log_id().copied()) {
                return None;
            }
            *node.voter.yielded_at.lock() = Some(Instant::now());
            raft.handle_transfer_leader(request).await.ok().map(RaftReply::Transfer)
        }
    }
}

fn refuse_vote(node: &Node) -> RaftReply {
    let state = node.store.state();
    RaftReply::Vote(VoteResponse::new(state.vote, state.last_log(), false))
}

/// Stops campaigning and, on a leader, waits until another voter has taken over.
pub async fn retire(node: &Node) {
    node.voter.is_retiring.store(true, Ordering::Relaxed);
    let Some(raft) = node.voter.raft.get().filter(|raft| raft.is_leader()) else { return };
    let hand_over = async {
        if leader::hand_over(node, raft).await {
            let mut routes = node.route.subscribe();
            routes.wait_for(|path| path.is_some_and(|p| p.leader.node_id != node.id)).await.ok();
        }
    };
    timeout(RETIRE_PATIENCE, hand_over).await.ok();
}
