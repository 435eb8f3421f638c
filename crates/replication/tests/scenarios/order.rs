//! Changes are applied in order, with no gaps or duplicates, and snapshots are seen whole.

use braidstream_replication::wire::{EndReason, Record};
use braidstream_replication::{Admission, Side};

use crate::harness::{Cluster, Message};

#[test]
fn a_batch_that_skips_or_repeats_a_record_is_rejected() {
    for after in [1, 3] {
        let mut cluster = Cluster::new(1);
        cluster.commit(0, "a=1");
        cluster.settle();
        cluster.forge_changes(1, 0, (after, after + 1), &[Record::Prepare(b"forged=1")]);
        cluster.turn();
        assert_eq!(cluster.node(1).ends, [(0, Side::Consumer, EndReason::OutOfOrder)]);
        cluster.settle();
        assert_eq!(cluster.text(1, 0), "a=1");
    }
}

#[test]
fn records_trimmed_while_a_snapshot_is_sent_are_not_skipped() {
    let mut cluster = Cluster::new(1);
    cluster.send_half_a_snapshot();
    cluster.commit(0, "during=1");
    cluster.overflow_memory(0);
    cluster.deliver_everything();
    cluster.settle();
    assert_eq!(cluster.count(0, 2, Message::SnapshotEnd), 2);
    assert!(cluster.text(2, 0).contains("during=1"));
}

#[test]
fn a_copy_of_an_idle_partition_restarts_without_needing_a_full_image() {
    let mut cluster = Cluster::new(1);
    let held = cluster.commit(0, "seat=ada");
    cluster.settle();
    cluster.run(300);
    cluster.node(0).replicator.state_mut(0).purge_tombstones();
    cluster.crash(2);
    cluster.overflow_memory(0);
    cluster.restart(2);
    cluster.settle();
    assert_eq!(cluster.count(0, 2, Message::SnapshotStart { since: held }), 1);
}

#[test]
fn tombstones_purged_after_a_resume_was_accepted_lead_to_a_full_image() {
    for is_purged in [false, true] {
        let mut cluster = Cluster::new(1);
        let held = cluster.commit(0, "seat=ada");
        cluster.settle();
        cluster.cut(0, 2);
        cluster.commit(0, "seat=");
        cluster.overflow_memory(0);
        cluster.connect(0, 2);
        cluster.run_until(|it| it.count(2, 0, Message::Open) == 2);
        cluster.wire(0, 2).is_blocked = true;
        cluster.run_until(|it| it.link(0, 2).outbound_streams == 1);
        if is_purged {
            cluster.node(0).replicator.state_mut(0).purge_tombstones();
        }
        cluster.deliver_everything();
        cluster.settle();
        let since = if is_purged { 0 } else { held };
        assert_eq!(cluster.count(0, 2, Message::SnapshotStart { since }), 1);
        assert!(!cluster.text(2, 0).contains("seat"));
    }
}

#[test]
fn a_handover_is_drained_only_when_the_successor_has_synced_the_final_seqno() {
    let mut cluster = Cluster::new(1);
    cluster.wire(0, 2).is_delayed = true;
    let seqno = cluster.commit(0, "seat=ada");
    cluster.edit(0, |entry| entry.handover_to = Some(2));
    cluster.node(2).is_disk_stalled = true;
    cluster.run(50);
    assert_eq!(cluster.progress(0).drained_at, None);
    cluster.deliver_everything();
    cluster.run(50);
    assert_eq!(cluster.progress(0).drained_at, None);

    cluster.node(2).is_disk_stalled = false;
    cluster.run(50);
    assert_eq!(cluster.progress(0).drained_at, Some(seqno));
}

#[test]
fn a_write_admitted_just_before_a_handover_reaches_the_successor() {
    let mut cluster = Cluster::new(1);
    let seqno = cluster.propose(0, "seat=ada");
    cluster.edit(0, |entry| entry.handover_to = Some(2));
    assert_eq!(cluster.on(0).admission(0), Admission::Wait);
    cluster.run_until(|it| it.progress(0).drained_at.is_some());
    assert_eq!(cluster.progress(0).drained_at, Some(seqno));

    assert_eq!(cluster.elect(0, &[2, 0, 1]), 2);
    cluster.settle();
    assert_eq!(cluster.text(2, 0), "seat=ada");
}

