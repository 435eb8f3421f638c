//! A copy on its way from the disk, and on its way to a checkpoint.

use std::collections::VecDeque;

use crate::entry::Entry;
use crate::journal::{Image, Replay, Standing};
use crate::log::Log;
use crate::salvage::Remade;
use crate::wire::Data;
use crate::{Epoch, History, Malformed, Seqno, Snapshot, State};

/// The part of a copy that outlives its process.
#[derive(Default)]
#[repr(C)]
pub struct StoredCopy<S> {
    pub(crate) promised: Epoch,
    pub(crate) damaged: bool,
    pub(crate) gone_back: bool,
    /// It is not journaled, since the next start builds the state again from the log.
    pub(crate) state_failed: bool,
    /// The journal holds another copy, which this start could not read and the next one may.
    pub(crate) is_stand_in: bool,
    pub(crate) log: Log<S>,
    /// It is not journaled either, since each start reads past the gap again.
    pub(crate) salvaged: Option<Box<Remade>>,
}

impl<S> StoredCopy<S> {
    /// The same copy, with its state in another form.
    pub fn map_state<T>(self, convert: impl FnOnce(S) -> T) -> StoredCopy<T> {
        let Self { log, promised, damaged, gone_back, state_failed, is_stand_in, salvaged } = self;
        StoredCopy {
            log: log.map_state(convert),
            promised,
            damaged,
            gone_back,
            state_failed,
            is_stand_in,
            salvaged,
        }
    }

    /// Notes that the journal lacks a sync that the host knows of.
    pub fn mark_gone_back(&mut self) {
        self.gone_back = true;
    }

    /// Whether it is known to lack a sync, and has not been repaired since.
    pub fn has_gone_back(&self) -> bool {
        self.gone_back
    }

    pub(crate) fn needs_repair(&self) -> bool {
        self.damaged || self.gone_back
    }

    /// Whether its state is unfit for use.
    pub fn has_failed_state(&self) -> bool {
        self.state_failed
    }

    /// The same copy, after its state has [failed](crate::Replicator::handle_state_failed) in loading.
    pub fn with_failed_state(self) -> Self {
        Self { state_failed: true, ..self }
    }
}

impl<S: State> StoredCopy<S> {
    /// A copy that has committed exactly up to `seqno`, for a consumer that keeps its position
    /// without a journal. `None` if `history` cannot be that of such a log.
    pub fn at(seqno: Seqno, history: History, state: S) -> Option<Self> {
        let is_valid = history.fits(seqno)
            && History::read(&mut crate::codec::Reader(&history.to_bytes())).is_ok();
        is_valid.then(|| Self {
            log: Log::at(seqno, history, state),
            promised: 0,
            damaged: false,
            gone_back: false,
            state_failed: false,
            is_stand_in: false,
            salvaged: None,
        })
    }

    /// The committed state.
    pub fn state(&self) -> &S {
        &self.log.state
    }

    /// The same, for what a host keeps of it outside the journal.
    pub fn state_mut(&mut self) -> &mut S {
        &mut self.log.state
    }

    /// Its commit point.
    pub fn commit(&self) -> Seqno {
        self.log.commit()
    }

    pub(crate) fn end(&self) -> (Epoch, Seqno) {
        (self.log.history().last_epoch(), self.log.last())
    }

    /// Like [`Replay::replay`], but gathers committed changes, since the cache misses of a group overlap.
    /// Call [`Self::apply_gathered`] before you use the state.
    #[inline]
    pub fn replay_in_groups(&mut self, entry: &[u8]) -> Result<(), Malformed> {
        match Entry::read(entry)? {
            Entry::Data(Data::Changes { after, commit, records }) if !self.is_stand_in => {
                self.log.receive_changes(after, commit, records, Epoch::MAX).or(Err(Malformed))?;
                self.log.abandon_snapshot();
                if self.log.has_a_full_group() {
                    self.apply_gathered();
                }
                Ok(())
            }
            _ => {
                self.apply_gathered();
                self.replay(entry)
            }
        }
    }

    /// Brings the state up to the commit point.
    pub fn apply_gathered(&mut self) {
        self.log.apply();
        self.log.trim(Seqno::MAX);
    }

    /// Forgets everything. Returns the state, to be dropped.
    pub fn clear(&mut self) -> S {
        (self.promised, self.damaged, self.gone_back, self.is_stand_in) = (0, false, false, false);
        self.clear_log();
        self.clear_state()
    }

    fn clear_log(&mut self) {
        self.log.checkpointed = 0;
        (self.salvaged, self.log.committed_alone) = (None, (0, 0));
        self.log.abandon_snapshot();
        self.log.restart_at(0, History::default());
    }

    pub(crate) fn clear_state(&mut self) -> S {
        let empty = self.log.state.empty();
        self.log.state.replace(empty, 0)
    }

