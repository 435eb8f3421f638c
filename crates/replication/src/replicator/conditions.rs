//! Prepares that are replicated at once, but commit only when the host has confirmed something else.

use std::collections::BTreeSet;

use super::Replicator;
use crate::copy::{Active, Role};
use crate::{Condition, PartitionId, Seqno, State};

impl<S: State> Replicator<S> {
    /// The prepare that was just proposed, and all after it, wait until `condition` is settled. A
    /// later active knows of no condition, and commits what it inherits (rule W3).
    #[inline]
    pub fn make_conditional(&mut self, partition: PartitionId, condition: Condition) {
        let copy = &mut self.copies[usize::from(partition)];
        let Role::Active(active) = &mut copy.role else { return };
        self.open_conditions.insert(condition);
        if active.conditional.back().is_none_or(|last| last.1 != condition) {
            active.conditional.push_back((copy.stored.log.last(), condition));
        }
    }

    /// The partitions to [abort](Self::abort_pending) if `condition` has failed, before it is settled.
    pub fn resting_on(&self, condition: Condition) -> Vec<PartitionId> {
        let rests = |active: &Active<S>| active.conditional.iter().any(|it| it.1 == condition);
        let copies = self.copies.iter().enumerate();
        let resting = copies.filter(|(_, copy)| copy.active().is_some_and(rests));
        resting.map(|(partition, _)| partition as PartitionId).collect()
    }

    /// Lets what rests on `condition` commit.
    pub fn settle(&mut self, condition: Condition) {
        if self.open_conditions.remove(&condition) {
            for partition in std::mem::take(&mut self.awaiting_conditions) {
                self.advance_commit(partition);
            }
        }
    }
}

impl<S: State> Active<S> {
    /// The last seqno that no open condition holds back.
    pub(super) fn commit_limit(&mut self, open: &BTreeSet<Condition>) -> Seqno {
        while self.conditional.pop_front_if(|first| !open.contains(&first.1)).is_some() {}
        self.conditional.front().map_or(Seqno::MAX, |first| first.0 - 1)
    }
}
