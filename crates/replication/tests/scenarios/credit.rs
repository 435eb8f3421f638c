//! Flow control: no stream or peer holds more than its share, and credit always comes back.

use braidstream_replication::wire::{MAX_FRAME_BYTES, Part};
use braidstream_replication::{MAX_RECORD_BYTES, NodeId, Settings};

use crate::harness::{Cluster, Message, small_settings};

fn filler(key: impl std::fmt::Display) -> String {
    format!("k{key}={}", "v".repeat(100))
}

#[track_caller]
fn assert_full_window(cluster: &mut Cluster, consumer: NodeId) {
    cluster.settle();
    cluster.run(500);
    let (sender, receiver) = (cluster.link(0, consumer), cluster.link(consumer, 0));
    assert_eq!(sender.credit_limit - sender.credit_spent, small_settings().link_window_bytes);
    assert_eq!(sender.credit_spent, receiver.credit_freed);
    assert_eq!(cluster.links_dropped, 0);
}

#[test]
fn streams_that_end_with_data_in_flight_leave_the_link_its_full_window() {
    let mut cluster = Cluster::new(2);
    for round in 0..100 {
        cluster.node(2).is_disk_stalled = true;
        cluster.commit(0, &filler(round));
        cluster.wire(0, 2).is_delayed = true;
        let seqno = cluster.commit(0, &filler(round));
        assert_eq!(cluster.position(2, 0).seqno, seqno - 1);
        assert!(!cluster.wire(0, 2).in_flight.is_empty());
        cluster.elect(0, &[0, 1]);
        cluster.node(2).is_disk_stalled = false;
        cluster.deliver_everything();
        cluster.settle();
    }
    assert_full_window(&mut cluster, 2);
}

#[test]
fn both_sides_charge_the_same_bytes_for_every_kind_of_message() {
    let mut cluster = Cluster::new(2);
    cluster.send_half_a_snapshot();
    cluster.deliver_everything();
    // Lengths on both sides of where a varint grows, and one past the whole window.
    for length in (110..135).chain([20_000]) {
        cluster.commit(1, &format!("k={}", "v".repeat(length)));
    }
    cluster.forge(0, 2, |out| Part { kind: 0x40, partition: 0, stream: 0, body: b"new" }.put(out));
    assert_full_window(&mut cluster, 2);
}

#[test]
fn a_consumer_that_owes_credit_resumes_without_fresh_traffic() {
    let mut cluster = Cluster::new(1);
    cluster.node(2).is_disk_stalled = true;
    (0..15).for_each(|key| _ = cluster.commit(0, &filler(key)));
    cluster.run(2_000);
    assert!(cluster.position(2, 0).seqno < cluster.position(0, 0).seqno);
    cluster.node(2).is_disk_stalled = false;
    assert_full_window(&mut cluster, 2);
}

#[test]
fn a_consumer_that_returns_no_credit_delays_no_commit_and_grows_no_buffer() {
    let mut cluster = Cluster::new(8);
    cluster.node(2).is_disk_stalled = true;
    for key in 0..3_000 {
        let started = cluster.now;
        cluster.commit(key % 8, &filler(key % 100));
        assert!(cluster.now - started <= 3);
    }
    // 300 KB have been written. Each log may keep a buffer of 8 KiB.
    assert!(cluster.on(0).buffer_bytes() < 100_000);
    let link = cluster.link(2, 0);
    assert!(link.credit_received - link.credit_freed < small_settings().link_window_bytes + 500);
    assert_eq!(cluster.progress(0).in_step[..], [0, 1]);

    cluster.node(2).is_disk_stalled = false;
    assert_full_window(&mut cluster, 2);
}

#[test]
fn idle_streams_hold_none_of_the_links_credit() {
    // Together their windows are 25 times the link's.
    let mut cluster = Cluster::new(100);
    assert_full_window(&mut cluster, 1);
    cluster.crash(2);
    let started = cluster.now;
    cluster.commit(99, &filler(0));
    assert!(cluster.now - started <= 3);
}

#[test]
fn a_stream_that_is_out_of_credit_leaves_the_link_to_the_others() {
    let mut cluster = Cluster::new(2);
    cluster.node(2).is_disk_stalled = true;
    (0..15).for_each(|key| _ = cluster.commit(0, &filler(key)));
    let seqno = cluster.commit(1, "seat=ada");
    assert!(cluster.position(2, 0).seqno < cluster.position(0, 0).seqno);
    assert_eq!(cluster.position(2, 1).seqno, seqno);
}

#[test]
fn a_snapshot_widens_its_window_only_to_outrun_its_partitions_writes() {
    let settings = Settings { catch_up_window_bytes: 1024, ..small_settings() };
    let mut cluster = Cluster::with_settings(1, settings);
    cluster.send_half_a_snapshot();
    cluster.run(300);
    let queued: usize = cluster.wire(0, 2).in_flight.iter().map(Vec::len).sum();
    assert!(queued < 2 * 1024 / 8 + 100);

    cluster.deliver_everything();
    for key in 0..500 {
        cluster.propose(0, &format!("hot{key}={}", "v".repeat(130)));
        cluster.turn();
    }
    assert!(cluster.progress(0).in_step.contains(&2));
}

#[test]
fn live_changes_and_heartbeats_overtake_a_snapshot() {
    let mut cluster = Cluster::new(2);
    cluster.send_half_a_snapshot();
    cluster.run(300);
    let queued: usize = cluster.wire(0, 2).in_flight.iter().map(Vec::len).sum();
    assert!(queued < 2 * small_settings().catch_up_window_bytes as usize);

    let seqno = cluster.propose(1, "seat=ada");
    cluster.deliver_everything();
    cluster.run(2);
    assert_eq!(cluster.position(2, 1).seqno, seqno);
    assert!(cluster.link(2, 0).silent_for <= 1);
    assert_eq!(cluster.count(0, 2, Message::SnapshotEnd), 0);
}

#[test]
fn frames_are_cut_by_encoded_size_and_the_largest_change_fits() {
    let settings = Settings { frame_bytes: 1024, batch_bytes: 256, ..Settings::default() };
    let mut cluster = Cluster::with_settings(200, settings);
    cluster.wire(0, 1).is_delayed = true;
    // Their headers outweigh them.
    (0..2_000).for_each(|count| _ = cluster.propose(count % 200, "="));
    cluster.turn();
    let frames = &cluster.wire(0, 1).in_flight;
    assert!(frames.len() > 4 && frames.iter().all(|frame| frame.len() < 1024 + 300));

    cluster.commit(0, &format!("k={}", "v".repeat(MAX_RECORD_BYTES - 2)));
    assert!(cluster.wire(0, 1).in_flight.iter().all(|frame| frame.len() < MAX_FRAME_BYTES));
    assert_eq!(cluster.links_dropped, 0);
}
