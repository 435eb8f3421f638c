//! A loading node refuses retryably, and a divergent copy is told the exact seqno to go back to.

use braidstream_replication::wire::{Data, EndReason, ToConsumer, put_data};
use braidstream_replication::{Admission, FIRST_OBSERVER_ID as OBSERVER, NodeId, Settings};

use crate::harness::{Cluster, Message, small_settings};

fn isolate(cluster: &mut Cluster, node: u32) {
    (0..5).for_each(|peer| cluster.cut(node, peer));
}

#[test]
fn a_loading_node_takes_no_change_rollback_or_deletion() {
    let mut cluster = Cluster::new(1);
    cluster.commit(0, "seat=ada");
    cluster.commit(0, "next=1");
    let (stream, disk) = (cluster.stream(2, 0), cluster.node(2).disk.clone());
    cluster.start_loading(2);
    cluster.run(10);
    cluster.forge(0, 2, |out| {
        ToConsumer::End { reason: EndReason::Rollback, seqno: 0 }.put(out, 0, stream);
        put_data(out, 0, stream, &Data::Changes { after: 0, commit: 0, records: &[0, 1, 1] });
    });
    cluster.edit(0, |entry| entry.copies[2] = 3);
    cluster.run(500);
    assert_eq!((cluster.count(2, 0, Message::Open), &cluster.node(2).disk), (1, &disk));

    cluster.edit(0, |entry| entry.copies[2] = 2);
    cluster.node(2).load();
    assert_eq!(cluster.position(2, 0).seqno, 3);
    cluster.settle();
}

#[test]
fn a_loading_node_answers_no_election_and_refuses_streams_retryably() {
    let mut cluster = Cluster::new(1);
    cluster.commit(0, "seat=ada");
    cluster.start_loading(0);
    cluster.raise_epoch(0);
    cluster.run(500);
    assert_eq!(cluster.answer(0, 0), None);

    cluster.transcript.clear();
    cluster.appoint(0, 0);
    cluster.run(500);
    assert_eq!(cluster.on(0).admission(0), Admission::Wait);
    assert!(cluster.sent(0, 1).count() > 1);
    assert!(cluster.sent(0, 1).all(|sent| sent.message == Message::End(EndReason::Loading, 0)));

    cluster.node(0).load();
    cluster.settle();
    assert_eq!((&*cluster.text(1, 0), cluster.node(1).rollbacks.len()), ("seat=ada", 0));
}

#[test]
fn a_restarted_active_reuses_no_seqno_within_a_history() {
    let mut cluster = Cluster::new(1);
    cluster.cut(0, 1);
    cluster.node(0).is_disk_stalled = true;
    cluster.propose(0, "seat=lost");
    cluster.run(50);
    cluster.restart(0);
    isolate(&mut cluster, 2);
    cluster.run(50);
    assert!(!cluster.on(0).is_active(0), "the appointment was of its earlier incarnation");

    assert_eq!(cluster.elect(0, &[0, 1]), 0);
    cluster.commit(0, "other=1");
    cluster.connect(0, 2);
    cluster.settle();
    assert_eq!(cluster.node(2).rollbacks, [1]);
    assert_eq!(cluster.text(2, 0), "other=1");
}

#[test]
fn a_branch_with_no_writes_survives_restarts_and_checkpoints() {
    let mut cluster = Cluster::new(1);
    [1, 2].into_iter().for_each(|node| cluster.cut(0, node));
    (0..5).for_each(|_| _ = cluster.propose(0, "seat=lost"));
    cluster.elect(0, &[1, 2]);
    cluster.crash(0);
    cluster.node(2).is_disk_stalled = true;
    cluster.run(50);
    assert!(!cluster.is_open(0), "only the active has synced the branch");
    cluster.node(2).is_disk_stalled = false;
    cluster.settle();

    cluster.node(1).checkpoint();
    (0..3).for_each(|node| cluster.restart(node));
    assert_eq!(cluster.elect(0, &[0, 1, 2]), 1);
    cluster.settle();
    assert_eq!((&*cluster.text(0, 0), &cluster.node(0).rollbacks[..]), ("", &[1][..]));
}

