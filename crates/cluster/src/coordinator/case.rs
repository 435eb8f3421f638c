//! One partition under consideration, and what may be decided about it.

use braidstream_replication::{Epoch, Millis, PartitionId};

use super::view::View;
use crate::{Partition, Step};

pub(super) enum Decision {
    /// Nothing, until a report, a node or the map changes.
    Rest,
    /// Nothing yet, but time alone may change that.
    Revisit,
    /// A step that clients are waiting for.
    Now(Step),
    /// A step that can wait for the next wave, and for room in it.
    InWave(Step),
}

/// What the coordinator remembers about a partition.
#[derive(Clone, Default)]
pub(super) struct Timers {
    /// The step that was proposed and has not been seen in the map yet.
    pub proposal: Option<(Millis, Step)>,
    pub decisive_since: Option<Millis>,
    pub cut_off_since: Option<Millis>,
    /// When a cut-off active was last replaced, and in which epoch it had been the active.
    pub last_replacement: Option<(Millis, Epoch)>,
    pub last_handover: Option<Millis>,
    /// Handovers that were withdrawn in this epoch.
    pub failed_handovers: u32,
}

impl Timers {
    pub fn follow(&mut self, before: Option<&Partition>, after: &Partition, now: Millis) {
        self.proposal = None;
        let same_epoch = before.filter(|entry| entry.assignment.epoch == after.assignment.epoch);
        if same_epoch.is_none() {
            self.decisive_since = None;
            self.cut_off_since = None;
            self.failed_handovers = 0;
        }
        let handover_before = same_epoch.and_then(|entry| entry.assignment.handover_to);
        match (handover_before, after.assignment.handover_to) {
            (None, Some(_)) => self.last_handover = Some(now),
            (Some(_), None) => self.failed_handovers += 1,
            _ => {}
        }
    }
}

pub(super) struct Case<'a> {
    pub view: &'a View,
    pub id: PartitionId,
    pub partition: &'a Partition,
    pub timers: &'a mut Timers,
}

impl Case<'_> {
    pub fn decide(&mut self) -> Decision {
        if let Some((proposed_at, _)) = self.timers.proposal
            && self.view.now - proposed_at < self.view.settings.proposal_timeout
        {
            return Decision::Revisit;
        }
        self.timers.proposal = None;
        match self.partition.active() {
            None => self.decide_election(),
            Some(active) => self.decide_upkeep(active),
        }
    }
}
