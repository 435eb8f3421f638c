//! What is written to the journal, and what waits for it to be synced.

use std::collections::VecDeque;

use super::{PREFETCHED, Replicator};
use crate::codec::Body;
use crate::copy::Role;
use crate::entry::{Entry, put_encoded};
use crate::wire::{Data, Part, StreamId};
use crate::{CopyImage, Epoch, FIRST_OBSERVER_ID, LinkId, PartitionId, Seqno, State, StoredCopy};

/// The entries of all partitions, in numbered batches. The first batch of a run is 1.
#[derive(Default)]
pub(super) struct Journal {
    open_batch: Vec<u8>,
    last_issued: u64,
    pub last_synced: u64,
    /// The size of each batch that is issued but not synced, and their sum.
    unsynced_sizes: VecDeque<usize>,
    unsynced_bytes: usize,
    /// Each with the batch that it waits for. Credit and admission bound the queue.
    waiting: VecDeque<(u64, AfterSync)>,
}

pub(super) enum AfterSync {
    CountOwnRecords { partition: PartitionId, epoch: Epoch, seqno: Seqno },
    Acknowledge { partition: PartitionId, stream: StreamId, seqno: Seqno, received: u64 },
    ReturnLinkCredit { link: LinkId, received: u64 },
    AnswerElection { partition: PartitionId, epoch: Epoch },
}

impl AfterSync {
    fn partition(&self) -> Option<PartitionId> {
        match *self {
            Self::CountOwnRecords { partition, .. } | Self::Acknowledge { partition, .. } => {
                Some(partition)
            }
            _ => None,
        }
    }
}

impl Journal {
    /// A data part's entry has the kind and the body that it arrived with.
    #[inline(always)]
    pub fn append_part(&mut self, part: Part) {
        put_encoded(&mut self.open_batch, part.partition, part.kind, Body(&[], part.body));
    }

    #[inline(always)]
    pub fn append(&mut self, partition: PartitionId, entry: &Entry) {
        entry.put_in_batch(&mut self.open_batch, partition);
    }

    /// The copy is proven only once this is synced, or a crash would make it damaged again.
    #[inline]
    pub fn mark_repaired<S>(&mut self, partition: PartitionId, copy: &mut StoredCopy<S>) {
        if copy.needs_repair() {
            (copy.damaged, copy.gone_back, copy.salvaged) = (false, false, None);
            self.append(partition, &Entry::Repaired);
        }
    }

    /// Gives up the unread copy that this one stands in for. The partition has an active by now,
    /// which holds every committed write unless an operator has accepted their loss.
    pub fn replace_unread<S: State>(&mut self, partition: PartitionId, copy: &mut StoredCopy<S>) {
        if std::mem::take(&mut copy.is_stand_in) {
            self.append(partition, &Entry::Delete);
            self.append(partition, &Entry::Promise(copy.promised));
            if copy.needs_repair() {
                self.append(partition, &Entry::Damaged);
            }
            if S::IS_DURABLE {
                drop(copy.clear_state());
            }
        }
    }

    /// Does `work` once everything appended so far is synced.
    #[inline(always)]
    pub fn after_sync(&mut self, work: AfterSync) {
        self.waiting.push_back((self.last_batch(), work));
    }

    /// The batch that has the last entry so far.
    #[inline(always)]
    pub fn last_batch(&self) -> u64 {
        self.last_issued + u64::from(!self.open_batch.is_empty())
    }

    pub fn backlog_bytes(&self) -> usize {
        self.unsynced_bytes + self.open_batch.len()
    }

    pub fn has_open_batch(&self) -> bool {
        !self.open_batch.is_empty()
    }
}

/// A copy's part in a checkpoint.
pub enum Checkpoint<S: State> {
    /// Replaces the copy's entries in all the batches issued so far.
    Ready(CopyImage<S>),
    /// The node holds nothing of the partition.
    NoCopy,
    /// A snapshot is arriving, the state has failed, the copy is a stand-in, or entries are waiting
    /// for `poll_journal`. Ask again later.
    Busy,
}

