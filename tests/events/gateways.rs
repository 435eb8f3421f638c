//! What passes through a gateway keeps its order and is not lost, or its subscriber is disconnected.

use std::thread;
use std::time::{Duration, Instant};

use braidstream_chaos::lab::network::{Path, Plane};
use braidstream_peer::{Proxy, Side, Trouble};
use braidstream_rig::{Rig, Setup, Wire, assert_says, show, stdout_of, until, was_closed};
use braidstream_seats::Database;
use braidstream_seats::gateway::GREETING;
use braidstream_seats::resp::Connection;

use crate::gateway::Gateway;

/// Three nodes and a gateway, which reaches node 2 through the proxy.
fn start_with_proxy() -> (Rig, Gateway, Proxy, String) {
    let mut rig = Setup::nodes(3).partitions(16).edit(|it| it.pin_actives = true).open();
    let direct = rig.config(2).client_listen();
    let proxy = Proxy::start(direct.to_string()).unwrap();
    rig.edit_configs(|config| {
        config.listen.client = Some(config.client_listen());
        config.members[2].client = proxy.address().into();
    });
    rig.start_all();
    let gateway = start_linked(&rig);
    (rig, gateway, proxy, direct.to_string())
}

/// A subscription waits for all links, so the gateway then publishes through node 0.
fn start_linked(rig: &Rig) -> Gateway {
    let gateway = Gateway::start_by(rig.command("gateway --listen 127.0.0.1:0 --threads 1"));
    assert_says(&gateway.wire().call("subscribe links"), "subscribe");
    gateway
}

fn name_at(rig: &Rig, node: u32) -> String {
    (0..).map(|it| format!("seat{it}")).find(|it| rig.active_of(it) == node).unwrap()
}

#[test]
fn a_sharded_message_reaches_a_node_that_its_gateway_cannot() {
    let (rig, gateway, proxy, direct) = start_with_proxy();
    let (channel, mut publisher) = (name_at(&rig, 2), gateway.wire());
    let is_elsewhere = |&it: &u64| rig.active_of(Database::new(it).unwrap().key_of(b"")) != 2;
    let database = (1..16).find(is_elsewhere).unwrap();
    assert_eq!(publisher.call(&format!("select {database}")), "OK");
    let mut subscriber = Wire(braidstream_rig::connect(&direct));
    assert_says(&subscriber.call(&format!("ssubscribe {channel}")), "ssubscribe");
    proxy.trouble(Side::Dialer, Trouble::Cut);
    assert_eq!(publisher.call(&format!("spublish {channel} sold")), "0");
    assert_eq!(subscriber.receive(), format!("smessage {channel} sold"));
}

/// Such a gateway also sends the message through another node, from which gateways hear it.
#[test]
fn what_a_gateway_of_0_8_0_sends_to_a_slots_node_reaches_no_gateway() {
    const LOCAL_MESSAGES: u8 = 13;
    let rig = Rig::start(1);
    let gateway = start_linked(&rig);
    let [mut direct, mut behind] = [rig.wire(0), gateway.wire()];
    for subscriber in [&mut direct, &mut behind] {
        assert_eq!(subscriber.call("ssubscribe a"), "ssubscribe a 1");
    }
    let mut old = rig.wire(0);
    assert_eq!(old.call("braid 'gateway 4'"), "OK");
    // The frame's length and kind, and a sharded message's flag, channel and payload.
    old.0.send_raw(&[6, 0, 0, 0, LOCAL_MESSAGES, 1, 1, b'a', 1, b'1']).unwrap();
    assert_eq!(direct.receive(), "smessage a 1");
    rig.wire(0).call("spublish a 2");
    assert_eq!(behind.receive(), "smessage a 2");
}

#[test]
fn a_sharded_message_does_not_pass_a_plain_one() {
    let rig = Setup::nodes(3).shim_and_proxies().start();
    let (gateway, channel) = (start_linked(&rig), name_at(&rig, 2));
    let (mut publisher, mut subscriber) = (gateway.wire(), rig.wire(2));
    subscriber.call("subscribe news");
    subscriber.call(&format!("ssubscribe {channel}"));
    let delay = Trouble::Delay(Duration::from_millis(50));
    rig.network.trouble(delay, |path| path.plane == Plane::Control && path.to == 2);
    for round in 0..10 {
        publisher.send(&format!("publish news {round}\nspublish {channel} {round}"));
        assert_eq!(subscriber.receive(), format!("message news {round}"));
        assert_eq!(subscriber.receive(), format!("smessage {channel} {round}"));
    }
}

