//! A load generator that checks every answer, for any Redis Cluster.
//!
//! [`bench()`] and [`compare()`] are the two subcommands. A program that wants load in the
//! background uses [`Load`].

mod audience;
mod calendar;
pub mod client;
mod command;
mod compare;
mod connection;
mod figures;
mod gaps;
mod lag;
mod late;
mod ledger;
mod load;
mod options;
mod plan;
mod pool;
mod report;
mod worker;
mod workload;

pub use command::{BenchArgs, bench};
pub use compare::{CompareArgs, compare};
pub use figures::{Fault, Figures, GIVE_UP_AFTER, Waits};
pub use late::LATE_AFTER;
pub use load::Load;
pub use options::{Options, WorkloadName};
pub use report::{Checks, Outage, REPORT_FORMAT, Report, Second};
