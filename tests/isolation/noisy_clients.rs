//! A costly client slows only itself and its partition.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use braidstream_local::Turn;

use crate::bystanders::probe;
use crate::client::NoisyClient;
use crate::complaints::complaints;
use crate::noise::{self, Noise};
use crate::on_sale::{
    Loans, Size, partitions_of, partitions_outside_the_on_sale, peak_resident_mib, start,
    start_on_sale,
};

/// For the clients' buffers and replies, on top of the on-sale's own growth.
const MAX_GROWTH_MIB: u64 = 1_536;

struct Bounds {
    gap: Duration,
    lag: Duration,
}

const PROMISED: Bounds = Bounds { gap: Duration::from_secs(2), lag: Duration::from_secs(2) };
const AT_FULL_SIZE: Bounds =
    Bounds { gap: Duration::from_millis(250), lag: Duration::from_millis(500) };

/// What a noise takes for itself.
#[derive(PartialEq)]
enum Reach {
    OnePartition,
    /// All the partitions outside the on-sale.
    Dozens,
    /// One partition, to which it writes as fast as the disk can.
    TheDisk,
}

macro_rules! at_both_sizes {
    ($($noise:ident: $reach:ident,)*) => {
        mod short {
            use super::*;
            $(#[test]
            fn $noise() {
                run(Size::SHORT, Loans::Forbidden, noise::$noise, Reach::$reach).check(&PROMISED)
            })*
        }
        mod full {
            use super::*;
            $(#[test] #[ignore = "needs a release build and 32 cores"]
            fn $noise() {
                run(Size::FULL, Loans::Allowed, noise::$noise, Reach::$reach).check(&AT_FULL_SIZE)
            })*
        }
    };
}

at_both_sizes! {
    none: OnePartition,
    joined_strings: OnePartition,
    similar_arguments: OnePartition,
    empty_repeats: OnePartition,
    hash_writes: OnePartition,
    large_reads: OnePartition,
    crowd: OnePartition,
    endless_scripts_on_dozens_of_partitions: Dozens,
    endless_scripts_on_all_partitions: OnePartition,
    unread_replies: OnePartition,
    large_writes: TheDisk,
    stale_reads: OnePartition,
    walks: OnePartition,
    searches: OnePartition,
    large_transactions: OnePartition,
    churn: OnePartition,
    slow_compiles: OnePartition,
    listings: OnePartition,
}

/// What one noise did to everybody else.
struct Seen {
    /// `None` without a noisy client.
    noisy_requests: Option<usize>,
    errors: u64,
    examples: String,
    wrong_answers: Option<anyhow::Error>,
    p99_ms: f64,
    /// The longest that any write waited, which bounds the gap between a partition's writes.
    gap: Duration,
    lag: Duration,
    complaints: BTreeSet<String>,
    growth_mib: u64,
}

fn run(size: Size, loans: Loans, noise: Noise, reach: Reach) -> Seen {
    let turn = if reach == Reach::TheDisk { Turn::alone() } else { Turn::shared() };
    let mut rig = start(size.nodes, turn);
    let partitions = partitions_of(&rig);
    let mut noisy = partitions_outside_the_on_sale(&rig);
    if reach != Reach::Dozens {
        noisy.truncate(1);
    }
    let clients = noise(&rig, &noisy[0]).into_iter().map(|it| NoisyClient { loans, ..it });
    let on_sale = start_on_sale(&rig, size.on_sale_rate, 5);
    thread::sleep(Duration::from_secs(1));
    let (resident_before, admin, stop) =
        (peak_resident_mib(&rig), rig.cluster.admin(), &AtomicBool::new(false));
    let (noisy_requests, probes, complaints) = thread::scope(|scope| {
        let complaints = scope.spawn(|| complaints(&admin, loans, stop));
        let probes = Vec::from_iter(rig.addresses().iter().map(|address| {
            let here = partitions.iter().filter(|it| it.active == *address);
            let others =
                Vec::from_iter(here.filter(|it| noisy.iter().all(|noisy| noisy.id != it.id)));
            scope.spawn(move || probe(&others, loans, stop))
        }));
        let clients = Vec::from_iter(clients.map(|it| scope.spawn(|| it.run(stop))));
        thread::sleep(size.duration);
        stop.store(true, Relaxed);
        on_sale.stop();
        (
            clients.into_iter().map(|client| client.join().unwrap()).reduce(|a, b| a + b),
            Vec::from_iter(probes.into_iter().map(|probe| probe.join().unwrap())),
            complaints.join().unwrap(),
        )
    });
    let report = on_sale.finish().unwrap();
    rig.cluster.check_running().unwrap();
    let growth = peak_resident_mib(&rig).into_iter().zip(resident_before);
    let probe_errors = Vec::from_iter(probes.iter().flat_map(|probe| &probe.errors));
    let slowest_answer = Duration::from_secs_f64(report.total.max_ms / 1e3);
    Seen {
        noisy_requests,
        errors: report.total.error_count() + probe_errors.len() as u64,
        examples: format!("{}; {:?}", report.total.error_list(), probe_errors.first()),
        wrong_answers: report.verdict().err(),
        p99_ms: report.total.p99_ms,
        gap: probes.iter().map(|probe| probe.longest_write).fold(slowest_answer, Duration::max),
        lag: probes.iter().map(|probe| probe.longest_lag).max().unwrap(),
        complaints,
        // Linux records the peak lazily, so it can fall when pages are reclaimed.
        growth_mib: growth.map(|(after, before)| after.saturating_sub(before)).max().unwrap(),
    }
}

impl Seen {
    fn check(&self, bounds: &Bounds) {
        println!(
            "Its requests | Others' errors | p99 (ms) | Gap (ms) | Lag (ms) | Complaints \
             | Growth (MiB)\n{self}"
        );
        let failures = Vec::from_iter(self.failures(bounds));
        assert!(failures.is_empty(), "\n{}", failures.join("\n"));
    }

    fn failures(&self, bounds: &Bounds) -> impl Iterator<Item = String> {
        let Self { errors, examples, gap, lag, complaints, growth_mib, .. } = self;
        let complaints = Vec::from_iter(complaints.iter().take(3));
        [
            (self.noisy_requests == Some(0)).then(|| "it was never answered".into()),
            self.wrong_answers.as_ref().map(ToString::to_string),
            (*errors > 0).then(|| format!("{errors} errors: {examples}")),
            (*gap > bounds.gap).then(|| format!("a write waited {gap:?}")),
            (*lag > bounds.lag).then(|| format!("a replica lagged {lag:?}")),
            (!complaints.is_empty()).then(|| format!("status said {complaints:?}")),
            (*growth_mib > MAX_GROWTH_MIB).then(|| format!("a node grew by {growth_mib} MiB")),
        ]
        .into_iter()
        .flatten()
    }
}

impl std::fmt::Display for Seen {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        let Self { errors, p99_ms, growth_mib, .. } = self;
        let (requests, complaints) = (self.noisy_requests.unwrap_or(0), self.complaints.len());
        let (gap, lag) = (self.gap.as_millis(), self.lag.as_millis());
        write!(
            f,
            "{requests} | {errors} | {p99_ms:.0} | {gap} | {lag} | {complaints} | {growth_mib}"
        )
    }
}
