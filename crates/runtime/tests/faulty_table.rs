//! A table with bugs, in an embedded node.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};
use std::{env, fs, io};

use braidstream_config::{Address, ClusterId, Config, Member};
use braidstream_local::{PortBlock, Process};
use braidstream_node::{Application, Call, Expired, Refusal, Table, TableSnapshot, UnixMillis};
use braidstream_replication::{MAX_CHANGE_BYTES, PartitionId, Seqno};
use braidstream_runtime::admin::Admin;
use braidstream_runtime::{Route, SimplePort};
use braidstream_seats::resp::{Connection, Value};
use tempfile::TempDir;

/// Set for the copy of this program that is the node.
const CONFIG_VARIABLE: &str = "FAULTY_NODE_CONFIG";
/// Set too if its tables are to be durable.
const DURABLE_VARIABLE: &str = "FAULTY_NODE_IS_DURABLE";
/// While the node's folder has this, a table that applies a change of `STICKY_BYTES` is stuck.
const GLUE: &str = "glue";
const STICKY_BYTES: usize = 4 << 20;
const PATIENCE: Duration = Duration::from_secs(60);

static EXPIRIES: AtomicUsize = AtomicUsize::new(0);
/// The room in all the threads' workspaces.
static KEPT_BYTES: AtomicUsize = AtomicUsize::new(0);

/// Holds nothing. It makes a change of the size that a request names, and panics at any other
/// request. Its expiries are too large. A reply says how many of those there have been, or if no
/// change was asked for, what the workspaces keep.
struct Faulty<const IS_DURABLE: bool>(PartitionId);

fn make_change(change: &mut Vec<u8>, bytes: usize) {
    let before = change.capacity();
    change.resize(bytes, 1);
    KEPT_BYTES.fetch_add(change.capacity() - before, Relaxed);
}

impl<const IS_DURABLE: bool> Application for Faulty<IS_DURABLE> {
    type Table = Self;
    const NAME: &str = "faulty";

    fn open(&self, partition: PartitionId) -> io::Result<Self> {
        Ok(Self(partition))
    }
}

impl<const IS_DURABLE: bool> Table for Faulty<IS_DURABLE> {
    type Snapshot = Self;
    type Workspace = Vec<u8>;
    const IS_DURABLE: bool = IS_DURABLE;

    fn evaluate<'w>(
        &self,
        call: Call,
        change: &'w mut Vec<u8>,
        reply: &mut Vec<u8>,
    ) -> io::Result<&'w [u8]> {
        let last_word = str::from_utf8(call.body).unwrap().lines().last().unwrap();
        make_change(change, last_word.parse().expect("a bug in the table"));
        let count = if change.is_empty() { &KEPT_BYTES } else { &EXPIRIES };
        reply.extend(format!("+{}\r\n", count.load(Relaxed)).bytes());
        Ok(change)
    }

    fn expire<'w>(&mut self, _: UnixMillis, change: &'w mut Vec<u8>) -> Expired<'w> {
        EXPIRIES.fetch_add(1, Relaxed);
        make_change(change, MAX_CHANGE_BYTES + 1);
        Expired { change, keys: 1, more: true }
    }

    fn shrink(change: &mut Vec<u8>) {
        KEPT_BYTES.fetch_sub(std::mem::take(change).capacity(), Relaxed);
    }

    fn is_valid_change(_: &[u8]) -> bool {
        false
    }

    fn stage(&mut self, _: Seqno, _: &[u8]) -> io::Result<()> {
        Ok(())
    }

    fn discard_staged(&mut self) {}

    fn apply(&mut self, _: Seqno, change: &[u8]) -> io::Result<()> {
        while change.len() == STICKY_BYTES && fs::exists(GLUE)? {
            fs::write(format!("stuck-{}", self.0), "")?;
            std::thread::sleep(Duration::from_millis(50));
        }
        Ok(())
    }

    fn snapshot(&self, _: Seqno) -> io::Result<Self> {
        Ok(Self(self.0))
    }

    fn successor(&self, _: bool) -> io::Result<Self> {
        Ok(Self(self.0))
    }

    fn absorb(&mut self, _: &[u8]) -> io::Result<()> {
        Ok(())
    }
}

impl<const IS_DURABLE: bool> TableSnapshot for Faulty<IS_DURABLE> {
    fn since(&self) -> Seqno {
        0
    }

    fn read_chunk(&mut self, _: &mut Vec<u8>) -> io::Result<bool> {
        Ok(false)
    }
}

fn run_node<const IS_DURABLE: bool>(path: &Path) {
    let config = Config::load(path).unwrap();
    braidstream_runtime::run(path, config, Faulty::<IS_DURABLE>(0), |context| {
        SimplePort::open(context, |words, _| {
            Ok(Route::Write(str::from_utf8(words[0]).unwrap().parse().unwrap()))
        })
    })
    .unwrap();
}

struct Node {
    process: Process,
    address: String,
    log: PathBuf,
    started: Instant,
    /// The one that is asked.
    partition: PartitionId,
    folder: TempDir,
    _ports: PortBlock,
}

