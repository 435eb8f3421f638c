//! Runs whole clusters of the production node, store and controller on a fake network, disk and
//! clock, and checks the promises after every step. See docs/testing.md.
//!
//! A seed picks a `shape` and drives a `world`. `turn`, `shards`, `disk`, `network` and `control` stand in
//! for a node's threads and for Raft. `faults`, `aimed`, `clock_faults`, `sickness` and `clients` act on them,
//! `check` judges what happens, and `healing` and `calm` end the run. A `scenario` drives the same
//! world by a script.

/// Prints a line of the trace, if one was asked for.
macro_rules! trace {
    ($world:expr, $($line:tt)*) => {
        if $world.is_traced {
            println!("{:>7} {}", $world.now, format_args!($($line)*));
        }
    };
}

mod aimed;
mod calm;
mod check;
mod clients;
mod clock_faults;
mod clocks;
mod control;
mod coverage;
mod dice;
mod disk;
mod faults;
mod gateway;
mod hardware;
mod healing;
mod machine;
mod memory;
mod network;
mod restarts;
mod scenario;
mod search;
mod shape;
mod shards;
mod sickness;
mod sites;
mod split;
mod table;
mod tamper;
mod turn;
mod world;

pub use coverage::Coverage;
pub use faults::Fault;
pub use hardware::{Handicap, Rates};
pub use scenario::{Load, Outcome, Scenario, Traffic};
pub use search::{Summary, current_seed, search};
pub use shape::FREEZE_SEEDS;

/// What a seed that broke no promise reached.
#[derive(Debug, PartialEq, Eq)]
pub struct Run {
    pub coverage: Coverage,
    /// Sums up every frame and reply, with its time.
    pub fingerprint: u64,
}

/// Runs one seed, printing every step if `is_traced`. An error says which promise was broken.
pub fn run(seed: u64, is_traced: bool) -> anyhow::Result<Run> {
    let mut dice = dice::Dice::new(seed);
    let shape = shape::Shape::draw(seed, &mut dice);
    match shape.has_durable_tables {
        true => finish(world::World::<true>::new(dice, shape, is_traced), seed),
        false => finish(world::World::<false>::new(dice, shape, is_traced), seed),
    }
}

fn finish<const DURABLE: bool>(mut world: world::World<DURABLE>, seed: u64) -> anyhow::Result<Run> {
    match world.run() {
        Ok(()) => Ok(Run { coverage: world.coverage, fingerprint: world.fingerprint }),
        Err(error) => Err(error.context(format!("seed {seed} at {} ms", world.now))),
    }
}
