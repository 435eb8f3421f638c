//! A cluster as `init` writes it, and what an operator does to it.

use std::fs;
use std::io;
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use braidstream_config::{Config, NodeTls};
use braidstream_local::{Cluster, Plan, PortBlock};
use braidstream_runtime::admin::ClusterStatus;
use braidstream_seats::resp::{Connection, OwnedReply};
use rustls::{ClientConnection, StreamOwned};
use tempfile::TempDir;

pub const PATIENCE: Duration = Duration::from_secs(60);
/// How soon a node must take up a changed file.
pub const RELOAD_TIME: Duration = Duration::from_secs(10);
const BINARY: &str = env!("CARGO_BIN_EXE_braidstream");

pub type Client = Connection<StreamOwned<ClientConnection, TcpStream>>;

pub struct Site {
    pub cluster: Cluster,
    /// The nodes run from here.
    pub folder: TempDir,
    _ports: PortBlock,
}

impl Site {
    /// The files of `nodes` nodes, none of them running.
    pub fn new(nodes: u16) -> Self {
        Self::in_folder(tempfile::tempdir().unwrap(), nodes)
    }

    pub fn in_folder(folder: TempDir, nodes: u16) -> Self {
        let mut _ports = PortBlock::find(nodes.into()).unwrap();
        let base = _ports.hand_over();
        let hosts: Vec<_> = (base..base + nodes).map(|port| format!("localhost:{port}")).collect();
        let line = format!("init --dir . --partitions 16 --client-tls --hosts {}", hosts.join(","));
        braidstream(folder.path(), &line).unwrap();
        Self { cluster: Cluster::open(Plan::new(BINARY, folder.path())).unwrap(), folder, _ports }
    }

    pub fn running(nodes: u16) -> Self {
        let mut site = Self::new(nodes);
        site.start();
        site
    }

    pub fn start(&mut self) {
        self.cluster.start_all().unwrap();
        self.settle();
    }

    pub fn settle(&mut self) {
        self.cluster.wait_until(PATIENCE, ClusterStatus::is_settled).unwrap();
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    pub fn read(&self, name: &str) -> String {
        fs::read_to_string(self.path(name)).unwrap().trim().to_owned()
    }

    pub fn write(&self, name: &str, text: &str) {
        replace(&self.path(name), text.as_bytes());
    }

    pub fn files(&self, folder: &str) -> NodeTls {
        let [ca, cert, key] =
            ["ca.pem", "node.pem", "node.key"].map(|it| self.path(folder).join(it));
        NodeTls { ca, cert, key }
    }

    pub fn config(&self, id: u32) -> Config {
        Config::load(&self.cluster.folder().config_path(id)).unwrap()
    }

    pub fn edit_configs(&mut self, edit: impl Fn(&mut Config)) {
        self.cluster.ids().into_iter().for_each(|id| self.cluster.edit_config(id, &edit).unwrap());
    }

    pub fn run(&self, line: &str) -> Result<String, String> {
        braidstream(self.folder.path(), line)
    }

    /// Runs an admin command with the password in this file.
    pub fn admin(&self, password_file: &str, line: &str) -> Result<String, String> {
        self.run(&format!("{line} {}", self.target(password_file)))
    }

    pub fn target(&self, password_file: &str) -> String {
        let node = self.cluster.client_address(0);
        format!("--node {node} --ca ca.pem --password-file {password_file}")
    }

    pub fn connect(&self, id: u32) -> Client {
        connect(&self.cluster.client_address(id), &self.path("ca.pem")).unwrap()
    }

    pub fn log_in(&self, id: u32, password: &str) -> io::Result<Client> {
        let mut client = self.connect(id);
        client.authenticate(None, password).map(|()| client)
    }

    /// Starts `tail` with the certificate in `folder`. It writes to `changes`.
    pub fn tail(&self, folder: &str) -> Tail {
        let line = format!("tail --output changes --link-tls {folder} {}", self.target("password"));
        Tail(command(self.folder.path(), &line).stderr(Stdio::null()).spawn().unwrap())
    }

    pub fn wait_for_change(&self, key: &str) {
        let changes = || fs::read_to_string(self.path("changes")).unwrap_or_default();
        within(PATIENCE, &format!("tail prints {key}"), || changes().contains(key));
    }

    /// Sets a key on whichever node has it.
    pub fn set(&self, key: &str) {
        let set = |id| {
            say(&mut self.log_in(id, &self.read("password")).unwrap(), &format!("SET {key} 1"))
        };
        assert!(self.cluster.ids().into_iter().any(|id| set(id) == "OK"));
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        for id in self.cluster.ids().into_iter().filter(|_| std::thread::panicking()) {
            eprintln!("node {id}:\n{}", self.cluster.log_tail(id));
        }
    }
}

pub struct Tail(Child);

impl Drop for Tail {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}

fn command(folder: &Path, line: &str) -> Command {
    let mut command = Command::new(BINARY);
    command.current_dir(folder).args(line.split(' '));
    command
}

/// Everything that it printed, as an error if it failed.
pub fn braidstream(folder: &Path, line: &str) -> Result<String, String> {
    let output = command(folder, line).output().unwrap();
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    if output.status.success() { Ok(text) } else { Err(text) }
}

/// In one step, so that no reader sees half of it.
pub fn replace(path: &Path, bytes: &[u8]) {
    let draft = path.with_added_extension("draft");
    fs::write(&draft, bytes).and_then(|()| fs::rename(draft, path)).unwrap();
}

pub fn connect(address: &str, ca: &Path) -> io::Result<Client> {
    let trust = braidstream_net::trusting(ca).map_err(io::Error::other)?;
    let session = ClientConnection::new(trust, "localhost".try_into().unwrap()).unwrap();
    let socket = Connection::connect(address, PATIENCE)?.stream().try_clone()?;
    Ok(Connection::new(StreamOwned::new(session, socket)))
}

/// The reply as text, or why there was none.
pub fn say(client: &mut Client, line: &str) -> String {
    match client.call(&Vec::from_iter(line.split(' '))) {
        Ok(OwnedReply::Error(text)) => format!("-{}", String::from_utf8_lossy(&text)),
        Ok(OwnedReply::Integer(number)) => number.to_string(),
        Ok(reply) => reply.as_str().unwrap_or("nil").to_owned(),
        Err(error) => format!("-{error}"),
    }
}

#[track_caller]
pub fn within(patience: Duration, what: &str, mut is_true: impl FnMut() -> bool) {
    let started = Instant::now();
    while !is_true() {
        assert!(started.elapsed() < patience, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

#[track_caller]
pub fn assert_refused(outcome: Result<String, String>, cause: &str) {
    let message = outcome.expect_err(cause);
    assert!(message.contains(cause), "{message}");
}
