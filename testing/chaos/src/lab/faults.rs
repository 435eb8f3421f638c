//! The kinds of fault. Each stays in force until [`Lab::repair`].

use std::fs;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use braidstream_runtime::admin::{ClusterStatus, NodeStatus};
use clap::ValueEnum;
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::network::{Plane, Trouble};
use super::{Knob, Lab, disks};

const STOP_TIME: Duration = Duration::from_secs(30);
/// A node whose disk fails must stop by itself within this time.
const FAIL_STOP_TIME: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Kind {
    Kill,
    KillLeader,
    Pause,
    PauseLeader,
    CleanStop,
    StallOneThenKill,
    StallBothThenKill,
    CutNode,
    CutLeader,
    CutInTwo,
    CutOneWay,
    CutPair,
    CutLinks,
    CutControl,
    Delay,
    Loss,
    ClockForward,
    ClockBack,
    PowerLossOne,
    PowerLossTwo,
    PowerLossAll,
    EmptyDisk,
    OldDisk,
    CorruptLog,
    CorruptCheckpoint,
    CorruptRaft,
    FullDisk,
    FailedSync,
    SlowDisk,
}

impl Kind {
    pub fn name(self) -> String {
        self.to_possible_value().expect("none is skipped").get_name().to_owned()
    }

    /// The promises allow only one such disk until the cluster is healthy again.
    pub fn forgets(self) -> bool {
        use Kind::*;
        matches!(self, EmptyDisk | OldDisk | CorruptLog | CorruptCheckpoint | CorruptRaft)
    }
}

impl Lab {
    /// Returns the nodes that it hit, or `None` if the fault is not possible now.
    pub(super) fn inject(&mut self, kind: Kind) -> Result<Option<Vec<u32>>> {
        use Kind::*;
        let [mut node, other] = self.pick()?;
        if matches!(kind, KillLeader | PauseLeader | CutLeader) {
            let status = self.wait_until("elect a Raft leader", |it| it.raft_leader.is_some())?;
            node = status.raft_leader.expect("it was waited for");
        }
        match kind {
            Kill | KillLeader => self.cluster.kill(node)?,
            Pause | PauseLeader => self.pause(node)?,
            CleanStop => self.stop_cleanly(node)?,
            StallOneThenKill => return self.stall_then_kill(1),
            StallBothThenKill => return self.stall_then_kill(2),
            CutNode | CutLeader => self.network.trouble(Trouble::Cut, |path| path.touches(node)),
            CutInTwo => return self.cut_in_two().map(Some),
            CutOneWay => {
                let is_outgoing = self.random.random();
                let cut = |from, to| node == if is_outgoing { from } else { to };
                self.network.trouble(Trouble::Cut, |path| cut(path.from, path.to));
            }
            CutPair => {
                self.network
                    .trouble(Trouble::Cut, |path| path.touches(node) && path.touches(other));
                return Ok(Some(vec![node, other]));
            }
            CutLinks | CutControl => {
                let plane = if kind == CutLinks { Plane::Link } else { Plane::Control };
                self.network
                    .trouble(Trouble::Cut, |path| path.touches(node) && path.plane == plane);
            }
            Delay => {
                let delay = Duration::from_millis(self.random.random_range(20..600));
                self.network.trouble(Trouble::Delay(delay), |path| path.touches(node));
            }
            Loss => {
                let chance = self.random.random_range(0.005..0.1);
                self.network.trouble(Trouble::Loss(chance), |path| path.touches(node));
            }
            ClockForward | ClockBack => self.jump_clock(node, kind == ClockForward)?,
            PowerLossOne => return self.cut_power(vec![node]).map(Some),
            PowerLossTwo => return self.cut_power(vec![node, other]).map(Some),
            PowerLossAll => return self.cut_power(self.cluster.ids()).map(Some),
            EmptyDisk => {
                self.cluster.kill(node)?;
                fs::remove_dir_all(self.cluster.data_dir(node))?;
            }
            OldDisk => self.restore_old_disk(node)?,
            CorruptLog => return self.corrupt("", "log-"),
            CorruptCheckpoint => return self.corrupt("", "checkpoint-"),
            CorruptRaft => return self.corrupt("raft", "log"),
            FullDisk => self.fail_disk(node, Knob::Full)?,
            FailedSync => self.fail_disk(node, Knob::SyncFails)?,
            SlowDisk => self.turn(node, Knob::Slowdown, 100)?,
        }
        Ok(Some(vec![node]))
    }

