//! A snapshot goes on where its stream ended, if both sides still have their halves of it.

use braidstream_replication::journal::{self, Entry, Image};
use braidstream_replication::{Fullness, Settings};

use crate::harness::{Cluster, Message, small_settings};

/// `overflow_memory` sets this many keys, and each takes a chunk.
const CHUNKS: usize = 40;

/// Loses what is on its way to node 2, and lets it catch up. Returns how many snapshots started.
fn snapshots_if_cut(cluster: &mut Cluster, meanwhile: impl FnOnce(&mut Cluster)) -> usize {
    cluster.run(10);
    cluster.cut(0, 2);
    meanwhile(cluster);
    cluster.connect(0, 2);
    cluster.settle();
    let starts =
        cluster.sent(0, 2).filter(|it| matches!(it.message, Message::SnapshotStart { .. }));
    let (starts, complete) = (starts.count(), cluster.text(0, 0));
    cluster.restart(2);
    assert_eq!(cluster.text(2, 0), complete);
    starts
}

fn half_sent() -> Cluster {
    let mut cluster = Cluster::new(1);
    cluster.send_half_a_snapshot();
    cluster
}

#[test]
fn only_the_chunks_that_were_lost_with_the_link_are_sent_again() {
    let mut cluster = half_sent();
    assert_eq!(snapshots_if_cut(&mut cluster, |it| _ = it.commit(0, "k00=newer")), 1);
    let chunks = cluster.count(0, 2, Message::SnapshotChunk);
    assert!((CHUNKS + 1..CHUNKS + 5).contains(&chunks), "{chunks}");
}

#[test]
fn a_snapshot_resumes_wherever_and_however_often_it_is_cut() {
    let mut cluster = half_sent();
    for turns in (1..8).cycle().take(1_000) {
        if cluster.position(2, 0).seqno > 1 {
            break;
        }
        cluster.cut(0, 2);
        cluster.run(1_100);
        cluster.connect(0, 2);
        cluster.run(turns);
    }
    assert_eq!(snapshots_if_cut(&mut cluster, |_| {}), 1);
}

#[test]
fn a_snapshot_whose_end_was_lost_is_not_sent_again() {
    let mut cluster = half_sent();
    cluster.deliver_everything();
    cluster.run_until(|it| it.count(0, 2, Message::SnapshotEnd) == 1);
    cluster.wire(0, 2).is_delayed = true;
    assert_eq!(snapshots_if_cut(&mut cluster, |_| {}), 1);
    assert_eq!(cluster.count(0, 2, Message::SnapshotEnd), 2);
}

#[test]
fn a_snapshot_outlasts_an_election_that_its_producer_wins() {
    assert_eq!(snapshots_if_cut(&mut half_sent(), |it| assert_eq!(it.elect(0, &[0, 1]), 0)), 1);
}

#[test]
fn half_a_snapshot_is_given_up_after_a_while_or_for_want_of_memory() {
    let wait = |it: &mut Cluster| it.run(Settings::default().stall_limit + 200);
    assert_eq!(snapshots_if_cut(&mut half_sent(), wait), 2);
    for node in [0, 2] {
        let fill = |it: &mut Cluster| {
            it.node(node).replicator.set_fullness(Fullness::MakingRoom);
            it.run(200);
        };
        assert_eq!(snapshots_if_cut(&mut half_sent(), fill), 2);
    }
}

#[test]
fn an_image_beneath_a_snapshot_loads_with_or_without_its_end() {
    let mut cluster = Cluster::new(1);
    cluster.commit(0, "seat=ada");
    cluster.settle();
    assert!(cluster.node(2).replicator.checkpoint_beneath(0).is_none());
    cluster.send_half_a_snapshot();
    cluster.run(10);
    let node = cluster.node(2);
    let (mut image, mut disk) = (node.replicator.checkpoint_beneath(0).unwrap(), Vec::new());
    let (mut has_more, mut entry) = (true, Vec::new());
    while has_more {
        entry.clear();
        has_more = image.next_entry(&mut entry);
        journal::put_entry(&mut disk, 0, &entry);
    }
    let entries = Vec::from_iter(journal::entries(&node.disk).map(|it| it.unwrap().1));
    let start = entries.iter().rposition(|it| Entry::starts_snapshot(it)).unwrap();
    entries[start..].iter().for_each(|entry| journal::put_entry(&mut disk, 0, entry));
    node.disk.clone_from(&disk);

    cluster.deliver_everything();
    cluster.settle();
    cluster.restart(2);
    assert_eq!(cluster.text(2, 0), cluster.text(0, 0));
    cluster.node(2).disk = disk;
    cluster.restart(2);
    assert_eq!(cluster.text(2, 0), "seat=ada");
}

/// A table can refuse a chunk in the turn in which its snapshot is abandoned.
#[test]
fn a_late_refusal_of_a_chunk_spares_the_next_stream() {
    let mut cluster = half_sent();
    let ends_after_a_refusal = |cluster: &mut Cluster| {
        let before = cluster.node(2).ends.len();
        cluster.node(2).replicator.handle_chunk_refused(0);
        cluster.wire(0, 2).is_delayed = false;
        cluster.run(10);
        cluster.settle();
        cluster.node(2).ends.len() - before
    };
    assert_eq!(ends_after_a_refusal(&mut cluster), 1);
    assert_eq!(ends_after_a_refusal(&mut cluster), 0);
    assert_eq!(cluster.text(2, 0), cluster.text(0, 0));
}

#[test]
fn a_snapshot_resumes_on_a_far_link_whose_windows_have_grown() {
    let settings = Settings { catch_up_window_bytes: 4096, ..small_settings() };
    let mut cluster = Cluster::with_settings(1, settings);
    cluster.cut(0, 2);
    for key in 0..1_000 {
        cluster.commit(0, &format!("k{key:03}={}", "v".repeat(100)));
    }
    cluster.run(100);
    (cluster.node(0).uplink.bytes_per_milli, cluster.node(0).uplink.delay) = (1 << 20, 70);
    cluster.connect(0, 2);
    cluster.run_until(|it| it.count(0, 2, Message::SnapshotChunk) > 800);
    let lost: usize = cluster.wire(0, 2).in_flight.iter().map(Vec::len).sum();
    assert!(lost as u64 > 2 * settings.stream_window_bytes, "only {lost} bytes are on their way");
    cluster.wire(0, 2).is_delayed = true;
    assert_eq!(snapshots_if_cut(&mut cluster, |it| it.node(0).uplink.delay = 0), 1);
}
