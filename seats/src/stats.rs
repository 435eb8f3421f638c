//! Counts of commands and lookups, for `INFO`.
//!
//! Each thread writes only its own counts, so counting takes no lock and no atomic addition.

use std::cell::Cell;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// Room for every data command's id, and after those for the port's own commands.
pub const COMMAND_NUMBERS: usize = 320;
/// A thread times a command's first evaluations up to this many, and then one in this many.
/// Reading the clock twice costs about as much as evaluating a `GET`.
const EVALUATIONS_PER_TIMING: u64 = 64;

static THREADS: Mutex<Vec<&Stats>> = Mutex::new(Vec::new());

thread_local! {
    static OWN: &'static Stats = {
        let commands = std::array::from_fn(|_| CommandStats::default());
        let stats = Box::leak(Box::new(Stats { commands, hits: Count::default(), misses: Count::default(), writes: Count::default() }));
        THREADS.lock().push(stats);
        stats
    };
}

struct Stats {
    commands: [CommandStats; COMMAND_NUMBERS],
    hits: Count,
    misses: Count,
    writes: Count,
}

#[derive(Default)]
struct CommandStats {
    calls: Count,
    evaluations: Count,
    nanos: Count,
}

#[derive(Default)]
struct Count(AtomicU64);

impl Count {
    #[inline]
    fn add(&self, amount: u64) -> u64 {
        let sum = self.0.load(Relaxed) + amount;
        self.0.store(sum, Relaxed);
        sum
    }
}

/// How many keys were looked for, and how many of them were found.
#[derive(Clone, Copy, Default)]
pub struct Lookups {
    pub total: u64,
    pub hits: u64,
}

impl Lookups {
    #[inline]
    pub fn note<T>(&mut self, found: Option<T>) -> Option<T> {
        self.hits += u64::from(found.is_some());
        found
    }

    #[inline]
    pub fn add_at_most(&mut self, more: Self, most: u64) {
        self.total += more.total.min(most);
        self.hits += more.hits.min(most);
    }
}

#[inline]
pub fn count_call(command: usize) {
    OWN.with(|stats| stats.commands[command].calls.add(1));
}

/// Unlike a call, this is counted where it runs, so a gateway's or a script's counts too.
#[inline]
pub fn count_attempted_write() {
    OWN.with(|stats| stats.writes.add(1));
}

pub fn attempted_writes() -> u64 {
    total(|stats| &stats.writes)
}

#[inline]
pub fn count_noted_lookups() {
    let Lookups { total, hits } = NOTED.take();
    OWN.with(|stats| (stats.hits.add(hits), stats.misses.add(total - hits)));
}

thread_local!(static NOTED: Cell<Lookups> = const { Cell::new(Lookups { total: 0, hits: 0 }) });

/// Those of this thread's last evaluation, which count only if its result is kept.
#[inline]
pub fn note_lookups(lookups: Lookups) {
    NOTED.set(lookups);
}

/// Times an evaluation until it is dropped.
pub struct Timing {
    nanos: &'static Count,
    started: Instant,
    /// How many evaluations it stands for.
    weight: u64,
}

impl Timing {
    /// `None` for most evaluations.
    #[inline]
    pub fn sample(command: usize) -> Option<Self> {
        let CommandStats { evaluations, nanos, .. } = &OWN.with(|stats| *stats).commands[command];
        let weight = match evaluations.add(1) {
            ..=EVALUATIONS_PER_TIMING => 1,
            count if count.is_multiple_of(EVALUATIONS_PER_TIMING) => EVALUATIONS_PER_TIMING,
            _ => return None,
        };
        Some(Self { nanos, started: Instant::now(), weight })
    }
}

impl Drop for Timing {
    fn drop(&mut self) {
        self.nanos.add(self.weight * self.started.elapsed().as_nanos() as u64);
    }
}

/// How often clients have sent a command, and about how long its evaluations took.
pub fn command(command: usize) -> (u64, Duration) {
    let nanos = total(|stats| &stats.commands[command].nanos);
    (total(|stats| &stats.commands[command].calls), Duration::from_nanos(nanos))
}

pub fn hits_and_misses() -> (u64, u64) {
    (total(|stats| &stats.hits), total(|stats| &stats.misses))
}

fn total(count: impl Fn(&Stats) -> &Count) -> u64 {
    THREADS.lock().iter().map(|stats| count(stats).0.load(Relaxed)).sum()
}
