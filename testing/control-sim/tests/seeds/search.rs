//! Runs many seeds, each in a child process, on every core.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::process::Command;
use std::sync::Mutex;

use braidstream_control_sim::Tally;

/// Returns the run's fingerprint and counts, or why it failed.
pub fn run_seed(seed: u64) -> Result<String, String> {
    let mut child = Command::new(std::env::current_exe().unwrap());
    child.args(["one_seed", "--ignored", "--nocapture", "--test-threads=1"]);
    let output = child.env("SEED", seed.to_string()).env_remove("RUST_LOG").output().unwrap();
    let text = String::from_utf8_lossy(&output.stdout);
    let after = |word| text.lines().find_map(|line| line.strip_prefix(word)).map(String::from);
    let passed = after("passed ").filter(|_| output.status.success());
    passed.ok_or_else(|| after("failed ").unwrap_or(output.status.to_string()))
}

#[derive(Default)]
pub struct Summary {
    passed: u64,
    failures: Vec<u64>,
    counts: BTreeMap<String, u64>,
}

impl Summary {
    pub fn has_passed(&self) -> bool {
        self.failures.is_empty() && self.counts.values().all(|&count| count > 0)
    }

    /// For a search that is too short to reach every kind of event.
    pub fn has_passed_through(&self, kinds: &[&str]) -> bool {
        self.failures.is_empty() && kinds.iter().all(|&kind| self.counts.get(kind) > Some(&0))
    }

    fn add(&mut self, seed: u64, outcome: Result<String, String>) {
        match outcome {
            Ok(line) => {
                self.passed += 1;
                for (kind, count) in line.split(' ').filter_map(|word| word.split_once('=')) {
                    *self.counts.entry(kind.into()).or_default() += count.parse::<u64>().unwrap();
                }
            }
            Err(_) => self.failures.push(seed),
        }
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.counts.iter().try_for_each(|(kind, count)| writeln!(f, "{count:>10} {kind}"))?;
        write!(f, "{} seeds passed, and these failed: {:?}", self.passed, self.failures)
    }
}

pub fn search(seeds: Range<u64>) -> Summary {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let (threads, max_failures) = (setting("THREADS", cores), setting("MAX_FAILURES", 10));
    let counts =
        Tally::expected_kinds(seeds.clone().count()).into_iter().map(|kind| (kind, 0)).collect();
    let shared = Mutex::new((seeds, Summary { counts, ..Summary::default() }));
    let next_seed = || {
        let (seeds, summary) = &mut *shared.lock().unwrap();
        seeds.next().filter(|_| summary.failures.len() < max_failures)
    };
    let work = || {
        while let Some(seed) = next_seed() {
            let outcome = run_seed(seed);
            if let Err(reason) = &outcome {
                println!("\nFAILED seed {seed}: {reason:.900}");
            }
            shared.lock().unwrap().1.add(seed, outcome);
        }
    };
    std::thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
    shared.into_inner().unwrap().1
}

fn setting(name: &str, default: usize) -> usize {
    let parse = |text: String| text.parse().unwrap_or_else(|_| panic!("{name} must be a number"));
    std::env::var(name).map_or(default, parse)
}