impl<S: State> Replicator<S> {
    /// Takes the entries logged since the last call, if any, leaving `spare()` to collect the next.
    /// The host writes batches in order, and passes their numbers to `handle_synced`.
    pub fn poll_journal(&mut self, spare: impl FnOnce() -> Vec<u8>) -> Option<(u64, Vec<u8>)> {
        self.finish_synced_work();
        self.flush_proposals();
        self.advance_mending();
        let journal = &mut self.journal;
        if journal.open_batch.is_empty() {
            return None;
        }
        let batch = std::mem::replace(&mut journal.open_batch, spare());
        journal.open_batch.clear();
        journal.last_issued += 1;
        journal.unsynced_sizes.push_back(batch.len());
        journal.unsynced_bytes += batch.len();
        Some((journal.last_issued, batch))
    }

    /// Every batch up to this one is on the disk. If a sync fails, stop the process (rule W1).
    pub fn handle_synced(&mut self, batch: u64) {
        let journal = &mut self.journal;
        let newly_synced = batch.saturating_sub(journal.last_synced);
        journal.unsynced_bytes -=
            journal.unsynced_sizes.drain(..newly_synced as usize).sum::<usize>();
        journal.last_synced += newly_synced;
        self.finish_synced_work();
    }

    /// Freezes a copy. Call it right after `poll_journal`.
    pub fn checkpoint(&mut self, partition: PartitionId) -> Checkpoint<S> {
        self.freeze(partition, true)
    }

    /// Like [`Self::checkpoint`], but the image may be [a delta](crate::journal::Image::is_delta) on
    /// the last one, which the host must therefore have kept.
    pub fn checkpoint_changes(&mut self, partition: PartitionId) -> Checkpoint<S> {
        self.freeze(partition, false)
    }

    /// If a snapshot is arriving, a whole image of the copy without it. The host must keep the
    /// copy's entries from the last that [starts one](Entry::starts_snapshot) on, and replay them
    /// after the image. Its next image must be whole.
    pub fn checkpoint_beneath(&mut self, partition: PartitionId) -> Option<CopyImage<S>> {
        let is_between_batches = self.is_between_batches();
        let stored = &mut self.copies[usize::from(partition)].stored;
        (is_between_batches && stored.log.is_receiving_snapshot() && !stored.state_failed).then(
            || {
                let image = stored.freeze(true);
                stored.log.checkpointed = 0;
                image
            },
        )
    }

    /// Until the snapshot ends, no checkpoint writes the copy's changes.
    pub fn is_receiving_snapshot(&self, partition: PartitionId) -> bool {
        self.copy(partition).stored.log.is_receiving_snapshot()
    }

    fn is_between_batches(&self) -> bool {
        self.is_loaded && !self.journal.has_open_batch() && self.proposed.is_empty()
    }

    /// The next delta needs the deletions after this seqno. `None` if the next image is whole.
    pub fn checkpointed(&self, partition: PartitionId) -> Option<Seqno> {
        Some(self.copy(partition).stored.log.checkpointed).filter(|&seqno| seqno > 0)
    }

    fn freeze(&mut self, partition: PartitionId, is_whole: bool) -> Checkpoint<S> {
        self.apply(partition);
        let is_between_batches = self.is_between_batches();
        let copy = &mut self.copies[usize::from(partition)];
        if !is_between_batches
            || copy.stored.log.is_receiving_snapshot()
            || copy.stored.state_failed
            || copy.stored.is_stand_in
        {
            return Checkpoint::Busy;
        }
        // A durable state may have yet to delete itself, so the deletion is kept until it has synced.
        match copy.is_stored() || S::IS_DURABLE {
            true => Checkpoint::Ready(copy.stored.freeze(is_whole)),
            false => Checkpoint::NoCopy,
        }
    }

