use braidstream_rig::{PATIENCE, Rig, show, until, was_closed};

use crate::support::on_each_node;

#[test]
fn a_pipeline_of_messages_reaches_every_node_in_order_and_one_that_restarts() {
    let mut rig = Rig::start(3);
    let mut subscribers = on_each_node(&rig, "SUBSCRIBE news");
    let mut publisher = rig.wire(0);
    publisher.send(&Vec::from_iter((0..3_000).map(|n| format!("PUBLISH news {n}"))).join("\n"));
    for n in 0..3_000 {
        assert_eq!(publisher.receive(), "1");
        subscribers.iter_mut().for_each(|it| assert_eq!(it.receive(), format!("message news {n}")));
    }

    rig.cluster.kill(2).unwrap();
    assert!(subscribers.iter_mut().all(|it| was_closed(&it.0.receive())));
    let mut again = rig.wire(1);
    again.call("SUBSCRIBE news");
    until("node 0 publishes", || !rig.say("PUBLISH news without").starts_with('-'));
    assert_eq!(again.receive(), "message news without");
    rig.cluster.start(2).unwrap();
    rig.cluster.wait_healthy(PATIENCE).unwrap();
    let mut returned = rig.wire(2);
    returned.call("SUBSCRIBE later");
    until("node 0 publishes again", || !rig.say("PUBLISH later again").starts_with('-'));
    assert_eq!(returned.receive(), "message later again");
}

#[test]
fn nothing_is_heard_of_a_request_that_is_undone_or_that_no_majority_confirms() {
    let mut rig = Rig::start(3);
    let key = (0..)
        .map(|n| format!("seat{n}"))
        .find(|key| !rig.wire(0).call(&format!("GET {key}")).starts_with('-'));
    let (key, mut subscriber) = (key.unwrap(), rig.wire(0));
    subscriber.call("SUBSCRIBE news __keyevent@0__:set");
    subscriber.receive();
    let hold = "redis.call('SET', KEYS[1], 1) redis.call('PUBLISH', 'news', ARGV[1])";
    let undone = show(&rig.call(&["EVAL", &format!("{hold} error('no')"), "1", &key, "undone"]));
    assert!(undone.starts_with("-ERR"), "{undone}");
    let too_long = show(&rig.call(&["EVAL", hold, "1", &key, &"x".repeat(1 << 20)]));
    assert!(too_long.starts_with("-ERR a request may publish"), "{too_long}");
    show(&rig.call(&["EVAL", hold, "1", &key, "kept"]));
    let mut heard = [subscriber.receive(), subscriber.receive()];
    heard.sort();
    assert_eq!(heard, [&format!("message __keyevent@0__:set {key}"), "message news kept"]);

    let mut writer = rig.wire(0);
    (1..3).for_each(|node| rig.cluster.pause(node).unwrap());
    writer.0.send(&["EVAL", hold, "1", &key, "unconfirmed"]).unwrap();
    assert!(writer.receive().starts_with('-'));
    assert!(was_closed(&subscriber.0.receive()), "the change may commit with no message");
}

#[test]
fn a_sharded_subscription_is_redirected_and_ends_when_its_slot_leaves() {
    let rig = Rig::start(4);
    let replies = Vec::from_iter((0..4).map(|node| {
        let mut wire = rig.wire(node);
        (wire.call("SSUBSCRIBE show"), node, wire)
    }));
    let (mut served, redirected): (Vec<_>, Vec<_>) =
        replies.into_iter().partition(|(reply, ..)| reply == "ssubscribe show 1");
    let [(_, owner, subscriber)] = &mut served[..] else { panic!("{} serve it", served.len()) };
    let address = rig.cluster.client_address(*owner);
    assert!(redirected.iter().all(|(it, ..)| it.starts_with("-MOVED") && it.ends_with(&address)));
    assert_eq!(rig.say("SPUBLISH show hello"), "1");
    assert_eq!(subscriber.receive(), "smessage show hello");

    rig.run(&format!("drain {owner}"));
    assert_eq!(subscriber.receive(), "sunsubscribe show 0");
    assert_eq!(subscriber.call("PING"), "PONG");
}

#[test]
fn pubsub_describes_the_subscribers_of_its_node() {
    let rig = Rig::start(1);
    let _subscribers =
        ["SUBSCRIBE a", "SUBSCRIBE a", "SUBSCRIBE b", "PSUBSCRIBE a*", "SSUBSCRIBE s"]
            .map(|line| on_each_node(&rig, line));
    assert_eq!(rig.say("PUBSUB NUMSUB a b s"), "a 2 b 1 s 0");
    assert_eq!(rig.say("PUBSUB SHARDNUMSUB a s"), "a 0 s 1");
    assert_eq!(rig.say("PUBSUB CHANNELS [as]*"), "a");
    assert_eq!(rig.say("PUBSUB SHARDCHANNELS"), "s");
    assert_eq!(rig.say("PUBSUB NUMPAT"), "1");
}

#[test]
fn a_subscriber_that_does_not_read_is_dropped_and_the_others_miss_nothing() {
    let rig = Rig::start(1);
    let [mut stuck, mut reader] = [(); 2].map(|()| on_each_node(&rig, "SUBSCRIBE big").remove(0));
    assert_eq!(rig.say("CLIENT LIST TYPE pubsub").matches(" sub=1 ").count(), 2);
    let payload = "x".repeat(1_000_000);
    let last_count = (0..90).fold(String::new(), |_, _| {
        let count = show(&rig.call(&["PUBLISH", "big", &payload]));
        assert_eq!(reader.receive().len(), "message big ".len() + payload.len());
        count
    });
    assert_eq!(last_count, "1");
    assert!(std::iter::from_fn(|| stuck.0.receive().ok()).count() < 30);
}

#[test]
fn subscriptions_past_the_limits_are_refused() {
    let rig = Rig::start(1);
    let mut wire = rig.wire(0);
    assert!(wire.call(&format!("PSUBSCRIBE {}", "*".repeat(257))).starts_with("-ERR a node takes"));
    assert_eq!(wire.call("PING"), "PONG");
    for (command, most) in [("PSUBSCRIBE", 4_096), ("SUBSCRIBE", (4 << 20) / (256 + 5))] {
        let words = Vec::from_iter((10_000..30_000).map(|n| n.to_string()));
        wire.0.send(&[&[command.to_owned()], &words[..]].concat()).unwrap();
        let taken = std::iter::repeat_with(|| wire.receive()).position(|it| it.starts_with("-ERR"));
        assert_eq!(taken, Some(most));
        assert_eq!(wire.call("RESET"), "RESET");
    }
    assert_eq!(wire.call("PUBLISH 10000 anybody"), "0");
}
