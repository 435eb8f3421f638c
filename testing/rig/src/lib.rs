//! A cluster of real node processes in a temporary folder, and the ways in which tests use one.
//!
//! ```no_run
//! use braidstream_rig::{Rig, Setup};
//!
//! let mut rig = Rig::start(3);
//! assert_eq!(rig.say("SET seat ada"), "OK");
//! rig.cluster.kill(1).unwrap();
//! rig.wait_until(|status| !status.map.is_alive(1));
//! assert!(rig.run("status").contains("2 of 3 nodes up"));
//!
//! let rig = Setup::nodes(5).shim_and_proxies().edit(|it| it.max_connections = 10).start();
//! rig.network.heal();
//! ```
//!
//! Everything here panics when it fails, and a test that panics prints the end of each node's log.

mod commands;
mod observing;
mod placement;
mod requests;
mod resending;
mod setup;

use std::ops::{Deref, DerefMut};
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, thread};

use braidstream_bench::client::Client;
use braidstream_chaos::lab::Lab;
use braidstream_cluster::Map;
use braidstream_config::Config;
pub use braidstream_local::{PATIENCE, eventually, until, within};
use braidstream_local::{PortBlock, Turn};
use braidstream_runtime::admin::ClusterStatus;
use parking_lot::Mutex;
use tempfile::TempDir;

pub use crate::commands::{
    Outcome, assert_refused, assert_says, attempt_in, command, command_in, outcome, program,
    stdout_of, until_obeyed,
};
pub use crate::observing::Series;
pub use crate::placement::actives_on;
pub use crate::requests::{Wire, assert_ok, call, connect, show, was_closed};
pub use crate::resending::{Twice, resend};
pub use crate::setup::Setup;

const LOG_LINES_SHOWN: usize = 20;

/// It dereferences to its [`Lab`], which has the `cluster`, the `network` and the faults.
pub struct Rig {
    pub lab: Lab,
    /// As it was when the cluster last settled.
    pub map: Map,
    /// A hash tag for each partition.
    pub tags: Vec<u32>,
    /// It holds the nodes' folders, and commands run in it.
    pub folder: TempDir,
    timeout: Duration,
    client: Mutex<Option<Client>>,
    _ports: PortBlock,
    _turn: Option<Turn>,
}

impl Rig {
    /// A settled cluster with the defaults of [`Setup`].
    #[track_caller]
    pub fn start(nodes: u32) -> Self {
        Setup::nodes(nodes).start()
    }

    /// Starts the nodes that are not running, founds the cluster if it is new, and lets it settle.
    #[track_caller]
    pub fn start_all(&mut self) -> ClusterStatus {
        self.cluster.start_all().unwrap();
        self.disconnect();
        self.settle()
    }

    /// Waits until there is a Raft leader, every copy is in step and every active is at home.
    #[track_caller]
    pub fn settle(&mut self) -> ClusterStatus {
        let status = self.wait_until(|status| status.is_settled() && status.raft_leader.is_some());
        self.map = status.map.clone();
        status
    }

    /// Fails at once if a node ends unasked.
    #[track_caller]
    pub fn wait_until(&mut self, wanted: impl Fn(&ClusterStatus) -> bool) -> ClusterStatus {
        self.lab.cluster.wait_until(self.timeout, wanted).unwrap()
    }

    pub fn edit_configs(&mut self, edit: impl Fn(&mut Config)) {
        for node in self.cluster.ids() {
            self.cluster.edit_config(node, &edit).unwrap();
        }
    }

    /// A node's config as the node would load it now.
    pub fn config(&self, node: u32) -> Config {
        Config::load(&self.cluster.folder().config_path(node)).unwrap()
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    /// A file in the folder, without the white space around its text.
    pub fn read(&self, name: &str) -> String {
        fs::read_to_string(self.path(name)).unwrap().trim().to_owned()
    }

    pub fn write(&self, name: &str, text: &str) {
        replace_file(&self.path(name), text.as_bytes());
    }
}

/// Replaces a file in one step, so that a running node never reads half of it.
pub fn replace_file(path: &Path, bytes: &[u8]) {
    let draft = path.with_added_extension("draft");
    fs::write(&draft, bytes).and_then(|()| fs::rename(draft, path)).unwrap();
}

impl Deref for Rig {
    type Target = Lab;

    fn deref(&self) -> &Lab {
        &self.lab
    }
}

impl DerefMut for Rig {
    fn deref_mut(&mut self) -> &mut Lab {
        &mut self.lab
    }
}

impl Drop for Rig {
    fn drop(&mut self) {
        for node in self.cluster.ids().into_iter().filter(|_| thread::panicking()) {
            let log = self.cluster.folder().log_tail(node, LOG_LINES_SHOWN);
            eprintln!("node {node} at {}:\n{log}", self.address(node));
        }
    }
}
