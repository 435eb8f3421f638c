//! Rule F5, with emptied, restored and corrupt disks.

use std::collections::BTreeMap;
use std::fs;
use std::thread::sleep;

use braidstream_replication::wire::LogMark;
use braidstream_replication::{Incarnation, NodeId};
use openraft::{BasicNode, EntryPayload, Membership};

use super::cluster::{A_WHILE, Cluster, eventually};
use crate::host::BootRecord;
use crate::storage::{Change, Stored};
use crate::types::{Ballot, Entry, LogId, Vote};
use crate::{Control, Error};

/// Commits an entry on a bare majority, makes one of those voters forget it, and leaves that
/// voter with the ones that never had it. Together they are a majority too.
fn a_committed_entry_survives(voters: u32, forget: impl FnOnce(&Cluster, NodeId, Vec<u8>)) {
    let mut cluster = Cluster::running(voters);
    cluster.settle();
    let leader = cluster.leader();
    let followers = cluster.all_but(&[leader]);
    let (left_out, holders) = followers.split_at(followers.len() / 2);
    let forgetter = holders[0];
    let old_disk = fs::read(cluster.log_file(forgetter)).unwrap();

    cluster.cut(left_out, &cluster.all_but(left_out));
    cluster.commit_something(leader);
    let plan_id = cluster.control(leader).node().feed.latest().map.plan_id();
    cluster.kill(forgetter);
    forget(&cluster, forgetter, old_disk);

    let minority = [left_out, &[forgetter]].concat();
    let informed = cluster.all_but(&minority);
    informed.iter().for_each(|&id| cluster.kill(id));
    cluster.heal();
    cluster.start(forgetter);
    sleep(A_WHILE);
    assert!(!minority.iter().any(|&id| cluster.is_leading(id)), "elected without the entry");

    cluster.start_all(informed);
    cluster.registered(forgetter);
    assert_eq!(cluster.map(forgetter).plan_id(), plan_id);
}

#[test]
fn an_emptied_voter_of_three_elects_no_leader_that_lacks_a_committed_entry() {
    a_committed_entry_survives(3, |cluster, id, _| cluster.wipe(id));
}

#[test]
fn a_restored_voter_of_five_elects_no_leader_that_lacks_a_committed_entry() {
    a_committed_entry_survives(5, |cluster, id, old| fs::write(cluster.log_file(id), old).unwrap());
}

#[test]
fn a_whole_cluster_restarts_with_any_one_disk_emptied() {
    for size in [2, 3, 5] {
        let mut cluster = Cluster::new(size, 0);
        let mut before = cluster.start_all(0..size);
        for emptied in 0..size {
            cluster.settle();
            cluster.kill_all();
            cluster.wipe(emptied);
            let after = cluster.start_all(0..size);
            assert!(after.iter().min() > before.iter().max(), "{before:?} then {after:?}");
            before = after;
        }
    }
}

/// Kills all, and starts the first `restarted`. They must wait until an operator vouches for them.
fn restarted_voters_need_a_word(voters: u32, restarted: u32, keeps_boot_records: bool) {
    let mut cluster = Cluster::new(voters, 0);
    cluster.keeps_boot_records = keeps_boot_records;
    let before = cluster.start_all(0..voters);
    cluster.await_voters(&Vec::from_iter(0..voters));
    cluster.settle();
    cluster.kill_at_once(&Vec::from_iter(0..voters));
    (0..restarted).for_each(|id| cluster.start(id));
    sleep(A_WHILE * 3);
    assert!(!(0..restarted).any(|id| cluster.is_leading(id)), "elected on unproven disks");
    (0..restarted).for_each(|id| vouch(&cluster, id));
    assert!((0..restarted).map(|id| cluster.registered(id)).min() > before.into_iter().max());
    cluster.start_all(restarted..voters);
    cluster.await_voters(&Vec::from_iter(0..voters));
}

fn vouch(cluster: &Cluster, id: NodeId) {
    cluster.on(id, async |it| it.vouch(it.remains().ticket).await).unwrap();
}

#[test]
fn four_of_five_voters_restart_without_the_fifth_only_on_an_operators_word() {
    restarted_voters_need_a_word(5, 4, false);
}

#[test]
fn a_boot_record_that_is_not_trusted_lets_no_voter_resume() {
    restarted_voters_need_a_word(3, 2, true);
}

