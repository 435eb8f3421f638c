//! Decides the next step for one partition.

use braidstream_replication::{Epoch, Millis, PartitionId};

use super::view::View;
use crate::{Partition, Phase, Step};

pub(super) enum Decision {
    /// Nothing, until a report, a node or the map changes.
    Idle,
    /// Nothing yet, but time alone may change that.
    Requeue,
    /// A step that clients are waiting for.
    Urgent(Step),
    /// A step that can wait for the next batch, and for the throttle.
    Batched(Step),
}

/// What the controller remembers about a partition.
#[derive(Clone, Default)]
pub(super) struct Timers {
    /// The step that was proposed and has not been seen in the map yet.
    pub proposal: Option<(Millis, Step)>,
    pub decisive_since: Option<Millis>,
    pub cut_off_since: Option<Millis>,
    pub evicting_since: Option<Millis>,
    /// When a cut-off or slow active was last replaced, and in which epoch it had been the active.
    pub last_replacement: Option<(Millis, Epoch)>,
    pub last_handover: Option<Millis>,
    /// The handover's withdrawal has been proposed. An election that followed it would find the
    /// active taking writes again, and elect it once more.
    pub is_withdrawing: bool,
}

impl Timers {
    pub fn follow(&mut self, before: Option<&Partition>, after: &Partition, now: Millis) {
        self.proposal = None;
        let same_epoch = before.filter(|entry| entry.assignment.epoch == after.assignment.epoch);
        if same_epoch.is_none() {
            self.decisive_since = None;
            self.cut_off_since = None;
            self.evicting_since = None;
        }
        let handover_before = same_epoch.and_then(|entry| entry.assignment.handover_to);
        if handover_before.is_none() && after.assignment.handover_to.is_some() {
            (self.last_handover, self.is_withdrawing) = (Some(now), false);
        }
    }
}

pub(super) struct Reconciler<'a> {
    pub view: &'a View,
    pub id: PartitionId,
    pub partition: &'a Partition,
    pub timers: &'a mut Timers,
}

impl Reconciler<'_> {
    pub fn decide(&mut self) -> Decision {
        if let Some((proposed_at, _)) = self.timers.proposal
            && self.view.now - proposed_at < self.view.settings.proposal_timeout
        {
            return Decision::Requeue;
        }
        self.timers.proposal = None;
        match self.partition.phase() {
            Phase::Electing | Phase::Stopped => self.decide_election(),
            Phase::HandingOver { active, successor } => self.follow_handover(active, successor),
            Phase::New { active } | Phase::Serving { active } => self.decide_with_active(active),
        }
    }
}
