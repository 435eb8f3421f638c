use std::net::Shutdown;
use std::thread::sleep;
use std::time::Duration;

use braidstream_local::Signal;
use braidstream_rig::{Rig, Setup, Wire, assert_says, eventually, show, until};

use crate::support::Gateway;

fn until_blocked(observer: &mut Wire, clients: usize) {
    let field = format!("blocked_clients:{clients}\r");
    until("they are blocked", || observer.call("info clients").contains(&field));
}

#[test]
fn blocked_clients_are_served_in_turn_and_one_that_has_gone_takes_nothing() {
    let rig = Rig::start(3);
    let gateway = Gateway::start(&rig);
    let mut producer = gateway.wire();
    let [mut first, gone, mut last] = [1, 2, 3].map(|blocked| {
        let mut worker = gateway.wire();
        worker.send("blpop jobs 0");
        until_blocked(&mut producer, blocked);
        worker
    });
    drop(gone);
    until_blocked(&mut producer, 2);
    assert_eq!(producer.call("rpush jobs a b c"), "3");
    assert_eq!([first.receive(), last.receive()], ["jobs a", "jobs b"]);
    assert_eq!(rig.say("blpop jobs 1"), "jobs c");
    assert_eq!(first.call("blpop jobs 0.05"), "Null");
}

#[test]
fn blocked_clients_follow_a_kill_and_a_freeze() {
    let mut rig = Rig::start(3);
    let gateway = Gateway::start(&rig);
    let [mut producer, mut worker, mut reader] = [(); 3].map(|()| gateway.wire());
    for round in 1..=2 {
        worker.send("blpop {q}jobs 0");
        reader.send("xread block 0 streams {q}log $");
        until_blocked(&mut producer, 2);
        let active = rig.active_of("q");
        if round == 1 { rig.cluster.kill(active) } else { rig.cluster.pause(active) }.unwrap();
        assert_eq!(producer.call("rpush {q}jobs a"), "1");
        producer.call(&format!("xadd {{q}}log {round}-1 seat 7"));
        assert_eq!(worker.receive(), "{q}jobs a");
        assert_says(&reader.receive(), &format!("{round}-1 seat 7"));
        if round == 1 { rig.cluster.start(active) } else { rig.cluster.resume(active) }.unwrap();
        rig.settle();
    }
}

#[test]
fn a_timeout_gives_no_nil_while_an_earlier_waiter_holds_up_a_full_list() {
    let rig = Rig::start(1);
    let [mut frozen, gateway] = [(); 2].map(|()| Gateway::start(&rig));
    let (mut first, mut client) = (frozen.wire(), gateway.wire());
    assert_eq!(client.call("del jobs"), "0");
    first.send("blpop jobs 0");
    until_blocked(&mut frozen.wire(), 1);
    frozen.process.pause().unwrap();
    assert_eq!(client.call("rpush jobs a b c"), "3");
    assert_eq!(client.call("blpop jobs 0.05"), "jobs a");
}

#[test]
fn clients_that_close_while_their_gateway_stalls_take_nothing() {
    // More than a port takes events at a time.
    const WORKERS: usize = 700;
    let rig = Rig::start(1);
    let mut gateway = Gateway::start_by(rig.command("gateway --listen 127.0.0.1:0 --threads 1"));
    let (mut observer, mut producer) = (gateway.wire(), rig.wire(0));
    let mut workers = Vec::from_iter((0..WORKERS).map(|_| gateway.wire()));
    (0..).zip(&mut workers).for_each(|(n, it)| it.send(&format!("blpop {{q}}{n} 0")));
    until_blocked(&mut observer, WORKERS);
    gateway.process.pause().unwrap();
    drop(workers);
    let lists = Vec::from_iter((0..WORKERS).map(|n| format!("{{q}}{n}")));
    lists.iter().for_each(|it| producer.send(&format!("rpush {it} job")));
    lists.iter().for_each(|_| assert_eq!(producer.receive(), "1"));
    gateway.process.signal(Signal::CONT).unwrap();
    until_blocked(&mut observer, 0);
    assert_eq!(observer.call(&format!("exists {}", lists.join(" "))), WORKERS.to_string());
}

