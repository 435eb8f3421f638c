//! A failed active replaces its state with one that it has mended (rule D5).
//!
//! The new state may lack keys, so it takes the next seqno. Every other copy is then behind, and
//! needs a whole snapshot. If they elect another instead, this copy takes a whole snapshot of that.

use super::Replicator;
use super::journaling::AfterSync;
use crate::copy::Role;
use crate::entry::Entry;
use crate::wire::{Data, EndReason};
use crate::{Epoch, FIRST_OBSERVER_ID, Millis, PartitionId, Seqno, Snapshot, State};

/// The snapshot that an active is giving to itself.
pub(crate) struct Mending<S: State> {
    /// `None` after its last chunk.
    unread: Option<S::Snapshot>,
    advanced_at: Millis,
}

impl<S: State> Replicator<S> {
    /// If this is a failed active, commits its whole log, and starts to absorb what `freeze` gives:
    /// a whole snapshot for that seqno, in chunks that the state [keeps](State::keeps_chunk).
    /// The host must first have given up the replies that wait for the partition.
    pub fn begin_mending(
        &mut self,
        partition: PartitionId,
        freeze: impl FnOnce(&S, Seqno) -> S::Snapshot,
    ) -> bool {
        self.flush_proposals();
        let copy = &mut self.copies[usize::from(partition)];
        let (Role::Active(active), true) = (&mut copy.role, copy.stored.state_failed) else {
            return false;
        };
        let (agreed, log) = (copy.stored.log.agreed_commit(), &mut copy.stored.log);
        let (to, history) = (log.last() + 1, log.history().clone());
        log.committed_alone = (agreed, to);
        self.journal.append(partition, &Entry::CommittedAlone(agreed, to));
        (active.branch, active.is_unconfirmed) = (log.last(), true);
        log.commit_to(log.last());
        log.apply();
        let unread = Some(freeze(&log.state, to));
        active.mending = Some(Box::new(Mending { unread, advanced_at: self.now }));
        let start = Data::SnapshotStart { since: 0, to, history };
        let abandoned = log.receive(&start, copy.stored.promised).expect("it follows the log");
        self.journal_commit(partition);
        self.journal.append(partition, &Entry::Data(start));
        self.retire(abandoned);
        self.end_outbound_where(partition, EndReason::NotActive, |it| it.peer >= FIRST_OBSERVER_ID);
        self.unreported.insert(partition);
        self.mending.insert(partition);
        true
    }

    /// The epoch and the seqno of the copy's commit point, unless it is empty.
    pub fn committed(&self, partition: PartitionId) -> Option<(Epoch, Seqno)> {
        let commit = self.copy(partition).stored.log.commit();
        Some((self.epoch_at(partition, commit)?, commit))
    }

    /// The record before that, if a mending has only just taken the last seqno. A log that has missed
    /// the mending has the same keys there, but for any that were given up.
    pub fn before_mending(&self, partition: PartitionId) -> Option<(Epoch, Seqno)> {
        let stored = &self.copy(partition).stored;
        let seqno = stored.log.committed_alone.1.checked_sub(1)?;
        Some((self.epoch_at(partition, seqno)?, seqno)).filter(|_| stored.commit() == seqno + 1)
    }

    /// The epoch of the copy's record at `seqno`. Two logs that agree on it are the same up to there.
    pub fn epoch_at(&self, partition: PartitionId, seqno: Seqno) -> Option<Epoch> {
        let log = &self.copy(partition).stored.log;
        log.history().epoch_at(seqno).filter(|_| seqno <= log.last())
    }

    /// Once this is false, the state has been rebuilt or the attempt has failed.
    pub fn is_mending(&self, partition: PartitionId) -> bool {
        self.mending.contains(&partition) || self.copy(partition).is_installing
    }

    pub(super) fn advance_mending(&mut self) {
        for partition in std::mem::take(&mut self.mending) {
            match self.take_mended_chunks(partition) {
                Some(true) => self.install_mended(partition),
                Some(false) => _ = self.mending.insert(partition),
                None => self.give_up_mending(partition),
            }
        }
    }

    /// Returns whether all of them are on disk, or `None` if they never will be.
    fn take_mended_chunks(&mut self, partition: PartitionId) -> Option<bool> {
        let copy = &mut self.copies[usize::from(partition)];
        let (Role::Active(active), log) = (&mut copy.role, &mut copy.stored.log) else {
            return None;
        };
        let mending = active.mending.as_mut().filter(|_| log.is_receiving_snapshot())?;
        while let Some(snapshot) = &mut mending.unread
            && log.has_room_for_chunk()
            && snapshot.is_ready()
        {
            let mut chunk = Vec::new();
            mending.unread.take_if(|snapshot| !snapshot.next_chunk(&mut chunk));
            log.receive(&Data::SnapshotChunk(&chunk), copy.stored.promised).ok()?;
            mending.advanced_at = self.now;
        }
        match mending.unread.is_none() && log.has_absorbed() {
            true => log.receipt().ok().map(|_| true),
            false => (self.now - mending.advanced_at <= self.settings.stall_limit).then_some(false),
        }
    }

    fn install_mended(&mut self, partition: PartitionId) {
        self.end_outbound_where(partition, EndReason::Closed, |_| true);
        let copy = &mut self.copies[usize::from(partition)];
        let (Role::Active(active), log) = (&mut copy.role, &mut copy.stored.log) else { return };
        let receipt = log.receipt().ok().flatten().expect("its chunks were kept");
        let epoch = copy.stored.promised;
        let replaced = log.receive(&Data::SnapshotEnd, epoch).expect("it has begun");
        let seqno = log.last();
        (active.mending, active.branch, active.journaled) = (None, seqno, seqno);
        copy.is_installing = !log.state.has_room();
        let interrupted = std::mem::take(&mut copy.interrupted);
        self.journal.append(partition, &Entry::Data(Data::SnapshotEnd));
        self.journal.append(partition, &Entry::Receipt(&receipt));
        self.journal.after_sync(AfterSync::CountOwnRecords { partition, epoch, seqno });
        self.retire(Some((replaced, interrupted)));
    }

    fn give_up_mending(&mut self, partition: PartitionId) {
        let role = &mut self.copies[usize::from(partition)].role;
        if let Role::Active(active) = role
            && active.mending.take().is_some()
        {
            self.abandon_snapshot(partition);
            self.advance_commit(partition);
        }
    }
}
