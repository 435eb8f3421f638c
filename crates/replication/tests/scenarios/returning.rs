//! A copy that was away is sent the records that it missed, and waits for its turn on an open stream
//! (rule S10).

use braidstream_replication::wire::EndReason;
use braidstream_replication::{NodeId, PartitionId, Settings};

use crate::harness::{Cluster, Message, small_settings};

/// Every state is far larger than what the tests write, and has a disk.
fn with_disks(partitions: usize) -> Cluster {
    let mut cluster = Cluster::new(partitions);
    for (node, partition) in (0..3).flat_map(|node| (0..partitions).map(move |it| (node, it))) {
        let state = cluster.node(node).replicator.state_mut(partition as PartitionId);
        (state.memory_bytes, state.disk_bytes) = (1 << 20, Some(1 << 20));
    }
    cluster
}

/// As the controller does: the node is left out, in a new epoch.
fn kill(cluster: &mut Cluster, node: NodeId, survivors: &[NodeId]) {
    cluster.crash(node);
    for partition in cluster.partitions() {
        cluster.elect(partition, survivors);
        cluster.edit(partition, |entry| entry.excluded.push(node));
    }
}

fn snapshots_to(cluster: &Cluster, node: NodeId) -> usize {
    (0..3).map(|from| cluster.count(from, node, Message::SnapshotEnd)).sum()
}

fn closes_of(cluster: &mut Cluster, node: NodeId) -> usize {
    cluster.node(node).ends.iter().filter(|(_, _, reason)| *reason == EndReason::Closed).count()
}

#[test]
fn a_replica_or_an_active_that_died_needs_no_snapshot() {
    for (dead, survivors) in [(2, [0, 1]), (0, [1, 2])] {
        let mut cluster = with_disks(40);
        cluster.partitions().for_each(|partition| _ = cluster.commit(partition, "before=1"));
        kill(&mut cluster, dead, &survivors);
        cluster.partitions().for_each(|partition| cluster.overflow_memory(partition));
        assert!(cluster.on(survivors[0]).retained_bytes() <= 2048, "the rest is on disk");
        cluster.restart(dead);
        cluster.settle();
        assert_eq!((snapshots_to(&cluster, dead), closes_of(&mut cluster, dead)), (0, 0));
        for partition in cluster.partitions() {
            assert_eq!(cluster.node(dead).replicator.state_mut(partition).reserved_bytes, 0);
        }
    }
}

#[test]
fn a_node_whose_requests_queue_begins_only_the_catch_ups_that_commits_wait_for() {
    for is_needed in [false, true] {
        let mut cluster = with_disks(1);
        kill(&mut cluster, 2, &[0, 1]);
        cluster.overflow_memory(0);
        cluster.node(0).replicator.set_yielding(true);
        cluster.restart(2);
        cluster.run(1_000);
        assert_eq!(cluster.text(2, 0), "");
        if is_needed {
            cluster.edit(0, |entry| entry.excluded.clear());
            cluster.crash(1);
        } else {
            cluster.node(0).replicator.set_yielding(false);
        }
        cluster.run(1_000);
        assert_eq!(cluster.text(2, 0), cluster.text(0, 0));
    }
}

#[test]
fn a_copy_goes_on_from_any_of_the_records_that_were_kept() {
    for unacknowledged in 0..6 {
        let mut cluster = with_disks(1);
        cluster.wire(2, 0).is_delayed = true;
        for key in 0..unacknowledged {
            cluster.commit(0, &format!("early{key}={}", "v".repeat(100)));
        }
        cluster.run(5);
        cluster.wire(0, 2).is_delayed = true;
        cluster.overflow_memory(0);
        cluster.cut(0, 2);
        cluster.overflow_memory(0);
        cluster.connect(0, 2);
        cluster.settle();
        assert_eq!(snapshots_to(&cluster, 2), 0, "after {unacknowledged} records");
    }
}

