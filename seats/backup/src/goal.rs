//! Finds out what a backup must hold to have every write that has been acknowledged so far.
//!
//! The streams cannot say that: a partition that sends nothing may be idle, or out of reach.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use braidstream_admin::{Admin, ClusterStatus, NodeState, PartitionStatus, Role};
use braidstream_replication::{Assignment, Epoch, NodeId, Seqno};
use braidstream_seats::bulk::connect;
use braidstream_seats::resp::OwnedReply;
use braidstream_tail::Position;

use crate::Time;
use crate::restore::ensure_seat_store;

const TIMEOUT: Duration = Duration::from_secs(1);
/// The middle of their times counts, so that no one wrong clock does.
const CLOCKS: usize = 3;
/// How long one survey waits for partitions to get their actives.
const PATIENCE: Duration = Duration::from_secs(3);
const RETRY_DELAY: Duration = Duration::from_millis(50);

pub struct Goal {
    pub time: Time,
    pub clock_lag: u64,
    /// What one copy of the keys takes.
    pub memory_bytes: u64,
    /// Each partition's commit point, read after `time`.
    commits: Vec<(Epoch, Seqno)>,
}

impl Goal {
    /// How many partitions have got there.
    pub fn reached(&self, position: &Position) -> usize {
        let commits = (0..=u16::MAX).zip(&self.commits);
        commits.filter(|&(id, &(epoch, seqno))| position.has_reached(id, epoch, seqno)).count()
    }
}

pub struct Surveyor {
    admin: Admin,
    /// The last answer, which says who is up.
    status: ClusterStatus,
}

impl Surveyor {
    pub fn new(admin: Admin) -> Result<Self> {
        let status = admin.status()?;
        ensure_seat_store(&status.nodes)?;
        Ok(Self { admin, status })
    }

    /// During a rebalance some partition is always between actives. So each commit point is kept
    /// from the first answer that has it.
    pub fn survey(&mut self) -> Result<Goal> {
        let (time, clock_lag) = (self.cluster_time(), self.status.clock_lag_ms());
        let (started, mut commits) = (Instant::now(), Vec::new());
        loop {
            self.status = self.admin.status_of_the_living(true)?;
            let ClusterStatus { nodes, map, .. } = &self.status;
            ensure!(map.is_bootstrapped(), "the cluster has not been founded");
            let is_same_time = self.status.clock_lag_ms() == clock_lag;
            ensure!(is_same_time, "the cluster's time has just been moved");
            let copies = copies(&self.status);
            commits.resize(copies.len(), None);
            for (((_, entry), copies), commit) in map.partitions().zip(&copies).zip(&mut commits) {
                *commit = commit.or_else(|| commit_point(&entry.assignment, copies));
            }
            if let Some(id) = commits.iter().position(Option::is_none) {
                let is_patient = started.elapsed() < PATIENCE;
                ensure!(is_patient, "partition {id} has no active that most copies follow");
                std::thread::sleep(RETRY_DELAY);
                continue;
            }
            let memory_bytes: u64 = nodes.iter().map(|node| node.usage.memory_bytes).sum();
            let copy_count: usize = copies.iter().map(BTreeMap::len).sum();
            return Ok(Goal {
                commits: commits.into_iter().flatten().collect(),
                time: time?,
                clock_lag,
                memory_bytes: memory_bytes / copy_count.div_ceil(copies.len()).max(1) as u64,
            });
        }
    }

    /// It asks one more node than it needs, so that one that has just died holds nothing up.
    fn cluster_time(&self) -> Result<Time> {
        let up = self.status.nodes.iter().filter(|node| node.state == NodeState::Up);
        let up = up.filter(|node| node.clock_lag_ms == self.status.clock_lag_ms());
        let (answer, answers) = crossbeam_channel::unbounded();
        for address in up.filter_map(|node| self.status.address_of(node.id)).take(CLOCKS + 1) {
            let (admin, answer) = (self.admin.clone(), answer.clone());
            std::thread::spawn(move || {
                let reply = connect(&admin, &address, TIMEOUT).ok()?.call(&["TIME"]).ok()?;
                answer.send(parse_time(&reply)?).ok()
            });
        }
        drop(answer);
        let mut times = Vec::from_iter(answers.iter().take(CLOCKS));
        times.sort();
        times.get(times.len().saturating_sub(1) / 2).copied().context("no node tells the time")
    }
}

/// Each partition's copies, by node.
fn copies(status: &ClusterStatus) -> Vec<BTreeMap<NodeId, &PartitionStatus>> {
    let mut copies = vec![BTreeMap::new(); status.map.partition_count()];
    for node in status.nodes.iter().filter(|node| node.state != NodeState::Loading) {
        for copy in &node.partitions {
            copies.get_mut(usize::from(copy.partition)).map(|it| it.insert(node.id, copy));
        }
    }
    copies
}

fn parse_time(reply: &OwnedReply) -> Option<Time> {
    let [seconds, micros] = reply.as_array()? else { return None };
    let number = |reply: &OwnedReply| reply.as_str()?.parse::<u64>().ok();
    Some(Time(number(seconds)?.checked_mul(1_000)? + number(micros)? / 1_000))
}

/// An active that was replaced unawares has no majority left in its epoch.
fn commit_point(
    assignment: &Assignment,
    copies: &BTreeMap<NodeId, &PartitionStatus>,
) -> Option<(Epoch, Seqno)> {
    let in_epoch = |node| copies.get(&node).filter(|copy| copy.epoch == assignment.epoch);
    let active = in_epoch(assignment.active?.node).filter(|copy| copy.role == Role::Active)?;
    let has_majority = assignment.majority_value(|node| in_epoch(node).is_some().into()) > 0;
    has_majority.then_some((active.epoch, active.seqno))
}