#[test]
fn copies_with_epochs_that_the_other_never_saw_part_at_their_newest_shared_one() {
    let mut cluster = Cluster::new(1);
    let shared = cluster.commit(0, "seat=ada");
    (0..3).for_each(|node| isolate(&mut cluster, node));
    (0..3).for_each(|_| _ = cluster.propose(0, "seat=lost"));
    // Each is elected with node 2's answer, and logs a branch that nobody else receives.
    for node in [1, 0, 1, 0, 1] {
        assert_eq!(cluster.elect(0, &[node, 2]), node);
    }
    cluster.connect(0, 1);
    cluster.connect(1, 2);
    cluster.settle();
    assert_eq!(cluster.count(1, 0, Message::End(EndReason::Rollback, shared)), 1);
    assert_eq!((&*cluster.text(0, 0), cluster.node(0).rollbacks.len()), ("seat=ada", 1));
}

#[test]
fn a_copy_that_missed_any_number_of_empty_epochs_catches_up() {
    // The second count is more than a history remembers.
    for elections in [3, 100] {
        let mut cluster = Cluster::new(1);
        let shared = cluster.commit(0, "seat=ada");
        cluster.settle();
        isolate(&mut cluster, 2);
        assert_eq!(cluster.elect(0, &[2, 1]), 2);
        for _ in 0..elections {
            cluster.elect(0, &[0, 1]);
            cluster.run_until(|it| it.is_open(0));
        }
        cluster.connect(0, 2);
        cluster.run_until(|it| it.on(2).commit(0) == it.on(0).commit(0));
        assert_eq!(cluster.node(2).rollbacks, [shared]);
        assert_eq!(cluster.position(2, 0).rank(), cluster.position(0, 0).rank());
        assert_eq!(cluster.text(2, 0), "seat=ada");
    }
}

#[test]
fn a_rollback_that_arrives_after_the_epoch_has_changed_is_dropped() {
    let mut cluster = Cluster::new(1);
    [1, 2].into_iter().for_each(|node| cluster.cut(0, node));
    cluster.propose(0, "seat=ada");
    cluster.cut(1, 2);
    cluster.elect(0, &[1, 2]);
    cluster.connect(0, 1);
    cluster.run_until(|it| it.count(1, 0, Message::End(EndReason::Rollback, 1)) == 1);
    cluster.wire(1, 0).is_delayed = true;
    assert!(!cluster.wire(1, 0).in_flight.is_empty());

    assert_eq!(cluster.elect(0, &[0, 2]), 0);
    cluster.connect(0, 2);
    cluster.deliver_everything();
    cluster.settle();
    assert_eq!((&*cluster.text(1, 0), cluster.node(0).rollbacks.len()), ("seat=ada", 0));
}

#[test]
fn committed_records_are_discarded_only_after_a_forced_election() {
    let mut cluster = Cluster::new(1);
    cluster.cut(0, 2);
    cluster.commit(0, "seat=ada");
    cluster.run(50);
    cluster.crash(0);
    cluster.elect(0, &[2]);
    cluster.run(500);
    assert!(cluster.node(1).divergences > 0 && !cluster.is_open(0));
    assert!(cluster.on(1).copy_status(0).has_diverged);
    assert_eq!(cluster.text(1, 0), "seat=ada");

    cluster.edit(0, |entry| entry.forced_epoch = entry.epoch);
    cluster.settle();
    assert_eq!(cluster.text(1, 0), "");
    assert!(!cluster.on(1).copy_status(0).has_diverged);
}

