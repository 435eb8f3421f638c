//! A cluster with a memory limit, and what its processes hold.

use std::time::Duration;

use braidstream_config::{ByteSize, Config};
use braidstream_local::Turn;
use braidstream_rig::{Rig, Setup};
use braidstream_runtime::admin::Usage;

pub const TIMEOUT: Duration = Duration::from_secs(90);
pub const MIB: u64 = 1 << 20;

#[derive(Clone, Copy)]
pub struct Size {
    pub limit: u64,
    /// Stranded memory shows only when it is more than the 512 MiB that any node may take.
    pub limit_for_waves: u64,
    pub partitions: u32,
    pub holds_per_second: u64,
    pub duration: Duration,
}

impl Size {
    pub const FULL: Self = Self {
        limit: 1536 * MIB,
        limit_for_waves: 1536 * MIB,
        partitions: 4096,
        holds_per_second: 12_000,
        duration: Duration::from_secs(30),
    };
    pub const SHORT: Self = Self {
        limit: 24 * MIB,
        limit_for_waves: 256 * MIB,
        partitions: 64,
        holds_per_second: 2_000,
        duration: Duration::from_secs(5),
    };
}

pub fn limited(nodes: u32, partitions: u32, limit: u64) -> Setup<'static> {
    limited_in_turn(Turn::shared(), nodes, partitions, limit)
}

pub fn limited_in_turn(turn: Turn, nodes: u32, partitions: u32, limit: u64) -> Setup<'static> {
    let setup = Setup::nodes(nodes).partitions(partitions).timeout(TIMEOUT).turn(turn);
    setup.edit(move |config| set_limits(config, limit))
}

/// For tests of what waits in memory for a disk, and of keys that are read from one.
pub fn limited_on_disk(nodes: u32, partitions: u32, limit: u64) -> Setup<'static> {
    limited(nodes, partitions, limit).on_disk()
}

/// With both, a node is full at this much data, and its process has the bound of this much memory.
pub fn set_limits(config: &mut Config, limit: u64) {
    config.memory_limit = Some(ByteSize::b(limit));
    config.data_limit = config.memory_limit;
}

/// Switches off a node that has no `data_limit` on record, so that its partitions can outgrow the
/// limit that it returns with. A smaller disk would do the same.
pub fn leave_without_limit(rig: &mut Rig, node: u32) {
    let limit = rig.cluster.config(node).data_limit;
    rig.cluster.kill(node).unwrap();
    rig.cluster.edit_config(node, |it| it.data_limit = None).unwrap();
    rig.cluster.start(node).unwrap();
    rig.wait_until(|it| it.healthy && it.map.capacity(node).is_some_and(|it| it.limit.is_none()));
    rig.cluster.power_off(node).unwrap();
    rig.cluster.edit_config(node, |it| it.data_limit = limit).unwrap();
}

pub fn limit_of(rig: &Rig) -> u64 {
    rig.cluster.config(0).memory_limit.unwrap().as_u64()
}

/// Of the nodes that answer.
pub fn usage(rig: &Rig) -> Vec<Usage> {
    rig.status().nodes.into_iter().map(|node| node.usage).collect()
}

/// What the fullest node counts, as a percentage of the limit.
pub fn fullest_percent(rig: &Rig) -> u64 {
    usage(rig).iter().map(|usage| usage.data_bytes).max().unwrap() * 100 / limit_of(rig)
}

/// The largest of a field in the running nodes' `/proc/PID/status`.
pub fn most_bytes(rig: &Rig, field: &str) -> u64 {
    let running = rig.cluster.ids().into_iter().filter(|&id| rig.cluster.pid(id).is_some());
    running.map(|id| rig.process_bytes(id, field)).max().unwrap()
}

/// The most that a process may hold.
pub fn resident_bound(rig: &Rig) -> u64 {
    limit_of(rig) * 13 / 10 + 512 * MIB
}

pub fn check_peak_resident(rig: &Rig) {
    let (peak, bound) = (most_bytes(rig, "VmHWM"), resident_bound(rig));
    println!("resident at most: {} MiB, of {} allowed", peak / MIB, bound / MIB);
    assert!(peak < bound, "a node held too much");
}
