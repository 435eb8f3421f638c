//! Decides what becomes of each request: checked and counted, sent again, or given up.

use braidstream_seats::resp::Value;

use crate::calendar::Calendar;
use crate::client::{NodeIndex, SlotMap};
use crate::figures::{Fault, Figures, GIVE_UP_AFTER};
use crate::gaps::Gaps;
use crate::late::LateWrites;
use crate::report::Checks;
use crate::workload::{Effect, Loss, Times, Workload};

pub(crate) const GIVE_UP_US: u64 = GIVE_UP_AFTER.as_micros() as u64;
/// A request rests for this part of its age before a retry. That keeps a long outage from
/// becoming a flood of retries, and overstates its length by no more than the same part.
const RETRY_AFTER_PART_OF_AGE: u64 = 16;
/// More redirects than this mean that nodes disagree, and need time more than another try.
const PROMPT_REDIRECTS: u8 = 3;

#[derive(Clone, Copy)]
pub(crate) struct Request<Op> {
    pub op: Op,
    /// When it should have been sent. Its wait counts from here.
    pub due_us: u64,
    /// When it was last sent.
    pub sent_us: u64,
    pub slot: u16,
    /// The node that served its slot when it was due.
    home: NodeIndex,
    redirects: u8,
    /// Whether it is part of the offered rate.
    counts: bool,
}

/// The longest wait of a write, among those that were due for one node.
#[derive(Clone, Copy, Default)]
pub(crate) struct LongestWait {
    pub wait_us: u64,
    pub due_us: u64,
}

/// One thread's workload, and the account of its requests. The plan's `max_backlog` bounds `open`,
/// and with it every queue of requests.
pub(crate) struct Ledger<'a, W: Workload> {
    pub workload: W,
    pub figures: Figures,
    pub checks: Checks,
    pub late: LateWrites,
    pub longest_waits: Vec<LongestWait>,
    /// Requests that have begun and not ended.
    pub open: usize,
    /// Requests to hand to the node that serves their slot.
    pub to_route: Vec<Request<W::Op>>,
    /// While set, nothing is given up: a read that times out starts again.
    pub reading_back: bool,
    gaps: Gaps,
    to_retry: Calendar<Request<W::Op>>,
    map: &'a SlotMap,
}

impl<'a, W: Workload> Ledger<'a, W> {
    pub fn new(workload: W, map: &'a SlotMap) -> Self {
        Self {
            workload,
            figures: Figures::default(),
            checks: Checks::default(),
            late: LateWrites::default(),
            longest_waits: Vec::new(),
            open: 0,
            to_route: Vec::new(),
            reading_back: false,
            gaps: Gaps::new(),
            to_retry: Calendar::new(),
            map,
        }
    }

    pub fn begin(&mut self, op: W::Op, due_us: u64, counts: bool) {
        let slot = self.workload.slot(&op);
        let home = self.map.owner(slot);
        self.open += 1;
        if !W::is_read(&op) {
            self.gaps.begin(slot, due_us);
        }
        if counts {
            self.late.offered(due_us);
        }
        let sent_us = due_us;
        self.to_route.push(Request { op, due_us, sent_us, slot, home, redirects: 0, counts });
    }

    /// Counts an arrival for which there was no room.
    pub fn shed(&mut self, due_us: u64) {
        self.late.offered(due_us);
        self.figures.count_fault(Fault::Shed, 1);
        self.figures.unanswered += 1;
    }

    pub fn release_retries(&mut self, now_us: u64) {
        while let Some(request) = self.to_retry.pop_due(millis(now_us)) {
            self.to_route.push(request);
        }
    }

    pub fn answered<B: AsRef<[u8]>>(
        &mut self,
        request: Request<W::Op>,
        reply: &Value<B>,
        now_us: u64,
    ) {
        self.end(&request, true, now_us);
        if request.counts {
            self.late.answered(request.due_us, now_us);
        }
        self.figures.histogram.record(now_us.saturating_sub(request.due_us));
        let times = Times { sent_ms: millis(request.sent_us), answered_ms: millis(now_us) };
        match self.workload.check(request.op, reply, times) {
            Ok(Effect::Wrote) => self.figures.writes += 1,
            Ok(Effect::Refused) => self.figures.refusals += 1,
            Ok(Effect::Read { keys }) if self.reading_back => self.checks.keys_read_back += keys,
            Ok(Effect::Read { .. }) => self.figures.reads += 1,
            Err(description) => self.checks.record_wrong(description),
        }
    }

