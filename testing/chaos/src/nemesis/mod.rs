//! Breaks a lab's cluster as a seed says, and notes in the history what it did.

mod clocks;
mod disks;
mod faults;
mod impostors;
mod membership;
mod restarts;
mod schedule;
mod timed_hold;
mod trials;

use std::collections::BTreeMap;
use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anstream::eprintln;
use anyhow::{Result, bail, ensure};
use braidstream_runtime::admin::ClusterStatus;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::history::{Absence, Micros, Node, Note, Writer};
use crate::lab::Lab;
use crate::record::HEALING_TIME;
pub use faults::{Cuts, Kind};

/// What a node logs only if something is wrong with the program.
const ALARMS: [&str; 3] = ["panicked", "broke the protocol", "that their actives lack"];

pub struct Nemesis {
    pub lab: Lab,
    pub cuts: Cuts,
    cuts_made: u32,
    history: Arc<Writer>,
    random: ChaCha8Rng,
    interrupted: Arc<AtomicBool>,
    paused_since: BTreeMap<u32, Micros>,
    /// The node whose packets are delayed so that a fault meets its catch-up.
    delayed: Option<u32>,
    /// The latest status in which the cluster was healthy.
    healthy: ClusterStatus,
}

impl Nemesis {
    /// Returns once the cluster is healthy.
    pub fn start(
        lab: Lab,
        seed: u64,
        history: Arc<Writer>,
        interrupted: Arc<AtomicBool>,
    ) -> Result<Self> {
        let mut nemesis = Self {
            lab,
            cuts: Cuts::Both,
            delayed: None,
            cuts_made: 0,
            history,
            random: ChaCha8Rng::seed_from_u64(seed),
            interrupted,
            paused_since: BTreeMap::new(),
            healthy: ClusterStatus::default(),
        };
        nemesis.spread_clocks()?;
        nemesis.heal()?;
        Ok(nemesis)
    }

    fn pause(&mut self, node: u32) -> Result<()> {
        self.paused_since.insert(node, self.history.now());
        self.lab.cluster.pause(node)
    }

    /// Takes away every fault that is in force, and starts the nodes that are down.
    fn repair(&mut self) -> Result<()> {
        self.lab.repair()?;
        for (node, from) in std::mem::take(&mut self.paused_since) {
            if self.lab.cluster.is_running(node) {
                self.lab.cluster.resume(node)?;
            }
            let (node, until) = (node as Node, self.history.now());
            self.history.note(&Note::Pause(Absence { node, from, until }))?;
        }
        Ok(())
    }

    fn heal(&mut self) -> Result<()> {
        self.repair()?;
        self.healthy =
            self.wait_until("become healthy", |it| it.healthy && it.raft_leader.is_some())?;
        Ok(())
    }

    fn wait_until(
        &mut self,
        goal: &str,
        wanted: impl Fn(&ClusterStatus) -> bool,
    ) -> Result<ClusterStatus> {
        let status = self.lab.cluster.wait_until(HEALING_TIME, wanted);
        status.map_err(|error| error.context(format!("the cluster did not {goal}")))
    }

    fn sleep(&self, millis: u64) -> Result<()> {
        let deadline = Instant::now() + Duration::from_millis(millis);
        loop {
            ensure!(!self.interrupted.load(Ordering::Relaxed), "interrupted");
            let Some(left) = deadline.checked_duration_since(Instant::now()) else { return Ok(()) };
            std::thread::sleep(left.min(Duration::from_millis(50)));
        }
    }

    fn sleep_between(&mut self, least_millis: u64, most_millis: u64) -> Result<()> {
        let millis = self.random.random_range(least_millis..=most_millis);
        self.sleep(millis)
    }

    /// Different nodes that are running and not paused.
    fn pick<const N: usize>(&mut self) -> Result<[u32; N]> {
        let mut nodes = self.lab.cluster.ids();
        nodes.retain(|node| {
            self.lab.cluster.is_running(*node) && !self.paused_since.contains_key(node)
        });
        let Some(picked) = nodes.sample_array(&mut self.random) else { bail!("too few nodes run") };
        Ok(picked)
    }

    fn note_fault(&self, at: Micros, kind: &str, during: &str, nodes: &[u32]) -> Result<()> {
        eprintln!("{:8.3} s  {kind} {nodes:?}, {during}", at as f64 / 1e6);
        self.history.note(&Note::Fault { at, kind: kind.into(), during: during.into() })
    }

    /// Notes the alarms in the nodes' logs.
    pub fn read_logs(&self) -> Result<()> {
        for node in self.lab.cluster.folder().configs()?.into_keys() {
            let log = fs::read(self.lab.cluster.folder().log_path(node))?;
            let is_alarm = |line: &&str| ALARMS.iter().any(|alarm| line.contains(alarm));
            for line in String::from_utf8_lossy(&log).lines().filter(is_alarm) {
                self.history.note(&Note::Failure(format!("node {node} logged: {line}")))?;
            }
        }
        Ok(())
    }
}
