//! One stream's bulk holds up no other partition on its link (rule S7).

use braidstream_replication::Settings;

use crate::harness::{Cluster, Message, small_settings};

/// Node 1 is filling a learner on node 2 with partition 0, which takes seconds. Partition 1 is
/// small, and its active is node 0.
fn with_a_long_move() -> Cluster {
    let mut cluster = Cluster::new(2);
    cluster.edit(0, |entry| entry.copies[2] = 3);
    cluster.elect(0, &[1, 0]);
    for key in 0..2_000 {
        cluster.commit(0, &format!("k{key}={}", "v".repeat(100)));
    }
    cluster.edit(0, |entry| entry.learners.push(2));
    cluster.run_until(|it| it.count(1, 2, Message::SnapshotChunk) > 0);
    cluster
}

#[track_caller]
fn assert_commits_before_the_move_ends(cluster: &mut Cluster) {
    let began = cluster.now;
    cluster.commit(1, "seat=bob");
    assert!(cluster.now - began < 200, "it waited for {} ms", cluster.now - began);
    assert!(!cluster.progress(0).in_step.contains(&2));

    cluster.run(2_000);
    cluster.settle();
    assert_eq!(cluster.count(1, 2, Message::SnapshotStart { since: 0 }), 1, "the move went on");
}

#[test]
fn a_failover_does_not_wait_behind_a_move() {
    let mut cluster = with_a_long_move();
    cluster.wire(0, 2).is_blocked = true;
    let seqno = cluster.commit(1, "seat=ada");
    cluster.run_until(|it| it.on(1).commit(1) == seqno);
    cluster.crash(0);
    assert_eq!(cluster.elect(1, &[1, 2]), 1);
    assert_commits_before_the_move_ends(&mut cluster);
}

#[test]
fn a_waiting_snapshot_goes_first_once_commits_need_it() {
    let mut cluster = with_a_long_move();
    cluster.wire(0, 2).is_blocked = true;
    let seqno = cluster.commit(1, "seat=ada");
    cluster.run_until(|it| it.on(1).commit(1) == seqno);
    assert_eq!(cluster.elect(1, &[1, 2]), 1);
    cluster.run(300);
    assert_eq!(cluster.progress(1).in_step[..], [0, 1]);
    cluster.crash(0);
    assert_commits_before_the_move_ends(&mut cluster);
}

#[test]
fn a_failover_does_not_wait_for_each_partition_to_freeze_in_turn() {
    let mut cluster = Cluster::with_settings(200, Settings::default());
    cluster.wire(0, 2).is_blocked = true;
    for partition in cluster.partitions() {
        cluster.node(1).replicator.state_mut(partition).freeze_time = 10;
        cluster.propose(partition, "seat=ada");
    }
    cluster.run(100);
    cluster.crash(0);
    for partition in cluster.partitions() {
        cluster.raise_epoch(partition);
        cluster.appoint(partition, 1);
    }
    let began = cluster.now;
    cluster.run_until(|it| it.partitions().all(|partition| it.is_open(partition)));
    assert_eq!(cluster.count(1, 2, Message::SnapshotEnd), 200);
    assert!(cluster.now - began < 400, "it took {} ms", cluster.now - began);
    cluster.settle();
}

#[test]
fn a_small_write_does_not_wait_for_every_other_partitions_large_one() {
    const LARGE: u16 = 24;
    let mut cluster = Cluster::new(usize::from(LARGE) + 1);
    let value = "v".repeat(small_settings().link_window_bytes as usize);
    (0..LARGE).for_each(|partition| _ = cluster.propose(partition, &format!("map={value}")));
    cluster.turn();
    cluster.commit(LARGE, "seat=ada");
    let ahead = (0..LARGE).filter(|&it| !cluster.text(0, it).is_empty()).count();
    cluster.settle();
    assert!(ahead <= 4, "a small write waited for {ahead} large ones");
}
