//! Asks and answers the questions of a starting voter (F5).

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use braidstream_replication::NodeId;
use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::guard::{Run, Runs};
use crate::inheritance::Recovered;
use crate::node::Node;
use crate::storage::Change;
use crate::types::{Ballot, DurableState, Recovery, Vote};
use crate::wire::{Reply, Request};

const RETRY_DELAY: Duration = Duration::from_millis(50);
const LATE_RETRY_DELAY: Duration = Duration::from_millis(250);
const PATIENCE: Duration = Duration::from_secs(2);
/// A recovery that takes this long starts again, in case the voters have changed meanwhile.
const MAX_LENGTH: Duration = Duration::from_secs(3);
/// Version 0.1.0 let a cluster of one founder grow. If it has, the other members dial the founder
/// within this time, and are asked too.
const SOLE_VOTER_WAIT: Duration = Duration::from_millis(500);
/// A starting voter gives the silent ones this long to say that they know better.
pub const SILENT_VOTER_WAIT: Duration = Duration::from_secs(1);

pub async fn answer(node: &Node, asker: NodeId, runs: &Runs) -> Reply {
    // Whatever this node does after the answer must carry the asker's run, even after a restart.
    if node.runs.learn(runs).await.is_err() || node.runs.sync(asker).await.is_err() {
        return Reply::Nothing;
    }
    let mut durable_state = own_state(node);
    // The disk notes only some of the commits that this node has seen.
    durable_state.committed = durable_state.committed.max(Some(node.feed.latest().log_id));
    let roster = node.admission.directory.roster();
    let (runs, is_proven) = (node.runs.known(), is_proven(node));
    Reply::Recovery { durable_state, roster, runs, is_proven }
}

/// A process that has lost its vote to another counts as blank until it has caught up again.
fn own_state(node: &Node) -> DurableState {
    let is_catching_up = node.process.was_outbid.load(Relaxed) && !super::is_ready(node);
    let stored = node.store.state();
    let is_outbid = is_catching_up || (stored.is_replaced() && node.voter.raft.get().is_some());
    let state = stored.durable_state();
    DurableState { is_blank: state.is_blank || is_outbid, is_outbid, ..state }
}

/// Whether this voter has caught up since its machine booted, other than just now after a power loss.
fn is_proven(node: &Node) -> bool {
    let Some(recovered) = node.process.inheritance.facts().recovered else { return false };
    let map = node.identity.newest_map();
    let has_served =
        recovered.run.id != node.run || map.incarnation_of(node.id, node.run).is_some();
    has_served && recovered.can_resume(&node.store.state())
}

/// Goes on as the run of the last process, if a trusted boot record or the operator allows it (F9).
/// That is as safe as the end of a pause, since a newer run that it has yet to hear of still silences it.
pub async fn resume(node: &Node) -> bool {
    let recovered = || node.process.inheritance.facts().recovered;
    let can_resume = || recovered().is_some_and(|it| it.can_resume(&node.store.state()));
    if !can_resume() || is_sole_voter(node) {
        return false;
    }
    let most_have_answered = async {
        sleep(SILENT_VOTER_WAIT).await;
        let mut answers = node.voter.recovery.subscribe();
        answers.wait_for(|it| it.as_ref().is_some_and(Recovery::has_heard_most)).await.ok();
    };
    tokio::select! {
        _ = gather(node, Instant::now(), false) => {}
        () = most_have_answered => {}
    }
    // An answer may have named a newer run.
    can_resume().then(|| node.voter.resume()).is_some()
}

/// Takes the operator's word in place of the boot record's, so that the next start of Raft resumes.
/// A file that is known to have lost something still cannot.
pub fn vouch(node: &Node) {
    let run = node.store.state().own_run.filter(|&it| it != Run::ZERO);
    let recovered = run.map(|run| Recovered { run, needed_log: None });
    node.process.inheritance.update(|it| it.recovered = recovered);
}

/// Begins a new run, as a voter that may have forgotten.
pub async fn recover(node: &Node) -> io::Result<()> {
    let ballot = hold(node).await?;
    if ballot > node.store.state().vote.leader_id {
        let promise = Change::Vote(Vote::new(ballot.term, ballot.node_id));
        node.store.change_and_sync(promise).await?;
    }
    timeout(SILENT_VOTER_WAIT, hear_the_rest(node)).await.ok();
    let needed_log = node.voter.recovery.borrow().as_ref().and_then(Recovery::newest_log);
    let recovered = node.store.state().own_run.map(|run| Recovered { run, needed_log });
    node.process.inheritance.update(|it| it.recovered = recovered);
    Ok(())
}

