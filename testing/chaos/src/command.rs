//! The `chaos` commands.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anstream::{eprintln, print, println};
use anyhow::{Context, Result, ensure};
use braidstream_cluster::COPIES;
use braidstream_config::ByteSize;
use braidstream_local::{Plan, Scratch};
use braidstream_runtime::admin::Admin;
use clap::{ValueEnum, value_parser};

use crate::edits::edit_through;
use crate::gateways::{Gateways, THREADS, Tally, churn, use_gateways};
use crate::history::Writer;
use crate::lab::Lab;
use crate::memory::{TIME_TO_IDLE, await_idle_size, documented_bounds, watch_peaks};
use crate::nemesis::{Cuts, Kind, Nemesis};
use crate::record::{DeathLog, Load};

/// Over half of the requests change something.
const FULL_RATE: u64 = 240_000;
const RATE_PER_CORE: u64 = 12_500;

#[derive(clap::Args)]
struct LoadArgs {
    /// Requests a second [default: 12,500 for each core, up to 240,000]
    #[arg(long, value_parser = value_parser!(u64).range(100..=10_000_000))]
    rate: Option<u64>,

    /// Decides the requests and the faults [default: random]
    #[arg(long)]
    seed: Option<u64>,
}

#[derive(clap::Args)]
struct LabArgs {
    #[command(flatten)]
    load: LoadArgs,

    #[arg(long, default_value_t = 8, value_parser = value_parser!(u32).range(3..=16))]
    nodes: u32,

    #[arg(long, default_value_t = braidstream_config::DEFAULT_PARTITIONS)]
    partitions: u32,

    /// The copies of each partition: 3 or 5 [default: 3; a run of faults with no --seed draws it]
    #[arg(long, value_name = "N")]
    copies: Option<usize>,
    /// Each node's memory_limit [default: its share of the machine]
    #[arg(long, value_name = "SIZE")]
    memory_limit: Option<ByteSize>,

    /// Sell this much of other seats first, and keep reading them back
    #[arg(long, value_name = "SIZE", default_value = "0")]
    sold: ByteSize,

    /// Also check counters, hashes, WATCH, blocking reads and cached reads through two gateways, and
    /// stop and pause those. In trials they keep running, and their clients may see no error
    #[arg(long)]
    gateway: bool,

    /// Also start and kill so many gateways in turn, which write to every partition and get large
    /// replies. At the end delete every key, and check that the nodes return to their idle size
    #[arg(long, value_name = "N", default_value_t = 0)]
    gateway_starts: usize,

    /// Also edit a user and a library, and check the edits, logins, calls and messages for one order
    #[arg(long)]
    edits: bool,

    #[command(flatten)]
    scratch: Scratch,

    /// Keep the history, logs and data even if the run passes
    #[arg(long)]
    keep: bool,
}

#[derive(clap::Args)]
pub struct FaultArgs {
    #[command(flatten)]
    lab: LabArgs,

    /// How many faults to inject, at least
    #[arg(long, default_value_t = 30)]
    faults: usize,

    /// Inject only these kinds, and the kills that set the scene [default: all]
    #[arg(long, value_delimiter = ',')]
    kinds: Vec<Kind>,

    /// What a cut does to the bytes that are sent into it
    #[arg(long, default_value = "both")]
    cuts: Cuts,
}

#[derive(clap::Args)]
pub struct TrialArgs {
    #[command(flatten)]
    lab: LabArgs,

    /// How many kills, and how many silent failures
    #[arg(long, default_value_t = 20)]
    count: usize,

    /// Kill every pair of nodes instead, and then freeze every pair. That takes five copies
    #[arg(long, conflicts_with_all = ["count", "copies"])]
    pairs: bool,
}

#[derive(clap::Args)]
pub struct RecordArgs {
    /// The history file to create
    history: PathBuf,

    /// How long to send load, unless Ctrl-C ends it earlier. The faults must end by then
    #[arg(long, default_value_t = 60, value_parser = value_parser!(u64).range(1..=36_000))]
    seconds: u64,

