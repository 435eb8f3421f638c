//! The map with which the survivors of a lost Raft group go on (N3).

use std::collections::BTreeSet;
use std::sync::Arc;

use braidstream_replication::NodeId;

use super::Map;
use crate::partition::Witnesses;
use crate::{MemberState, Partition};

impl Map {
    /// Gives up all members but `survivors`, and calls an election in every partition.
    ///
    /// The lost nodes may have changed the map further than any survivor knows. So the version, the
    /// incarnations and the epochs all jump to `start`, which must be beyond their reach.
    pub fn take_over(&mut self, survivors: &BTreeSet<NodeId>, start: u64) {
        self.drop_moves();
        (self.version, self.last_incarnation) = (start, start);
        for (id, member) in Arc::make_mut(&mut self.members) {
            if !survivors.contains(id) {
                (member.state, member.revision, member.removing) = (MemberState::Lost, start, true);
                member.slow = None;
                Arc::make_mut(&mut self.additions.given_up).insert(*id);
            }
        }
        let restart = |partition: &mut Partition| {
            // Observers may have seen commits that are gone, so the election is published as
            // forced. It is not forced in this epoch, and needs its usual majority.
            partition.forcing = Some(partition.assignment.epoch);
            partition.raise();
            partition.assignment.epoch = start;
            // A copy may have been readmitted since, so all of them are witnesses.
            partition.witnesses =
                Witnesses { since: start, nodes: partition.assignment.copies.clone() };
        };
        self.change_where(|_| true, restart);
    }
}
