//! Records clients' histories under faults, and checks them.
//!
//! Three steps that share only the [`history`] file: `record` sends load to any cluster, `nemesis`
//! breaks a local one in the [`lab`], and [`check`] judges the file.

mod check;
mod command;
pub mod edits;
mod gateways;
pub mod history;
pub mod lab;
mod memory;
mod nemesis;
mod record;
mod sick;

pub use check::{Findings, Promise, check};
pub use command::{FaultArgs, RecordArgs, TrialArgs, check_file, record, run_faults, run_trials};
pub use gateways::{Tally, count_through};
pub use memory::await_idle_size;
pub use sick::{SickArgs, run_sick};
