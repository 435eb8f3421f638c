//! `braidstream demo`: the main job, from an empty folder to a checked report.

mod report;

use std::cell::RefCell;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use braidstream_bench::{Load, Options};
use braidstream_cluster::Rebalance;
use braidstream_config::{cores, default_memory_limit};
use braidstream_local::{Cluster, Scratch};
use braidstream_runtime::admin::ClusterStatus;

use self::report::{Crash, Moves, Outcome, Relief};
use crate::terminal::{interrupt_flag, print};

const NODES: u32 = 8;
const PARTITIONS: u32 = 4096;
const LINKS: usize = 28;
const MOVED_PARTITIONS: usize = 300;

/// The customer's peak, in writes a second.
const PEAK_RATE: u64 = 700_000;
/// What the demo's data takes on all the nodes together, for each write a second.
const BYTES_PER_RATE: u64 = 20_000;

const IDLE_SAMPLE_TIME: Duration = Duration::from_millis(500);
const STEADY_TIME: Duration = Duration::from_secs(5);
/// Nodes that are further behind the load than this have no room left for a rebalance.
const MOST_BACKLOG: Duration = Duration::from_millis(30);
/// Keeps the events in different seconds of the timeline.
const BREATHER: Duration = Duration::from_secs(2);
const DOWNTIME: Duration = Duration::from_secs(3);
/// The longest that any one step may take.
const STEP_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(clap::Args)]
pub struct Args {
    /// On-sale writes a second [default: what this machine's idle cores and memory suit]
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..=100_000_000))]
    rate: Option<u64>,

    #[command(flatten)]
    scratch: Scratch,

    /// Keep the nodes' logs and data
    #[arg(long)]
    keep: bool,
}

struct Demo {
    cluster: Cluster,
    interrupted: Arc<AtomicBool>,
}

pub fn run(args: Args) -> Result<()> {
    let interrupted = interrupt_flag()?;
    let (mut dir, plan) = args.scratch.plan("braidstream-demo-", NODES, PARTITIONS)?;
    dir.disable_cleanup(args.keep);
    print(&format!("starting {NODES} nodes in {}", dir.path().display()))?;
    let cluster = Cluster::open(plan)?;
    let rate = match args.rate {
        Some(rate) => rate,
        None => default_rate(idle_cores()?, default_memory_limit()),
    };
    let least_rate = args.rate.unwrap_or(rate.div_ceil(10));
    let outcome = Demo { cluster, interrupted }.perform(rate, least_rate)?;
    outcome.print()?;
    outcome.verdict()
}

/// The cores that other programs leave free. A load that counted on the rest would overload the
/// nodes, and their moves would then wait for as long as it lasted.
fn idle_cores() -> Result<u64> {
    let idle_seconds = || -> Result<f64> {
        let uptime = std::fs::read_to_string("/proc/uptime").context("cannot read /proc/uptime")?;
        Ok(uptime.split_whitespace().nth(1).context("/proc/uptime has no idle time")?.parse()?)
    };
    let (before, started) = (idle_seconds()?, Instant::now());
    std::thread::sleep(IDLE_SAMPLE_TIME);
    let idle = (idle_seconds()? - before) / started.elapsed().as_secs_f64();
    Ok((idle.round() as u64).clamp(1, cores() as u64))
}

/// Eight nodes and the load lose much to switching until each has a core or two of its own.
fn default_rate(cores: u64, memory_bytes: u64) -> u64 {
    let per_core = if cores >= 16 { 20_000 } else { 5_000 };
    (cores * per_core).min(memory_bytes / BYTES_PER_RATE).clamp(1, PEAK_RATE)
}

impl Demo {
    fn perform(mut self, rate: u64, least_rate: u64) -> Result<Outcome> {
        self.cluster.start_all()?;
        let start = self.wait_until("the start", ClusterStatus::is_settled)?;

        let (load, clock) = self.start_on_sale(rate, least_rate)?;
        let moves = self.move_partitions(clock)?;
        self.pause(BREATHER)?;
        let crash = self.crash_and_restart()?;
        self.pause(BREATHER)?;

        load.stop();
        let load = load.finish()?;
        let end = self.wait_until("the end", |status| status.healthy)?;
        let verification = self.cluster.admin().verify(|_, _| {})?;
        self.cluster.check_running()?;
        Ok(Outcome { start, moves, crash, load, end, verification })
    }

