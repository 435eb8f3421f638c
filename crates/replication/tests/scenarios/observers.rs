//! Observers follow streams, count for nothing, and cost the copies nothing.

use braidstream_replication::{FIRST_OBSERVER_ID as OBSERVER, Outcome, Settings};

use crate::harness::{Cluster, Message, small_settings};

fn observed(partitions: usize) -> Cluster {
    let mut cluster = Cluster::new(partitions);
    cluster.add_node(OBSERVER);
    cluster.run(200);
    cluster.transcript.clear();
    cluster
}

fn snapshots_sent(cluster: &Cluster) -> usize {
    cluster.transcript.iter().filter(|sent| sent.message == Message::SnapshotEnd).count()
}

#[test]
fn an_observer_commits_nothing_and_acknowledges_only_what_is_committed() {
    let mut cluster = observed(1);
    // This commit's notice takes the next record along.
    cluster.commit(0, "seat=bob");
    [1, 2].into_iter().for_each(|node| cluster.node(node).is_disk_stalled = true);
    let seqno = cluster.propose(0, "seat=ada");
    cluster.run(100);
    assert_eq!(cluster.on(OBSERVER).last_seqno(0), seqno);
    assert_eq!(cluster.on(0).outcome(0, 1, seqno), Outcome::Pending);
    assert_eq!(cluster.count(OBSERVER, 0, Message::Ack(seqno)), 0);

    cluster.node(OBSERVER).is_disk_stalled = true;
    cluster.node(1).is_disk_stalled = false;
    cluster.run(100);
    assert_eq!(cluster.text(OBSERVER, 0), "seat=ada");
    assert_eq!(cluster.count(OBSERVER, 0, Message::Ack(seqno)), 0);
    cluster.node(OBSERVER).is_disk_stalled = false;
    cluster.turn();
    assert_eq!(cluster.count(OBSERVER, 0, Message::Ack(seqno)), 1);
}

#[test]
fn an_observer_that_learns_late_of_a_new_active_needs_no_snapshot() {
    let mut cluster = observed(1);
    cluster.node(OBSERVER).is_uninformed = true;
    cluster.elect(0, &[1, 2]);
    cluster.commit(0, "seat=ada");
    cluster.run(1_000);
    cluster.inform(OBSERVER);
    cluster.run(100);
    assert_eq!((&*cluster.text(OBSERVER, 0), snapshots_sent(&cluster)), ("seat=ada", 0));
}

#[test]
fn records_wait_for_a_departed_observer_for_a_while_only() {
    for (absence, snapshots) in [(5_000, 0), (11_000, 1)] {
        let mut cluster = observed(1);
        cluster.crash(OBSERVER);
        cluster.commit(0, "seat=ada");
        cluster.run(absence);
        cluster.restart(OBSERVER);
        cluster.run(100);
        assert_eq!(cluster.text(OBSERVER, 0), "seat=ada");
        assert_eq!(snapshots_sent(&cluster), snapshots);
    }
}

#[test]
fn a_stuck_observer_does_not_cost_a_slow_replica_its_place_in_memory() {
    let mut cluster = observed(1);
    cluster.node(OBSERVER).is_disk_stalled = true;
    for key in 0..25 {
        // The observer's records pass the budget, but the replica's alone do not.
        cluster.wire(0, 2).is_blocked = key >= 15;
        cluster.commit(0, &format!("k{key}={}", "v".repeat(100)));
    }
    cluster.run(200);
    cluster.deliver_everything();
    cluster.settle();
    assert_eq!(snapshots_sent(&cluster), 0);

    cluster.node(OBSERVER).is_disk_stalled = false;
    cluster.run_until(|it| it.text(OBSERVER, 0) == it.text(0, 0));
    assert_eq!(snapshots_sent(&cluster), 1);
}

#[test]
fn an_observer_that_is_behind_when_the_active_dies_gets_the_records_from_its_successor() {
    let mut cluster = observed(1);
    cluster.wire(0, OBSERVER).is_blocked = true;
    cluster.commit(0, "seat=ada");
    cluster.run(500);
    cluster.crash(0);
    cluster.run(2_000);
    cluster.elect(0, &[1, 2]);
    cluster.run(200);
    assert_eq!((&*cluster.text(OBSERVER, 0), snapshots_sent(&cluster)), ("seat=ada", 0));
}

