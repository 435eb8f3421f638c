//! One piece of work on one table. It takes the table along, so the shard goes on without it.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;

use braidstream_replication::prefetch::prefetch_slice;
use braidstream_replication::{Changes, MAX_CHANGE_BYTES, PartitionId, Seqno};
use smallvec::SmallVec;

use crate::arrival::Arrival;
use crate::frozen::FrozenList;
use crate::messages::{Generation, Queued, Task, Tenure, weight};
use crate::write_budget::{Conditions, Permit};
use crate::{Budgets, Call, Moment, Reply, Request, Settings, Spools, Table, UnixMillis};

/// A reply buffer that a large reply grew past this is given back.
const KEPT_BYTES: usize = 64 << 10;

pub(super) struct Tables<T> {
    pub current: T,
    /// Absorbing a snapshot.
    pub successor: Option<(T, Arrival)>,
    frozen: FrozenList,
}

/// What a thread needs to run jobs.
pub struct Workspace<T: Table> {
    application: T::Workspace,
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
        Self { application, reply, mark, budgets, large_reply_bytes, spools }
    }

    /// Call it before the thread sleeps, which may be for long.
    pub fn shrink(&mut self) {
        T::shrink(&mut self.application);
        self.reply.clear();
        self.reply.shrink_to(KEPT_BYTES);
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
}

pub(super) enum Work<T: Table> {
    Request { queued: Queued, is_stale_read: bool, is_latest: bool },
    Expire,
    Compact,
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
    pub(super) outcome: io::Result<Outcome>,
}

pub(super) enum Outcome {
    Evaluated {
        queued: Queued,
        reply: Reply,
        is_stale_read: bool,
        permit: Permit,
    },
    /// Nothing was staged.
    InDoubt {
        queued: Queued,
        shortfall: u64,
    },
    /// Nor here.
    NoRoomForReply {
        queued: Queued,
        bytes: usize,
    },
    /// Nor here.
    NoRoomForChange {
        queued: Queued,
        bytes: u64,
    },
    /// Nor here, since no copy would take the change.
    TooLarge(Request),
    Expired {
        keys: u64,
        more: bool,
    },
    Compacted {
        more: bool,
    },
    TaskDone {
        weight: u64,
        effect: Effect,
    },
}

/// What the shard must know of a task.
pub(super) enum Effect {
    None,
    /// Changes up to this one, which weighed this much when they were staged.
    Applied {
        last: Seqno,
        weight: u64,
    },
    Absorbed {
        generation: Generation,
        is_good: bool,
    },
    Installed,
    ChunkRead,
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
        let Self { partition, mut tables, work, position, time, conditions } = self;
        let done = match work {
            Work::Request { queued, is_stale_read, is_latest } => {
                let circumstances = (&time, is_stale_read, is_latest, conditions);
                evaluate(&tables.current, queued, circumstances, workspace)
            }
            Work::Expire => {
                let expired = tables.current.expire(time.passed(), &mut workspace.application);
                Ok((Outcome::Expired { keys: expired.keys, more: expired.more }, expired.change))
            }
            Work::Compact => {
                tables.compact(&workspace.spools).map(|more| (Outcome::Compacted { more }, &[][..]))
            }
            Work::Task(TaskWithBytes { task, buffer, bytes }) => {
                let (weight, mark) = (weight(bytes.len()), &mut workspace.mark);
                mark.clear();
                let effect = tables.run(task, &buffer[bytes], mark, &workspace.spools);
                let change = if position.is_some() { &mark[..] } else { &[] };
                effect.map(|effect| (Outcome::TaskDone { weight, effect }, change))
            }
        };
        let (outcome, change) = match (done, position) {
            (Ok((outcome, change)), _) if change.len() > MAX_CHANGE_BYTES => {
                (Ok(outcome.without_its_change()), &[][..])
            }
            (Ok((outcome, change @ [_, ..])), Some((_, seqno))) => {
                (tables.current.stage(seqno, change).map(|()| outcome), change)
            }
            (done, _) => (done.map(|(outcome, _)| outcome), &[][..]),
        };
        Finished { partition, tables, position, change, latest_time: time.latest(), outcome }
    }
}

impl Outcome {
    fn without_its_change(self) -> Self {
        match self {
            Self::Evaluated { queued, .. } => Self::TooLarge(queued.request()),
            // Another search would find the same. The next round may, too.
            Self::Expired { .. } => Self::Expired { keys: 0, more: false },
            other => other,
        }
    }
}

