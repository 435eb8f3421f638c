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
