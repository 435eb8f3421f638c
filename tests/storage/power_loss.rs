//! Nodes lose power while they write and merge deltas, under an on-sale whose answers are checked.

use braidstream_bench::Options;
use braidstream_bench::client::hash_tags;
use braidstream_chaos::lab::Knob;
use braidstream_rig::within;
use braidstream_runtime::admin::NodeState;

use crate::writers::{Keys, MIB, Overwriter, TIMEOUT, setup};

const NODES: u32 = 3;
const PARTITIONS: u32 = 16;

#[test]
fn power_losses_during_checkpoints_lose_no_seat() {
    let mut rig = setup(NODES, PARTITIONS).start();
    (0..NODES).for_each(|node| rig.turn(node, Knob::Volatile, 1).unwrap());
    let seed = rig.address(0);
    let load = rig.load(2_000, Options::default());
    // These drive the log, and so the rounds.
    let tags = hash_tags(PARTITIONS as usize);
    let keys = Keys { tags, groups: 256, keys_per_group: 32, value_bytes: 4 << 10 };
    let filler = Overwriter::start(&keys, &seed, 150 * MIB, 16);

    for victims in [&[1][..], &[0, 1, 2], &[2], &[0, 1, 2]] {
        // Until the first of them has ended one round, and is writing the next.
        let mut after_a_round = None;
        let mut longest_log = 0;
        within(TIMEOUT, "a checkpoint is being written", || {
            let status = rig.node_status(victims[0]);
            let written = status.counters.checkpoint_written_bytes;
            longest_log = longest_log.max(status.usage.log_bytes);
            if status.usage.log_bytes < longest_log {
                after_a_round.get_or_insert(written);
            }
            after_a_round.is_some_and(|before| written > before)
        });
        victims.iter().for_each(|&node| rig.cluster.power_off(node).unwrap());
        rig.cluster.start_stopped().unwrap();
        rig.wait_until(|it| it.nodes.iter().all(|it| it.state == NodeState::Up));
    }

    drop(filler);
    rig.cluster.wait_healthy(TIMEOUT).unwrap();
    load.stop();
    load.finish().unwrap().verdict().unwrap();
    rig.run("verify");
    for node in 0..NODES {
        let log = rig.log(node);
        assert!(!log.contains("damaged"), "{log}");
    }
}
