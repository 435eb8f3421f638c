//! A partition is slowed for a copy that it outruns, and for nothing else (rule D1).

use crate::harness::{Cluster, Message};

/// Node 2 takes a window every `period` ms. Partition 0 is offered 100 bytes a millisecond, over
/// 10 kB of keys. Returns for how many of the milliseconds it was throttled.
fn write_beside_a_slow_copy(cluster: &mut Cluster, period: u64, duration: u64) -> u64 {
    let mut throttled_for = 0;
    for _ in 0..duration {
        cluster.node(2).is_disk_stalled = !cluster.now.is_multiple_of(period);
        let throttled: Vec<_> = cluster.on(0).throttled().collect();
        if throttled.is_empty() {
            let key = cluster.on(0).last_seqno(0) % 100;
            cluster.propose(0, &format!("{key}={:0100}", cluster.now));
        } else {
            assert_eq!(throttled, [0]);
            throttled_for += 1;
        }
        cluster.turn();
    }
    throttled_for
}

fn with_node_2_behind() -> Cluster {
    let mut cluster = Cluster::new(2);
    write_beside_a_slow_copy(&mut cluster, u64::MAX, 300);
    assert!(!cluster.progress(0).in_step.contains(&2));
    cluster
}

#[test]
fn a_copy_that_is_slower_than_the_writes_gets_in_step_and_then_slows_nobody() {
    let mut cluster = with_node_2_behind();
    let mut throttled_for = 0;
    while !cluster.progress(0).in_step.contains(&2) {
        throttled_for += write_beside_a_slow_copy(&mut cluster, 15, 1);
        assert!(cluster.now < 5_000, "snapshots follow each other for ever");
    }
    assert!(throttled_for > 0);
    assert_eq!(write_beside_a_slow_copy(&mut cluster, 1, 1_000), 0);
    cluster.node(2).is_disk_stalled = false;
    cluster.settle();
    assert_eq!(cluster.text(2, 0), cluster.text(0, 0));
}

#[test]
fn a_copy_gets_in_step_although_its_snapshots_do_not_shrink() {
    for keys in [200, 1_000] {
        let mut cluster = with_node_2_behind();
        for key in 0..keys {
            cluster.commit(0, &format!("cold{key}={}", "v".repeat(100)));
        }
        while !cluster.progress(0).in_step.contains(&2) {
            // Without its tombstones, a state can only be sent whole.
            cluster.node(0).replicator.state_mut(0).purge_tombstones();
            write_beside_a_slow_copy(&mut cluster, 15, 10);
            let snapshots = cluster.count(0, 2, Message::SnapshotEnd);
            assert!(snapshots <= 5 && cluster.now < 30_000, "snapshots follow each other for ever");
        }
        assert_eq!(write_beside_a_slow_copy(&mut cluster, 1, 1_000), 0);
        cluster.settle();
    }
}

#[test]
fn a_copy_that_hangs_while_it_is_waited_for_is_soon_given_up() {
    let mut cluster = with_node_2_behind();
    while write_beside_a_slow_copy(&mut cluster, 15, 1) == 0 {
        assert!(cluster.now < 5_000, "it was never throttled");
    }
    write_beside_a_slow_copy(&mut cluster, u64::MAX, 700);
    assert_eq!(write_beside_a_slow_copy(&mut cluster, u64::MAX, 3_000), 0);
}

#[test]
fn a_sick_copy_slows_nobody() {
    assert_eq!(write_beside_a_slow_copy(&mut with_node_2_behind(), 1_000, 5_000), 0);
}

/// Returns how many snapshots the copy took, and for how long the partition was throttled.
fn catch_up_from_the_disk(disk_bytes: Option<usize>, period: u64) -> (usize, u64) {
    let mut cluster = with_node_2_behind();
    cluster.node(0).replicator.state_mut(0).disk_bytes = disk_bytes;
    for key in 0..500 {
        cluster.commit(0, &format!("cold{key}={}", "v".repeat(100)));
    }
    let mut throttled_for = 0;
    while !cluster.progress(0).in_step.contains(&2) {
        throttled_for += write_beside_a_slow_copy(&mut cluster, period, 1);
        assert!(cluster.now < 30_000, "it never gets in step");
    }
    cluster.node(2).is_disk_stalled = false;
    cluster.settle();
    assert_eq!(cluster.text(2, 0), cluster.text(0, 0));
    (cluster.count(0, 2, Message::SnapshotEnd), throttled_for)
}

#[test]
fn a_copy_that_is_faster_than_the_writes_takes_one_snapshot_and_slows_nobody() {
    assert!(catch_up_from_the_disk(None, 1).1 > 0, "memory would have been enough");
    assert_eq!(catch_up_from_the_disk(Some(usize::MAX), 1), (1, 0));
}

#[test]
fn a_copy_that_falls_further_behind_the_records_on_disk_is_waited_for() {
    assert!(matches!(catch_up_from_the_disk(Some(usize::MAX), 15), (1, 1..)));
}

#[test]
fn a_copy_that_only_keeps_up_with_the_writes_gets_in_step() {
    let mut cluster = with_node_2_behind();
    cluster.node(0).replicator.state_mut(0).disk_bytes = Some(usize::MAX);
    for key in 0..500 {
        cluster.commit(0, &format!("cold{key}={}", "v".repeat(100)));
    }
    while cluster.count(0, 2, Message::SnapshotEnd) == 0 {
        write_beside_a_slow_copy(&mut cluster, 1, 1);
    }
    let lag = |cluster: &Cluster| cluster.on(0).last_seqno(0) - cluster.on(2).last_seqno(0);
    cluster.run_until(|cluster| cluster.on(2).last_seqno(0) > 500);
    let first_lag = lag(&cluster);
    assert!(first_lag > 100, "memory would have been enough for {first_lag} records");
    while !cluster.progress(0).in_step.contains(&2) {
        while lag(&cluster) < first_lag && cluster.on(0).throttled().next().is_none() {
            cluster.propose(0, &format!("hot={:0100}", cluster.now));
        }
        cluster.turn();
        assert!(cluster.now < 30_000, "it never gets in step");
    }
}

#[test]
#[should_panic(expected = "known bug:")]
fn a_copy_that_is_slower_than_the_writes_does_not_slow_two_good_ones() {
    let mut cluster = with_node_2_behind();
    cluster.node(0).replicator.state_mut(0).disk_bytes = Some(usize::MAX);
    let throttled_for = write_beside_a_slow_copy(&mut cluster, 15, 5_000);
    assert!(cluster.progress(0).in_step.contains(&1));
    assert_eq!(throttled_for, 0, "known bug: writes wait, so that it can get in step");
}

#[test]
fn a_copy_gets_in_step_by_snapshots_if_the_disk_has_no_room_for_its_records() {
    assert!(catch_up_from_the_disk(Some(3_000), 1).0 > 1);
}
