//! A partition's table, its snapshots, and the successor that an arriving snapshot fills. The node's
//! tasks on them run here.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use braidstream_replication::prefetch::{prefetch_before, prefetch_slice};
use braidstream_replication::{Changes, Seqno};

use crate::arrival::Arrival;
use crate::frozen::FrozenList;
use crate::lookups::Found;
use crate::messages::{Generation, Purpose, TableCondition, Task, Tenure, weight};
use crate::panics::{Panicked, contain};
use crate::reads::{Lack, What};
use crate::{Reads, Spools, Table};

/// What each request and change touches comes first.
#[repr(C)]
pub(super) struct Tables<T> {
    /// A panic or a bad block may have left `current` half changed (rule I7).
    pub has_failed: bool,
    /// It failed by a bad block. So it still follows the log, and can give other copies what they
    /// lack, unless that is in the block (rule D4).
    is_salvageable: bool,
    /// A change needed that block, so the block's keys may be wrong. It can only be mended (rule D5).
    is_tainted: bool,
    /// What the shard has yet to tell the node.
    pub unreported: Option<TableCondition>,
    /// Absorbing a snapshot.
    pub successor: Option<Box<(T, Arrival)>>,
    pub current: T,
    frozen: FrozenList,
}

/// What the shard must know of a task.
pub(super) enum Effect {
    None,
    /// The changes up to this one, which weighed this much when they were staged.
    Applied {
        last: Seqno,
        weight: u64,
    },
    Absorbed {
        generation: Generation,
        is_good: bool,
    },
    Installed,
    TookStack,
    ChunkRead,
    /// The task is left to a thread that may wait for the disk.
    HandedOff(What),
}

impl Effect {
    #[inline]
    pub fn of_applying(changes: Changes) -> Self {
        prefetch_slice(changes.records);
        let add = |(_, sum), (seqno, change): (_, &[u8])| (seqno, sum + weight(change.len()));
        let (last, weight) = changes.fold((0, 0), add);
        Self::Applied { last, weight }
    }
}

/// What a task does with the applied contents of the table. It decides what a panic in it costs.
#[derive(Clone, Copy)]
enum Access {
    None,
    Reads,
    Changes,
    Replaces,
}

impl<T: Table> Task<T> {
    fn is_needed_for_salvage(&self, is_tainted: bool) -> bool {
        match self {
            Self::Freeze { purpose: Purpose::Copy(_), .. } => !is_tainted,
            Self::Freeze { purpose, .. } => matches!(purpose, Purpose::Mend(_)),
            _ => matches!(self, Self::Apply(_) | Self::LendRuns(_)),
        }
    }

    fn access(&self) -> Access {
        match self {
            Self::ReadChunk(_)
            | Self::Expanded(_)
            | Self::Spool(_)
            | Self::Release(_)
            | Self::DropSuccessor => Access::None,
            Self::Mark { .. }
            | Self::DropMark
            | Self::Visit(_)
            | Self::LendRuns(_)
            | Self::Freeze { .. } => Access::Reads,
            Self::Apply(_)
            | Self::BeginTenure(..)
            | Self::DiscardStaged
            | Self::Forget { .. }
            | Self::TakeStack(_)
            | Self::Sync { .. } => Access::Changes,
            Self::BeginSuccessor { .. }
            | Self::Absorb(_)
            | Self::AbsorbStack(_)
            | Self::Install(_) => Access::Replaces,
        }
    }
}

impl<T: Table> Tables<T> {
    pub fn new(current: T) -> Box<Self> {
        Box::new(Self {
            current,
            successor: None,
            frozen: FrozenList::default(),
            has_failed: false,
            is_salvageable: false,
            is_tainted: false,
            unreported: None,
        })
    }

    /// Loading leaves the table's reads failed if a bad block, and no panic, has failed it.
    pub fn loaded(table: T, has_failed: bool) -> Box<Self> {
        let mut tables = Self::new(table);
        let is_tainted = has_failed && tables.has_lacked_block();
        (tables.has_failed, tables.is_salvageable, tables.is_tainted) =
            (has_failed, is_tainted, is_tainted);
        tables
    }

    #[inline]
    pub fn prefetch(&self) {
        prefetch_before(self, &self.frozen);
    }

    fn has_lacked_block(&mut self) -> bool {
        contain(|| self.current.reads().is_some_and(|it| it.has_failed())).unwrap_or(false)
    }

    #[cold]
    pub fn fail(&mut self) {
        (self.has_failed, self.unreported) = (true, Some(TableCondition::Failed));
        self.is_salvageable = false;
        _ = contain(|| self.successor = None);
    }

