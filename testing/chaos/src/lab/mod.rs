//! A local cluster with the means to break it.

mod disks;
mod faults;
#[path = "../../shim/knobs.rs"]
mod knobs;
mod network;
mod schedule;
mod trials;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use braidstream_local::{Cluster, Plan};
use braidstream_runtime::admin::ClusterStatus;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::history::{Absence, Micros, Node, Note, Writer};
use crate::record::HEALING_TIME;
pub use faults::Kind;
use knobs::{KNOBS_BYTES, KNOBS_VARIABLE, Knob};
use network::Network;

const SHIM: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/shim.so"));
/// What a node logs only if something is wrong with the program.
const ALARMS: [&str; 3] = ["panicked", "broke the protocol", "that their actives lack"];

pub struct Lab {
    pub cluster: Cluster,
    network: Network,
    history: Arc<Writer>,
    random: ChaCha8Rng,
    interrupted: Arc<AtomicBool>,
    paused_since: BTreeMap<u32, Micros>,
    /// The latest status in which the cluster was healthy.
    healthy: ClusterStatus,
}

impl Lab {
    /// Returns once the cluster is healthy.
    pub fn start(
        plan: Plan,
        seed: u64,
        history: Arc<Writer>,
        interrupted: Arc<AtomicBool>,
    ) -> Result<Self> {
        let shim = std::path::absolute(plan.dir.join("shim.so"))?;
        let mut cluster = Cluster::open(plan)?;
        fs::write(&shim, SHIM)?;
        let mut lab = Self {
            network: Network::interpose(&mut cluster)?,
            cluster,
            history,
            random: ChaCha8Rng::seed_from_u64(seed),
            interrupted,
            paused_since: BTreeMap::new(),
            healthy: ClusterStatus::default(),
        };
        for node in lab.cluster.ids() {
            let knobs = lab.knobs_path(node);
            fs::write(&knobs, [0; KNOBS_BYTES])?;
            let env = lab.cluster.env(node)?;
            env.insert("LD_PRELOAD".into(), shim.clone().into());
            env.insert(KNOBS_VARIABLE.into(), knobs.into());
        }
        lab.heal()?;
        Ok(lab)
    }

    fn knobs_path(&self, node: u32) -> PathBuf {
        self.cluster.folder().node_dir(node).join("knobs")
    }

    fn turn(&self, node: u32, knob: Knob, value: i64) -> Result<()> {
        let file = File::options().write(true).open(self.knobs_path(node))?;
        Ok(file.write_all_at(&value.to_ne_bytes(), (knob as usize * size_of::<i64>()) as u64)?)
    }

    fn pause(&mut self, node: u32) -> Result<()> {
        self.paused_since.insert(node, self.history.now());
        self.cluster.pause(node)
    }

    /// Takes away every fault that is in force, and starts the nodes that are down.
    fn repair(&mut self) -> Result<()> {
        self.cluster.check_running()?;
        self.network.heal();
        for (node, from) in std::mem::take(&mut self.paused_since) {
            if self.cluster.is_running(node) {
                self.cluster.resume(node)?;
            }
            let (node, until) = (node as Node, self.history.now());
            self.history.note(&Note::Pause(Absence { node, from, until }))?;
        }
        for node in self.cluster.ids() {
            File::options()
                .write(true)
                .open(self.knobs_path(node))?
                .write_all_at(&[0; KNOBS_BYTES], 0)?;
        }
        self.cluster.start_all()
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
        let status = self.cluster.wait_until(HEALING_TIME, wanted);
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
        let mut nodes = self.cluster.ids();
        nodes
            .retain(|node| self.cluster.is_running(*node) && !self.paused_since.contains_key(node));
        let Some(picked) = nodes.sample_array(&mut self.random) else { bail!("too few nodes run") };
        Ok(picked)
    }

    fn note_fault(&self, at: Micros, kind: &str, during: &str, nodes: &[u32]) -> Result<()> {
        eprintln!("{:8.3} s  {kind} {nodes:?}, {during}", at as f64 / 1e6);
        self.history.note(&Note::Fault { at, kind: kind.into(), during: during.into() })
    }

    /// Notes the alarms in the nodes' logs.
    pub fn read_logs(&self) -> Result<()> {
        for node in self.cluster.ids() {
            let log = fs::read(self.cluster.folder().log_path(node))?;
            let is_alarm = |line: &&str| ALARMS.iter().any(|alarm| line.contains(alarm));
            for line in String::from_utf8_lossy(&log).lines().filter(is_alarm) {
                self.history.note(&Note::Failure(format!("node {node} logged: {line}")))?;
            }
        }
        Ok(())
    }
}