#[test]
fn a_word_for_an_earlier_process_is_refused() {
    let mut cluster = Cluster::running(3);
    let ticket = cluster.control(0).remains().ticket;
    cluster.kill(0);
    cluster.start(0);
    assert!(cluster.on(0, async |it| it.vouch(ticket).await).is_err());
}

#[test]
fn an_operators_word_does_not_outrank_a_boot_record_that_accuses() {
    let mut cluster = Cluster::new(3, 0);
    cluster.keeps_boot_records = true;
    cluster.start_all(0..3);
    cluster.await_voters(&[0, 1, 2]);
    cluster.settle();
    let old_disk = fs::read(cluster.log_file(1)).unwrap();
    cluster.commit_something(1);
    cluster.settle();
    cluster.kill_at_once(&[0, 1, 2]);
    cluster.write_log(1, &old_disk);
    (0..2).for_each(|id| cluster.start(id));
    (0..2).for_each(|id| vouch(&cluster, id));
    sleep(A_WHILE * 3);
    assert!(!(0..2).any(|id| cluster.is_leading(id)), "elected with an old disk");
}

fn is_known_to_be_old(all: &[crate::Remains], index: usize) -> bool {
    let reports = Vec::from_iter(all.iter().map(crate::Remains::disk_report));
    reports[index].is_known_to_be_old(&reports)
}

/// Only a voter claims a run, so that cannot be what ends the accusation.
#[test]
fn a_non_voters_disk_is_known_to_be_old_until_it_has_registered() {
    let (voters, non_voter) = ([0, 1, 2, 3, 4], 5);
    let mut cluster = Cluster::new(6, 0);
    cluster.keeps_boot_records = true;
    cluster.start_all(0..6);
    cluster.await_voters(&voters);
    let old_disk = fs::read(cluster.log_file(non_voter)).unwrap();
    cluster.kill(non_voter);
    cluster.start_all([non_voter]);
    cluster.kill_at_once(&cluster.all_but(&[]));
    cluster.write_log(non_voter, &old_disk);
    let starts_as_old = |cluster: &mut Cluster| {
        cluster.start(non_voter);
        let all = cluster.remains(&[non_voter]);
        cluster.kill(non_voter);
        is_known_to_be_old(&all, 0)
    };
    assert!(starts_as_old(&mut cluster));
    assert!(starts_as_old(&mut cluster), "a restart has ended the accusation");

    cluster.start_all(0..6);
    cluster.await_voters(&voters);
    cluster.kill_at_once(&cluster.all_but(&[]));
    assert!(!starts_as_old(&mut cluster), "the accusation has outlasted the registration");
}

#[test]
fn a_reboot_does_not_end_the_accusation_of_a_non_voters_disk() {
    let mut cluster = Cluster::new(6, 0);
    cluster.keeps_boot_records = true;
    cluster.start_all(0..6);
    let old_disk = fs::read(cluster.log_file(5)).unwrap();
    cluster.kill(5);
    cluster.start_all([5]);
    cluster.kill_at_once(&cluster.all_but(&[]));
    cluster.write_log(5, &old_disk);
    cluster.start(5);
    cluster.kill(5);
    cluster.keeps_boot_records = false;
    cluster.start(5);
    let all = cluster.remains(&[5]);
    assert!(is_known_to_be_old(&all, 0));
}

#[test]
fn a_saved_mark_of_the_last_process_shows_an_old_disk_before_any_election() {
    let mut cluster = Cluster::new(3, 0);
    let last = cluster.start_all(0..3)[1];
    cluster.await_voters(&[0, 1, 2]);
    cluster.settle();
    cluster.kill_at_once(&[0, 1, 2]);
    (0..2).for_each(|id| cluster.start(id));
    let mut all = cluster.remains(&[0, 1]);
    all[1].disk_evidence.as_mut().unwrap().log_at_start = Some(100);
    for (incarnation, position, is_old) in
        [(last, 101, true), (last, 100, false), (last - 1, 101, false)]
    {
        all[0].marks.insert(1, LogMark { incarnation, position });
        assert_eq!(is_known_to_be_old(&all, 1), is_old, "{incarnation} at {position}");
    }
}

