//! A node's status as Prometheus metrics.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::atomic::AtomicU64;

use braidstream_cluster::SlowCause;
use prometheus_client::encoding::text::encode;
use prometheus_client::encoding::{EncodeMetric, MetricEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::info::Info;
use prometheus_client::registry::Registry;

use crate::admin::{Histogram, LinkStatus, NodeState, NodeStatus};

type Label = [(&'static str, String); 1];
type Row<T> = (&'static str, &'static str, T);

/// The text of `/metrics`. Anyone may read it, so it names no key and no client.
pub fn metrics(status: &NodeStatus) -> String {
    let label = ("node".into(), status.id.to_string().into());
    let mut registry = Registry::with_prefix_and_labels("braidstream", [label].into_iter());
    for (name, help, value) in gauges(status) {
        registry.register(name, help, ConstGauge::new(value as i64));
    }
    let skew = ConstGauge::new(status.clock_skew_ms);
    registry.register("clock_skew_milliseconds", "The wall clock minus cluster time", skew);
    let load = ConstGauge::new(status.load_percent);
    registry.register("load_percent", "The work of the node's actives", load);
    if let Some(end) = status.credentials.certificate_expires_at {
        let help = "When the first of the node's certificates ends, or their CA";
        registry.register("certificate_expiry_timestamp_seconds", help, ConstGauge::new(end));
    }
    let lag = ConstGauge::new(status.standby.map_or(0.0, |it| it.lag_seconds));
    registry.register("standby_lag_seconds", "How far a standby is behind its source", lag);
    if let Some(lineage) = &status.lineage {
        let info = Info::new([("lineage", lineage.id.to_string())]);
        registry.register("lineage", "The lineage of the node's data folder", info);
    }
    for (name, help, value) in counters(status) {
        registry.register(name, help, ConstCounter::new(value));
    }
    let ends = labelled("reason", &status.counters.stream_ends);
    registry.register("stream_ends", "Streams ended", ends);
    let turns = labelled("stage", &status.counters.stage_turns);
    registry.register("stage_turns", "Turns that the workers have taken", turns);
    let times = labelled("stage", &status.counters.stage_micros);
    registry.register("stage_microseconds", "Time spent in those turns", times);
    let refusals = labelled("cause", &status.counters.refusals);
    registry.register("refusals", "Requests refused, by what they waited for", refusals);
    let errors = labelled("kind", &status.clients.error_replies);
    registry.register("error_replies", "Errors sent to clients", errors);
    register_times(&mut registry, status);
    let slow = Family::<Label, Gauge>::default();
    for cause in SlowCause::ALL {
        let is_cause = status.slow.is_some_and(|slowness| slowness.cause == cause);
        slow.get_or_create(&[("cause", cause.name().into())]).set(is_cause.into());
    }
    registry.register("slow", "Whether the node is much slower than its peers", slow);
    for (name, help, value_of) in LINK_GAUGES {
        let family = Family::<Label, Gauge>::default();
        for link in &status.links {
            family.get_or_create(&[("peer", link.peer.to_string())]).set(value_of(link) as i64);
        }
        registry.register(name, help, family);
    }
    text_of(&registry)
}

pub(super) fn text_of(registry: &Registry) -> String {
    let mut text = String::new();
    encode(&mut text, registry).expect("writing to a string cannot fail");
    text
}

pub(super) fn labelled(
    label: &'static str,
    counts: &BTreeMap<String, u64>,
) -> Family<Label, Counter> {
    let family = Family::<Label, Counter>::default();
    for (value, &count) in counts {
        family.get_or_create(&[(label, value.clone())]).inc_by(count);
    }
    family
}

fn register_times(registry: &mut Registry, status: &NodeStatus) {
    let help = "From reading a request to having its reply";
    registry.register("request_duration_seconds", help, status.clients.request_times);
    registry.register("log_sync_duration_seconds", "Group commits", status.log_sync_times);
    let busiest = Gauge::<f64, AtomicU64>::default();
    busiest.set(status.hot_partitions.first().map_or(0.0, |it| it.busy_percent / 100.0));
    let help = "The part of the last second that the hottest partition spent on requests";
    registry.register("hottest_partition_busy_ratio", help, busiest);

    let (worst, delays) = (&status.delays, Family::<Label, Gauge>::default());
    for (of, time) in
        [("disk", worst.disk_ms), ("tables", worst.tables_ms), ("process", worst.process_ms)]
    {
        delays.get_or_create(&[("of", of.into())]).set(time as i64);
    }
    registry.register("delay_milliseconds", "The longest delay in the last 15 s", delays);
    let round_trips = Family::<Label, Gauge>::default();
    for (peer, time) in &worst.round_trips_ms {
        round_trips.get_or_create(&[("peer", peer.to_string())]).set(*time as i64);
    }
    let help = "The longest ping of the peer in the last 15 s";
    registry.register("link_round_trip_milliseconds", help, round_trips);
}

impl EncodeMetric for Histogram {
    fn encode(&self, mut encoder: MetricEncoder) -> fmt::Result {
        let seconds = |micros| micros as f64 / 1e6;
        let bounds = Self::BOUNDS_MICROS.map(seconds).into_iter().chain([f64::INFINITY]);
        let buckets = Vec::from_iter(bounds.zip(self.counts));
        let sum = seconds(self.sum_micros);
        encoder.encode_histogram::<NoLabelSet>(sum, self.count(), &buckets, None)
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Histogram
    }
}

type LinkValue = fn(&LinkStatus) -> u64;

const LINK_GAUGES: [Row<LinkValue>; 5] = [
    ("link_up", "Whether the link to the peer is up", |link| link.up.into()),
    ("link_streams_in", "Streams from the peer", |link| link.streams_in.into()),
    ("link_streams_out", "Streams to the peer", |link| link.streams_out.into()),
    ("link_credit_bytes", "Unused credit granted by the peer", |link| link.credit_available),
    ("link_lag_milliseconds", "Age of the oldest change that the peer lacks", |link| link.lag_ms),
];

fn gauges(status: &NodeStatus) -> Vec<Row<u64>> {
    let usage = &status.usage;
    vec![
        ("ready", "Whether /ready succeeds", status.unready_reason().is_none().into()),
        ("loading", "Whether the node is loading", (status.state == NodeState::Loading).into()),
        ("overloaded", "Whether the node's work waits long", status.overload.is_some().into()),
        ("drained", "Whether an operator keeps actives off the node", status.drained.into()),
        ("weight_percent", "How much load the node should have", status.weight_percent.into()),
        ("fenced", "Whether the node has stopped serving after a recovery", status.fenced.into()),
        ("misplaced", "Whether the node waits at an unrecorded address", status.misplaced.into()),
        ("loaded_bytes", "Bytes loaded from disk at the start", status.loaded_bytes),
        ("to_load_bytes", "Bytes on disk at the start", status.bytes_to_load),
        ("incarnation", "Rises with each start of the node", status.incarnation),
        ("map_version", "Version of the node's cluster map", status.map_version),
        ("raft_has_leader", "Whether the node knows a leader", status.raft_leader.is_some().into()),
        ("partitions", "Partitions in the cluster", status.cluster_partitions.into()),
        ("actives", "Partitions that are active here", status.actives.into()),
        ("replicas", "Replica copies here", status.replicas.into()),
        ("learners", "Copies being filled here", status.learners.into()),
        ("unproven_copies", "Copies that have not caught up", status.unproven.into()),
        (
            "failed_copies",
            "Copies that a panic or a bad block has failed",
            status.failed_copies.len() as u64,
        ),
        ("lacks_boot_record", "A restart counts as a reboot", status.lacks_boot_record.into()),
        ("actives_not_in_step", "Actives with a copy not in step", status.not_in_step.into()),
        ("replication_buffer_bytes", "Replication buffers", usage.replication_buffer_bytes),
        ("memory_bytes", "Memory that counts against the limit", usage.memory_bytes),
        ("memory_limit_bytes", "Memory above which writes are refused", usage.memory_limit_bytes),
        ("data_bytes", "Data in memory and on disk", usage.data_bytes),
        ("data_capacity_bytes", "Data above which writes are refused", usage.data_capacity_bytes),
        ("resident_memory_bytes", "Memory that the process holds", usage.resident_memory_bytes),
        ("reserved_reply_bytes", "Large replies not yet sent", usage.reserved_reply_bytes),
        ("keys", "Keys in the partitions that are active here", usage.keys),
        ("log_bytes", "Size of the log on disk", usage.log_bytes),
        ("checkpoint_bytes", "Size of the checkpoints on disk", usage.checkpoint_bytes),
        ("disk_room_bytes", "What the data may still take of the disk", usage.disk_room_bytes),
        ("runs", "Sorted runs that are read from disk", usage.runs),
        ("index_bytes", "Memory that the runs' indexes and filters take", usage.index_bytes),
        ("deepest_stack_runs", "The most runs that one copy has", usage.deepest_stack),
        ("block_cache_bytes", "Blocks of runs that are cached", usage.block_cache_bytes),
        (
            "checkpoint_debt_percent",
            "How far checkpoints are behind",
            usage.checkpoint_debt_percent,
        ),
        ("merge_debt_percent", "How far merges are behind", usage.merge_debt_percent),
        ("brake_percent", "How hard writers are slowed for upkeep", usage.brake_percent),
        (
            "reload_failures",
            "Password or certificate files that cannot be used",
            status.credentials.reload_failures.len() as u64,
        ),
        ("client_connections", "Open client connections", usage.client_connections),
    ]
}

fn counters(status: &NodeStatus) -> Vec<Row<u64>> {
    let counters = &status.counters;
    vec![
        ("links_opened", "Replication connections established", counters.links_opened),
        ("catch_up_received_bytes", "Catch-up data received", counters.catch_up_bytes_received),
        ("catch_up_sent_bytes", "Catch-up data sent", counters.catch_up_bytes_sent),
        ("wire_received_bytes", "Bytes received on links", counters.wire_bytes_received),
        ("wire_sent_bytes", "Bytes sent on links", counters.wire_bytes_sent),
        ("logged_record_bytes", "Records logged by actives here", counters.record_bytes_logged),
        ("writes", "Writes committed by actives here", counters.writes),
        ("reads", "Reads answered", counters.reads),
        ("slow_requests", "Requests that took long to evaluate", status.clients.slow_requests),
        ("expiries", "Keys expired", counters.expiries),
        ("aborts", "Aborts for want of a majority", counters.aborts),
        ("panics", "Panics that the node has survived", status.counters.panics),
        ("rollbacks", "Rollbacks of uncommitted records", counters.rollbacks),
        ("snapshots", "Catch-up snapshots installed", counters.snapshots),
        ("log_syncs", "Group commits to the disk", counters.log_syncs),
        ("log_sync_microseconds", "Time spent in group commits", counters.log_sync_micros),
        ("log_written_bytes", "Bytes written to the log", counters.log_written_bytes),
        ("checkpoint_written_bytes", "Bytes of checkpoints", counters.checkpoint_written_bytes),
        (
            "merge_written_bytes",
            "The part of those that merges wrote",
            counters.merge_written_bytes,
        ),
        ("block_reads", "Blocks that lookups read from disk", counters.block_reads),
        ("scrubbed_bytes", "Bytes that the scrubber has checked", counters.scrubbed_bytes),
        ("damaged_runs", "Runs in which a bad block was found", counters.damaged_runs),
    ]
}
