//! Faults in several steps, each timed by what the cluster has just done.
//!
//! Some rules matter only if three or four things go wrong in one order, within milliseconds.
//! Faults that are drawn one at a time almost never line up like that.

use anyhow::Result;
use braidstream_replication::{Epoch, Millis, NodeId, PartitionId, Seqno};

use crate::check::{COUNTER, Command};
use crate::faults::Fault;
use crate::machine::Death;
use crate::world::{Event, World};

pub const AIMED_FAULTS: [Fault; 4] = [
    Fault::StrandedActive,
    Fault::CommitHoldersDie,
    Fault::CommitHolderForgets,
    Fault::CommitHoldersGoBack,
];

const POLL_INTERVAL: Millis = 8;
/// Enough for an election or a commit in most shapes.
const STEP_TIME: Millis = 300;

/// A fault that waits for the moment of its next step.
#[derive(Clone, Copy)]
pub struct Aim {
    partition: PartitionId,
    give_up_at: Millis,
    step: Step,
}

/// The nodes that are to return without a commit.
type Forgetful = [Option<NodeId>; 2];

#[derive(Clone, Copy)]
enum Step {
    /// Once an epoch after `epoch` takes requests, write to its active.
    WriteToSuccessor { stranded: NodeId, epoch: Epoch },
    /// Once that write is committed, read its key at the stranded active.
    ReadFromStranded { stranded: NodeId, after: Seqno },
    /// Write, while only a bare majority of the copies can hear of it.
    WriteToMajority { forgetful: Forgetful },
    /// Once that write is committed, kill all that have it.
    KillHolders { forgetful: Forgetful, after: Seqno },
    /// Once these have synced, restart them. Empty disks give way to old ones, whose logs are longer.
    RestartTwo { nodes: [NodeId; 2], are_empty: bool },
}

impl<const DURABLE: bool> World<DURABLE> {
    /// Most members still tell this active the time, so it evaluates requests after it has been
    /// replaced. Only rule W6 then keeps it from answering.
    pub fn strand_the_active(&mut self, partition: PartitionId) -> Option<()> {
        let (stranded, mut replicas) = self.active_and_shuffled_replicas(partition)?;
        // Just enough of them to elect another.
        replicas.truncate(replicas.len().div_ceil(2) + 1);
        self.control.map.most_members(|node| !replicas.contains(&node)).then_some(())?;
        let epoch = self.control.map.assignment(partition)?.epoch;
        let wakes_at = self.now + STEP_TIME / 3 + self.dice.up_to(STEP_TIME);
        let until = wakes_at + STEP_TIME;
        // A paused node asks nothing, so its last questions before the read were all answered.
        if self.dice.percent(60) {
            self.pause(stranded, wakes_at)?;
        }
        let is_mutual = self.dice.percent(50);
        for replica in replicas {
            self.cut(replica, stranded, until);
            if is_mutual {
                self.cut(stranded, replica, until);
            }
        }
        self.declare_dead(stranded, until)?;
        let step = Step::WriteToSuccessor { stranded, epoch };
        self.schedule(0, Event::Aim(Aim { partition, give_up_at: until, step }));
        Some(())
    }

    /// The active keeps its copies, and is one member short of a majority. It must not serve (T2).
    pub fn cut_off_half(&mut self, partition: PartitionId) -> Option<()> {
        let (active, replicas) = self.active_and_shuffled_replicas(partition)?;
        let mut nodes = Vec::from_iter(self.control.map.counted().map(|it| it.info.id));
        self.dice.shuffle(&mut nodes);
        nodes.sort_by_key(|node| *node != active && !replicas.contains(node));
        let (half, rest) = nodes.split_at(nodes.len() / 2);
        let until = self.now + 4 * STEP_TIME;
        for &node in half {
            for &other in rest {
                self.cut(node, other, until);
                self.cut(other, node, until);
            }
            self.machine(node).control_is_cut_until = until;
            self.depose_leader_on(node);
        }
        Some(())
    }

    /// Leaves the next election with answers only from copies that lack a commit, and from some that
    /// may have forgotten it. Rule F4 must wait for the others.
    pub fn aim_at_a_commit(&mut self, partition: PartitionId, forgetting: usize) -> Option<()> {
        let (active, mut holders) = self.active_and_shuffled_replicas(partition)?;
        (forgetting < 2 || holders.len() >= 2 * forgetting).then_some(())?;
        let until = self.now + 2 * STEP_TIME;
        for left_out in holders.split_off(holders.len().div_ceil(2)) {
            self.cut(active, left_out, until);
        }
        holders.push(active);
        self.dice.shuffle(&mut holders);
        let forgetful = [0, 1].map(|index| holders[..forgetting].get(index).copied());
        forgetful.into_iter().flatten().for_each(|node| self.back_up_disk(node));
        let step = Step::WriteToMajority { forgetful };
        self.schedule(0, Event::Aim(Aim { partition, give_up_at: until, step }));
        Some(())
    }