    pub(super) fn stop_cleanly(&mut self, node: u32) -> Result<()> {
        // A process that has only just started has no signal handler yet.
        let is_up = |it: &ClusterStatus| it.node(node).is_some_and(|it| it.member.is_some());
        self.wait_until("start a node", is_up)?;
        let status = self.cluster.stop(node, STOP_TIME)?;
        ensure!(
            status.success(),
            "node {node} stopped with {status}:\n{}",
            self.cluster.log_tail(node)
        );
        Ok(())
    }

    /// The active is then ahead of its replicas, as it never is after a plain kill on loopback.
    fn stall_then_kill(&mut self, replicas: usize) -> Result<Option<Vec<u32>>> {
        let partition = self.random.random_range(0..self.healthy.partitions) as u16;
        let entry = self.healthy.map.partition(partition).context("the map has shrunk")?;
        let active = entry.active().context("a healthy partition has an active")?;
        let others = entry.assignment.copies.iter().copied().filter(|&node| node != active);
        let mut nodes: Vec<_> = others.take(replicas).collect();
        for &replica in &nodes {
            match self.random.random_range(0..3) {
                0 => self.pause(replica)?,
                1 => self.turn(replica, Knob::Stalled, 1)?,
                _ => self.network.trouble(Trouble::Cut, |it| (it.from, it.to) == (active, replica)),
            }
        }
        self.sleep_between(100, 1000)?;
        self.cut_power(vec![active])?;
        nodes.push(active);
        Ok(Some(nodes))
    }

    fn cut_in_two(&mut self) -> Result<Vec<u32>> {
        let nodes = self.cluster.ids();
        let size = self.random.random_range(1..=nodes.len() / 2).max(nodes.len() / 4);
        let side: Vec<_> = nodes.sample(&mut self.random, size).copied().collect();
        self.network.trouble(Trouble::Cut, |it| side.contains(&it.from) != side.contains(&it.to));
        Ok(side)
    }

    /// Half of the jumps end in a failover to a node whose clock is right.
    fn jump_clock(&mut self, node: u32, is_forward: bool) -> Result<()> {
        let seconds = *[1, 30, 3600].choose(&mut self.random).expect("it is not empty");
        self.turn(node, Knob::ClockSeconds, if is_forward { seconds } else { -seconds })?;
        if self.random.random() {
            self.sleep_between(200, 600)?;
            self.cluster.kill(node)?;
        }
        Ok(())
    }

    fn cut_power(&mut self, nodes: Vec<u32>) -> Result<Vec<u32>> {
        nodes.iter().try_for_each(|&node| self.turn(node, Knob::Volatile, 1))?;
        self.sleep_between(100, 300)?;
        // Frozen first, so that they all die at the same moment.
        nodes.iter().try_for_each(|&node| self.pause(node))?;
        nodes.iter().try_for_each(|&node| self.cluster.kill(node))?;
        Ok(nodes)
    }

    /// The node goes on from where it was copied, and is then taken back there.
    fn restore_old_disk(&mut self, node: u32) -> Result<()> {
        let data = self.cluster.data_dir(node);
        let copy = data.with_extension("old");
        self.cluster.kill(node)?;
        disks::copy_folder(&data, &copy)?;
        self.cluster.start(node)?;
        let is_ready = |it: &NodeStatus| it.unready_reason().is_none();
        self.wait_until("take a node back", |it| {
            it.healthy && it.node(node).is_some_and(is_ready)
        })?;
        self.sleep_between(200, 1000)?;
        self.cluster.kill(node)?;
        fs::remove_dir_all(&data)?;
        Ok(fs::rename(copy, data)?)
    }

    /// Damages every such file, since some of them may be free.
    fn corrupt(&mut self, subfolder: &str, prefix: &str) -> Result<Option<Vec<u32>>> {
        let files =
            |lab: &Self, node| disks::files(&lab.cluster.data_dir(node).join(subfolder), prefix);
        let mut nodes = self.cluster.ids();
        nodes.retain(|&node| files(self, node).is_ok_and(|files| !files.is_empty()));
        let Some(&node) = nodes.choose(&mut self.random) else { return Ok(None) };
        self.cluster.kill(node)?;
        files(self, node)?.iter().try_for_each(|file| disks::corrupt(file, &mut self.random))?;
        Ok(Some(vec![node]))
    }

    fn fail_disk(&mut self, node: u32, failure: Knob) -> Result<()> {
        self.turn(node, Knob::Volatile, 1)?;
        self.turn(node, failure, 1)?;
        let deadline = Instant::now() + FAIL_STOP_TIME;
        while self.cluster.is_running(node) {
            ensure!(Instant::now() < deadline, "node {node} goes on with a failed disk");
            self.sleep(10)?;
        }
        self.cluster.kill(node)
    }
}
