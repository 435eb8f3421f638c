//! A small cluster under the chaos shim, and a patient client.

use std::fs;
use std::io::ErrorKind;
use std::path::Path;
use std::process::{Command, Output};

use braidstream_chaos::lab::Lab;
use braidstream_chaos::lab::network::{Plane, Trouble};
use braidstream_cluster::Rebalance;
use braidstream_control::node_info;
use braidstream_local::Plan;
pub use braidstream_local::{PATIENCE, eventually};
use braidstream_runtime::admin::ClusterStatus;
use braidstream_seats::resp::{Connection, OwnedReply};
use tempfile::TempDir;

pub const BINARY: &str = env!("CARGO_BIN_EXE_braidstream");
pub const PARTITIONS: u32 = 16;
/// Enough for some on every node.
pub const SEATS: usize = 24;

pub struct Rig {
    pub lab: Lab,
    _folder: TempDir,
}

impl Rig {
    /// Starts nothing.
    pub fn new(nodes: u32) -> Self {
        Self::open(nodes, Lab::without_proxies)
    }

    pub fn open(nodes: u32, open_lab: fn(Plan) -> anyhow::Result<Lab>) -> Self {
        let _folder = tempfile::tempdir().unwrap();
        let plan = Plan::new(BINARY, _folder.path());
        let plan = Plan { nodes: Some(nodes), partitions: Some(PARTITIONS), ..plan };
        Self { lab: open_lab(plan).unwrap(), _folder }
    }

    pub fn running(nodes: u32) -> Self {
        let mut rig = Self::new(nodes);
        rig.start_all();
        rig
    }

    /// Three founders run. The other nodes have configs, but do not run and are no members.
    pub fn with_spares(spares: u32) -> Self {
        let mut rig = Self::open(3, Lab::open);
        (0..spares).for_each(|_| assert!(rig.lab.add_node().unwrap() > 2));
        (0..3).for_each(|node| rig.lab.cluster.start(node).unwrap());
        rig.lab.cluster.found().unwrap();
        rig.wait_until(ClusterStatus::is_settled);
        rig
    }

    /// Starts and adds the spares. Until the network heals, they have no links to the founders.
    pub fn add_spares_unlinked(&mut self) {
        let Lab { network, cluster, .. } = &mut self.lab;
        network.trouble(Trouble::Severed, |it| {
            it.plane == Plane::Link && (it.from > 2) != (it.to > 2)
        });
        cluster.start_stopped().unwrap();
        let spares = cluster.ids().split_off(3);
        let add = spares.iter().map(|&node| node_info(cluster.config(node).me())).collect();
        cluster.admin().rebalance(Rebalance::EvenOut { add, remove: vec![] }, false).unwrap();
        self.wait_until(|status| spares.iter().all(|&node| status.map.is_alive(node)));
    }

    /// Returns once every active is at home and every copy in step, whatever the clocks say.
    pub fn start_all(&mut self) -> ClusterStatus {
        self.lab.cluster.start_all().unwrap();
        self.wait_until(|status| {
            status.away_from_home == 0 && status.problems.iter().all(|it| it.contains("clock"))
        })
    }

    pub fn wait_until(&mut self, wanted: impl Fn(&ClusterStatus) -> bool) -> ClusterStatus {
        self.lab.cluster.wait_until(PATIENCE, wanted).unwrap()
    }

    /// One request to one node.
    pub fn ask(&self, node: u32, words: &[&str]) -> Option<OwnedReply> {
        let address = self.lab.cluster.client_address(node);
        Connection::connect(address, PATIENCE).and_then(|mut it| it.call(words)).ok()
    }

    /// Goes round the nodes until one gives a reply that is no error.
    pub fn call(&self, words: &[&str]) -> OwnedReply {
        eventually(&words.join(" "), || {
            let mut replies =
                self.lab.cluster.ids().into_iter().filter_map(|id| self.ask(id, words));
            replies.find(|reply| !matches!(reply, OwnedReply::Error(_)))
        })
    }

    pub fn fill(&self) {
        for seat in 0..SEATS {
            self.call(&["SET", &format!("sold{seat}"), "ada"]);
        }
    }

    pub fn assert_filled(&self) {
        for seat in 0..SEATS {
            assert_eq!(self.call(&["GET", &format!("sold{seat}")]).as_str(), Some("ada"));
        }
    }

    pub fn log(&self, node: u32) -> String {
        fs::read_to_string(self.lab.cluster.folder().log_path(node)).unwrap()
    }

    pub fn clear_log(&self, node: u32) {
        fs::write(self.lab.cluster.folder().log_path(node), "").unwrap();
    }

    /// Waits for one node to end by itself with an error, and returns its log.
    pub fn wait_for_failure(&mut self, node: u32) -> String {
        let exit = eventually("the node stops", || self.lab.cluster.take_exits().unwrap().pop());
        assert_eq!((exit.0, exit.1.code()), (node, Some(1)), "{}", self.log(exit.0));
        self.log(node)
    }
}

/// A running node may make a file between the listing of a folder and its removal.
pub fn delete_in_use(folder: &Path) {
    while let Err(error) = fs::remove_dir_all(folder) {
        assert_eq!(error.kind(), ErrorKind::DirectoryNotEmpty, "{error}");
    }
}

pub fn command(line: &str) -> Command {
    let mut command = Command::new(BINARY);
    command.args(line.split(' '));
    command
}

/// Whether it succeeded, and all that it printed.
pub fn attempt(folder: &Path, line: &str) -> (bool, String) {
    let Output { status, stdout, stderr } = command(line).current_dir(folder).output().unwrap();
    (status.success(), String::from_utf8([stdout, stderr].concat()).unwrap())
}
