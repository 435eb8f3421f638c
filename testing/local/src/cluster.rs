//! Starts, stops and watches the nodes in a folder.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fmt::Display;
use std::path::PathBuf;
use std::process::ExitStatus;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use braidstream_config::{Config, DEFAULT_COPIES, DEFAULT_PARTITIONS};
use braidstream_runtime::admin::{Admin, ClusterStatus, FoundingToken};

use crate::folder::{base_port, founding_configs};
use crate::{Folder, MAX_NODES, PortBlock, Process, Signal, create_private_dir, joining_config};

pub const DEFAULT_NODES: u32 = 8;
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The nodes of a launcher that was just killed keep their ports while their memory is freed.
const DYING_TIME: Duration = Duration::from_secs(2);
const FOUNDING_PATIENCE: Duration = Duration::from_secs(60);
const LOG_LINES_QUOTED: usize = 5;

/// What to run. If `dir` already holds a cluster, `None` means what is there, and anything else
/// must match it.
#[derive(Clone, Debug)]
pub struct Plan {
    /// The `braidstream` program.
    pub binary: PathBuf,
    pub dir: PathBuf,
    /// 8 by default.
    pub nodes: Option<u32>,
    /// 4,096 by default.
    pub partitions: Option<u32>,
    /// At the founding. 3 by default.
    pub copies: Option<usize>,
    /// A free block of ports by default.
    pub base_port: Option<u16>,
}

impl Plan {
    pub fn new(binary: impl Into<PathBuf>, dir: impl Into<PathBuf>) -> Self {
        let (binary, dir) = (binary.into(), dir.into());
        Self { binary, dir, nodes: None, partitions: None, copies: None, base_port: None }
    }
}

#[derive(Debug)]
struct Node {
    config: Config,
    env: BTreeMap<OsString, OsString>,
    process: Option<Process>,
}

/// Dropping it kills its nodes, and leaves their files.
#[derive(Debug)]
pub struct Cluster {
    binary: PathBuf,
    folder: Folder,
    nodes: BTreeMap<u32, Node>,
    ports: PortBlock,
}

impl Cluster {
    /// Writes a new cluster's configs, or reads those that are there. Starts nothing.
    pub fn open(plan: Plan) -> Result<Self> {
        let folder = Folder(plan.dir.clone());
        let mut configs: Vec<_> = folder.configs()?.into_values().collect();
        let ports = if configs.is_empty() {
            let nodes = plan.nodes.unwrap_or(DEFAULT_NODES);
            ensure!((1..=MAX_NODES).contains(&nodes), "use 1 to {MAX_NODES} nodes, not {nodes}");
            let claim = |base| PortBlock::claim(base, nodes);
            let ports = plan.base_port.map_or_else(|| PortBlock::find(nodes), claim)?;
            let partitions = plan.partitions.unwrap_or(DEFAULT_PARTITIONS);
            let copies = plan.copies.unwrap_or(DEFAULT_COPIES);
            configs = founding_configs(nodes, partitions, copies, ports.base())?;
            // The token goes first, since a folder with configs gets none.
            create_private_dir(&folder.0)?;
            FoundingToken::in_folder(&folder.0).issue(configs[0].cluster_id)?;
            configs.iter().try_for_each(|config| folder.save(config))?;
            ports
        } else {
            reclaim_ports(&plan, &configs)?
        };
        let nodes = configs.into_iter().map(|config| (config.node_id, Node::new(config)));
        Ok(Self { binary: plan.binary, folder, nodes: nodes.collect(), ports })
    }

    pub fn ids(&self) -> Vec<u32> {
        self.nodes.keys().copied().collect()
    }

    pub fn folder(&self) -> &Folder {
        &self.folder
    }

    pub fn base_port(&self) -> u16 {
        self.ports.base()
    }

    /// The config as written, with paths relative to the node's folder. Panics on an unknown id.
    pub fn config(&self, id: u32) -> &Config {
        &self.nodes[&id].config
    }

    pub fn client_address(&self, id: u32) -> String {
        self.config(id).me().client.to_string()
    }

    pub fn data_dir(&self, id: u32) -> PathBuf {
        self.folder.node_dir(id).join(&self.config(id).data_dir)
    }

    /// An admin client that starts from whichever node answers.
    pub fn admin(&self) -> Admin {
        self.admin_of(self.ids())
    }

    /// A client whose seeds are only these nodes.
    pub fn admin_of(&self, nodes: impl IntoIterator<Item = u32>) -> Admin {
        let password = self.nodes.values().find_map(|node| node.config.admin_password.as_ref());
        let seeds = nodes.into_iter().map(|id| self.client_address(id));
        let admin = Admin::new(seeds).with_password(password.map(|list| list.0[0].0.clone()));
        let has_tls = self.nodes.values().any(|node| node.config.client_tls.is_some());
        let ca = has_tls.then(|| self.folder.0.join("ca.pem"));
        admin.with_ca(ca.as_deref()).expect("`init` writes ca.pem beside the nodes' folders")
    }

