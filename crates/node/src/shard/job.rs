//! One piece of work on one table. A job owns its table while it runs, so the shard can serve its other
//! tables meanwhile.

#[cfg(test)]
mod tests;

use std::cell::Cell;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use braidstream_replication::{PartitionId, Seqno};
use smallvec::SmallVec;

use super::tables::{Effect, Tables};
use crate::admission::{Conditions, Permit};
use crate::messages::{EarlierTime, Queued, Task, Tenure, weight};
use crate::panics::{Panicked, contain};
use crate::reads::{Lack, Pins, Progress};
use crate::{
    Budgets, Call, Decline, Eviction, Moment, Refusal, Reply, Request, Settings, Spools, Table,
    UnixMillis,
};

/// A reply buffer that a large reply grew past this is given back.
const KEPT_BYTES: usize = 64 << 10;

/// What a thread needs to run jobs.
pub struct Workspace<T: Table> {
    application: T::Workspace,
    /// A panic may have left `application` in any state.
    has_panicked: bool,
    reply: Vec<u8>,
    mark: Vec<u8>,
    budgets: Budgets,
    large_reply_bytes: usize,
    spools: Spools,
}

impl<T: Table> Workspace<T> {
    pub fn new(budgets: Budgets, spools: Spools, settings: &Settings) -> Self {
        let (application, reply, mark) = Default::default();
        let large_reply_bytes = settings.large_reply_bytes;
        Self { application, has_panicked: false, reply, mark, budgets, large_reply_bytes, spools }
    }

    /// Call it before the thread sleeps, which may be for long.
    pub fn shrink(&mut self) {
        self.has_panicked =
            self.has_panicked || contain(|| T::shrink(&mut self.application)).is_err();
        self.recover();
        self.reply.clear();
        self.reply.shrink_to(KEPT_BYTES);
    }

    #[inline]
    fn recover(&mut self) {
        if std::mem::take(&mut self.has_panicked) {
            let old = std::mem::take(&mut self.application);
            _ = contain(|| drop(old));
        }
    }
}

/// From [`Shard::next_job`](crate::Shard::next_job). It may take any time.
#[must_use]
pub struct Job<T: Table> {
    pub(super) partition: PartitionId,
    pub(super) tables: Box<Tables<T>>,
    pub(super) work: Work<T>,
    /// The tenure and the seqno for a change, if the partition is open.
    pub(super) position: Option<(Tenure, Seqno)>,
    pub(super) time: Moment,
    pub(super) conditions: Conditions,
    /// The blocks that its earlier attempts needed.
    pub(super) pins: Option<Pins>,
}

pub(super) enum Work<T: Table> {
    Request { queued: Queued, is_stale_read: bool, is_latest: bool },
    Expire,
    Compact,
    Evict(Eviction),
    Task(TaskWithBytes<T>),
}

pub(super) struct TaskWithBytes<T: Table> {
    pub task: Task<T>,
    pub buffer: Arc<Vec<u8>>,
    pub bytes: Range<usize>,
}

/// For [`Shard::finish`](crate::Shard::finish).
#[must_use]
pub struct Finished<'w, T: Table> {
    pub(super) partition: PartitionId,
    pub(super) tables: Box<Tables<T>>,
    pub(super) position: Option<(Tenure, Seqno)>,
    /// Staged at `position`, unless it is empty.
    pub(super) change: &'w [u8],
    pub(super) latest_time: UnixMillis,
    pub(super) outcome: io::Result<Outcome<T>>,
}

/// A request whose result is kept.
pub(super) struct Evaluated {
    pub queued: Queued,
    pub reply: Reply,
    pub is_stale_read: bool,
    pub tells_time: bool,
    pub permit: Permit,
}

