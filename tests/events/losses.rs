//! A subscriber hears every message, or is disconnected.

use std::time::Duration;

use braidstream_chaos::lab::network::{Path, Plane, Trouble};
use braidstream_rig::{PATIENCE, Rig, Setup, until, was_closed};

fn is_control_between(path: &Path, a: u32, b: u32) -> bool {
    path.plane == Plane::Control && path.touches(a) && path.touches(b)
}

#[test]
fn a_flood_slows_its_publisher_and_loses_nothing() {
    const MESSAGES: usize = 100;
    let lab = Setup::nodes(3).shim_and_proxies().start();
    let [mut publisher, mut listener] = [1, 2].map(|it| lab.wire(it));
    listener.call("SUBSCRIBE flood");
    let delay = Trouble::Delay(Duration::from_millis(20));
    lab.network.trouble(delay, |path| is_control_between(path, 1, 2));
    let payload = |n| format!("{n:03}").repeat(300_000);
    std::thread::scope(|scope| {
        scope.spawn(move || {
            for n in 0..MESSAGES {
                let reply = publisher.0.call(&["PUBLISH", "flood", &payload(n)]).unwrap();
                assert_eq!(reply.as_integer(), Some(0));
            }
        });
        for n in 0..MESSAGES {
            assert!(listener.receive() == format!("message flood {}", payload(n)), "{n} is lost");
        }
    });
}

#[test]
fn messages_pass_a_lasting_cut_between_two_nodes_once_and_in_order() {
    let lab = Setup::nodes(3).shim_and_proxies().start();
    let [mut publisher, mut listener] = [1, 2].map(|it| lab.wire(it));
    listener.call("SUBSCRIBE news");
    let mut publish_and_hear = |numbers: std::ops::Range<u32>| {
        numbers.clone().for_each(|n| assert_eq!(publisher.call(&format!("PUBLISH news {n}")), "0"));
        numbers.for_each(|n| assert_eq!(listener.receive(), format!("message news {n}")));
    };
    publish_and_hear(0..10);
    // The calls arrive, but their answers do not.
    lab.network.trouble(Trouble::Cut, |path| is_control_between(path, 1, 2) && path.from == 2);
    publish_and_hear(10..20);
    lab.network.trouble(Trouble::Severed, |path| is_control_between(path, 1, 2));
    publish_and_hear(20..30);
    lab.network.heal();
    publish_and_hear(30..40);
}

#[test]
fn a_crash_of_another_node_closes_those_who_could_have_heard_its_messages() {
    let mut rig = Rig::start(3);
    let owner = rig.active_of("show");
    let lines =
        ["SUBSCRIBE news", "PSUBSCRIBE *", "PSUBSCRIBE __keyspace@0__:*", "SSUBSCRIBE show"];
    let [mut plain, mut pattern, mut of_events, mut sharded] = lines.map(|line| {
        let mut wire = rig.wire(owner);
        assert!(!wire.call(line).starts_with('-'));
        wire
    });
    rig.cluster.kill((owner + 1) % 3).unwrap();
    assert!(was_closed(&plain.0.receive()) && was_closed(&pattern.0.receive()));
    assert_eq!([of_events.call("PING"), sharded.call("PING")], ["pong "; 2]);
    rig.wait_for_log(owner, "may have missed messages");
}

#[test]
fn a_clean_stop_of_another_node_delivers_its_messages_and_closes_nobody() {
    let mut rig = Rig::start(3);
    let (mut publisher, mut listener) = (rig.wire(0), rig.wire(1));
    listener.call("SUBSCRIBE news");
    let payload = "x".repeat(100_000);
    (0..100).for_each(|_| _ = publisher.0.call(&["PUBLISH", "news", &payload]).unwrap());
    assert!(rig.cluster.stop(0, PATIENCE).unwrap().success());
    (0..100).for_each(|_| assert_eq!(listener.receive().len(), "message news ".len() + 100_000));
    // Past the time that the node waits for a stopped peer's last message.
    std::thread::sleep(Duration::from_secs(6));
    until("node 2 publishes", || rig.wire(2).call("PUBLISH news later") == "0");
    assert_eq!(listener.receive(), "message news later");
}

#[test]
fn a_stop_that_waits_long_for_its_clients_closes_nobody() {
    let mut rig = Rig::start(3);
    let key = (0..32).map(|it| rig.key(it, "seat")).find(|it| rig.active_of(it) == 0).unwrap();
    let (mut writer, mut listener) = (rig.wire(0), rig.wire(1));
    listener.call("SUBSCRIBE news");
    // The node waits to redirect this client, and then for it to read its replies.
    assert_eq!(writer.0.call(&["SET", &key, &"x".repeat(1 << 20)]).unwrap().as_str(), Some("OK"));
    writer.send(&vec![format!("GET {key}"); 30].join("\n"));
    assert!(rig.cluster.stop(0, PATIENCE).unwrap().success());
    until("node 2 publishes", || rig.wire(2).call("PUBLISH news later") == "0");
    assert_eq!(listener.receive(), "message news later");
}

#[test]
fn an_active_that_cannot_learn_of_its_last_commits_closes_the_subscribers_to_events() {
    // With five nodes it still hears most of them, and so does not count as cut off.
    let lab = Setup::nodes(5).partitions(16).shim_and_proxies().start();
    let (owner, holders) = (lab.active_of("seat"), lab.holders("seat"));
    let [mut writer, mut listener] = [owner; 2].map(|it| lab.wire(it));
    listener.call("SUBSCRIBE __keyevent@0__:set");
    // The replicas get the change, and so it commits once one of them is elected.
    let is_from_replica = |path: &Path| path.to == owner && holders.contains(&path.from);
    lab.network.trouble(Trouble::Cut, |path| path.plane == Plane::Link && is_from_replica(path));
    writer.send("SET seat ada");
    assert!(was_closed(&listener.0.receive()));
}

#[test]
fn nobody_publishes_where_only_events_are_expected() {
    let rig = Rig::start(1);
    for channel in ["__keyspace@0__:seat", "__keyevent@16", "__keys__:seat"] {
        let reply = rig.wire(0).call(&format!("PUBLISH {channel} del"));
        assert_eq!(reply, "-ERR this channel is reserved for keyspace events");
    }
    assert_eq!(rig.wire(0).call("PUBLISH __keyboard del"), "0");
}

#[test]
fn a_node_that_has_yet_to_be_added_takes_no_subscriber() {
    let mut rig = Rig::start(1);
    let node = rig.cluster.add_node().unwrap();
    rig.cluster.start(node).unwrap();
    rig.wait_for_log(node, "this node is not a member");
    let reply = rig.wire(node).0.call(&["SUBSCRIBE", "news"]);
    assert!(was_closed(&reply), "{reply:?}");
}
