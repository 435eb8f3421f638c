//! Clusters, the two commands, and reading keys back.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use braidstream_backup::Time;
use braidstream_bench::client::Client;
use braidstream_chaos::lab::Lab;
use braidstream_local::{Cluster, Plan, Process, Turn};
pub use braidstream_rig::{PATIENCE, Twice, program, resend};
use braidstream_rig::{command_in, eventually, until_obeyed};
use braidstream_seats::resp::{OwnedReply, Value};
use tempfile::TempDir;

/// A folder to run commands in. They inherit no credentials or proxy from the test's environment.
pub struct Site {
    folder: TempDir,
    pub environment: Vec<(&'static str, String)>,
    /// A test holds ports while it waits for more, so too many at once would wait for each other.
    _turn: Turn,
}

impl Site {
    pub fn new() -> Self {
        let _turn = Turn::shared();
        Self { folder: braidstream_folders::in_memory(), environment: Vec::new(), _turn }
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    pub fn plan(&self, nodes: u32, partitions: u32) -> Plan {
        let plan = Plan::new(program(), self.path(&format!("cluster-{}", rand::random::<u32>())));
        Plan { nodes: Some(nodes), partitions: Some(partitions), ..plan }
    }

    /// Its node never runs. A command that is given its environment has its clocks.
    pub fn machine(&self) -> Lab {
        Lab::without_proxies(self.plan(1, 1)).unwrap()
    }

    pub fn command_on(&self, machine: &mut Lab, line: &str) -> Command {
        let mut command = self.command(line);
        command.envs(&*machine.cluster.env(0).unwrap());
        command
    }

    pub fn cluster(&self, nodes: u32, partitions: u32) -> Cluster {
        let mut cluster = Cluster::open(self.plan(nodes, partitions)).unwrap();
        cluster.start_all().unwrap();
        cluster.wait_healthy(PATIENCE).unwrap();
        cluster
    }

    pub fn command(&self, line: &str) -> Command {
        let mut command = command_in(self.folder.path(), line.trim_end());
        command.env_clear().envs(self.environment.clone());
        command
    }

    pub fn spawn(&self, line: &str) -> Process {
        Process::spawn(self.command(line)).unwrap()
    }

    pub fn spawn_with_errors_in(&self, file: &str, line: &str) -> Process {
        let mut command = self.command(line);
        command.stderr(fs::File::create(self.path(file)).unwrap());
        Process::spawn(command).unwrap()
    }

    /// What it printed, or else why it failed.
    pub fn attempt(&self, line: &str) -> Result<String, String> {
        let output = self.command(line).output().unwrap();
        let [out, error] = [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
        if output.status.success() { Ok(out) } else { Err(error) }
    }

    #[track_caller]
    pub fn run(&self, line: &str) -> String {
        self.attempt(line).expect(line)
    }

    /// [`Self::run`], where it does not matter to the test if an election delays the command.
    #[track_caller]
    pub fn insist(&self, line: &str) -> String {
        until_obeyed(|| self.attempt(line))
    }

    #[track_caller]
    pub fn refuses(&self, line: &str, why: &str) {
        let error = self.attempt(line).expect_err(line);
        assert!(error.contains(why), "{line}: {error}");
    }

    /// Has `nodes` replace their lineage. `flags` go to the same command.
    #[track_caller]
    pub fn recover(&self, cluster: &Cluster, nodes: &[u32], flags: &str) {
        let first = cluster.client_address(nodes[0]);
        let lineage = wait_for(|| cluster.admin().node_status(&first, false).ok()?.lineage).id;
        self.run(&format!("recover --replace {lineage} {} --yes {flags}", named(cluster, nodes)));
    }

    #[track_caller]
    pub fn recover_as_a_copy(&self, cluster: &Cluster) {
        self.run(&format!("recover --copy {} --yes", named(cluster, &cluster.ids())));
    }

    /// The first and last moment of each stretch that can be restored.
    pub fn spans(&self, place: &str) -> Vec<(Time, Time)> {
        let listing = self.attempt(&format!("backup --to {place} --list")).unwrap_or_default();
        let spans = listing.lines().filter_map(|line| line.strip_prefix("can restore "));
        let ends = spans.map(|span| span.split_once(" to ").unwrap_or((span, span)));
        ends.map(|(from, to)| (from.parse().unwrap(), to.parse().unwrap())).collect()
    }

    /// Waits until a follower has everything up to now.
    pub fn wait_for_backup(&self, place: &str) -> (Time, Time) {
        let wanted = now();
        wait_for(|| self.spans(place).pop().filter(|&(_, to)| to > wanted))
    }

    /// Restores into a new node, and reads that.
    #[track_caller]
    pub fn restored(&self, flags: &str) -> Contents {
        let cluster = self.cluster(1, 2);
        self.run(&format!("restore {} {flags}", node(&cluster)));
        contents(&cluster)
    }

    pub fn segments(&self, place: &str) -> Vec<PathBuf> {
        let paths = fs::read_dir(self.path(place)).unwrap().map(|entry| entry.unwrap().path());
        let mut paths =
            Vec::from_iter(paths.filter(|it| it.extension() == Some("segment".as_ref())));
        paths.sort();
        paths
    }
}

pub fn node(cluster: &Cluster) -> String {
    format!("--node {}", cluster.client_address(0))
}

/// The flag that names `nodes` for `recover`. Returns once they all answer.
fn named(cluster: &Cluster, nodes: &[u32]) -> String {
    let addresses = Vec::from_iter(nodes.iter().map(|&id| cluster.client_address(id)));
    for address in &addresses {
        wait_for(|| cluster.admin().node_status(address, false).ok());
    }
    format!("--nodes {}", addresses.join(","))
}

pub fn now() -> Time {
    Time::ago(Duration::ZERO)
}

#[track_caller]
pub fn wait_for<T>(look: impl FnMut() -> Option<T>) -> T {
    eventually("it happens", look)
}

/// Sends each line as a command, which must succeed.
pub fn say(cluster: &Cluster, lines: impl IntoIterator<Item = impl AsRef<str>>) {
    let (mut client, seed) = (Client::new(None, PATIENCE), cluster.client_address(0));
    for line in lines {
        let words = Vec::from_iter(line.as_ref().split(' '));
        let reply = resend(Twice::of(&words), || client.call_via(&seed, &words).unwrap());
        assert!(!matches!(reply, Value::Error(_)), "{reply:?}");
    }
}

/// Strings and hashes, with and without expiries, in many slots.
pub fn fill(cluster: &Cluster, name: &str) {
    let lines = (0..40).map(|index| {
        [
            format!("SET {name}:sold:{index} {}", "buyer".repeat(index)),
            format!("SET {name}:held:{index} ada PX {}", 3_600_000 + index),
            format!("HSET {name}:order:{index} seat {index} buyer ada"),
            format!("PEXPIREAT {name}:order:{} 99999999999999", index / 2),
        ]
    });
    say(cluster, lines.flatten());
}

/// Each key's value, or its fields in order, and its expiry or -1.
pub type Contents = BTreeMap<String, (Vec<String>, i64)>;

/// Nothing may be changing, and no node failing.
pub fn contents(cluster: &Cluster) -> Contents {
    let (mut client, mut contents) = (Client::new(None, PATIENCE), Contents::new());
    let text = |reply: &OwnedReply| reply.as_bytes().unwrap().escape_ascii().to_string();
    let (node, mut cursor) = (cluster.client_address(cluster.ids()[0]), "0".to_owned());
    loop {
        // A healthy cluster may still be handing actives back, which would end a `SCAN`.
        let page = client.call_via(&node, &["CLUSTERSCAN", &cursor]).unwrap();
        let Some([next, keys]) = page.as_array() else { panic!("{page:?}") };
        for key in keys.as_array().unwrap() {
            let mut ask = |command: &str| {
                client.call_via(&node, &[command.as_bytes(), key.as_bytes().unwrap()]).unwrap()
            };
            let value = match ask("GET") {
                Value::Error(_) => ask("HGETALL").as_array().unwrap().iter().map(text).collect(),
                string => vec![text(&string)],
            };
            contents.insert(text(key), (value, ask("PEXPIRETIME").as_integer().unwrap()));
        }
        cursor = text(next);
        if cursor == "0" {
            return contents;
        }
    }
}