/// The answers so far are enough if only one disk is old. One more may show that two are.
async fn hear_the_rest(node: &Node) {
    let mut answers = node.voter.recovery.subscribe();
    tokio::select! {
        biased;
        _ = answers.wait_for(|it| it.as_ref().is_some_and(Recovery::has_heard_all)) => {}
        () = ask_everyone(node) => {}
    }
}

fn is_sole_voter(node: &Node) -> bool {
    node.store.state().membership().voter_ids().eq([node.id])
}

/// Has enough voters record this run, and returns the ballot to promise.
///
/// It claims the vote only once enough have answered. So a process that could not use it takes it
/// from nobody, and two do not outbid each other for ever.
async fn hold(node: &Node) -> io::Result<Ballot> {
    let earliest_end =
        Instant::now() + if is_sole_voter(node) { SOLE_VOTER_WAIT } else { Duration::ZERO };
    let (mut has_claimed, mut was_replaced) = (false, false);
    loop {
        let sent = node.runs.known();
        let ballot = gather(node, earliest_end, was_replaced).await;
        let is_replaced = node.store.state().is_replaced();
        was_replaced |= is_replaced;
        if !has_claimed || is_replaced {
            node.process.was_outbid.fetch_or(has_claimed, Relaxed);
            node.runs.claim(node.id, node.run).await?;
            has_claimed = true;
        } else if sent == node.runs.known() {
            // Otherwise a voter may have answered, and then lost its record of this run.
            return Ok(ballot);
        }
    }
}

/// Asks until enough voters have answered, and returns the highest ballot that they promised.
async fn gather(node: &Node, earliest_end: Instant, was_replaced: bool) -> Ballot {
    let mut answers = node.voter.recovery.subscribe();
    loop {
        let mut own = own_state(node);
        // A claim hides that the disk has missed a run.
        own.is_blank |= was_replaced;
        node.voter.recovery.send_replace(Some(Recovery::new(node.id, own)));
        let enough = async {
            sleep_until(earliest_end).await;
            let ballot = |recovery: &Option<Recovery>| {
                let usable = |it: &&Recovery| {
                    node.voter.may_build_on(it, it.newest_log())
                        && !it.lacks_proven_witnesses(it.newest_log())
                };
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
                    while !ask(node, peer).await
                        || missing(node).contains(&peer)
                        || awaits_proofs(node)
                    {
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
/// show that the entries it lacks were never committed. It may have to come from a voter that
/// those entries drop.
pub async fn complete(node: Arc<Node>) {
    let own_log = || node.store.state().last_log();
    while !node.voter.allows(own_log()) {
        if node.route.fresh_leader().is_none() || awaits_proofs(&node) {
            let peers = node.peers.known().into_iter().filter(|&peer| peer != node.id);
            join_all(peers.map(|peer| ask(&node, peer))).await;
        }
        sleep(LATE_RETRY_DELAY).await;
    }
}

/// The voters that have answered may yet become proven.
fn awaits_proofs(node: &Node) -> bool {
    let recovery = node.voter.recovery.borrow();
    recovery.as_ref().is_some_and(|it| it.lacks_proven_witnesses(it.newest_log()))
}

pub fn missing(node: &Node) -> Vec<NodeId> {
    node.voter.recovery.borrow().iter().flat_map(Recovery::missing).collect()
}

/// Returns whether `peer` answered.
async fn ask(node: &Node, peer: NodeId) -> bool {
    let reply = node.peers.call(peer, Request::Recovery(node.runs.known()), PATIENCE).await;
    let Ok(Reply::Recovery { durable_state, roster, runs, is_proven }) = reply else {
        node.voter.recovery.send_modify(|it| it.iter_mut().for_each(|it| it.note_silence(peer)));
        return false;
    };
    if node.runs.learn(&runs).await.is_err() {
        return false;
    }
    node.voter.filter.meet(&runs);
    node.admission.directory.learn(&roster);
    node.voter.recovery.send_modify(|recovery| {
        if let Some(recovery) = recovery {
            if is_proven {
                recovery.note_proven(peer, durable_state.last_log);
            }
            recovery.hear(peer, durable_state);
        }
    });
    true
}
