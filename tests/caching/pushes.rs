//! What is invalidated, and when.

use std::collections::BTreeSet;

use braidstream_config::ByteSize;
use braidstream_rig::{Rig, Setup, until};

use crate::client::{Client, EVERY_KEY, Heard};
use crate::gateway::Gateway;

/// Runs at a node, and through a gateway in two databases. It gets a tracking client and a plain one.
fn everywhere(test: impl Fn(&mut Client, &mut Client)) {
    let rig = Rig::start(1);
    let gateway = Gateway::start(&rig);
    for (address, database) in [(&rig.address(0), 0), (&gateway.address, 0), (&gateway.address, 3)]
    {
        let mut clients = [Client::tracking(address), Client::connect(address).unwrap()];
        clients.iter_mut().for_each(|it| assert_eq!(it.call(&format!("SELECT {database}")), "OK"));
        let [reader, writer] = &mut clients;
        assert_eq!(writer.call("FLUSHALL"), "OK");
        test(reader, writer);
    }
}

fn tracking_bytes(client: &mut Client) -> u64 {
    let info = client.call("INFO memory");
    info.lines().find_map(|it| it.strip_prefix("mem_tracking:")).unwrap().parse().unwrap()
}

#[test]
fn a_write_an_expiry_and_a_flush_each_invalidate() {
    everywhere(|reader, writer| {
        let changes = [
            ("GET seat", "SET seat ada", "seat"),
            ("GET seat", "FLUSHDB", "seat"),
            ("HGETALL map", "HSET map 1 ada 2 bo", "map"),
            ("HGETALL map", "FLUSHALL", "map"),
        ];
        for (read, write, key) in changes {
            reader.call(read);
            writer.call(write);
            reader.expect_invalidation(key);
        }
        // A read may come after the expiry, on a busy machine. Nothing is then left to invalidate.
        writer.call("SET hold ada PX 500");
        if reader.call("GET hold") == "ada" && reader.invalidated.is_empty() {
            reader.expect_invalidation("hold");
        }
        writer.call("HSET map 1 ada 2 bo\nHPEXPIRE map 500 FIELDS 1 1");
        if reader.call("HLEN map") == "2" && !reader.invalidated.contains(&"map".into()) {
            reader.expect_invalidation("map");
        }
    });
}

#[test]
fn a_client_hears_of_its_own_write_before_the_reply() {
    everywhere(|reader, _| {
        for round in 0..200 {
            reader.call(&format!("GET seat\nPING\nEXISTS seat{round}"));
            reader.call(&format!("SET seat {round}"));
            assert_eq!(std::mem::take(&mut reader.invalidated), ["seat"]);
        }
    });
}

#[test]
fn a_reply_that_an_invalidation_has_passed_is_invalidated_again() {
    everywhere(|reader, _| {
        reader.send("MULTI\nGET seat\nSET seat ada\nEXEC").unwrap();
        while reader.receive().unwrap() != Heard::Reply("Null OK".into()) {}
        reader.expect_invalidation("seat");
    });
}

