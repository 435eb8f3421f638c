//! A running cluster, and where its partitions are.

use std::time::Duration;
use std::{env, fs};

use braidstream_bench::client::hash_tags;
use braidstream_bench::{Load, Options};
use braidstream_chaos::lab::{Knob, Lab};
use braidstream_config::{Config, DEFAULT_PARTITIONS};
use braidstream_local::{Plan, Turn};
use braidstream_seats::resp::{Connection, SLOT_COUNT, key_slot};
use tempfile::TempDir;

pub const PATIENCE: Duration = Duration::from_secs(60);
const MEMORY_FOLDER: &str = "/dev/shm";
const MEMORY_NEEDED: u64 = 4 << 30;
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

pub struct Rig {
    pub lab: Lab,
    pub partitions: Vec<Partition>,
    _folder: TempDir,
    _turn: Turn,
}

impl Rig {
    pub fn start(nodes: u32, turn: Turn) -> Self {
        // Keeps other programs' disk load out of the result. Off, since it also hides the nodes'
        // own; set it on a shared disk. Gain not measured. See journal/noisy-clients.md.
        let disk = if env::var_os("PRIVATE_DISKS").is_some() { Disk::Private } else { Disk::Real };
        Self::start_with(nodes, turn, disk, |_| {})
    }

    pub fn start_with(nodes: u32, turn: Turn, disk: Disk, edit: fn(&mut Config)) -> Self {
        let room = rustix::fs::statvfs(MEMORY_FOLDER).map_or(0, |it| it.f_bavail * it.f_frsize);
        let is_in_memory = disk == Disk::Private && cfg!(debug_assertions) && room >= MEMORY_NEEDED;
        let parent = if is_in_memory { MEMORY_FOLDER } else { env!("CARGO_TARGET_TMPDIR") };
        let folder = tempfile::tempdir_in(parent).unwrap();
        let binary = env::var_os("PROGRAM").unwrap_or(env!("CARGO_BIN_EXE_braidstream").into());
        let plan = Plan { nodes: Some(nodes), ..Plan::new(binary, folder.path()) };
        let mut lab = Lab::without_proxies(plan).unwrap();
        for node in 0..nodes {
            lab.cluster.edit_config(node, edit).unwrap();
            if is_in_memory {
                lab.turn(node, Knob::BytesPerSecond, DISK_BYTES_PER_SECOND).unwrap();
            }
        }
        let cluster = &mut lab.cluster;
        cluster.start_all().unwrap();
        let map = cluster.wait_until(PATIENCE, |status| status.is_settled()).unwrap().map;
        let tags = hash_tags(map.partition_count());
        let partitions = map.partitions().map(|(id, entry)| {
            let active = entry.active().unwrap();
            let replicas = entry.assignment.copies.iter().filter(|&&node| node != active);
            Partition {
                id: id as usize,
                tag: format!("{{{}}}", tags[id as usize]),
                active: cluster.client_address(active),
                replicas: replicas.map(|&node| cluster.client_address(node)).collect(),
            }
        });
        Self { partitions: partitions.collect(), lab, _folder: folder, _turn: turn }
    }

    pub fn addresses(&self) -> Vec<String> {
        self.lab.cluster.ids().into_iter().map(|id| self.lab.cluster.client_address(id)).collect()
    }

    /// The few dozen partitions that have none of the on-sale's sections.
    pub fn partitions_outside_the_on_sale(&self) -> Vec<&Partition> {
        let mut is_used = vec![false; self.partitions.len()];
        for (event, section) in (0..100).flat_map(|event| (0..200).map(move |it| (event, it))) {
            is_used[partition_of(&format!("{{e{event:02}:s{section:03}}}"))] = true;
        }
        self.partitions.iter().filter(|partition| !is_used[partition.id]).collect()
    }

    /// Runs until it is stopped. Its first second is not measured.
    pub fn start_on_sale(&self, rate: u64, read_back: u32) -> Load {
        let (node, rate) = (self.lab.cluster.client_address(0), Some(rate));
        let options = Options { node, rate, read_back, warmup: 1, duration: 600, ..<_>::default() };
        Load::start(options, |_| {}).unwrap()
    }

    /// For each node, the most memory that it has had resident.
    pub fn peak_resident_mib(&self) -> Vec<u64> {
        let peak = |id| {
            let pid = self.lab.cluster.pid(id).unwrap();
            let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
            let mut words = status.split_whitespace().skip_while(|&word| word != "VmHWM:");
            words.nth(1).map_or(0, |kib| kib.parse::<u64>().unwrap() >> 10)
        };
        self.lab.cluster.ids().into_iter().map(peak).collect()
    }
}

pub fn connect(address: &str) -> Connection {
    Connection::connect(address, PATIENCE).unwrap()
}

fn partition_of(key: &str) -> usize {
    usize::from(key_slot(key.as_bytes())) * DEFAULT_PARTITIONS as usize / SLOT_COUNT
}