    /// A file to which you append a node's client address, as a line, after each kill or power cut
    /// and before the restart
    #[arg(long, value_name = "FILE")]
    deaths: Option<PathBuf>,

    #[command(flatten)]
    load: LoadArgs,
}

impl LoadArgs {
    fn load(&self, password: Option<String>, has_all_faults: bool) -> Load {
        let fitting = FULL_RATE.min(RATE_PER_CORE * braidstream_config::cores() as u64);
        let (rate, seed) = (self.rate.unwrap_or(fitting), self.seed.unwrap_or_else(rand::random));
        eprintln!("seed {seed}, {rate} requests/s");
        Load { password, rate, seed, has_all_faults, sold_bytes: 0 }
    }
}

/// Records a history of a cluster whose faults come from outside.
pub fn record(
    args: RecordArgs,
    admin: &Admin,
    password: Option<String>,
    interrupted: &AtomicBool,
) -> Result<()> {
    admin.status()?;
    let death_log = args.deaths.as_deref().map(DeathLog::open).transpose()?;
    let history = Arc::new(Writer::create(&args.history)?);
    crate::record::record(admin, args.load.load(password, false), history, death_log, || {
        let started = Instant::now();
        while started.elapsed().as_secs() < args.seconds && !interrupted.load(Ordering::Relaxed) {
            std::thread::sleep(Duration::from_millis(50));
        }
        Ok(())
    })?;
    eprintln!("recorded; now run: braidstream chaos check {}", args.history.display());
    Ok(())
}

/// Prints what a history shows, and fails if it breaks a promise.
pub fn check_file(path: &Path) -> Result<()> {
    let findings = crate::check(path)?;
    print!("{findings}");
    ensure!(findings.violations.is_empty(), "the history in {} does not pass", path.display());
    println!("passed: no violation");
    Ok(())
}

/// Starts a local cluster, injects faults under load, and checks the history.
pub fn run_faults(args: FaultArgs, interrupted: Arc<AtomicBool>) -> Result<()> {
    let kinds = if args.kinds.is_empty() { Kind::value_variants() } else { &args.kinds };
    // A given seed always means the same run.
    let has_five = args.lab.load.seed.is_none() && args.lab.nodes >= 5 && rand::random();
    in_lab(
        &args.lab,
        (if has_five { 5 } else { COPIES }, Faults::Overlapping),
        interrupted,
        |nemesis| {
            nemesis.cuts = args.cuts;
            nemesis.run_faults(kinds, args.faults)
        },
    )
}

