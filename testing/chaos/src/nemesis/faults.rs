//! The kinds of fault. Each stays in force until [`Nemesis::repair`].

use std::fs;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use braidstream_runtime::admin::{ClusterStatus, NodeStatus};
use clap::ValueEnum;
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::{Nemesis, disks};
use crate::lab::network::{Path, Plane, Trouble};
use crate::lab::{Knob, Sickness};

const STOP_TIME: Duration = Duration::from_secs(30);
/// A node whose disk fails must stop by itself within this time.
const FAIL_STOP_TIME: Duration = Duration::from_secs(10);
/// With this many nodes, two are a minority even while one is not yet a member.
const TWO_ARE_FEW: usize = 6;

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
    ClockRestart,
    ClockRestartAll,
    ClockFlap,
    StepAllInRestart,
    SlewOne,
    SlewAll,
    FreezeOne,
    FreezeTwo,
    LeapOne,
    LeapTwo,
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
    HungSyncs,
    ThrottledDisk,
    ThrottledDisks,
    LatePackets,
    Stutter,
    CrashLoop,
    TwoDead,
    ReplaceNode,
    ReplaceDeadNode,
    ImpostorOne,
    ImpostorSome,
    ImpostorAll,
    BlankFounders,
    KillAll,
    KillAllOldDisk,
}

/// What a cut does to the bytes that are sent into it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Cuts {
    /// Deliver them as soon as it heals
    Hold,
    /// Deliver them when TCP would have sent them again, even after newer connections' bytes
    Drop,
    /// Drop in the first cut, hold in the second, and so on
    Both,
}

impl Kind {
    pub fn name(self) -> String {
        self.to_possible_value().expect("none is skipped").get_name().to_owned()
    }

    /// These outlast the cluster's reaction to them, and end by recovery.
    pub fn lasts(self) -> bool {
        use Kind::*;
        let of_disks = matches!(self, HungSyncs | ThrottledDisk | ThrottledDisks);
        let of_clocks = matches!(self, ClockRestart | ClockRestartAll | StepAllInRestart);
        of_disks || of_clocks || matches!(self, LatePackets | Stutter | CrashLoop | TwoDead)
    }

    /// These start from a healthy cluster, and take their own course.
    pub fn is_scene(self) -> bool {
        use Kind::*;
        let is_impostor = matches!(self, ImpostorOne | ImpostorSome | ImpostorAll | BlankFounders);
        is_impostor || matches!(self, ReplaceNode | ReplaceDeadNode | KillAll | KillAllOldDisk)
    }

    /// The promises allow only one such disk until the cluster is healthy again.
    pub fn forgets(self) -> bool {
        use Kind::*;
        matches!(self, EmptyDisk | OldDisk | CorruptLog | CorruptCheckpoint | CorruptRaft)
    }
}