#[test]
fn other_partitions_writes_do_not_push_out_the_records_of_one_that_has_lost_its_active() {
    let mut cluster = observed(2);
    cluster.elect(1, &[2, 1]);
    cluster.run(200);
    cluster.wire(0, OBSERVER).is_blocked = true;
    cluster.commit(0, "seat=ada");
    cluster.run(100);
    cluster.crash(0);
    cluster.overflow_memory(1);
    assert_eq!(cluster.elect(0, &[1, 2]), 1);
    cluster.run(200);
    assert_eq!((&*cluster.text(OBSERVER, 0), snapshots_sent(&cluster)), ("seat=ada", 0));
}

#[test]
fn a_replica_keeps_the_newest_records_and_stays_within_its_budget() {
    let mut cluster = observed(1);
    for round in 0..10 {
        for key in 0..40 {
            cluster.commit(0, &format!("k{key}={}", round.to_string().repeat(100)));
            // The commit notice arrives, and a sweep follows it.
            cluster.run(200);
            assert!(cluster.on(1).retained_bytes() <= small_settings().retained_bytes);
        }
    }
    cluster.wire(0, OBSERVER).is_blocked = true;
    for key in 0..5 {
        cluster.commit(0, &format!("k{key}={}", "v".repeat(100)));
        cluster.run(100);
    }
    cluster.crash(0);
    let active = cluster.elect(0, &[1, 2]);
    cluster.run_until(|it| it.text(OBSERVER, 0) == it.text(active, 0));
    assert_eq!(snapshots_sent(&cluster), 0);
}

#[test]
fn a_replica_keeps_no_records_once_observers_have_gone() {
    let mut cluster = observed(1);
    cluster.commit(0, "seat=ada");
    cluster.crash(OBSERVER);
    cluster.run(5_000);
    assert!(cluster.on(1).retained_bytes() > 0);
    cluster.run(6_000);
    assert_eq!(cluster.on(1).retained_bytes(), 0);
    cluster.commit(0, "seat=bob");
    cluster.settle();
    assert_eq!(cluster.on(1).retained_bytes(), 0);
}

#[test]
fn an_observer_gets_the_records_of_many_commits_in_one_message() {
    let mut cluster = observed(1);
    (0..3).for_each(|key| _ = cluster.commit(0, &format!("k{key}=v")));
    cluster.run(100);
    let to_observer = cluster.transcript.iter().filter(|sent| sent.to == OBSERVER);
    assert_eq!((to_observer.count(), cluster.text(OBSERVER, 0)), (1, cluster.text(0, 0)));
}

#[test]
fn an_observer_is_not_asked_to_confirm_reads() {
    let mut cluster = observed(1);
    let sent = |cluster: &mut Cluster| {
        let links = cluster.on(0).link_statuses();
        links.iter().find(|link| link.peer == OBSERVER).unwrap().bytes_sent
    };
    let before = sent(&mut cluster);
    for _ in 0..20 {
        let ticket = cluster.node(0).replicator.begin_read(0);
        cluster.run_until(|it| it.on(0).read_outcome(0, ticket) == Outcome::Committed);
    }
    // A heartbeat may fall in that time.
    assert!(sent(&mut cluster) < before + 20);
}

#[test]
fn nothing_is_kept_for_a_stuck_observer_until_it_moves_again() {
    let mut cluster = observed(2);
    cluster.node(OBSERVER).is_disk_stalled = true;
    cluster.overflow_memory(0);
    for partition in [0, 1] {
        cluster.commit(partition, "seat=ada");
    }
    cluster.run(200);
    assert_eq!(cluster.on(0).retained_bytes(), 0);

    cluster.node(OBSERVER).is_disk_stalled = false;
    cluster.run_until(|it| it.text(OBSERVER, 0) == it.text(0, 0));
    cluster.run(200);
    cluster.transcript.clear();
    cluster.wire(0, OBSERVER).is_blocked = true;
    cluster.commit(0, "seat=bob");
    cluster.run(200);
    assert!(cluster.on(0).retained_bytes() > 0);
}

#[test]
fn a_stuck_observer_does_not_cost_another_its_place() {
    let mut cluster = observed(1);
    cluster.add_node(OBSERVER + 1);
    cluster.run(200);
    cluster.transcript.clear();
    cluster.node(OBSERVER + 1).is_disk_stalled = true;
    for key in 0..40 {
        cluster.commit(0, &format!("k{key}={}", "v".repeat(100)));
        cluster.run(10);
    }
    cluster.run_until(|it| it.text(OBSERVER, 0) == it.text(0, 0));
    assert_eq!(snapshots_sent(&cluster), 0);
}