    /// Journals each active's new records as one run, and offers them to its streams.
    pub(super) fn flush_proposals(&mut self) {
        for partition in self.proposed.drain(..) {
            let copy = &mut self.copies[usize::from(partition)];
            let (Role::Active(active), log) = (&mut copy.role, &copy.stored.log) else { continue };
            let (after, seqno, epoch) = (active.journaled, log.last(), copy.stored.promised);
            let records = log.tail.range(after, seqno);
            let changes = Data::Changes { after, commit: log.commit(), records };
            self.journal.append(partition, &Entry::Data(changes));
            self.journal.after_sync(AfterSync::CountOwnRecords { partition, epoch, seqno });
            active.journaled = seqno;
            self.counters.record_bytes_logged += records.len() as u64;
            // No write waits for an observer, so its records gather until a commit notice is due.
            for stream in active.streams.iter_mut().filter(|it| it.peer < FIRST_OBSERVER_ID) {
                stream.wake(partition, self.links.get_mut(&stream.link).expect("it has a link"));
            }
        }
    }

    /// A commit point reaches the journal with the next records. If none come, it is journaled by
    /// itself, or a restart would ask for what changed since a point whose tombstones are gone.
    pub(super) fn journal_idle_commit(&mut self, partition: PartitionId) {
        let copy = &mut self.copies[usize::from(partition)];
        if matches!(copy.role, Role::Idle) {
            return;
        }
        let (log, commit) = (&copy.stored.log, copy.stored.log.commit());
        let is_idle = std::mem::replace(&mut copy.swept_commit, commit) == commit;
        if is_idle
            && commit == log.last()
            && commit != copy.idle_commit
            && !log.is_receiving_snapshot()
        {
            copy.idle_commit = commit;
            self.journal_commit(partition);
        }
    }

    /// A durable state needs this for every commit that it applies. Without it, a journal that has
    /// lost its end could take records that were later rolled back for the ones that the state has.
    pub(super) fn journal_commit(&mut self, partition: PartitionId) {
        let copy = self.copy(partition);
        let log = &copy.stored.log;
        let after = copy.active().map_or(log.last(), |active| active.journaled);
        let notice = Data::Changes { after, commit: log.commit(), records: &[] };
        self.journal.append(partition, &Entry::Data(notice));
    }

    fn finish_synced_work(&mut self) {
        let synced = self.journal.last_synced;
        for done in 0.. {
            if done % PREFETCHED == 0 {
                let next =
                    self.journal.waiting.iter().take(PREFETCHED).take_while(|it| it.0 <= synced);
                self.prefetch_copies(next.filter_map(|(_, work)| work.partition()));
            }
            let Some((_, work)) = self.journal.waiting.pop_front_if(|next| next.0 <= synced) else {
                break;
            };
            match work {
                AfterSync::CountOwnRecords { partition, epoch, seqno } => {
                    self.count_own_records(partition, epoch, seqno);
                }
                AfterSync::Acknowledge { partition, stream, seqno, received } => {
                    self.acknowledge(partition, stream, seqno, received);
                }
                AfterSync::ReturnLinkCredit { link, received } => {
                    self.return_link_credit(link, received);
                }
                AfterSync::AnswerElection { partition, epoch } => {
                    self.answer_election(partition, epoch);
                }
            }
        }
    }

    fn count_own_records(&mut self, partition: PartitionId, epoch: Epoch, seqno: Seqno) {
        let copy = &mut self.copies[usize::from(partition)];
        if let Role::Active(active) = &mut copy.role
            && copy.stored.promised == epoch
        {
            if active.synced < active.branch {
                self.have_proofs_changed |= !copy.is_proven;
                copy.is_proven = true;
                self.unreported.insert(partition);
            }
            active.synced = seqno;
            self.advance_commit(partition);
        }
    }
}
