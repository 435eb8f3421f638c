//! A run's options with every default filled in, and the state that its threads share.

use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::time::Instant;

use crate::options::{Options, WorkloadName};

const WRITES_PER_THREAD: u64 = 400_000;
/// Arrivals are shed while this many requests, over all threads, are waiting or in flight.
const MAX_BACKLOG: usize = 1 << 20;
pub(crate) const IDLE_RATE: u64 = 20;
const SECONDS_BEFORE_JUMP: u32 = 3;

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
        let rate = options.rate.or((workload == WorkloadName::Idle).then_some(IDLE_RATE));
        let threads = options.threads.map_or_else(|| default_threads(rate), |n| n as usize);
        let (connections, pipeline) = match workload {
            WorkloadName::ManyConnections => (512, 1),
            _ if options.waitaof => (64, 1024),
            _ => (16, 1024),
        };
        let idle_seconds = if workload == WorkloadName::Jump { SECONDS_BEFORE_JUMP } else { 0 };
        Self {
            seed: options.seed.unwrap_or_else(|| rand::random::<u32>().into()),
            rate,
            threads,
            connections: (options.connections.unwrap_or(connections) as usize).div_ceil(threads),
            pipeline: options.pipeline.unwrap_or(pipeline) as usize,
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

fn default_threads(rate: Option<u64>) -> usize {
    let most = std::thread::available_parallelism().map_or(1, |cores| cores.get().div_ceil(4));
    rate.map_or(most, |rate| most.min(rate.div_ceil(WRITES_PER_THREAD).max(1) as usize))
}
