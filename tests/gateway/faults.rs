use std::thread::sleep;
use std::time::Duration;

use braidstream_chaos::count_through;
use braidstream_chaos::lab::network::{Path, Trouble};
use braidstream_cluster::Rebalance;
use braidstream_rig::{Rig, Setup, assert_says, until};
use rustix::process::Signal;

use crate::support::Gateway;

#[test]
fn kills_a_freeze_and_moves_cost_no_error_duplicate_or_reordering() {
    let mut rig = Setup::nodes(4).partitions(32).start();
    let gateway = Gateway::start(&rig);
    let (tally, ()) = count_through(&gateway.address, || {
        for node in 0..4 {
            sleep(Duration::from_millis(300));
            let is_frozen = node == 2;
            if is_frozen { rig.cluster.pause(node) } else { rig.cluster.kill(node) }.unwrap();
            sleep(Duration::from_secs(if is_frozen { 4 } else { 1 }));
            if is_frozen { rig.cluster.resume(node) } else { rig.cluster.start(node) }.unwrap();
            rig.settle();
        }
        until("moves begin", || {
            rig.cluster.admin().rebalance(Rebalance::Shuffle(16), false).is_ok()
        });
        rig.settle();
    })
    .unwrap();
    assert!(tally.replies > 1_000 && tally.refused + tally.ambiguous == 0, "{tally:?}");
    rig.verify();
}

#[test]
fn sessions_outlast_a_restart_of_every_node() {
    let mut rig = Setup::nodes(3).partitions(16).start();
    let gateway = Gateway::start(&rig);
    let (tally, ()) = count_through(&gateway.address, || {
        sleep(Duration::from_millis(500));
        rig.cluster.kill_all().unwrap();
        rig.start_all();
        sleep(Duration::from_millis(500));
    })
    .unwrap();
    assert!(tally.replies > 100, "{tally:?}");
}

#[test]
fn with_no_cluster_it_refuses_and_goes_on() {
    let mut rig = Rig::start(3);
    let gateway = Gateway::start(&rig);
    let mut client = gateway.wire();
    assert_eq!(client.call("incr sold"), "1");
    rig.cluster.kill_all().unwrap();
    assert_says(&client.call("get sold"), "-TRYAGAIN the gateway reaches no node");
    assert_eq!(client.call("ping"), "PONG");
    rig.start_all();
    assert_eq!(client.call("incr sold"), "2");
}

#[test]
fn it_stops_cleanly() {
    let rig = Rig::start(3);
    let mut gateway = Gateway::start(&rig);
    assert_eq!(gateway.wire().call("incr sold"), "1");
    gateway.process.signal(Signal::TERM).unwrap();
    until("it has ended", || gateway.process.try_wait().unwrap().is_some());
    assert!(gateway.process.try_wait().unwrap().unwrap().success());
}

/// Three of the five voters go on with the map, and the other four nodes with the sales.
#[test]
fn in_a_split_a_gateway_serves_the_keys_that_the_nodes_do() {
    let mut rig = braidstream_rig::Setup::nodes(7).partitions(32).shim_and_proxies().start();
    let status = rig.wait_until(|it| it.nodes.iter().all(|node| node.raft_voters.len() == 5));
    let (gateway, leader) = (Gateway::start(&rig), status.raft_leader.unwrap());
    let others = status.nodes[0].raft_voters.iter().copied().filter(|&it| it != leader);
    let few = Vec::from_iter(others.take(2).chain([leader]));
    let is_cut = |path: &Path| few.contains(&path.from) != few.contains(&path.to);
    rig.network.trouble(Trouble::Cut, is_cut);
    std::thread::sleep(std::time::Duration::from_secs(5));

    let mut many = Vec::from_iter((0..7).filter(|it| !few.contains(it)).map(|it| rig.wire(it)));
    let writes = (0..32).map(|partition| format!("SET {} ada", rig.key(partition, "seat")));
    let served =
        Vec::from_iter(writes.filter(|it| many.iter_mut().any(|node| node.call(it) == "OK")));
    assert!(!served.is_empty(), "the nodes serve nothing");
    for write in served {
        assert_eq!(gateway.wire().call(&write), "OK", "it goes by the map of the three");
    }
}
