//! A client believes the map that a node gives it.

use std::io::{ErrorKind, Read};
use std::time::{Duration, Instant};

use braidstream_chaos::lab::Lab;
use braidstream_chaos::lab::network::{Plane, Trouble};
use braidstream_rig::{PATIENCE, Rig, Setup, Wire, until, was_closed};
use braidstream_seats::resp::Connection;

#[test]
fn a_node_that_starts_before_the_others_gives_out_no_empty_map() {
    let mut rig = Rig::start(3);
    let map = rig.wire(0).call("cluster slots");
    rig.cluster.kill_all().unwrap();
    rig.cluster.start(0).unwrap();
    let mut client = rig.wire(0);
    let reply = client.call("cluster slots");
    assert!(reply.starts_with("-CLUSTERDOWN"), "{reply:?}");
    rig.cluster.start_stopped().unwrap();
    until("the map is back", || client.call("cluster slots") == map);
}

#[test]
fn a_node_that_is_cut_off_sends_its_clients_away() {
    check_that_clients_are_sent_away(&[Plane::Link, Plane::Control]);
}

#[test]
fn a_node_that_has_lost_only_its_control_connections_sends_its_clients_away() {
    check_that_clients_are_sent_away(&[Plane::Control]);
}

#[test]
fn a_node_whose_links_return_without_its_control_connections_gives_out_no_old_map() {
    let lab = Setup::nodes(3).shim_and_proxies().start();
    let [mut cut_off, mut other] = [0, 1]
        .map(|node| Wire(Connection::connect(lab.cluster.client_address(node), PATIENCE).unwrap()));
    let old_map = cut_off.call("cluster slots");
    let is_refusal = |reply: &str| reply.starts_with("-CLUSTERDOWN");
    lab.network.trouble(Trouble::Cut, |path| path.touches(0));
    until("it is cut off", || is_refusal(&cut_off.call("cluster slots")));
    until("the others take over", || {
        let map = other.call("cluster slots");
        map != old_map && !is_refusal(&map)
    });
    // Its streams end with its links, and so no close can tell it of the new epochs.
    let status = || lab.cluster.admin().node_status(&lab.cluster.client_address(0), true);
    until("its streams have ended", || {
        status().is_ok_and(|it| it.links.iter().all(|link| link.streams_out == 0))
    });
    lab.network.heal_where(|path| path.plane == Plane::Link);
    let mut linked_at = None;
    until("its links have been back for a while", || {
        assert!(is_refusal(&cut_off.call("cluster slots")), "its map is old");
        let is_linked = status().is_ok_and(|it| it.links.len() == 2);
        is_linked && linked_at.get_or_insert_with(Instant::now).elapsed() > Duration::from_secs(2)
    });
    lab.network.heal();
    until("it gives out the map", || cut_off.call("cluster slots") == other.call("cluster slots"));
}

#[test]
fn a_node_that_can_open_no_control_connection_sends_its_clients_away() {
    let lab = Setup::nodes(3).shim_and_proxies().start();
    let mut client = Wire(Connection::connect(lab.cluster.client_address(0), PATIENCE).unwrap());
    lab.network.trouble(Trouble::Cut, |path| path.touches(0) && path.plane == Plane::Control);
    lab.network.heal_where(|path| path.to == 0);
    until("it is cut off", || client.call("cluster slots").starts_with("-CLUSTERDOWN"));
}

fn check_that_clients_are_sent_away(planes: &[Plane]) {
    let lab = Setup::nodes(3).shim_and_proxies().start();
    let [mut cut_off, mut other] = [0, 1]
        .map(|node| Wire(Connection::connect(lab.cluster.client_address(node), PATIENCE).unwrap()));
    let mut writes = (0..).map(|n| format!("set seat{n} ann"));
    let write = writes.find(|write| cut_off.call(write) == "OK").unwrap();
    let old_route = other.call(&write);
    let connect_library = || {
        let mut wire = Wire(Connection::connect(lab.cluster.client_address(0), PATIENCE).unwrap());
        assert_eq!(wire.call("client setinfo lib-name ioredis"), "OK");
        wire
    };
    let mut library = connect_library();

    lab.network.trouble(Trouble::Cut, |path| path.touches(0) && planes.contains(&path.plane));
    let cut_at = Instant::now();
    until("the others take over", || {
        let reply = other.call(&write);
        reply == "OK" || (reply.starts_with("-MOVED") && reply != old_route)
    });
    // A client is allowed 5 s to leave a node that has failed.
    std::thread::sleep(Duration::from_secs(4).saturating_sub(cut_at.elapsed()));
    for request in [&write, "cluster slots", "cluster shards", "cluster nodes"] {
        let reply = cut_off.call(request);
        assert!(reply.starts_with("-CLUSTERDOWN"), "{request} got {reply}");
    }
    assert!(cut_off.call("cluster info").contains("cluster_state:fail"));
    assert!(library.call("dbsize").starts_with("-CLUSTERDOWN"), "0 would be a wrong answer");
    assert_is_closed_without_a_reply(&mut library, &Vec::from_iter(write.split(' ')));
    assert_is_closed_without_a_reply(&mut connect_library(), &Vec::from_iter(write.split(' ')));

    lab.network.heal();
    until("it serves again", || cut_off.call(&write) == "OK");
    assert_eq!(connect_library().call(&write), "OK");
    until("it gives out the map", || cut_off.call("cluster slots") == other.call("cluster slots"));
}

