//! A node's bulk fills its line, but not the queue in which its pings and small writes wait (rule S7).

use braidstream_replication::{Millis, PartitionId, Settings};

use crate::harness::{Cluster, Message, small_settings};

/// Round trips that stay over this get a node called slow.
const SLOW_ROUND_TRIP: Millis = 35;
const SETTLING: Millis = 1_000;
const WATCHING: Millis = 3_000;
/// Partition 0 is the buyer's.
const HOT: PartitionId = 1;

fn on_a_line(partitions: usize, mbit: u64) -> Cluster {
    let mut cluster = Cluster::with_settings(partitions, Settings::default());
    cluster.node(0).uplink.bytes_per_milli = 125 * mbit;
    cluster
}

#[derive(Debug, Default)]
struct Seen {
    /// The ninth decile of what node 1 measures.
    round_trip: Millis,
    longest_write: Millis,
    percent_of_line: u64,
}

/// Calls `load` in each millisecond, while a buyer writes now and then.
fn watch(cluster: &mut Cluster, mut load: impl FnMut(&mut Cluster)) -> Seen {
    for _ in 0..SETTLING {
        load(cluster);
        cluster.turn();
    }
    let received = |it: &Cluster| it.link(1, 0).bytes_received + it.link(2, 0).bytes_received;
    let (mut seen, mut round_trips, before) = (Seen::default(), Vec::new(), received(cluster));
    let mut write = (cluster.now, cluster.propose(0, "seat=ada"));
    for _ in 0..WATCHING {
        load(cluster);
        cluster.turn();
        round_trips.push(cluster.link(1, 0).round_trip);
        if cluster.on(0).commit(0) < write.1 {
            seen.longest_write = seen.longest_write.max(cluster.now - write.0);
        } else if cluster.now.is_multiple_of(50) {
            write = (cluster.now, cluster.propose(0, "seat=ada"));
        }
    }
    round_trips.sort_unstable();
    seen.round_trip = round_trips[round_trips.len() * 9 / 10];
    let capacity = WATCHING * cluster.node(0).uplink.bytes_per_milli;
    Seen { percent_of_line: 100 * (received(cluster) - before) / capacity, ..seen }
}

/// Keeps `depth` values uncommitted in each partition but the buyer's.
fn writing(value_bytes: usize, depth: u64) -> impl FnMut(&mut Cluster) {
    let change = format!("k={}", "v".repeat(value_bytes));
    move |cluster| {
        for partition in cluster.partitions().skip(1) {
            while cluster.on(0).last_seqno(partition) < cluster.on(0).commit(partition) + depth {
                cluster.propose(partition, &change);
            }
        }
    }
}

#[track_caller]
fn assert_short_queue_and_full_line(seen: Seen) {
    let is_short = seen.round_trip < SLOW_ROUND_TRIP && seen.longest_write < 2 * SLOW_ROUND_TRIP;
    assert!(is_short && seen.percent_of_line >= 90, "{seen:?}");
}

#[test]
fn a_hot_tag_that_fills_a_line_keeps_round_trips_short() {
    for (mbit, value_bytes, depth) in
        [(200, 1 << 20, 8), (200, 8 << 20, 2), (20, 1 << 20, 4), (20, 100, 10_000), (5, 50_000, 40)]
    {
        let seen = watch(&mut on_a_line(2, mbit), writing(value_bytes, depth));
        assert_short_queue_and_full_line(seen);
    }
}

#[test]
fn a_loader_in_many_partitions_keeps_round_trips_short() {
    assert_short_queue_and_full_line(watch(&mut on_a_line(200, 200), writing(100_000, 1)));
}

/// Node 2 needs a snapshot of the hot partition that takes 8 s at 20 Mbit/s.
fn with_a_snapshot_due(partitions: usize) -> Cluster {
    let settings = Settings { retained_bytes: 1 << 20, ..Settings::default() };
    let mut cluster = Cluster::with_settings(partitions, settings);
    cluster.cut(0, 2);
    (0..20).for_each(|key| _ = cluster.commit(HOT, &format!("k{key}={}", "v".repeat(1 << 20))));
    cluster.run(200);
    cluster.node(0).uplink.bytes_per_milli = 125 * 20;
    cluster.connect(0, 2);
    cluster
}

#[test]
fn a_snapshot_that_fills_a_line_keeps_round_trips_short() {
    let (mut cluster, mut longest) = (with_a_snapshot_due(2), 0);
    cluster.run(SETTLING);
    let seen = watch(&mut cluster, |it| longest = longest.max(it.link(2, 0).round_trip));
    assert_short_queue_and_full_line(Seen { round_trip: longest, ..seen });
    cluster.run(3_000);
    cluster.settle();
    assert_eq!(cluster.count(0, 2, Message::SnapshotStart { since: 1 }), 1);
}

