//! A cluster with a memory limit, and what its processes hold.

use std::ffi::OsString;
use std::fs;
use std::time::{Duration, Instant};

use braidstream_bench::client::hash_tags;
use braidstream_cluster::Map;
use braidstream_config::{ByteSize, Config};
use braidstream_local::{Cluster, Plan, Turn};
use braidstream_runtime::admin::Usage;
use tempfile::TempDir;

use crate::writer::{Request, Writer};

pub const PATIENCE: Duration = Duration::from_secs(90);
pub const MIB: u64 = 1 << 20;
const WRITERS: u64 = 4;
const BATCH: usize = 500;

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

pub struct Rig {
    pub cluster: Cluster,
    pub limit: u64,
    /// As it was at the start.
    pub map: Map,
    /// For each partition.
    pub tags: Vec<u32>,
    _folder: TempDir,
    _turn: Turn,
}

impl Rig {
    pub fn start(nodes: u32, partitions: u32, limit: u64, edit: impl Fn(&mut Config)) -> Self {
        Self::in_turn(Turn::shared(), nodes, partitions, limit, edit)
    }

    pub fn in_turn(
        turn: Turn,
        nodes: u32,
        partitions: u32,
        limit: u64,
        edit: impl Fn(&mut Config),
    ) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let plan = Plan::new(built_binary(), folder.path());
        let plan = Plan { nodes: Some(nodes), partitions: Some(partitions), ..plan };
        let mut cluster = Cluster::open(plan).unwrap();
        for id in cluster.ids() {
            cluster.edit_config(id, |it| it.memory_limit = Some(ByteSize::b(limit))).unwrap();
            cluster.edit_config(id, &edit).unwrap();
        }
        cluster.start_all().unwrap();
        let map = cluster.wait_until(PATIENCE, |status| status.is_settled()).unwrap().map;
        let tags = hash_tags(partitions as usize);
        Self { cluster, limit, map, tags, _folder: folder, _turn: turn }
    }

    pub fn writer(&self) -> Writer {
        Writer::new(self.cluster.client_address(0))
    }

    /// Keys with successive numbers go round the partitions.
    pub fn key(&self, kind: &str, number: u64) -> String {
        format!("{{{}}}{kind}:{number}", self.tags[number as usize % self.tags.len()])
    }

    /// Sends the request for each number below `count`, and returns how many got `OOM`.
    pub fn send(&self, count: u64, request: impl Fn(u64) -> Option<Request> + Sync) -> u64 {
        let send_share = |first| {
            let (mut writer, mut refused) = (self.writer(), 0);
            let mut requests = (first..count).step_by(WRITERS as usize).filter_map(&request);
            while let batch @ [_, ..] = &requests.by_ref().take(BATCH).collect::<Vec<_>>()[..] {
                refused += writer.send(batch);
            }
            refused
        };
        std::thread::scope(|scope| {
            let writers = (0..WRITERS).map(|first| scope.spawn(move || send_share(first)));
            writers.collect::<Vec<_>>().into_iter().map(|it| it.join().unwrap()).sum()
        })
    }

    /// Of the nodes that answer.
    pub fn usage(&self) -> Vec<Usage> {
        let nodes = self.cluster.admin().status().unwrap().nodes;
        nodes.into_iter().map(|node| node.usage).collect()
    }

    /// What the fullest node counts, as a percentage of the limit.
    pub fn fullest_percent(&self) -> u64 {
        self.usage().iter().map(|usage| usage.memory_bytes).max().unwrap() * 100 / self.limit
    }

    /// The largest of a field in the running nodes' `/proc/PID/status`.
    pub fn most_bytes(&self, field: &str) -> u64 {
        let of = |pid| {
            let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
            let mut words = status.split_whitespace().skip_while(|&word| word != field);
            words.nth(1).unwrap().parse::<u64>().unwrap() << 10
        };
        self.cluster.ids().into_iter().filter_map(|id| self.cluster.pid(id)).map(of).max().unwrap()
    }

    /// The most that a process may hold.
    pub fn bound(&self) -> u64 {
        self.limit * 13 / 10 + 512 * MIB
    }

    pub fn check_peak_resident(&self) {
        let (peak, bound) = (self.most_bytes("VmHWM:"), self.bound());
        println!("resident at most: {} MiB, of {} allowed", peak / MIB, bound / MIB);
        assert!(peak < bound, "a node held too much");
    }
}

/// `BRAIDSTREAM` names another build to test.
pub fn built_binary() -> OsString {
    std::env::var_os("BRAIDSTREAM").unwrap_or(env!("CARGO_BIN_EXE_braidstream").into())
}

pub fn wait_for(what: &str, mut is_so: impl FnMut() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !is_so() {
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(100));
    }
}
