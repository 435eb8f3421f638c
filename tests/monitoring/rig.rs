//! Three nodes with a password, and ways to look at them.

use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::Command;
use std::time::{Duration, Instant};

use braidstream_local::{Cluster, Plan, PortBlock};
use braidstream_seats::port::partition_of;
use braidstream_seats::resp::{Connection, OwnedReply, Value, key_slot, write};
use tempfile::TempDir;

const BINARY: &str = env!("CARGO_BIN_EXE_braidstream");
const PATIENCE: Duration = Duration::from_secs(60);
const PARTITIONS: usize = 16;
/// It runs until its time is up.
pub const SLOW_SCRIPT: &str = "while true do end";

pub struct Rig {
    pub cluster: Cluster,
    pub password: String,
    pub folder: TempDir,
    _ports: PortBlock,
}

/// By name and labels, as in `braidstream_keys{node="0"}`.
pub type Series = BTreeMap<String, f64>;

impl Rig {
    pub fn start() -> Self {
        let (folder, mut _ports) = (tempfile::tempdir().unwrap(), PortBlock::find(3).unwrap());
        let base = _ports.hand_over();
        let hosts = [0, 1, 2].map(|id| format!("localhost:{}", base + id)).join(",");
        let line = format!("init --dir . --partitions {PARTITIONS} --hosts {hosts}");
        output_of(Command::new(BINARY).current_dir(folder.path()).args(line.split(' ')));
        let mut cluster = Cluster::open(Plan::new(BINARY, folder.path())).unwrap();
        (0..3).for_each(|id| cluster.edit_config(id, |it| it.client_threads = Some(2)).unwrap());
        cluster.start_all().unwrap();
        cluster.wait_until(PATIENCE, |it| it.is_settled() && it.raft_leader.is_some()).unwrap();
        let password = std::fs::read_to_string(folder.path().join("password")).unwrap();
        Self { cluster, password: password.trim().into(), folder, _ports }
    }

    /// The key's partition, and the node where that is active.
    pub fn place_of(&self, key: impl AsRef<[u8]>) -> (u16, u32) {
        let partition = partition_of(key_slot(key.as_ref()), PARTITIONS);
        let map = self.cluster.admin().status().unwrap().map;
        (partition, map.partition(partition).unwrap().active().unwrap())
    }

    pub fn connect_anonymously(&self, node: u32) -> Connection {
        Connection::connect(self.cluster.client_address(node), PATIENCE).unwrap()
    }

    pub fn connect(&self, node: u32) -> Connection {
        let mut client = self.connect_anonymously(node);
        client.authenticate(None, &self.password).unwrap();
        client
    }

    /// What a command prints.
    pub fn run(&self, line: &str) -> String {
        let mut command = Command::new(BINARY);
        command.args(line.split(' ')).args(["--node", &self.cluster.client_address(0)]);
        output_of(command.env("BRAIDSTREAM_PASSWORD", &self.password))
    }

    pub fn metrics_text(&self, node: u32) -> String {
        let mut stream =
            TcpStream::connect(self.cluster.config(node).listen.http.unwrap()).unwrap();
        stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
        let mut response = String::new();
        stream.read_to_string(&mut response).unwrap();
        response.split_once("\r\n\r\n").unwrap().1.into()
    }

    pub fn scrape(&self, node: u32) -> Series {
        let text = self.metrics_text(node);
        let samples = text.lines().filter(|line| !line.starts_with('#'));
        let samples = samples.map(|line| line.rsplit_once(' ').unwrap());
        samples.map(|(series, value)| (series.into(), value.parse().unwrap())).collect()
    }

    /// `labels` are those after `node`, each with a comma before it.
    pub fn metric(&self, node: u32, name: &str, labels: &str) -> f64 {
        let series = format!("braidstream_{name}{{node=\"{node}\"{labels}}}");
        *self.scrape(node).get(&series).unwrap_or_else(|| panic!("there is no {series}"))
    }
}

#[track_caller]
pub fn output_of(command: &mut Command) -> String {
    let output = command.output().unwrap();
    let [text, errors] = [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
    assert!(output.status.success(), "{text}{errors}");
    text
}

/// Sends words that have spaces between them.
pub fn call(client: &mut Connection, line: &str) -> OwnedReply {
    client.call(&Vec::from_iter(line.split(' '))).unwrap()
}

pub fn error_of(reply: OwnedReply) -> String {
    let Value::Error(text) = reply else { panic!("{reply:?} is no error") };
    String::from_utf8(text).unwrap()
}

/// Sends a request many times in one pipeline, and reads the replies.
pub fn repeat(client: &mut Connection, count: usize, words: &[impl AsRef<[u8]>]) {
    let mut request = Vec::new();
    write::request(&mut request, words);
    client.send_raw(&request.repeat(count)).unwrap();
    (0..count).for_each(|_| drop(client.receive().unwrap()));
}

#[track_caller]
pub fn eventually(mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !holds() {
        assert!(Instant::now() < deadline, "it never came true");
        std::thread::sleep(Duration::from_millis(20));
    }
}