#[test]
fn records_are_given_up_for_a_snapshot_once_they_outweigh_the_state_or_fill_the_disk() {
    for (memory_bytes, disk_bytes) in [(6_000, 1 << 20), (1 << 20, 6_000)] {
        let mut cluster = with_disks(1);
        let state = cluster.node(0).replicator.state_mut(0);
        (state.memory_bytes, state.disk_bytes) = (memory_bytes, Some(disk_bytes));
        kill(&mut cluster, 2, &[0, 1]);
        (0..3).for_each(|_| cluster.overflow_memory(0));
        cluster.commit(0, "last=1");
        cluster.run(100);
        assert_eq!(cluster.on(0).retained_bytes(), 0);
        cluster.restart(2);
        cluster.settle();
        assert_eq!(snapshots_to(&cluster, 2), 1);
    }
}

#[test]
fn a_copy_gets_a_snapshot_if_its_records_are_given_up_while_they_are_being_read() {
    let mut cluster = with_disks(1);
    cluster.node(0).replicator.state_mut(0).unready_reads = usize::MAX;
    kill(&mut cluster, 2, &[0, 1]);
    cluster.overflow_memory(0);
    cluster.restart(2);
    cluster.run(100);
    // Together these overflow the memory, but only after they have given the stream its last turn.
    cluster.node(0).replicator.state_mut(0).memory_bytes = 1;
    cluster.node(1).is_disk_stalled = true;
    (0..40).for_each(|key| _ = cluster.propose(0, &format!("{key}={}", "v".repeat(100))));
    cluster.run(10);
    cluster.node(1).is_disk_stalled = false;
    cluster.settle();
    assert_eq!(snapshots_to(&cluster, 2), 1);
}

#[test]
fn a_copy_takes_its_records_even_if_nothing_says_that_they_have_been_read() {
    let mut cluster = with_disks(1);
    cluster.node(0).replicator.state_mut(0).unready_reads = 3;
    kill(&mut cluster, 2, &[0, 1]);
    cluster.overflow_memory(0);
    cluster.restart(2);
    cluster.settle();
    assert_eq!(snapshots_to(&cluster, 2), 0);
}

#[test]
fn a_long_replay_gets_the_whole_catch_up_window() {
    const WINDOW: u64 = 4096;
    let settings = Settings {
        link_window_bytes: 4 * WINDOW,
        stream_window_bytes: 2 * WINDOW,
        catch_up_window_bytes: WINDOW,
        ..small_settings()
    };
    let mut cluster = Cluster::with_settings(1, settings);
    let state = cluster.node(0).replicator.state_mut(0);
    (state.memory_bytes, state.disk_bytes) = (1 << 20, Some(1 << 20));
    kill(&mut cluster, 2, &[0, 1]);
    // About 20 windows, which take over 100 syncs at an eighth each.
    (0..20).for_each(|_| cluster.overflow_memory(0));
    cluster.commit(0, "last=1");
    cluster.restart(2);
    for _ in 0..60 * 20 {
        cluster.node(2).is_disk_stalled = !cluster.now.is_multiple_of(20);
        cluster.turn();
    }
    assert_eq!(snapshots_to(&cluster, 2), 0);
    assert_eq!(cluster.on(2).last_seqno(0), cluster.on(0).last_seqno(0));
}

#[test]
fn a_copy_without_room_is_not_sent_what_it_missed() {
    for records in [1, 60] {
        let mut cluster = with_disks(1);
        kill(&mut cluster, 2, &[0, 1]);
        (0..records).for_each(|key| _ = cluster.commit(0, &format!("{key}={}", "v".repeat(100))));
        cluster.run(100);
        cluster.restart(2);
        cluster.node(2).replicator.state_mut(0).lacks_memory = true;
        cluster.run(2_000);
        assert_eq!(cluster.text(2, 0), "");
        cluster.node(2).replicator.state_mut(0).lacks_memory = false;
        cluster.settle();
        assert_eq!(snapshots_to(&cluster, 2), 0);
    }
}

