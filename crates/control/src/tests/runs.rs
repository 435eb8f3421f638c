//! Rule F5, when another process claims a voter's place.

use std::time::Duration;

use braidstream_replication::NodeId;

use super::cluster::{A_WHILE, Cluster, PATIENCE, eventually};
use crate::guard::{Run, Runs};
use crate::wire::{Reply, Request};

/// Tells `witness` of a newer run of `node`, as a process would that died just afterwards.
/// Returns that run, and whether the witness answered.
fn claim(cluster: &Cluster, node: NodeId, witness: NodeId, timeout: Duration) -> (Run, bool) {
    let run = Run::after(cluster.control(node).node().runs.known().get(node), 0);
    let request = Request::Recovery(Runs::of(node, run));
    let reply = cluster.on(node, async |it| it.node().peers.call(witness, request, timeout).await);
    (run, matches!(reply, Ok(Reply::Recovery { .. })))
}

#[test]
fn a_process_that_a_dead_one_has_outbid_goes_on_serving_and_votes_again() {
    let mut cluster = Cluster::running(3);
    let outbid = cluster.leader();
    let [witness, third] = cluster.all_but(&[outbid])[..] else { unreachable!() };
    let service = cluster.control(outbid).service();
    // The claim uses the live process's connections. It closes them once it hears that it is
    // outbid, which can be before the answer comes.
    let dead = Some(claim(&cluster, outbid, witness, PATIENCE).0);
    eventually("it has claimed the vote again", || {
        let node = cluster.control(outbid).node();
        (node.store.state().own_run > dead && node.voter.raft.get().is_some()).then_some(())
    });
    cluster.commit_something(outbid);
    cluster.await_voters(&[0, 1, 2]);
    cluster.kill(third);
    cluster.commit_something(outbid);
    assert!(!service.has_changed().unwrap());
}

#[test]
fn a_voter_answers_a_new_run_only_once_its_disk_has_it() {
    let cluster = Cluster::running(3);
    let store = cluster.control(1).node().store.clone();
    let (_, is_answered) = store.stall(|| claim(&cluster, 0, 1, Duration::from_millis(100)));
    assert!(!is_answered);
}

#[test]
fn an_outbid_process_is_no_witness_for_a_voter_that_has_lost_its_disk() {
    let mut cluster = Cluster::running(3);
    cluster.settle();
    // With no leader, nobody is demoted.
    cluster.cut(&[0], &[1]);
    cluster.kill(2);
    cluster.wipe(2);
    let run = Run::after(cluster.control(1).node().runs.known().get(1), 0);
    cluster.on(0, async |it| it.node().runs.learn(&Runs::of(1, run)).await).unwrap();
    cluster.heal();
    cluster.start(2);
    let third = cluster.control(2);
    eventually("both have answered", || {
        third.node().voter.recovery.borrow().as_ref()?.has_heard_all().then_some(())
    });
    std::thread::sleep(A_WHILE);
    assert!(third.node().voter.raft.get().is_none());
}