pub(super) enum Outcome<T: Table> {
    Evaluated(Evaluated),
    /// Its change only clears the way for its next evaluation.
    NotYet(Queued),
    /// Nothing was staged.
    InDoubt {
        queued: Queued,
        shortfall: u64,
        is_of_users: bool,
    },
    /// Nor here.
    NoRoomForReply {
        queued: Queued,
        bytes: usize,
    },
    /// Nor here. Whatever it picked by the clock, it begins anew once its client has read more.
    BehindReplies(Queued),
    /// Nor here.
    NoRoomForChange {
        queued: Queued,
        bytes: u64,
    },
    /// Nor here.
    LacksBlocks(Box<(Work<T>, Option<Pins>, Lack)>),
    /// Nor here. The copy has failed, so the request is judged again.
    BadBlock(Queued),
    /// Nor here, and it is not tried again.
    Refused(Request, Refusal),
    Expired {
        keys: u64,
        more: bool,
    },
    Compacted {
        more: bool,
    },
    Evicted {
        eviction: Eviction,
        more: bool,
    },
    TaskDone {
        weight: u64,
        effect: Effect,
    },
}

impl<T: Table> Job<T> {
    pub fn partition(&self) -> PartitionId {
        self.partition
    }

    /// The request that it evaluates, if it does.
    pub fn request(&self) -> Option<Request> {
        match &self.work {
            Work::Request { queued, .. } => Some(queued.request()),
            _ => None,
        }
    }

    #[inline(always)]
    pub fn run(self, workspace: &mut Workspace<T>) -> Finished<'_, T> {
        let Self { partition, mut tables, mut work, position, mut time, conditions, pins } = self;
        workspace.recover();
        let tenure = position.map(|(tenure, _)| tenure);
        let is_stale_read = matches!(work, Work::Request { is_stale_read: true, .. });
        if let Work::Request { queued, .. } = &mut work
            && let Some(earlier) = queued.earlier_time.take().filter(|it| it.tenure == tenure)
        {
            time = time.repeating(earlier.time);
        }
        let refusal = pins.as_ref().and_then(|pins| match pins.progress() {
            Progress::Reading | Progress::Ready => None,
            Progress::NoRoom => Some(Refusal::Overloaded),
            Progress::TooMany => Some(Refusal::ReadsTooMuch),
        });
        let can_pin = refusal.is_none();
        let mut pins = pins;
        let mut postpone = |work, lack: Box<Lack>| {
            Ok((Outcome::LacksBlocks(Box::new((work, pins.take(), *lack))), &[][..]))
        };
        let done = match work {
            Work::Request { queued, .. } if let Some(refusal) = refusal => {
                Ok((Outcome::Refused(queued.request(), refusal), &[][..]))
            }
            Work::Request { queued, is_stale_read, is_latest } => {
                let circumstances = (&time, is_stale_read, is_latest, conditions);
                evaluate(&mut tables, queued, circumstances, workspace, postpone)
            }
            Work::Expire => {
                let (now, application) = (time.passed(), &mut workspace.application);
                let (expired, lack) = tables.attempt(can_pin, move |it| {
                    it.unless_failed(move |it| it.current.expire(now, application))
                });
                workspace.has_panicked = expired.is_none();
                let expired = expired.unwrap_or_default();
                let outcome = Outcome::Expired { keys: expired.keys, more: expired.more };
                match lack {
                    Some(lack) => postpone(Work::Expire, lack),
                    None if tables.end_reads() => Ok((outcome.without_its_change(), &[][..])),
                    None => Ok((outcome, expired.change)),
                }
            }
            Work::Evict(eviction) => {
                let more = tables.unless_failed(|it| it.current.evict(eviction, time.passed()));
                Ok((Outcome::Evicted { eviction, more: more.unwrap_or(false) }, &[][..]))
            }
            Work::Compact => {
                let more =
                    tables.unless_failed(|it| it.compact(&workspace.spools)).unwrap_or(Ok(false));
                more.map(|more| (Outcome::Compacted { more }, &[][..]))
            }
            // Upkeep cannot be refused. If it has no room to pin its blocks, it waits for each in turn.
            Work::Task(ref it)
                if can_pin
                    && let Some(lack) = tables.lack_for(&it.task, &it.buffer[it.bytes.clone()]) =>
            {
                postpone(work, lack)
            }
            Work::Task(TaskWithBytes { task, buffer, bytes }) => {
                let (weight, mark) = (task.weight(bytes.len()), &mut workspace.mark);
                mark.clear();
                let effect = tables.run(task, &buffer[bytes], mark, &workspace.spools);
                let change = if position.is_some() { &mark[..] } else { &[] };
                effect.map(|effect| (Outcome::TaskDone { weight, effect }, change))
            }
        };
        let (outcome, change) = stage(&mut tables, done, position, &time, is_stale_read);
        Finished { partition, tables, position, change, latest_time: time.latest(), outcome }
    }
}

