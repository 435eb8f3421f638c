//! Takes a partition's active off a node that is slow or drained (H2).

use braidstream_replication::NodeId;

use super::reconciler::{Decision, Reconciler};
use crate::{SlowCause, Step};

impl Reconciler<'_> {
    pub(super) fn can_evict(&self, active: NodeId) -> bool {
        self.view.is_slow(active) && self.can_do_without(active)
    }

    /// Whether the other copies could elect and commit without the active.
    pub(super) fn can_do_without(&self, active: NodeId) -> bool {
        let Reconciler { view, partition, .. } = *self;
        let is_well = |copy| {
            copy != active
                && partition.assignment.counts(copy)
                && view.is_loaded(copy)
                && !view.is_slow(copy)
        };
        let could_lead = |&copy: &NodeId| {
            is_well(copy) && partition.has_majority(|to| is_well(to) && view.are_linked(copy, to))
        };
        partition.all_copies().iter().any(could_lead)
    }

    /// A handover leaves no write in doubt, and needs no sync on the active, so it is tried first,
    /// unless the active is unlikely to be running. Clients are waiting, so it is not throttled.
    pub(super) fn evict(&mut self, active: NodeId, in_step: &[NodeId]) -> Decision {
        let Reconciler { view, partition, .. } = *self;
        let evicting_since = *self.timers.evicting_since.get_or_insert(view.now);
        let stalls = view.map.slowness(active).is_some_and(|it| it.cause == SlowCause::Process);
        if stalls || view.now - evicting_since >= view.settings.handover_timeout {
            return self.replace_active();
        }
        let successor = self.successor_among(&partition.all_copies(), in_step);
        successor.map_or(Decision::Requeue, |to| Decision::Urgent(Step::HandOver(Some(to))))
    }

    /// An ordinary handover, if the active should not have the partition and another copy may.
    pub(super) fn step_down(&self, active: NodeId, in_step: &[NodeId]) -> Option<Decision> {
        let Reconciler { view, partition, .. } = *self;
        // The joint phase chooses its own actives, and is short.
        if view.takes_actives(active) || partition.is_joint() {
            return None;
        }
        let mut candidates = partition.destination().copies;
        candidates
            .retain(|&mut copy| partition.assignment.counts(copy) && view.takes_actives(copy));
        let decision = self.hand_over_within(&candidates, in_step);
        (!matches!(decision, Decision::Idle)).then_some(decision)
    }
}
