//! Raft files that earlier releases wrote. Never replace one: add another.
//!
//! `0.5.0-real-N` are those of three nodes at ports 7000 to 7002. `0.5.0-drill-N` are copies of
//! them that then ran at ports 7100 to 7102.

use std::fs;
use std::thread::sleep;

use braidstream_cluster::CLUSTER_VERSION;
use braidstream_config::{Address, ClusterId, Member};
use braidstream_replication::NodeId;
use serde_json::json;

use super::cluster::{A_WHILE, Cluster, eventually};
use crate::storage::{Folder, Store};
use crate::{Control, Error, Intent};

fn load(cluster: &Cluster, id: NodeId, name: &str) {
    let path = format!("{}/src/tests/raft-files/{name}.bin", env!("CARGO_MANIFEST_DIR"));
    cluster.write_log(id, &fs::read(path).unwrap());
}

fn open(cluster: &Cluster) -> Store {
    Store::open(&cluster.configs[0], Box::new(Folder::new(&cluster.configs[0]))).unwrap().0
}

/// Its configs have the real cluster's addresses, and routes to ports that are free.
fn with_folders(kinds: [&str; 3]) -> Cluster {
    let mut cluster = Cluster::new(3, 0);
    cluster.add_proxies();
    for config in &mut cluster.configs {
        config.listen.control = Some(config.control_listen());
        config.cluster_id = ClusterId(0xc0ffee);
        let member = |id: u16| Member::at(id.into(), Address::loopback(7000 + id)).unwrap();
        config.members = (0..3).map(member).collect();
    }
    (0..).zip(kinds).for_each(|(id, kind)| load(&cluster, id, &format!("0.5.0-{kind}-{id}")));
    cluster
}

fn start(cluster: &mut Cluster) {
    (0..3).for_each(|id| cluster.start(id));
}

fn upgrade(cluster: &Cluster) {
    eventually("it is upgraded", || cluster.on(0, Control::upgrade).ok());
}

#[test]
fn old_folders_elect_no_leader_until_an_operator_upgrades_them() {
    let mut cluster = with_folders(["real"; 3]);
    start(&mut cluster);
    sleep(A_WHILE);
    assert!((0..3).all(|id| !cluster.is_leading(id) && cluster.lineage(id).is_provisional()));
    cluster.await_reason(0, "braidstream upgrade");
    upgrade(&cluster);
    cluster.await_service(&[0, 1, 2], cluster.lineage(0).id);
    assert_eq!(cluster.on(1, Control::upgrade), Ok(false));
}

#[test]
fn the_upgrade_renews_the_lineage_once_and_takes_only_the_clusters_own_old_folders() {
    let mut cluster = with_folders(["real"; 3]);
    start(&mut cluster);
    upgrade(&cluster);
    cluster.registered(0);
    let renewed = cluster.lineage(0);
    assert!(!renewed.is_provisional() && renewed.continues(None));
    eventually("the version is raised", || {
        (cluster.map(0).cluster_version() == CLUSTER_VERSION).then_some(())
    });
    cluster.await_service(&[0, 1, 2], renewed.id);
    cluster.kill_at_once(&[0, 1, 2]);
    start(&mut cluster);
    cluster.await_service(&[0, 1, 2], renewed.id);

    cluster.kill(2);
    load(&cluster, 2, "0.5.0-drill-2");
    cluster.start(2);
    sleep(A_WHILE);
    cluster.await_reason(2, "an empty `data_dir`");
    cluster.kill(2);
    load(&cluster, 2, "0.5.0-real-2");
    cluster.start(2);
    cluster.await_service(&[2], renewed.id);
}

#[test]
fn folders_from_a_drill_before_the_upgrade_elect_no_leader() {
    let mut cluster = with_folders(["real", "drill", "drill"]);
    start(&mut cluster);
    (0..3).for_each(|id| cluster.control(id).node().identity.allow_upgrade());
    sleep(A_WHILE);
    assert!(!(0..3).any(|id| cluster.is_leading(id)));
    let intent = Intent::Replace([cluster.lineage(0).id].into());
    assert!(crate::plan_recovery(&intent, &cluster.remains(&[0, 1, 2])).is_err());
}

#[test]
fn a_folder_that_was_given_up_is_fenced_alone_and_can_be_recovered() {
    let mut cluster = with_folders(["real"; 3]);
    fs::write(cluster.log_file(0).with_file_name("given-up"), "").unwrap();
    start(&mut cluster);
    cluster.await_reason(0, "is fenced");
    cluster.await_reason(1, "is not admitted by node 0");
    cluster.recover(&Intent::Replace([cluster.lineage(0).id].into()), &[0]);
    assert!(cluster.lineage(0).continues(None));
    cluster.await_reason(1, "has replaced its own");
}

/// Node 1 of four was drained, nodes 0 and 1 took over, and node 4 was added.
#[test]
fn an_earlier_raft_file_with_a_takeover_opens_whole() {
    let mut cluster = Cluster::new(4, 0);
    cluster.configs[0].cluster_id = ClusterId(0xc0ffee);
    load(&cluster, 0, "9a762b6-takeover");
    // The first opening writes the file anew.
    for _ in 0..2 {
        let map = open(&cluster).state().newest().map;
        assert_eq!(map.version(), 1_000_000_000_019);
        assert_eq!(Vec::from_iter(map.counted().map(|it| it.info.id)), [0, 1, 4]);
        assert_eq!(map.given_up(), &[2, 3].into());
        assert!(map.is_drained(1) && map.partitions().all(|(_, it)| it.active().is_some()));
    }
}

#[test]
fn a_node_does_not_start_on_the_map_of_a_later_cluster_version() {
    let (mut cluster, later) = (Cluster::new(1, 0), CLUSTER_VERSION + 1);
    let map = serde_json::from_value(json!({ "cluster_version": later, "novel": [] })).unwrap();
    open(&cluster).reopen(|stored| stored.snapshot.map = map).unwrap();
    assert_eq!(cluster.try_start(0), Err(Error::LaterCluster(later)));
}