    /// Changes a node's file. The node reads it at its next start.
    pub fn edit_config(&mut self, id: u32, edit: impl FnOnce(&mut Config)) -> Result<()> {
        let mut config = self.node(id)?.config.clone();
        edit(&mut config);
        self.folder.save(&config)?;
        self.node(id)?.config = config;
        Ok(())
    }

    /// The extra environment variables of a node's next starts.
    pub fn env(&mut self, id: u32) -> Result<&mut BTreeMap<OsString, OsString>> {
        Ok(&mut self.node(id)?.env)
    }

    /// Writes the config of one more node. Start it, then add it with a rebalance.
    pub fn add_node(&mut self) -> Result<u32> {
        let (last_id, last) = self.nodes.last_key_value().expect("a cluster has nodes");
        let id = last_id + 1;
        let config = joining_config(&last.config, id)?;
        self.folder.save(&config)?;
        self.nodes.insert(id, Node::new(config));
        Ok(id)
    }

    /// Forgets a node that is leaving the cluster, and hands over its process. Its files stay.
    pub fn release(&mut self, id: u32) -> Option<Process> {
        self.nodes.remove(&id)?.process
    }

    /// Starts a node, appending its output to its `log`. Returns without waiting for it.
    pub fn start(&mut self, id: u32) -> Result<()> {
        let mut command = self.folder.node_command(&self.binary, id)?;
        let cannot_run = format!("cannot run {}", self.binary.display());
        ensure!(!self.is_running(id), "node {id} is already running");
        let node = self.node(id)?;
        command.envs(&node.env);
        node.process = Some(Process::spawn(command).context(cannot_run)?);
        Ok(())
    }

    /// Starts every node that is not running. If none has been part of a cluster, founds it.
    pub fn start_all(&mut self) -> Result<()> {
        let is_new = !self.ids().into_iter().any(|id| self.data_dir(id).join("raft").exists());
        self.start_stopped()?;
        if is_new { self.found() } else { Ok(()) }
    }

    pub fn start_stopped(&mut self) -> Result<()> {
        for id in self.ids() {
            if !self.is_running(id) {
                self.start(id)?;
            }
        }
        Ok(())
    }

    /// Returns once the cluster exists, whether or not it did before. Its founders must be running.
    /// It uses up the folder's token, and with none it refuses to found.
    pub fn found(&mut self) -> Result<()> {
        let has_token = FoundingToken::in_folder(&self.folder.0).0.exists();
        let is_new = self.ask_to_found(!has_token)?;
        ensure!(
            has_token || !is_new,
            "the cluster in {} has been founded before, and its nodes have lost their data. To \
             begin again with no keys, remove that folder",
            self.folder.0.display()
        );
        let cluster = self.nodes.values().next().context("there are no nodes")?.config.cluster_id;
        FoundingToken::in_folder(&self.folder.0).discard(cluster)
    }

    /// Lets emptied nodes be founded once more, as `found --again` does.
    pub fn issue_token(&self) -> Result<()> {
        let cluster = self.nodes.values().next().context("there are no nodes")?.config.cluster_id;
        FoundingToken::in_folder(&self.folder.0).issue(cluster)
    }

