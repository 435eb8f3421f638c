//! Elections, cuts and slow disks.

use std::sync::{Arc, mpsc};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use braidstream_replication::NodeId;
use openraft::raft::VoteRequest;

use super::cluster::{A_WHILE, Cluster, eventually};
use crate::types::Vote;
use crate::wire::{Question, RaftRequest};
use crate::{Control, OUTCOME_UNKNOWN, RequestError, voter};

const SLOW_SYNC: Duration = Duration::from_millis(600);

/// The disk goes on when the result is dropped.
fn stall_disk(cluster: &Cluster, id: NodeId) -> mpsc::Sender<()> {
    let store = cluster.control(id).node().store.clone();
    let (resume, resumed) = mpsc::channel::<()>();
    let (stall, stalled) = mpsc::channel();
    thread::spawn(move || store.stall(|| stall.send(()).map(|()| resumed.recv()).map_or((), drop)));
    stalled.recv().unwrap();
    resume
}

#[test]
fn a_killed_leader_is_replaced_and_declared_dead() {
    let mut cluster = Cluster::new(6, 0);
    cluster.start_all(0..6);
    for _ in 0..3 {
        cluster.settle();
        let old = cluster.leader();
        cluster.kill(old);
        let witness = cluster.all_but(&[cluster.leader()])[0];
        eventually("the map shows the death", || {
            (!cluster.map(witness).is_alive(old)).then_some(())
        });
        cluster.start_all([old]);
    }
}

#[test]
fn an_isolated_leader_steps_aside_and_rejoins() {
    let cluster = Cluster::running(3);
    let old = cluster.leader();
    let others = cluster.all_but(&[old]);
    cluster.cut(&[old], &others);
    let version = cluster.commit_something(cluster.leader_among(&others));
    eventually("the old leader steps aside", || (!cluster.is_leading(old)).then_some(()));
    assert!(matches!(cluster.on(old, Control::health), Err(RequestError::NoLeader(_))));
    cluster.heal();
    eventually("it has the map", || (cluster.map(old).version() >= version).then_some(()));
}

#[test]
fn a_departing_leaders_refusal_does_not_end_the_search_for_one() {
    let cluster = Cluster::running(3);
    let old = cluster.leader();
    cluster.cut(&[old], &cluster.all_but(&[old]));
    let asked = Instant::now();
    assert!(matches!(cluster.on(old, Control::ticket), Err(RequestError::NoLeader(_))));
    assert!(asked.elapsed() >= crate::questions::LEADER_SEARCH);
}

#[test]
fn a_leader_that_nobody_can_dial_gives_way() {
    let cluster = Cluster::running(3);
    let old = cluster.leader();
    cluster.deafen(old);
    let new = cluster.leader_among(&cluster.all_but(&[old]));
    cluster.commit_something(new);
    assert!(!cluster.is_leading(old));
}

#[test]
fn a_leader_that_reaches_only_a_minority_gives_way() {
    let mut cluster = Cluster::running(5);
    cluster.settle();
    let old = cluster.leader();
    let others = cluster.all_but(&[old]);
    cluster.cut(&[old], &others[1..]);
    cluster.kill(others[3]);
    cluster.commit_something(cluster.leader_among(&others[..3]));
}

#[test]
fn a_node_cut_off_from_the_leader_alone_is_relayed_and_deposes_nobody() {
    let cluster = Cluster::running(3);
    let leader = cluster.leader();
    let cut_off = cluster.all_but(&[leader])[0];
    let ballot = cluster.control(leader).node().store.state().vote;
    cluster.cut(&[leader], &[cut_off]);
    sleep(A_WHILE);
    let version = cluster.commit_something(cut_off);
    eventually("it has the map", || (cluster.map(cut_off).version() >= version).then_some(()));
    assert!(cluster.map(leader).is_alive(cut_off));
    assert_eq!(cluster.control(leader).node().store.state().vote, ballot);
}

#[test]
fn a_leader_with_a_stuck_disk_keeps_committing_and_then_hands_over() {
    let cluster = Cluster::running(3);
    cluster.settle();
    let old = cluster.leader();
    let resume = stall_disk(&cluster, old);
    cluster.commit_something(old);
    cluster.commit_something(cluster.leader_among(&cluster.all_but(&[old])));
    drop(resume);
}

