//! Decisions about a partition that has an active: cuts, readmissions and handovers.

use std::cmp::Reverse;

use braidstream_replication::{Millis, NodeId};

use super::reconciler::{Decision, Reconciler};
use super::view::backed_off;
use crate::partition::nodes_where;
use crate::{LowWeight, Settings, Step, Vitals, WeightCause};

impl Reconciler<'_> {
    pub(super) fn decide_with_active(&mut self, active: NodeId) -> Decision {
        let Reconciler { view, id, partition, .. } = *self;
        let assignment = &partition.assignment;
        let in_step = view.in_step(id, partition);
        if self.can_evict(active) {
            return self.evict(active, &in_step);
        }
        self.timers.evicting_since = None;
        if let Some(&copy) = assignment.excluded.iter().find(|copy| in_step.contains(copy)) {
            return Decision::Batched(Step::Readmit(view.process(copy)));
        }
        let can_commit =
            partition.has_majority(|copy| assignment.counts(copy) && view.are_linked(active, copy));
        if !can_commit || (view.outnumbered.contains(&active) && self.has_better_copy(active)) {
            return self.rescue_from_cut(active, can_commit);
        }
        self.timers.cut_off_since = None;
        // Once an epoch is marked, an election takes every empty copy for one that has lost its data.
        let awaits_copies =
            partition.is_new() && !assignment.copies.iter().all(|it| in_step.contains(it));
        let has_failed = view.progress(id, partition).is_some_and(|progress| progress.state_failed);
        let others = || nodes_where(&partition.all_copies(), |it| it != active);
        if !view.progress(id, partition).is_some_and(|progress| progress.established) {
            // A handover needs a majority in step, and a failed active may have no snapshots to give.
            match has_failed && self.successor_among(&others(), &in_step).is_some() {
                true => self.replace_active(),
                false => Decision::Idle,
            }
        } else if partition.established < assignment.epoch && !awaits_copies {
            Decision::Batched(Step::MarkEstablished)
        } else if has_failed {
            self.hand_over_within(&others(), &in_step)
        } else if !view.is_up(active) {
            self.hand_over_within(&partition.all_copies(), &in_step)
        } else if let Some(decision) = self.step_down(active, &in_step) {
            decision
        } else {
            self.improve_placement(active, &in_step)
        }
    }

    /// A better rack comes first, since a move may wait for long, and the home may be dead.
    fn improve_placement(&self, active: NodeId, in_step: &[NodeId]) -> Decision {
        let to_preferred = || self.hand_over_to_preferred(active, in_step);
        let as_planned = match (&self.partition.movement, self.partition.lent_to) {
            (None, _) => to_preferred(),
            // A move may be queued for long, and the node cannot wait that long for relief.
            (Some(_), Some(_)) if matches!(to_preferred(), Decision::Batched(_)) => to_preferred(),
            (Some(_), _) => self.advance_move(active, in_step),
        };
        match (self.hand_over_to_better_tier(active, in_step), as_planned) {
            (decision @ Decision::Batched(_), _) | (decision, Decision::Idle) | (_, decision) => {
                decision
            }
        }
    }

    /// An election goes to the longest log, whichever rack has it (M4).
    fn hand_over_to_better_tier(&self, active: NodeId, in_step: &[NodeId]) -> Decision {
        let Reconciler { view, partition, .. } = *self;
        let to = partition.destination();
        // A home or a borrower in a worse tier would take the partition back, again and again.
        if active == to.home || partition.lent_to.is_some() || partition.is_joint() {
            return Decision::Idle;
        }
        let is_better =
            |copy| partition.assignment.counts(copy) && view.map.tier(copy) < view.map.tier(active);
        self.hand_over_once_stable(&nodes_where(&to.copies, is_better), in_step)
    }

    /// The active is alive, but lacks links to a majority of the copies that count, or of the
    /// members (F6).
    fn rescue_from_cut(&mut self, active: NodeId, can_commit: bool) -> Decision {
        let Reconciler { view, partition, .. } = *self;
        let cut_off_since = *self.timers.cut_off_since.get_or_insert(view.now);
        if view.now - cut_off_since < view.settings.cut_off_timeout {
            return Decision::Requeue;
        }
        let can_help = |&&copy: &&NodeId| view.is_loaded(copy) && view.are_linked(active, copy);
        if !can_commit && let Some(&copy) = partition.assignment.excluded.iter().find(can_help) {
            return Decision::Urgent(Step::Readmit(view.process(copy)));
        }
        if self.has_better_copy(active) { self.replace_active() } else { Decision::Idle }
    }

    fn has_better_copy(&self, active: NodeId) -> bool {
        let Reconciler { view, partition, .. } = *self;
        partition.all_copies().iter().any(|&copy| {
            copy != active && view.is_loaded(copy) && view.reaches_majority(partition, copy)
        })
    }

    /// Calls an election that the active takes no part in, if the others can decide it.
    pub(super) fn replace_active(&mut self) -> Decision {
        let Reconciler { view, partition, .. } = *self;
        let is_recent = |(at, _)| view.now - at < view.settings.replacement_damping;
        if self.timers.last_replacement.is_some_and(is_recent) {
            return Decision::Requeue;
        }
        self.timers.last_replacement = Some((view.now, partition.assignment.epoch));
        Decision::Urgent(Step::Raise)
    }

    fn hand_over_to_preferred(&self, active: NodeId, in_step: &[NodeId]) -> Decision {
        match self.partition.preferred_active() {
            preferred if preferred == active => Decision::Idle,
            preferred => self.hand_over_once_stable(&[preferred], in_step),
        }
    }

    /// For a handover that nothing forces, and that must therefore make nothing worse.
    fn hand_over_once_stable(&self, candidates: &[NodeId], in_step: &[NodeId]) -> Decision {
        let feeds_as_many = |node| in_step.iter().all(|&copy| self.view.are_linked(node, copy));
        let ready =
            nodes_where(candidates, |it| feeds_as_many(it) && self.is_ready_to_lead(it, in_step));
        let stable = nodes_where(&ready, |node| self.view.is_stable(node));
        if stable.is_empty() && !ready.is_empty() {
            Decision::Requeue
        } else {
            self.hand_over_within(&stable, in_step)
        }
    }

    pub(super) fn is_ready_to_lead(&self, node: NodeId, in_step: &[NodeId]) -> bool {
        self.view.takes_actives(node) && self.can_take_over(node, in_step)
    }

    fn can_take_over(&self, node: NodeId, in_step: &[NodeId]) -> bool {
        self.view.is_up(node)
            && !self.view.is_slow(node)
            && in_step.contains(&node)
            && self.view.reaches_majority(self.partition, node)
    }

    /// The partition's borrower or future home if possible, or else the best tier, and in it the
    /// heir or the highest weight. A drained node is the last resort.
    pub(super) fn successor_among(
        &self,
        candidates: &[NodeId],
        in_step: &[NodeId],
    ) -> Option<NodeId> {
        let (partition, map) = (self.partition, &self.view.map);
        let home = partition.lent_to.unwrap_or(partition.destination().home);
        let fit = candidates.iter().copied().filter(|&node| self.can_take_over(node, in_step));
        fit.min_by_key(|&node| {
            let merit = Reverse((self.is_heir(node), map.weight(node)));
            (map.is_drained(node), node != home, map.tier(node), merit)
        })
    }

    pub(super) fn is_heir(&self, node: NodeId) -> bool {
        self.view.heirs.get(&self.id) == Some(&node)
    }

    /// Starts a handover to one of `candidates` (M2).
    pub(super) fn hand_over_within(&self, candidates: &[NodeId], in_step: &[NodeId]) -> Decision {
        let Some(successor) = self.successor_among(candidates, in_step) else {
            return Decision::Idle;
        };
        let withdrawn = self.partition.assignment.withdrawn_handovers;
        let damping = backed_off(self.view.settings.handover_damping, withdrawn);
        if self.timers.last_handover.is_some_and(|at| self.view.now - at < damping) {
            return Decision::Requeue;
        }
        Decision::Batched(Step::HandOver(Some(successor)))
    }

    /// A successor that lags must not stop a partition whose commits are quick. So a pause may
    /// outlast the patience of requests only if the active's own commits are slow.
    fn longest_pause(&self, active: NodeId) -> Millis {
        let commit_ms = self.view.vitals(active).map_or(0, |Vitals { delays, .. }| {
            delays.disk_ms
                + delays.checkpoints_ms
                + delays.round_trips_ms.iter().map(|&(_, ms)| ms).min().unwrap_or(0)
        });
        self.view.settings.relief_timeout + 2 * commit_ms
    }

    pub(super) fn follow_handover(&mut self, active: NodeId, successor: NodeId) -> Decision {
        let Reconciler { view, id, partition, .. } = *self;
        let in_step = &view.in_step(id, partition);
        let is_drained = view.progress(id, partition).is_some_and(|p| p.drained_at.is_some());
        let is_relief = view.is_relieving(partition);
        let weight = view.map.low_weight(active).filter(|_| is_relief);
        let is_urgent = weight.is_some_and(LowWeight::is_urgent);
        // On a full network the successor lags as much in the next attempt.
        let is_choked = weight.is_some_and(|it| it.cause == WeightCause::Network);
        let Settings { handover_timeout, relief_timeout, .. } = view.settings;
        let first = if is_relief && !is_urgent { relief_timeout } else { handover_timeout };
        let can_replace = self.can_evict(active) || (is_choked && self.can_do_without(active));
        let timeout = match can_replace {
            true => first,
            false => partition.assignment.handover_limit(first).min(self.longest_pause(active)),
        };
        let is_late = |started| view.now - started >= timeout;
        if is_drained && view.is_up(successor) && !self.timers.is_withdrawing {
            if partition.destination().copies.contains(&successor) && self.can_enter_joint(in_step)
            {
                return Decision::Urgent(Step::EnterJoint);
            }
            if partition.all_copies().contains(&successor) {
                return Decision::Urgent(Step::Raise);
            }
        }
        if !view.is_up(successor) || self.timers.last_handover.is_none_or(is_late) {
            if can_replace && let urgent @ Decision::Urgent(_) = self.replace_active() {
                return urgent;
            }
            self.timers.is_withdrawing = true;
        }
        // Requests would wait for a node that the partition can do without.
        self.timers.is_withdrawing |= view.is_slow(successor);
        match self.timers.is_withdrawing {
            true => Decision::Urgent(Step::HandOver(None)),
            false => Decision::Requeue,
        }
    }
}
