//! A small cluster under a light on-sale load, whose answers are checked at the end.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::Command;
use std::time::Duration;

use braidstream_bench::{Load, Options};
use braidstream_chaos::lab::Lab;
use braidstream_config::Config;
use braidstream_local::{Plan, Turn};
use braidstream_runtime::admin::ClusterStatus;
use tempfile::TempDir;

const BINARY: &str = env!("CARGO_BIN_EXE_braidstream");
pub const PATIENCE: Duration = Duration::from_secs(90);

pub struct Rig {
    pub lab: Lab,
    load: Load,
    _folder: TempDir,
    _turn: Turn,
}

impl Rig {
    pub fn start(nodes: u32, edit: fn(&mut Config)) -> Self {
        Self::in_turn(Turn::shared(), nodes, edit)
    }

    pub fn in_turn(turn: Turn, nodes: u32, edit: fn(&mut Config)) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let plan = Plan::new(BINARY, folder.path());
        let mut lab = Lab::open(Plan { nodes: Some(nodes), partitions: Some(32), ..plan }).unwrap();
        (0..nodes).for_each(|node| lab.cluster.edit_config(node, edit).unwrap());
        lab.cluster.start_all().unwrap();
        lab.cluster.wait_until(PATIENCE, |it| it.is_settled() && it.raft_leader.is_some()).unwrap();
        let node = lab.cluster.client_address(0);
        let options = Options { node, rate: Some(500), duration: 600, ..Options::default() };
        Self { load: Load::start(options, |_| {}).unwrap(), lab, _folder: folder, _turn: turn }
    }

    pub fn status(&self) -> ClusterStatus {
        self.lab.cluster.admin().status().unwrap()
    }

    #[track_caller]
    pub fn wait_until(&mut self, wanted: impl Fn(&ClusterStatus) -> bool) -> ClusterStatus {
        self.lab.cluster.wait_until(PATIENCE, wanted).unwrap()
    }

    pub fn command(&self, line: &str) -> Command {
        let mut command = Command::new(BINARY);
        command.args(line.split(' ')).args(["--node", &self.lab.cluster.client_address(0)]);
        command
    }

    /// Whether it succeeded, and all that it printed.
    pub fn run(&self, line: &str) -> (bool, String) {
        let output = self.command(line).output().unwrap();
        (
            output.status.success(),
            String::from_utf8([output.stdout, output.stderr].concat()).unwrap(),
        )
    }

    /// The whole response from a node's HTTP port.
    pub fn get(&self, node: u32, path: &str) -> String {
        let address = self.lab.cluster.config(node).listen.http.unwrap();
        let (mut stream, mut response) = (TcpStream::connect(address).unwrap(), String::new());
        stream.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).unwrap();
        stream.read_to_string(&mut response).unwrap();
        response
    }

    /// Ends the faults, waits for every active to come home, and checks the load's answers.
    pub fn finish(mut self) {
        self.lab.repair().unwrap();
        self.wait_until(ClusterStatus::is_settled);
        self.load.stop();
        self.load.finish().unwrap().verdict().unwrap();
    }
}

pub fn actives_on(status: &ClusterStatus, node: u32) -> usize {
    status.map.partitions().filter(|(_, partition)| partition.active() == Some(node)).count()
}
