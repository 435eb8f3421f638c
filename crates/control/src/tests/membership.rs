//! Registration, joining and voters.

use std::thread::sleep;

use braidstream_cluster::{Command, MemberState, PartitionStep, PlanError, Rebalance, Step};
use braidstream_config::ClusterId;
use braidstream_replication::NodeId;
use openraft::EntryPayload;

use super::cluster::{A_WHILE, Cluster, eventually};
use crate::node_info;
use crate::wire::{Order, Question, Reply};
use crate::{Control, Error, RequestError};

fn add(cluster: &Cluster, ids: &[NodeId]) {
    let add = ids.iter().map(|&id| node_info(cluster.configs[id as usize].me())).collect();
    let request = Rebalance::EvenOut { add, remove: Vec::new() };
    cluster.on(0, async |control| control.rebalance(request, false).await).unwrap();
}

/// These nodes have no data path, so no move ever ends. Forced elections put the copies there instead.
fn give_copies(cluster: &Cluster, ids: &[NodeId]) {
    eventually("a leader commits the elections", || {
        let leader = cluster.leader();
        let map = cluster.map(leader);
        let steps = map.partitions().map(|(partition, entry)| PartitionStep {
            partition,
            epoch: entry.assignment.epoch,
            step: Step::Force { copies: ids.iter().copied().collect() },
        });
        let command = Command::Steps(steps.collect());
        let leading = cluster.control(leader).node().leader.lock().clone()?;
        match cluster.on(leader, async |_| leading.commit(command).await) {
            Ok(()) => Some(()),
            Err(RequestError::NoAnswer | RequestError::NoLeader(_)) => None,
            Err(refusal) => panic!("the elections were refused: {refusal}"),
        }
    });
}

#[test]
fn every_node_registers_and_follows_the_map() {
    for size in [1, 2, 8] {
        let mut cluster = Cluster::new(size, 0);
        let incarnations = cluster.start_all(0..size);
        for (member, &incarnation) in (0..).zip(&incarnations) {
            assert_eq!(cluster.incarnation_seen(member, member), incarnation);
            let is_seen = |id| cluster.incarnation_seen(id, member) == incarnation;
            eventually("all have the map", || (0..size).all(is_seen).then_some(()));
        }
        assert_eq!(cluster.control(0).raft_status().voters.len(), size.min(5) as usize);
        cluster.kill_all();
        assert!(cluster.start_all(0..size).iter().min() > incarnations.iter().max());
    }
}

#[test]
fn a_force_that_a_change_overtakes_says_that_a_part_may_be_done() {
    let mut cluster = Cluster::new(8, 0);
    cluster.start_all(0..8);
    let dead = [cluster.all_but(&[cluster.leader()])[0], 5, 6, 7];
    dead.iter().for_each(|&id| cluster.kill(id));
    let force_when_listed = || {
        let leader = cluster.leader();
        let plan =
            cluster.on(leader, Control::plan_force).ok().filter(|it| it.uncounted == dead)?;
        let ticket = cluster.on(leader, Control::ticket).ok()?;
        let leading = cluster.control(leader).node().leader.lock().clone()?;
        let revision = cluster.map(leader).member(7)?.revision;
        let change = Command::SetState { node: 7, revision, state: MemberState::Down };
        let order = Question::Order(ticket, Order::Force(plan));
        // The change is logged first, and cannot commit before the force has been planned,
        // since a task has the node's only worker.
        let node = cluster.control(leader).node().clone();
        let both = async move {
            tokio::join!(biased; leading.commit(change), leading.answer(&node, order))
        };
        let both = cluster.on(leader, async |_| tokio::spawn(both).await).unwrap();
        let Reply::Leader { answer, .. } = both.1 else { return None };
        answer.err().filter(|it| *it != RequestError::PlanChanged)
    };
    assert_eq!(eventually("it is tried", force_when_listed), RequestError::PartlyForced);
    let leader = cluster.leader();
    eventually("the rest is done", || (!cluster.map(leader).counts(6)).then_some(()));
}

#[test]
fn a_new_node_waits_until_it_is_added_and_votes_once_it_has_a_copy() {
    let mut cluster = Cluster::new(3, 1);
    cluster.start(3);
    cluster.start_all(0..3);
    cluster.await_reason(3, "waits for `braidstream rebalance --add");
    assert_eq!(cluster.control(3).standing(), crate::Standing::Blank);
    assert!(!cluster.map(3).is_bootstrapped());
    add(&cluster, &[3]);
    cluster.registered(3);
    sleep(A_WHILE);
    assert_eq!(cluster.control(0).raft_status().voters, [0, 1, 2]);
    give_copies(&cluster, &[1, 2, 3]);
    cluster.await_voters(&[0, 1, 2, 3]);
}

