use std::process::{Command, Output};

use braidstream_bench::client::Client;
use braidstream_local::{Cluster, Plan, eventually};
pub use braidstream_local::{PATIENCE, until};
use braidstream_seats::resp::{Connection, OwnedReply, Value};
use tempfile::TempDir;

const BINARY: &str = env!("CARGO_BIN_EXE_braidstream");

pub struct Rig {
    pub cluster: Cluster,
    client: Client,
    _folder: TempDir,
}

impl Rig {
    pub fn start(nodes: u32) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let plan = Plan::new(BINARY, folder.path());
        let mut cluster =
            Cluster::open(Plan { nodes: Some(nodes), partitions: Some(32), ..plan }).unwrap();
        cluster.start_all().unwrap();
        cluster.wait_healthy(PATIENCE).unwrap();
        cluster.wait_until(PATIENCE, |status| status.is_settled()).unwrap();
        Self { cluster, client: Client::new(None, PATIENCE), _folder: folder }
    }

    pub fn kill_and_start_all(&mut self) {
        self.cluster.kill_all().unwrap();
        self.cluster.start_all().unwrap();
        self.client = Client::new(None, PATIENCE);
    }

    /// Starts at node 0, and follows redirections.
    pub fn call(&mut self, words: &[&str]) -> String {
        show(&self.client.call_via(&self.cluster.client_address(0), words).unwrap())
    }

    pub fn say(&mut self, line: &str) -> String {
        self.call(&Vec::from_iter(line.split(' ')))
    }

    /// `None` if a connection failed.
    pub fn try_say(&mut self, line: &str) -> Option<String> {
        let words = Vec::from_iter(line.split(' '));
        self.client.call_via(&self.cluster.client_address(0), &words).ok().as_ref().map(show)
    }

    /// Waits for the port to open.
    pub fn connect(&self, node: u32) -> Wire {
        let address = self.cluster.client_address(node);
        Wire(eventually("the port opens", || Connection::connect(&address, PATIENCE).ok()))
    }

    /// A connection to each node, which has sent `line` and got one reply.
    pub fn on_each_node(&self, line: &str) -> Vec<Wire> {
        let mut wires = Vec::from_iter(self.cluster.ids().into_iter().map(|id| self.connect(id)));
        wires.iter_mut().for_each(|wire| assert!(!wire.call(line).starts_with('-')));
        wires
    }

    /// Runs an admin command to its end.
    pub fn run(&self, line: &str) {
        run(&self.cluster.client_address(0), line);
    }
}

/// Moves half the partitions.
pub const SHUFFLE: &str = "rebalance --shuffle 16";

pub fn run(node: &str, line: &str) {
    let output = try_run(node, line);
    assert!(output.status.success(), "{output:?}");
}

pub fn try_run(node: &str, line: &str) -> Output {
    Command::new(BINARY).args(line.split(' ')).args(["--node", node]).output().unwrap()
}

/// A connection that shows replies as text.
pub struct Wire(pub Connection);

impl Wire {
    pub fn send(&mut self, lines: &str) {
        self.0.send_raw(format!("{lines}\n").as_bytes()).unwrap();
    }

    pub fn receive(&mut self) -> String {
        show(&self.0.receive().unwrap())
    }

    pub fn call(&mut self, line: &str) -> String {
        self.send(line);
        self.receive()
    }
}

fn show(reply: &OwnedReply) -> String {
    match reply {
        Value::Simple(text) | Value::Bulk(text) => String::from_utf8_lossy(text).into(),
        Value::Error(text) => format!("-{}", String::from_utf8_lossy(text)),
        Value::Integer(number) => number.to_string(),
        Value::Array(items) => Vec::from_iter(items.iter().map(show)).join(" "),
        other => format!("{other:?}"),
    }
}
