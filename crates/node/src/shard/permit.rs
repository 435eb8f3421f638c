//! Whether a flow's first request may run now. Batches and jobs both ask here.

use super::Shard;
use super::flows::FlowId;
use crate::admission::{Verdict, Wait};
use crate::messages::weight;
use crate::time::Round;
use crate::{Request, Table};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Permit {
    Run {
        is_stale_read: bool,
    },
    /// Most members must answer this round first (rule T2).
    AfterRound(Round),
    /// If a short write has no room, nor will the rest of its connection's. So they all wait where they
    /// are. Setting each aside would take the time that the node needs to make room.
    AfterBudget(Wait),
    /// It must be refused, or wait while its connection's other requests go on.
    Denied,
}

/// A request with no key is run as a stale read, but may ask for the time.
#[inline]
pub(super) fn needs_round(request: Request, is_stale_read: bool) -> bool {
    !is_stale_read || request.is_keyless
}

impl<T: Table> Shard<T> {
    /// The flow must have a request. Only a job can go on from an earlier try, or pass a script that
    /// keeps its time, so that is checked there.
    #[inline(always)]
    pub(super) fn permit(&self, id: FlowId) -> Permit {
        let (flow, now) = (&self.flows[id], self.millis());
        let first = &flow.requests[0];
        let (request, body) = first.batch.get(first.index);
        let slot = &self.slots[self.slot_of(request.partition)];
        let Verdict::Run { is_stale_read } =
            slot.judge(request, self.pressure, &self.settings, now)
        else {
            return Permit::Denied;
        };
        let is_to_be_refused = now
            >= Wait::Turn.deadline(first.batch.arrived_at, self.settings.hold_limit)
            || self.breaks.refusal_of(request).is_some()
            || self.would_commit_late(flow);
        let round = slot.round_for(&first.batch);
        let lacks_budget = |bytes| {
            let conditions = slot.conditions(self.pressure, now);
            !self.budgets.writes.has_room(flow.client, bytes, conditions)
        };
        let is_short_write = flow.aside.is_none() && request.may_write && T::is_cheap(body);
        if is_to_be_refused {
            Permit::Denied
        } else if needs_round(request, is_stale_read) && round > self.time.answered() {
            Permit::AfterRound(round)
        } else if is_short_write && lacks_budget(weight(body.len())) {
            Permit::AfterBudget(Wait::WriteBudget(weight(body.len())))
        } else if self.flows.is_behind_others(id, request.partition) || first.awaits_lookup() {
            Permit::Denied
        } else {
            Permit::Run { is_stale_read }
        }
    }
}
