//! Runs the real control plane, openraft included, on a simulated network and disk.
//!
//! [`run`] needs a runtime with one thread and a paused clock. It draws from the thread's random
//! numbers, as tokio and the control plane do, so a run repeats if those do. `tests/seeds` sees to
//! both. A broken promise is a panic.

mod copies;
mod dice;
mod disasters;
mod disk;
mod faults;
mod five_copies;
mod history;
mod maps;
mod names;
mod network;
mod process;
mod recover;
mod regions;
mod restarts;
mod settle;
mod snapshots;
mod story;
mod tally;
mod wiretap;
mod workload;
mod world;

pub use five_copies::{FIRST_FIVE_COPY_SEED, FIRST_SLOW_DISK_SEED};
pub use regions::FIRST_REGION_SEED;
pub use snapshots::FIRST_SNAPSHOT_SEED;
pub use story::run;
pub use tally::{Event, Tally};