#[test]
fn a_crash_of_a_node_that_may_have_carried_sharded_messages_closes_their_subscribers() {
    let mut rig = Rig::start(3);
    let (gateway, channel) = (start_linked(&rig), name_at(&rig, 2));
    let mut subscriber = rig.wire(2);
    assert_says(&subscriber.call(&format!("ssubscribe {channel}")), "ssubscribe");
    drop(gateway);
    rig.cluster.kill(0).unwrap();
    assert!(was_closed(&subscriber.0.receive()));
}

#[test]
fn a_flood_of_sharded_messages_slows_its_publisher_and_loses_nothing() {
    const MESSAGES: usize = 100;
    let rig = Setup::nodes(3).shim_and_proxies().start();
    let (gateway, channel) = (start_linked(&rig), name_at(&rig, 2));
    let (mut publisher, mut subscriber) = (gateway.wire(), rig.wire(2));
    subscriber.call(&format!("ssubscribe {channel}"));
    let delay = Trouble::Delay(Duration::from_millis(20));
    rig.network.trouble(delay, |path| path.plane == Plane::Control && path.touches(2));
    let payload = |n| format!("{n:03}").repeat(300_000);
    thread::scope(|scope| {
        scope.spawn(|| {
            for n in 0..MESSAGES {
                let reply = publisher.0.call(&["spublish", &channel, &payload(n)]).unwrap();
                assert!(reply.as_integer().is_some(), "{reply:?}");
            }
        });
        for n in 0..MESSAGES {
            let heard = subscriber.receive();
            assert!(heard == format!("smessage {channel} {}", payload(n)), "{n} is lost");
        }
    });
}

#[test]
fn a_new_actives_event_waits_for_those_of_the_old() {
    let (mut rig, gateway, proxy, direct) = start_with_proxy();
    let (seat, mut subscriber) = (name_at(&rig, 2), gateway.wire());
    let [mut writer, mut witness] = [(); 2].map(|()| Wire(braidstream_rig::connect(&direct)));
    for wire in [&mut subscriber, &mut witness] {
        assert_says(&wire.call(&format!("subscribe __keyspace@0__:{seat}")), "subscribe");
    }
    proxy.trouble(Side::Acceptor, Trouble::Cut);
    assert_eq!(writer.call(&format!("set {seat} ada")), "OK");
    assert_says(&witness.receive(), "set");
    // The second event shows that the node has had time to send the first to the gateway too.
    assert_eq!(writer.call(&format!("set {seat} ada")), "OK");
    assert_says(&witness.receive(), "set");
    rig.cluster.pause(2).unwrap();
    let append = |node| rig.wire(node).call(&format!("append {seat} m")) == "4";
    until("another node takes a write", || append(0) || append(1));
    // Time for the new event to arrive first.
    thread::sleep(Duration::from_millis(200));
    proxy.heal();
    rig.cluster.resume(2).unwrap();
    for event in ["set", "set", "append"] {
        // The paused node's link may time out, or it may find itself cut off.
        match subscriber.0.receive() {
            Ok(heard) => assert!(show(&heard).ends_with(event), "{heard:?} came before {event}"),
            end => return assert!(was_closed(&end), "{end:?}"),
        }
    }
}

#[test]
fn moves_swap_no_events_and_close_no_subscriber() {
    let rig = Setup::nodes(3).partitions(16).edit(|it| it.pin_actives = true).start();
    let (gateway, seat) = (start_linked(&rig), name_at(&rig, 2));
    let (mut writer, mut subscriber) = (gateway.wire(), gateway.wire());
    assert_says(&subscriber.call(&format!("subscribe __keyspace@0__:{seat}")), "subscribe");
    let cycle = [("set", "1"), ("incrby", "1"), ("append", "1"), ("setrange", "0 1"), ("del", "")];
    let mut drains = ["drain 2", "drain 2 --undo"].map(|it| rig.command(it));
    let mover = std::thread::spawn(move || {
        (0..6).for_each(|turn| drop(stdout_of(&mut drains[turn % 2])));
    });
    let mut written = Vec::new();
    for (command, rest) in cycle.iter().cycle().take_while(|_| !mover.is_finished()) {
        assert!(!writer.call(&format!("{command} {seat} {rest}")).starts_with('-'));
        written.push(command);
    }
    mover.join().unwrap();
    for command in written {
        assert_eq!(subscriber.receive(), format!("message __keyspace@0__:{seat} {command}"));
    }
}

