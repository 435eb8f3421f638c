//! A cluster of ledger nodes, from the files that `braidstream init` writes.

use std::path::PathBuf;
use std::sync::Arc;

use braidstream_rig::{Rig, Setup};
use braidstream_runtime::admin::NodeStatus;
use rustls::ClientConfig;

use crate::client::Client;

pub const LEDGER: &str = env!("CARGO_BIN_EXE_ledger");

pub fn start_ledger(nodes: u32, partitions: u32) -> Rig {
    let setup = Setup::nodes(nodes).partitions(partitions);
    let mut rig = setup.init("--client-tls").node_program(LEDGER).open();
    rig.cluster.start_stopped().unwrap();
    rig.run("found --token founding-token");
    rig.settle();
    rig
}

/// A node that is busy with its disk may not answer at the first try.
pub fn status_of(rig: &Rig, id: u32) -> NodeStatus {
    let (admin, address) = (rig.cluster.admin(), rig.address(id));
    (0..10).find_map(|_| admin.node_status(&address, false).ok()).expect("it gives no status")
}

pub fn trust(rig: &Rig) -> Arc<ClientConfig> {
    braidstream_net::trusting(&rig.path("ca.pem")).unwrap()
}

pub fn client_of(rig: &Rig) -> Client {
    Client::new(rig.addresses(), trust(rig), rig.read("password"))
}

pub fn state_dir(rig: &Rig, id: u32) -> PathBuf {
    rig.cluster.data_dir(id).join("ledger")
}