/// Commits an entry on three of five voters. All lose power, two of those three get old disks, and
/// all but the third start. Returns that one, and the entry's plan id.
fn reboot_with_two_old_disks(copies: usize) -> (Cluster, NodeId, u64) {
    let mut cluster = Cluster::new(5, 0);
    cluster.configs.iter_mut().for_each(|it| it.copies = copies);
    cluster.start_all(0..5);
    cluster.await_voters(&[0, 1, 2, 3, 4]);
    cluster.settle();
    let holder = cluster.leader();
    let others = cluster.all_but(&[holder]);
    let old_disks = [others[0], others[1]].map(|id| (id, fs::read(cluster.log_file(id)).unwrap()));
    cluster.kill_at_once(&others[2..]);
    cluster.commit_something(holder);
    let plan_id = cluster.control(holder).node().feed.latest().map.plan_id();
    cluster.kill_all();
    old_disks.iter().for_each(|(id, disk)| cluster.write_log(*id, disk));
    others.iter().for_each(|&id| cluster.start(id));
    (cluster, holder, plan_id)
}

#[test]
fn two_old_voters_of_five_lose_no_entry_with_three_copies() {
    two_old_voters_of_five_lose_no_entry(3);
}

#[test]
fn two_old_voters_of_five_lose_no_entry_with_five_copies() {
    two_old_voters_of_five_lose_no_entry(5);
}

fn two_old_voters_of_five_lose_no_entry(copies: usize) {
    let (mut cluster, holder, plan_id) = reboot_with_two_old_disks(copies);
    sleep(A_WHILE * 5);
    let is_led = cluster.all_but(&[]).into_iter().any(|id| cluster.is_leading(id));
    assert!(!is_led, "elected without the entry");
    cluster.start_all([holder]);
    assert_eq!(cluster.map(holder).plan_id(), plan_id);
}

#[test]
fn emptied_founders_never_found_a_second_group() {
    let mut cluster = Cluster::new(5, 0);
    let before = cluster.start_all(0..5);
    cluster.settle();
    cluster.kill_all();
    for id in 0..4 {
        cluster.wipe(id);
        cluster.start(id);
    }
    sleep(A_WHILE);
    assert!(!(0..4).any(|id| cluster.is_leading(id)));
    assert!(cluster.start_all([4]).iter().min() > before.iter().max());
}

#[test]
fn a_voter_restarts_after_another_has_been_dead_for_long() {
    let mut cluster = Cluster::new(3, 0);
    cluster.start_all(0..3);
    cluster.kill(0);
    cluster.await_voters(&[1, 2]);
    for id in [1, 2] {
        cluster.kill(id);
        cluster.start_all([id]);
    }
    cluster.start_all([0]);
    cluster.await_voters(&[0, 1, 2]);
}

#[test]
fn a_voter_that_cannot_finish_its_recovery_registers_as_a_non_voter() {
    let mut cluster = Cluster::running(5);
    let leader = cluster.leader();
    let followers = cluster.all_but(&[leader]);
    cluster.kill(followers[0]);
    cluster.cut(&followers[..1], &followers[1..]);
    cluster.start_all([followers[0]]);
    assert_eq!(cluster.control(leader).raft_status().voters, cluster.all_but(&followers[..1]));
    cluster.heal();
    cluster.await_voters(&[0, 1, 2, 3, 4]);
}

#[test]
fn an_emptied_voter_catches_up_from_a_compacted_log() {
    let mut cluster = Cluster::new(3, 0);
    cluster.start_all(0..3);
    while (0..3).any(|id| cluster.control(id).node().store.state().purged.is_none()) {
        cluster.commit_something(0);
    }
    cluster.kill(0);
    cluster.wipe(0);
    let incarnation = cluster.start_all([0])[0];
    cluster.await_voters(&[0, 1, 2]);
    cluster.settle();
    assert!(cluster.control(0).node().store.state().snapshot.map.is_bootstrapped());
    cluster.kill_all();
    assert!(cluster.start_all(0..3).iter().all(|&after| after > incarnation));
}

#[test]
fn a_corrupt_log_is_set_aside_and_relearned() {
    let mut cluster = Cluster::new(3, 0);
    let before = cluster.start_all(0..3);
    cluster.kill(1);
    let mut damaged = fs::read(cluster.log_file(1)).unwrap();
    damaged[40] ^= 1;
    fs::write(cluster.log_file(1), &damaged).unwrap();
    assert!(cluster.start_all([1]).iter().min() > before.iter().max());
    assert!(fs::read(cluster.log_file(1).with_extension("corrupt")).unwrap() == damaged);
}

#[test]
fn another_nodes_data_folder_is_refused() {
    let mut cluster = Cluster::new(2, 0);
    cluster.start(0);
    cluster.kill(0);
    cluster.configs[1].data_dir = cluster.configs[0].data_dir.clone();
    assert!(matches!(cluster.try_start(1), Err(Error::ForeignData { node: 0, .. })));
}

