//! Decisions about a partition that has no active.

use std::cmp::Reverse;

use braidstream_replication::{Millis, NodeId};

use super::reconciler::{Decision, Reconciler};
use super::votes::{Votes, best_salvage};
use crate::partition::{is_majority, nodes_where};
use crate::{Phase, Step};

impl Reconciler<'_> {
    pub(super) fn decide_election(&mut self) -> Decision {
        let Reconciler { view, partition, .. } = *self;
        if self.only_old_copies_are_alive() {
            return Decision::Urgent(Step::UndoJoint);
        }
        let mut votes = Votes::collect(view, self.id, partition);
        if !votes.is_decisive() {
            let has_just_stopped =
                partition.phase() == Phase::Electing && !self.may_become_decisive(&votes);
            return if has_just_stopped {
                Decision::Urgent(Step::MarkStopped)
            } else {
                Decision::Idle
            };
        }
        if partition.forcing.is_some() && !view.force_wait.is_over(&view.map) {
            return Decision::Requeue;
        }
        if self.awaits_links(&votes) {
            return Decision::Idle;
        }
        let decisive_since = *self.timers.decisive_since.get_or_insert(view.now);
        if view.now - decisive_since < self.grace(&votes) {
            return Decision::Requeue;
        }
        if let Some(eligible) = self.eligible(&votes) {
            votes = eligible;
        }
        let Some(winner) = self.winner(&votes) else { return Decision::Idle };
        let is_proven = |node| node == winner || votes.is_proven(node);
        let excluded = if partition.has_majority(is_proven) {
            nodes_where(&partition.all_copies(), |node| !is_proven(node))
        } else {
            votes.silent()
        };
        Decision::Urgent(Step::Publish { active: view.process(winner), excluded })
    }

    /// No copy could commit yet. One that won now without ever getting links would keep its
    /// partition, since unproven copies cannot leave it out.
    fn awaits_links(&self, votes: &Votes) -> bool {
        let could_commit = |node| self.partition.has_majority(|it| self.view.are_linked(node, it));
        votes.are_all_unproven() && !votes.answers.iter().any(|&(node, _)| could_commit(node))
    }

    /// Whether answers are on their way that could make a majority. Loading may take minutes.
    fn may_become_decisive(&self, votes: &Votes) -> bool {
        let can_answer = |node| self.view.map.is_alive(node) && !self.view.is_loading(node);
        self.partition.has_majority(can_answer) && votes.silent().into_iter().any(can_answer)
    }

    /// The answers of all but slow nodes and a cut-off active, if they are decisive. Such an active
    /// has the longest log, and would win again. So would the copies that are cut off with it, which
    /// are left out too if possible. A forced election needs whatever is left.
    fn eligible<'a>(&self, votes: &Votes<'a>) -> Option<Votes<'a>> {
        let is_slow = |node| self.view.is_slow(node) && !votes.is_forced();
        let others = votes.without(|node| is_slow(node) || Some(node) == self.cut_off_active());
        let linked = others.without(|node| {
            self.cut_off_active().is_some() && !self.view.reaches_majority(self.partition, node)
        });
        [linked, others].into_iter().find(|it| it.is_decisive() && it.has_commits_of(votes))
    }

    /// The joint phase could commit nothing, but the old copies by themselves could.
    fn only_old_copies_are_alive(&self) -> bool {
        let is_alive = |node| self.view.map.is_alive(node);
        let copies = &self.partition.assignment.copies;
        !self.partition.has_majority(is_alive) && is_majority(copies, is_alive)
    }

    /// How long a decisive election still waits for live copies that have not answered, or lack links.
    fn grace(&self, votes: &Votes) -> Millis {
        let Reconciler { view, partition, .. } = *self;
        let may_elect_slow = self.eligible(votes).is_none()
            && votes.answers.iter().any(|&(node, _)| view.is_slow(node));
        // The map goes out and the answer comes back, behind a heartbeat that may be on its way.
        let travel = 2 * view.distances.longest();
        let grace_for = |node: NodeId| {
            let is_preferred = [partition.successor, partition.last_active].contains(&Some(node));
            match () {
                _ if !view.map.is_alive(node) => 0,
                _ if votes.is_forced() => Millis::MAX,
                _ if view.is_loading(node) || partition.assignment.excluded.contains(&node) => 0,
                _ if view.is_slow(node) => 0,
                _ if is_preferred || may_elect_slow => view.settings.preferred_grace + travel,
                _ => view.settings.answer_grace + travel,
            }
        };
        // Links break ties, and those of copies that have just started come up in any order.
        let is_dialing = votes.are_all_unproven()
            && votes.answers.iter().any(|&(node, _)| !view.reaches_majority(partition, node));
        let for_links = if is_dialing { view.settings.preferred_grace + travel } else { 0 };
        votes.silent().into_iter().map(grace_for).fold(for_links, Millis::max)
    }

    /// Only the rank bears on safety. The last tie goes to the first in the list of copies, which
    /// placement varies from block to block so that a failover spreads its partitions.
    fn winner(&self, votes: &Votes) -> Option<NodeId> {
        let Reconciler { view, partition, .. } = *self;
        if votes.is_forced()
            && !partition.keeps_commits
            && let Some((node, _)) = best_salvage(partition, &votes.answers)
        {
            return Some(node);
        }
        let home = partition.lent_to.unwrap_or(partition.destination().home);
        let best = votes.answers.iter().rev().max_by_key(|&&(node, position)| {
            (
                position.rank(),
                !position.state_failed,
                !position.damaged,
                view.reaches_majority(partition, node),
                position.proven,
                !view.is_slow(node),
                Some(node) == partition.successor,
                !view.map.is_drained(node),
                Some(node) == partition.last_active,
                view.is_up(node),
                node == home,
                (Reverse(view.map.tier(node)), self.is_heir(node), view.map.weight(node)),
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
