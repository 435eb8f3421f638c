//! A replica is behind on small changes, each of which loads a large value from its disk (rule D2).

use std::time::Duration;

use braidstream_chaos::lab::Knob;
use braidstream_rig::{Rig, within};

use crate::limits::{MIB, TIMEOUT, limited};
use crate::writer::{Request, Writer, send_each, spread_key};

const LIMIT: u64 = 24 * MIB;
const VALUES: u64 = 130;

/// Sends a command for each value, in a partition whose active is node 0.
fn for_each_value(rig: &Rig, command: &str, argument: &str) {
    let partition = (0..).find(|&it| rig.map.partition(it).unwrap().active() == Some(0)).unwrap();
    let mut writer = Writer::new(rig.address(0));
    for number in 0..VALUES {
        let key = format!("{{{}}}{number}", rig.tags[usize::from(partition)]);
        assert_eq!(writer.send(&[Request::new(&key, &[command, &key, argument])]), 0);
    }
}

/// Node 2 has the changes, and its reads hang.
fn with_unapplied_expiries() -> Rig {
    let mut rig = limited(3, 4, LIMIT).shim().open();
    rig.edit_configs(|config| config.data_limit = None);
    rig.start_all();
    for_each_value(&rig, "SET", &"a".repeat(MIB as usize));
    rig.settle();
    rig.turn(2, Knob::ReadsStalled, 1).unwrap();
    for_each_value(&rig, "EXPIRE", "9999");
    rig
}

#[test]
fn a_snapshot_ends_though_the_copy_beneath_it_fills_the_memory() {
    let mut rig = with_unapplied_expiries();
    rig.cluster.pause(2).unwrap();
    rig.wait_until(|it| (0..4).all(|id| !it.map.assignment(id).unwrap().counts(2)));
    for_each_value(&rig, "SET", &"b".repeat(MIB as usize));
    rig.turn(2, Knob::CheckpointWriteMillis, i64::MAX).unwrap();
    rig.cluster.resume(2).unwrap();
    // The snapshot begins meanwhile, and cannot end.
    std::thread::sleep(Duration::from_secs(3));
    rig.turn(2, Knob::ReadsStalled, 0).unwrap();
    within(TIMEOUT, "the values are loaded", || rig.node_status(2).usage.memory_bytes > 100 * MIB);
    // Credit is withheld only from the next entry of the log on.
    let small = |it| Some(Request::set(&spread_key(&rig, "seat", it), "ada"));
    assert_eq!(send_each(&rig, 4, small), 0);
    rig.turn(2, Knob::CheckpointWriteMillis, 0).unwrap();
    rig.wait_until(|status| status.healthy);
    assert!(!rig.log(2).contains("reason=stalled"), "the snapshot got no credit");
    rig.verify();
}

#[test]
#[should_panic(expected = "known bug:")]
fn a_replica_stops_loading_values_near_its_limit() {
    let rig = with_unapplied_expiries();
    rig.turn(2, Knob::CheckpointWriteMillis, i64::MAX).unwrap();
    rig.turn(2, Knob::ReadsStalled, 0).unwrap();
    for _ in 0..300 {
        std::thread::sleep(Duration::from_millis(100));
        let bytes = rig.node_status(2).usage.memory_bytes;
        assert!(bytes < LIMIT + 64 * MIB, "known bug: its tables hold {} MiB", bytes / MIB);
    }
}