/// What a job does with a request's first attempt, for a batch.
#[inline(always)]
pub(super) fn run_request<'w, T: Table>(
    tables: &mut Tables<T>,
    queued: Queued,
    circumstances @ (time, is_stale_read, ..): Circumstances,
    position: Option<(Tenure, Seqno)>,
    workspace: &'w mut Workspace<T>,
) -> (io::Result<Outcome<T>>, &'w [u8]) {
    workspace.recover();
    let postpone =
        |work, lack: Box<Lack>| Ok((Outcome::LacksBlocks(Box::new((work, None, *lack))), &[][..]));
    let done = evaluate(tables, queued, circumstances, workspace, postpone);
    stage(tables, done, position, time, is_stale_read)
}

/// Ends any work on a table. Returns its change if that is now staged.
#[inline(always)]
fn stage<'w, T: Table>(
    tables: &mut Tables<T>,
    done: Done<'w, T>,
    position: Option<(Tenure, Seqno)>,
    time: &Moment,
    is_stale_read: bool,
) -> (io::Result<Outcome<T>>, &'w [u8]) {
    let (outcome, change) = match (done, position) {
        (Ok((outcome, change)), _) if change.len() > T::MAX_CHANGE_BYTES => {
            (Ok(outcome.without_its_change()), &[][..])
        }
        (Ok((outcome, change @ [_, ..])), Some((tenure, seqno))) => {
            match contain(|| tables.current.stage(seqno, change)) {
                Ok(staged) => (staged.map(|()| outcome), change),
                Err(Panicked) => (Ok(outcome.after_half_staging(tables, tenure)), &[][..]),
            }
        }
        (done, _) => (done.map(|(outcome, _)| outcome), &[][..]),
    };
    // A change that could not be staged must not be proposed.
    let (mut outcome, change) = match (tables.end_reads(), outcome) {
        (true, Ok(Outcome::Evaluated(Evaluated { queued, .. }) | Outcome::NotYet(queued))) => {
            (Ok(Outcome::BadBlock(queued)), &[][..])
        }
        (_, outcome) => (outcome, change),
    };
    let tenure = position.map(|(tenure, _)| tenure);
    if (time.has_told_clock() || (time.tells_time() && time.shortfall() == 0))
        && let Some(queued) = outcome.as_mut().ok().and_then(Outcome::postponed_request)
    {
        let earlier = EarlierTime { time: time.clone(), tenure, is_stale_read };
        queued.earlier_time = Some(Box::new(earlier));
    }
    (outcome, change)
}

impl<T: Table> Outcome<T> {
    /// A request that waits for blocks, room or the clocks, and is then evaluated again.
    fn postponed_request(&mut self) -> Option<&mut Queued> {
        match self {
            Self::NoRoomForReply { queued, .. }
            | Self::NoRoomForChange { queued, .. }
            | Self::InDoubt { queued, .. } => Some(queued),
            Self::LacksBlocks(job) => match &mut job.0 {
                Work::Request { queued, .. } => Some(queued),
                _ => None,
            },
            _ => None,
        }
    }

    #[cold]
    fn after_half_staging(self, tables: &mut Tables<T>, tenure: Tenure) -> Self {
        if let Self::Evaluated(Evaluated { queued, .. }) | Self::NotYet(queued) = self {
            tables.discard_half_staged(tenure);
            return Self::Refused(queued.request(), Refusal::Panicked);
        }
        // No client asked for this change, so the table would make it again at once.
        tables.fail();
        self.without_its_change()
    }

    fn without_its_change(self) -> Self {
        match self {
            Self::Evaluated(Evaluated { queued, .. }) | Self::NotYet(queued) => {
                Self::Refused(queued.request(), Refusal::TooLarge)
            }
            // Another search would find the same. The next round may, too.
            Self::Expired { .. } => Self::Expired { keys: 0, more: false },
            other => other,
        }
    }
}

/// A request's time, whether it is a stale read, whether it is its connection's latest, and the rest.
type Circumstances<'a> = (&'a Moment, bool, bool, Conditions);