/// Cuts the links of `nodes` until node 0 sends its clients away. Returns a subscriber of a channel
/// there, and the channel.
fn cut_beside_a_subscriber(lab: &Lab, nodes: &[u32]) -> (Wire, String) {
    let connect = || Wire(Connection::connect(lab.cluster.client_address(0), PATIENCE).unwrap());
    let (mut listener, mut client) = (connect(), connect());
    let is_served = |it: &String| listener.call(&format!("ssubscribe {it}")).starts_with("ssub");
    let channel = (0..).map(|n| format!("released{n}")).find(is_served).unwrap();
    lab.network.trouble(Trouble::Cut, |path| nodes.iter().any(|&it| path.touches(it)));
    until("it is cut off", || client.call("cluster slots").starts_with("-CLUSTERDOWN"));
    (listener, channel)
}

fn assert_is_closed_without_a_reply(wire: &mut Wire, request: &[&str]) {
    let error = wire.0.call(request).unwrap_err();
    assert!(!matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::TimedOut), "{error}");
}

/// After a `sunsubscribe` or an error, libraries try only once, which fails while no node has a
/// majority. After a lost connection they keep trying.
#[test]
fn a_subscriber_is_given_no_reason_to_give_up_in_a_time_with_no_majority() {
    let lab = Setup::nodes(3).shim_and_proxies().start();
    let connect = || Wire(Connection::connect(lab.cluster.client_address(0), PATIENCE).unwrap());
    let (mut listener, channel) = cut_beside_a_subscriber(&lab, &[0, 1, 2]);
    assert_is_closed_without_a_reply(&mut listener, &["SSUBSCRIBE", &channel]);
    for command in ["SUBSCRIBE", "PSUBSCRIBE", "SSUBSCRIBE"] {
        assert_is_closed_without_a_reply(&mut connect(), &[command, &channel]);
    }
    let mut glide = connect();
    assert_eq!(glide.call("client setinfo lib-name GlidePy"), "OK");
    assert!(glide.call(&format!("ssubscribe {channel}")).starts_with("-MOVED"));
    assert!(glide.call(&format!("subscribe {channel}")).starts_with("-MOVED"));
    lab.network.heal();
    until("it takes subscribers again", || connect().0.call(&["SUBSCRIBE", &channel]).is_ok());
}

#[test]
fn a_node_that_is_cut_off_closes_a_subscriber_that_only_listens() {
    let lab = Setup::nodes(3).shim_and_proxies().start();
    let (listener, channel) = cut_beside_a_subscriber(&lab, &[0]);
    let mut socket = listener.0.stream();
    socket.set_read_timeout(Some(Duration::from_secs(2))).unwrap();
    assert_eq!(socket.read(&mut [0]).unwrap(), 0);
    let mut others = [1, 2]
        .map(|node| Wire(Connection::connect(lab.cluster.client_address(node), PATIENCE).unwrap()));
    let again = format!("ssubscribe {channel}");
    until("another takes it", || others.iter_mut().any(|it| it.call(&again).starts_with("ssub")));
}

#[test]
fn phpredis_is_told_of_a_replica_for_every_active() {
    let rig = Rig::start(1);
    let (mut phpredis, mut other) = (rig.wire(0), rig.wire(0));
    assert_eq!(phpredis.call("auth phpredis none"), "OK");
    let plain = other.call("cluster slots");
    let node = plain.strip_prefix("0 16383").unwrap();
    assert_eq!(phpredis.call("cluster slots"), format!("{plain}{node}"));
}

#[test]
fn node_redis_is_told_of_a_node_that_has_given_up_its_last_active() {
    let rig = Rig::start(3);
    let (mut node_redis, mut other) = (rig.wire(0), rig.wire(0));
    assert_eq!(node_redis.call("client setinfo lib-name node-redis"), "OK");
    assert_eq!(node_redis.call("cluster slots"), other.call("cluster slots"));
    rig.run("drain 1");
    let drained = rig.cluster.client_address(1).replace(':', " ");
    until("it has no slots", || !other.call("cluster slots").contains(&drained));
    let with_no_slots = format!("{} 1 0 {drained} ", other.call("cluster slots"));
    assert!(node_redis.call("cluster slots").starts_with(&with_no_slots));
}

#[test]
fn phpredis_is_told_of_a_node_with_no_actives_as_a_replica() {
    let rig = Rig::start(3);
    let mut phpredis = rig.wire(0);
    assert_eq!(phpredis.call("auth phpredis none"), "OK");
    rig.run("drain 1");
    let drained = rig.cluster.client_address(1).replace(':', " ");
    until("it has no slots", || !rig.wire(0).call("cluster slots").contains(&drained));
    assert_eq!(phpredis.call("cluster slots").matches(&drained).count(), 2, "one for each active");
}

/// It sends commands with no key to any node of its map, which it fetches again only for a `MOVED`.
#[test]
#[should_panic(expected = "known bug:")]
fn node_redis_publishes_without_an_error_while_a_drained_node_stops() {
    let mut rig = Rig::start(3);
    let mut clients = [0, 1].map(|node| rig.wire(node));
    for client in &mut clients {
        assert_eq!(client.call("client setinfo lib-name node-redis"), "OK");
    }
    rig.run("drain 1");
    let drained = format!(" {} ", rig.cluster.client_address(1).replace(':', " "));
    until("it has no slots", || !rig.wire(0).call("cluster slots").contains(&drained));
    let is_listed = clients[0].call("cluster slots").contains(&drained);
    assert!(rig.cluster.stop(1, Duration::from_secs(30)).unwrap().success());
    assert_eq!(clients[0].call("publish released A12"), "0");
    let reply = clients[usize::from(is_listed)].0.call(&["PUBLISH", "released", "A12"]);
    assert!(!was_closed(&reply), "known bug: it was sent to the node that stopped");
    reply.unwrap();
}