#[test]
fn a_node_that_no_gateway_has_reached_closes_those_who_missed_its_first_message() {
    lose_first_sharded_message(false);
}

#[test]
fn a_gateway_that_links_during_a_cut_loses_no_sharded_message_in_silence() {
    lose_first_sharded_message(true);
}

fn lose_first_sharded_message(is_cut_before_link: bool) {
    let mut rig = Setup::nodes(3).shim_and_proxies().edit(|it| it.pin_actives = true).open();
    let direct = rig.config(2).client_listen().to_string();
    // The gateway reaches only node 0.
    let proxies =
        [1, 2].map(|it| Proxy::start(rig.config(it).client_listen().to_string()).unwrap());
    rig.edit_configs(|config| {
        config.listen.client = Some(config.client_listen());
        for (member, proxy) in config.members[1..].iter_mut().zip(&proxies) {
            member.client = proxy.address().into();
        }
    });
    rig.start_all();
    until("all can read of gateways", || {
        rig.node_status(0).map_version >= rig.status().map_version
            && rig.status().map.cluster_version() >= 4
    });
    let channel = name_at(&rig, 2);
    let [mut plain, mut sharded] = ["subscribe", "ssubscribe"].map(|command| {
        let mut wire = Wire(braidstream_rig::connect(&direct));
        assert_says(&wire.call(&format!("{command} {channel}")), command);
        wire
    });
    let is_at_node_0 = |&it: &u64| rig.active_of(Database::new(it).unwrap().key_of(b"")) == 0;
    let database = (1..16).find(is_at_node_0).unwrap();
    let is_from_node_0 = |path: &Path| path.plane == Plane::Control && path.from == 0;
    proxies.iter().for_each(|it| it.trouble(Side::Dialer, Trouble::Cut));
    if is_cut_before_link {
        // The gateway must not wait for those nodes, since node 0 is soon taken for dead.
        drop(proxies);
        rig.network.trouble(Trouble::Cut, is_from_node_0);
        let mut link = Connection::connect(rig.address(0), Duration::from_secs(2)).unwrap();
        let welcome = link.call(&["BRAID", GREETING]).map(|it| show(&it));
        assert!(!welcome.is_ok_and(|it| it == "OK"), "it takes a gateway that no peer knows of");
    }
    let command = rig.command_to(0, "gateway --listen 127.0.0.1:0 --threads 1");
    let (start, began) = (thread::spawn(|| Gateway::start_by(command)), Instant::now());
    until("it starts, or waits", || {
        start.is_finished() || began.elapsed() > Duration::from_secs(1)
    });
    if is_cut_before_link && !start.is_finished() {
        // It has confirmed nothing, and must get in once the cut ends.
        rig.network.heal();
        return drop(start.join().unwrap());
    }
    let gateway = start.join().unwrap();
    let mut publisher = gateway.wire();
    publisher.call(&format!("select {database}"));
    until("it has its link", || publisher.call("set seat ada") == "OK");

    rig.network.trouble(Trouble::Cut, is_from_node_0);
    // It is confirmed unless the machine stalls, and node 2 can tell in neither case.
    publisher.call(&format!("spublish {channel} sold"));
    drop(gateway);
    rig.cluster.kill(0).unwrap();
    // This shows that node 2 has noticed the crash.
    assert!(was_closed(&plain.0.receive()));
    // Another thread may have this one, and close it a moment later.
    let heard = sharded.0.receive();
    let has_message = heard.as_ref().is_ok_and(|it| show(it).contains("sold"));
    assert!(has_message || was_closed(&heard), "it has no message, and stays open");
}
