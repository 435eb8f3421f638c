//! Nodes beside other versions.

use std::io::{Read, Write};
use std::net::TcpListener;

use braidstream_cluster::{CLUSTER_VERSION, NodeInfo, OLDEST_PEER_VERSION, Rebalance};
use braidstream_replication::NodeId;
use serde_json::json;

use super::cluster::{Cluster, eventually};
use crate::handshake::{self, Denial, Introduction};
use crate::storage::{Folder, Store, Stored};
use crate::wire::{Envelope, Reply};
use crate::{RequestError, framing, node_info};

#[test]
fn a_later_versions_fields_are_skipped_and_its_requests_cost_no_connection() {
    let mut cluster = Cluster::new(2, 0);
    cluster.start_all(0..2);
    cluster.on(0, async |control| {
        let (mut stream, _) = control.node().admission.dial(1).await.unwrap();
        let mut call = async |call: u64, body| {
            let request = json!({ "call": call, "new": [1, { "more": 2 }], "body": body });
            framing::write(&mut stream, &request).await.unwrap();
            let reply: Envelope<Reply> = framing::read(&mut stream).await.unwrap();
            assert_eq!(reply.call, call);
            reply.body
        };
        assert!(matches!(
            call(u64::MAX - 1, json!({ "NewRequest": { "x": 1 } })).await,
            Reply::NotUnderstood
        ));
        let question =
            json!({ "PlanMoves": { "EvenOut": { "add": [], "remove": [], "new": "field" } } });
        let request = json!({ "Leader": { "new": 1, "question": question, "may_relay": true } });
        assert!(!matches!(call(u64::MAX, request).await, Reply::NotUnderstood));
    });
}

#[test]
fn a_node_says_that_it_waits_because_of_its_version() {
    let mut cluster = Cluster::new(2, 0);
    let earlier = TcpListener::bind(cluster.configs[1].control_listen()).unwrap();
    cluster.start(0);
    let reason = eventually("it names the cause", || {
        let (mut socket, _) = earlier.accept().unwrap();
        socket.write_all(b"BRAIDCTL\x02\0\0\0").unwrap();
        socket.read_to_end(&mut Vec::new()).ok();
        cluster.control(0).waiting_reason().filter(|reason| reason.contains("its version"))
    });
    assert!(reason.contains("node 1"), "{reason}");
    assert_eq!(cluster.control(0).raft_status().incompatible_peers, [1]);
    drop(earlier);
    cluster.start_all([1]);
    assert_eq!(cluster.control(0).raft_status().incompatible_peers, [0; 0]);
}

/// What node 0 answers to node 1, if that says that it knows only `cluster_version`.
fn verdict_on(cluster: &Cluster, cluster_version: u32) -> Result<(), Denial> {
    let (address, id) =
        (cluster.configs[0].me().control.to_string(), cluster.configs[0].cluster_id);
    cluster.on(1, async |control| {
        let admission = &control.node().admission;
        let says = Introduction { cluster_version, ..admission.introduction() };
        let mut stream = admission.host.connect(&address).await.unwrap().await.unwrap();
        handshake::write(&mut stream, id, &says).await.unwrap();
        handshake::read_header(&mut stream, id).await.unwrap();
        handshake::read_introduction(&mut stream).await.unwrap();
        framing::read(&mut stream).await.unwrap()
    })
}

#[test]
fn the_last_release_is_admitted_until_every_member_is_upgraded_and_no_older_one_ever() {
    let mut cluster = Cluster::new(6, 0);
    cluster.start_all(0..6);
    restart_with_version(&mut cluster, 1, 5);
    eventually("it is raised", || (cluster.map(0).cluster_version() > 1).then_some(()));
    assert_eq!(verdict_on(&cluster, 0), Err(Denial::EarlierVersion(1)));
    assert_eq!(verdict_on(&cluster, OLDEST_PEER_VERSION), Ok(()));

    cluster.kill(1);
    cluster.start_all([1, 5]);
    await_upgrade(&cluster);
    assert_eq!(verdict_on(&cluster, OLDEST_PEER_VERSION), Err(Denial::EarlierVersion(1)));
}

/// `upgrade` refuses while it finds one that the cluster has given up.
#[test]
fn a_node_of_an_older_protocol_is_found_running() {
    let mut cluster = Cluster::new(1, 0);
    cluster.start_all([0]);
    let older = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = older.local_addr().unwrap().to_string();
    let is_found = || cluster.on(0, async |it| it.node().admission.visit(7, &address).await);
    let answer = std::thread::spawn(move || {
        let (mut socket, _) = older.accept().unwrap();
        socket.write_all(b"BRAIDCTL\x05\0\0\0").unwrap();
        socket.read_to_end(&mut Vec::new()).ok();
    });
    assert!(is_found());
    answer.join().unwrap();
    assert!(!is_found());
}

fn await_upgrade(cluster: &Cluster) {
    let is_raised = || cluster.map(0).cluster_version() == CLUSTER_VERSION;
    eventually("it is raised", || is_raised().then_some(()));
}

/// Stops every node, and starts the first `count` on a map of an earlier `version`.
fn restart_with_version(cluster: &mut Cluster, version: u32, count: NodeId) {
    await_upgrade(cluster);
    cluster.settle();
    let mut applied = cluster.control(0).node().feed.latest();
    cluster.settle();
    cluster.kill_at_once(&cluster.all_but(&[]));
    let mut map = serde_json::to_value(&applied.map).unwrap();
    map["cluster_version"] = version.into();
    applied.map = serde_json::from_value(map).unwrap();
    for config in &cluster.configs[..count as usize] {
        let (store, _) = Store::open(config, Box::new(Folder::new(config))).unwrap();
        let go_back =
            |it: &mut Stored| (it.snapshot, it.heard) = (applied.clone(), applied.clone());
        store.reopen(go_back).unwrap();
    }
    cluster.start_all(0..count);
}

fn move_away(cluster: &Cluster, id: usize) -> Result<(), RequestError> {
    let from = node_info(cluster.configs[id].me());
    let to = NodeInfo { control_address: "127.0.0.1:1".into(), ..from };
    cluster.on(0, async |it| it.move_node(to).await)
}

#[test]
fn an_older_map_records_departures_before_every_member_is_upgraded() {
    let mut cluster = Cluster::new(7, 0);
    cluster.start_all(0..7);
    restart_with_version(&mut cluster, 1, 5);
    eventually("it is moved", || move_away(&cluster, 5).ok());
    eventually("it is recorded", || (cluster.map(0).departures() == 1).then_some(()));
    assert_eq!(cluster.map(0).cluster_version(), OLDEST_PEER_VERSION);
    let both = || Rebalance::EvenOut { add: Vec::new(), remove: vec![5, 6] };
    eventually("both are removed", || {
        cluster.on(0, async |it| it.rebalance(both(), false).await).ok()
    });
}
