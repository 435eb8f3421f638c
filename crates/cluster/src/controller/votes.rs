//! When the answers in an election are enough to lose no committed write (F4, F7, M1).

use arrayvec::ArrayVec;
use braidstream_replication::{Epoch, MAX_COPIES, NodeId, NodeList, PartitionId, Position};

use super::view::View;
use crate::partition::{majority_of, nodes_where};
use crate::{Lineage, Partition};

/// The answers that a partition's copies and next copies have given in its present epoch.
pub(super) struct Votes<'a> {
    partition: &'a Partition,
    pub answers: ArrayVec<(NodeId, Position), MAX_COPIES>,
}

impl<'a> Votes<'a> {
    pub fn collect(view: &View, id: PartitionId, partition: &'a Partition) -> Self {
        let answer = |node| Some((node, view.position(id, partition.assignment.epoch, node)?));
        let answers = partition.all_copies().into_iter().filter_map(answer).collect();
        Self { partition, answers }
    }

    pub fn without(&self, is_left_out: impl Fn(NodeId) -> bool) -> Self {
        let answers = self.answers.iter().copied().filter(|answer| !is_left_out(answer.0));
        Self { answers: answers.collect(), ..*self }
    }

    pub fn has_answered(&self, node: NodeId) -> bool {
        self.answer_is(node, |_| true)
    }

    pub fn is_proven(&self, node: NodeId) -> bool {
        self.answer_is(node, |position| position.proven)
    }

    /// Whether all the copies that have answered have only just started.
    pub fn are_all_unproven(&self) -> bool {
        self.answers.iter().all(|(_, position)| !position.proven)
    }

    pub fn silent(&self) -> NodeList {
        nodes_where(&self.partition.all_copies(), |node| !self.has_answered(node))
    }

    /// The copies that are known to have lost something.
    pub fn lost(&self) -> NodeList {
        let has_lost = |position: &Position| {
            let is_old = self.is_old(position);
            !position.proven && (is_old || position.damaged || position.branch_epoch == 0)
        };
        let Partition { assignment, established, witnesses, .. } = self.partition;
        let have_gone_back = !self.holds_established_branch() && self.silent().is_empty();
        nodes_where(&assignment.copies, |node| {
            (*established > 0 && self.answer_is(node, has_lost))
                || (have_gone_back && witnesses.nodes.contains(&node))
        })
    }

    /// Whether the best answer holds every committed write, no earlier epoch can commit any more,
    /// and those who answered are enough for the new epoch to commit.
    pub fn is_decisive(&self) -> bool {
        self.partition.has_majority(|node| self.has_answered(node))
            && (self.is_forced() || self.holds_established_branch())
            && (self.is_forced()
                || self.covers(&self.partition.assignment.copies)
                || (self.holds_witnessed_branch() && self.covers(&self.partition.witnesses.nodes)))
    }

    /// Decisive answers lack a record that another knows to be committed only if a machine was reverted.
    pub fn has_commits_of(&self, all: &Self) -> bool {
        let best = self.answers.iter().map(|(_, position)| position.rank()).max();
        all.answers.iter().all(|(_, position)| Some(position.committed) <= best)
    }

    /// The unproven copies, if the answers would hold every committed write were those sure to
    /// have forgotten nothing. `None` if a write may be only on copies that are silent or lost.
    pub fn doubted(&self) -> Option<NodeList> {
        let (copies, lost) = (&self.partition.assignment.copies, self.lost());
        let seems_whole = |node| self.answer_is(node, |it| !it.damaged) && !lost.contains(&node);
        let covers = |nodes| nodes_where(nodes, |it| !seems_whole(it)).len() < majority_of(copies);
        let witnesses = &self.partition.witnesses.nodes;
        let is_covered = covers(copies) || (self.holds_witnessed_branch() && covers(witnesses));
        (is_covered && self.holds_established_branch())
            .then(|| nodes_where(copies, |node| seems_whole(node) && !self.is_proven(node)))
    }

    pub fn is_forced(&self) -> bool {
        self.partition.is_being_forced()
    }

    /// Whether every majority made only of `nodes` has a member that answered and has forgotten
    /// nothing.
    fn covers(&self, nodes: &[NodeId]) -> bool {
        let copies = &self.partition.assignment.copies;
        let silent = nodes_where(nodes, |node| !self.has_answered(node)).len();
        let unproven = nodes_where(nodes, |node| !self.is_proven(node)).len() - silent;
        // Any unproven copy may be on an old disk that looks sound. They are trusted only once
        // nobody is left to wait for.
        let forgetful = if silent == 0 { unproven.min(self.lost().len()) } else { unproven };
        silent + forgetful < majority_of(copies)
    }

    /// An operator who recovers from restored folders has chosen their older state.
    fn is_old(&self, position: &Position) -> bool {
        position.gone_back && self.partition.forcing.is_none()
    }

    /// A log with such a branch has all that was committed before the witnesses took over.
    fn holds_witnessed_branch(&self) -> bool {
        self.reaches(self.partition.witnesses.since)
    }

    /// Otherwise committed writes are missing from every answer, however many there are.
    fn holds_established_branch(&self) -> bool {
        self.reaches(self.partition.established)
    }

    fn reaches(&self, epoch: Epoch) -> bool {
        self.answers.iter().any(|(_, position)| position.branch_epoch >= epoch)
    }

    fn answer_is(&self, node: NodeId, test: impl Fn(&Position) -> bool) -> bool {
        self.answers.iter().any(|(from, position)| *from == node && test(position))
    }
}

/// The damaged copy that a forced election should prefer, since it has more committed changes than
/// the longest log has records, though not all in a row (rule D8).
pub(super) fn best_salvage(
    partition: &Partition,
    answers: &[(NodeId, Position)],
) -> Option<(NodeId, Position)> {
    let longest = answers.iter().map(|(_, position)| position.rank()).max()?;
    let last_break = Lineage::last_break(&partition.assignment);
    // Seqnos from before a break may belong to writes that were given up.
    let is_comparable = |it: &Position| it.branch_epoch >= last_break || longest.0 < last_break;
    // One that has lost its checkpoints has only recent keys, however often it has written them.
    let has_old_keys = |it: &Position| it.branch_epoch > 0 || longest.1 <= 1;
    let kept = |it: &Position| it.committed.1 + it.salvaged;
    let salvaging =
        answers.iter().filter(|(_, it)| it.salvaged > 0 && is_comparable(it) && has_old_keys(it));
    salvaging.copied().max_by_key(|(_, it)| kept(it)).filter(|(_, it)| kept(it) > longest.1)
}
