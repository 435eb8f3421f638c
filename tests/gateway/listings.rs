//! `RANDOMKEY`, and the keys of one slot.

use std::collections::BTreeSet;

use braidstream_rig::{Setup, assert_says, until};
use braidstream_seats::resp::key_slot;

use crate::support::Gateway;

#[test]
fn a_random_key_is_of_its_database_and_may_be_any() {
    let rig = Setup::nodes(1).partitions(256).start();
    let gateway = Gateway::start(&rig);
    let (mut zero, mut other) = (gateway.wire(), gateway.wire());
    assert_eq!([zero.call("randomkey"), other.call("select 3")], ["Null", "OK"]);
    zero.call("set only 1");
    assert_eq!([zero.call("randomkey"), other.call("randomkey")], ["only", "Null"]);
    let pairs = Vec::from_iter((0..5_000).map(|number| format!("k{number} v")));
    assert_eq!(other.call(&format!("mset {}", pairs.join(" "))), "OK");
    let drawn = BTreeSet::from_iter((0..1_000).map(|_| other.call("randomkey")));
    assert!(drawn.len() > 700 && drawn.iter().all(|it| it.starts_with('k')), "{}", drawn.len());
    assert_eq!(rig.wire(0).call("randomkey"), "only");
}

#[test]
fn a_slots_keys_are_counted_and_listed_only_by_its_node() {
    let rig = Setup::nodes(3).partitions(4).start();
    (0..3_000).for_each(|number| _ = rig.say(&format!("set {{{}}}{number} v", number % 2 + 2)));
    (0..200).for_each(|number| _ = rig.say(&format!("set neighbour{number} v")));
    let (slot, active) = (key_slot(b"2"), rig.active_of("2"));
    let ask = |node, line: String| rig.wire(node).call(&format!("cluster {line}"));
    assert_eq!(ask(active, format!("countkeysinslot {slot}")), "1500");
    assert_eq!(ask((active + 1) % 3, format!("countkeysinslot {slot}")), "0");
    let listed = ask(active, format!("getkeysinslot {slot} 700"));
    assert_eq!(
        BTreeSet::from_iter(listed.split(' ').filter(|it| it.starts_with("{2}"))).len(),
        700
    );
    assert_says(&ask(active, "countkeysinslot 16384".into()), "Invalid slot");
    assert_eq!(rig.wire(active).call("role"), "master 0 ");
}

#[test]
fn clusterscan_gives_every_key_and_ends() {
    let rig = Setup::nodes(1).partitions(2).start();
    let line = "gateway --listen 127.0.0.1:0 --cluster-address seats.example:6400";
    let gateway = Gateway::start_by(rig.command(line));
    let mut client = gateway.wire();
    let pairs = Vec::from_iter((0..3_000).map(|number| format!("{{k}}{number} v")));
    assert_eq!(client.call(&format!("mset {}", pairs.join(" "))), "OK");
    // Keys that are only staged all come in one step.
    until("they are applied", || client.call("scan 0").split(' ').count() < 1_000);
    let (mut cursor, mut seen) = ("0".to_owned(), BTreeSet::new());
    let has_ended = (0..1_000).any(|_| {
        let page = client.call(&format!("clusterscan {cursor}"));
        let mut words = page.split_whitespace().map(str::to_owned);
        cursor = words.next().unwrap();
        seen.extend(words);
        cursor == "0"
    });
    assert_eq!((has_ended, seen.len()), (true, 3_000));
}

#[test]
fn info_gives_no_count_of_keys_rather_than_a_wrong_one() {
    let rig = Setup::nodes(1).start();
    let gateway = Gateway::start(&rig);
    let mut client = gateway.wire();
    assert_eq!(client.call("set seat ada"), "OK");
    assert_eq!(client.call("info keyspace"), "# Keyspace\r\n");
}

#[test]
fn a_nodes_info_counts_only_the_keys_of_database_0() {
    let rig = Setup::nodes(1).start();
    let gateway = Gateway::start(&rig);
    let mut client = gateway.wire();
    for line in ["select 1", "mset a 1 b 2 c 3", "select 0", "set seat ada"] {
        assert_eq!(client.call(line), "OK");
    }
    let info = || rig.wire(0).call("info keyspace");
    braidstream_rig::until("it counts the seat alone", || {
        info().starts_with("# Keyspace\r\ndb0:keys=1,")
    });
}
