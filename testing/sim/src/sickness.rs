//! Faults that last, and that leave a node running. A sick seed has one of them, and nothing else.

use anyhow::{Context, Result, ensure};
use braidstream_cluster::is_majority;
use braidstream_node::shard_of;
use braidstream_replication::{Millis, NodeId, PartitionId};

use crate::coverage::Reached;
use crate::faults::Fault;
use crate::machine::Machine;
use crate::world::{Event, NEVER, World};

pub const SICKNESSES: [Fault; 7] = [
    Fault::HungSyncs,
    Fault::SlowDisk,
    Fault::LatePackets,
    Fault::Stutter,
    Fault::StuckShard,
    Fault::CrashLoop,
    Fault::TwoDead,
];
pub const PACKET_LATENESS: Millis = 50;
/// A stuttering process is stopped for the first of these, and then runs for the second.
const STUTTER: (Millis, Millis) = (300, 20);
/// A sick node has no active from this time on (H2).
const HANDOVER_LIMIT: Millis = 3_000;
/// A cluster is at rest with an active that is lent, and a weight rises slowly.
const LOAN_LIMIT: Millis = 40_000;
const SICK_TIME: Millis = 6_000;
const CHECK_INTERVAL: Millis = 100;

/// Until when each lasts.
#[derive(Clone, Copy, Default)]
pub struct Sickness {
    pub slow_disk: Millis,
    pub hung_syncs: Millis,
    pub late_packets: Millis,
    pub stutter: Millis,
    /// With the shard's index.
    pub stuck_shard: (usize, Millis),
    /// The next job of this partition takes until then.
    pub stuck_job: (PartitionId, Millis),
    pub crash_loop: Millis,
    /// This lasts until the healing.
    pub lacks_room: bool,
}

impl<const DURABLE: bool> Machine<DURABLE> {
    /// Until when the shard does not run, or when it last did not.
    pub fn stopped_until(&self, shard: usize) -> Millis {
        let (stuck, until) = self.sickness.stuck_shard;
        self.paused_until.max(if stuck == shard { until } else { 0 })
    }
}

impl<const DURABLE: bool> World<DURABLE> {
    pub fn stutter(&mut self, node: NodeId) {
        if self.now < self.machine(node).sickness.stutter {
            let (stop, run) = (STUTTER.0 / self.shape.pace, STUTTER.1 / self.shape.pace);
            self.pause(node, self.now + stop);
            self.schedule(stop + run, Event::Stutter(node));
        }
    }

    /// `None` if the node has such a shard already.
    pub fn stick_shard(
        &mut self,
        node: NodeId,
        partition: PartitionId,
        until: Millis,
    ) -> Option<()> {
        let (shards, now) = (self.shape.node.shards, self.now);
        let shard = shard_of(partition, shards);
        let stuck = &mut self.machine(node).sickness.stuck_shard;
        // The checks still need to know of one that has only just come free.
        (stuck.1 == 0 || stuck.0 == shard || now > stuck.1 + SICK_TIME).then_some(())?;
        *stuck = (shard, until.max(stuck.1));
        self.history.extend_deadlines(node, until, |it| shard_of(it, shards) == shard);
        Some(())
    }

    /// Makes an active sick, and returns it. The cluster must go on without it while that lasts.
    pub fn run_sick(&mut self, fault: Fault) -> Result<NodeId> {
        let partition = self.control.map.partition(0).expect("there is one");
        let sick = partition.active().context("a settled partition has an active")?;
        let other = *partition
            .assignment
            .copies
            .iter()
            .find(|&&it| it != sick)
            .expect("there are replicas");
        let process_of = |world: &mut Self| world.machine(sick).process.as_ref().map(|it| it.id);
        let process = process_of(self);
        trace!(self, "FAULT {fault} at node {sick}, and maybe node {other}");
        self.strike(fault, 0, [sick, other], NEVER / 2).context("the fault did not happen")?;
        self.coverage.count_fault(fault);
        self.run_for(HANDOVER_LIMIT)?;
        let is_down = |node| node == sick || (node == other && fault == Fault::TwoDead);
        // One survivor alone is no majority in Raft either, so nothing can be taken from anybody.
        let can_decide = fault != Fault::TwoDead || self.shape.members > 3;
        for _ in 0..(SICK_TIME - HANDOVER_LIMIT) / CHECK_INTERVAL {
            for (id, partition) in self.control.map.partitions() {
                let is_kept = can_decide && partition.active().is_some_and(is_down);
                ensure!(!is_kept, "under {fault}, node {sick} still has partition {id} (H2)");
            }
            let blamed =
                self.node_ids().find(|&it| it != sick && self.control.map.slowness(it).is_some());
            ensure!(
                blamed.is_none(),
                "under {fault} at node {sick}, {blamed:?} is called slow (H1)"
            );
            self.run_for(CHECK_INTERVAL)?;
        }
        let is_running = process_of(self) == process;
        let is_deadly = matches!(fault, Fault::CrashLoop | Fault::TwoDead);
        ensure!(is_running != is_deadly, "{fault} did not last on node {sick}");
        for (id, partition) in self.control.map.partitions() {
            let copies = &partition.assignment.copies;
            let is_replaceable = fault == Fault::CrashLoop && self.shape.members > copies.len();
            let is_replaced = !copies.contains(&sick);
            ensure!(is_replaced || !is_replaceable, "node {sick}'s partition {id} was not rebuilt");
        }
        self.is_storming = false;
        // Without most members nothing is served, which `check_refusals` sees to.
        let has_members =
            2 * self.node_ids().filter(|&it| is_down(it)).count() < self.shape.members;
        for id in self.partition_ids().filter(|_| has_members) {
            let copies = &self.control.map.assignment(id).expect("it is in range").copies;
            if is_majority(copies, |node| !is_down(node)) {
                self.write_to(id, |world| world.run_for(CHECK_INTERVAL * 5))
                    .with_context(|| format!("under {fault} at node {sick}"))?;
            }
        }
        Ok(sick)
    }

    /// Call it after healing. A node whose copy was rebuilt elsewhere may get another one back.
    pub fn check_recovered(&mut self, fault: Fault, sick: NodeId) -> Result<()> {
        let give_up_at = self.now + LOAN_LIMIT;
        while self.control.map.partition(0).is_some_and(|it| it.lent_to.is_some()) {
            ensure!(self.now < give_up_at, "partition 0 stays lent (H6)");
            self.settle()?;
        }
        let active = self.control.map.partition(0).and_then(|partition| partition.active());
        let is_back = active == Some(sick);
        ensure!(is_back || fault == Fault::CrashLoop, "node {sick} did not get its active back");
        self.coverage.count_if(is_back, Reached::ActivesReturnedAfterSickness);
        Ok(())
    }
}
