//! The choices that are made before a rig's nodes start.

use std::path::PathBuf;
use std::time::Duration;

use braidstream_bench::client::hash_tags;
use braidstream_chaos::lab::Lab;
use braidstream_config::Config;
use braidstream_local::{PATIENCE, Plan, PortBlock, Turn};
use tempfile::TempDir;

use crate::{Rig, attempt_in, program};

type Edit<'a> = Box<dyn Fn(&mut Config) + 'a>;

/// By default there are 32 partitions and no passwords, and the nodes' files are in memory.
/// The nodes run as a user would run them.
#[must_use]
pub struct Setup<'a> {
    nodes: u32,
    partitions: u32,
    node_program: PathBuf,
    folder: Option<TempDir>,
    base_port: Option<u16>,
    init_flags: Option<&'a str>,
    edits: Vec<Edit<'a>>,
    open_lab: fn(Plan) -> anyhow::Result<Lab>,
    timeout: Duration,
    turn: Option<Turn>,
}

impl<'a> Setup<'a> {
    pub fn nodes(nodes: u32) -> Self {
        Self {
            nodes,
            partitions: 32,
            node_program: program(),
            folder: None,
            base_port: None,
            init_flags: None,
            edits: Vec::new(),
            open_lab: Lab::without_shim,
            timeout: PATIENCE,
            turn: None,
        }
    }

    pub fn partitions(self, partitions: u32) -> Self {
        Self { partitions, ..self }
    }

    /// Runs the nodes, but not the commands, with another program.
    pub fn node_program(self, program: impl Into<PathBuf>) -> Self {
        Self { node_program: program.into(), ..self }
    }

    pub fn folder(self, folder: TempDir) -> Self {
        Self { folder: Some(folder), ..self }
    }

    /// For a test whose subject is a real disk. Other tests can stall its syncs.
    pub fn on_disk(self) -> Self {
        self.folder(braidstream_folders::on_disk())
    }

    /// In place of a free block of ports.
    pub fn base_port(self, base_port: u16) -> Self {
        Self { base_port: Some(base_port), ..self }
    }

    /// Has `braidstream init` write the configs, with passwords and certificates.
    /// `flags` are added to its command line, and may be empty.
    pub fn init(self, flags: &'a str) -> Self {
        Self { init_flags: Some(flags), ..self }
    }

    /// Changes every node's config.
    pub fn edit(mut self, edit: impl Fn(&mut Config) + 'a) -> Self {
        self.edits.push(Box::new(edit));
        self
    }

    /// Runs the nodes under the shim, so that the lab can break their disks and clocks.
    pub fn shim(self) -> Self {
        Self { open_lab: Lab::without_proxies, ..self }
    }

    /// Also puts a proxy on each route between two nodes, so that the lab can break the network.
    pub fn shim_and_proxies(self) -> Self {
        Self { open_lab: Lab::open, ..self }
    }

    /// How long the rig waits for a status or a reply.
    pub fn timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    /// Keeps a share of the machine until the nodes are gone.
    pub fn turn(self, turn: Turn) -> Self {
        Self { turn: Some(turn), ..self }
    }

    /// Returns once the cluster has settled.
    #[track_caller]
    pub fn start(self) -> Rig {
        let mut rig = self.open();
        rig.start_all();
        rig
    }

    /// Writes the nodes' files, and starts nothing.
    pub fn open(self) -> Rig {
        let Self { nodes, partitions, timeout, .. } = self;
        let folder = self.folder.unwrap_or_else(braidstream_folders::in_memory);
        let claim = |base| PortBlock::claim(base, nodes);
        let mut ports = self.base_port.map_or_else(|| PortBlock::find(nodes), claim).unwrap();
        let base = ports.hand_over();
        if let Some(flags) = self.init_flags {
            let hosts = (base..).take(nodes as usize).map(|port| format!("localhost:{port}"));
            let hosts = Vec::from_iter(hosts).join(",");
            let line = format!("init --dir . --partitions {partitions} --hosts {hosts} {flags}");
            attempt_in(folder.path(), line.trim_end()).unwrap();
        }
        let plan = Plan {
            nodes: Some(nodes),
            partitions: Some(partitions),
            base_port: Some(base),
            ..Plan::new(self.node_program, folder.path())
        };
        let lab = (self.open_lab)(plan).unwrap();
        let (map, client) = Default::default();
        let (tags, _ports, _turn) = (hash_tags(partitions as usize), ports, self.turn);
        let mut rig = Rig { lab, map, tags, folder, timeout, client, _ports, _turn };
        self.edits.iter().for_each(|edit| rig.edit_configs(edit));
        rig
    }
}
