//! A cluster's folder: `node<id>/config.toml`, with the node's other files beside it.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use braidstream_config::{
    Address, ByteSize, ClusterId, Config, HTTP_PORT_OFFSET, Member, cores, default_client_threads,
    default_memory_limit, default_table_threads,
};

use crate::MAX_NODES;

#[derive(Clone, Debug)]
pub struct Folder(pub PathBuf);

impl Folder {
    pub fn node_dir(&self, id: u32) -> PathBuf {
        self.0.join(format!("node{id}"))
    }

    /// Stands in for the memory of the node's machine, so that nothing is left outside this folder.
    pub fn runtime_dir(&self, id: u32) -> PathBuf {
        self.0.join("run").join(id.to_string())
    }

    pub fn config_path(&self, id: u32) -> PathBuf {
        self.node_dir(id).join("config.toml")
    }

    pub fn log_path(&self, id: u32) -> PathBuf {
        self.node_dir(id).join("log")
    }

    /// The last `count` lines that a node printed.
    pub fn log_tail(&self, id: u32, count: usize) -> String {
        let log = fs::read(self.log_path(id)).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let lines: Vec<_> = log.lines().collect();
        lines[lines.len().saturating_sub(count)..].join("\n")
    }

    /// Runs a node, appending its output to its log.
    pub fn node_command(&self, binary: &Path, id: u32) -> Result<Command> {
        let log = File::options().create(true).append(true).open(self.log_path(id))?;
        let mut command = Command::new(binary);
        command.arg("node").arg("--config").arg(self.config_path(id));
        command.env(braidstream_runtime::RUNTIME_DIR_VARIABLE, self.runtime_dir(id));
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        Ok(command)
    }

    /// The configs that are there, by node id, with their paths as written.
    pub fn configs(&self) -> Result<BTreeMap<u32, Config>> {
        let mut configs = BTreeMap::new();
        if !self.0.exists() {
            return Ok(configs);
        }
        let unreadable = || format!("cannot read the folder {}", self.0.display());
        for entry in fs::read_dir(&self.0).with_context(unreadable)? {
            let name = entry.with_context(unreadable)?.file_name();
            let id = name.to_str().and_then(|name| name.strip_prefix("node")?.parse().ok());
            let Some(id) = id else { continue };
            let path = self.config_path(id);
            let config = Config::load_as_written(&path)?;
            let claimed = config.node_id;
            ensure!(claimed == id, "{}: `node_id` is {claimed}; make it {id}", path.display());
            configs.insert(id, config);
        }
        Ok(configs)
    }

    pub fn save(&self, config: &Config) -> Result<()> {
        config.check()?;
        create_private_dir(&self.node_dir(config.node_id))?;
        Ok(config.save(&self.config_path(config.node_id))?)
    }
}

/// Creates a folder, and its missing parents, for the owner only.
pub fn create_private_dir(path: &Path) -> Result<()> {
    let created = braidstream_durable::create_folder(path);
    created.with_context(|| format!("cannot create the folder {}", path.display()))
}

/// The configs of a new cluster whose nodes share this machine.
pub(crate) fn founding_configs(
    nodes: u32,
    partitions: u32,
    copies: usize,
    base_port: u16,
) -> Result<Vec<Config>> {
    let members = (0..nodes).map(|id| loopback_member(id, base_port));
    let members = members.collect::<Result<Vec<_>>>()?;
    let mut shared = Config::new(ClusterId(rand::random()), 0, members.clone());
    (shared.partitions, shared.copies) = (partitions, copies);
    shared.pid_file = Some("pid".into());
    shared.memory_limit = Some(ByteSize::b(default_memory_limit() / u64::from(nodes)));
    let cores_each = (cores() as f64 / f64::from(nodes)).round().max(1.0) as usize;
    shared.table_threads = Some(default_table_threads(cores_each));
    shared.client_threads = Some(default_client_threads(cores_each));
    Ok(members.iter().map(|member| on_loopback(shared.clone(), member)).collect())
}

/// The config of one more node beside `existing`, in the same block of ports.
pub fn joining_config(existing: &Config, id: u32) -> Result<Config> {
    let member = loopback_member(id, base_port(existing)?)?;
    Ok(Config { join: Some(member.clone()), ..on_loopback(existing.clone(), &member) })
}

pub(crate) fn base_port(config: &Config) -> Result<u16> {
    let base = u32::from(config.client_listen().port()).checked_sub(config.node_id);
    Ok(base.context("the node's client port is not the base port plus its id")? as u16)
}

fn loopback_member(id: u32, base_port: u16) -> Result<Member> {
    ensure!(id < MAX_NODES, "one machine runs at most {MAX_NODES} nodes of a cluster");
    let client = base_port.checked_add(id as u16).map(Address::loopback);
    client.and_then(|client| Member::at(id, client)).context("the base port is too high")
}

fn on_loopback(mut config: Config, member: &Member) -> Config {
    config.node_id = member.id;
    let http = SocketAddr::from((Ipv4Addr::LOCALHOST, member.client.port + HTTP_PORT_OFFSET));
    config.listen = braidstream_config::Listen { http: Some(http), ..Default::default() };
    config
}
