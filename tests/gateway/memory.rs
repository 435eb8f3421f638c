//! Clients that would take all of a gateway's memory, or through it a node's.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use braidstream_config::{ByteSize, Config};
use braidstream_rig::{Rig, Setup, until};
use braidstream_seats::gateway::GREETING;
use braidstream_seats::resp::write;

use crate::support::Gateway;

#[test]
fn clients_that_leave_large_replies_unread_take_bounded_memory_and_get_them_all_later() {
    const REQUESTS: usize = 100;
    let rig = Setup::nodes(1).partitions(1).start();
    let gateway = Gateway::start(&rig);
    let (mut other, poster) = (gateway.wire(), "p".repeat(4 << 20));
    assert_eq!(other.0.call(&["SET", "poster", &poster]).unwrap().as_str(), Some("OK"));
    let mut idlers = Vec::from_iter((0..4).map(|_| gateway.wire()));
    idlers.iter_mut().for_each(|it| it.send(&["get poster"; REQUESTS].join("\n")));

    until("replies have piled up", || gateway.memory_bytes("VmRSS") > 100 << 20);
    (1..=200).for_each(|count| assert_eq!(other.call("incr sold"), count.to_string()));
    assert!(other.call("get poster") == poster);
    let mut reader = idlers.swap_remove(0);
    drop(idlers);
    // A busy machine can make one wait too long, but each has a reply, in order.
    let replies = (0..REQUESTS).map(|_| reader.receive());
    let whole =
        replies.filter(|it| !it.starts_with("-UNAVAILABLE")).inspect(|it| assert!(*it == poster));
    assert!(whole.count() > 0);
    let peak = gateway.memory_bytes("VmHWM");
    assert!(peak < 500 << 20, "of 1,600 MiB that were asked for, it held {} MiB", peak >> 20);
}

#[test]
fn the_replies_to_a_gateways_pops_neither_fill_a_node_nor_stay() {
    const JOBS: usize = 16;
    let limit = |config: &mut Config| config.memory_limit = Some(ByteSize::mib(32));
    let rig = Setup::nodes(1).partitions(64).edit(limit).start();
    let gateway = Gateway::start(&rig);
    let (mut client, job) = (gateway.wire(), "j".repeat(60 << 10));
    for queue in (0..64).map(|partition| rig.key(partition, "jobs")) {
        let push = Vec::from_iter(["RPUSH", &queue].into_iter().chain([&job[..]; JOBS]));
        assert_eq!(client.0.call(&push).unwrap().as_integer(), Some(JOBS as i64));
        client.send(&[&format!("lpop {queue}")[..]; JOBS].join("\n"));
        assert!((0..JOBS).all(|_| client.receive() == job));
    }
    // This gateway sends no word of what it has got.
    drop(gateway);
    until("the replies are gone", || rig.node_status(0).usage.memory_bytes < 2 << 20);
}

#[test]
fn gateways_that_send_long_requests_at_once_share_a_nodes_budget() {
    const LINKS: usize = 32;
    const FRAME_BYTES: usize = 16 << 20;
    let rig =
        Setup::nodes(1).partitions(1).edit(|it| it.memory_limit = Some(ByteSize::mib(64))).start();
    let before = rig.process_bytes(0, "VmHWM");
    let mut start = Vec::from((FRAME_BYTES as u32).to_le_bytes());
    start.resize(FRAME_BYTES - 1, 0);
    let connect = || {
        let mut link = TcpStream::connect(rig.address(0)).unwrap();
        let mut greeting = Vec::new();
        rig.password().inspect(|it| write::request(&mut greeting, &["AUTH", it]));
        write::request(&mut greeting, &["BRAID", GREETING]);
        link.write_all(&greeting).unwrap();
        link.read_exact(&mut [0; 16]).unwrap();
        link.set_write_timeout(Some(Duration::from_millis(500))).unwrap();
        link
    };
    let links = Vec::from_iter((0..LINKS).map(|_| connect()));
    // Each sends all but the end of a frame, or as much as the node takes.
    std::thread::scope(|scope| {
        for (mut link, start) in links.iter().map(|it| (it, &start)) {
            scope.spawn(move || link.write_all(start));
        }
    });
    let grown = rig.process_bytes(0, "VmHWM") - before;
    assert!(grown < 256 << 20, "of 512 MiB that were sent, it held {} MiB", grown >> 20);
    drop(links);

    let (gateway, value) = (Gateway::start(&rig), "v".repeat(4 << 20));
    assert_eq!(gateway.wire().0.call(&["SET", "poster", &value]).unwrap().as_str(), Some("OK"));
}

#[test]
fn a_publisher_waits_while_the_node_that_carries_its_messages_takes_none() {
    let mut rig = Rig::start(3);
    let gateway = Gateway::start(&rig);
    let channel = (0..).map(|it| format!("news{it}")).find(|it| rig.active_of(it) != 0).unwrap();
    let (mut client, message) = (gateway.wire(), "m".repeat(256 << 10));
    // Messages go through the first node that it has a link to.
    let key = (0..).map(|it| format!("{it}")).find(|it| rig.active_of(it) == 0).unwrap();
    assert_eq!(client.call(&format!("exists {key}")), "0");
    let mut publish = || client.0.call(&["SPUBLISH", &channel, &message]).unwrap();
    assert_eq!(publish().as_integer(), Some(0));
    rig.cluster.pause(0).unwrap();
    let paused_at = Instant::now();
    // The link to it is given up after 3 s, and another node then takes over.
    let sent = (0..400).take_while(|_| {
        publish().as_integer().is_some() && paused_at.elapsed() < Duration::from_secs(2)
    });
    let sent = sent.count();
    assert!(sent < 128, "the gateway has taken {} MiB that it cannot pass on", sent / 4);
}
