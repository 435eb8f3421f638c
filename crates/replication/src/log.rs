//! One copy's log and committed state. Streams and loading change it by the same code.

use std::ops::Range;

use crate::codec::Reader;
use crate::record::Record;
use crate::tail::Tail;
use crate::wire::{Data, EndReason, Part};
use crate::{Branch, Changes, Epoch, History, Malformed, Seqno, State};

/// Far above any real seqno, and far below where arithmetic on one could overflow.
const MAX_SEQNO: Seqno = 1 << 62;
/// This many changes, or this many bytes of them, are applied without waiting for more.
const GROUP_RECORDS: u64 = 64;
const GROUP_BYTES: usize = 32 << 10;

/// The fields before `history` are prefetched for each record.
#[derive(Default)]
#[repr(C)]
pub(crate) struct Log<S> {
    /// Holds at least every record after `applied`.
    pub tail: Tail,
    commit: Seqno,
    /// How far `state` has got. It trails `commit` while changes are gathered.
    applied: Seqno,
    /// A time is set for applying them.
    pub is_gathering: bool,
    /// The prepares that each abort in `tail` cancels. A range ends at its abort's own seqno.
    aborted: Vec<Range<Seqno>>,
    pub state: S,
    arriving: Option<Box<ArrivingSnapshot<S>>>,
    history: History,
    /// The commit point in the last checkpoint, or 0 if `state` no longer follows from that.
    pub checkpointed: Seqno,
    /// See [`Entry::CommittedAlone`](crate::journal::Entry::CommittedAlone).
    pub committed_alone: (Seqno, Seqno),
}

/// Assembled beside the state, so that readers see all of it or none (rule S3).
struct ArrivingSnapshot<S> {
    to: Seqno,
    history: History,
    state: S,
}

impl<S> Log<S> {
    /// Swaps the state, which must be applied, and drops any snapshot that was arriving.
    pub fn map_state<T>(self, convert: impl FnOnce(S) -> T) -> Log<T> {
        let Self { tail, commit, applied, aborted, state, checkpointed, history, .. } = self;
        let state = convert(state);
        Log {
            committed_alone: self.committed_alone,
            tail,
            commit,
            applied,
            is_gathering: false,
            aborted,
            state,
            checkpointed,
            history,
            arriving: None,
        }
    }
}

impl<S: State> Log<S> {
    /// A log of which only the committed `state` at `seqno` is held.
    pub fn at(seqno: Seqno, history: History, state: S) -> Self {
        let tail = Tail::after(seqno);
        Self {
            tail,
            commit: seqno,
            applied: seqno,
            is_gathering: false,
            aborted: Vec::new(),
            state,
            checkpointed: 0,
            committed_alone: (0, 0),
            history,
            arriving: None,
        }
    }

    /// Drops every record, and goes on from `seqno`.
    pub fn restart_at(&mut self, seqno: Seqno, history: History) {
        (self.tail, self.history) = (Tail::after(seqno), history);
        (self.commit, self.applied) = (seqno, seqno);
        self.aborted.clear();
    }

    /// Whether the state can take this now.
    #[inline]
    pub fn is_ready_for(&self, part: Part) -> bool {
        match &self.arriving {
            Some(_) if part.ends_snapshot() => self.has_absorbed(),
            Some(_) => self.has_room_for_chunk(),
            None => self.state.has_room(),
        }
    }

    pub fn has_room_for_chunk(&self) -> bool {
        self.state.has_room() && self.arriving.as_ref().is_some_and(|it| it.state.has_room())
    }

    /// Whether every chunk of the snapshot that is arriving, if one is, is known to be good.
    pub fn has_absorbed(&self) -> bool {
        self.arriving.as_ref().is_none_or(|arriving| arriving.state.has_absorbed())
    }

    /// See [`State::receipt`].
    pub fn receipt(&self) -> Result<Option<Vec<u8>>, Malformed> {
        self.arriving.as_ref().map_or(Ok(None), |arriving| arriving.state.receipt(arriving.to))
    }

    pub fn last(&self) -> Seqno {
        self.tail.last()
    }

    pub fn commit(&self) -> Seqno {
        self.commit
    }

    /// Its commit point, but for what a mending has committed alone. A later commit vouches for that.
    pub fn agreed_commit(&self) -> Seqno {
        let (after, last) = self.committed_alone;
        if self.commit <= last { self.commit.min(after) } else { self.commit }
    }

