//! Libraries reorder a pipeline after a needless refusal, or a redirection to a dead node.

use braidstream_rig::{PATIENCE, Rig, eventually, until};

#[test]
fn a_failover_elsewhere_refuses_nothing_whatever_the_library() {
    let mut rig = Rig::start(4);
    let key = (0..).map(|n| format!("price:{n}")).find(|key| !rig.holders(key).contains(&3));
    let key = key.unwrap();
    let mut clients = ["node-redis", "redis-rs", "go-redis(,go1.25)"].map(|library| {
        let mut client = rig.wire(rig.holders(&key)[0]);
        assert_eq!(client.call(&format!("client setinfo lib-name {library}")), "OK");
        client
    });
    rig.cluster.kill(3).unwrap();
    let is_led_by_3 =
        |it: &braidstream_cluster::Partition| it.active().is_none_or(|node| node == 3);
    rig.cluster
        .wait_until(PATIENCE, |it| !it.map.partitions().any(|it| is_led_by_3(it.1)))
        .unwrap();
    for n in 0..300 {
        let client = &mut clients[n % 3];
        assert_eq!(client.call(&format!("incr {key}")), (n + 1).to_string());
        assert_eq!(client.call(&format!("get {key}")), (n + 1).to_string());
    }
}

/// A frozen node's links look open, as a dead one's do until its peers have read their end.
#[test]
fn nobody_is_sent_to_an_active_that_fell_silent_before_they_came() {
    let mut rig = Rig::start(3);
    let [active, survivor, _] = rig.holders("jobs")[..] else { panic!("it has three copies") };
    let mut client = rig.wire(survivor);
    let to_active = client.call("llen jobs");
    assert!(to_active.starts_with("-MOVED"), "{to_active}");
    rig.cluster.pause(active).unwrap();
    assert_ne!(client.call("llen jobs"), to_active);
}

#[test]
fn nobody_is_sent_to_an_active_that_is_out_of_reach() {
    let mut rig = Rig::start(3);
    let [active, survivor, third] = rig.holders("jobs")[..] else { panic!("it has three copies") };
    let mut client = rig.wire(survivor);
    assert!(client.call("llen jobs").starts_with("-MOVED"));
    // With no majority there is no election, so the map goes on naming the dead node.
    rig.cluster.pause(third).unwrap();
    rig.cluster.kill(active).unwrap();
    until("it redirects no more", || !client.call("llen jobs").starts_with("-MOVED"));
    let reply = client.call("llen jobs");
    assert!(reply.starts_with("-TRYAGAIN") || reply.starts_with("-CLUSTERDOWN"), "{reply}");
}

#[test]
fn a_command_waits_for_many_expired_fields_to_be_deleted_and_no_write_passes_it() {
    let rig = Rig::start(1);
    let mut client = rig.wire(rig.holders("hall")[0]);
    assert_eq!(client.call("hset {hall}holds sold ada"), "1");
    let end = client.call("time").split(' ').next().unwrap().parse::<u64>().unwrap() + 3;
    for part in 0..10 {
        let fields = Vec::from_iter((0..5_000).map(|seat| format!("{part}.{seat} bob"))).join(" ");
        client.call(&format!("hsetex {{hall}}holds exat {end} fields 5000 {fields}"));
    }
    while client.call("hexists {hall}holds 0.0") == "1" {}
    // A crowded machine may take longer over the deletions than a request can wait.
    let replies = eventually("the write gets its turn", || {
        client.send("hlen {hall}holds\nhset {hall}holds new 1");
        Some([client.receive(), client.receive()])
            .filter(|[_, write]| !write.starts_with("-UNAVAILABLE slow requests"))
    });
    assert_eq!(replies, ["1", "1"]);
}