impl Nemesis {
    /// Returns the nodes that it hit, or `None` if the fault is not possible now.
    pub(super) fn inject(&mut self, kind: Kind) -> Result<Option<Vec<u32>>> {
        use Kind::*;
        let [mut node, other] = self.pick()?;
        if matches!(kind, KillLeader | PauseLeader | CutLeader) {
            let status = self.wait_until("elect a Raft leader", |it| it.raft_leader.is_some())?;
            node = status.raft_leader.expect("it was waited for");
            if !self.lab.cluster.ids().contains(&node) {
                return Ok(None);
            }
        }
        match kind {
            Kill | KillLeader => self.lab.cluster.kill(node)?,
            Pause | PauseLeader => self.pause(node)?,
            CleanStop => self.stop_cleanly(node)?,
            StallOneThenKill => return self.stall_then_kill(1),
            StallBothThenKill => return self.stall_then_kill(2),
            CutNode | CutLeader => self.cut(|path| path.touches(node)),
            CutInTwo => return self.cut_in_two().map(Some),
            CutOneWay => {
                let is_outgoing = self.random.random();
                let cut = |from, to| node == if is_outgoing { from } else { to };
                self.cut(|path| cut(path.from, path.to));
            }
            CutPair => {
                self.cut(|path| path.touches(node) && path.touches(other));
                return Ok(Some(vec![node, other]));
            }
            CutLinks | CutControl => {
                let plane = if kind == CutLinks { Plane::Link } else { Plane::Control };
                self.cut(|path| path.touches(node) && path.plane == plane);
            }
            Delay => {
                let delay = Duration::from_millis(self.random.random_range(20..600));
                self.lab.network.trouble(Trouble::Delay(delay), |path| path.touches(node));
            }
            Loss => {
                let chance = self.random.random_range(0.005..0.1);
                self.lab.network.trouble(Trouble::Loss(chance), |path| path.touches(node));
            }
            ClockForward | ClockBack => self.jump_clock(node, kind == ClockForward)?,
            ClockRestart | ClockRestartAll => {
                match kind {
                    ClockRestart => self.lab.cluster.power_off(node)?,
                    _ => self.lab.cluster.power_off_all()?,
                }
                let is_forward = self.random.random();
                self.step_clock(node, is_forward)?;
                self.lab.cluster.start_stopped()?;
            }
            ClockFlap => self.time_a_hold(|this| this.flap_clock(node))?,
            StepAllInRestart => {
                self.step_all_clocks_in_a_restart()?;
                return Ok(Some(self.lab.cluster.ids()));
            }
            SlewOne => {
                let millis = if self.random.random() { 250 } else { -250 };
                self.time_a_hold(|this| {
                    this.slew_clocks(&[node], millis)?;
                    this.slew_clocks(&[node], -millis)
                })?;
            }
            SlewAll => {
                let nodes = self.lab.cluster.ids();
                self.time_a_hold(|this| this.slew_clocks(&nodes, 500))?;
                return Ok(Some(nodes));
            }
            FreezeTwo | LeapTwo if self.lab.cluster.ids().len() < TWO_ARE_FEW => return Ok(None),
            FreezeOne | LeapOne => {
                // That leaves some partitions with one right clock and one wrong.
                if self.random.random() {
                    self.lab.cluster.kill(other)?;
                    self.sleep_between(0, 600)?;
                }
                self.upset_all_clocks(&[node], kind == LeapOne)?;
            }
            FreezeTwo | LeapTwo => {
                self.upset_all_clocks(&[node, other], kind == LeapTwo)?;
                return Ok(Some(vec![node, other]));
            }
            PowerLossOne => return self.cut_power(vec![node]).map(Some),
            PowerLossTwo => return self.cut_power(vec![node, other]).map(Some),
            PowerLossAll => return self.cut_power(self.lab.cluster.ids()).map(Some),
            EmptyDisk => {
                self.lab.cluster.kill(node)?;
                fs::remove_dir_all(self.lab.cluster.data_dir(node))?;
            }
            OldDisk => self.restore_old_disk(node)?,
            CorruptLog => return self.corrupt("", "log-"),
            CorruptCheckpoint => return self.corrupt("", "checkpoint-"),
            CorruptRaft => return self.corrupt("raft", "log"),
            FullDisk => self.fail_disk(node, Knob::Full)?,
            FailedSync => self.fail_disk(node, Knob::SyncFails)?,
            SlowDisk => self.lab.turn(node, Knob::Slowdown, 100)?,
            HungSyncs => self.lab.sicken(node, Sickness::HungSyncs)?,
            ThrottledDisk => return self.throttle(vec![node]).map(Some),
            ThrottledDisks => return self.throttle(self.lab.cluster.ids()).map(Some),
            LatePackets => self.lab.sicken(node, Sickness::LatePackets)?,
            Stutter => {
                self.paused_since.insert(node, self.history.now());
                self.lab.sicken(node, Sickness::Stutter)?;
            }
            CrashLoop => self.lab.sicken(node, Sickness::CrashLoop)?,
            ReplaceNode | ReplaceDeadNode | ImpostorOne | ImpostorSome | ImpostorAll
            | BlankFounders | KillAll | KillAllOldDisk => return Ok(None),
            TwoDead => {
                self.lab.cluster.kill(node)?;
                self.lab.cluster.kill(other)?;
                return Ok(Some(vec![node, other]));
            }
        }
        Ok(Some(vec![node]))
    }

    pub(super) fn stop_cleanly(&mut self, node: u32) -> Result<()> {
        // A process that has only just started has no signal handler yet.
        let is_up = |it: &ClusterStatus| it.node(node).is_some_and(|it| it.member.is_some());
        self.wait_until("start a node", is_up)?;
        let status = self.lab.cluster.stop(node, STOP_TIME)?;
        ensure!(
            status.success(),
            "node {node} stopped with {status}:\n{}",
            self.lab.cluster.log_tail(node)
        );
        Ok(())
    }

