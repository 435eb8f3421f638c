//! What an operator needs of a gateway.

use std::io::{Read, Write};
use std::net::TcpStream;

use braidstream_local::{PortBlock, Signal};
use braidstream_rig::{Rig, Setup, assert_says, command_in, until};

use crate::support::Gateway;

fn get(address: &str, path: &str) -> String {
    let (mut socket, mut page) = (TcpStream::connect(address).unwrap(), String::new());
    write!(socket, "GET {path} HTTP/1.1\r\nHost: gateway\r\n\r\n").unwrap();
    socket.read_to_string(&mut page).map(|_| page).unwrap()
}

#[test]
fn it_is_ready_while_it_reaches_most_nodes_and_its_manual_names_real_metrics() {
    let (mut rig, ports) = (Rig::start(3), PortBlock::find(1).unwrap());
    let http = &format!("127.0.0.1:{}", ports.base());
    let mut gateway =
        Gateway::start_by(rig.command(&format!("gateway --listen 127.0.0.1:0 --http {http}")));
    assert_says(&gateway.wire().call("mget a b"), "-CROSSSLOT");
    until("it is ready", || get(http, "/ready").ends_with("\r\nready\n"));
    until("it has counted", || get(http, "/metrics").contains("_total{kind=\"CROSSSLOT\"} 1\n"));
    let (metrics, page) = (get(http, "/metrics"), include_str!("../../docs/configuration.md"));
    let (_, manual) = page.split_once("### A gateway's metrics").unwrap();
    let names = Vec::from_iter(manual.split('`').filter(|it| it.starts_with("braidstream_")));
    assert!(names.len() >= 3);
    names.into_iter().for_each(|name| assert_says(&metrics, &format!("\n{name}")));

    rig.cluster.kill(2).unwrap();
    until("it misses one", || get(http, "/metrics").contains("_linked_members 2\n"));
    assert_says(&get(http, "/ready"), " 200 ");
    rig.cluster.kill(1).unwrap();
    until("it is not ready", || get(http, "/ready").contains("reaches only 1 of 3 nodes"));
    assert_says(&get(http, "/health"), " 200 ");
    gateway.process.signal(Signal::TERM).unwrap();
    until("it gives notice", || get(http, "/ready").contains("is stopping"));
}

#[test]
fn a_stop_answers_each_write_that_it_has_started_even_through_a_failover() {
    let mut rig = Rig::start(3);
    let (mut gateway, other) = (Gateway::start(&rig), Gateway::start(&rig));
    let mut client = gateway.wire();
    assert_eq!(client.call("incr sold"), "1");
    let active = rig.active_of("sold");
    let replica = (active + 1) % 3;
    [active, replica].into_iter().for_each(|node| rig.cluster.pause(node).unwrap());
    client.send("incr sold");
    until("it has the write", || gateway.wire().call("client list").contains(" oll=1 "));
    gateway.process.signal(Signal::TERM).unwrap();
    until("it takes no more clients", || TcpStream::connect(&gateway.address).is_err());
    rig.cluster.resume(replica).unwrap();
    assert_eq!(client.receive(), "2");
    assert!(client.0.call(&["INCR", "sold"]).is_err());
    rig.cluster.kill(active).unwrap();
    assert_eq!(other.wire().call("get sold"), "2");
}

/// A close at any other moment can cross the client's next request, which ends some job workers.
#[test]
fn a_stop_closes_a_connection_behind_a_reply_and_its_transaction() {
    let rig = Rig::start(3);
    let mut gateway = Gateway::start(&rig);
    let (mut worker, mut buyer, mut idler) = (gateway.wire(), gateway.wire(), gateway.wire());
    assert_eq!([worker.call("incr sold"), buyer.call("auth watch any")], ["1", "OK"]);
    assert_eq!(idler.call("ping"), "PONG");
    gateway.process.signal(Signal::TERM).unwrap();
    until("it takes no more clients", || TcpStream::connect(&gateway.address).is_err());
    worker.send("incr sold\nincr sold");
    assert_eq!(buyer.call("watch seat"), "OK");
    buyer.send("multi\nset seat ada\nexec");
    assert_eq!([(); 3].map(|()| buyer.receive()), ["OK", "QUEUED", "OK"]);
    assert_eq!([worker.receive(), worker.receive()], ["2", "3"]);
    assert!(worker.0.call(&["INCR", "sold"]).is_err() && idler.0.receive().is_err());
    assert_eq!(rig.say("get sold"), "3");
}

#[test]
fn a_stop_gives_redis_py_notice_with_its_last_reply() {
    let rig = Rig::start(1);
    let mut gateway = Gateway::start(&rig);
    let (mut worker, mut waiter) = (gateway.wire(), gateway.wire());
    for client in [&mut worker, &mut waiter] {
        assert_eq!(client.call("client setinfo lib-name redis-py"), "OK");
    }
    assert_eq!(worker.call("incr sold"), "1");
    waiter.send("blpop jobs 0");
    until("it waits", || worker.call("info clients").contains("blocked_clients:1"));
    gateway.process.signal(Signal::TERM).unwrap();
    until("it takes no more clients", || TcpStream::connect(&gateway.address).is_err());
    // Its library would send the next request at once, unless it found the notice.
    let (mut replies, mut sold) = (std::iter::repeat_with(|| worker.call("incr sold")), 1);
    let notice = replies.find(|it| it.parse().map(|it| sold = it).is_err()).unwrap();
    assert_says(&notice, "LOADING the gateway is stopping");
    assert_eq!(rig.say("get sold"), sold.to_string());
    assert!(worker.0.receive().is_err() && waiter.0.receive().is_err());
}

#[test]
fn with_an_address_it_passes_for_a_cluster_of_one_node() {
    let rig = Rig::start(3);
    let line = "gateway --listen 127.0.0.1:0 --cluster-address seats.example:6400";
    let gateway = Gateway::start_by(rig.command(line));
    let mut client = gateway.wire();
    let slots = client.call("cluster slots");
    assert!(
        slots.starts_with("0 16383 seats.example 6400 ") && !slots.contains("127.0.0.1"),
        "{slots}"
    );
    assert_says(&client.call("info"), "cluster_enabled:1");
    (0..50).for_each(|n| assert_eq!(client.call(&format!("incr seat:{n}")), "1"));
}

#[test]
fn the_folder_that_init_writes_runs_one_under_further_names_and_is_renewed_in_place() {
    let rig = Setup::nodes(1).init("--client-tls --gateway-names 127.0.0.9").start();
    let environment = rig.read("gateway/environment");
    let flags = environment.split('"').nth(1).unwrap();
    let flags = flags.replace("127.0.0.1:6379", "0.0.0.0:0").replace(":6979", ":0");
    let gateway = Gateway::start_by(command_in(&rig.path("gateway"), &format!("gateway {flags}")));
    let port = gateway.address.rsplit(':').next().unwrap();
    let is_trusted_as = |host: &str| {
        let address = format!("{host}:{port}");
        let timeout = braidstream_rig::PATIENCE;
        let client = braidstream_seats::bulk::connect(&rig.cluster.admin(), &address, timeout);
        client.is_ok_and(|mut it| it.call(&["INCR", "sold"]).unwrap().as_integer().is_some())
    };
    assert_eq!(["127.0.0.1", "127.0.0.9", "127.0.0.10"].map(is_trusted_as), [true, true, false]);

    rig.write("gateway/names", "127.0.0.10\n");
    braidstream_rig::attempt_in(&rig.path("."), "certs reissue gateway --dir .").unwrap();
    until("it has the new certificate", || is_trusted_as("127.0.0.10"));
}