#[test]
fn a_snapshot_and_live_bulk_both_get_a_share() {
    let mut cluster = with_a_snapshot_due(3);
    let change = format!("k={}", "v".repeat(50_000));
    watch(&mut cluster, |it| {
        if it.on(0).last_seqno(2) < it.position(2, 2).seqno + 4 {
            it.propose(2, &change);
        }
    });
    let live = cluster.position(2, 2).seqno * change.len() as u64;
    let all = cluster.link(2, 0).credit_received;
    assert!((60..90).contains(&(100 * live / all)), "{live} of {all}");
}

#[test]
fn a_line_that_turns_slow_under_load_is_found_out() {
    let mut cluster = on_a_line(2, 4_000);
    let mut load = writing(100_000, 20);
    for _ in 0..100 {
        load(&mut cluster);
        cluster.turn();
    }
    cluster.node(0).uplink.bytes_per_milli = 125 * 200;
    assert_short_queue_and_full_line(watch(&mut cluster, load));
}

#[test]
fn a_distant_peer_gets_most_of_the_line() {
    let mut cluster = on_a_line(2, 200);
    cluster.node(0).uplink.delay = 60;
    cluster.cut(0, 1);
    cluster.cut(0, 2);
    [1, 2].into_iter().for_each(|peer| cluster.connect(0, peer));
    let seen = watch(&mut cluster, writing(100_000, 40));
    assert!(seen.percent_of_line >= 80 && seen.round_trip < 4 * 60, "{seen:?}");
}

/// What node 1 takes in a second from one busy partition, on a wide line with small windows.
fn rate_at(round_trip: Millis) -> (u64, Cluster) {
    let mut cluster = Cluster::new(2);
    (cluster.node(0).uplink.bytes_per_milli, cluster.node(0).uplink.delay) = (1 << 20, round_trip);
    cluster.cut(0, 1);
    cluster.cut(0, 2);
    cluster.connect(0, 1);
    let mut load = writing(100, 100);
    let [before, after] = [3_000, 1_000].map(|time| {
        for _ in 0..time {
            load(&mut cluster);
            cluster.turn();
        }
        cluster.link(1, 0).credit_received
    });
    (after - before, cluster)
}

#[test]
fn a_far_link_carries_nearly_as_much_as_one_of_a_quarter_of_its_length() {
    let [near, far] = [15, 65].map(|round_trip| rate_at(round_trip).0);
    println!("{near} and {far} bytes a second");
    assert!(far > near * 3 / 4);
}

#[test]
fn windows_shrink_under_load_when_the_peer_turns_out_to_be_near() {
    let (_, mut cluster) = rate_at(65);
    let (stream, mut load) = (cluster.stream(1, HOT), writing(100, 100));
    cluster.node(0).uplink.delay = 0;
    for _ in 0..1_000 {
        load(&mut cluster);
        cluster.turn();
    }
    cluster.run(500);
    let link = cluster.link(0, 1);
    assert_eq!(link.credit_limit - link.credit_spent, small_settings().link_window_bytes);
    assert_eq!(cluster.stream(1, HOT), stream);
}

#[test]
fn late_packets_show_in_the_round_trip_and_leave_the_link_in_use() {
    let mut cluster = on_a_line(2, 200);
    cluster.run(500);
    cluster.node(0).uplink.delay = 50;
    let seen = watch(&mut cluster, writing(100_000, 40));
    assert!(seen.round_trip >= 50 && seen.percent_of_line >= 20, "{seen:?}");
}

#[test]
fn a_link_says_how_long_its_line_has_been_full() {
    let mut cluster = on_a_line(2, 20);
    watch(&mut cluster, writing(100_000, 4));
    assert!(cluster.link(0, 1).backlogged_for >= WATCHING);
    cluster.settle();
    assert_eq!(cluster.link(0, 1).backlogged_for, 0);
}

#[test]
fn a_snapshot_to_a_far_node_gets_a_larger_window() {
    const DELAY: Millis = 48;
    let settings = Settings { catch_up_window_bytes: 256 << 10, ..Settings::default() };
    let mut cluster = Cluster::with_settings(1, settings);
    for key in 0..200 {
        cluster.commit(0, &format!("k{key}={}", "v".repeat(10_000)));
    }
    cluster.run(1_000);
    (cluster.node(0).uplink.bytes_per_milli, cluster.node(0).uplink.delay) = (1 << 20, DELAY);
    cluster.node(2).disk.clear();
    cluster.restart(2);
    cluster.run_until(|it| it.count(0, 2, Message::SnapshotChunk) > 0);
    let started = cluster.now;
    cluster.run_until(|it| it.count(0, 2, Message::SnapshotEnd) > 0);
    let bytes_per_round_trip = 2_000_000 * DELAY / (cluster.now - started);
    assert!(bytes_per_round_trip > settings.catch_up_window_bytes / 2, "{bytes_per_round_trip}");
}