    fn follows_log(&self) -> bool {
        !self.has_failed || self.is_salvageable
    }

    /// A change is half staged. What is applied is whole, so the copy need not fail: if it did, the
    /// client's next try would fail the next copy.
    #[cold]
    pub fn discard_half_staged(&mut self, tenure: Tenure) {
        match contain(|| self.current.discard_staged()) {
            Ok(()) => self.unreported = Some(TableCondition::LostStaged(tenure)),
            Err(Panicked) => self.fail(),
        }
    }

    /// Runs work in which a panic fails the table. `None` if it has failed, before or in that work.
    pub fn unless_failed<R>(&mut self, work: impl FnOnce(&mut Self) -> R) -> Option<R> {
        if self.has_failed { None } else { self.if_following(work) }
    }

    /// Like [`Self::unless_failed`], but also runs on a failed table that is kept for salvage, since
    /// that must miss no change.
    fn if_following<R>(&mut self, work: impl FnOnce(&mut Self) -> R) -> Option<R> {
        if !self.follows_log() {
            return None;
        }
        contain(|| work(self)).inspect_err(|Panicked| self.fail()).ok()
    }

    /// Runs work which waits for the disk unless it `defers`. Returns the blocks that it lacked, if any.
    #[inline(always)]
    pub fn attempt<R>(
        &mut self,
        defers: bool,
        work: impl FnOnce(&mut Self) -> R,
    ) -> (R, Option<Box<Lack>>) {
        self.reads().filter(|_| defers).map(Reads::defer);
        (work(self), self.reads().and_then(Reads::resume))
    }

    #[inline(always)]
    fn reads(&mut self) -> Option<&mut Reads> {
        if self.has_failed { None } else { self.current.reads() }
    }

    /// Until [`Self::end_reads`].
    pub fn lend(&mut self, found: &Arc<Found>) {
        self.reads().into_iter().for_each(|reads| reads.lend(found));
    }

    /// The blocks that this task would have to wait for, if any.
    #[inline]
    pub fn lack_for(&mut self, task: &Task<T>, bytes: &[u8]) -> Option<Box<Lack>> {
        let table = match task {
            Task::Apply(_) if !self.has_failed => &mut self.current,
            Task::Absorb(_) => &mut self.successor.as_mut()?.0,
            _ => return None,
        };
        table.reads()?.defer();
        _ = contain(|| match *task {
            Task::Apply(after) => {
                Changes { after, records: bytes }.for_each(|(_, it)| table.read_for_change(it));
            }
            _ => table.read_for_chunk(bytes),
        });
        table.reads()?.resume()
    }

    /// Ends a job's use of blocks, and fails the copy if one of them was bad. Returns whether it has.
    #[inline(always)]
    pub fn end_reads(&mut self) -> bool {
        let has_bad_block = |reads: Option<&mut Reads>| {
            reads.is_some_and(|reads| {
                reads.release();
                reads.has_failed()
            })
        };
        let has_failed = has_bad_block(self.reads())
            || has_bad_block(self.successor.as_mut().and_then(|it| it.0.reads()));
        if has_failed {
            let follows_log = self.follows_log();
            self.fail();
            self.is_salvageable = follows_log;
        }
        has_failed
    }

    /// Snapshots go first, since they keep old values and what they share cannot move. A durable
    /// table's keep no memory. Returns whether more is left.
    pub fn compact(&mut self, spools: &Spools) -> io::Result<bool> {
        Ok((!T::IS_DURABLE && self.frozen.spool_step(spools)?) || self.current.compact())
    }

    /// The node waits for a task's effect, so there is one even if the table has failed.
    #[inline(never)]
    pub fn run(
        &mut self,
        task: Task<T>,
        bytes: &[u8],
        mark: &mut Vec<u8>,
        spools: &Spools,
    ) -> io::Result<Effect> {
        let mut effect = match task {
            Task::Apply(after) => Effect::of_applying(Changes { after, records: bytes }),
            Task::Absorb(generation) => Effect::Absorbed { generation, is_good: false },
            Task::Install(_) => Effect::Installed,
            Task::TakeStack(_) => Effect::TookStack,
            _ => Effect::None,
        };
        let (access, adds_changes) =
            (task.access(), matches!(task, Task::Apply(_) | Task::Install(_)));
        // Clients may be blocked on a failed table, and only the end of its tenure sends them on.
        let ends_tenure = matches!(task, Task::DiscardStaged);
        if self.has_failed && matches!(access, Access::Reads | Access::Changes) && !ends_tenure {
            if !(self.is_salvageable && task.is_needed_for_salvage(self.is_tainted)) {
                return Ok(effect);
            }
            self.current.reads().map(std::mem::take);
        }
        match contain(|| self.perform(task, bytes, mark, spools, &mut effect)) {
            Ok(result) => result?,
            Err(Panicked) if matches!(access, Access::None | Access::Reads) => {}
            Err(Panicked) => self.fail(),
        }
        if adds_changes && self.follows_log() && self.has_lacked_block() {
            if !self.has_failed {
                self.fail();
            }
            (self.is_salvageable, self.is_tainted) = (true, true);
        }
        Ok(effect)
    }

