//! A replica is behind on small changes, each of which loads a large value from its disk (rule D2).

use std::fmt::Display;
use std::time::Duration;

use braidstream_chaos::lab::Knob;
use braidstream_rig::{Rig, within};

use crate::limits::{MIB, TIMEOUT, limited};
use crate::writer::{Request, Writer, send_each, spread_key};

const LIMIT: u64 = 24 * MIB;
const VALUES: u64 = 130;

/// In a partition whose active is node 0.
fn key(rig: &Rig, name: impl Display) -> String {
    let partition = (0..).find(|&it| rig.map.partition(it).unwrap().active() == Some(0)).unwrap();
    format!("{{{}}}{name}", rig.tags[usize::from(partition)])
}

fn send(rig: &Rig, words: &[&str]) {
    assert_eq!(Writer::new(rig.address(0)).send(&[Request::new(words[1], words)]), 0);
}

fn for_each_value(rig: &Rig, command: &str, argument: &str) {
    (0..VALUES).for_each(|number| send(rig, &[command, &key(rig, number), argument]));
}

/// Node 2 has evicted the values, and its reads hang.
fn with_hung_reads(limit: u64) -> Rig {
    let mut rig = limited(3, 4, limit).shim().open();
    rig.edit_configs(|config| config.data_limit = None);
    rig.start_all();
    send(&rig, &["SET", &key(&rig, "small"), "a"]);
    for_each_value(&rig, "SET", &"a".repeat(MIB as usize));
    rig.settle();
    rig.turn(2, Knob::ReadsStalled, 1).unwrap();
    rig
}

#[test]
fn a_snapshot_ends_though_the_copy_beneath_it_fills_the_memory() {
    let (limit, overrun) = (6 * MIB, 32 * MIB);
    let mut rig = with_hung_reads(limit);
    // The changes behind this one wait. Each expands by just too little to be taken in pieces.
    send(&rig, &["EXPIRE", &key(&rig, "small"), "9999"]);
    let value = "c".repeat(64 << 10);
    for change in 0..44 {
        let keys = Vec::from_iter((0..15).map(|it| key(&rig, format!("{change}:{it}"))));
        let pairs = keys.iter().flat_map(|key| [key.as_str(), &value]);
        send(&rig, &Vec::from_iter(["MSET"].into_iter().chain(pairs)));
    }
    rig.cluster.pause(2).unwrap();
    rig.wait_until(|it| (0..4).all(|id| !it.map.assignment(id).unwrap().counts(2)));
    // The records then outweigh the partition, so it takes a snapshot.
    (0..2).for_each(|_| for_each_value(&rig, "SET", &"b".repeat(MIB as usize)));
    rig.turn(2, Knob::CheckpointWriteMillis, i64::MAX).unwrap();
    rig.cluster.resume(2).unwrap();
    // The snapshot begins meanwhile, and cannot end.
    std::thread::sleep(Duration::from_secs(3));
    rig.turn(2, Knob::ReadsStalled, 0).unwrap();
    within(TIMEOUT, "the changes are applied", || {
        rig.node_status(2).usage.memory_bytes > limit + overrun
    });
    // Credit is withheld only from the next entry of the log on.
    let small = |it| Some(Request::set(&spread_key(&rig, "seat", it), "ada"));
    assert_eq!(send_each(&rig, 4, small), 0);
    rig.turn(2, Knob::CheckpointWriteMillis, 0).unwrap();
    rig.wait_until(|status| status.healthy);
    assert!(!rig.log(2).contains("reason=stalled"), "the snapshot got no credit");
    assert!(rig.node_status(2).counters.snapshots > 0);
    rig.verify();
}

#[test]
fn a_replica_stops_loading_values_near_its_limit() {
    let mut rig = with_hung_reads(LIMIT);
    for_each_value(&rig, "EXPIRE", "9999");
    rig.turn(2, Knob::CheckpointWriteMillis, i64::MAX).unwrap();
    rig.turn(2, Knob::ReadsStalled, 0).unwrap();
    for _ in 0..300 {
        std::thread::sleep(Duration::from_millis(100));
        let bytes = rig.node_status(2).usage.memory_bytes;
        assert!(bytes < LIMIT + 64 * MIB, "its tables hold {} MiB", bytes / MIB);
    }
    rig.turn(2, Knob::CheckpointWriteMillis, 0).unwrap();
    rig.wait_until(|status| status.healthy);
    rig.verify();
}

