//! A table that panics, in a program that is built to unwind, as tests are.

use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};
use std::{env, fs, io};

use braidstream_config::{Address, ClusterId, Config, Member};
use braidstream_local::{PortBlock, Process};
use braidstream_node::{Application, Call, Table, TableSnapshot};
use braidstream_replication::{PartitionId, Seqno};
use braidstream_runtime::admin::Admin;
use braidstream_runtime::{Route, SimplePort};
use braidstream_seats::resp::Connection;

/// Set for the copy of this program that is the node.
const CONFIG_VARIABLE: &str = "PANICKING_NODE_CONFIG";
const PATIENCE: Duration = Duration::from_secs(60);

/// Holds nothing, and panics at any request.
struct Faulty;

impl Application for Faulty {
    type Table = Self;
    const NAME: &str = "faulty";

    fn open(&self, _: PartitionId) -> io::Result<Self> {
        Ok(Self)
    }
}

impl Table for Faulty {
    type Snapshot = Self;
    type Workspace = ();

    fn evaluate<'w>(&self, _: Call, (): &'w mut (), _: &mut Vec<u8>) -> io::Result<&'w [u8]> {
        panic!("a bug in the table")
    }

    fn is_valid_change(_: &[u8]) -> bool {
        false
    }

    fn stage(&mut self, _: Seqno, _: &[u8]) -> io::Result<()> {
        Ok(())
    }

    fn discard_staged(&mut self) {}

    fn apply(&mut self, _: Seqno, _: &[u8]) -> io::Result<()> {
        Ok(())
    }

    fn snapshot(&self, _: Seqno) -> io::Result<Self> {
        Ok(Self)
    }

    fn successor(&self, _: bool) -> io::Result<Self> {
        Ok(Self)
    }

    fn absorb(&mut self, _: &[u8]) -> io::Result<()> {
        Ok(())
    }
}

impl TableSnapshot for Faulty {
    fn since(&self) -> Seqno {
        0
    }

    fn read_chunk(&mut self, _: &mut Vec<u8>) -> io::Result<bool> {
        Ok(false)
    }
}

fn run_node(path: &Path) {
    let config = Config::load(path).unwrap();
    braidstream_runtime::run(path, config, Faulty, |context| {
        SimplePort::open(context, |_, _| Ok(Route::Write(0)))
    })
    .unwrap();
}

#[test]
fn a_panic_in_a_table_stops_the_node() {
    if let Some(path) = env::var_os(CONFIG_VARIABLE) {
        return run_node(path.as_ref());
    }
    let (folder, mut ports) = (tempfile::tempdir().unwrap(), PortBlock::find(1).unwrap());
    let (path, log) = (folder.path().join("config.toml"), folder.path().join("log"));
    let address = Address::loopback(ports.hand_over());
    let members = vec![Member::at(0, address.clone()).unwrap()];
    Config { partitions: 1, ..Config::new(ClusterId(1), 0, members) }.save(&path).unwrap();
    let mut node = Command::new(env::current_exe().unwrap());
    node.arg("--nocapture").env(CONFIG_VARIABLE, &path).current_dir(&folder);
    node.stderr(fs::File::create(&log).unwrap());
    let mut node = Process::spawn(node).unwrap();

    let (admin, started) = (Admin::new([address.to_string()]), Instant::now());
    let exit = loop {
        if let Some(exit) = node.try_wait().unwrap() {
            break exit;
        }
        assert!(started.elapsed() < PATIENCE, "the node is still running");
        admin.found(false).ok();
        let client = Connection::connect(address.to_string(), Duration::from_secs(1));
        client.and_then(|mut client| client.call(&["ANYTHING"])).ok();
        std::thread::sleep(Duration::from_millis(50));
    };
    assert_eq!(exit.signal(), Some(libc::SIGABRT));
    assert!(fs::read_to_string(log).unwrap().contains("a bug in the table"));
}
