//! A cluster to import into, and the comparison with its source.

use std::process::Command;
use std::thread::JoinHandle;

use braidstream_bench::client::Client;
use braidstream_chaos::lab::Lab;
use braidstream_local::Plan;
pub use braidstream_local::{PATIENCE, until};
use braidstream_runtime::admin::ClusterStatus;
use braidstream_seats::bulk::count_keys;
use braidstream_seats::resp::OwnedReply;
use tempfile::TempDir;

use crate::line::Line;
use crate::valkey::Valkey;

const BINARY: &str = env!("CARGO_BIN_EXE_braidstream");
const PASSWORD: &str = "the cluster's password";

pub struct Rig {
    pub lab: Lab,
    client: Client,
    _folder: TempDir,
}

impl Rig {
    pub fn start(nodes: u32) -> Self {
        Self::prepared(nodes, |_| {})
    }

    pub fn behind_a_line() -> (Self, Line) {
        let mut line = None;
        (Self::prepared(1, |lab| line = Some(Line::to(&mut lab.cluster))), line.unwrap())
    }

    pub fn prepared(nodes: u32, prepare: impl FnOnce(&mut Lab)) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let plan =
            Plan { nodes: Some(nodes), partitions: Some(16), ..Plan::new(BINARY, folder.path()) };
        let mut lab = Lab::without_proxies(plan).unwrap();
        for id in 0..nodes {
            lab.cluster
                .edit_config(id, |config| {
                    (config.password, config.admin_password) =
                        (Some(PASSWORD.into()), Some("admin".into()));
                })
                .unwrap();
        }
        prepare(&mut lab);
        lab.cluster.start_all().unwrap();
        lab.cluster.wait_until(PATIENCE, ClusterStatus::is_settled).unwrap();
        Self { lab, client: Client::new(Some(PASSWORD.into()), PATIENCE), _folder: folder }
    }

    pub fn command(&self, flags: &str) -> Command {
        let mut command = Command::new(BINARY);
        command.args(["import", "--node", &self.lab.cluster.client_address(0)]);
        command.args(flags.split(' ')).env("BRAIDSTREAM_PASSWORD", PASSWORD);
        command
    }

    /// Everything that it printed, as an error if it failed.
    pub fn import(&self, flags: &str) -> Result<String, String> {
        outcome(self.command(flags))
    }

    pub fn spawn(&self, flags: &str) -> JoinHandle<Result<String, String>> {
        let import = self.command(flags);
        std::thread::spawn(|| outcome(import))
    }

    pub fn keys(&self) -> i64 {
        count_keys(&self.lab.cluster.admin()).unwrap()
    }

    pub fn call(&mut self, words: &[&[u8]]) -> OwnedReply {
        self.client.call_via(&self.lab.cluster.client_address(0), words).unwrap()
    }

    pub fn say(&mut self, line: &str) -> OwnedReply {
        self.call(&Vec::from_iter(line.split(' ').map(str::as_bytes)))
    }

    /// The key has the same type, contents and expiry time on both sides.
    #[track_caller]
    pub fn assert_copied(&mut self, source: &mut Valkey, key: &[u8]) {
        let kind = source.call(&[b"TYPE", key]);
        assert_ne!(kind.as_str(), Some("none"));
        let read = if kind.as_str() == Some("hash") { "HGETALL" } else { "GET" };
        for command in [read, "PEXPIRETIME"] {
            let words = [command.as_bytes(), key];
            let [theirs, ours] = [source.call(&words), self.call(&words)];
            let is_equal = match (theirs.as_array(), ours.as_array()) {
                (Some(theirs), Some(ours)) => sorted_fields(theirs) == sorted_fields(ours),
                _ => theirs == ours,
            };
            assert!(is_equal, "{command} {} differs", key.escape_ascii());
        }
    }
}

fn sorted_fields(words: &[OwnedReply]) -> Vec<[Option<&[u8]>; 2]> {
    let mut fields = Vec::from_iter(words.chunks(2).map(|it| [it[0].as_bytes(), it[1].as_bytes()]));
    fields.sort();
    fields
}

pub fn outcome(mut command: Command) -> Result<String, String> {
    let output = command.output().unwrap();
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    if output.status.success() { Ok(text) } else { Err(text) }
}

#[track_caller]
pub fn assert_says(text: &str, part: &str) {
    assert!(text.contains(part), "{part:?} is missing from {text:?}");
}
