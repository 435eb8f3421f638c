//! Scans while partitions move.

use std::collections::BTreeSet;

use braidstream_node::Refusal;
use braidstream_seats::port::{partition_of, slots_of};
use braidstream_seats::resp::key_slot;

use crate::node::{Client, Node, PARTITIONS, topology};

fn fill(client: &mut Client) -> BTreeSet<String> {
    let keys = (0..900).flat_map(|n| [format!("k{n}"), format!("{{crowded}}{n}")]);
    keys.inspect(|key| assert_eq!(client.call(&format!("set {key} v")), "OK")).collect()
}

/// Adds a page's keys, and returns its cursor.
fn read(page: &str, keys: &mut BTreeSet<String>) -> String {
    assert!(page.starts_with('['), "{page}");
    let page = page.replace(['[', ']'], "");
    let mut words = page.split_whitespace().map(str::to_owned);
    let cursor = words.next().unwrap();
    keys.extend(words);
    cursor
}

#[test]
fn scan_fails_only_once_its_own_node_has_gained_or_lost_a_partition() {
    let node = Node::start();
    let (mut client, mut actives) = (node.connect(), [0; PARTITIONS]);
    fill(&mut client);
    actives[90] = 1;
    node.port.set_topology(topology(&actives));
    for (partition, active, fails) in [(90, 2, false), (90, 0, true), (50, 1, true)] {
        let cursor = read(&client.call("scan 0"), &mut BTreeSet::new());
        assert!(cursor.parse::<u64>().unwrap() < 1 << f64::MANTISSA_DIGITS);
        actives[partition] = active;
        node.port.set_topology(topology(&actives));
        let reply = client.call(&format!("scan {cursor}"));
        assert_eq!(reply.starts_with("-ERR partitions have moved"), fails, "{reply}");
    }
}

#[test]
fn the_node_hears_of_just_those_commands_that_a_move_would_end() {
    let node = Node::start();
    let mut client = node.connect();
    let is_noted = ["scan 0", "keys *", "flushall", "clusterscan 0-{a}-0", "dbsize"].map(|line| {
        assert!(!client.call(line).starts_with('-'), "{line}");
        std::mem::take(&mut *node.engine.is_scanned.lock().unwrap())
    });
    assert_eq!(is_noted, [true, true, true, false, false]);
}

#[test]
fn clusterscan_stops_at_a_partition_that_has_left_and_is_redirected_there() {
    let node = Node::start();
    let mut client = node.connect();
    let (all, mut found) = (fill(&mut client), BTreeSet::new());
    node.engine.refusing.lock().unwrap().push((37, Refusal::Moved(1)));
    let (mut cursor, mut redirections) = ("0".to_owned(), Vec::new());
    loop {
        let reply = client.call(&format!("clusterscan {cursor} count 1000"));
        if reply.starts_with("-MOVED") {
            redirections.push((partition_of(key_slot(cursor.as_bytes()), PARTITIONS), reply));
            node.engine.refusing.lock().unwrap().clear();
            continue;
        }
        cursor = read(&reply, &mut found);
        if cursor == "0" {
            break;
        }
    }
    let slot = *slots_of(37, PARTITIONS).start();
    assert_eq!(redirections, [(37, format!("-MOVED {slot} 127.0.0.1:7001"))]);
    assert_eq!(found, all);
}

#[test]
fn clusterscan_takes_one_slot_and_starts_it_again_from_another_process_s_cursor() {
    let node = Node::start();
    let mut client = node.connect();
    let (mut wanted, slot) = (fill(&mut client), key_slot(b"crowded"));
    wanted.retain(|key| key_slot(key.as_bytes()) == slot);
    let mut step = |cursor: &str, found: &mut BTreeSet<String>| {
        read(&client.call(&format!("clusterscan {cursor} slot {slot}")), found)
    };
    let started = step("0", &mut BTreeSet::new());
    let midway = step(&started, &mut BTreeSet::new());
    assert!(midway != "0" && !midway.ends_with("-0"), "{midway}");
    let (mut cursor, mut found) = (format!("other{midway}"), BTreeSet::new());
    while cursor != "0" {
        cursor = step(&cursor, &mut found);
    }
    assert_eq!(found, wanted);
}

#[test]
fn a_scan_returns_the_longest_keys_in_replies_of_bounded_size() {
    let node = Node::start();
    let mut client = node.connect();
    let keys = BTreeSet::from_iter((0..300).map(|n| format!("{{s}}{n:060000}")));
    keys.iter().for_each(|key| assert_eq!(client.call(&format!("set {key} v")), "OK"));
    let (mut found, mut cursor) = (BTreeSet::new(), "0".to_owned());
    loop {
        let page = client.call(&format!("clusterscan {cursor} count 1"));
        assert!(page.len() < 2 << 20, "a page of {} bytes", page.len());
        cursor = read(&page, &mut found);
        if cursor == "0" {
            return assert!(found == keys);
        }
    }
}

fn listed(reply: &str) -> BTreeSet<String> {
    reply.trim_matches(['[', ']']).split_whitespace().map(String::from).collect()
}

#[test]
fn keys_lists_all_that_match_or_fails() {
    let node = Node::start();
    let mut client = node.connect();
    let mut all = fill(&mut client);
    assert_eq!(listed(&client.call("keys *")), all);
    all.retain(|key| key.ends_with("99"));
    assert_eq!(listed(&client.call("keys *99")), all);

    node.engine.refusing.lock().unwrap().push((37, Refusal::Moved(1)));
    assert!(client.call("keys *").starts_with("-ERR partitions have moved"));
    node.engine.refusing.lock().unwrap().clear();

    for batch in 0..100 {
        let pairs = String::from_iter((0..1_000).map(|n| format!(" {{{batch}}}{n} v")));
        assert_eq!(client.call(&format!("mset{pairs}")), "OK");
    }
    assert!(client.call("keys k1").contains("too many for KEYS"));
}

#[test]
fn a_flush_deletes_every_key_or_says_that_some_may_be_left() {
    let node = Node::start();
    let mut client = node.connect();
    fill(&mut client);
    assert_eq!(client.call("zadd line 1 ada\nflushall now"), "1 | -ERR syntax error");
    node.engine.refusing.lock().unwrap().push((3, Refusal::Unavailable));
    let reply = client.call("flushall");
    assert!(reply.starts_with("-AMBIGUOUS") && !reply.contains("nothing was applied"), "{reply}");
    node.engine.refusing.lock().unwrap().clear();
    assert_eq!(
        client.call("set before 1\nflushdb async\nset after 1\nkeys *"),
        "OK | OK | OK | [after]"
    );
}