#[test]
fn the_emptied_sole_founder_of_a_grown_cluster_rejoins_it() {
    let mut cluster = Cluster::new(1, 2);
    cluster.start_all([0]);
    add(&cluster, &[1, 2]);
    let before = cluster.start_all(1..3);
    give_copies(&cluster, &[0, 1, 2]);
    cluster.await_voters(&[0, 1, 2]);
    cluster.settle();
    cluster.kill_all();
    cluster.wipe(0);
    assert!(cluster.start_all([1, 2, 0]).iter().min() > before.iter().max());
}

#[test]
fn a_spare_node_replaces_a_dead_voter() {
    let mut cluster = Cluster::new(6, 0);
    cluster.start_all(0..6);
    cluster.kill(2);
    cluster.await_voters(&[0, 1, 3, 4, 5]);
    cluster.kill_all();
    cluster.wipe(2);
    cluster.start_all(0..6);
}

#[test]
fn even_a_change_of_one_voter_passes_through_a_joint_membership() {
    let mut cluster = Cluster::new(3, 0);
    cluster.start_all(0..3);
    cluster.kill(0);
    cluster.await_voters(&[1, 2]);
    let entries = cluster.control(1).node().store.state().entries.clone();
    let voter_sets = entries.iter().filter_map(|entry| match &entry.payload {
        EntryPayload::Membership(members) => Some(members.get_joint_config().len()),
        _ => None,
    });
    assert!(Vec::from_iter(voter_sets).ends_with(&[2, 1]));
}

#[test]
fn one_of_two_voters_stays_until_its_replacement_runs() {
    let mut cluster = Cluster::new(2, 1);
    cluster.start_all(0..2);
    let request =
        Rebalance::EvenOut { add: vec![node_info(cluster.configs[2].me())], remove: vec![0] };
    cluster.on(1, async |control| control.rebalance(request, false).await).unwrap();
    sleep(A_WHILE);
    assert_eq!(cluster.control(1).raft_status().voters, [0, 1]);
    // Now only the lack of a replacement keeps its vote.
    give_copies(&cluster, &[1]);
    sleep(A_WHILE);
    assert_eq!(cluster.control(1).raft_status().voters, [0, 1]);
    cluster.start_all([2]);
    give_copies(&cluster, &[1, 2]);
    cluster.await_voters(&[1, 2]);
}

#[test]
fn removed_voters_are_demoted_before_they_exit() {
    let mut cluster = Cluster::new(8, 0);
    cluster.configs.iter_mut().for_each(|config| config.partitions = 1);
    cluster.start_all(0..8);
    let map = cluster.map(0);
    let leavers: Vec<_> = (0..5).filter(|&id| !map.uses(id)).collect();
    assert!(leavers.len() >= 2);
    let request = Rebalance::EvenOut { add: Vec::new(), remove: leavers.clone() };
    let stayer = cluster.all_but(&leavers)[0];
    eventually("all are up", || (0..8).all(|id| cluster.map(stayer).is_alive(id)).then_some(()));
    cluster.on(stayer, async |control| control.rebalance(request, false).await).unwrap();
    for &id in &leavers {
        assert_eq!(cluster.on(id, Control::failed), Error::Removed);
        assert!(
            !cluster
                .control(id)
                .node()
                .feed
                .latest()
                .membership
                .voter_ids()
                .any(|voter| voter == id)
        );
        cluster.kill(id);
    }
    cluster.commit_something(stayer);
}

#[test]
fn a_node_of_another_cluster_is_kept_out() {
    let mut cluster = Cluster::new(6, 0);
    let before = cluster.start_all(0..6)[5];
    cluster.kill(5);
    cluster.wipe(5);
    cluster.configs[5].cluster_id = ClusterId(1);
    cluster.start(5);
    sleep(A_WHILE);
    assert_eq!(cluster.incarnation_seen(0, 5), before);
    assert_eq!(cluster.control(5).raft_status().leader, None);
}

#[test]
fn a_refused_request_reaches_the_follower_that_asked() {
    let mut cluster = Cluster::new(3, 0);
    cluster.start_all(0..3);
    let follower = cluster.all_but(&[cluster.leader()])[0];
    let refusal = cluster.on(follower, async |to| to.rebalance(Rebalance::Shuffle(1), true).await);
    assert!(matches!(refusal, Err(RequestError::Plan(PlanError::CannotShuffle { .. }))));
}

#[test]
fn founders_whose_copies_differ_found_nothing() {
    let mut cluster = Cluster::new(5, 0);
    cluster.configs[1].copies = 5;
    (0..5).for_each(|id| cluster.start(id));
    let answer = eventually("all the founders answer", || {
        Some(cluster.found(0)).filter(|it| !matches!(it, Err(RequestError::FoundersMissing(_))))
    });
    assert_eq!(answer, Err(RequestError::CopiesDiffer { node: 0, copies: 3, differing: vec![1] }));
    cluster.kill(1);
    cluster.configs[1].copies = 3;
    cluster.start_all([1]);
}