    /// Freezes what has changed since the last image, or everything.
    pub(crate) fn freeze(&mut self, is_whole: bool) -> CopyImage<S> {
        let (agreed, log) = (self.log.agreed_commit(), &mut self.log);
        let (commit, mut image) = (log.commit(), CopyImage::default());
        if agreed < commit {
            image.queue(&Entry::CommittedAlone(agreed, log.committed_alone.1));
        }
        image.queue(&Entry::Promise(self.promised));
        image.queue(if self.damaged { &Entry::Damaged } else { &Entry::Repaired });
        if self.gone_back {
            image.queue(&Entry::GoneBack);
        }
        let history = log.history().up_to(commit);
        if S::IS_DURABLE {
            image.syncing = Some(log.state.image(0, commit));
            image.queue(&Entry::Durable(commit, history));
        } else if commit > 0 {
            let last = std::mem::replace(&mut log.checkpointed, commit);
            image.snapshot = Some(log.state.image(if is_whole { 0 } else { last }, commit));
            image.steps.extend([Step::Start { to: commit, history }, Step::Chunks]);
            image.queue(&Entry::Data(Data::SnapshotEnd));
            image.queue(&Entry::Checkpointed);
        }
        let mut after = commit;
        while after < log.last() {
            let end = log.tail.batch_end(after, crate::SNAPSHOT_CHUNK_BYTES);
            let records = log.tail.range(after, end);
            image.queue(&Entry::Data(Data::Changes { after, commit, records }));
            after = end;
        }
        image
    }
}

impl<S: State> Replay for StoredCopy<S> {
    fn replay(&mut self, entry: &[u8]) -> Result<(), Malformed> {
        match Entry::read(entry)? {
            entry if self.is_stand_in && !matches!(entry, Entry::Promise(_) | Entry::Delete) => {}
            // A chunk can be journaled before it is refused. Its snapshot then has no end.
            Entry::Data(chunk @ Data::SnapshotChunk(_)) => {
                if self.log.receive(&chunk, Epoch::MAX).is_err() {
                    self.log.abandon_snapshot();
                }
            }
            Entry::Data(data) => {
                self.log.receive(&data, Epoch::MAX).or(Err(Malformed))?;
                self.apply_gathered();
            }
            Entry::Promise(epoch) => self.promised = epoch,
            Entry::Rollback(last) => self.log.roll_back(last).or(Err(Malformed))?,
            Entry::Damaged => self.damaged = true,
            Entry::GoneBack => self.gone_back = true,
            Entry::CommittedAlone(after, last) => self.log.committed_alone = (after, last),
            Entry::Repaired => (self.damaged, self.gone_back) = (false, false),
            Entry::Delete => drop(self.clear()),
            Entry::Durable(seqno, history) if S::IS_DURABLE && history.fits(seqno) => {
                self.log.restart_at(seqno, history);
                self.log.state.resume(seqno);
            }
            Entry::Durable(..) | Entry::Receipt(_) => return Err(Malformed),
            Entry::Delta { since, to, history } => self.log.begin_delta(since, to, history)?,
            Entry::Checkpointed => self.log.checkpointed = self.log.commit(),
        }
        Ok(())
    }

    fn mark_damaged(&mut self) {
        self.damaged = true;
    }

    /// A durable state is part of the unread copy, so it is emptied only when that is given up.
    fn stand_in(&mut self) {
        match S::IS_DURABLE {
            true => self.clear_log(),
            false => drop(self.clear()),
        }
        (self.damaged, self.is_stand_in) = (true, true);
    }

    fn is_stand_in(&self) -> bool {
        self.is_stand_in
    }

    fn standing(&self) -> Option<Standing> {
        // Nothing would show later that the state was replaced, and so no longer fits the old log.
        let could_mismatch = S::IS_DURABLE && self.is_stand_in;
        (!could_mismatch).then_some(Standing { end: self.end(), is_damaged: self.damaged })
    }
}

/// A copy frozen for a checkpoint.
pub struct CopyImage<S: State> {
    steps: VecDeque<Step>,
    snapshot: Option<S::Snapshot>,
    /// Ready once a durable state is synced.
    syncing: Option<S::Snapshot>,
}

enum Step {
    Entry(Vec<u8>),
    /// Whether the snapshot is partial is known only once it is ready.
    Start {
        to: Seqno,
        history: History,
    },
    Chunks,
}

impl<S: State> Default for CopyImage<S> {
    fn default() -> Self {
        Self { steps: VecDeque::new(), snapshot: None, syncing: None }
    }
}

impl<S: State> CopyImage<S> {
    fn queue(&mut self, entry: &Entry) {
        let mut bytes = Vec::new();
        entry.put(&mut bytes);
        self.steps.push_back(Step::Entry(bytes));
    }
}

impl<S: State> Image for CopyImage<S> {
    fn is_ready(&mut self) -> bool {
        self.snapshot.as_mut().is_none_or(Snapshot::is_ready)
            && self.syncing.as_mut().is_none_or(Snapshot::is_ready)
    }

    fn is_delta(&self) -> bool {
        self.snapshot.as_ref().is_some_and(|snapshot| snapshot.since() > 0)
    }

    fn whole_bytes(&self) -> Option<u64> {
        self.snapshot.as_ref()?.whole_bytes()
    }

    fn has_failed(&self) -> bool {
        self.snapshot.iter().chain(&self.syncing).any(Snapshot::has_failed)
    }

    fn next_entry(&mut self, out: &mut Vec<u8>) -> bool {
        match (self.steps.pop_front(), &mut self.snapshot) {
            (Some(Step::Entry(entry)), _) => out.extend_from_slice(&entry),
            (Some(Step::Start { to, history }), Some(snapshot)) => match snapshot.since() {
                0 => Entry::Data(Data::SnapshotStart { since: 0, to, history }).put(out),
                since => Entry::Delta { since, to, history }.put(out),
            },
            (Some(Step::Chunks), Some(snapshot)) => {
                Entry::Data(Data::SnapshotChunk(&[])).put(out);
                if snapshot.next_chunk(out) {
                    self.steps.push_front(Step::Chunks);
                }
            }
            _ => {}
        }
        !self.steps.is_empty()
    }
}