/// `absent` has a commit that the others have lost, and misses more `elections` than a history
/// remembers. They hold `earlier` elections before that commit, and forget those too.
fn diverge_beyond_memory(absent: NodeId, earlier: u64, elections: u64) -> Cluster {
    let settings = Settings { retained_bytes: 1 << 20, ..small_settings() };
    let mut cluster = Cluster::with_settings(1, settings);
    // Copies keep their records in memory for an observer that is expected back.
    cluster.add_node(OBSERVER);
    cluster.run(100);
    let old_disks = [0, 1, 2].map(|node| (node, cluster.node(node).disk.clone()));
    (0..earlier).for_each(|_| cluster.raise_epoch(0));
    cluster.elect(0, &[0, 1]);
    cluster.commit(0, "seat=given up");
    cluster.run(1500);
    cluster.node(absent).checkpoint();
    [0, 1, 2, OBSERVER].into_iter().for_each(|node| cluster.crash(node));
    cluster.edit(0, |entry| (entry.epoch, entry.active) = (2, None));
    for (node, disk) in old_disks.into_iter().filter(|it| it.0 != absent) {
        cluster.node(node).disk = disk;
        cluster.restart(node);
    }
    cluster.elect(0, &[0, 1]);
    (0..10).for_each(|_| _ = cluster.commit(0, "other=sold"));
    for _ in 0..elections {
        cluster.elect(0, &[0, 1]);
        cluster.run_until(|it| it.is_open(0));
    }
    cluster
}

#[test]
fn a_copy_with_no_branch_in_common_keeps_nothing_that_a_forced_election_gave_up() {
    let mut cluster = diverge_beyond_memory(2, 0, 70);
    cluster.edit(0, |entry| entry.forced_epoch = 3);
    cluster.restart(2);
    assert_eq!(cluster.text(2, 0), "seat=given up");
    cluster.run_until(|it| it.progress(0).in_step.contains(&2));
    assert_eq!(cluster.text(2, 0), "other=sold");
}

fn observer_hears_of_the_loss(mut cluster: Cluster) -> bool {
    cluster.restart(OBSERVER);
    assert_eq!(cluster.text(OBSERVER, 0), "seat=given up");
    cluster.run(500);
    let has_heard = cluster.node(OBSERVER).divergences > 0;
    assert!(has_heard || cluster.text(OBSERVER, 0) == "other=sold");
    has_heard
}

#[test]
fn an_observer_hears_of_a_forced_election_however_long_ago() {
    let mut cluster = diverge_beyond_memory(OBSERVER, 0, 70);
    cluster.edit(0, |entry| entry.forced_epoch = 3);
    assert!(observer_hears_of_the_loss(cluster));
}

#[test]
fn an_observer_hears_that_its_branch_is_not_among_those_remembered_of_its_time() {
    assert!(observer_hears_of_the_loss(diverge_beyond_memory(OBSERVER, 30, 70)));
}

#[test]
fn an_observer_hears_that_all_disks_went_back_however_long_ago() {
    assert!(observer_hears_of_the_loss(diverge_beyond_memory(OBSERVER, 0, 70)));
}

#[test]
#[should_panic(expected = "known bug:")]
fn an_observer_that_lost_nothing_goes_on_however_many_elections_it_missed() {
    let goes_on_after = |elections| {
        let mut cluster = Cluster::with_settings(1, small_settings());
        cluster.add_node(OBSERVER);
        cluster.run(100);
        cluster.commit(0, "seat=sold");
        cluster.run(1500);
        cluster.node(OBSERVER).checkpoint();
        cluster.crash(OBSERVER);
        for _ in 0..elections {
            cluster.elect(0, &[0, 1]);
            cluster.run_until(|it| it.is_open(0));
        }
        cluster.restart(OBSERVER);
        assert_eq!(cluster.text(OBSERVER, 0), "seat=sold");
        cluster.run(500);
        cluster.node(OBSERVER).divergences == 0
    };
    assert!(goes_on_after(60));
    assert!(goes_on_after(70), "known bug: its branch is forgotten");
}