impl Node {
    fn start() -> Self {
        Self::start_with(1, false, None)
    }

    /// Runs the calling test again as the node. In that copy it does not return.
    fn start_with(partitions: u32, is_durable: bool, table_threads: Option<usize>) -> Self {
        if let Some(path) = env::var_os(CONFIG_VARIABLE) {
            match env::var_os(DURABLE_VARIABLE) {
                Some(_) => run_node::<true>(path.as_ref()),
                None => run_node::<false>(path.as_ref()),
            }
            std::process::exit(0);
        }
        let (folder, mut ports) = (braidstream_folders::in_memory(), PortBlock::find(1).unwrap());
        let (path, log) = (folder.path().join("config.toml"), folder.path().join("log"));
        let address = Address::loopback(ports.hand_over());
        let members = vec![Member::at(0, address.clone()).unwrap()];
        Config { partitions, table_threads, ..Config::new(ClusterId(1), 0, members) }
            .save(&path)
            .unwrap();
        let mut node = Command::new(env::current_exe().unwrap());
        node.args(["--nocapture", "--test-threads=1"]);
        node.env(CONFIG_VARIABLE, &path).current_dir(&folder);
        node.envs(is_durable.then_some((DURABLE_VARIABLE, "")));
        node.stderr(fs::File::create(&log).unwrap());
        let (process, address) = (Process::spawn(node).unwrap(), address.to_string());
        Self { process, address, log, started: Instant::now(), partition: 0, folder, _ports: ports }
    }

    /// Founds the cluster if need be. Gives the reply, or the error's text, or nothing.
    fn ask(&self, word: &str) -> String {
        assert!(self.started.elapsed() < PATIENCE, "the node is still running");
        std::thread::sleep(Duration::from_millis(50));
        Admin::new([self.address.clone()]).found(false).ok();
        let client = Connection::connect(&self.address, Duration::from_secs(3));
        match client.and_then(|mut client| client.call(&[&self.partition.to_string(), word])) {
            Ok(Value::Simple(text) | Value::Error(text)) => String::from_utf8_lossy(&text).into(),
            _ => String::new(),
        }
    }

    /// Asks until the answer is the `wanted` one. The node must not stop.
    fn insist(&mut self, size: usize, wanted: impl Fn(&str) -> bool) {
        while !wanted(&self.ask(&size.to_string())) {
            let exit = self.process.try_wait().unwrap();
            assert!(exit.is_none(), "{}", fs::read_to_string(&self.log).unwrap());
        }
    }
}

#[test]
fn a_panic_in_a_table_or_a_router_fails_only_its_request() {
    let mut node = Node::start();
    node.insist(1, |it| it.parse::<usize>().is_ok());
    assert_eq!(node.ask("ANYTHING"), Refusal::Panicked.message());
    assert!(fs::read_to_string(&node.log).unwrap().contains("a bug in the table"));

    node.partition = 7;
    assert_eq!(node.ask("1"), Refusal::Panicked.message());
    assert!(fs::read_to_string(&node.log).unwrap().contains("the router named no partition"));
    node.partition = 0;
    node.insist(1, |it| it.parse::<usize>().is_ok());
}

#[test]
fn a_change_that_is_too_large_is_dropped_and_the_node_goes_on() {
    let mut node = Node::start();
    node.insist(MAX_CHANGE_BYTES + 1, |it| it.starts_with("ERR a request may change at most 16"));
    node.insist(MAX_CHANGE_BYTES, |it| it.parse::<usize>().is_ok());
    node.insist(1, |it| it.parse().is_ok_and(|expiries: usize| expiries > 1));
}

#[test]
fn threads_that_sleep_keep_nothing_of_a_large_change() {
    let mut node = Node::start();
    node.insist(MAX_CHANGE_BYTES, |it| it.parse::<usize>().is_ok());
    node.insist(0, |it| it == "0");
}

/// Four are as far behind as all of a node's durable tables may be.
#[test]
fn stuck_tables_hold_up_no_other_partition() {
    stick_four_tables(None);
}

#[test]
fn stuck_tables_hold_up_no_link_that_shares_their_thread() {
    stick_four_tables(Some(0));
}

fn stick_four_tables(table_threads: Option<usize>) {
    let mut node = Node::start_with(8, true, table_threads);
    let (folder, is_stored) = (node.folder.path().to_owned(), |it: &str| it.parse::<u64>().is_ok());
    fs::write(folder.join(GLUE), "").unwrap();
    for partition in 1..=4 {
        node.partition = partition;
        node.insist(STICKY_BYTES, |_| folder.join(format!("stuck-{partition}")).exists());
    }
    node.partition = 0;
    node.insist(1, is_stored);
    node.insist(1 << 20, is_stored);

    fs::remove_file(folder.join(GLUE)).unwrap();
    for partition in 0..=4 {
        node.partition = partition;
        node.insist(STICKY_BYTES, is_stored);
    }
}