#[test]
fn voters_whose_disks_are_all_slow_elect_a_leader_and_keep_it() {
    let mut cluster = Cluster::new(3, 0);
    cluster.start_all(0..3);
    cluster.settle();
    let old = cluster.leader();
    for id in cluster.all_but(&[old]) {
        let node = &cluster.control(id).node();
        let (store, running) = (node.store.clone(), Arc::downgrade(node));
        thread::spawn(move || {
            while running.strong_count() > 0 {
                store.stall(|| sleep(SLOW_SYNC));
            }
        });
    }
    cluster.kill(old);
    let new = cluster.leader();
    let ballot = cluster.control(new).node().store.state().vote;
    cluster.commit_something(new);
    cluster.commit_something(new);
    assert_eq!(cluster.control(new).node().store.state().vote, ballot);
}

#[test]
fn a_stopping_leader_hands_over_first() {
    let mut cluster = Cluster::new(3, 0);
    cluster.start_all(0..3);
    cluster.settle();
    let old = cluster.leader();
    cluster.on(old, Control::stop);
    let heir = cluster.control(old).node().route.path().expect("a successor").leader.node_id;
    assert_ne!(heir, old);
    assert_eq!(cluster.leader_among(&cluster.all_but(&[old])), heir);
}

#[test]
#[should_panic(expected = "known bug:")]
fn a_command_that_is_under_way_as_the_leader_stops_gets_its_outcome() {
    // On a busy machine the leader may step down before the command comes.
    let outcome = eventually("a leader stops with the command in its log", || {
        let cluster = Cluster::running(3);
        cluster.settle();
        let old = cluster.leader();
        let followers = cluster.all_but(&[old]);
        let ticket = cluster.on(followers[0], Control::ticket).ok()?;
        let stalls = Vec::from_iter(followers.iter().map(|&id| stall_disk(&cluster, id)));
        let drain = async |it: &Control| it.with_ticket(ticket).set_drained(old, true).await;
        thread::scope(|scope| {
            let command = scope.spawn(|| cluster.on(followers[0], drain));
            let is_logged = eventually("the command is logged or refused", || {
                let map = cluster.control(old).node().store.state().newest().map.clone();
                (map.is_drained(old) || command.is_finished()).then(|| map.is_drained(old))
            });
            cluster.on(old, Control::stop);
            cluster.cut(&[old], &followers);
            drop(stalls);
            Some(command.join().unwrap()).filter(|_| is_logged)
        })
    });
    let is_unknown = outcome.is_err_and(|it| it.to_string().contains(OUTCOME_UNKNOWN));
    assert!(!is_unknown, "known bug: the next leader is not asked what became of it");
}

/// A voter that abandons a ballot promises the next one up, which may name the present leader.
#[test]
fn a_leader_steps_down_for_a_higher_ballot_in_its_own_name() {
    let mut cluster = Cluster::new(2, 0);
    cluster.start_all(0..2);
    let leader = cluster.leader();
    let ballot = eventually("the follower promises that ballot", || {
        cluster.on(1 - leader, async |control| {
            let node = &control.node();
            let (term, last_log) = {
                let state = node.store.state();
                (state.vote.leader_id.term, state.last_log())
            };
            let vote = Vote::new(term + 1, leader);
            voter::handle(
                node,
                RaftRequest::Vote(VoteRequest::new(vote, last_log)),
                &node.runs.known(),
            )
            .await;
            (node.store.state().vote >= vote).then_some(vote.leader_id)
        })
    });
    cluster.commit_something(leader);
    assert!(cluster.control(leader).node().feed.latest().log_id.unwrap().leader_id > ballot);
}

#[test]
fn heartbeats_do_not_spin_while_the_controller_lacks_their_registration() {
    let mut cluster = Cluster::running(3);
    let leader = cluster.leader();
    let dead = cluster.all_but(&[leader])[0];
    cluster.kill(dead);
    // The controller wants all the reports of a process from which it has had none.
    let member = cluster.map(leader).member(dead).unwrap().clone();
    let register = Question::Register { info: member.info, token: 1, replaces: member.incarnation };
    cluster.on(leader, async |it| it.node().ask(register).await).unwrap();
    let (node, started) = (cluster.control(leader).node(), Instant::now());
    node.process.outbox.open(dead, cluster.incarnation_seen(leader, dead) + 1, Default::default());
    sleep(Duration::from_millis(500));
    let sent = node.process.outbox.take().unwrap().sequence;
    let due = started.elapsed().as_millis() as u64 / node.settings.heartbeat_interval;
    assert!(sent < 10 * due, "{sent} heartbeats were sent, and {due} were due");
}
