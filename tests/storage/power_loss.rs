//! Nodes lose power while they write and merge deltas, under an on-sale whose answers are checked.

use std::process::Command;
use std::time::{Duration, Instant};

use braidstream_bench::client::hash_tags;
use braidstream_bench::{Load, Options};
use braidstream_chaos::lab::Knob;
use braidstream_runtime::admin::NodeState;

use crate::rig::{Keys, MIB, Overwriter, PATIENCE, Rig};

const NODES: u32 = 3;
const PARTITIONS: u32 = 16;

#[test]
fn power_losses_during_checkpoints_lose_no_seat() {
    let mut rig = Rig::start(NODES, PARTITIONS, |_| {});
    (0..NODES).for_each(|node| rig.lab.turn(node, Knob::Volatile, 1).unwrap());
    let seed = rig.lab.cluster.client_address(0);
    let options = Options { rate: Some(2_000), duration: 600, ..Options::default() };
    let load = Load::start(Options { node: seed.clone(), ..options }, |_| {}).unwrap();
    // These drive the log, and so the rounds.
    let tags = hash_tags(PARTITIONS as usize);
    let keys = Keys { tags, groups: 256, keys_per_group: 32, value_bytes: 4 << 10 };
    let filler = Overwriter::start(&keys, &seed, 150 * MIB, 16);

    for victims in [&[1][..], &[0, 1, 2], &[2], &[0, 1, 2]] {
        // Until the first of them has ended one round, and is writing the next.
        let mut after_a_round = None;
        let mut longest_log = 0;
        wait_for(|| {
            let status = rig.status(victims[0]);
            let written = status.counters.checkpoint_written_bytes;
            longest_log = longest_log.max(status.usage.log_bytes);
            if status.usage.log_bytes < longest_log {
                after_a_round.get_or_insert(written);
            }
            after_a_round.is_some_and(|before| written > before)
        });
        victims.iter().for_each(|&node| rig.lab.cluster.kill(node).unwrap());
        rig.lab.cluster.start_stopped().unwrap();
        rig.lab
            .cluster
            .wait_until(PATIENCE, |it| it.nodes.iter().all(|it| it.state == NodeState::Up))
            .unwrap();
    }

    drop(filler);
    rig.lab.cluster.wait_healthy(PATIENCE).unwrap();
    load.stop();
    load.finish().unwrap().verdict().unwrap();
    let verify = Command::new(rig.lab.binary()).args(["verify", "--node", &seed]).output().unwrap();
    assert!(verify.status.success(), "{verify:?}");
    for node in 0..NODES {
        let log = std::fs::read_to_string(rig.lab.cluster.folder().log_path(node)).unwrap();
        assert!(!log.contains("damaged"), "{log}");
    }
}

fn wait_for(mut is_done: impl FnMut() -> bool) {
    let began = Instant::now();
    while !is_done() {
        assert!(began.elapsed() < PATIENCE, "checkpoints have stopped");
        std::thread::sleep(Duration::from_millis(20));
    }
}