#[inline(always)]
fn evaluate<'w, T: Table>(
    table: &T,
    queued: Queued,
    (time, is_stale_read, is_latest, conditions): (&Moment, bool, bool, Conditions),
    workspace: &'w mut Workspace<T>,
) -> io::Result<(Outcome, &'w [u8])> {
    let Workspace { application, reply, budgets, large_reply_bytes, .. } = workspace;
    let (request, body) = queued.batch.get(queued.index);
    let admit = |bytes| budgets.writes.admit(request.ticket.client(), bytes, conditions);
    // Evaluating a long write takes memory too, and its change is likely to be as long.
    let guess = weight(body.len());
    let Some(mut permit) = (if request.may_write { admit(guess) } else { Some(Permit::default()) })
    else {
        return Ok((Outcome::NoRoomForChange { queued, bytes: guess }, &[]));
    };
    reply.clear();
    reply.shrink_to(KEPT_BYTES);
    let is_memory_full = conditions.is_memory_full;
    let call = Call { request, body, now: time.passed(), time, is_stale_read, is_memory_full };
    let change = table.evaluate(call, application, reply)?;
    assert!(change.is_empty() || !is_stale_read, "a stale read made a change");
    if !change.is_empty() {
        time.note_change();
    }
    if let shortfall @ 1.. = time.shortfall() {
        return Ok((Outcome::InDoubt { queued, shortfall }, &[]));
    }
    if (1..=MAX_CHANGE_BYTES).contains(&change.len()) {
        let bytes = weight(change.len()).max(T::bytes_to_stage(change));
        if bytes > guess + guess / 8 || !request.may_write {
            drop(permit);
            let Some(larger) = admit(bytes) else {
                return Ok((Outcome::NoRoomForChange { queued, bytes }, &[]));
            };
            permit = larger;
        }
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
    Ok((Outcome::Evaluated { queued, reply, is_stale_read, permit }, change))
}

impl<T: Table> Tables<T> {
    pub fn new(current: T) -> Box<Self> {
        Box::new(Self { current, successor: None, frozen: FrozenList::default() })
    }

    /// Snapshots go first, since they keep old values and what they share cannot move. A durable
    /// table's keep no memory. Returns whether more is left.
    fn compact(&mut self, spools: &Spools) -> io::Result<bool> {
        Ok((!T::IS_DURABLE && self.frozen.spool_step(spools)?) || self.current.compact())
    }

    #[inline(never)]
    fn run(
        &mut self,
        task: Task<T>,
        bytes: &[u8],
        mark: &mut Vec<u8>,
        spools: &Spools,
    ) -> io::Result<Effect> {
        let table = &mut self.current;
        match task {
            Task::Apply(after) => {
                prefetch_slice(bytes);
                let changes = Changes { after, records: bytes };
                table.apply_all(changes.clone())?;
                let add =
                    |(_, sum), (seqno, change): (_, &[u8])| (seqno, sum + weight(change.len()));
                let (last, weight) = changes.fold((0, 0), add);
                return Ok(Effect::Applied { last, weight });
            }
            Task::DiscardStaged => table.discard_staged(),
            Task::Forget { before, is_awaited } => table.forget_before(before, is_awaited),
            Task::Mark { token, .. } => *mark = T::digest_mark(token).unwrap_or_default(),
            Task::Visit(visit) => visit(table),

            Task::Freeze { since, into } => {
                into.fill(Some(Box::new(table.snapshot(since)?)));
                self.frozen.add(&into);
            }
            Task::Sync { seqno, then } => {
                table.sync(seqno)?;
                then.fill(None);
            }
            Task::ReadChunk(frozen) if frozen.read_chunk()? => return Ok(Effect::ChunkRead),
            Task::ReadChunk(_) => {}
            Task::Release(frozen) => frozen.release(),

            Task::BeginSuccessor { is_partial } => {
                self.successor = None;
                self.successor =
                    Some((table.successor(is_partial)?, Arrival::beside(table, spools)));
            }
            Task::Absorb(generation) => {
                let is_good = self.absorb(bytes)?;
                return Ok(Effect::Absorbed { generation, is_good });
            }
            Task::Install(seqno) => {
                let (successor, arrival) = self.successor.take().expect("it absorbed every chunk");
                if arrival.has_spooled() {
                    self.frozen.spool_all(spools)?;
                }
                arrival.install(successor, table, seqno)?;
                return Ok(Effect::Installed);
            }
            Task::DropSuccessor => self.successor = None,
        }
        Ok(Effect::None)
    }

    /// A successor that refuses a chunk is dropped, and the chunks that follow are refused too.
    fn absorb(&mut self, chunk: &[u8]) -> io::Result<bool> {
        match self.successor.as_mut().map(|(successor, arrival)| arrival.take(successor, chunk)) {
            Some(Err(error)) if error.kind() == ErrorKind::InvalidData => self.successor = None,
            result => result.transpose().map(drop)?,
        }
        Ok(self.successor.is_some())
    }
}