    /// Returns whether the founders knew of no cluster.
    fn ask_to_found(&mut self, dry_run: bool) -> Result<bool> {
        let (admin, deadline) = (self.admin(), Instant::now() + FOUNDING_PATIENCE);
        loop {
            let error = match admin.found(dry_run) {
                Ok(is_new) => return Ok(is_new),
                Err(error) => error,
            };
            self.check_running()?;
            if admin.status().is_ok_and(|status| status.map.is_bootstrapped()) {
                return Ok(false);
            }
            ensure!(Instant::now() < deadline, "cannot found the cluster: {error:#}");
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    /// Lets the running nodes serve, if their folders are of version 0.5.0 or earlier.
    pub fn upgrade(&mut self) -> Result<()> {
        let (admin, deadline) = (self.admin(), Instant::now() + FOUNDING_PATIENCE);
        while let Err(error) = admin.upgrade() {
            self.check_running()?;
            ensure!(Instant::now() < deadline, "cannot upgrade the cluster: {error:#}");
            std::thread::sleep(POLL_INTERVAL);
        }
        Ok(())
    }

    pub fn is_running(&mut self, id: u32) -> bool {
        self.process(id).is_ok_and(|process| matches!(process.try_wait(), Ok(None)))
    }

    pub fn pid(&self, id: u32) -> Option<u32> {
        self.nodes.get(&id)?.process.as_ref().map(Process::id)
    }

    /// SIGKILL. Returns once the process is gone.
    pub fn kill(&mut self, id: u32) -> Result<()> {
        self.node(id)?.process = None;
        Ok(())
    }

    /// SIGKILL for all the nodes at once. Returns once they are gone.
    pub fn kill_all(&mut self) -> Result<()> {
        for process in self.nodes.values_mut().filter_map(|node| node.process.as_mut()) {
            process.signal(Signal::KILL)?;
        }
        self.ids().into_iter().try_for_each(|id| self.kill(id))
    }

    /// Kills the node, and its machine forgets what it has in memory. The next start is a new boot's.
    pub fn power_off(&mut self, id: u32) -> Result<()> {
        self.kill(id)?;
        match std::fs::remove_dir_all(self.folder.runtime_dir(id)) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(()),
            result => Ok(result?),
        }
    }

    /// The same for all the nodes at once.
    pub fn power_off_all(&mut self) -> Result<()> {
        self.kill_all()?;
        self.ids().into_iter().try_for_each(|id| self.power_off(id))
    }

    /// SIGTERM, the clean stop. Returns once the process is gone, or fails after `patience`.
    pub fn stop(&mut self, id: u32, patience: Duration) -> Result<ExitStatus> {
        self.process(id)?.signal(Signal::TERM)?;
        let deadline = Instant::now() + patience;
        loop {
            if let Some(status) = self.process(id)?.try_wait()? {
                self.kill(id)?;
                return Ok(status);
            }
            ensure!(Instant::now() < deadline, "node {id} did not stop within {patience:?}");
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    /// SIGSTOP. Returns once the node does nothing more.
    pub fn pause(&mut self, id: u32) -> Result<()> {
        Ok(self.process(id)?.pause()?)
    }

    pub fn resume(&mut self, id: u32) -> Result<()> {
        Ok(self.process(id)?.signal(Signal::CONT)?)
    }

    /// The nodes that have ended since the last call, other than through [`Self::kill`] or
    /// [`Self::stop`].
    pub fn take_exits(&mut self) -> Result<Vec<(u32, ExitStatus)>> {
        let mut exits = Vec::new();
        for (&id, node) in &mut self.nodes {
            if let Some(status) = node.process.as_mut().map_or(Ok(None), Process::try_wait)? {
                node.process = None;
                exits.push((id, status));
            }
        }
        Ok(exits)
    }

    /// Fails, quoting its log, if a node has ended unasked.
    pub fn check_running(&mut self) -> Result<()> {
        match self.take_exits()?.first() {
            Some((id, status)) => bail!("node {id} ended ({status}):\n{}", self.log_tail(*id)),
            None => Ok(()),
        }
    }

    /// Waits until every partition has an active and all its copies are in step.
    pub fn wait_healthy(&mut self, patience: Duration) -> Result<ClusterStatus> {
        self.wait_until(patience, |status| status.healthy)
    }

    /// Waits for a status that satisfies `wanted`. Fails at once if a node ends unasked.
    pub fn wait_until(
        &mut self,
        patience: Duration,
        wanted: impl Fn(&ClusterStatus) -> bool,
    ) -> Result<ClusterStatus> {
        let (admin, deadline) = (self.admin(), Instant::now() + patience);
        loop {
            self.check_running()?;
            let obstacle = match admin.status() {
                Ok(status) if wanted(&status) => return Ok(status),
                Ok(status) => status.problems.join("; "),
                Err(error) => format!("{error:#}"),
            };
            ensure!(Instant::now() < deadline, "still waiting after {patience:?}: {obstacle}");
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    /// The last few lines that a node printed.
    pub fn log_tail(&self, id: u32) -> String {
        self.folder.log_tail(id, LOG_LINES_QUOTED)
    }

    fn node(&mut self, id: u32) -> Result<&mut Node> {
        self.nodes.get_mut(&id).with_context(|| format!("there is no node {id}"))
    }

    fn process(&mut self, id: u32) -> Result<&mut Process> {
        self.node(id)?.process.as_mut().with_context(|| format!("node {id} is not running"))
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        // Killing one by one would let the last nodes start a pointless failover.
        let _ = self.kill_all();
    }
}

impl Node {
    fn new(config: Config) -> Self {
        Self { config, env: BTreeMap::new(), process: None }
    }
}

fn reclaim_ports(plan: &Plan, configs: &[Config]) -> Result<PortBlock> {
    let (first, last) = (&configs[0], &configs[configs.len() - 1]);
    let base = base_port(first)?;
    // The command that founded the cluster still reopens it after it has grown.
    let asked_nodes = plan.nodes.filter(|&nodes| nodes as usize != first.members.len());
    same(plan, "number of nodes", asked_nodes, configs.len() as u32)?;
    same(plan, "number of partitions", plan.partitions, first.partitions)?;
    same(plan, "number of copies at the founding", plan.copies, first.copies)?;
    same(plan, "base port", plan.base_port, base)?;
    let started = Instant::now();
    loop {
        let claim = PortBlock::claim(base, last.node_id + 1);
        if claim.is_ok() || started.elapsed() > DYING_TIME {
            return claim;
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}

fn same<T: PartialEq + Display>(plan: &Plan, what: &str, asked: Option<T>, found: T) -> Result<()> {
    match asked {
        Some(asked) if asked != found => bail!(
            "{} holds a cluster whose {what} is {found}, not {asked}; \
             leave that setting out, or use another folder",
            plan.dir.display()
        ),
        _ => Ok(()),
    }
}