/// With the change that is to be staged.
type Done<'w, T> = io::Result<(Outcome<T>, &'w [u8])>;

#[inline(always)]
fn evaluate<'w, T: Table>(
    tables: &mut Tables<T>,
    mut queued: Queued,
    (time, is_stale_read, is_latest, conditions): Circumstances,
    workspace: &'w mut Workspace<T>,
    postpone: impl FnOnce(Work<T>, Box<Lack>) -> Done<'w, T>,
) -> Done<'w, T> {
    let Workspace { application, has_panicked, reply, budgets, large_reply_bytes, .. } = workspace;
    let (request, body) = queued.batch.get(queued.index);
    let has_kept_time = time.has_told_clock();
    let conditions = Conditions { has_had_turn: has_kept_time, ..conditions };
    let admit = |bytes| budgets.writes.admit(request.ticket.client(), bytes, conditions);
    // Evaluating a long write takes memory too, and its change is likely to be as long.
    let guess = weight(body.len());
    let Some(mut permit) = (if request.may_write { admit(guess) } else { Some(Permit::default()) })
    else {
        return Ok((Outcome::NoRoomForChange { queued, bytes: guess }, &[]));
    };
    reply.clear();
    reply.shrink_to(KEPT_BYTES);
    let (now, is_memory_full, declined) =
        (time.passed(), conditions.is_memory_full, &Cell::default());
    let call = Call { request, body, now, time, is_stale_read, is_memory_full, declined };
    // It now asks for those blocks itself.
    queued.found.take_if(|it| !it.has_ended());
    queued.found.iter().for_each(|found| tables.lend(found));
    let (evaluated, lack) = tables.attempt(true, |tables| {
        contain(|| {
            let change = tables.current.evaluate(call, application, reply)?;
            assert!(change.is_empty() || !is_stale_read, "a stale read made a change");
            io::Result::Ok(change)
        })
    });
    *has_panicked = evaluated.is_err();
    // Once it keeps its time, its partition would wait for a client that is slow to read.
    if time.has_told_clock() && !has_kept_time && budgets.replies.is_backed_up(request.ticket) {
        return Ok((Outcome::BehindReplies(queued), &[]));
    } else if let Some(lack) = lack {
        return postpone(Work::Request { queued, is_stale_read, is_latest }, lack);
    } else if tables.current.reads().is_some_and(|reads| reads.has_failed()) {
        return Ok((Outcome::BadBlock(queued), &[]));
    }
    let Ok(change) = evaluated else {
        return Ok((Outcome::Refused(request, Refusal::Panicked), &[]));
    };
    let change = change?;
    if let Some(Decline::Refused(refusal)) = declined.get() {
        return Ok((Outcome::Refused(request, refusal), &[]));
    }
    if !change.is_empty() {
        time.note_change();
    }
    if let shortfall @ 1.. = time.shortfall() {
        return Ok((Outcome::InDoubt { queued, shortfall, is_of_users: time.doubts_users() }, &[]));
    }
    if (1..=T::MAX_CHANGE_BYTES).contains(&change.len()) {
        let bytes = weight(change.len()).max(T::bytes_to_stage(change));
        if bytes > guess + guess / 8 || !request.may_write {
            drop(permit);
            let Some(larger) = admit(bytes) else {
                return Ok((Outcome::NoRoomForChange { queued, bytes }, &[]));
            };
            permit = larger;
        }
    }
    if declined.get() == Some(Decline::NotYet) {
        return Ok((Outcome::NotYet(queued), change));
    }
    let reply = if reply.len() <= *large_reply_bytes {
        Reply { bytes: SmallVec::from_slice(reply), reservation: None }
    } else if let Some(reservation) =
        budgets.replies.reserve(request.ticket, reply.len(), is_latest)
    {
        reply.shrink_to_fit();
        let bytes = SmallVec::from_vec(std::mem::take(reply));
        Reply { bytes, reservation: Some(Box::new(reservation)) }
    } else {
        return Ok((Outcome::NoRoomForReply { queued, bytes: std::mem::take(reply).len() }, &[]));
    };
    _ = contain(|| tables.current.note_kept());
    let tells_time = time.tells_time();
    Ok((Outcome::Evaluated(Evaluated { queued, reply, is_stale_read, tells_time, permit }), change))
}