    pub fn history(&self) -> &History {
        &self.history
    }

    pub fn has_pending_abort(&self) -> bool {
        self.aborted.last().is_some_and(|range| range.end > self.commit)
    }

    pub fn is_receiving_snapshot(&self) -> bool {
        self.arriving.is_some()
    }

    /// Returns the half-built state, if there was one.
    pub fn abandon_snapshot(&mut self) -> Option<S> {
        self.arriving.take().map(|arriving| arriving.state)
    }

    #[inline(always)]
    pub fn append(&mut self, record: Record) -> Seqno {
        self.tail.push(record);
        let seqno = self.last();
        match record {
            Record::Branch(id) => self.history.push(Branch { id, first: seqno }, self.commit),
            Record::Abort { first } => self.aborted.push(first..seqno),
            Record::Prepare(_) => {}
        }
        seqno
    }

    /// The highest commit point up to `seqno` that parts no prepare from its abort (rule W4).
    pub fn commit_point_within(&self, seqno: Seqno) -> Seqno {
        let covering = self.aborted.iter().find(|range| range.contains(&seqno));
        covering.map_or(seqno, |range| range.start - 1)
    }

    /// Raises the commit point. [`Self::apply`] must follow before the state is read.
    pub fn commit_to(&mut self, commit: Seqno) {
        assert!(commit <= self.last(), "only what is logged can commit");
        self.commit = self.commit.max(commit);
    }

    pub fn is_applied(&self) -> bool {
        self.applied == self.commit
    }

    #[inline]
    pub fn has_a_full_group(&self) -> bool {
        self.commit - self.applied >= GROUP_RECORDS
            || self.tail.has_more_after(self.applied, GROUP_BYTES)
    }

    /// Applies the committed records, in runs that hold no aborted one.
    pub fn apply(&mut self) {
        while self.applied < self.commit {
            let (after, abort) =
                (self.applied, self.aborted.iter().find(|it| it.end > self.applied));
            if let Some(abort) = abort.filter(|abort| abort.start == after + 1) {
                self.applied = abort.end;
                continue;
            }
            let limit = abort.map_or(self.commit, |abort| self.commit.min(abort.start - 1));
            self.applied = limit.min(self.tail.batch_end(after, 2 * GROUP_BYTES));
            self.state.apply_all(Changes { after, records: self.tail.range(after, self.applied) });
        }
    }

    /// The size of the committed records that are still in memory.
    pub fn retained_bytes(&self) -> usize {
        self.retained_bytes_after(0)
    }

    /// The size of those among them that follow `seqno`.
    pub fn retained_bytes_after(&self, seqno: Seqno) -> usize {
        self.tail.range(seqno.clamp(self.tail.base(), self.commit), self.commit).len()
    }

    /// Frees the applied records up to `seqno`.
    pub fn trim(&mut self, seqno: Seqno) {
        self.tail.trim(seqno.min(self.applied));
        self.aborted.retain(|range| range.end > self.tail.base());
    }

    /// Drops the records after `last`, unless one of them is committed (rule S1).
    pub fn roll_back(&mut self, last: Seqno) -> Result<(), EndReason> {
        if last < self.commit || last > self.last() {
            return Err(EndReason::OutOfOrder);
        }
        self.tail.truncate(last);
        self.aborted.retain(|range| range.end <= last);
        self.history = self.history.up_to(last);
        Ok(())
    }