    /// The active is then ahead of its replicas, as it never is after a plain kill on loopback.
    fn stall_then_kill(&mut self, replicas: usize) -> Result<Option<Vec<u32>>> {
        let partition = self.random.random_range(0..self.healthy.partitions) as u16;
        let entry = self.healthy.map.partition(partition).context("the map has shrunk")?;
        let active = entry.active().context("a healthy partition has an active")?;
        if !entry.assignment.copies.iter().all(|node| self.lab.cluster.ids().contains(node)) {
            return Ok(None);
        }
        let others = entry.assignment.copies.iter().copied().filter(|&node| node != active);
        let mut nodes: Vec<_> = others.take(replicas).collect();
        for &replica in &nodes {
            match self.random.random_range(0..3) {
                0 => self.pause(replica)?,
                1 => self.lab.turn(replica, Knob::Stalled, 1)?,
                _ => self.cut(|it| (it.from, it.to) == (active, replica)),
            }
        }
        self.sleep_between(100, 1000)?;
        self.cut_power(vec![active])?;
        nodes.push(active);
        Ok(Some(nodes))
    }

    fn throttle(&mut self, nodes: Vec<u32>) -> Result<Vec<u32>> {
        let sickness =
            Sickness::ThrottledDisk { kib_per_second: 256 << self.random.random_range(0..6) };
        nodes.iter().try_for_each(|&node| self.lab.sicken(node, sickness))?;
        Ok(nodes)
    }

    /// It draws nothing, so that a seed gives the same faults whatever the cuts do.
    fn cut(&mut self, is_affected: impl Fn(&Path) -> bool) {
        self.cuts_made += 1;
        let drops = self.cuts == Cuts::Drop || (self.cuts == Cuts::Both && self.cuts_made % 2 == 1);
        self.lab.network.trouble(if drops { Trouble::Drop } else { Trouble::Cut }, is_affected);
    }

    fn cut_in_two(&mut self) -> Result<Vec<u32>> {
        let nodes = self.lab.cluster.ids();
        let size = self.random.random_range(1..=nodes.len() / 2).max(nodes.len() / 4);
        let side: Vec<_> = nodes.sample(&mut self.random, size).copied().collect();
        self.cut(|it| side.contains(&it.from) != side.contains(&it.to));
        Ok(side)
    }

    fn cut_power(&mut self, nodes: Vec<u32>) -> Result<Vec<u32>> {
        nodes.iter().try_for_each(|&node| self.lab.turn(node, Knob::Volatile, 1))?;
        self.sleep_between(100, 300)?;
        // Frozen first, so that they all die at the same moment.
        nodes.iter().try_for_each(|&node| self.pause(node))?;
        nodes.iter().try_for_each(|&node| self.lab.cluster.power_off(node))?;
        Ok(nodes)
    }

    /// The node goes on from where it was copied, and is then taken back there.
    fn restore_old_disk(&mut self, node: u32) -> Result<()> {
        let data = self.lab.cluster.data_dir(node);
        let copy = data.with_extension("old");
        self.lab.cluster.kill(node)?;
        disks::copy_folder(&data, &copy)?;
        self.lab.cluster.start(node)?;
        let is_ready = |it: &NodeStatus| it.unready_reason().is_none();
        let delayed = self.delayed;
        self.wait_until("take a node back", |it| {
            // In a catch-up, we are still delaying another node's packets, so it is rightly slow.
            let mark = delayed.and_then(|node| it.map.slowness(node));
            let is_only_delayed =
                it.problems.len() == 1 && mark.is_some_and(|mark| mark.cause.name() == "network");
            (it.healthy || is_only_delayed) && it.node(node).is_some_and(is_ready)
        })?;
        self.sleep_between(200, 1000)?;
        self.lab.cluster.kill(node)?;
        fs::remove_dir_all(&data)?;
        Ok(fs::rename(copy, data)?)
    }

    /// Damages every such file, since some of them may be free.
    fn corrupt(&mut self, subfolder: &str, prefix: &str) -> Result<Option<Vec<u32>>> {
        let files = |this: &Self, node| {
            disks::files(&this.lab.cluster.data_dir(node).join(subfolder), prefix)
        };
        let mut nodes = self.lab.cluster.ids();
        nodes.retain(|&node| files(self, node).is_ok_and(|files| !files.is_empty()));
        let Some(&node) = nodes.choose(&mut self.random) else { return Ok(None) };
        self.lab.cluster.kill(node)?;
        files(self, node)?.iter().try_for_each(|file| disks::corrupt(file, &mut self.random))?;
        Ok(Some(vec![node]))
    }

    fn fail_disk(&mut self, node: u32, failure: Knob) -> Result<()> {
        self.lab.turn(node, Knob::Volatile, 1)?;
        self.lab.turn(node, failure, 1)?;
        let deadline = Instant::now() + FAIL_STOP_TIME;
        while self.lab.cluster.is_running(node) {
            ensure!(Instant::now() < deadline, "node {node} goes on with a failed disk");
            self.sleep(10)?;
        }
        self.lab.cluster.kill(node)
    }
}
