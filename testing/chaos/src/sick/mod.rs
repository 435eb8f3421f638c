//! Times what a lasting fault costs clients under the load generator, one fresh cluster a trial.

mod outcome;
mod trial;

use std::sync::atomic::AtomicBool;

use anyhow::{Result, ensure};
use braidstream_bench::WorkloadName;
use braidstream_local::Scratch;
use clap::{ValueEnum, value_parser};

const PEAK_RATE: u64 = 700_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
enum Fault {
    /// No sync returns on one node
    HungSyncs,
    /// One disk takes 10 MiB/s at 700,000 writes/s, and less in proportion to --rate
    ThrottledDisk,
    /// One node's packets arrive 50 ms late
    LatePackets,
    /// One node runs for 20 ms in every 320
    Stutter,
    /// Every disk is throttled, so nothing may move
    ThrottledDisks,
    /// The load runs flat out, so nothing may move
    Overload,
}

#[derive(clap::Args)]
pub struct SickArgs {
    fault: Fault,

    /// Every other one hits the Raft leader
    #[arg(long, default_value_t = 10, value_parser = value_parser!(u32).range(1..=1000))]
    trials: u32,

    /// How long the fault lasts
    #[arg(long, default_value_t = 10, value_parser = value_parser!(u32).range(4..=3600))]
    seconds: u32,

    /// Lift the fault for every other 5 s
    #[arg(long)]
    intermittent: bool,

    /// Writes a second
    #[arg(long, default_value_t = PEAK_RATE, value_parser = value_parser!(u64).range(1000..=10_000_000))]
    rate: u64,

    #[arg(long, value_enum, default_value = "on-sale")]
    workload: WorkloadName,

    #[arg(long, default_value_t = 8, value_parser = value_parser!(u32).range(3..=16))]
    nodes: u32,

    #[arg(long, default_value_t = braidstream_config::DEFAULT_PARTITIONS)]
    partitions: u32,

    #[command(flatten)]
    scratch: Scratch,

    /// Keep the logs and data of trials that miss a limit
    #[arg(long)]
    keep: bool,
}

/// Prints each trial, and fails if any misses a limit.
pub fn run_sick(args: SickArgs, interrupted: &AtomicBool) -> Result<()> {
    let (mut failed, mut longest_gap_ms, mut slowest_recovery) = (0, 0.0_f64, 0);
    for number in 0..args.trials {
        let (mut folder, plan) =
            args.scratch.plan("braidstream-sick-", args.nodes, args.partitions)?;
        let outcome = trial::run(&args, number, plan, interrupted)?;
        anstream::println!("trial {}: {outcome}", number + 1);
        let misses = outcome.misses();
        misses.iter().for_each(|miss| anstream::println!("  MISSED: {miss}"));
        if args.keep && !misses.is_empty() {
            folder.disable_cleanup(true);
            anstream::println!("  kept in {}", folder.path().display());
        }
        failed += u32::from(!misses.is_empty());
        longest_gap_ms = longest_gap_ms.max(outcome.longest_gap_ms());
        slowest_recovery = slowest_recovery.max(outcome.last_slow_second());
    }
    anstream::println!(
        "worst of {}: a gap of {longest_gap_ms:.0} ms, and p99 over its limit until {slowest_recovery} s",
        args.trials
    );
    ensure!(failed == 0, "{failed} of {} trials missed a limit", args.trials);
    Ok(())
}
