//! A consumer that is alive and slow delays no commit and no other consumer (rule S6).

use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use braidstream_bench::WorkloadName;
use braidstream_peer::Fate;
use braidstream_replication::wire::Direction;
use braidstream_replication::{NodeId, PartitionId};
use braidstream_rig::assert_ok;
use braidstream_runtime::admin::NodeStatus;

use crate::lag::LagWatch;
use crate::relayed::{LIGHT_LOAD, Relayed, finish};

const MAX_BUFFER_BYTES: u64 = 256_000_000;
/// One partition alone is sent more than a node may buffer.
const FLOOD_VALUES: u32 = 600;
const FLOOD_VALUE_BYTES: usize = 500_000;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Trouble {
    ReplicaTakesATenth,
    ReplicaTakesNothing,
    OneStreamReturnsNoCredit,
}
use Trouble::*;

/// The subject consumes 1,365 streams at the small size, and 1,024 at the full one.
struct Size {
    nodes: u32,
    partitions: u32,
    offered_rate: u64,
    least_rate: f64,
    duration: Duration,
}

const SMALL: Size = Size {
    nodes: 3,
    partitions: 2_048,
    offered_rate: LIGHT_LOAD,
    least_rate: 1.0,
    duration: Duration::from_secs(3),
};
const FULL: Size = Size {
    nodes: 8,
    partitions: 4_096,
    offered_rate: 320_000,
    least_rate: 300_000.0,
    duration: Duration::from_secs(60),
};

fn endure(trouble: Trouble, size: Size) {
    // The probes follow no `MOVED`, and in this one case the balancer lends their partitions. A
    // failover still moves one, and fails the test.
    let is_pinned = trouble == ReplicaTakesNothing && size.offered_rate > LIGHT_LOAD;
    let mut rig = Relayed::start_with(size.nodes, size.partitions, is_pinned);
    let (subject, victim) = (rig.subject, rig.flowing(0, rig.subject)[0]);
    let load = rig.workload(WorkloadName::OnSale, size.offered_rate);
    let watch = watch_the_others(&rig, trouble, victim);
    let before = statuses(&rig);
    cause(&rig, trouble, victim);

    let flood = flood(&rig, victim, size.duration);
    let (mut most_buffered, mut previous) = (0, (before.clone(), Instant::now()));
    while !flood.is_finished() {
        thread::sleep(SAMPLE_INTERVAL);
        let now = (statuses(&rig), Instant::now());
        let buffered = now.0.iter().map(|node| node.usage.replication_buffer_bytes);
        most_buffered = buffered.fold(most_buffered, u64::max);
        for (node, relay) in rig.relays.iter().enumerate().filter(|_| trouble == ReplicaTakesATenth)
        {
            let sent = |all: &[NodeStatus]| sent_to_a_healthy_peer(&all[node], subject);
            let rate =
                (sent(&now.0) - sent(&previous.0)) as f64 / (now.1 - previous.1).as_secs_f64();
            relay.release_at(node as NodeId, rate / 10.0);
        }
        previous = now;
    }
    flood.join().unwrap();
    let worst_lag = watch.finish();
    let victim_lag =
        previous.0[0].partitions.iter().find(|it| it.partition == victim).unwrap().lag_ms;
    let report = finish(load);
    let slowest_second = report.timeline.iter().map(|second| second.figures.writes).min().unwrap();
    let received = |node: usize| {
        previous.0[node].counters.wire_bytes_received - before[node].counters.wire_bytes_received
    };
    println!(
        "the subject received {} bytes, and node 1 {}",
        received(subject as usize),
        received(1)
    );
    println!(
        "{trouble:?}: {:.0} writes/s, slowest second {slowest_second}, p99 {} ms, others' worst lag \
         {worst_lag:?}, its own {victim_lag} ms, most buffered {most_buffered} bytes",
        report.writes_per_s, report.total.p99_ms,
    );
    assert!(report.writes_per_s >= size.least_rate && slowest_second > 0);
    assert!(report.total.errors.is_empty(), "{}", report.total.error_list());
    assert!(most_buffered <= MAX_BUFFER_BYTES);

    rig.relays.iter().for_each(|relay| relay.behave());
    rig.audit();
    let after = statuses(&rig);
    assert!(after[subject as usize].counters.snapshots > 0, "the consumer never fell far behind");
    for (before, after) in before.iter().zip(&after) {
        assert_eq!(before.counters.links_opened, after.counters.links_opened);
    }
}

fn statuses(rig: &Relayed) -> Vec<NodeStatus> {
    (0..=rig.subject).map(|node| rig.status_with_copies(node)).collect()
}

fn sent_to_a_healthy_peer(node: &NodeStatus, subject: NodeId) -> u64 {
    let healthy = node.links.iter().filter(|link| link.peer != subject);
    healthy.clone().map(|link| link.bytes_sent).sum::<u64>() / healthy.count() as u64
}

fn watch_the_others(rig: &Relayed, trouble: Trouble, victim: PartitionId) -> LagWatch {
    let nodes = 0..=rig.subject;
    let pairs = nodes.clone().flat_map(|from| nodes.clone().map(move |to| (from, to)));
    let is_stream = trouble == OneStreamReturnsNoCredit;
    let pairs = pairs.filter(|&(from, to)| from != to && (is_stream || to != rig.subject));
    LagWatch::start(rig, &Vec::from_iter(pairs), &Vec::from_iter(is_stream.then_some(victim)))
}

/// Pings, pongs and the subject's own streams still pass.
fn cause(rig: &Relayed, trouble: Trouble, victim: PartitionId) {
    let hold_if = |is_held| if is_held { Fate::Hold } else { Fate::Pass };
    if trouble == OneStreamReturnsNoCredit {
        return rig.relays[0].script(rig.subject, move |part, _| hold_if(part.partition == victim));
    }
    for (node, relay) in (0..).zip(&rig.relays) {
        relay.script(node, move |part, _| hold_if(part.direction() == Direction::Data));
    }
}

/// Writes large values to the partition, for no less than `duration`.
fn flood(rig: &Relayed, partition: PartitionId, duration: Duration) -> JoinHandle<()> {
    let (mut client, key) = (rig.connect(0), rig.key(partition, "flood"));
    thread::spawn(move || {
        let (started, value) = (Instant::now(), "x".repeat(FLOOD_VALUE_BYTES));
        for count in 1..=FLOOD_VALUES {
            assert_ok(client.call(&["SET", &key, &value]).unwrap());
            thread::sleep((duration * count / FLOOD_VALUES).saturating_sub(started.elapsed()));
        }
    })
}

#[test]
fn a_replica_that_takes_a_tenth_holds_nobody_up() {
    endure(ReplicaTakesATenth, SMALL);
}

#[test]
fn a_replica_that_takes_nothing_holds_nobody_up() {
    endure(ReplicaTakesNothing, SMALL);
}

#[test]
fn a_stalled_stream_holds_nobody_up() {
    endure(OneStreamReturnsNoCredit, SMALL);
}

#[test]
#[ignore = "60 s at 320,000 writes/s"]
fn a_minute_with_a_replica_that_takes_a_tenth() {
    endure(ReplicaTakesATenth, FULL);
}

#[test]
#[ignore = "60 s at 320,000 writes/s"]
fn a_minute_with_a_replica_that_takes_nothing() {
    endure(ReplicaTakesNothing, FULL);
}

#[test]
#[ignore = "60 s at 320,000 writes/s"]
fn a_minute_with_a_stalled_stream() {
    endure(OneStreamReturnsNoCredit, FULL);
}
