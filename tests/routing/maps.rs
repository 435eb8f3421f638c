//! A client believes the map that a node gives it.

use braidstream_chaos::lab::Lab;
use braidstream_chaos::lab::network::Trouble;
use braidstream_local::Plan;
use braidstream_seats::resp::Connection;

use crate::rig::{PATIENCE, Rig, Wire, until};

#[test]
fn a_node_that_starts_before_the_others_gives_out_no_empty_map() {
    let mut rig = Rig::start(3);
    let map = rig.connect(0).call("cluster slots");
    rig.cluster.kill_all().unwrap();
    rig.cluster.start(0).unwrap();
    let mut client = rig.connect(0);
    let reply = client.call("cluster slots");
    assert!(reply.starts_with("-CLUSTERDOWN"), "{reply:?}");
    rig.cluster.start_stopped().unwrap();
    until("the map is back", || client.call("cluster slots") == map);
}

#[test]
#[should_panic(expected = "known bug:")]
fn a_node_that_is_cut_off_sends_its_clients_away() {
    let folder = tempfile::tempdir().unwrap();
    let plan = Plan::new(env!("CARGO_BIN_EXE_braidstream"), folder.path());
    let mut lab = Lab::open(Plan { nodes: Some(3), partitions: Some(32), ..plan }).unwrap();
    lab.cluster.start_all().unwrap();
    lab.cluster.wait_until(PATIENCE, |status| status.is_settled()).unwrap();
    let [mut cut_off, mut other] = [0, 1]
        .map(|node| Wire(Connection::connect(lab.cluster.client_address(node), PATIENCE).unwrap()));
    let mut writes = (0..).map(|n| format!("set seat{n} ann"));
    let write = writes.find(|write| cut_off.call(write) == "OK").unwrap();
    let old_route = other.call(&write);

    lab.network.trouble(Trouble::Cut, |path| path.touches(0));
    until("the others take over", || {
        let reply = other.call(&write);
        reply == "OK" || (reply.starts_with("-MOVED") && reply != old_route)
    });
    // A client is allowed 5 s to leave a node that has failed.
    std::thread::sleep(std::time::Duration::from_secs(4));
    let reply = cut_off.call(&write);
    assert!(!reply.starts_with("-TRYAGAIN"), "known bug: it keeps its clients with {reply}");
}
