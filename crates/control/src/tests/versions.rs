//! Nodes beside other versions.

use std::io::{Read, Write};
use std::net::TcpListener;

use braidstream_cluster::{NodeInfo, Rebalance};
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

#[test]
fn version_0_6_is_not_admitted_once_the_cluster_has_been_upgraded() {
    let mut cluster = Cluster::new(2, 0);
    cluster.start_all(0..2);
    eventually("it is raised", || (cluster.map(0).cluster_version() > 1).then_some(()));
    let (address, id) =
        (cluster.configs[0].me().control.to_string(), cluster.configs[0].cluster_id);
    let verdict: Result<(), Denial> = cluster.on(1, async |control| {
        let admission = &control.node().admission;
        let says = Introduction { cluster_version: 0, ..admission.introduction() };
        let mut stream = admission.host.connect(&address).await.unwrap().await.unwrap();
        handshake::write(&mut stream, id, &says).await.unwrap();
        handshake::read_header(&mut stream, id).await.unwrap();
        handshake::read_introduction(&mut stream).await.unwrap();
        framing::read(&mut stream).await.unwrap()
    });
    assert_eq!(verdict, Err(Denial::EarlierVersion(1)));
}

fn move_away(cluster: &Cluster, id: usize) -> Result<(), RequestError> {
    let from = node_info(cluster.configs[id].me());
    let to = NodeInfo { control_address: "127.0.0.1:1".into(), ..from };
    cluster.on(0, async |it| it.move_node(to).await)
}

#[test]
fn version_0_6_at_an_address_that_was_left_is_told_that_its_lineage_was_replaced() {
    let mut cluster = Cluster::new(3, 0);
    cluster.start_all(0..3);
    let says = cluster.control(2).node().admission.introduction();
    let says = framing::encode(&Introduction { cluster_version: 0, ..says }).unwrap();
    let version = handshake::version_and_cluster(6, cluster.configs[2].cluster_id);
    let header = [&b"BRAIDCTL"[..], &version].concat();
    cluster.kill(2);
    eventually("it is moved", || move_away(&cluster, 2).ok());

    let snapshot = TcpListener::bind(cluster.configs[2].control_listen()).unwrap();
    eventually("it is told", || {
        let ((mut socket, _), mut heard) = (snapshot.accept().unwrap(), Vec::new());
        socket.write_all(&[&header[..], &says].concat()).ok()?;
        socket.read_exact(&mut header.clone()).ok()?;
        socket.shutdown(std::net::Shutdown::Write).ok()?;
        socket.read_to_end(&mut heard).ok()?;
        let caller: Introduction = framing::decode(heard.get(4..)?).ok()?;
        caller.standing.lineage()?.has_replaced(&cluster.lineage(0)).then_some(())
    });
}

#[test]
fn no_node_departs_while_the_map_would_not_record_it() {
    let mut cluster = Cluster::new(7, 0);
    cluster.start_all(0..7);
    eventually("it is raised", || (cluster.map(0).cluster_version() > 1).then_some(()));
    cluster.settle();
    let mut applied = cluster.control(0).node().feed.latest();
    cluster.settle();
    cluster.kill_at_once(&cluster.all_but(&[]));
    let mut map = serde_json::to_value(&applied.map).unwrap();
    map["cluster_version"] = 1.into();
    applied.map = serde_json::from_value(map).unwrap();
    for config in &cluster.configs[..5] {
        let (store, _) = Store::open(config, Box::new(Folder::new(config))).unwrap();
        let go_back =
            |it: &mut Stored| (it.snapshot, it.heard) = (applied.clone(), applied.clone());
        store.reopen(go_back).unwrap();
    }

    cluster.start_all(0..5);
    let refusal = Err(RequestError::NotUpgraded(vec![6]));
    eventually("the move is refused", || (move_away(&cluster, 5) == refusal).then_some(()));
    let both = || Rebalance::EvenOut { add: Vec::new(), remove: vec![5, 6] };
    eventually("both are removed", || {
        cluster.on(0, async |it| it.rebalance(both(), false).await).ok()
    });
    eventually("it is raised", || (cluster.map(0).cluster_version() > 1).then_some(()));
}