#[test]
fn a_failed_write_stops_the_node() {
    let mut cluster = Cluster::new(3, 0);
    cluster.start_all(0..3);
    let leader = cluster.leader();
    let victim = cluster.all_but(&[leader])[0];
    fs::create_dir(cluster.log_file(victim).with_extension("draft")).unwrap();
    while !cluster.control(victim).node().stopped.is_cancelled() {
        cluster.commit_something(leader);
    }
    assert!(matches!(cluster.on(victim, crate::Control::failed), Error::Disk { .. }));
}

#[test]
fn a_voter_that_logged_its_own_removal_runs_raft_until_that_is_committed() {
    let mut stored = Stored::blank(&Cluster::new(3, 0).configs[0]);
    let log_id = LogId { leader_id: Ballot { term: 1, node_id: 0 }, index: 1 };
    let others = Membership::new_with_defaults(vec![[1, 2].into()], []);
    stored.apply(Change::Append(vec![Entry { log_id, payload: EntryPayload::Membership(others) }]));
    assert!(stored.may_be_needed());
    stored.apply(Change::Membership(stored.membership()));
    assert!(!stored.may_be_needed());
}

#[test]
fn a_voter_restarts_as_soon_as_another_is_known_to_be_gone() {
    let mut cluster = Cluster::new(3, 0);
    cluster.start_all(0..3);
    for kills_leader in [true, false] {
        cluster.settle();
        let leader = cluster.leader();
        let gone = if kills_leader { leader } else { cluster.all_but(&[leader])[0] };
        cluster.kill(gone);
        let second = cluster.all_but(&[])[0];
        eventually("the map shows the death", || {
            (!cluster.map(second).is_alive(gone)).then_some(())
        });
        sleep(A_WHILE);
        cluster.kill(second);
        cluster.start_all([second]);

        // Once it has registered, it is a voter again, and any other may go.
        cluster.start_all([gone]);
        let voters = cluster.control(gone).node().feed.latest().membership;
        assert_eq!(voters.get_joint_config()[..], [[0, 1, 2].into()]);
    }
}

#[test]
fn a_voter_restarts_on_the_same_boot_just_after_another_has_died() {
    let mut cluster = Cluster::new(3, 0);
    cluster.trust_boot_records();
    cluster.start_all(0..3);
    cluster.settle();
    let followers = cluster.all_but(&[cluster.leader()]);
    cluster.kill_at_once(&followers);
    cluster.start_all([followers[0]]);
    cluster.commit_something(followers[0]);
}

/// Both die before the leader can demote either.
#[test]
#[should_panic(expected = "known bug:")]
fn a_voter_restarts_just_after_another_has_died() {
    let mut cluster = Cluster::new(3, 0);
    cluster.start_all(0..3);
    cluster.settle();
    let followers = cluster.all_but(&[cluster.leader()]);
    cluster.kill_at_once(&followers);
    cluster.start(followers[0]);
    sleep(A_WHILE * 4);
    let has_started = cluster.map(followers[0]).is_bootstrapped();
    if !has_started {
        cluster.await_reason(followers[0], &format!("from the Raft voters [{}]", followers[1]));
    }
    assert!(has_started, "known bug: it waits for the dead voter");
}

/// Node 3 led after it had lost its vote, and only it has the entry that ends the next change.
#[test]
fn a_recovery_goes_on_asking_a_voter_that_only_an_uncommitted_entry_has_dropped() {
    let mut cluster = Cluster::new(4, 0);
    let vote = Vote::new_committed(1, 3);
    let entry = |index, sets: &[&[NodeId]]| {
        let address = |id: NodeId| BasicNode::new(&cluster.configs[id as usize].me().control);
        let nodes = BTreeMap::from_iter(sets[0].iter().map(|&id| (id, address(id))));
        let sets = sets.iter().map(|set| set.iter().copied().collect()).collect();
        let payload = EntryPayload::Membership(Membership::new(sets, nodes).unwrap());
        Entry { log_id: LogId { leader_id: vote.leader_id, index }, payload }
    };
    let log = [entry(1, &[&[0, 1, 2]]), entry(2, &[&[0, 1, 2], &[1, 2]]), entry(3, &[&[1, 2]])];
    for (id, length) in [(1, 2), (2, 2), (3, 3)] {
        cluster.start(id);
        for change in [Change::Vote(vote), Change::Append(log[..length].into())] {
            cluster.on(id, async |it| it.node().store.change_and_sync(change).await).unwrap();
        }
        cluster.kill(id);
    }
    (1..4).for_each(|id| cluster.start(id));
    let runs_raft = |id| cluster.control(id).node().voter.raft.get().is_some();
    eventually("two recoveries end on node 3's word", || (1..3).all(runs_raft).then_some(()));
    cluster.start(0);
    cluster.registered(0);
}

