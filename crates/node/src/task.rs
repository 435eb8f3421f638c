//! The work that is done on a table, and what it hands back to the data thread.

use std::cell::RefCell;
use std::ops::Range;

use braidstream_replication::{Millis, PartitionId, Seqno, State};
use braidstream_seats::commands::{Executor, program_keys};
use braidstream_seats::port::Request;
use braidstream_seats::table::{Prefetcher, Scratch, Table, UnixMillis, decode_change};

/// Keys that one task may expire.
const EXPIRY_BUDGET: usize = 256;

/// Each comes with some bytes: the change to apply, the program to run, or none.
#[derive(Clone, Copy)]
pub(crate) enum Task {
    Apply(Seqno),
    /// Runs a program on the committed state and the pending prepares, and stages its effects.
    Evaluate {
        request: Request,
        arrived_at: Millis,
        tip: Tip,
    },
    /// Runs a program on the committed state alone.
    ReadStale {
        request: Request,
        arrived_at: Millis,
        now: UnixMillis,
    },
    /// Stages the deletion of overdue keys (W7).
    Expire(Tip),
    DiscardPending,
    PurgeTombstones {
        up_to: Seqno,
        spares_newer: bool,
    },
    DropMark,
}

/// The end of an active's log, and the time, when a task was queued.
#[derive(Clone, Copy)]
pub(crate) struct Tip {
    pub seqno: Seqno,
    pub now: UnixMillis,
}

/// What a task's conditions are, apart from its table.
#[derive(Clone, Copy, Default)]
pub(crate) struct Pressure {
    pub is_memory_full: bool,
    /// So many reply bytes are in hand that no further request is run.
    pub is_reply_room_full: bool,
    /// Slow requests have had their share of the worker, so further ones go back unevaluated.
    pub is_handing_back: bool,
}

#[derive(Clone, Copy)]
pub(crate) enum Done {
    Evaluated { request: Request, arrived_at: Millis },
    ReadStale(Request),
    Refused(Request),
    // Its program is in place of a reply.
    HandedBack { request: Request, arrived_at: Millis },
    Expired { keys: u64, more: bool },
}

/// A finished task. If it has a change, that is staged at `seqno`, and must be proposed there.
pub(crate) struct Finished {
    pub partition: PartitionId,
    pub done: Done,
    pub seqno: Seqno,
    pub reply: Range<usize>,
    pub change: Range<usize>,
}

/// Finished tasks in order, with the buffer that their ranges refer to.
#[derive(Default)]
pub(crate) struct Results {
    pub finished: Vec<Finished>,
    pub bytes: Vec<u8>,
    /// What the worker has spent on scripts and hashes, in script steps.
    pub steps: usize,
}

/// A table with what its tasks have to remember.
pub(crate) struct Desk {
    pub partition: PartitionId,
    pub table: Table,
    /// The last change staged. It is ahead of a task's [`Tip`] until the data thread proposes it.
    pub staged: Seqno,
}

thread_local! {
    /// A Lua state cannot move between threads, and holds only a cache.
    static TOOLS: RefCell<(Executor, Scratch)> = RefCell::default();
}

impl Task {
    pub fn is_request(self) -> bool {
        matches!(self, Self::Evaluate { .. } | Self::ReadStale { .. })
    }

    #[inline]
    pub fn name_keys<'a>(self, table: &'a Table, bytes: &[u8], prefetcher: &mut Prefetcher<'a>) {
        match self {
            Self::Apply(_) => prefetcher.add_change(table, bytes),
            Self::Evaluate { .. } => program_keys(bytes).for_each(|key| prefetcher.add(table, key)),
            _ => {}
        }
    }

    #[inline]
    pub fn run(self, desk: &mut Desk, bytes: &[u8], pressure: Pressure, results: &mut Results) {
        match self {
            Self::Apply(seqno) => desk.table.apply(seqno, bytes),
            Self::Evaluate { request, arrived_at, .. }
            | Self::ReadStale { request, arrived_at, .. }
                if pressure.is_handing_back =>
            {
                let start = results.bytes.len();
                results.bytes.extend_from_slice(bytes);
                desk.finish(Done::HandedBack { request, arrived_at }, start, None, results);
            }
            Self::Evaluate { request, .. } | Self::ReadStale { request, .. }
                if pressure.is_reply_room_full =>
            {
                desk.finish(Done::Refused(request), results.bytes.len(), None, results);
            }
            Self::Evaluate { request, arrived_at, tip } => TOOLS.with_borrow_mut(|tools| {
                let ((executor, scratch), start) = (tools, results.bytes.len());
                let mut txn = desk.table.begin(tip.now, scratch);
                executor.set_memory_full(pressure.is_memory_full);
                results.steps +=
                    executor.execute(bytes, &mut txn, request.protocol, &mut results.bytes);
                let change = txn.finish().expect("the executor undoes a change that is too large");
                let done = Done::Evaluated { request, arrived_at };
                desk.finish(done, start, Some((tip, change)), results);
            }),
            Self::ReadStale { request, now, .. } => TOOLS.with_borrow_mut(|(executor, scratch)| {
                let (mut txn, start) = (desk.table.begin_stale(now, scratch), results.bytes.len());
                results.steps +=
                    executor.execute(bytes, &mut txn, request.protocol, &mut results.bytes);
                desk.finish(Done::ReadStale(request), start, None, results);
            }),
            Self::Expire(tip) => TOOLS.with_borrow_mut(|(_, scratch)| {
                let (expired, mut keys) =
                    (desk.table.expire_due(tip.now, EXPIRY_BUDGET, scratch), 0);
                if !expired.change.is_empty() {
                    decode_change(expired.change, |_| keys += 1).expect("just encoded");
                }
                let done = Done::Expired { keys, more: expired.more };
                desk.finish(done, results.bytes.len(), Some((tip, expired.change)), results);
            }),
            Self::DiscardPending => {
                desk.table.discard_pending();
                desk.staged = 0;
            }
            Self::PurgeTombstones { up_to, spares_newer } => {
                desk.table.spare_tombstones(spares_newer);
                desk.table.purge_tombstones(up_to);
            }
            Self::DropMark => drop(desk.table.take_mark()),
        }
    }
}

impl Desk {
    /// Records a result whose reply is in `results` from `reply_start` on, and stages its change.
    #[inline]
    fn finish(
        &mut self,
        done: Done,
        reply_start: usize,
        change: Option<(Tip, &[u8])>,
        results: &mut Results,
    ) {
        let reply = reply_start..results.bytes.len();
        if let Some((tip, change)) = change.filter(|(_, change)| !change.is_empty()) {
            self.staged = self.staged.max(tip.seqno) + 1;
            self.table.stage(self.staged, change);
            results.bytes.extend_from_slice(change);
        }
        let (partition, seqno, change) =
            (self.partition, self.staged, reply.end..results.bytes.len());
        results.finished.push(Finished { partition, done, seqno, reply, change });
    }
}
