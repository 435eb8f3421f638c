//! A load generator that checks every answer, for any Redis Cluster.
//!
//! [`bench()`] and [`compare()`] are the two subcommands. A program that wants load in the
//! background uses [`Load`].

mod client;
mod command;
mod connection;
mod figures;
mod lag;
mod ledger;
mod load;
mod options;
mod plan;
mod pool;
mod report;
mod slot_map;
mod worker;
mod workload;

pub use command::{BenchArgs, bench};
pub use figures::{Fault, Figures, GIVE_UP_AFTER, Waits};
pub use load::Load;
pub use options::{Options, WorkloadName};
pub use report::{Checks, Outage, REPORT_FORMAT, Report, Second};

/// The flags of `braidstream compare`.
#[derive(clap::Args, Debug)]
pub struct CompareArgs {}

/// Runs `braidstream compare`.
pub fn compare(_args: CompareArgs) -> anyhow::Result<()> {
    anyhow::bail!("not written yet")
}