    /// Handles an error reply from node `from`.
    pub fn refused(&mut self, request: Request<W::Op>, error: &[u8], from: NodeIndex, now_us: u64) {
        let error = String::from_utf8_lossy(error);
        let fault = match error.split(' ').next().unwrap_or("") {
            "MOVED" => {
                if self.map.follow(request.slot, error.as_bytes(), from).is_ok() {
                    return self.redirect(request, now_us);
                }
                Fault::TryAgain
            }
            "TRYAGAIN" | "UNAVAILABLE" | "ASK" | "EXECABORT" | "READONLY" | "MASTERDOWN"
            | "NOREPLICAS" => Fault::TryAgain,
            "LOADING" => Fault::Loading,
            "CLUSTERDOWN" => Fault::ClusterDown,
            "OOM" => return self.failed(request, Fault::OutOfMemory, Loss::NotApplied, now_us),
            "AMBIGUOUS" => return self.failed(request, Fault::Ambiguous, Loss::Unknown, now_us),
            _ => {
                self.checks
                    .record_wrong(format!("{} answered {error:?}", self.map.nodes.name(from)));
                return self.give_up(request, Fault::Unexpected, Loss::Unknown, now_us);
            }
        };
        self.figures.count_fault(fault, 1);
        self.map.doubt();
        self.retry_later(request, now_us);
    }

    /// Handles a request that has no answer. Few writes are safe to send again.
    pub fn failed(&mut self, mut request: Request<W::Op>, fault: Fault, loss: Loss, now_us: u64) {
        if self.reading_back || W::is_repeatable_write(&request.op) {
            request.due_us = now_us;
        } else if fault == Fault::Timeout || !W::is_read(&request.op) {
            return self.give_up(request, fault, loss, now_us);
        }
        self.figures.count_fault(fault, 1);
        self.retry_later(request, now_us);
    }

    fn redirect(&mut self, mut request: Request<W::Op>, now_us: u64) {
        self.figures.redirects += 1;
        if request.redirects < PROMPT_REDIRECTS {
            request.redirects += 1;
            self.to_route.push(request);
        } else {
            self.retry_later(request, now_us);
        }
    }

    fn retry_later(&mut self, request: Request<W::Op>, now_us: u64) {
        if now_us >= request.due_us + GIVE_UP_US {
            self.failed(request, Fault::Timeout, Loss::NotApplied, now_us);
        } else {
            let rest_us = now_us.saturating_sub(request.due_us) / RETRY_AFTER_PART_OF_AGE;
            self.to_retry.add(millis(now_us + rest_us) + 1, request);
        }
    }

    fn give_up(&mut self, request: Request<W::Op>, fault: Fault, loss: Loss, now_us: u64) {
        self.end(&request, false, now_us);
        self.figures.count_fault(fault, 1);
        self.figures.unanswered += 1;
        self.workload.lost(request.op, loss);
    }

    fn end(&mut self, request: &Request<W::Op>, is_answered: bool, now_us: u64) {
        self.open -= 1;
        if !W::is_read(&request.op) {
            let gap_ms = self.gaps.end(request.slot, is_answered, now_us) as f64 / 1e3;
            self.figures.longest_gap_ms = self.figures.longest_gap_ms.max(gap_ms);
        }
        let home = usize::from(request.home);
        if self.longest_waits.len() <= home {
            self.longest_waits.resize(home + 1, LongestWait::default());
        }
        let wait_us = now_us.saturating_sub(request.due_us);
        if wait_us > self.longest_waits[home].wait_us && !W::is_read(&request.op) {
            self.longest_waits[home] = LongestWait { wait_us, due_us: request.due_us };
        }
    }
}

pub(crate) fn millis(time_us: u64) -> u32 {
    (time_us / 1_000) as u32
}
