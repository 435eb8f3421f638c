//! A durable Valkey cluster of 8 shards with 3 copies each, set up in its own favour.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result};
use braidstream_local::Process;
use braidstream_seats::resp::SLOT_COUNT;

use super::cores::Program;
use super::servers::{
    MOVED_PARTITIONS, SHARDS, Servers, VICTIM, check_running, spawn_logged, wait_for,
};
use crate::client::Client;

const PRIMARIES: usize = SHARDS as usize;
/// Node `n` belongs to shard `n % PRIMARIES`, and the first of each shard starts as its primary.
pub(super) const NODES: usize = 3 * PRIMARIES;
const SLOTS_PER_SHARD: usize = SLOT_COUNT / PRIMARIES;
const SLOTS_PER_PARTITION: usize = 4;
const BUS_PORT_OFFSET: usize = 200;
const CALL_TIMEOUT: Duration = Duration::from_secs(10);

/// Rewrites and snapshots are off, although a real cluster could not run long like that.
const CONFIG: &str = "\
bind 127.0.0.1
cluster-enabled yes
cluster-require-full-coverage no
appendonly yes
appendfsync always
auto-aof-rewrite-percentage 0
save \"\"
repl-diskless-sync-delay 0
repl-backlog-size 64mb
client-output-buffer-limit replica 0 0 0
tcp-backlog 4096
maxclients 20000
latency-tracking no
";

pub(super) struct Valkey {
    program: Program,
    dir: PathBuf,
    base_port: usize,
    nodes: Vec<Option<Process>>,
    client: Client,
}

impl Valkey {
    pub fn start(program: &Program, dir: &Path, base_port: u16, config: &[String]) -> Result<Self> {
        let mut valkey = Self {
            program: program.clone(),
            dir: std::path::absolute(dir)?,
            base_port: base_port.into(),
            nodes: Vec::new(),
            client: Client::new(None, CALL_TIMEOUT),
        };
        fs::write(valkey.dir.join("valkey.conf"), CONFIG.to_owned() + &config.join("\n"))?;
        for node in 0..NODES {
            fs::create_dir(valkey.dir.join(node.to_string()))?;
            valkey.nodes.push(Some(valkey.spawn(node)?));
        }
        valkey.wait_for_text(0..NODES, &["PING"], "PONG")?;
        valkey.form_cluster()?;
        Ok(valkey)
    }

    fn spawn(&self, node: usize) -> Result<Process> {
        let mut command = self.program.confine(Command::new(&self.program.path));
        command.arg(self.dir.join("valkey.conf")).arg("--dir").arg(self.dir.join(node.to_string()));
        command.args(["--port", &self.port(node), "--cluster-port", &self.bus_port(node)]);
        spawn_logged(command, &self.log(node))
    }

    fn form_cluster(&mut self) -> Result<()> {
        for node in 0..PRIMARIES {
            let (first, last) = (node * SLOTS_PER_SHARD, (node + 1) * SLOTS_PER_SHARD - 1);
            self.call(node, &["CLUSTER", "ADDSLOTSRANGE", &first.to_string(), &last.to_string()])?;
        }
        for node in 0..NODES {
            self.call(node, &["CLUSTER", "SET-CONFIG-EPOCH", &(node + 1).to_string()])?;
            // Meeting every node directly is much quicker than waiting for gossip.
            for other in 0..node {
                let (port, bus_port) = (self.port(other), self.bus_port(other));
                self.call(node, &["CLUSTER", "MEET", "127.0.0.1", &port, &bus_port])?;
            }
        }
        for node in PRIMARIES..NODES {
            let primary = self.call(node % PRIMARIES, &["CLUSTER", "MYID"])?;
            self.wait_for_text([node], &["CLUSTER", "REPLICATE", &primary], "OK")?;
        }
        self.wait_for_text(PRIMARIES..NODES, &["INFO"], "master_link_status:up")?;
        self.wait_for_text(PRIMARIES..NODES, &["INFO"], "aof_rewrite_scheduled:0")?;
        self.wait_for_text(PRIMARIES..NODES, &["INFO"], "aof_rewrite_in_progress:0")?;
        self.wait_for_text(0..NODES, &["CLUSTER", "INFO"], &format!("slots_ok:{SLOT_COUNT}"))?;
        self.wait_for_text(0..NODES, &["CLUSTER", "INFO"], "cluster_state:ok")
    }

    /// Each of these shards gives its last slots to the next one, by atomic slot migration.
    fn move_slots(&mut self, sources: impl Iterator<Item = usize>) -> Result<()> {
        let slots_each = MOVED_PARTITIONS * SLOTS_PER_PARTITION / PRIMARIES;
        let mut moves = Vec::new();
        for source in sources {
            let (target, end) = ((source + 1) % PRIMARIES, (source + 1) * SLOTS_PER_SHARD);
            let (first, last) = ((end - slots_each).to_string(), (end - 1).to_string());
            let id = self.call(target, &["CLUSTER", "MYID"])?;
            let request = ["CLUSTER", "MIGRATESLOTS", "SLOTSRANGE", &first, &last, "NODE", &id];
            self.call(source, &request)?;
            moves.push((end - 1, self.address(source), self.address(target)));
        }
        for (slot, source, target) in moves {
            wait_for("Valkey's slots to move", || {
                let ranges = self.client.slot_ranges(&source, "SLOTS")?;
                Ok(ranges.iter().any(|range| range.slots.contains(&slot) && range.active == target))
            })?;
        }
        Ok(())
    }

    /// Repeats a request on each node until its answer contains `wanted`.
    fn wait_for_text(
        &mut self,
        nodes: impl IntoIterator<Item = usize>,
        request: &[&str],
        wanted: &str,
    ) -> Result<()> {
        for node in nodes {
            wait_for(&format!("Valkey node {node} to say {wanted}"), || {
                let log = self.log(node);
                check_running(self.nodes[node].as_mut().context("the node was killed")?, &log)?;
                Ok(self.call(node, request).is_ok_and(|text| text.contains(wanted)))
            })?;
        }
        Ok(())
    }

    fn call(&mut self, node: usize, request: &[&str]) -> Result<String> {
        let reply = self.client.call(&self.address(node), request)?;
        Ok(reply.as_str().unwrap_or_default().to_owned())
    }

    fn address(&self, node: usize) -> String {
        format!("127.0.0.1:{}", self.port(node))
    }

    fn port(&self, node: usize) -> String {
        (self.base_port + node).to_string()
    }

    fn bus_port(&self, node: usize) -> String {
        self.port(BUS_PORT_OFFSET + node)
    }

    fn log(&self, node: usize) -> PathBuf {
        self.dir.join(format!("{node}.log"))
    }
}

impl Servers for Valkey {
    fn pids(&self) -> Vec<u32> {
        self.nodes.iter().flatten().map(Process::id).collect()
    }

    /// In two rounds, so that no shard gives and takes slots at once.
    fn rebalance(&mut self) -> Result<()> {
        self.move_slots((0..PRIMARIES).step_by(2))?;
        self.move_slots((1..PRIMARIES).step_by(2))
    }

    fn kill_victim(&mut self) -> Result<()> {
        self.nodes[VICTIM] = None;
        Ok(())
    }

    fn restart_victim(&mut self) -> Result<()> {
        self.nodes[VICTIM] = Some(self.spawn(VICTIM)?);
        Ok(())
    }
}