    fn perform(
        &mut self,
        task: Task<T>,
        bytes: &[u8],
        mark: &mut Vec<u8>,
        spools: &Spools,
        effect: &mut Effect,
    ) -> io::Result<()> {
        let table = &mut self.current;
        match task {
            Task::Apply(after) => table.apply_all(Changes { after, records: bytes })?,
            Task::BeginTenure(history, last) => table.begin_tenure(history, last),
            Task::DiscardStaged => table.discard_staged(),
            Task::Forget { before, is_awaited } => table.forget_before(before, is_awaited),
            Task::Mark { token, .. } => *mark = T::digest_mark(token).unwrap_or_default(),
            Task::TakeStack(stack) => {
                self.successor.iter_mut().for_each(|it| it.0.take_stack(stack.clone()));
                table.take_stack(stack);
            }
            Task::DropMark => drop(table.take_digest()),
            Task::Visit(visit) => visit(table),
            Task::LendRuns(take) => {
                if let Some((stack, whole)) = table.as_runs() {
                    take(stack, (!self.is_tainted).then_some(whole));
                }
            }

            Task::Freeze { since, purpose, into } => {
                into.fill(Some(match purpose {
                    Purpose::Observer => Box::new(table.snapshot_for_observer(since)?),
                    Purpose::Copy(policy) => policy.snapshot(table, since)?,
                    Purpose::Mend(mend) => match mend.snapshot(table, self.is_tainted) {
                        Some(snapshot) => snapshot,
                        None => return Ok(()),
                    },
                    Purpose::Checkpoint(seed) => table.image(since, seed)?,
                }));
                self.frozen.add(&into);
            }
            Task::Sync { seqno, then } => {
                table.sync(seqno)?;
                then.fill(None);
            }
            Task::ReadChunk(frozen) if frozen.reads_disk() => {
                if frozen.wants_reader() {
                    *effect = Effect::HandedOff(What::Chunk(frozen));
                }
            }
            Task::Release(frozen) if frozen.reads_disk() => {
                *effect = Effect::HandedOff(What::Release(frozen));
            }
            Task::ReadChunk(frozen) if frozen.read_chunk()? => *effect = Effect::ChunkRead,
            Task::ReadChunk(_) | Task::Expanded(_) => {}
            Task::Release(frozen) => frozen.release(),
            Task::Spool(queue) => {
                *effect = Effect::HandedOff(What::Spool(queue, Box::new(spools.clone())))
            }

            Task::BeginSuccessor { is_partial } => {
                self.successor = None;
                let arrival = match self.has_failed {
                    true if is_partial => return Ok(()),
                    true => Arrival::in_place_of_failed(spools),
                    false => Arrival::beside(table, spools),
                };
                self.successor = Some(Box::new((table.successor(is_partial)?, arrival)));
            }
            Task::Absorb(generation) => {
                *effect = Effect::Absorbed { generation, is_good: self.absorb(bytes)? };
            }
            Task::AbsorbStack(stack) => {
                if let Some((successor, _)) = self.successor.as_deref_mut() {
                    successor.open_stack(stack)?;
                }
            }
            Task::Install(seqno) => {
                // Only a panic can have dropped it since it absorbed its last chunk.
                let Some((successor, arrival)) = self.successor.take().map(|it| *it) else {
                    self.fail();
                    return Ok(());
                };
                if arrival.has_spooled() {
                    self.frozen.spool_all(spools)?;
                }
                arrival.install(successor, table, seqno)?;
                self.is_tainted = false;
                if std::mem::take(&mut self.has_failed) {
                    self.unreported = Some(TableCondition::Rebuilt);
                }
            }
            Task::DropSuccessor => self.successor = None,
        }
        Ok(())
    }

    /// A successor that refuses a chunk is dropped, and the chunks that follow are refused too.
    fn absorb(&mut self, chunk: &[u8]) -> io::Result<bool> {
        match self
            .successor
            .as_deref_mut()
            .map(|(successor, arrival)| arrival.take(successor, chunk))
        {
            Some(Err(error)) if error.kind() == ErrorKind::InvalidData => self.successor = None,
            result => result.transpose().map(drop)?,
        }
        Ok(self.successor.is_some())
    }
}
