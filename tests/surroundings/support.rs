//! A small cluster under the chaos shim, and the seats that it must keep.

use std::fs;
use std::io::ErrorKind;
use std::path::Path;
use std::process::Command;

use braidstream_chaos::lab::Lab;
use braidstream_chaos::lab::network::{Plane, Trouble};
use braidstream_cluster::Rebalance;
use braidstream_control::node_info;
use braidstream_rig::{Rig, Setup, attempt_in, stdout_of};
use braidstream_runtime::admin::ClusterStatus;
use tempfile::TempDir;

pub const PARTITIONS: u32 = 16;
/// Enough for some on every node.
pub const SEATS: usize = 24;

pub fn small(nodes: u32) -> Setup<'static> {
    Setup::nodes(nodes).partitions(PARTITIONS).shim()
}

pub fn running(nodes: u32) -> Rig {
    let mut rig = small(nodes).open();
    start_and_wait(&mut rig);
    rig
}

/// Three founders run. The other nodes have configs, but do not run and are no members.
pub fn with_spares(spares: u32) -> Rig {
    let mut rig = small(3).shim_and_proxies().open();
    (0..spares).for_each(|_| assert!(rig.add_node().unwrap() > 2));
    (0..3).for_each(|node| rig.cluster.start(node).unwrap());
    rig.cluster.found().unwrap();
    rig.wait_until(ClusterStatus::is_settled);
    rig
}

/// Starts and adds the spares. Until the network heals, they have no links to the founders.
pub fn add_spares_unlinked(rig: &mut Rig) {
    let Lab { network, cluster, .. } = &mut rig.lab;
    network.trouble(Trouble::Severed, |it| it.plane == Plane::Link && (it.from > 2) != (it.to > 2));
    cluster.start_stopped().unwrap();
    let spares = cluster.ids().split_off(3);
    let add = spares.iter().map(|&node| node_info(cluster.config(node).me())).collect();
    cluster.admin().rebalance(Rebalance::EvenOut { add, remove: vec![] }, false).unwrap();
    rig.wait_until(|status| spares.iter().all(|&node| status.map.is_alive(node)));
}

/// Returns once every active is at home and every copy in step, whatever the clocks say.
pub fn start_and_wait(rig: &mut Rig) -> ClusterStatus {
    rig.cluster.start_all().unwrap();
    rig.wait_until(|status| {
        status.away_from_home == 0 && status.problems.iter().all(|it| it.contains("clock"))
    })
}

pub fn fill(rig: &Rig) {
    for seat in 0..SEATS {
        rig.ask_until_served(&["SET", &format!("sold{seat}"), "ada"]);
    }
}

pub fn assert_filled(rig: &Rig) {
    for seat in 0..SEATS {
        assert_eq!(rig.ask_until_served(&["GET", &format!("sold{seat}")]).as_str(), Some("ada"));
    }
}

/// A running node may make a file between the listing of a folder and its removal.
pub fn delete_in_use(folder: &Path) {
    while let Err(error) = fs::remove_dir_all(folder) {
        assert_eq!(error.kind(), ErrorKind::DirectoryNotEmpty, "{error}");
    }
}

/// Whether it succeeded, and all that it printed.
pub fn attempt(folder: &Path, line: &str) -> (bool, String) {
    attempt_in(folder, line).map_or_else(|text| (false, text), |text| (true, text))
}

/// Returns a folder with `shim.so`, a library to preload.
pub fn compile_shim(c_source: &str) -> TempDir {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("shim.c"), c_source).unwrap();
    let flags = ["-shared", "-fPIC", "-o", "shim.so", "shim.c"];
    stdout_of(Command::new("cc").args(flags).current_dir(&folder));
    folder
}
