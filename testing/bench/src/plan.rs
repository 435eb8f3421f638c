//! A run's options with every default filled in, and the state that its threads share.

use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::time::Instant;

use anyhow::{Result, ensure};

use crate::options::{Options, WorkloadName};

/// These keep a thread about half busy, because its own backlog counts as the cluster's latency.
const WRITES_PER_THREAD: u64 = 200_000;
/// Without pipelining, every request costs two system calls.
const UNPIPELINED_WRITES_PER_THREAD: u64 = 12_500;
/// Arrivals are shed while this many requests, over all threads, are waiting or in flight.
const MAX_BACKLOG: usize = 1 << 20;
/// For the threads' pollers, the slot map and the lag probes.
const SPARE_FILES: u64 = 128;
pub(crate) const IDLE_RATE: u64 = 20;
/// Flat out, twelve minutes of sales would fill any cluster's memory.
const LONG_HOLDS_RATE: u64 = 20_000;
/// A thread can name twice as many, which leaves the sale the rest.
const MAX_SOLD_SEATS_PER_THREAD: u64 = 1 << 28;
const SECONDS_BEFORE_JUMP: u32 = 3;
/// On the run's clock, which starts before the holds are placed.
pub(crate) const MASS_EXPIRY_AT_MS: u32 = 15_000;

pub(crate) struct Plan {
    pub options: Options,
    pub seed: u64,
    pub rate: Option<u64>,
    pub threads: usize,
    /// To each node, from each thread.
    pub connections: usize,
    pub pipeline: usize,
    /// For each thread.
    pub max_backlog: usize,
    pub idle_seconds: u32,
    epoch: Instant,
    last_second: AtomicU32,
    finished: AtomicBool,
}

impl Plan {
    pub fn new(options: Options) -> Self {
        let workload = options.workload;
        let rate = options.rate.or(match workload {
            WorkloadName::Idle => Some(IDLE_RATE),
            WorkloadName::LongHolds => Some(LONG_HOLDS_RATE),
            _ => None,
        });
        let (connections, pipeline) = match workload {
            WorkloadName::ManyConnections => (512, 1),
            WorkloadName::Crowd => (10_000, 1),
            _ if options.waitaof => (64, 1024),
            _ => (16, 1024),
        };
        let pipeline = options.pipeline.unwrap_or(pipeline) as usize;
        let threads = options.threads.map_or(default_threads(rate, pipeline), |n| n as usize);
        let idle_seconds = if workload == WorkloadName::Jump { SECONDS_BEFORE_JUMP } else { 0 };
        Self {
            seed: options.seed.unwrap_or_else(|| rand::random::<u32>().into()),
            rate,
            threads,
            connections: (options.connections.unwrap_or(connections) as usize).div_ceil(threads),
            pipeline,
            max_backlog: MAX_BACKLOG / threads,
            idle_seconds,
            epoch: Instant::now(),
            last_second: AtomicU32::new(idle_seconds + options.warmup + options.duration),
            finished: AtomicBool::new(false),
            options,
        }
    }

    /// The clock that all of a run's threads use.
    pub fn now_us(&self) -> u64 {
        self.epoch.elapsed().as_micros() as u64
    }

    pub fn unmeasured_seconds(&self) -> u32 {
        self.idle_seconds + self.options.warmup
    }

    /// Fails on options for a sale that the workload would ignore, or could not follow.
    pub fn check_sale(&self) -> Result<()> {
        let Options { workload, ref hold_seconds, shift_every, sold_seats, .. } = self.options;
        ensure!(
            workload.sells_seats()
                || (hold_seconds.is_none() && shift_every.is_none() && sold_seats == 0),
            "--hold-seconds, --shift-every and --sold-seats need a workload that sells seats"
        );
        let threads = sold_seats.div_ceil(MAX_SOLD_SEATS_PER_THREAD);
        ensure!(threads <= self.threads as u64, "so many --sold-seats need --threads {threads}");
        Ok(())
    }

    /// Fails if the load could open only some of its connections, and so would measure another.
    pub fn check_open_files(&self, nodes: usize, limit: u64) -> Result<()> {
        let needed = (nodes * self.threads * self.connections) as u64 + SPARE_FILES;
        ensure!(
            needed <= limit,
            "this load needs {needed} open files, and the limit is {limit}; raise it, or divide \
             --connections among several runs and --merge their reports"
        );
        Ok(())
    }

    /// Fails if a load that starts at `start_us` would not measure its mass expiry.
    pub fn check_mass_expiry(&self, start_us: u64) -> Result<()> {
        if self.options.workload == WorkloadName::MassExpiry {
            let at_s = MASS_EXPIRY_AT_MS / 1_000;
            ensure!(self.last_second() > at_s, "mass-expiry needs a --duration over {at_s}");
            let measured_from_s =
                start_us.div_ceil(1_000_000) + u64::from(self.unmeasured_seconds());
            let in_time = measured_from_s < at_s.into();
            ensure!(in_time, "the holds expire after {at_s} s, before the measuring would start");
        }
        Ok(())
    }

    pub fn last_second(&self) -> u32 {
        self.last_second.load(Relaxed)
    }

    pub fn end_by_second(&self, second: u32) {
        self.last_second.fetch_min(second, Relaxed);
    }

    /// Tells the threads that only serve the load threads to exit.
    pub fn finish(&self) {
        self.finished.store(true, Relaxed);
    }

    pub fn is_finished(&self) -> bool {
        self.finished.load(Relaxed)
    }
}

fn default_threads(rate: Option<u64>, pipeline: usize) -> usize {
    let (each, cores_each) =
        if pipeline == 1 { (UNPIPELINED_WRITES_PER_THREAD, 2) } else { (WRITES_PER_THREAD, 4) };
    let most = std::thread::available_parallelism().map_or(1, |it| it.get().div_ceil(cores_each));
    rate.map_or(most, |rate| most.min(rate.div_ceil(each).max(1) as usize))
}