#[test]
fn a_copy_that_is_away_does_not_cost_an_observer_its_place() {
    let mut cluster = observed(1);
    cluster.crash(2);
    for key in 0..40 {
        cluster.commit(0, &format!("k{key}={}", "v".repeat(100)));
        cluster.run(10);
    }
    cluster.run_until(|it| it.text(OBSERVER, 0) == it.text(0, 0));
    assert_eq!(snapshots_sent(&cluster), 0);
}

#[test]
fn a_handover_does_not_wait_for_a_notice_to_send_an_observer_its_records() {
    let mut cluster = observed(1);
    cluster.commit(0, "seat=ada");
    cluster.edit(0, |entry| entry.handover_to = Some(2));
    (0..2).for_each(|_| cluster.turn());
    assert_eq!(cluster.text(OBSERVER, 0), "seat=ada");
}

/// An observer reads a quarter of a byte a millisecond, and returns credit once it has read all that
/// it had. Returns how often the snapshot of partition 8, which is 20 s of reading, was begun.
fn attempts_for_a_slow_reader(others_are_written: bool, says_so: bool) -> usize {
    let settings = small_settings();
    let retained_bytes = 4 * settings.link_window_bytes as usize;
    let mut cluster = Cluster::with_settings(9, Settings { retained_bytes, ..settings });
    cluster.overflow_memory(8);
    cluster.add_node(OBSERVER);
    cluster.node(OBSERVER).is_disk_stalled = true;
    cluster.run(10);
    while cluster.now < 300_000 && cluster.text(OBSERVER, 8) != cluster.text(0, 8) {
        let link = cluster.link(OBSERVER, 0);
        for _ in 0..(4 * (link.credit_received - link.credit_freed)).div_ceil(100).max(1) {
            if others_are_written {
                let partition = (cluster.now / 100 % 8) as u16;
                cluster.propose(partition, &format!("k={}", "v".repeat(100)));
            }
            if says_so && (cluster.now / 100).is_multiple_of(10) {
                cluster.node(OBSERVER).replicator.note_reading();
            }
            cluster.run(100);
        }
        while cluster.link(OBSERVER, 0).credit_freed < link.credit_received
            && cluster.node(OBSERVER).sync_one_batch()
        {}
        cluster.run(5);
    }
    assert_eq!(cluster.text(OBSERVER, 8), cluster.text(0, 8));
    let start = Message::SnapshotStart { since: 0 };
    cluster.sent(0, OBSERVER).filter(|sent| (sent.partition, sent.message) == (8, start)).count()
}

#[test]
fn a_slow_reader_gets_a_snapshot_on_a_quiet_link() {
    assert_eq!(attempts_for_a_slow_reader(false, false), 1);
}

#[test]
fn a_slow_reader_gets_a_snapshot_beside_live_changes() {
    assert_eq!(attempts_for_a_slow_reader(true, true), 1);
}

#[test]
fn a_reader_that_shows_no_progress_for_long_loses_its_snapshot() {
    assert!(attempts_for_a_slow_reader(true, false) > 1);
}

#[test]
fn an_observer_cannot_have_its_host_wait_for_a_frame_of_17_mib() {
    let mut cluster = observed(1);
    cluster.forge(OBSERVER, 0, |parts| parts.resize(17 << 20, 0));
    let wire = cluster.wire(OBSERVER, 0);
    let (frame, (_, link)) = (wire.in_flight.pop_back().unwrap(), wire.to);
    let taken = cluster.node(0).replicator.handle_bytes(link, &frame[..frame.len() - 1]);
    assert!(taken > 0, "the link stays, and waits for the rest");
}

#[test]
fn observers_share_one_bound_for_unfinished_frames_and_the_longest_gives_way() {
    let mut cluster = observed(1);
    (1..3).for_each(|it| cluster.add_node(OBSERVER + it));
    cluster.run(200);
    let mut begin_frame = |observer, bytes: usize| {
        cluster.forge(observer, 0, |parts| parts.resize(17 << 20, 0));
        let wire = cluster.wire(observer, 0);
        let (frame, (_, link)) = (wire.in_flight.pop_back().unwrap(), wire.to);
        cluster.node(0).replicator.handle_bytes(link, &frame[..bytes]) == 0
    };
    let frames = [(OBSERVER, 9 << 20), (OBSERVER + 1, 6 << 20), (OBSERVER + 2, 2 << 20)];
    assert_eq!(frames.map(|(observer, bytes)| begin_frame(observer, bytes)), [true; 3]);
    assert_eq!(frames.map(|(observer, bytes)| begin_frame(observer, bytes)), [false, true, true]);
}