#[test]
fn a_client_that_closes_while_its_attempt_is_on_its_way_takes_nothing() {
    let mut rig = Rig::start(1);
    let gateway = Gateway::start_by(rig.command("gateway --listen 127.0.0.1:0 --threads 1"));
    let [mut observer, mut worker] = [(); 2].map(|()| gateway.wire());
    // To the node this looks the same as an element that is pushed while the attempt is delayed.
    assert_eq!(observer.call("rpush jobs a"), "1");
    rig.cluster.pause(0).unwrap();
    worker.send("blpop jobs 0");
    until("it is sent", || observer.call("client list").contains(" oll=1 "));
    worker.0.stream().shutdown(Shutdown::Write).unwrap();
    rig.cluster.resume(0).unwrap();
    assert_says(&worker.receive(), "nothing was applied");
    assert_eq!(observer.call("llen jobs"), "1");
}

#[test]
fn a_wake_for_nothing_lets_no_attempt_take_what_is_pushed_later() {
    let mut rig = Rig::start(1);
    let [mut stalling, other] = [(); 2].map(|()| Gateway::start(&rig));
    let (mut first, mut second) = (other.wire(), stalling.wire());
    let mut producer = other.wire();
    assert_eq!(producer.call("del jobs"), "0");
    first.send("blpop jobs 0");
    until_blocked(&mut producer, 1);
    second.send("blpop jobs 0");
    until_blocked(&mut stalling.wire(), 1);
    // The first one's leaving wakes the second, whose attempt then comes after the push.
    stalling.process.pause().unwrap();
    drop(first);
    until_blocked(&mut producer, 0);
    assert_eq!(producer.call("llen jobs"), "0");
    sleep(Duration::from_millis(200));
    assert_eq!(producer.call("rpush jobs a"), "1");
    rig.cluster.pause(0).unwrap();
    stalling.process.signal(Signal::CONT).unwrap();
    sleep(Duration::from_millis(200));
    // To the node this looks the same as a client that closed before the push.
    second.0.stream().shutdown(Shutdown::Write).unwrap();
    rig.cluster.resume(0).unwrap();
    assert_says(&second.receive(), "nothing was applied");
    assert_eq!(producer.call("llen jobs"), "1");
}

#[test]
fn a_wake_for_a_job_that_another_has_popped_lets_no_attempt_take_a_later_one() {
    assert_later_job_stays(["lpop jobs", "rpush jobs b"], ["a", "1"]);
    assert_later_job_stays(["rpush jobs b", "lpop jobs"], ["2", "a"]);
}

/// The two commands come between a waiter's wake and its attempt.
fn assert_later_job_stays(commands: [&str; 2], replies: [&str; 2]) {
    let mut rig = Rig::start(1);
    let [mut stalling, other] = [(); 2].map(|()| Gateway::start(&rig));
    let (mut waiter, mut producer) = (stalling.wire(), other.wire());
    assert_eq!(producer.call("del jobs"), "0");
    waiter.send("blpop jobs 0");
    until_blocked(&mut stalling.wire(), 1);
    sleep(Duration::from_millis(200));
    stalling.process.pause().unwrap();
    assert_eq!(producer.call("rpush jobs a"), "1");
    sleep(Duration::from_millis(200));
    assert_eq!(commands.map(|it| producer.call(it)), replies);
    rig.cluster.pause(0).unwrap();
    stalling.process.signal(Signal::CONT).unwrap();
    sleep(Duration::from_millis(800));
    // To the node this looks the same as a client that closed before the second push.
    waiter.0.stream().shutdown(Shutdown::Write).unwrap();
    rig.cluster.resume(0).unwrap();
    waiter.receive();
    assert_eq!(producer.call("llen jobs"), "1", "the first wake still lets it take");
}