/// Its connections are refused, so the leader takes its process for gone.
#[test]
#[should_panic(expected = "known bug:")]
fn a_voter_that_was_cut_off_stands_in_for_one_that_died_meanwhile() {
    let mut cluster = Cluster::running(3);
    cluster.settle();
    let leader = cluster.leader();
    let [cut_off, dead] = cluster.all_but(&[leader])[..] else { unreachable!() };
    cluster.cut(&[cut_off], &[leader, dead]);
    let is_demoted = || !cluster.control(leader).raft_status().voters.contains(&cut_off);
    eventually("it has lost its vote", || is_demoted().then_some(()));
    cluster.kill(dead);
    cluster.heal();
    sleep(A_WHILE * 2);
    let has_leader = cluster.on(leader, crate::Control::ticket).is_ok();
    let voter_sets = cluster.control(leader).raft_status().voter_sets;
    assert!(has_leader || voter_sets.contains(&[leader, dead].into()), "{voter_sets:?}");
    assert!(has_leader, "known bug: there is no leader");
}

#[test]
#[should_panic(expected = "known bug:")]
fn the_voter_that_stopped_first_and_one_other_are_enough_on_the_same_boot() {
    let mut cluster = Cluster::new(3, 0);
    cluster.trust_boot_records();
    cluster.start_all(0..3);
    cluster.kill(0);
    cluster.await_voters(&[1, 2]);
    cluster.settle();
    cluster.kill_all();
    (0..2).for_each(|id| cluster.start(id));
    sleep(A_WHILE * 3);
    let has_started = cluster.map(0).is_bootstrapped();
    let voter_sets = cluster.control(1).raft_status().voter_sets;
    assert!(has_started || voter_sets.contains(&[1, 2].into()), "{voter_sets:?}");
    assert!(has_started, "known bug: they wait for node 2");
}

#[test]
fn a_reverted_voter_that_no_live_node_heard_from_loses_no_entry() {
    let mut cluster = Cluster::new(3, 0);
    cluster.keeps_boot_records = true;
    cluster.start_all(0..3);
    cluster.await_voters(&[0, 1, 2]);
    cluster.settle();
    cluster.kill_at_once(&[0, 1, 2]);
    let (disk, record) = (fs::read(cluster.log_file(1)).unwrap(), cluster.boot_records[&1].read());
    (0..2).for_each(|id| cluster.start(id));
    (0..2).for_each(|id| vouch(&cluster, id));
    let registered = cluster.registered(0);
    cluster.registered(1);
    cluster.kill_all();
    fs::write(cluster.log_file(1), disk).unwrap();
    cluster.boot_records[&1].write(&record);
    (1..3).for_each(|id| cluster.start(id));
    sleep(A_WHILE * 3);
    assert!(!(1..3).any(|id| cluster.is_leading(id)), "elected without the entry");
    cluster.start(0);
    assert!((0..3).all(|id| cluster.registered(id) > registered));
}

/// Node 1's process is the snapshot. A twin with its disk and boot record is what the revert undoes.
fn a_voter_is_reverted_as_it_runs(show: impl FnOnce(&Cluster, Incarnation)) {
    const TWIN: NodeId = 3;
    let mut cluster = Cluster::new(3, 1);
    cluster.trust_boot_records();
    let twin = &mut cluster.configs[TWIN as usize];
    let twins_port = twin.control_listen();
    (twin.listen.control, twin.join, twin.node_id) = (Some(twins_port), None, 1);
    cluster.add_proxies();
    let incarnation = cluster.start_all(0..3)[1];
    cluster.await_voters(&[0, 1, 2]);
    cluster.settle();
    cluster.cut(&[1], &[0, 2, TWIN]);
    cluster.cut(&[2], &[0, TWIN]);
    cluster.kill(0);
    cluster.copy_folder(1, TWIN);
    let record = cluster.boot_records[&1].read();
    cluster.boot_records.entry(TWIN).or_default().write(&record);
    let route = cluster.configs[0].routes[1].control.replace(twins_port.into());
    let registered = cluster.start_all([0, TWIN])[0];
    cluster.kill_at_once(&[0, TWIN]);

    show(&cluster, incarnation);
    // For node 2's next vitals.
    sleep(A_WHILE / 3);
    cluster.heal();
    assert_eq!(cluster.on(1, Control::failed), Error::Reverted);
    sleep(A_WHILE);
    assert!(!cluster.is_leading(2), "elected without the entry");

    // Not even a trusted boot record lets the next process resume.
    cluster.kill(1);
    cluster.restored.lock().clear();
    cluster.start(1);
    sleep(A_WHILE * 3);
    assert!(!(1..3).any(|id| cluster.is_leading(id)), "elected without the entry");
    cluster.configs[0].routes[1].control = route;
    cluster.start(0);
    assert!(cluster.registered(1) > registered);
}