    fn active_and_shuffled_replicas(
        &mut self,
        partition: PartitionId,
    ) -> Option<(NodeId, Vec<NodeId>)> {
        let entry = self.control.map.partition(partition)?;
        let active = entry.active()?;
        let mut replicas = entry.assignment.copies.to_vec();
        replicas.retain(|&node| node != active);
        self.dice.shuffle(&mut replicas);
        Some((active, replicas))
    }

    /// Takes the fault's next step, or looks again shortly.
    pub fn follow_aim(&mut self, aim: Aim) -> Result<()> {
        let Aim { partition, give_up_at, step } = aim;
        let commit = self.ledgers[usize::from(partition)].commit();
        let step = match step {
            _ if self.now >= give_up_at => return Ok(()),
            Step::WriteToSuccessor { stranded, epoch } => (self.write_after(partition, epoch)?)
                .map_or(step, |after| Step::ReadFromStranded { stranded, after }),
            Step::ReadFromStranded { stranded, after } if commit > after => {
                let read = (partition, vec![Command::Get(COUNTER)], false);
                return self.send_requests(stranded, (0, 0), vec![read]);
            }
            Step::WriteToMajority { forgetful } => (self.write_after(partition, 0)?)
                .map_or(step, |after| Step::KillHolders { forgetful, after }),
            Step::KillHolders { forgetful, after } if commit > after => {
                self.kill_holders(partition, forgetful);
                return Ok(());
            }
            Step::RestartTwo { nodes, are_empty }
                if !nodes.iter().any(|&it| self.machine(it).is_disk_spoilt) =>
            {
                if !are_empty || self.swap_two_disks(nodes, Fault::OldDisk).is_none() {
                    nodes.into_iter().for_each(|node| self.kill(node, Death::Exit, 0));
                }
                return Ok(());
            }
            Step::ReadFromStranded { .. } | Step::KillHolders { .. } | Step::RestartTwo { .. } => {
                step
            }
        };
        self.schedule(POLL_INTERVAL, Event::Aim(Aim { step, ..aim }));
        Ok(())
    }

    /// Sends a write, if an active of an epoch after `epoch` takes them. Returns where its log ended.
    fn write_after(&mut self, partition: PartitionId, epoch: Epoch) -> Result<Option<Seqno>> {
        let active = self.control.map.partition(partition).and_then(|entry| entry.active());
        let ready = active.and_then(|active| {
            let replicator = self.machines[active as usize].node()?.replicator();
            (replicator.takes_prepares(partition) && replicator.epoch(partition) > epoch)
                .then(|| (active, replicator.last_seqno(partition)))
        });
        let Some((active, last)) = ready else { return Ok(None) };
        self.send_requests(active, (0, 0), vec![(partition, vec![Command::Increment], false)])?;
        Ok(Some(last))
    }

    /// Kills every copy that has the newest commit. The forgetful ones mostly return first.
    fn kill_holders(&mut self, partition: PartitionId, forgetful: Forgetful) {
        let mut holders = self.ledgers[usize::from(partition)].holders_of_commit();
        trace!(self, "FAULT at nodes {holders:?}, which have p{partition}'s last commit");
        if let [Some(one), Some(other)] = forgetful
            && let loss = self.dice.pick(&[Fault::OldDisk, Fault::EmptyDisk, Fault::EmptyDisk])
            && self.swap_two_disks([one, other], loss).is_some()
        {
            // With no proven copy left, only the boot records tell this from a power loss.
            let copies =
                self.control.map.partition(partition).expect("it is in range").all_copies();
            for node in copies.into_iter().filter(|node| !holders.contains(node)) {
                self.kill(node, Death::PowerLoss, 0);
            }
            holders.retain(|node| ![one, other].contains(node));
            holders.into_iter().for_each(|node| self.kill(node, Death::Exit, 4 * STEP_TIME));
            let step =
                Step::RestartTwo { nodes: [one, other], are_empty: loss == Fault::EmptyDisk };
            self.schedule(
                0,
                Event::Aim(Aim { partition, give_up_at: self.now + 2 * STEP_TIME, step }),
            );
            return;
        }
        let [forgetful, _] = forgetful;
        for node in holders {
            let loss = self.dice.pick(&[
                Fault::OldDisk,
                Fault::OldDisk,
                Fault::EmptyDisk,
                Fault::CorruptDisk,
            ]);
            if forgetful != Some(node) || self.forget(node, loss).is_none() {
                let death = self.dice.pick(&[Death::Exit, Death::Exit, Death::PowerLoss]);
                let downtime = self.draw_downtime() + forgetful.map_or(0, |_| STEP_TIME);
                self.kill(node, death, downtime);
            }
        }
    }
}