#[test]
fn a_waiter_whose_timeout_passes_in_a_long_pause_of_its_gateway_gets_nil() {
    let rig = Rig::start(1);
    let mut gateway = Gateway::start(&rig);
    let mut worker = gateway.wire();
    assert_eq!(worker.call("del jobs"), "0");
    worker.send("blpop jobs 2");
    until_blocked(&mut gateway.wire(), 1);
    gateway.process.pause().unwrap();
    // Longer than the timeout, and the 10 s for which a gateway tries a request.
    sleep(Duration::from_millis(12_500));
    gateway.process.signal(Signal::CONT).unwrap();
    assert_eq!(worker.receive(), "Null");
}

#[test]
fn waiters_send_nothing_more_after_one_of_them_is_served() {
    let rig = Rig::start(1);
    let gateway = Gateway::start(&rig);
    let mut producer = gateway.wire();
    let mut workers = [(); 10].map(|()| gateway.wire());
    workers.iter_mut().for_each(|it| it.send("blpop jobs 0"));
    until_blocked(&mut producer, 10);
    assert_eq!(producer.call("rpush jobs a"), "1");
    until_blocked(&mut producer, 9);
    let reads = || rig.node_status(0).counters.reads;
    until("the node gets no more attempts", || {
        let before = reads();
        sleep(Duration::from_millis(1_200));
        reads() == before
    });
}

#[test]
fn a_stop_closes_no_subscriber_elsewhere() {
    let rig = Rig::start(3);
    let [mut stopping, other] = [(); 2].map(|()| Gateway::start(&rig));
    let mut direct = rig.wire(2);
    assert_says(&direct.call("subscribe news"), "subscribe");
    let mut subscribers = [subscribe(&other, "subscribe news"), direct];
    stopping.wire().call("publish news first");
    stopping.process.signal(Signal::TERM).unwrap();
    assert!(eventually("it exits", || stopping.process.try_wait().unwrap()).success());
    subscribers.iter_mut().for_each(|it| assert_eq!(it.receive(), "message news first"));
    sleep(Duration::from_millis(300));
    other.wire().call("publish news second");
    subscribers.iter_mut().for_each(|it| assert_eq!(it.receive(), "message news second"));
}

fn subscribe(gateway: &Gateway, line: &str) -> Wire {
    let mut subscriber = gateway.wire();
    assert_says(&subscriber.call(line), "subscribe");
    subscriber
}

#[test]
fn subscribers_hear_each_message_and_event_of_the_cluster_once() {
    let rig = Rig::start(3);
    let [one, other] = [(); 2].map(|()| Gateway::start(&rig));
    let mut subscribers =
        [&one, &one, &other].map(|gateway| subscribe(gateway, "subscribe released"));
    let (mut publisher, mut direct) = (one.wire(), rig.wire(2));
    assert_eq!(publisher.call("pubsub numsub released"), "released 3");
    assert_eq!(other.wire().call("pubsub channels"), "released");
    assert_says(&direct.call("subscribe released"), "subscribe");
    (0..50).for_each(|n| publisher.send(&format!("publish released {n}")));
    (0..50).for_each(|_| assert!(["3", "4"].contains(&&publisher.receive()[..])));
    for subscriber in subscribers.iter_mut().chain([&mut direct]) {
        (0..50).for_each(|n| assert_eq!(subscriber.receive(), format!("message released {n}")));
    }
    for node in 0..3 {
        rig.wire(node).call(&format!("publish released from-{node}"));
        assert_eq!(subscribers[2].receive(), format!("message released from-{node}"));
    }

    let mut watcher = subscribe(&other, "psubscribe __keyspace@0__:seat:*");
    let mut shards = Vec::from_iter((0..8).map(|n| subscribe(&other, &format!("ssubscribe s{n}"))));
    for (n, shard) in shards.iter_mut().enumerate() {
        publisher.call(&format!("set seat:{n} held"));
        assert_says(&watcher.receive(), &format!("seat:{n} set"));
        assert_eq!(publisher.call(&format!("spublish s{n} sold")), "1");
        assert_eq!(shard.receive(), format!("smessage s{n} sold"));
    }
    sleep(Duration::from_millis(100));
    assert_eq!(subscribers[2].call("unsubscribe"), "unsubscribe released 0");
    assert_eq!(publisher.call("pubsub numpat"), "1");
}

