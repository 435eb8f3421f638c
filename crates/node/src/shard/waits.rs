//! Holds each waiting request to its [deadline](Wait::deadline), and refuses it then.

use braidstream_replication::Millis;

use super::Shard;
use super::flows::{Flow, FlowId};
use super::slot::is_reading;
use crate::admission::{Verdict, Wait};
use crate::messages::Queued;
use crate::time::Round;
use crate::{Refusal, Request, Table};

/// How often waiting requests are checked for being overdue, or for being able to go on.
const SWEEP_INTERVAL: Millis = 10;
/// That is a millisecond longer for each this many flows, so it takes a small part of the time...
const FLOWS_PER_MILLI: usize = 500;
/// ...but never so long that a refusal is late.
const MAX_SWEEP_INTERVAL: Millis = 100;

/// Why a request leaves without having run.
enum Dismissal {
    Overdue(Wait),
    /// It is sent elsewhere, or shares the refusal of an earlier one.
    With(Refusal),
}

impl<T: Table> Shard<T> {
    /// Every refusal of the shard passes here, so that it stops the rest of its chain (rule W9).
    pub(super) fn refuse(&mut self, request: Request, refusal: Refusal) {
        self.breaks.note_refusal(request, refusal, self.millis());
        self.replies.push(request, Err(refusal));
    }

    pub(super) fn give_up(&mut self, request: Request, wait: Wait) {
        self.usage.refusals.count(wait);
        self.refuse(request, wait.refusal());
    }

    /// What a request that has just arrived must do. `None` if it has been refused.
    #[inline(always)]
    pub(super) fn admit(&mut self, queued: &Queued) -> Option<Verdict> {
        match self.judge(queued.request(), queued.batch.arrived_at, queued.batch.round) {
            Ok(verdict) => return Some(verdict),
            Err(Dismissal::Overdue(Wait::Turn)) => self.give_up(queued.request(), Wait::Port),
            Err(Dismissal::Overdue(wait)) => self.give_up(queued.request(), wait),
            Err(Dismissal::With(refusal)) => self.refuse(queued.request(), refusal),
        }
        None
    }

    /// Refuses a flow's first requests for as long as it must, and returns what the next one does.
    #[inline(always)]
    pub(super) fn judge_first(&mut self, id: FlowId) -> Option<Verdict> {
        if self.awaits_commits(&self.flows[id]) {
            self.flows[id].held_back_at = Some(self.millis());
        }
        loop {
            let first = self.flows[id].requests.front()?;
            let request = first.request();
            match self.judge(request, first.batch.arrived_at, first.batch.round) {
                Ok(Verdict::Run { .. }) if self.would_commit_late(&self.flows[id]) => {
                    self.give_up(request, self.own_wait(id).unwrap_or(Wait::Backlog));
                }
                Ok(verdict) => return Some(verdict),
                Err(Dismissal::Overdue(wait)) if wait.refusal() == Refusal::Overloaded => {
                    self.give_up(request, self.own_wait(id).unwrap_or(wait));
                }
                Err(Dismissal::Overdue(wait)) => self.give_up(request, wait),
                Err(Dismissal::With(refusal)) => self.refuse(request, refusal),
            }
            let flow = &mut self.flows[id];
            flow.requests.pop_front();
            flow.awaits = None;
            if let Some(pins) = flow.pins.take() {
                self.spare_for_resend(request.partition, pins);
            }
        }
    }

    #[inline(always)]
    fn judge(
        &mut self,
        request: Request,
        arrived_at: Millis,
        round: Round,
    ) -> Result<Verdict, Dismissal> {
        let (slot, now) = (&self.slots[self.slot_of(request.partition)], self.millis());
        let verdict = slot.judge(request, self.pressure, &self.settings, now);
        let inherited = self.breaks.refusal_of(request).map(Dismissal::With);
        let wait = match verdict {
            Verdict::Run { .. } => Wait::Turn,
            // The rest of a chain follows its first request, even if that went to another node.
            Verdict::Wait(Wait::Redirection(_)) if let Some(inherited) = inherited => {
                return Err(inherited);
            }
            Verdict::Wait(Wait::Redirection(active))
                if slot.gate.is_beyond_cut || self.targets.confirm(active, round) =>
            {
                return Err(Dismissal::With(Refusal::Moved(active)));
            }
            Verdict::Wait(wait) => wait,
        };
        if now >= wait.deadline(arrived_at, self.settings.hold_limit) {
            return Err(Dismissal::Overdue(wait));
        }
        inherited.map_or(Ok(verdict), Err)
    }

