//! What a machine's processes pass on to each other, the faults that may make it wrong, and the
//! check of rule F9.

use anyhow::{Context, Result, ensure};
use braidstream_cluster::Succession;
use braidstream_log::SyncMark;
use braidstream_node::{Proofs, SetAside};
use braidstream_replication::{Millis, NodeId, Seqno};

use crate::check::LogEnd;
use crate::coverage::Reached;
use crate::faults::Fault;
use crate::machine::{Death, Process, Replicator};
use crate::world::World;

/// It is lost with the power.
#[derive(Default)]
pub struct BootRecord {
    pub succession: Succession,
    pub sync_mark: Option<SyncMark>,
    pub set_aside: Option<SetAside>,
    pub proofs: Proofs,
}

/// The truth about a copy that was proven when its process ended.
#[derive(Clone, Copy)]
pub struct ProvenCopy {
    /// It had to have all that was committed up to here.
    committed: Seqno,
    /// As synced, and as written.
    ends: [LogEnd; 2],
}

impl<const DURABLE: bool> World<DURABLE> {
    /// The node goes on with a copy of its disk on another machine. The old machine stays up.
    pub fn change_machine(&mut self, node: NodeId, downtime: Millis) {
        self.kill(node, Death::Exit, downtime);
        self.back_up_disk(node);
        let machine = self.machine(node);
        machine.clock.reboot();
        machine.record_of_backup = Some(machine.lose_boot_record());
    }

    /// The disk forgets, and the boot record stays.
    pub fn swap_disk(&mut self, node: NodeId) -> Option<()> {
        let fault =
            self.dice.pick(&[Fault::OldDisk, Fault::OldDisk, Fault::EmptyDisk, Fault::CorruptDisk]);
        self.forget_after(node, fault, Death::Exit)
    }

    /// Both disks go back, with no reboot.
    pub fn swap_two_disks(&mut self, nodes: [NodeId; 2], fault: Fault) -> Option<()> {
        nodes.iter().all(|&it| self.machine(it).boot_record.sync_mark.is_some()).then_some(())?;
        self.allow_to_forget(&nodes)?;
        for node in nodes {
            self.machine(node).keeps_sync_mark = true;
            self.spoil_disk(node, fault, Death::Exit)?;
        }
        self.coverage.count(Reached::TwoOldDisks);
        Some(())
    }

    pub fn return_to_old_machine(&mut self) -> Option<()> {
        let node = self.node_ids().find(|&it| self.machine(it).record_of_backup.is_some())?;
        self.forget(node, Fault::OldDisk)?;
        let machine = self.machine(node);
        machine.boot_record = machine.record_of_backup.take()?;
        self.coverage.count(Reached::ReturnsToAnOldMachine);
        Some(())
    }

    pub fn note_what_was_known(&mut self, ended: &Process<DURABLE>) {
        let replicator = ended.running.as_ref().map(|it| it.node.replicator());
        let Some(replicator) = replicator.filter(|it| it.is_loaded()) else { return };
        let (partitions, machine) = (self.partition_ids(), self.machine(ended.id.node));
        machine.heard_marks.clone_from(replicator.heard_marks());
        machine.proven_copies = Vec::from_iter(partitions.map(|partition| {
            replicator.copy_status(partition).position.proven.then(|| ProvenCopy {
                committed: ended.committed_at_start[usize::from(partition)],
                ends: machine.disk_watch.ends(partition),
            })
        }));
    }

    /// A copy that was proven on a later disk has acknowledged more than the one that was set aside has.
    pub fn check_set_aside(&self, node: NodeId) -> Result<()> {
        let machine = &self.machines[node as usize];
        let BootRecord { set_aside, proofs, .. } = &machine.boot_record;
        // A process that never registers saves no proofs, so the record's may be the older of the two.
        let first_load = |origin| machine.log_origins.iter().position(|&it| it == origin);
        let proven_on = first_load(proofs.log_origin);
        let earlier = set_aside.iter().filter(|it| first_load(it.last_sync.origin) < proven_on);
        let mut pairs = earlier.flat_map(|it| &it.current).zip(&proofs.bitmap);
        ensure!(
            pairs.all(|(current, proven)| current & proven == 0),
            "a disk that was set aside still counts as current (F9)"
        );
        Ok(())
    }

    /// A copy that is proven as soon as it has loaded was so before, and has lost nothing since.
    pub fn check_kept_proofs(
        &mut self,
        process: &mut Process<DURABLE>,
        replicator: &Replicator<DURABLE>,
    ) -> Result<()> {
        for partition in self.partition_ids() {
            if !replicator.copy_status(partition).position.proven {
                continue;
            }
            let (machine, index) = (self.machine(process.id.node), usize::from(partition));
            let before = machine.proven_copies[index]
                .with_context(|| format!("a restart has proven partition {partition} (F9)"))?;
            let [loaded, _] = machine.disk_watch.ends(partition);
            ensure!(
                before.ends.contains(&loaded),
                "partition {partition} is still proven at {loaded:?}, and had synced {:?} (F9)",
                before.ends[0]
            );
            // It may have lost nothing this time, but the node cannot know what the damage hides.
            ensure!(
                process.storage.as_ref().is_none_or(|it| !it.found_damage),
                "partition {partition} is still proven on a damaged log (F9)"
            );
            process.committed_at_start[index] = before.committed;
            self.coverage.count(Reached::ProofsKept);
        }
        Ok(())
    }
}