    /// Takes what a producer of `epoch` sent, or changes nothing that a reader can see.
    /// Returns a state that this has replaced.
    pub fn receive(&mut self, data: &Data, epoch: Epoch) -> Result<Option<S>, EndReason> {
        match *data {
            Data::Changes { after, commit, records } => {
                self.receive_changes(after, commit, records, epoch)?;
                Ok(self.abandon_snapshot())
            }
            Data::SnapshotStart { since, to, ref history } => {
                if !history.fits(to) || history.last_epoch() > epoch || to > MAX_SEQNO {
                    return Err(EndReason::Undecodable);
                }
                // A whole snapshot may rebuild the state of a copy that lacks no record.
                // It may also replace what a mending has committed alone.
                let replaces_mending = since == 0 && self.agreed_commit() < self.commit;
                let last = if replaces_mending { self.agreed_commit() } else { self.last() };
                if since > self.commit || to < last + u64::from(since > 0) {
                    return Err(EndReason::OutOfOrder);
                }
                self.apply();
                if since == 0 {
                    self.checkpointed = 0;
                }
                let state = if since == 0 { self.state.empty() } else { self.state.fork() };
                let arriving = ArrivingSnapshot { to, history: history.clone(), state };
                Ok(self.arriving.replace(Box::new(arriving)).map(|abandoned| abandoned.state))
            }
            Data::SnapshotChunk(chunk) => {
                let arriving = self.arriving.as_mut().ok_or(EndReason::OutOfOrder)?;
                arriving.state.absorb(chunk)?;
                Ok(None)
            }
            Data::SnapshotEnd => {
                let arrived = self.arriving.take().ok_or(EndReason::OutOfOrder)?;
                self.restart_at(arrived.to, arrived.history);
                Ok(Some(self.state.replace(arrived.state, arrived.to)))
            }
        }
    }

    /// Starts a partial snapshot while loading. No reader needs the old state meanwhile, so it is
    /// spared the fork, which costs as much as the state is large.
    pub fn begin_delta(
        &mut self,
        since: Seqno,
        to: Seqno,
        history: History,
    ) -> Result<(), Malformed> {
        if !(since..=to).contains(&self.commit) || !history.fits(to) {
            return Err(Malformed);
        }
        self.abandon_snapshot();
        let empty = self.state.empty();
        let state = std::mem::replace(&mut self.state, empty);
        self.arriving = Some(Box::new(ArrivingSnapshot { to, history, state }));
        Ok(())
    }

    #[inline(always)]
    pub fn receive_changes(
        &mut self,
        after: Seqno,
        commit: Seqno,
        records: &[u8],
        epoch: Epoch,
    ) -> Result<(), EndReason> {
        self.check_follows(after)?;
        if let Err(reason) = self.append_checked(records, commit, epoch) {
            self.roll_back(after).expect("nothing of the batch was committed");
            return Err(reason);
        }
        // A new active's commit point can trail the one that its predecessor announced.
        self.commit_to(commit);
        Ok(())
    }

    /// Shows `look` the log as it would be with these records, if it could take them.
    pub fn try_changes<R>(
        &mut self,
        after: Seqno,
        commit: Seqno,
        records: &[u8],
        epoch: Epoch,
        look: impl FnOnce(&Self) -> R,
    ) -> Result<R, EndReason> {
        self.check_follows(after)?;
        let seen = self.append_checked(records, commit, epoch).map(|()| look(self));
        self.roll_back(after).expect("nothing of the batch was committed");
        seen
    }

    #[inline(always)]
    fn check_follows(&self, after: Seqno) -> Result<(), EndReason> {
        if after != self.last() {
            return Err(EndReason::OutOfOrder);
        }
        Ok(())
    }

    #[inline(always)]
    fn append_checked(
        &mut self,
        records: &[u8],
        commit: Seqno,
        epoch: Epoch,
    ) -> Result<(), EndReason> {
        let mut reader = Reader(records);
        while !reader.is_empty() {
            let record = Record::read(&mut reader)?;
            self.check_next(record, epoch)?;
            self.append(record);
        }
        if commit > self.last() || self.commit_point_within(commit) != commit {
            return Err(EndReason::CommitWithoutPrepare);
        }
        Ok(())
    }

    #[inline(always)]
    fn check_next(&self, record: Record, epoch: Epoch) -> Result<(), EndReason> {
        let (is_valid, reason) = match record {
            Record::Prepare(change) => {
                (self.last() > 0 && S::is_valid_change(change), EndReason::Undecodable)
            }
            Record::Branch(id) => {
                (self.history.last_epoch() < id.epoch && id.epoch <= epoch, EndReason::OutOfOrder)
            }
            Record::Abort { first } => {
                // Only this epoch's pending prepares can be aborted (rule W3), and only once.
                let branch = self.history.0.last().map_or(0, |branch| branch.first);
                let last_abort = self.aborted.last().map_or(0, |range| range.end);
                let settled = self.commit.max(branch).max(last_abort);
                (settled < first && first <= self.last(), EndReason::AbortWithoutPrepare)
            }
        };
        if is_valid { Ok(()) } else { Err(reason) }
    }
}
