//! A load generator that checks every answer, for any Redis Cluster.
//!
//! [`bench`] and [`compare`] are the two subcommands. A program that wants load in the
//! background uses [`Load`].

mod figures;
mod options;
mod report;

pub use figures::{Fault, Figures, GIVE_UP_AFTER, Waits};
pub use options::{Options, WorkloadName};
pub use report::{Checks, Outage, REPORT_FORMAT, Report, Second};

/// The flags of `braidstream bench`.
#[derive(clap::Args, Debug)]
pub struct BenchArgs {
    #[command(flatten)]
    options: Options,
}

/// The flags of `braidstream compare`.
#[derive(clap::Args, Debug)]
pub struct CompareArgs {}

/// Runs `braidstream bench`. Fails on a wrong answer.
pub fn bench(args: BenchArgs) -> anyhow::Result<()> {
    Load::start(args.options, |second| println!("{second}"))?.finish()?.verdict()
}

/// Runs `braidstream compare`.
pub fn compare(_args: CompareArgs) -> anyhow::Result<()> {
    anyhow::bail!("not written yet")
}

/// A run in progress on its own threads.
pub struct Load {}

impl Load {
    /// Connects, and returns as the load begins. `on_second` is called after each second.
    pub fn start(
        _options: Options,
        _on_second: impl FnMut(&Second) + Send + 'static,
    ) -> anyhow::Result<Self> {
        let _ = (Waits::record, Checks::record_wrong);
        anyhow::bail!("not written yet")
    }

    /// Ends the load at the next whole second, before its duration is over.
    pub fn stop(&self) {}

    /// Waits for the load to end and for the read-back. [`Report::verdict`] says if it passed.
    pub fn finish(self) -> anyhow::Result<Report> {
        anyhow::bail!("not written yet")
    }
}