    /// What the flow's first request waits for, whatever state its partition is in.
    fn own_wait(&self, id: FlowId) -> Option<Wait> {
        let Flow { requests, awaits, .. } = &self.flows[id];
        let first = requests.front()?;
        let is_unanswered =
            first.batch.round > self.time.answered() && !first.request().allows_stale;
        let lookup = first.awaits_lookup().then_some(Wait::Blocks);
        awaits.or(is_unanswered.then_some(Wait::Majority)).or(lookup)
    }

    #[inline]
    fn awaits_commits(&self, flow: &Flow) -> bool {
        let is_full = |it| self.slots[self.slot_of(it)].charge >= self.settings.table_backlog_bytes;
        matches!(flow.awaits, Some(Wait::WriteBudget(_))) || flow.aside.is_some_and(is_full)
    }

    #[inline]
    pub(super) fn would_commit_late(&self, flow: &Flow) -> bool {
        let (Some(held_back_at), Some(first)) = (flow.held_back_at, flow.requests.front()) else {
            return false;
        };
        let ((request, body), arrived_at) = (first.batch.get(first.index), first.batch.arrived_at);
        let bytes = self.slots[self.slot_of(request.partition)].charge + body.len() as u64;
        let is_small = bytes <= self.settings.replication.small_write_bytes() as u64;
        request.may_write
            && arrived_at <= held_back_at
            && self.millis() >= arrived_at + self.commit_time.patience(is_small, self.millis())
    }

    #[inline]
    pub(super) fn has_what_it_awaits(&mut self, id: FlowId) -> bool {
        let flow = &self.flows[id];
        match flow.awaits {
            None => true,
            Some(Wait::Blocks) => !is_reading(&flow.pins),
            Some(Wait::ReplyMemory(bytes)) => {
                let ticket = flow.requests[0].request().ticket;
                self.budgets.replies.has_room(ticket, bytes, self.lanes.is_latest(ticket))
            }
            Some(Wait::EarlierReplies) => {
                !self.budgets.replies.is_backed_up(flow.requests[0].request().ticket)
            }
            Some(Wait::WriteBudget(bytes)) => {
                let first = &flow.requests[0];
                let slot = &self.slots[self.slot_of(first.request().partition)];
                let mut conditions = slot.conditions(self.pressure, self.millis());
                conditions.has_had_turn =
                    first.earlier_time.as_ref().is_some_and(|it| it.time.has_told_clock());
                let has_room = self.budgets.writes.has_room(flow.client, bytes, conditions);
                // Another shard may make the room, and tells nobody.
                self.sweep_soon();
                has_room
            }
            Some(Wait::Clocks(version) | Wait::Users(version)) => {
                self.sweep_soon();
                version != self.time.version()
            }
            Some(wait) => unreachable!("no result is dropped for {wait:?}"),
        }
    }

    /// Has the blocked flows tried again as soon as that is cheap.
    pub(super) fn sweep_soon(&mut self) {
        self.sweep_due = self.sweep_due.min(self.swept_at + 1 + self.sweep_cost());
    }

    fn sweep_cost(&self) -> Millis {
        (self.flows.ids().len() / FLOWS_PER_MILLI) as Millis
    }

    /// A request is answered on time, even if its turn does not come or its job does not end.
    pub(super) fn sweep(&mut self) {
        self.swept_at = self.millis();
        self.sweep_due = self.swept_at + MAX_SWEEP_INTERVAL.min(SWEEP_INTERVAL + self.sweep_cost());
        for job in 0..self.running.len() {
            let is_overdue =
                |it: &mut (_, Millis)| self.swept_at >= it.1 + self.settings.hold_limit;
            if let Some((request, _)) = self.running[job].unanswered.take_if(is_overdue) {
                let refusal =
                    if request.may_write { Refusal::Ambiguous } else { Refusal::Overloaded };
                self.refuse(request, refusal);
            }
        }
        self.drop_old_spared_pins();
        let mut has_refused = false;
        for id in self.flows.ids() {
            let waiting @ 1.. = self.flows[id].requests.len() else { continue };
            self.judge_first(id);
            has_refused |= self.flows[id].requests.len() < waiting;
        }
        // What followed a refused request may need no round, and the round may never be answered.
        if has_refused {
            self.release_through(Round::MAX);
            self.flows.release_emptied_newcomers();
        }
        self.flows.unblock_all(|client| self.lanes.lane_of(client));
    }
}
