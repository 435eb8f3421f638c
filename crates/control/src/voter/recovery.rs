//! Asks and answers the questions of a starting voter (F5).

use std::sync::Arc;
use std::time::Duration;

use braidstream_replication::NodeId;
use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use tokio::time::{Instant, sleep, sleep_until};

use crate::guard::RunId;
use crate::handshake::Introduction;
use crate::node::Node;
use crate::types::{Ballot, Recovery};
use crate::wire::{Reply, Request};

const RETRY_DELAY: Duration = Duration::from_millis(50);
const LATE_RETRY_DELAY: Duration = Duration::from_millis(250);
const PATIENCE: Duration = Duration::from_secs(2);
/// A recovery that takes this long starts again, in case the voters have changed meanwhile.
const MAX_LENGTH: Duration = Duration::from_secs(3);
/// A sole voter has nobody to ask, though the group may have grown since its disk was current.
/// If it has, its members dial this node well within this time, and are then asked.
const SOLE_VOTER_WAIT: Duration = Duration::from_millis(500);
/// A group that has had no leader for this long may need the vote of a node that has moved.
const MOVED_VOTER_WAIT: Duration = Duration::from_secs(30);

/// F5 takes a node's earlier process for dead, and two that both vote can elect two leaders. So a
/// node that may have a twin gets no answer. The others demote it, and it registers without voting.
pub async fn answer(node: &Node, caller: &Introduction, run: RunId) -> Reply {
    let led_at = node.route.last_heard().map_or(node.started_at, |(_, at)| at);
    if led_at.elapsed() < MOVED_VOTER_WAIT && node.admission.may_have_twin(caller).await {
        return Reply::Nothing;
    }
    let stamp = {
        let mut stamp = node.voter.stamp.lock();
        stamp.add(run, rand::random);
        stamp.clone()
    };
    let state = node.store.state();
    let addresses =
        state.membership().nodes().map(|(id, voter)| (*id, voter.addr.clone())).collect();
    let found = node.admission.directory.found();
    Reply::Recovery { durable_state: state.durable_state(), addresses, found, stamp }
}

/// Asks until enough voters have answered, and returns the ballot to promise.
pub async fn hold(node: &Node) -> Ballot {
    let mut answers = node.voter.recovery.subscribe();
    let is_sole_voter = node.store.state().membership().voter_ids().eq([node.id]);
    let earliest_end =
        Instant::now() + if is_sole_voter { SOLE_VOTER_WAIT } else { Duration::ZERO };
    loop {
        node.voter
            .recovery
            .send_replace(Some(Recovery::new(node.id, node.store.state().durable_state())));
        let enough = async {
            sleep_until(earliest_end).await;
            let ballot = |recovery: &Option<Recovery>| {
                let usable = |it: &&Recovery| node.voter.may_build_on(it.newest_log());
                recovery.as_ref().filter(usable)?.ballot_to_promise()
            };
            ballot(&*answers.wait_for(|recovery| ballot(recovery).is_some()).await.ok()?)
        };
        tokio::select! {
            Some(ballot) = enough => return ballot,
            () = ask_everyone(node) => {}
            () = sleep(MAX_LENGTH) => {}
        }
    }
}

/// Asks every known node, each at its own pace. A non-voter may know of newer voters.
async fn ask_everyone(node: &Node) {
    let mut asked = vec![node.id];
    let mut asking = FuturesUnordered::new();
    loop {
        for peer in node.peers.known() {
            if !asked.contains(&peer) {
                asked.push(peer);
                asking.push(async move {
                    while !ask(node, peer).await || missing(node).contains(&peer) {
                        sleep(RETRY_DELAY).await;
                    }
                });
            }
        }
        tokio::select! {
            Some(()) = asking.next() => {}
            () = sleep(RETRY_DELAY) => {}
        }
    }
}

/// Keeps asking while this node's own log is older than it would vote for. A further answer may
/// show that the entries it lacks were never committed.
pub async fn complete(node: Arc<Node>) {
    let own_log = || node.store.state().last_log();
    while !node.voter.allows(own_log()) {
        if node.route.fresh_leader().is_none() {
            let voters = node.voter.recovery.borrow().as_ref().map(Recovery::other_voters);
            let asks = voters.into_iter().flatten().map(|voter| ask(&node, voter));
            join_all(asks).await;
        }
        sleep(LATE_RETRY_DELAY).await;
    }
}

pub fn missing(node: &Node) -> Vec<NodeId> {
    node.voter.recovery.borrow().iter().flat_map(Recovery::missing).collect()
}

/// Returns whether `peer` answered.
async fn ask(node: &Node, peer: NodeId) -> bool {
    let reply = node.peers.call(peer, Request::Recovery(node.run), PATIENCE).await;
    let Ok(Reply::Recovery { durable_state, addresses, found, stamp }) = reply else {
        return false;
    };
    node.voter.filter.meet(&stamp);
    for (voter, address) in addresses {
        node.peers.suggest_address(voter, &address);
    }
    for (other, address) in found {
        node.admission.directory.report(other, address);
    }
    node.voter.recovery.send_modify(|recovery| {
        if let Some(recovery) = recovery {
            recovery.hear(peer, durable_state);
        }
    });
    true
}
