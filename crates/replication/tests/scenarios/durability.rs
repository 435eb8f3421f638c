//! A committed write is on a majority, survives a crash and is never rolled back.

use std::sync::atomic::Ordering::Relaxed;

use braidstream_replication::journal::{self, Replay};
use braidstream_replication::{Admission, Outcome, Settings, StoredCopy};

use crate::harness::{Cluster, Message, small_settings};

#[test]
fn a_copy_built_from_a_snapshot_keeps_its_rank_through_a_restart() {
    for is_checkpointed in [false, true] {
        let mut cluster = Cluster::new(1);
        cluster.cut(0, 2);
        cluster.overflow_memory(0);
        let (written, rank) = (cluster.text(0, 0), cluster.position(0, 0).rank());
        cluster.node(1).disk.clear();
        cluster.restart(1);
        cluster.run_until(|it| it.position(1, 0).proven);
        assert_eq!(cluster.count(0, 1, Message::SnapshotEnd), 1);
        if is_checkpointed {
            cluster.node(1).checkpoint();
        }
        cluster.crash(0);
        cluster.restart(1);

        assert_eq!(cluster.elect(0, &[2, 1]), 1);
        assert_eq!(cluster.answer(1, 0).unwrap().rank(), rank);
        cluster.settle();
        assert_eq!(cluster.text(2, 0), written);
    }
}

#[test]
fn inherited_prepares_wait_for_a_majority_and_cannot_be_aborted() {
    let mut cluster = Cluster::new(1);
    cluster.cut(0, 2);
    cluster.commit(0, "seat=ada");
    cluster.crash(0);
    cluster.cut(1, 2);
    assert_eq!(cluster.elect(0, &[1, 2]), 1);
    cluster.run(5_000);
    assert!(!cluster.node(1).replicator.abort_pending(0));
    assert_eq!((cluster.on(1).admission(0), &*cluster.text(1, 0)), (Admission::Wait, ""));

    cluster.connect(1, 2);
    cluster.settle();
    assert_eq!(cluster.text(2, 0), "seat=ada");
}

#[test]
fn an_inherited_prepare_on_a_majority_is_not_committed_before_the_new_branch() {
    let mut cluster = Cluster::new(1);
    let seqno = cluster.commit(0, "seat=ada");
    cluster.crash(0);
    assert_eq!(cluster.elect(0, &[1, 2]), 1);
    cluster.node(2).is_disk_stalled = true;
    cluster.run(500);
    assert_eq!(cluster.count(2, 1, Message::Ack(seqno)), 1);
    assert!(cluster.on(1).commit(0) < seqno);
}

#[test]
fn a_change_of_membership_neither_forgets_nor_doubles_an_acknowledgement() {
    let mut cluster = Cluster::new(1);
    cluster.edit(0, |entry| entry.next_copies.extend([1, 3, 4]));
    cluster.settle();
    [2, 3, 4].into_iter().for_each(|node| cluster.node(node).is_disk_stalled = true);
    let seqno = cluster.propose(0, "seat=ada");
    cluster.run(50);
    // Node 1 has acknowledged. That is a majority of the old copies, and one of the new.
    cluster.edit(0, |entry| entry.excluded.push(2));
    cluster.run(50);
    assert_eq!(cluster.on(0).outcome(0, 1, seqno), Outcome::Pending);

    cluster.wire(1, 0).is_blocked = true;
    cluster.node(3).is_disk_stalled = false;
    cluster.run(50);
    assert_eq!(cluster.on(0).outcome(0, 1, seqno), Outcome::Committed);
}

#[test]
fn a_lost_acknowledgement_is_repeated_when_an_idle_stream_reopens() {
    let mut cluster = Cluster::new(1);
    cluster.crash(2);
    cluster.wire(1, 0).is_delayed = true;
    let seqno = cluster.propose(0, "seat=ada");
    cluster.run(50);
    cluster.cut(0, 1);
    assert_eq!((cluster.position(1, 0).seqno, cluster.on(0).commit(0)), (seqno, 1));

    cluster.connect(0, 1);
    cluster.run_until(|it| it.on(0).commit(0) == seqno);
}

