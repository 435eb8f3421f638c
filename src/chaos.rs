//! `braidstream chaos`: its steps, alone or together.

use std::path::PathBuf;

use anyhow::Result;
use braidstream_chaos::{FaultArgs, RecordArgs, SickArgs, TrialArgs};

use crate::target::Target;
use crate::terminal::interrupt_flag;

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Args {
    #[command(subcommand)]
    step: Option<Step>,

    #[command(flatten)]
    faults: FaultArgs,
}

#[derive(clap::Subcommand)]
enum Step {
    /// Record a history of a running test cluster, while something else breaks it
    Record {
        #[command(flatten)]
        args: RecordArgs,
        #[command(flatten)]
        target: Target,
    },
    /// Check a recorded history
    Check { history: PathBuf },
    /// Time a local cluster's recovery from kills, silent failures and restarts
    Trials(TrialArgs),
    /// Time what a node that is alive but unwell costs clients, under the load generator
    Sick(SickArgs),
}

impl Args {
    pub fn times_load(&self) -> bool {
        matches!(self.step, Some(Step::Sick(_)))
    }
}

pub fn run(args: Args) -> Result<()> {
    match args.step {
        None => braidstream_chaos::run_faults(args.faults, interrupt_flag()?),
        Some(Step::Record { args, target }) => braidstream_chaos::record(
            args,
            &target.admin()?,
            target.password()?,
            &*interrupt_flag()?,
        ),
        Some(Step::Check { history }) => braidstream_chaos::check_file(&history),
        Some(Step::Sick(args)) => braidstream_chaos::run_sick(args, &*interrupt_flag()?),
        Some(Step::Trials(args)) => braidstream_chaos::run_trials(args, interrupt_flag()?),
    }
}