#[test]
fn a_subscriber_that_may_have_missed_a_message_is_disconnected_and_can_return() {
    let mut rig = Rig::start(3);
    let gateway = Gateway::start(&rig);
    let mut subscriber = subscribe(&gateway, "subscribe released");
    rig.cluster.kill(1).unwrap();
    assert!(braidstream_rig::was_closed(&subscriber.0.receive()));
    until("it hears again", || {
        let mut subscriber = gateway.wire().0;
        subscriber.call(&["subscribe", "released"]).is_ok()
            && gateway.wire().call("publish released 7") != "0"
            && subscriber.receive().is_ok()
    });
}

#[test]
fn a_connections_sharded_messages_arrive_once_and_in_order() {
    let rig = Setup::nodes(3).partitions(16).start();
    let gateway = Gateway::start(&rig);
    let (mut publisher, mut subscriber) = (gateway.wire(), gateway.wire());
    let channels = Vec::from_iter((0..20).map(|it| format!("gig:{it}")));
    let mut at_nodes = Vec::new();
    for channel in &channels {
        let request = format!("ssubscribe {channel}");
        assert!(subscriber.call(&request).contains("ssubscribe"));
        let mut wires = (0..3).map(|node| rig.wire(node));
        let subscribe = |mut it: Wire| it.call(&request).contains("ssubscribe").then_some(it);
        at_nodes.push(wires.find_map(subscribe).unwrap());
    }
    let messages = Vec::from_iter((0..200).map(|it| (it % channels.len(), format!("<{it}>"))));
    for (index, text) in &messages {
        publisher.0.send(&["spublish", &channels[*index], text]).unwrap();
    }
    for (index, text) in &messages {
        for wire in [&mut subscriber, &mut at_nodes[*index]] {
            let heard = show(&wire.0.receive().unwrap());
            assert!(heard.contains(text), "{heard} came in place of {text}");
        }
    }
}

#[test]
fn a_message_that_a_frozen_node_held_does_not_follow_later_ones() {
    let mut rig = Rig::start(3);
    let gateway = Gateway::start_by(rig.command("gateway --listen 127.0.0.1:0 --threads 1"));
    // A subscription waits for all links, so the gateway then publishes through the first node.
    let (mut publisher, _) = (gateway.wire(), subscribe(&gateway, "subscribe released"));
    publisher.call("publish released 0");
    rig.cluster.pause(0).unwrap();
    publisher.call("publish released held");

    let mut subscriber = eventually("it publishes through another node", || {
        let mut subscriber = rig.wire(1);
        subscriber.0.call(&["subscribe", "released"]).ok()?;
        let next = std::thread::spawn(move || (subscriber.0.receive(), subscriber));
        while !next.is_finished() {
            publisher.call("publish released later");
            sleep(Duration::from_millis(100));
        }
        let (heard, subscriber) = next.join().unwrap();
        show(&heard.ok()?).ends_with("later").then_some(subscriber)
    });
    rig.cluster.resume(0).unwrap();
    until("the node publishes again", || {
        rig.wire(0).call("publish released end").parse::<u8>().is_ok()
    });
    while let Ok(heard) = subscriber.0.receive().map(|it| show(&it))
        && !heard.ends_with("end")
    {
        assert_eq!(heard, "message released later");
    }
}