    /// Returns a load that has run steadily, and when it began. Idle cores do not show a slow disk
    /// or host, so a rate that the nodes cannot keep up with is halved, down to `least_rate`.
    fn start_on_sale(&mut self, rate: u64, least_rate: u64) -> Result<(Load, Instant)> {
        print(&format!("running an on-sale at {rate} writes/s"))?;
        let options = Options {
            node: self.cluster.client_address(0),
            password: None,
            rate: Some(rate),
            duration: 3600,
            ..Options::default()
        };
        let (report_backlog, backlogs) = mpsc::channel();
        let load = Load::start(options, move |second| {
            report_backlog.send(second.backlog).ok();
            drop(print(&second.to_string()));
        })?;
        let began = Instant::now();
        self.pause(STEADY_TIME)?;
        let backlog = backlogs.try_iter().last().unwrap_or(u64::MAX);
        if backlog as f64 <= rate as f64 * MOST_BACKLOG.as_secs_f64() || rate / 2 < least_rate {
            return Ok((load, began));
        }
        print("this machine cannot keep up with that rate")?;
        load.stop();
        load.finish()?.verdict()?;
        self.wait_until("the start", ClusterStatus::is_settled)?;
        self.start_on_sale(rate / 2, least_rate)
    }

    fn move_partitions(&mut self, clock: Instant) -> Result<Moves> {
        print(&format!("moving {MOVED_PARTITIONS} partitions"))?;
        let admin = self.cluster.admin();
        let before = admin.status_with_partitions()?;
        let began = clock.elapsed();
        let plan = admin.rebalance(Rebalance::Shuffle(MOVED_PARTITIONS), false)?;
        let relief = RefCell::new(Relief::under_way(&before.map));
        self.wait_until("the rebalance", |status| {
            relief.borrow_mut().note(&status.map);
            status.map.plan_id() > before.map.plan_id() && status.is_settled()
        })?;
        let during = began..clock.elapsed();
        let after = admin.status_with_partitions()?;
        relief.borrow_mut().note(&after.map);
        Ok(Moves { plan, before, after, relief: relief.into_inner(), during })
    }

    fn crash_and_restart(&mut self) -> Result<Crash> {
        let node = rand::random_range(0..NODES);
        let was_leader = self.cluster.admin().status()?.raft_leader == Some(node);
        print(&format!("killing node {node}"))?;
        self.cluster.kill(node)?;
        self.pause(DOWNTIME)?;
        self.wait_until("the failover", |status| {
            status.map.partitions().all(|(_, entry)| entry.active().is_some_and(|id| id != node))
        })?;

        print(&format!("restarting node {node}"))?;
        let restarted = Instant::now();
        self.cluster.start(node)?;
        let status = self.wait_until("the restart", |status| status.healthy)?;
        let catch_up_time = restarted.elapsed();
        let counters = status.node(node).map(|node| &node.counters);
        let catch_up_bytes = counters.map_or(0, |counters| counters.catch_up_bytes_received);
        self.wait_until("the actives' return", ClusterStatus::is_settled)?;
        let address = self.cluster.client_address(node);
        Ok(Crash { node, address, was_leader, catch_up_time, catch_up_bytes })
    }

    fn wait_until(
        &mut self,
        step: &str,
        wanted: impl Fn(&ClusterStatus) -> bool,
    ) -> Result<ClusterStatus> {
        let interrupted = || self.interrupted.load(Ordering::Relaxed);
        let status =
            self.cluster.wait_until(STEP_TIMEOUT, |status| interrupted() || wanted(status));
        ensure!(!interrupted(), "interrupted");
        status.with_context(|| format!("during {step}"))
    }

    fn pause(&mut self, time: Duration) -> Result<()> {
        let started = Instant::now();
        while started.elapsed() < time {
            ensure!(!self.interrupted.load(Ordering::Relaxed), "interrupted");
            self.cluster.check_running()?;
            std::thread::sleep(POLL_INTERVAL);
        }
        Ok(())
    }
}
