//! The cluster and the on-sale that the trouble must not disturb.

use std::env;
use std::time::Duration;

use braidstream_bench::{Load, Options};
use braidstream_chaos::lab::Knob;
use braidstream_config::{Config, DEFAULT_PARTITIONS};
use braidstream_local::Turn;
use braidstream_rig::{Rig, Setup};

/// A modest disk, which one client can saturate.
const DISK_BYTES_PER_SECOND: i64 = 200 << 20;

#[derive(Clone, Copy)]
pub struct Size {
    pub nodes: u32,
    pub on_sale_rate: u64,
    /// How long the trouble is watched.
    pub duration: Duration,
}

impl Size {
    pub const FULL: Self =
        Self { nodes: 8, on_sale_rate: 300_000, duration: Duration::from_secs(8) };
    pub const SHORT: Self =
        Self { nodes: 3, on_sale_rate: 2_000, duration: Duration::from_secs(2) };
}

/// Whether the balancer may lend actives, and take them back. No partition may ever fail over.
#[derive(Clone, Copy, PartialEq)]
pub enum Loans {
    Forbidden,
    Allowed,
}

/// A partition as it was placed at the start.
#[derive(Clone)]
pub struct Partition {
    pub id: usize,
    /// A hash tag that belongs to it, with its braces.
    pub tag: String,
    pub active: String,
    pub replicas: Vec<String>,
}

impl Partition {
    pub fn copies(&self) -> impl Iterator<Item = &String> {
        self.replicas.iter().chain([&self.active])
    }
}

/// What the short tests keep their data on. The full sizes always use the machine's disk.
#[derive(PartialEq)]
pub enum Disk {
    Real,
    /// One for each node, which other programs cannot slow: memory, at a disk's speed.
    Private,
}

pub fn start(nodes: u32, turn: Turn) -> Rig {
    // Keeps other programs' disk load out of the result. Off, since it also hides the nodes'
    // own; set it on a shared disk. Gain not measured. See journal/noisy-clients.md.
    let disk = if env::var_os("PRIVATE_DISKS").is_some() { Disk::Private } else { Disk::Real };
    start_with(nodes, turn, disk, |_| {})
}

pub fn start_with(nodes: u32, turn: Turn, disk: Disk, edit: fn(&mut Config)) -> Rig {
    let is_private = disk == Disk::Private && cfg!(debug_assertions);
    let setup = Setup::nodes(nodes).partitions(DEFAULT_PARTITIONS).shim().edit(edit).turn(turn);
    let mut rig = if is_private { setup.open() } else { setup.on_disk().open() };
    for node in (0..nodes).filter(|_| is_private) {
        rig.turn(node, Knob::BytesPerSecond, DISK_BYTES_PER_SECOND).unwrap();
    }
    rig.start_all();
    rig
}

pub fn partitions_of(rig: &Rig) -> Vec<Partition> {
    let partitions = rig.map.partitions().map(|(id, entry)| {
        let active = entry.active().unwrap();
        let replicas = entry.assignment.copies.iter().filter(|&&node| node != active);
        Partition {
            id: id as usize,
            tag: rig.key(id, ""),
            active: rig.address(active),
            replicas: replicas.map(|&node| rig.address(node)).collect(),
        }
    });
    partitions.collect()
}

/// The few dozen partitions that have none of the on-sale's sections.
pub fn partitions_outside_the_on_sale(rig: &Rig) -> Vec<Partition> {
    let mut is_used = vec![false; rig.tags.len()];
    for (event, section) in (0..100).flat_map(|event| (0..200).map(move |it| (event, it))) {
        is_used[usize::from(rig.partition_of(format!("{{e{event:02}:s{section:03}}}")))] = true;
    }
    partitions_of(rig).into_iter().filter(|partition| !is_used[partition.id]).collect()
}

/// Runs until it is stopped. Its first second is not measured.
pub fn start_on_sale(rig: &Rig, rate: u64, read_back: u32) -> Load {
    rig.load(rate, Options { read_back, warmup: 1, ..Options::default() })
}

/// For each node, the most memory that it has had resident.
pub fn peak_resident_mib(rig: &Rig) -> Vec<u64> {
    rig.cluster.ids().into_iter().map(|node| rig.process_bytes(node, "VmHWM") >> 20).collect()
}