#[test]
fn a_reply_that_depends_on_keys_that_are_not_tracked_is_invalidated_at_once() {
    everywhere(|reader, writer| {
        writer.call("RPUSH {a}row 7\nSET {a}seat7 ada\nXADD {a}log 1-1 seat 7");
        for (read, key) in [
            ("SORT_RO {a}row GET {a}seat*", "{a}row"),
            (r#"EVAL_RO "return redis.call('GET', '{a}seat7')" 1 {a}row"#, "{a}row"),
            ("XREAD BLOCK 10 STREAMS {a}log 0", "{a}log"),
            ("XREAD BLOCK 10 STREAMS {a}log $", "{a}log"),
        ] {
            reader.call(read);
            reader.expect_invalidation(key);
        }
        reader.invalidated.clear();
        reader.call("SORT_RO {a}row\nXREAD STREAMS {a}log 0");
        reader.call(r#"EVAL_RO "return redis.call('GET', KEYS[1])" 1 {a}seat7"#);
        reader.call("PING");
        assert_eq!(reader.invalidated, [""; 0], "these can stay cached");
    });
}

#[test]
fn a_script_that_names_no_key_and_can_read_any_invalidates_every_key() {
    let rig = Rig::start(1);
    let gateway = Gateway::start(&rig);
    let mut reader = Client::tracking(&gateway.address);
    reader.call("SELECT 1");
    assert_eq!(reader.call(r#"EVAL_RO "return redis.call('EXISTS', 'seat')" 0"#), "0");
    reader.expect_invalidation(EVERY_KEY);
}

#[test]
fn the_same_name_in_another_database_invalidates_nothing() {
    let rig = Rig::start(1);
    let gateway = Gateway::start(&rig);
    let mut client = Client::tracking(&gateway.address);
    client.call("SELECT 1\nGET seat\nSELECT 2\nSET seat ada\nSELECT 0\nSET seat ada");
    assert_eq!(client.invalidated, [""; 0]);
    client.call("SELECT 1\nSET seat ada");
    assert_eq!(client.invalidated, ["seat"]);
}

#[test]
fn an_invalidation_does_not_wait_behind_a_slow_reply() {
    let mut rig = Rig::start(3);
    let gateway = Gateway::start(&rig);
    let mut reader = Client::tracking(&gateway.address);
    let key_at = |node| (0..32).map(|it| rig.key(it, "seat")).find(|it| rig.active_of(it) == node);
    let [slow, seat] = [0, 1].map(|node| key_at(node).unwrap());
    reader.call(&format!("GET {seat}"));
    rig.cluster.pause(0).unwrap();
    reader.send(&format!("SET {slow} ada\nSET {seat} ada")).unwrap();
    reader.expect_invalidation(&seat);
}

#[test]
fn a_tracked_read_is_never_a_stale_one() {
    let rig = Rig::start(3);
    let mut reader = Client::tracking(&rig.address(rig.holders("seat")[1]));
    assert!(reader.call("READONLY STALE\nGET seat").starts_with("-MOVED"));
    assert_eq!(reader.call("CLIENT TRACKING OFF\nGET seat"), "Null");
}

#[test]
fn a_gateway_that_hears_from_no_node_lets_nothing_stay_cached() {
    let mut rig = Rig::start(1);
    let gateway = Gateway::start(&rig);
    let mut reader = Client::tracking(&gateway.address);
    reader.call("GET seat");
    rig.cluster.pause(0).unwrap();
    let paused_at = std::time::Instant::now();
    reader.expect_invalidation("seat");
    assert!(paused_at.elapsed() < crate::faults::STALENESS_LIMIT);
}

#[test]
fn memory_is_bounded_by_invalidating_and_is_freed_with_the_last_client() {
    let rig = Setup::nodes(1).edit(|it| it.memory_limit = Some(ByteSize::mib(256))).start();
    let mut reader = Client::tracking(&rig.address(0));
    let keys = Vec::from_iter((0..20_000).map(|number| format!("{number:0500}")));
    for keys in keys.chunks(100) {
        reader.call(&Vec::from_iter(keys.iter().map(|it| format!("GET {it}"))).join("\n"));
        assert!(tracking_bytes(&mut reader) <= 8 << 20);
    }
    assert!(!reader.invalidated.is_empty());
    for keys in keys.chunks(100) {
        reader.call(&Vec::from_iter(keys.iter().map(|it| format!("SET {it} 1"))).join("\n"));
    }
    let invalidated = BTreeSet::from_iter(reader.invalidated.drain(..));
    assert!(invalidated == BTreeSet::from_iter(keys), "no key is forgotten in silence");

    reader.call("GET seat");
    drop(reader);
    let mut other = Client::connect(&rig.address(0)).unwrap();
    until("the memory is freed", || tracking_bytes(&mut other) == 0);
}

#[test]
fn too_many_invalidations_at_once_become_one_of_every_key() {
    everywhere(|reader, writer| {
        let keys = Vec::from_iter((0..40).map(|number| format!("{{a}}{number:020000}")));
        for key in &keys {
            reader.call(&format!("GET {key}"));
        }
        let script = "for i = 0, 39 do \
            redis.call('SET', '{a}' .. string.rep('0', 20000 - #tostring(i)) .. i, 1) end";
        assert_eq!(writer.call(&format!("EVAL \"{script}\" 1 {{a}}")), "Null");
        // The port may collect them in time, and so get every name.
        let mut left = BTreeSet::from_iter(keys);
        while !left.is_empty()
            && let Heard::Invalidation(key) = reader.receive().unwrap()
        {
            left.retain(|it| *it != key && key != EVERY_KEY);
        }
        assert!(left.is_empty());
    });
}
