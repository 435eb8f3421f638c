//! A stand-in for the partitions' copies. Of each log it keeps only the epoch of the last branch.

use std::sync::Arc;

use braidstream_cluster::{Map, Partition, is_majority};
use braidstream_replication::{NodeId, PartitionId, Position, Progress, Report};

use crate::network::machine_at;
use crate::process::Process;

/// Does what the data path would do with the process's map, and reports on it.
pub fn advance(process: &Process) {
    let (Some(control), Some(map)) = (process.control(), process.map()) else { return };
    control.report(map.partitions().filter_map(|(id, partition)| {
        let epoch = partition.assignment.epoch;
        let report = match partition.active() {
            None if partition.assignment.is_held_by(process.node) => {
                let (branch_epoch, proven) = (process.disk.branch(id), process.is_proven(id));
                Report::Position(
                    epoch,
                    Position {
                        branch_epoch,
                        seqno: 1,
                        proven,
                        committed: (0, 0),
                        inherited: None,
                        damaged: false,
                        gone_back: false,
                        state_failed: false,
                        salvaged: 0,
                    },
                )
            }
            Some(active) if active == process.node => {
                Report::Progress(epoch, replicate(process, &map, id, partition))
            }
            _ => return None,
        };
        Some((id, report))
    }));
}

/// Gives the active's branch to each holder that is in reach, and has promised no later epoch.
fn replicate(active: &Process, map: &Map, id: PartitionId, partition: &Partition) -> Progress {
    let (assignment, branch) = (&partition.assignment, active.disk.branch(id));
    assert!(
        branch >= partition.established || assignment.forced_epoch > partition.established,
        "node {} was elected with branch {branch}, behind a committed epoch: {partition:?}",
        active.node
    );
    active.log_branch(id, assignment.epoch);
    let follower = |node: NodeId| -> Option<Arc<Process>> {
        let member = map.member(node).filter(|it| it.state.is_alive())?;
        let machine = machine_at(&member.info.control_address);
        let process = active.network.reach(active.machine, machine)?;
        let own_map = process.map().filter(|it| it.lineage() == map.lineage())?;
        let promised = own_map.partition(id)?.assignment.epoch.max(process.disk.branch(id));
        let is_member = process.incarnation.get() == Some(&member.incarnation);
        (is_member && promised <= assignment.epoch).then_some(process)
    };
    let mut in_step = assignment.holders();
    in_step.retain(|node| follower(*node).map(|it| it.log_branch(id, assignment.epoch)).is_some());
    let has_synced = |node| in_step.contains(&node) && !assignment.excluded.contains(&node);
    let mut groups = [&assignment.copies, &assignment.next_copies].into_iter();
    let established = groups.all(|group| group.is_empty() || is_majority(group, has_synced));
    let drained_at = assignment.handover_to.filter(|to| in_step.contains(to)).map(|_| 1);
    Progress { established, in_step, drained_at, state_failed: false }
}
