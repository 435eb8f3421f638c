//! The map with which the survivors of a lost Raft group go on (N3).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use braidstream_replication::NodeId;
use serde::{Deserialize, Serialize};

use super::Map;
use crate::partition::Witnesses;
use crate::{MemberState, NodeInfo, Partition};

/// The two sides of a takeover.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Split {
    pub survivors: BTreeSet<NodeId>,
    /// With their control addresses.
    pub given_up: BTreeMap<NodeId, String>,
}

impl Map {
    pub fn given_up(&self) -> &BTreeSet<NodeId> {
        &self.additions.given_up
    }

    pub fn removed(&self) -> &BTreeSet<NodeId> {
        &self.additions.removed
    }

    /// The takeovers that gave nodes up. Those of 0.2.0 were not recorded.
    pub fn splits(&self) -> &[Split] {
        &self.additions.splits
    }

    /// How many of the splits a client's write has followed. Those of 0.3.0 all count.
    pub fn splits_written_after(&self) -> usize {
        self.splits().len() - self.additions.idle_splits
    }

    pub(super) fn note_write(&mut self, splits: usize) {
        let later = self.splits().len().saturating_sub(splits);
        self.additions.idle_splits = self.additions.idle_splits.min(later);
    }

    /// Gives up all members but `survivors`, records where those run now, and calls an election
    /// in every partition.
    ///
    /// The lost nodes may have changed the map further than any survivor knows. So the version, the
    /// incarnations and the epochs all jump to `start`, which must be beyond their reach.
    pub fn take_over(&mut self, survivors: &[NodeInfo], start: u64) {
        self.drop_moves();
        (self.version, self.last_incarnation) = (start, start);
        survivors.iter().for_each(|info| self.relocate(info.clone()));
        let mut split = Split::default();
        for (&id, member) in Arc::make_mut(&mut self.members) {
            if survivors.iter().any(|info| info.id == id) {
                split.survivors.insert(id);
                continue;
            }
            (member.state, member.revision, member.removing) = (MemberState::Lost, start, true);
            member.slow = None;
            if Arc::make_mut(&mut self.additions.given_up).insert(id) {
                split.given_up.insert(id, member.info.control_address.clone());
            }
        }
        self.members = Arc::new(self.members_making_way_for(survivors));
        if !split.given_up.is_empty() {
            Arc::make_mut(&mut self.additions.splits).push(split);
            self.additions.idle_splits += 1;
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