#[test]
fn a_busy_node_catches_up_slowly_and_fast_again_once_it_is_not() {
    let mut cluster = with_disks(60);
    kill(&mut cluster, 2, &[0, 1]);
    cluster.partitions().for_each(|partition| _ = cluster.commit(partition, "missed=1"));
    cluster.restart(2);
    let caught_up_after = |cluster: &mut Cluster, time, is_busy| {
        for _ in 0..time {
            cluster.node(2).replicator.set_busy(is_busy);
            cluster.turn();
        }
        cluster.partitions().filter(|&it| !cluster.text(2, it).is_empty()).count()
    };
    assert_eq!(caught_up_after(&mut cluster, 400, true), 0);
    assert_eq!(caught_up_after(&mut cluster, 200, true), 16);
    assert_eq!(caught_up_after(&mut cluster, 50, false), 60);
}

/// Node 2 needs a partial snapshot of each of 40 partitions, and postpones them all.
fn postponing() -> Cluster {
    let mut cluster = Cluster::new(40);
    cluster.partitions().for_each(|partition| _ = cluster.commit(partition, "before=1"));
    cluster.settle();
    cluster.cut(0, 2);
    for partition in cluster.partitions() {
        cluster.node(0).replicator.state_mut(partition).memory_bytes = 1 << 30;
        cluster.node(2).replicator.state_mut(partition).postpones_snapshots = true;
        cluster.overflow_memory(partition);
    }
    cluster.connect(0, 2);
    cluster.run(15_000);
    assert_eq!((snapshots_to(&cluster, 2), closes_of(&mut cluster, 2)), (0, 0));
    cluster
}

#[test]
fn snapshots_wait_on_open_streams_and_are_expected_at_the_size_of_their_changes() {
    let mut cluster = postponing();
    for partition in cluster.partitions() {
        cluster.node(2).replicator.state_mut(partition).postpones_snapshots = false;
    }
    cluster.settle();
    assert_eq!((snapshots_to(&cluster, 2), closes_of(&mut cluster, 2)), (40, 0));
    let expected = cluster.node(2).replicator.state_mut(7).expected_bytes;
    assert!((4_000..16_000).contains(&expected), "{expected}");
}

#[test]
fn a_snapshot_that_commits_come_to_need_leaves_the_queue() {
    let mut cluster = postponing();
    cluster.crash(1);
    for partition in [0, 39] {
        let seqno = cluster.propose(partition, "after=1");
        (0..3).for_each(|_| cluster.run(3_000));
        assert!(cluster.on(0).commit(partition) >= seqno);
    }
}

/// Each stream that has been taken up reads ahead, whether or not the link has credit.
#[test]
fn a_death_does_not_have_every_missed_record_read_from_disk_at_once() {
    let mut cluster = with_disks(40);
    kill(&mut cluster, 2, &[0, 1]);
    cluster.partitions().for_each(|partition| cluster.overflow_memory(partition));
    for partition in cluster.partitions() {
        cluster.edit(partition, |entry| entry.excluded.clear());
    }
    cluster.crash(1);
    cluster.restart(2);
    let mut most_at_once = 0;
    for _ in 0..3_000 {
        cluster.turn();
        let is_taken = |&it: &_| cluster.node(2).replicator.state_mut(it).reserved_bytes > 0;
        most_at_once = (0..40).filter(is_taken).count().max(most_at_once);
    }
    assert!((2..=8).contains(&most_at_once), "{most_at_once} streams");
    cluster.partitions().for_each(|it| assert_eq!(cluster.text(2, it), cluster.text(0, it)));
    assert_eq!(snapshots_to(&cluster, 2), 0);
}

#[test]
fn a_far_node_catches_up_many_small_streams_at_a_time() {
    const ROUND_TRIP: u64 = 70;
    let mut cluster = Cluster::with_settings(1024, Settings::default());
    kill(&mut cluster, 2, &[0, 1]);
    cluster.partitions().for_each(|partition| _ = cluster.commit(partition, "seat=ada"));
    cluster.restart(2);
    for node in 0..3 {
        let uplink = &mut cluster.node(node).uplink;
        (uplink.delay, uplink.bytes_per_milli) = (ROUND_TRIP / 2, 125_000);
    }
    let began = cluster.now;
    cluster.settle();
    let round_trips = (cluster.now - began) / ROUND_TRIP;
    assert!(round_trips < 40, "it took {round_trips} round trips");
}
