//! The `compare` subcommand: the same load on fresh clusters of each contender, in turn.

mod braidstream;
mod cores;
mod plot;
mod results;
mod search;
mod servers;
mod trial;
mod valkey;

use std::fs;
use std::path::PathBuf;

use anstream::println;
use anyhow::{Context, Result, ensure};
use clap::{Args, ValueEnum, value_parser};
use serde::Serialize;

use self::results::Results;
use self::search::Search;
use self::trial::Trial;
use crate::command::Interrupt;
use crate::options::WorkloadName;

const TIMELINE_RATE: u64 = 700_000;
/// Stands for the rate of a run that has none.
const FLAT_OUT: u64 = 0;
const MIN_TIMELINE_SECONDS: u32 = 12;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum, Serialize)]
#[serde(rename_all = "lowercase")]
enum Contender {
    Braidstream,
    /// The program given with --baseline
    Baseline,
    Valkey,
}

/// The flags of `braidstream compare`.
#[derive(Args, Debug)]
#[command(args_override_self = true)]
pub struct CompareArgs {
    /// The traffic to send
    #[arg(long, value_enum, default_value = "on-sale", ignore_case = true)]
    workload: WorkloadName,

    /// Writes a second to try [default: search for the highest that meets --p99-ms]
    #[arg(long, value_delimiter = ',', value_parser = value_parser!(u64).range(1..=100_000_000))]
    rates: Vec<u64>,

    /// Rates for Valkey, in place of --rates
    #[arg(long, value_delimiter = ',', value_parser = value_parser!(u64).range(1..=100_000_000))]
    valkey_rates: Vec<u64>,

    /// Offer no rate, but keep as many requests in flight as `bench` does
    #[arg(long, conflicts_with_all = ["rates", "valkey_rates", "timeline"])]
    flat_out: bool,

    /// Confine each contender's nodes to this many cores in all, and the load to the others
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..))]
    server_cores: Option<u16>,

    /// The p99 that a rate must stay within
    #[arg(long, default_value_t = 20, value_parser = value_parser!(u32).range(1..=5_000))]
    p99_ms: u32,

    /// During each run, move 300 partitions, kill a node and restart it [default rate: 700000]
    #[arg(long)]
    timeline: bool,

    /// How often to repeat every rate, or the whole search
    #[arg(long, default_value_t = 3, value_parser = value_parser!(u32).range(1..=100))]
    repeats: u32,

    /// Measured seconds in each run
    #[arg(long, default_value_t = 60, value_parser = value_parser!(u32).range(1..=86_400))]
    duration: u32,

    /// Seconds of load before the measured ones. The jump workload has none
    #[arg(long, default_value_t = 2, value_parser = value_parser!(u32).range(..=3_600))]
    warmup: u32,

    /// Percentage of the keys to read back after each run
    #[arg(long, value_name = "PERCENT", default_value_t = 10)]
    #[arg(value_parser = value_parser!(u32).range(..=100))]
    read_back: u32,

    /// Who runs [default: braidstream, valkey, and baseline if it is given]
    #[arg(long, value_enum, value_delimiter = ',', ignore_case = true)]
    contenders: Vec<Contender>,

    /// Another `braidstream` program to measure, such as an older version
    #[arg(long, value_name = "PROGRAM")]
    baseline: Option<PathBuf>,

    /// Valkey 9.1 or later
    #[arg(long, value_name = "PROGRAM", default_value = "valkey-server")]
    valkey_server: PathBuf,

    /// A line to add to Valkey's config, such as "io-threads 2". May be repeated
    #[arg(long, value_name = "LINE")]
    valkey_config: Vec<String>,

    /// Connections to each node [default: as `bench`]
    #[arg(long, value_parser = value_parser!(u32).range(1..=10_000))]
    connections: Option<u32>,

    /// Most requests in flight on one connection [default: as `bench`]
    #[arg(long, value_parser = value_parser!(u32).range(1..=65_536))]
    pipeline: Option<u32>,

    /// Connections to each Valkey node, in place of --connections [default: as `bench --waitaof`]
    #[arg(long, value_parser = value_parser!(u32).range(1..=10_000))]
    valkey_connections: Option<u32>,

    /// Least microseconds between sends to Valkey [default: as `bench`]
    #[arg(long, value_parser = value_parser!(u32).range(..=100_000))]
    valkey_pace_us: Option<u32>,

    /// Where the clusters keep their data, which is deleted after each run. Use a real disk
    #[arg(long, default_value = ".")]
    dir: PathBuf,

    /// The first of 1,000 ports to use [default: a free block]
    #[arg(long)]
    base_port: Option<u16>,

    /// The folder for the JSON and the plot
    #[arg(long, default_value = "comparison")]
    out: PathBuf,
}

impl CompareArgs {
    fn contenders(&self) -> Vec<Contender> {
        let wanted = |contender: &Contender| match self.contenders.is_empty() {
            true => *contender != Contender::Baseline || self.baseline.is_some(),
            false => self.contenders.contains(contender),
        };
        Contender::value_variants().iter().copied().filter(wanted).collect()
    }

    fn program(&self, contender: Contender) -> Result<PathBuf> {
        match contender {
            Contender::Braidstream => Ok(std::env::current_exe()?),
            Contender::Baseline => self.baseline.clone().context("name a program with --baseline"),
            Contender::Valkey => Ok(self.valkey_server.clone()),
        }
    }

    /// Empty if the rates are to be searched for.
    fn rates(&self, contender: Contender) -> Vec<u64> {
        match self.workload {
            _ if self.flat_out => vec![FLAT_OUT],
            _ if contender == Contender::Valkey && !self.valkey_rates.is_empty() => {
                self.valkey_rates.clone()
            }
            _ if !self.rates.is_empty() => self.rates.clone(),
            WorkloadName::Idle => vec![crate::plan::IDLE_RATE],
            _ if self.timeline => vec![TIMELINE_RATE],
            _ => Vec::new(),
        }
    }
}

/// Runs `braidstream compare`. Fails if Braidstream gives a wrong answer.
pub fn compare(args: CompareArgs) -> Result<()> {
    let long_enough = !args.timeline || args.duration >= MIN_TIMELINE_SECONDS;
    ensure!(long_enough, "--timeline needs a --duration of at least {MIN_TIMELINE_SECONDS}");
    let contenders = args.contenders();
    let mut results = Results::new(&args);
    for &contender in &contenders {
        results.versions.insert(contender, servers::version(&args.program(contender)?)?);
    }
    for folder in [&args.dir, &args.out] {
        fs::create_dir_all(folder)
            .with_context(|| format!("cannot create {}", folder.display()))?;
    }
    let cores = args.server_cores.map(|count| cores::give_up(count.into())).transpose()?;
    let interrupt = Interrupt::watch()?;

    for repeat in 0..args.repeats {
        let begin = |&contender: &Contender| {
            (contender, Search::new(args.rates(contender), results.best(contender).last().copied()))
        };
        let mut searches: Vec<_> = contenders.iter().map(begin).collect();
        while searches.iter().any(|(_, search)| search.next_rate().is_some()) {
            for (contender, search) in &mut searches {
                let Some(rate) = search.next_rate() else { continue };
                let trial = Trial { args: &args, contender: *contender, cores, rate, repeat };
                let run = trial.run(&interrupt)?;
                println!("{run}");
                search.record(run.met_bound);
                results.runs.push(run);
                results.save(&args.out)?;
            }
        }
    }
    println!("\n{results}The JSON and the plot are in {}", args.out.display());
    results.verdict()
}
