//! Runs many seeds on several threads.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::sync::Mutex;

use crate::Coverage;

thread_local! {
    static CURRENT_SEED: Cell<u64> = const { Cell::new(0) };
}

/// The seed that this thread of a [`search`] is running, for a panic hook.
pub fn current_seed() -> u64 {
    CURRENT_SEED.get()
}

#[derive(Default)]
pub struct Summary {
    pub passed: u64,
    pub failures: BTreeMap<u64, anyhow::Error>,
    pub coverage: Coverage,
}

impl Summary {
    /// No seed failed, and every kind of event and fault was reached.
    pub fn has_passed(&self) -> bool {
        self.failures.is_empty() && self.coverage.missed().next().is_none()
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.coverage)?;
        self.failures.values().try_for_each(|error| writeln!(f, "FAILED {error:#}"))?;
        if self.failures.is_empty() {
            self.coverage.missed().try_for_each(|kind| writeln!(f, "FAILED to reach {kind}"))?;
        }
        writeln!(f, "{} seeds passed, {} failed", self.passed, self.failures.len())
    }
}

/// Starts no further seed once `max_failures` have failed.
pub fn search(seeds: Range<u64>, threads: usize, max_failures: usize) -> Summary {
    let shared = Mutex::new((seeds, Summary::default()));
    let lock = || shared.lock().expect("no holder panics");
    let next_seed = || {
        let (seeds, summary) = &mut *lock();
        seeds.next().filter(|_| summary.failures.len() < max_failures)
    };
    let work = || {
        while let Some(seed) = next_seed() {
            CURRENT_SEED.set(seed);
            let result = crate::run(seed, false);
            let summary = &mut lock().1;
            match result {
                Ok(run) => {
                    summary.passed += 1;
                    summary.coverage.merge(&run.coverage);
                }
                Err(error) => drop(summary.failures.insert(seed, error)),
            }
        }
    };
    std::thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
    shared.into_inner().expect("no holder panics").1
}
