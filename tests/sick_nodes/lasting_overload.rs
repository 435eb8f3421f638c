//! An overload that lasts until it has filled the memory twice or more (rules P3 and H4).
//!
//! The nodes share two cores, so that requests and checkpoints compete for them. Only counts are judged.

use std::time::Duration;

use braidstream_bench::{Load, Options};
use braidstream_config::ByteSize;
use braidstream_rig::{Rig, Setup, within};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::under_load::TIMEOUT;

const NODES: u32 = 3;
const WRITES: f64 = 1_200_000.0;

fn start_on_two_cores(setup: Setup) -> Rig {
    let (all, mut two) = (sched_getaffinity(None).unwrap(), CpuSet::new());
    (0..CpuSet::MAX_CPU).rev().filter(|&it| all.is_set(it)).take(2).for_each(|it| two.set(it));
    sched_setaffinity(None, &two).unwrap();
    let rig = setup.start();
    sched_setaffinity(None, &all).unwrap();
    rig
}

fn sum(rig: &Rig, name: &str, labels: &str) -> f64 {
    (0..NODES).map(|node| rig.metric(node, name, labels)).sum()
}

/// Resends what is refused, until all the writes are taken. It keeps calling `check`.
fn overload(memory_bytes: u64, check: impl Fn(&Rig)) {
    let setup = Setup::nodes(NODES).partitions(128).timeout(TIMEOUT);
    let rig = start_on_two_cores(setup.edit(|it| it.memory_limit = Some(ByteSize(memory_bytes))));
    let options = Options {
        node: rig.address(0),
        password: rig.password(),
        duration: 3_600,
        threads: Some(1),
        connections: Some(32),
        pipeline: Some(4_096),
        in_flight: 200_000,
        hold_seconds: Some(300..=600),
        no_lag_probes: true,
        read_back: 1,
        ..Options::default()
    };
    let load = Load::start(options, |_| {}).unwrap();
    within(4 * TIMEOUT, "the writes are taken", || {
        std::thread::sleep(Duration::from_millis(200));
        check(&rig);
        sum(&rig, "writes_total", "") >= WRITES
    });
    let written = sum(&rig, "checkpoint_written_bytes_total", "");
    assert!(written > memory_bytes as f64, "memory has not filled");
    load.stop();
    assert_eq!(load.finish().unwrap().checks.wrong_answers, 0);
}

#[test]
#[ignore = "needs two cores to itself, since a verdict goes by the clock"]
fn a_lasting_overload_gets_no_node_called_slow_for_its_checkpoints() {
    overload(256 << 20, |rig| assert_eq!(sum(rig, "slow", ",cause=\"checkpoints\""), 0.0));
}

/// A node's brake does not slow its peers, whose changes then take the rest of its memory.
#[test]
#[should_panic(expected = "known bug:")]
fn a_lasting_overload_stops_no_nodes_writers() {
    overload(32 << 20, |rig| {
        let refused = sum(rig, "refusals_total", ",cause=\"memory\"");
        assert_eq!(
            refused, 0.0,
            "known bug: writes have waited for memory until they were refused"
        );
    });
}
