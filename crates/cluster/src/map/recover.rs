//! The map with which a new lineage begins (N3).

use std::collections::BTreeSet;
use std::sync::Arc;

use braidstream_replication::NodeId;

use super::Map;
use crate::partition::Witnesses;
use crate::{Lineage, MemberState, NodeInfo, Partition};

impl Map {
    pub fn given_up(&self) -> &BTreeSet<NodeId> {
        &self.given_up
    }

    pub fn removed(&self) -> &BTreeSet<NodeId> {
        &self.removed
    }

    /// Gives up all members but `survivors`, records where those run now, and calls an election
    /// in every partition.
    ///
    /// The lost nodes may have changed the map further than any survivor knows. So the version, the
    /// incarnations and the epochs all jump to `start`, which must be beyond their reach.
    pub fn recover(&mut self, lineage: Lineage, survivors: &[NodeInfo], start: u64) {
        let is_copy = lineage.replaces.is_empty();
        let former = &self.control_addresses() | &self.abandoned_addresses;
        self.restart_departures(is_copy);
        if is_copy {
            self.forget_peer();
        }
        self.restart_site(start);
        let given_up_before = self.given_up.len();
        self.set_lineage(lineage);
        self.drop_moves();
        (self.version, self.last_incarnation, self.last_forced) = (start, start, start);
        for (&id, member) in Arc::make_mut(&mut self.members) {
            if let Some(info) = survivors.iter().find(|info| info.id == id) {
                member.info = info.clone();
                continue;
            }
            (member.state, member.revision, member.removing) = (MemberState::Lost, start, true);
            member.slow = None;
            Arc::make_mut(&mut self.given_up).insert(id);
            // Nothing may lead from a copy to its original.
            if is_copy {
                member.info.take_addresses_of(&NodeInfo::default());
            }
        }
        self.members = Arc::new(self.members_making_way_for(survivors));
        self.abandoned_addresses =
            if is_copy { Arc::default() } else { Arc::new(&former - &self.control_addresses()) };
        let is_whole = self.cluster_version >= 2 && self.given_up.len() == given_up_before;
        self.restart_partitions(start, is_whole);
    }

    fn control_addresses(&self) -> BTreeSet<(NodeId, String)> {
        let members = self.members().map(|it| &it.info).filter(|it| !self.was_given_up(it.id));
        members.map(|it| (it.id, it.control_address.clone())).collect()
    }

    pub(super) fn set_lineage(&mut self, lineage: Lineage) {
        // Version 1 came with a new control protocol, so every node that can take part knows it.
        self.cluster_version = self.cluster_version.max(1);
        self.lineage = Some(Arc::new(lineage));
    }

    fn restart_partitions(&mut self, start: u64, is_whole: bool) {
        let restart = |partition: &mut Partition| {
            partition.keeps_commits =
                is_whole && (partition.forcing.is_none() || partition.keeps_commits);
            // The election is not forced in this epoch, and needs its usual majority.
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
