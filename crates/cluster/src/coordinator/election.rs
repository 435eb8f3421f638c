//! Decisions about a partition that has no active.

use braidstream_replication::{Millis, NodeId};

use super::ballot::Ballot;
use super::case::{Case, Decision};
use crate::Step;
use crate::partition::{is_majority, nodes_where};

impl Case<'_> {
    pub(super) fn decide_election(&mut self) -> Decision {
        let Case { view, partition, .. } = *self;
        if self.only_old_copies_are_alive() {
            return Decision::Now(Step::UndoJoint);
        }
        let mut ballot = Ballot::collect(view, self.id, partition);
        if !ballot.is_decisive() {
            return Decision::Rest;
        }
        let decisive_since = *self.timers.decisive_since.get_or_insert(view.now);
        if view.now - decisive_since < self.grace(&ballot) {
            return Decision::Revisit;
        }
        // A cut-off active has the longest log, and would win again.
        let without_cut_off = ballot.without(self.cut_off_active());
        if without_cut_off.is_decisive() {
            ballot = without_cut_off;
        }
        let Some(winner) = self.winner(&ballot) else { return Decision::Rest };
        let is_proven = |node| node == winner || ballot.is_proven(node);
        let excluded = if partition.has_majority(is_proven) {
            nodes_where(&partition.all_copies(), |node| !is_proven(node))
        } else {
            ballot.silent()
        };
        Decision::Now(Step::Publish { active: view.process(winner), excluded })
    }

    /// The joint phase could commit nothing, but the old copies by themselves could.
    fn only_old_copies_are_alive(&self) -> bool {
        let is_alive = |node| self.view.map.is_alive(node);
        let copies = &self.partition.assignment.copies;
        !self.partition.has_majority(is_alive) && is_majority(copies, is_alive)
    }

    /// How long a decisive election still waits for live copies that have not answered.
    fn grace(&self, ballot: &Ballot) -> Millis {
        let Case { view, partition, .. } = *self;
        let grace_for = |node: NodeId| {
            let is_favourite = [partition.successor, partition.last_active].contains(&Some(node));
            match () {
                _ if !view.map.is_alive(node) => 0,
                _ if ballot.is_forced() => Millis::MAX,
                _ if view.is_loading(node) || partition.assignment.excluded.contains(&node) => 0,
                _ if is_favourite => view.settings.favourite_grace,
                _ => view.settings.answer_grace,
            }
        };
        ballot.silent().into_iter().map(grace_for).max().unwrap_or(0)
    }

    /// Only the rank bears on safety. The last tie goes to the first in the list of copies, which
    /// placement varies from block to block so that a failover spreads its load.
    fn winner(&self, ballot: &Ballot) -> Option<NodeId> {
        let Case { view, partition, .. } = *self;
        let follows_a_cut = self.cut_off_active().is_some();
        let home = partition.destination().home;
        let best = ballot.answers.iter().rev().max_by_key(|&&(node, position)| {
            (
                position.rank(),
                !position.damaged,
                position.proven,
                follows_a_cut && view.reaches_majority(partition, node),
                Some(node) == partition.successor,
                Some(node) == partition.last_active,
                view.is_up(node),
                node == home,
            )
        });
        best.map(|&(node, _)| node)
    }

    /// The previous active, if this election was called because it was cut off.
    fn cut_off_active(&self) -> Option<NodeId> {
        let (_, replaced_in) = self.timers.last_replacement?;
        self.partition.last_active.filter(|_| replaced_in + 1 == self.partition.assignment.epoch)
    }
}