/// Starts a local cluster, times its recoveries under load, and checks the history.
pub fn run_trials(args: TrialArgs, interrupted: Arc<AtomicBool>) -> Result<()> {
    if args.pairs {
        ensure!(args.lab.nodes >= 5, "--pairs needs five copies, and so at least five nodes");
        return in_lab(&args.lab, (5, Faults::OneAtATime), interrupted, Nemesis::run_pair_trials);
    }
    in_lab(&args.lab, (COPIES, Faults::OneAtATime), interrupted, |nemesis| {
        nemesis.run_trials(args.count)
    })
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Faults {
    OneAtATime,
    Overlapping,
}

fn behind_gateways(
    gateways: Gateways,
    (faults, seed): (Faults, u64),
    meanwhile: impl FnOnce() -> Result<()>,
) -> Result<()> {
    let may_fail = faults == Faults::Overlapping;
    let (tally, outcome) = use_gateways(gateways, may_fail.then_some(seed), meanwhile)?;
    let text = format!("through the gateways: {tally}");
    eprintln!("{text}");
    let errors = tally.refused + tally.ambiguous;
    let has_worked = tally.watched_sales.min(tally.jobs).min(tally.invalidations) > 0;
    outcome?;
    ensure!(has_worked && tally.replies > errors && (errors == 0 || may_fail), text);
    Ok(())
}

/// It lasts until both have ended.
fn beside_churn(
    args: &LabArgs,
    start_gateways: impl FnOnce(&'static str) -> Result<Gateways>,
    meanwhile: impl FnOnce() -> Result<()>,
) -> Result<()> {
    let (starts @ 1.., partitions) = (args.gateway_starts, args.partitions as usize) else {
        return meanwhile();
    };
    let gateways = start_gateways("churn")?;
    std::thread::scope(|scope| {
        let churner = scope.spawn(move || churn(gateways, starts, partitions));
        meanwhile()?;
        let Tally { replies, refused, ambiguous, .. } =
            churner.join().expect("it does not panic")?;
        let text = format!(
            "through {starts} gateways in turn: {replies} replies, {refused} refused, {ambiguous} ambiguous"
        );
        eprintln!("{text}");
        ensure!(replies > 2 * (refused + ambiguous), text);
        Ok(())
    })
}

fn empty_and_await_idle_size(admin: &Admin) -> Result<()> {
    braidstream_seats::bulk::flush(admin)?;
    let took = await_idle_size(admin, TIME_TO_IDLE)?;
    eprintln!("the nodes had their idle size {} s after a flush", took.as_secs());
    Ok(())
}

fn in_lab(
    args: &LabArgs,
    (default_copies, faults): (usize, Faults),
    interrupted: Arc<AtomicBool>,
    script: impl FnOnce(&mut Nemesis) -> Result<()>,
) -> Result<()> {
    let (mut folder, plan) =
        args.scratch.plan("braidstream-chaos-", args.nodes, args.partitions)?;
    let copies = args.copies.unwrap_or(default_copies);
    let plan = Plan { copies: Some(copies), ..plan };
    let (path, load) = (folder.path().join("history"), args.load.load(None, true));
    let history = Arc::new(Writer::create(&path)?);
    let (mut lab, load) = (Lab::open(plan)?, Load { sold_bytes: args.sold.as_u64(), ..load });
    for node in lab.cluster.ids() {
        lab.cluster
            .edit_config(node, |it| it.memory_limit = args.memory_limit.or(it.memory_limit))?;
    }
    let mut nemesis =
        Nemesis::start(lab, load.seed, Arc::clone(&history), Arc::clone(&interrupted))?;
    eprintln!(
        "{} nodes with {copies} copies are running in {}",
        args.nodes,
        folder.path().display()
    );
    let (seed, admin) = (load.seed, nemesis.lab.cluster.admin());
    let binary = nemesis.lab.binary().to_owned();
    let memory_limit = nemesis.lab.cluster.config(0).memory_limit.context("a lab sets it")?;
    let start_gateways = |name| {
        let folder = folder.path().join(name);
        std::fs::create_dir(&folder)?;
        Gateways::start(&binary, &folder, admin.clone())
    };
    let cluster = &nemesis.lab.cluster;
    let nodes = Vec::from_iter(cluster.ids().into_iter().map(|id| cluster.client_address(id)));
    let break_things = || {
        let run = |gateways: &[String]| {
            if !args.edits {
                return script(&mut nemesis);
            }
            let (summary, outcome) =
                edit_through((&nodes, gateways), seed, |_| script(&mut nemesis))?;
            eprintln!("in one order: {summary}");
            outcome
        };
        let outcome = beside_churn(args, start_gateways, || match args.gateway {
            true => start_gateways("gateways").and_then(|it| {
                let addresses = it.addresses();
                behind_gateways(it, (faults, seed), || run(&addresses))
            }),
            false => run(&[]),
        });
        nemesis.read_logs().and(outcome)
    };
    let (peaks, recorded) = watch_peaks(&documented_bounds(memory_limit.as_u64(), THREADS), || {
        crate::record::record(&admin, load, history, None, break_things)
    });
    recorded?;
    let memory = peaks.map(|text| eprintln!("{text}")).and_then(|()| match args.gateway_starts {
        _ if interrupted.load(Ordering::Relaxed) => Ok(()),
        0 => Ok(()),
        _ => empty_and_await_idle_size(&admin),
    });
    drop(nemesis);
    ensure!(!interrupted.load(Ordering::Relaxed), "interrupted");
    let verdict = memory.and(check_file(&path));
    folder.disable_cleanup(args.keep || verdict.is_err());
    verdict
}