#[test]
fn a_disk_that_is_always_behind_acknowledges_exactly_what_it_has_synced() {
    let mut cluster = Cluster::new(1);
    cluster.crash(2);
    cluster.node(1).is_disk_stalled = true;
    let mut previous = cluster.propose(0, "count=0");
    for count in 1..20 {
        cluster.run(5);
        let newest = cluster.propose(0, &format!("count={count}"));
        cluster.run(5);
        assert!(cluster.on(0).commit(0) < previous);
        cluster.node(1).sync_one_batch();
        cluster.run(5);
        assert_eq!(cluster.on(0).commit(0), previous);
        previous = newest;
    }
}

#[test]
fn a_restarted_replica_keeps_a_write_whose_commit_it_never_heard_of() {
    let mut cluster = Cluster::new(1);
    cluster.cut(0, 2);
    let seqno = cluster.commit(0, "seat=ada");
    cluster.crash(0);
    cluster.restart(1);
    assert_eq!(cluster.on(1).commit(0), seqno - 1);

    assert_eq!(cluster.elect(0, &[2, 1]), 1);
    cluster.settle();
    assert_eq!(cluster.text(2, 0), "seat=ada");
}

#[test]
fn reaching_a_new_actives_old_commit_point_does_not_put_a_copy_in_step() {
    let mut cluster = Cluster::new(1);
    cluster.crash(2);
    let seqno = cluster.commit(0, "seat=ada");
    cluster.crash(0);
    cluster.restart(2);
    cluster.elect(0, &[1, 2]);
    cluster.node(2).is_disk_stalled = true;
    cluster.run(500);
    assert!(cluster.on(1).commit(0) < seqno);
    assert!(cluster.count(2, 1, Message::Ack(cluster.on(1).commit(0))) > 0);
    assert!(!cluster.progress(0).in_step.contains(&2) && !cluster.position(2, 0).proven);

    cluster.node(2).is_disk_stalled = false;
    cluster.settle();
    assert!(cluster.position(2, 0).proven);
}

#[test]
fn a_long_divergent_tail_counts_for_nothing() {
    let mut cluster = Cluster::new(1);
    [1, 2].into_iter().for_each(|node| cluster.cut(0, node));
    (0..20).for_each(|count| _ = cluster.propose(0, &format!("lost={count}")));
    cluster.elect(0, &[1, 2]);
    cluster.run_until(|it| it.is_open(0));
    cluster.crash(2);
    let seqno = cluster.propose(0, "seat=ada");
    assert!(cluster.position(0, 0).seqno > seqno);
    cluster.node(0).is_disk_stalled = true;
    cluster.connect(0, 1);
    cluster.run(500);
    assert_eq!(cluster.node(0).rollbacks, [1]);
    assert!(cluster.on(1).commit(0) < seqno && !cluster.progress(0).in_step.contains(&0));

    cluster.node(0).is_disk_stalled = false;
    cluster.settle();
    assert_eq!(cluster.text(0, 0), "seat=ada");
}

#[test]
fn an_acknowledgement_dies_with_the_process_that_gave_it() {
    let mut cluster = Cluster::new(1);
    cluster.crash(2);
    cluster.node(0).is_disk_stalled = true;
    let seqno = cluster.propose(0, "seat=ada");
    cluster.run(50);
    assert_eq!(cluster.count(1, 0, Message::Ack(seqno)), 1);
    cluster.node(1).disk.clear();
    cluster.start_loading(1);
    cluster.node(0).is_disk_stalled = false;
    cluster.run(500);
    assert_eq!(cluster.on(0).outcome(0, 1, seqno), Outcome::Pending);
    assert_eq!(cluster.progress(0).in_step[..], [0]);
}

#[test]
fn an_isolated_active_commits_nothing_that_a_power_loss_could_take() {
    let mut cluster = Cluster::new(1);
    cluster.node(0).is_disk_stalled = true;
    cluster.commit(0, "kept=1");
    [1, 2].into_iter().for_each(|node| cluster.cut(0, node));
    let seqno = cluster.propose(0, "lost=1");
    cluster.run(500);
    assert_eq!(cluster.on(0).outcome(0, 1, seqno), Outcome::Pending);

    cluster.restart(0);
    assert_eq!(cluster.elect(0, &[0, 1, 2]), 1);
    cluster.settle();
    assert_eq!(cluster.text(0, 0), "kept=1");
}