#[test]
fn half_a_snapshot_is_seen_by_no_reader_consumer_or_restart() {
    let mut cluster = Cluster::new(1);
    cluster.commit(0, "seat=ada");
    cluster.settle();
    cluster.send_half_a_snapshot();
    cluster.edit(0, |entry| entry.learners.push(3));
    cluster.run(50);
    assert_eq!((&*cluster.text(2, 0), cluster.position(2, 0).seqno), ("seat=ada", 2));

    cluster.restart(2);
    assert_eq!((&*cluster.text(2, 0), cluster.position(2, 0).seqno), ("seat=ada", 2));
    cluster.settle();
    let complete = cluster.text(0, 0);
    cluster.restart(2);
    assert_eq!(cluster.text(2, 0), complete);
}

#[test]
fn a_copy_promoted_with_half_a_snapshot_serves_only_what_it_had_before() {
    let mut cluster = Cluster::new(1);
    cluster.commit(0, "seat=ada");
    cluster.send_half_a_snapshot();
    [0, 1].into_iter().for_each(|node| cluster.crash(node));
    cluster.raise_epoch(0);
    cluster.edit(0, |entry| entry.copies = [2, 3, 4].into_iter().collect());
    cluster.appoint(0, 2);
    cluster.settle();
    assert_eq!(cluster.text(3, 0), "seat=ada");
    cluster.commit(0, "next=1");
    cluster.restart(2);
    assert_eq!(cluster.text(2, 0), "seat=ada");
}

#[test]
fn part_of_a_frame_never_enters_the_log() {
    let mut cluster = Cluster::new(1);
    cluster.cut(0, 2);
    cluster.wire(0, 1).is_delayed = true;
    cluster.propose(0, "first=1");
    cluster.propose(0, "second=2");
    cluster.turn();
    let wire = cluster.wire(0, 1);
    let (link, frame) = (wire.to.1, wire.in_flight.pop_back().unwrap());
    for length in 0..frame.len() {
        assert_eq!(cluster.node(1).replicator.handle_bytes(link, &frame[..length]), 0);
    }
    cluster.crash(0);
    assert_eq!(cluster.elect(0, &[1, 2]), 1);
    cluster.commit(0, "third=3");
    cluster.settle();
    assert_eq!(cluster.text(2, 0), "third=3");
}

#[test]
fn rolling_back_an_abort_revives_its_prepare_in_memory_and_on_disk() {
    let mut cluster = Cluster::new(1);
    [1, 2].into_iter().for_each(|node| cluster.wire(node, 0).is_delayed = true);
    let prepared = cluster.propose(0, "seat=ada");
    cluster.run(50);
    [1, 2].into_iter().for_each(|node| cluster.cut(0, node));
    cluster.propose(0, "lost=1");
    assert!(cluster.node(0).replicator.abort_pending(0));
    cluster.elect(0, &[1, 2]);
    cluster.commit(0, "next=1");
    cluster.connect(0, 1);
    cluster.settle();
    assert_eq!(cluster.node(0).rollbacks, [prepared]);
    assert_eq!(cluster.text(0, 0), "next=1 seat=ada");

    cluster.restart(0);
    assert_eq!(cluster.text(0, 0), "next=1 seat=ada");
}

#[test]
fn a_copy_is_in_step_only_once_its_state_has_installed_the_snapshot() {
    let mut cluster = Cluster::new(1);
    cluster.send_half_a_snapshot();
    cluster.node(2).replicator.state_mut(0).is_slow_to_install = true;
    cluster.deliver_everything();
    cluster.run(500);
    assert_eq!(cluster.text(2, 0), cluster.text(0, 0));
    assert!(!cluster.progress(0).in_step.contains(&2));
    cluster.cut(0, 2);
    cluster.connect(0, 2);
    cluster.run(500);
    assert!(!cluster.progress(0).in_step.contains(&2));

    cluster.node(2).replicator.state_mut(0).is_installing = false;
    cluster.node(2).replicator.handle_state_ready(0);
    cluster.settle();
}
