//! A partition that is rewritten faster than a copy can take its snapshots.

use std::time::{Duration, Instant};

use braidstream_bench::client::hash_tags;
use braidstream_chaos::lab::Knob;
use braidstream_cluster::Rebalance;
use braidstream_config::ByteSize;
use braidstream_rig::Rig;
use braidstream_runtime::admin::ClusterStatus;

use crate::writers::{Keys, MIB, Overwriter, setup};

const PARTITIONS: u32 = 8;
const RATE: u64 = 100 * MIB;
const TARGET: Duration = Duration::from_secs(20);

/// Partition 0 is hot. A bystander writes a little to all the others.
struct Scene {
    hot: Overwriter,
    bystander: Overwriter,
    rig: Rig,
    /// The hot partition's active comes first.
    holders: Vec<u32>,
}

impl Scene {
    fn new(nodes: u32, bytes: u64) -> Self {
        let rig = setup(nodes, PARTITIONS).start();
        let holders = rig.holders(rig.key(0, ""));
        let seed = rig.address(holders[0]);
        let (mut tags, value_bytes) = (hash_tags(PARTITIONS as usize), 16 << 10);
        let others = Keys { tags: tags.split_off(1), groups: 70, keys_per_group: 1, value_bytes };
        let keys = Keys { tags, groups: bytes / (64 << 10), keys_per_group: 4, value_bytes };
        keys.fill(&seed, 16);
        let hot = Overwriter::start(&keys, &seed, RATE, 32);
        Self { hot, bystander: Overwriter::start(&others, &seed, MIB, 1), rig, holders }
    }

    /// Returns how long that took. The writes never stop meanwhile.
    fn wait_until(&mut self, is_done: impl Fn(&ClusterStatus) -> bool) -> Duration {
        let (began, written) = (Instant::now(), self.hot.bytes());
        self.bystander.longest_wait_ms();
        self.hot.longest_wait_ms();
        let status = self.rig.wait_until(is_done);
        let (took, nodes) = (began.elapsed(), status.nodes.iter());
        println!(
            "done in {took:.1?}, at {:.0} MiB/s of writes; longest wait {} ms there and {} ms \
             elsewhere; {} MiB of catch-up; longest log {} MiB",
            ((self.hot.bytes() - written) / MIB) as f64 / took.as_secs_f64(),
            self.hot.longest_wait_ms(),
            self.bystander.longest_wait_ms(),
            nodes.clone().map(|node| node.counters.catch_up_bytes_received).sum::<u64>() / MIB,
            nodes.map(|node| node.usage.log_bytes).max().unwrap() / MIB,
        );
        took
    }
}

fn catch_up_a_slow_replica(bytes: u64, sync_millis: i64) -> Duration {
    let mut scene = Scene::new(3, bytes);
    let (active, replica) = (scene.holders[0], scene.holders[2]);
    scene.rig.cluster.kill(replica).unwrap();
    scene.hot.wait_for_more(2 * bytes);
    scene.rig.turn(replica, Knob::SyncMillis, sync_millis).unwrap();
    scene.rig.cluster.start(replica).unwrap();
    scene.wait_until(|status| {
        let has_caught_up = status.node(replica).is_some_and(|it| it.counters.snapshots > 0);
        has_caught_up && status.node(active).is_some_and(|it| it.not_in_step == 0)
    })
}

fn move_a_copy(bytes: u64, sync_millis: i64) -> Duration {
    let mut scene = Scene::new(4, bytes);
    let leaver = scene.holders[2];
    let target = (0..4).find(|node| !scene.holders.contains(node)).unwrap();
    scene.rig.turn(target, Knob::SyncMillis, sync_millis).unwrap();
    scene.hot.wait_for_more(bytes / 4);
    let request = Rebalance::EvenOut { add: vec![], remove: vec![leaver] };
    scene.rig.cluster.admin().rebalance(request, false).unwrap();
    // It exits once it is removed.
    let _process = scene.rig.cluster.release(leaver);
    scene.wait_until(|status| !status.map.assignment(0).unwrap().is_held_by(leaver))
}

#[test]
fn a_slow_replica_of_a_hot_partition_catches_up() {
    catch_up_a_slow_replica(64 * MIB, 50);
}

#[test]
fn a_hot_partition_is_moved_to_a_slow_node() {
    move_a_copy(100 * MIB, 50);
}

#[test]
#[ignore = "a measurement"]
fn a_slow_replica_of_100_mib_is_in_step_within_20_s() {
    assert!(catch_up_a_slow_replica(100 * MIB, 25) < TARGET);
}

#[test]
#[ignore = "a measurement"]
fn a_hot_partition_of_500_mb_is_moved_within_20_s() {
    for sync_millis in [0, 25] {
        assert!(move_a_copy(500_000_000, sync_millis) < TARGET);
    }
}

#[test]
fn a_partition_larger_than_memory_is_refilled_past_the_log_and_outlasts_a_kill() {
    let mut rig = setup(3, PARTITIONS).open();
    rig.edit_configs(|config| config.memory_limit = Some(ByteSize(16 * MIB)));
    rig.start_all();
    let tags = hash_tags(PARTITIONS as usize)[..1].to_vec();
    let keys = Keys { tags, groups: 1_000, keys_per_group: 64, value_bytes: 1_000 };
    let holders = rig.holders(rig.key(0, ""));
    keys.fill(&rig.address(holders[0]), 4);

    let emptied = holders[2];
    rig.cluster.kill(emptied).unwrap();
    std::fs::remove_dir_all(rig.cluster.data_dir(emptied)).unwrap();
    rig.start_all();
    let status = rig.wait_until(|it| {
        it.node(emptied).is_some_and(|it| it.usage.data_bytes > 60 * MIB && it.unproven == 0)
    });
    let node = status.node(emptied).unwrap();
    assert!(node.counters.log_written_bytes.max(node.usage.memory_bytes) < 8 * MIB, "{node:?}");

    rig.cluster.kill(emptied).unwrap();
    rig.start_all();
    rig.verify();
    assert!(rig.node_status(emptied).counters.catch_up_bytes_received < MIB, "it was sent again");
}