#[test]
fn an_old_or_empty_disk_is_unproven_until_it_has_caught_up() {
    for is_empty in [false, true] {
        let mut cluster = Cluster::new(1);
        let backup = if is_empty { Vec::new() } else { cluster.node(1).disk.clone() };
        cluster.commit(0, "seat=ada");
        cluster.node(1).disk = backup;
        cluster.restart(1);
        cluster.raise_epoch(0);
        cluster.run(100);
        assert!(!cluster.answer(1, 0).unwrap().proven && !cluster.on(1).is_readable(0));

        cluster.appoint(0, 0);
        cluster.settle();
        assert!(cluster.position(1, 0).proven && cluster.on(1).is_readable(0));
        assert_eq!(cluster.text(1, 0), "seat=ada");
    }
}

#[test]
fn an_active_that_was_paused_for_a_minute_commits_and_confirms_nothing() {
    let mut cluster = Cluster::new(1);
    cluster.node(0).is_running = false;
    cluster.elect(0, &[1, 2]);
    cluster.commit(0, "seat=ada");
    cluster.now += 60_000;

    cluster.node(0).is_running = true;
    let read = cluster.node(0).replicator.begin_read(0);
    let seqno = cluster.node(0).replicator.propose(0, b"seat=bob");
    cluster.run(1_000);
    assert_eq!(cluster.on(0).outcome(0, 1, seqno), Outcome::Pending);
    assert_eq!(cluster.on(0).read_outcome(0, read), Outcome::Pending);

    cluster.inform(0);
    cluster.settle();
    assert_eq!(cluster.text(0, 0), "seat=ada");
    assert_eq!(cluster.on(0).outcome(0, 1, seqno), Outcome::Unknown);
}

#[test]
fn a_write_cut_off_from_its_answer_is_applied_once_and_never_called_failed() {
    let mut cluster = Cluster::new(1);
    [1, 2].into_iter().for_each(|node| cluster.wire(node, 0).is_delayed = true);
    let seqno = cluster.propose(0, "seat=ada");
    cluster.run(50);
    [1, 2].into_iter().for_each(|node| cluster.cut(0, node));
    cluster.elect(0, &[1, 2]);
    cluster.run(500);
    assert_eq!(cluster.text(1, 0), "seat=ada");
    assert_eq!(cluster.on(0).outcome(0, 1, seqno), Outcome::Pending);

    cluster.connect(0, 1);
    cluster.settle();
    assert_eq!(cluster.on(0).outcome(0, 1, seqno), Outcome::Committed);
}

#[test]
fn a_damaged_copy_that_was_proven_is_not_damaged_again_after_a_crash() {
    for active in [0, 1] {
        let mut cluster = Cluster::new(1);
        cluster.raise_epoch(0);
        cluster.start_loading(1);
        let mut copy = StoredCopy::default();
        for entry in journal::entries(&cluster.node(1).disk) {
            copy.replay(entry.unwrap().1).unwrap();
        }
        copy.mark_damaged();
        cluster.node(1).replicator.handle_loaded(vec![copy]);
        cluster.run(10);
        assert!(cluster.answer(1, 0).unwrap().damaged);

        cluster.node(1).is_disk_stalled = true;
        cluster.appoint(0, active);
        while !cluster.position(1, 0).proven {
            assert!(cluster.now < 1_000, "it is never proven");
            cluster.turn();
            cluster.node(1).sync_one_batch();
        }
        cluster.restart(1);
        assert!(!cluster.position(1, 0).damaged);
    }
}

#[test]
fn a_copy_that_was_deleted_writes_no_delta_on_its_old_image() {
    let mut cluster = Cluster::new(1);
    let seqno = cluster.commit(0, "seat=ada");
    cluster.settle();
    cluster.node(2).checkpoint();
    cluster.restart(2);
    assert_eq!(cluster.on(2).checkpointed(0), Some(seqno));
    cluster.edit(0, |entry| entry.copies[2] = 3);
    cluster.run(50);
    assert_eq!(cluster.on(2).checkpointed(0), None);
}

#[test]
fn a_copy_applies_what_it_has_committed_before_it_is_deleted() {
    let mut cluster = Cluster::with_settings(1, Settings { apply_delay: 1000, ..small_settings() });
    let last_change = cluster.on(2).state(0).last_change.clone();
    let seqno = cluster.commit(0, "seat=ada");
    cluster.run_until(|it| it.on(2).commit(0) == seqno);
    assert!(last_change.load(Relaxed) < seqno, "it is still gathering");
    cluster.edit(0, |entry| entry.copies[2] = 3);
    cluster.run(50);
    assert_eq!(last_change.load(Relaxed), seqno);
}