#[test]
fn a_voter_that_is_reverted_as_it_runs_loses_no_entry() {
    a_voter_is_reverted_as_it_runs(|cluster, incarnation| {
        cluster.marks.lock().insert(2, [(1, LogMark { incarnation, position: 1 })].into());
    });
}

#[test]
fn a_voter_that_its_hypervisor_has_restored_loses_no_entry() {
    a_voter_is_reverted_as_it_runs(|cluster, _| cluster.restored.lock().extend([1]));
}

#[test]
fn a_mark_that_a_voter_has_told_does_not_stop_it() {
    let mut cluster = Cluster::new(2, 0);
    let incarnation = cluster.start_all(0..2)[1];
    cluster.control(1).set_told_position(7);
    cluster.marks.lock().insert(0, [(1, LogMark { incarnation, position: 7 })].into());
    sleep(A_WHILE / 3);
    for id in 0..2 {
        cluster.commit_something(id);
    }
}

/// Commits an entry on a bare majority of the voters. One of those is then reverted with its boot
/// record, and the others die.
fn a_reverted_voter_waits(nodes: u32, trusts_boot_record: bool) {
    let mut cluster = Cluster::new(nodes, 0);
    cluster.keeps_boot_records = true;
    cluster.configs.iter_mut().for_each(|it| it.trust_boot_record = trusts_boot_record);
    cluster.add_proxies();
    cluster.start_all(0..nodes);
    let voters = cluster.control(cluster.leader()).raft_status().voters;
    cluster.await_voters(&voters);
    cluster.settle();
    let leader = cluster.leader();
    let followers = Vec::from_iter(voters.into_iter().filter(|&it| it != leader));
    let (left_out, holders) = followers.split_at(followers.len() / 2);
    let reverted = holders[0];
    let record = cluster.boot_records[&reverted].read();
    let disk = fs::read(cluster.log_file(reverted)).unwrap();

    cluster.cut(left_out, &cluster.all_but(left_out));
    cluster.commit_something(leader);
    let latest = cluster.control(leader).node().feed.latest();
    for id in cluster.all_but(&followers) {
        let seen = || cluster.control(id).node().feed.latest().log_id;
        eventually("it has seen the commit", || (seen() >= latest.log_id).then_some(()));
    }
    let informed = [&holders[1..], &[leader]].concat();
    cluster.kill_at_once(&[&informed[..], &[reverted]].concat());
    cluster.write_log(reverted, &disk);
    cluster.boot_records[&reverted].write(&record);
    cluster.heal();
    cluster.start(reverted);
    sleep(A_WHILE * 3);
    let is_led = cluster.all_but(&[]).into_iter().any(|id| cluster.is_leading(id));
    assert!(!is_led, "elected without the entry");

    cluster.start_all(informed);
    cluster.registered(reverted);
    assert_eq!(cluster.map(reverted).plan_id(), latest.map.plan_id());
}

#[test]
fn a_reverted_voter_loses_no_entry() {
    a_reverted_voter_waits(3, false);
}

#[test]
fn a_non_voter_that_saw_an_entry_keeps_a_reverted_voter_from_losing_it() {
    a_reverted_voter_waits(6, true);
}

#[test]
fn a_trusted_boot_record_lets_a_voter_resume() {
    let mut cluster = Cluster::new(3, 0);
    cluster.trust_boot_records();
    let incarnations = cluster.start_all(0..3);
    cluster.await_voters(&[0, 1, 2]);
    cluster.settle();
    cluster.kill_at_once(&[0, 1, 2]);
    assert!(cluster.start_all(0..2).iter().min() > incarnations.iter().max());
}
