//! A node whose checkpoints hang, and which so runs out of memory for a while (rule D2).

use std::time::{Duration, Instant};

use braidstream_bench::client::{Client, hash_tags};
use braidstream_chaos::lab::Knob;
use braidstream_cluster::SlowCause;
use braidstream_config::ByteSize;
use braidstream_rig::{Rig, show, within};

use crate::writers::{Keys, MIB, Overwriter, TIMEOUT, setup};

const LIMIT: u64 = 16 * MIB;

fn memory_bytes(rig: &Rig) -> u64 {
    rig.node_status(0).usage.memory_bytes
}

/// Returns once node 0 is at its limit. Nearly every write is of new keys.
fn fill_memory(nodes: u32) -> (Rig, Overwriter) {
    let rig = setup(nodes, 16).edit(|config| config.memory_limit = Some(ByteSize(LIMIT))).start();
    let keys =
        Keys { tags: hash_tags(16), groups: 1 << 20, keys_per_group: 4, value_bytes: 16_000 };
    rig.turn(0, Knob::CheckpointWriteMillis, i64::MAX).unwrap();
    let load = Overwriter::start(&keys, &rig.address(nodes - 1), 16 * MIB, 4);
    within(TIMEOUT, "memory fills", || memory_bytes(&rig) >= LIMIT);
    (rig, load)
}

#[test]
fn writes_go_on_without_a_replica_that_is_short_of_memory() {
    let (mut rig, load) = fill_memory(3);
    load.wait_for_more(112 * MIB);
    within(TIMEOUT, "the node is called slow for its checkpoints", || {
        rig.node_status(0).slow.is_some_and(|it| it.cause == SlowCause::Checkpoints)
    });
    let held = memory_bytes(&rig);
    assert!(held < LIMIT + 80 * MIB, "it has taken {} MiB", held / MIB);

    drop(load);
    rig.turn(0, Knob::CheckpointWriteMillis, 0).unwrap();
    rig.wait_until(|status| status.healthy);
    rig.verify();
}

#[test]
fn a_replica_whose_checkpoints_are_outrun_is_never_full() {
    let (rig, _load) = fill_memory(3);
    rig.turn(0, Knob::CheckpointWriteMillis, 150).unwrap();
    let began = Instant::now();
    while began.elapsed() < Duration::from_secs(30) {
        assert!(!rig.node_status(0).usage.is_full, "at {} MiB", memory_bytes(&rig) / MIB);
        std::thread::sleep(Duration::from_millis(100));
    }
}

#[test]
fn a_late_checkpoint_gives_no_oom() {
    let (rig, load) = fill_memory(1);
    let (began, mut client) = (Instant::now(), Client::new(None, TIMEOUT));
    while began.elapsed() < Duration::from_secs(8) {
        let reply = client.call_via(&rig.address(0), &[b"SET".as_slice(), b"seat", b"ann"]);
        let reply = show(&reply.unwrap());
        assert!(reply.contains("TRYAGAIN"), "{reply}");
    }
    rig.turn(0, Knob::CheckpointWriteMillis, 0).unwrap();
    load.wait_for_more(MIB);
}
