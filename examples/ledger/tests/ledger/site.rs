//! A cluster of ledger nodes, from the files that `braidstream init` writes.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use braidstream_local::{Cluster, Plan, PortBlock};
use braidstream_runtime::admin::{ClusterStatus, NodeStatus};
use rustls::ClientConfig;
use tempfile::TempDir;

use crate::client::Client;

pub const PATIENCE: Duration = Duration::from_secs(60);
pub const LEDGER: &str = env!("CARGO_BIN_EXE_ledger");

pub struct Site {
    pub cluster: Cluster,
    pub folder: TempDir,
    _ports: PortBlock,
}

impl Site {
    pub fn start(nodes: u16, partitions: u32) -> Self {
        let mut site = Self::init(nodes, partitions);
        site.cluster.start_stopped().unwrap();
        site.manage("found");
        site.settle();
        site
    }

    fn init(nodes: u16, partitions: u32) -> Self {
        let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let mut _ports = PortBlock::find(nodes.into()).unwrap();
        let base = _ports.hand_over();
        let hosts: Vec<_> = (base..base + nodes).map(|port| format!("localhost:{port}")).collect();
        let hosts = hosts.join(",");
        let line = format!("init --dir . --partitions {partitions} --client-tls --hosts {hosts}");
        succeed(braidstream(folder.path(), &line));
        Self { cluster: Cluster::open(Plan::new(LEDGER, folder.path())).unwrap(), folder, _ports }
    }

    pub fn settle(&mut self) {
        self.cluster.wait_until(PATIENCE, ClusterStatus::is_settled).unwrap();
    }

    pub fn node_status(&self, id: u32) -> NodeStatus {
        let (admin, address) = (self.cluster.admin(), self.cluster.client_address(id));
        (0..10).find_map(|_| admin.node_status(&address, false).ok()).expect("it gives no status")
    }

    /// A `braidstream` command for this cluster.
    pub fn command(&self, line: &str) -> Command {
        let node = self.cluster.client_address(0);
        let line = format!("{line} --node {node} --ca ca.pem --password-file admin-password");
        braidstream(self.folder.path(), &line)
    }

    /// Returns what the command printed.
    pub fn manage(&self, line: &str) -> String {
        succeed(self.command(line))
    }

    pub fn tls(&self) -> Arc<ClientConfig> {
        braidstream_net::trusting(&self.folder.path().join("ca.pem")).unwrap()
    }

    pub fn password(&self) -> String {
        fs::read_to_string(self.folder.path().join("password")).unwrap().trim().into()
    }

    pub fn client(&self) -> Client {
        let addresses = self.cluster.ids().into_iter().map(|id| self.cluster.client_address(id));
        Client::new(addresses.collect(), self.tls(), self.password())
    }

    pub fn state_dir(&self, id: u32) -> PathBuf {
        self.cluster.data_dir(id).join("ledger")
    }
}

/// Cargo tells a test only of its own package's programs, and puts the others beside them.
pub fn braidstream(folder: &Path, line: &str) -> Command {
    let mut command = Command::new(Path::new(LEDGER).with_file_name("braidstream"));
    command.current_dir(folder).args(line.split(' '));
    command
}

pub fn succeed(mut command: Command) -> String {
    let output = command.output().expect("run `cargo build` first");
    assert!(output.status.success(), "{command:?}: {output:?}");
    String::from_utf8(output.stdout).unwrap()
}
