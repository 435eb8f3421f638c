//! When a voter campaigns.
//!
//! openraft's own timer waits out a lease and then a random timeout. This one also acts on a closed
//! connection, and lets the voters try in a fixed order. None of that timing bears on safety.

use std::sync::Arc;
use std::time::Duration;

use braidstream_replication::NodeId;
use openraft::raft::TransferLeaderRequest;
use tokio::time::{Instant, sleep, sleep_until};

use crate::node::Node;
use crate::route::LEADER_FRESH_FOR;
use crate::types::Raft;

/// Lets the others stop backing the leader too, though each heard it at a different time.
const MARGIN: Duration = Duration::from_millis(100);
/// The gap between one voter's first try and the next voter's.
const TURN: Duration = Duration::from_millis(25);
const PRE_VOTE_RETRY: Duration = Duration::from_millis(40);
/// How long an election gets to finish. It doubles with each one that fails, for slow disks.
const FIRST_ELECTION_TIME: Duration = Duration::from_millis(150);
const LONGEST_ELECTION_TIME: Duration = Duration::from_secs(5);

pub async fn campaign(node: Arc<Node>, raft: Raft) {
    let mut routes = node.route.subscribe();
    loop {
        routes.mark_unchanged();
        let Some(deadline) = patience_ends(&node) else {
            campaign_until_led(&node, &raft).await;
            continue;
        };
        tokio::select! {
            () = sleep_until(deadline) => {}
            _ = routes.changed() => {}
        }
    }
}

/// `None` if the leader is lost, or has been silent for too long.
fn patience_ends(node: &Node) -> Option<Instant> {
    let (_, backed_until) = node.route.backing()?;
    Some(backed_until + MARGIN).filter(|&deadline| deadline > Instant::now())
}

async fn campaign_until_led(node: &Node, raft: &Raft) {
    if node.route.is_stalling_leader(node.id) {
        sleep(LEADER_FRESH_FOR).await;
    }
    sleep(TURN * turn(node)).await;
    let mut last_ballot = node.store.state().vote.leader_id;
    let mut election_time = FIRST_ELECTION_TIME;
    while patience_ends(node).is_none() {
        let (ballot, last_log) = {
            let state = node.store.state();
            (state.vote.leader_id, state.last_log())
        };
        let has_yielded =
            node.voter.yielded_at.lock().is_some_and(|at| at.elapsed() < election_time);
        if std::mem::replace(&mut last_ballot, ballot) != ballot {
            let candidate_first = if ballot.node_id == node.id { 0 } else { turn(node) + 2 };
            let mut routes = node.route.subscribe();
            let elected = routes.wait_for(|path| path.is_some_and(|path| path.leader >= ballot));
            tokio::time::timeout(election_time + TURN * candidate_first, elected).await.ok();
            election_time = (election_time * 2).min(LONGEST_ELECTION_TIME);
            continue;
        }
        let is_disk_stuck = node.store.busy_for().is_some_and(|busy| busy > FIRST_ELECTION_TIME);
        let may_lead = node.voter.may_lead(last_log) && !node.identity.awaits_upgrade();
        if may_lead && !has_yielded && !is_disk_stuck {
            release_lease(node, raft).await;
            raft.trigger().elect(true).await.ok();
        }
        sleep(PRE_VOTE_RETRY + TURN.mul_f64(rand::random())).await;
    }
}

/// The highest id goes first, because its ballot also wins a tie.
fn turn(node: &Node) -> u32 {
    let last_leader = node.route.last_heard().map(|(leader, _)| leader);
    let membership = node.store.state().membership();
    membership.voter_ids().filter(|&voter| voter > node.id && Some(voter) != last_leader).count()
        as u32
}

/// Makes Raft stop waiting for its leader, by telling it of a transfer to nobody. Nothing here
/// reads under a lease, so the lease protects nothing that the pre-vote does not.
pub async fn release_lease(node: &Node, raft: &Raft) {
    let vote = node.store.state().vote;
    raft.handle_transfer_leader(TransferLeaderRequest::new(vote, NodeId::MAX, None)).await.ok();
}
