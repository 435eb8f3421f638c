//! Sends contended load to a cluster, and writes down every request and reply.

mod archive;
mod charts;
mod death_log;
mod final_reads;
mod keys;
mod listener;
mod probe;
mod queues;
mod routes;
mod scanner;
mod section;
mod witness;
mod worker;

use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::sync::{Arc, Mutex};
use std::thread::{Scope, ScopedJoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use braidstream_bench::client::Client;
use braidstream_runtime::admin::{Admin, ClusterStatus};
use braidstream_seats::resp::Value;

use crate::history::{FIRST_CHART, Node, Note, Traffic, Writer};
pub use death_log::DeathLog;
use death_log::LoggedDeaths;
use keys::Keys;
use listener::Refusals;
use probe::PROBE_INTERVAL;
use routes::Routes;
use worker::Worker;

/// For a cluster to become healthy once nothing is broken.
pub const HEALING_TIME: Duration = Duration::from_secs(60);
const RATE_PER_THREAD: u64 = 50_000;
const MAX_THREADS: u64 = 16;
/// The charts' requests come on top of the load's rate.
const CHART_SHARE: f64 = 1.0 / 6.0;
/// The checker keeps what subscribers heard of them in memory.
const MAX_CHART_RATE: f64 = 6_700.0;

pub struct Load {
    pub password: Option<String>,
    /// Requests a second.
    pub rate: u64,
    pub seed: u64,
    /// Whether every fault will be noted in the history. Such a cluster has no other clients either.
    pub has_all_faults: bool,
    /// Of seats to sell before it begins, and to read back throughout.
    pub sold_bytes: u64,
}

struct Run {
    history: Arc<Writer>,
    password: Option<String>,
    keys: Keys,
    routes: Routes,
    first_members: Vec<u32>,
    refusals: Mutex<Refusals>,
    logged_deaths: LoggedDeaths,
    connections: AtomicU32,
    is_load_stopped: AtomicBool,
    is_over: AtomicBool,
}

/// Records for as long as `meanwhile` runs, and then records the cluster's final state. What goes
/// wrong once the load has begun is noted in the history.
pub fn record(
    admin: &Admin,
    load: Load,
    history: Arc<Writer>,
    death_log: Option<DeathLog>,
    meanwhile: impl FnOnce() -> Result<()>,
) -> Result<()> {
    let run = &Run::new(admin, load.password.clone(), history)?;
    run.history.note(&Note::Bursts(section::BURST as u8))?;
    run.fill_archive(load.sold_bytes)?;
    let end = std::thread::scope(|scope| {
        let probes = scope.spawn(|| run.keep_probing(admin, scope));
        let follower = death_log.map(|log| scope.spawn(|| run.follow(log)));
        let scanner = scope.spawn(|| run.keep_scanning(!load.has_all_faults));
        let archive = scope.spawn(|| run.keep_reading_archive(load.sold_bytes));
        let end = run.load_and_read_back(admin, &load, meanwhile);
        run.is_over.store(true, Ordering::Relaxed);
        join(probes)
            .and(join(scanner))
            .and(join(archive))
            .and(follower.map_or(Ok(()), join))
            .and(end)
    })?;
    run.history.note(&end)
}

fn join<T>(thread: ScopedJoinHandle<T>) -> T {
    thread.join().expect("the recorder's threads do not panic")
}

impl Run {
    fn new(admin: &Admin, password: Option<String>, history: Arc<Writer>) -> Result<Self> {
        let status = admin.status()?;
        ensure!(status.healthy, "the cluster is not healthy: {}", status.problems.join("; "));
        let run = Self {
            history,
            password,
            keys: Keys::new(status.partitions),
            routes: Routes::default(),
            first_members: status.map.members().map(|it| it.info.id).collect(),
            refusals: Mutex::default(),
            logged_deaths: LoggedDeaths::default(),
            connections: AtomicU32::new(1),
            is_load_stopped: AtomicBool::new(false),
            is_over: AtomicBool::new(false),
        };
        for member in status.map.members() {
            run.routes.nodes.index_of(&member.info.client_address)?;
        }
        let (mut client, node) = (run.client(Duration::from_secs(5)), run.routes.nodes.name(0));
        let fetched = run.routes.refresh(&mut client, &node, status.partitions);
        fetched.context("cannot fetch the map; the client port must be without TLS")?;
        Ok(run)
    }

    fn client(&self, timeout: Duration) -> Client {
        Client::new(self.password.clone(), timeout)
    }

    fn is_load_stopped(&self) -> bool {
        self.is_load_stopped.load(Ordering::Relaxed)
    }

    fn is_over(&self) -> bool {
        self.is_over.load(Ordering::Relaxed)
    }

    fn next_connection_id(&self) -> u32 {
        self.connections.fetch_add(1, Ordering::Relaxed)
    }

    fn keep_probing<'scope>(
        &'scope self,
        admin: &Admin,
        scope: &'scope Scope<'scope, '_>,
    ) -> Result<()> {
        let (mut probes, mut listeners) = (Vec::new(), Vec::new());
        while !self.is_over() {
            let new_nodes = probes.len() as Node..self.routes.nodes.count() as Node;
            if !new_nodes.is_empty() {
                listeners.extend(new_nodes.clone().map(|it| scope.spawn(move || self.listen(it))));
                probes.extend(new_nodes.map(|node| scope.spawn(move || self.probe(node))));
                // So that it still finds the cluster once the first nodes have all been replaced.
                admin.status().ok();
            }
            std::thread::sleep(PROBE_INTERVAL);
        }
        probes.into_iter().chain(listeners).try_for_each(join)
    }

    /// Returns the history's last note.
    fn load_and_read_back(
        &self,
        admin: &Admin,
        load: &Load,
        meanwhile: impl FnOnce() -> Result<()>,
    ) -> Result<Note> {
        let started = self.history.now();
        let (sections, outcome) = self.load(load, meanwhile)?;
        let load_time = self.history.now() - started;
        let mut equal_partitions = 0;
        let outcome = outcome.and_then(|()| {
            // In this order, the map shows every removal that caused a refusal.
            let refusals = self.refusals().clone();
            let status = wait_healthy(admin)?;
            self.read_finally(&sections)?;
            let verification = admin.verify(|_, _| {})?;
            equal_partitions = verification.equal;
            verification.verdict()?;
            status.map.members().try_for_each(|it| {
                let is_new = !self.first_members.contains(&it.info.id);
                refusals.check_member(&it.info.client_address, is_new)
            })
        });
        if let Err(error) = outcome {
            self.history.note(&Note::Failure(format!("{error:#}")))?;
        }
        Ok(Note::End { load_time, has_all_faults: load.has_all_faults, equal_partitions })
    }

    fn load<T>(&self, load: &Load, meanwhile: impl FnOnce() -> T) -> Result<(Vec<u64>, T)> {
        let partitions = self.keys.partitions();
        let threads =
            (load.rate.div_ceil(RATE_PER_THREAD).min(MAX_THREADS) as usize).min(partitions);
        std::thread::scope(|scope| {
            let start = |index: usize| {
                let (share, seed) =
                    ((index..partitions).step_by(threads), load.seed ^ index as u64);
                let rate = load.rate as f64 / threads as f64;
                scope.spawn(move || Worker::new(self, 0, share.collect(), seed)?.work(rate))
            };
            let mut workers: Vec<_> = (0..threads).map(start).collect();
            workers.push(scope.spawn(|| {
                // The other partitions must get no mixed traffic.
                let mixed = (0..partitions).filter(|it| Traffic::of(*it) == Traffic::Mixed);
                let rate = MAX_CHART_RATE.min(load.rate as f64 * CHART_SHARE);
                Worker::new(self, FIRST_CHART, mixed.collect(), !load.seed)?.work(rate)
            }));
            let outcome = meanwhile();
            self.is_load_stopped.store(true, Ordering::Relaxed);
            let sections: Result<Vec<_>> = workers.into_iter().map(join).collect();
            Ok((sections?.concat(), outcome))
        })
    }
}

fn wait_healthy(admin: &Admin) -> Result<ClusterStatus> {
    let deadline = Instant::now() + HEALING_TIME;
    loop {
        let obstacle = match admin.status() {
            Ok(status) if status.healthy => return Ok(status),
            Ok(status) => status.problems.join("; "),
            Err(error) => format!("{error:#}"),
        };
        if Instant::now() > deadline {
            bail!("the cluster is not healthy {HEALING_TIME:?} after the load: {obstacle}");
        }
        std::thread::sleep(PROBE_INTERVAL);
    }
}

fn show(value: &Value<impl AsRef<[u8]>>) -> String {
    match value {
        Value::Simple(text) | Value::Error(text) | Value::Bulk(text) => {
            format!("\"{}\"", text.as_ref().escape_ascii())
        }
        Value::Array(items) => format!("[{}]", Vec::from_iter(items.iter().map(show)).join(", ")),
        other => format!("{:?}", other.to_owned_reply()),
    }
}
