//! What a client is told when its keys are elsewhere, or cannot be reached, on real nodes.

mod differences;
mod maps;
mod messages;
mod order;
mod redirections;
#[allow(dead_code)]
#[path = "../events/rig.rs"]
mod rig;
mod watches;

use braidstream_chaos::lab::Lab;
use braidstream_local::Plan;
use braidstream_seats::port::partition_of;
use braidstream_seats::resp::key_slot;
use tempfile::TempDir;

use crate::rig::{PATIENCE, Rig};

fn three_nodes_behind_proxies() -> (TempDir, Lab) {
    let folder = tempfile::tempdir().unwrap();
    let plan = Plan::new(env!("CARGO_BIN_EXE_braidstream"), folder.path());
    let mut lab = Lab::open(Plan { nodes: Some(3), partitions: Some(32), ..plan }).unwrap();
    lab.cluster.start_all().unwrap();
    lab.cluster.wait_until(PATIENCE, |status| status.is_settled()).unwrap();
    (folder, lab)
}

impl Rig {
    /// The nodes that hold a key's copies, the active first.
    fn holders(&self, key: &str) -> Vec<u32> {
        let map = self.cluster.admin().status().unwrap().map;
        let partition = partition_of(key_slot(key.as_bytes()), map.partitions().count());
        let assignment = map.assignment(partition).unwrap();
        let mut holders = assignment.copies.to_vec();
        holders.sort_by_key(|&node| Some(node) != assignment.active.map(|it| it.node));
        holders
    }
}