/// Node 2's reads hang behind more new expiries than it has room for. Returns the other partitions
/// whose active is not node 2.
fn with_no_room_to_expand() -> (Rig, Vec<u16>) {
    let mut rig = limited(3, 64, LIMIT).shim().open();
    rig.edit_configs(|config| (config.data_limit, config.pin_actives) = (None, true));
    rig.start_all();
    let is_elsewhere = |&it: &u16| rig.map.partition(it).unwrap().active() != Some(2);
    let mut partitions = Vec::from_iter((0..64).filter(is_elsewhere));
    let others = partitions.split_off(8);
    let keys = Vec::from_iter((0..16).flat_map(|n| partitions.iter().map(move |&it| (it, n))));
    let keys = Vec::from_iter(keys.into_iter().map(|(partition, name)| rig.key(partition, name)));
    keys.iter().for_each(|key| send(&rig, &["SET", key, &"a".repeat(MIB as usize)]));
    rig.settle();
    rig.turn(2, Knob::ReadsStalled, 1).unwrap();
    keys.iter().for_each(|key| send(&rig, &["EXPIRE", key, "9999"]));
    (rig, others)
}

#[test]
fn large_values_that_wait_to_be_loaded_hold_up_no_sale_in_another_partition() {
    let (rig, others) = with_no_room_to_expand();
    let seat = rig.key(others[0], "seat");
    send(&rig, &["SET", &seat, &"a".repeat(1_000), "PX", "600000"]);
    send(&rig, &["PERSIST", &seat]);
    let mut replica = rig.wire(2);
    assert_eq!(replica.call("READONLY STALE"), "OK");
    within(TIMEOUT, "the replica has the sale", || replica.call(&format!("TTL {seat}")) == "-1");
}

#[test]
fn a_replica_keeps_little_of_what_follows_the_changes_that_wait() {
    let (mut rig, others) = with_no_room_to_expand();
    let value = "b".repeat(256 << 10);
    for key in others.iter().map(|&it| rig.key(it, "map")) {
        send(&rig, &["SET", &key, &value]);
        send(&rig, &["EXPIRE", &key, "9999"]);
    }
    // What it has received, less what it has logged. On a slow machine the line may move meanwhile.
    let unlogged = |rig: &Rig| {
        let status = rig.cluster.admin().node_status(&rig.address(2), true).unwrap();
        let copies = status.partitions.iter().filter(|it| others.contains(&it.partition));
        let logged = copies.map(|it| it.seqno).sum::<u64>() * value.len() as u64;
        status.counters.wire_bytes_received as i64 - logged as i64
    };
    let before = unlogged(&rig);
    for _ in 0..14 {
        others.iter().for_each(|&it| send(&rig, &["SET", &rig.key(it, "map"), &value]));
    }
    let (sent, kept) = ((14 * others.len() * value.len()) >> 20, (unlogged(&rig) - before) >> 20);
    // Its two links still have their credit once it has enough.
    assert!(sent > 100 && kept < 80, "it keeps {kept} MiB");
    rig.turn(2, Knob::ReadsStalled, 0).unwrap();
    rig.wait_until(|status| status.healthy);
    rig.verify();
}

#[test]
fn a_node_that_returns_keeps_little_of_the_records_that_wait_for_its_checkpoint() {
    const PARTITIONS: u64 = 64;
    let mut rig = limited(5, PARTITIONS as u32, LIMIT).shim().open();
    rig.edit_configs(|config| config.data_limit = None);
    rig.start_all();
    rig.cluster.kill(4).unwrap();
    let value = "a".repeat(256 << 10);
    let set = |it| Some(Request::set(&spread_key(&rig, "map", it), &value));
    let has_copy = |it| rig.map.assignment((it % PARTITIONS) as u16).unwrap().is_held_by(4);
    assert_eq!(send_each(&rig, 24 * PARTITIONS, |it| set(it).filter(|_| has_copy(it))), 0);
    rig.turn(4, Knob::CheckpointWriteMillis, i64::MAX).unwrap();
    rig.cluster.start(4).unwrap();
    let received = |rig: &Rig| rig.status().node(4).map_or(0, |it| it.counters.wire_bytes_received);
    within(TIMEOUT, "it catches up", || received(&rig) > LIMIT);
    std::thread::sleep(Duration::from_secs(3));
    let kept = received(&rig).saturating_sub(rig.node_status(4).usage.memory_bytes);
    // Its links still have their credit once it has enough.
    assert!(kept < 80 * MIB, "it keeps {} MiB beside its tables", kept / MIB);
    rig.turn(4, Knob::CheckpointWriteMillis, 0).unwrap();
    rig.wait_until(|status| status.healthy);
    rig.verify();
}
