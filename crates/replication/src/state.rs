//! The state machine that an embedder supplies.

use crate::{Changes, DiskQueue, Malformed, Seqno};

/// The largest change that every release takes.
pub const MAX_CHANGE_BYTES: usize = 16 << 20;
/// From cluster version 3 on, a change has this much more room, for notes about its effects.
pub const MAX_NOTE_BYTES: usize = 1 << 20;
/// The largest change that can be proposed.
pub const MAX_RECORD_BYTES: usize = MAX_CHANGE_BYTES + MAX_NOTE_BYTES;
/// The size that a snapshot's chunks should aim for. One may reach [`MAX_CHANGE_BYTES`].
pub const SNAPSHOT_CHUNK_BYTES: usize = 64 << 10;

/// One partition's committed state. `Default` is the state before any change.
///
/// A state in memory needs only the methods that have no default. The others let it live on
/// another thread or on disk.
pub trait State: Default + Send + 'static {
    /// What [`State::snapshot`] returns.
    type Snapshot: Snapshot;

    /// Whether the state keeps itself on disk. A checkpoint then holds only its position.
    const IS_DURABLE: bool = false;

    /// Whether [`State::apply`] can take this change. A peer that sends another loses its stream.
    fn is_valid_change(change: &[u8]) -> bool;

    /// Appends a change as an observer gets it, which must be no longer.
    fn put_change_for_observer(change: &[u8], out: &mut Vec<u8>) {
        out.extend_from_slice(change);
    }

    /// Applies a committed change. Seqnos rise, and skip the records that change nothing.
    fn apply(&mut self, seqno: Seqno, change: &[u8]);

    /// Applies a run of committed changes.
    fn apply_all(&mut self, changes: Changes) {
        Self::prefetch(changes.clone().map(|(_, change)| (&*self, change)));
        changes.for_each(|(seqno, change)| self.apply(seqno, change));
    }

    /// A hint that these changes are applied next, so that their cache misses can overlap.
    fn prefetch<'a>(_changes: impl Iterator<Item = (&'a Self, &'a [u8])>) {}

    /// Freezes what has changed after `since`, or everything if that is no longer known.
    fn snapshot(&self, since: Seqno) -> Self::Snapshot;

    /// A [`snapshot`](Self::snapshot) for another copy. Unlike an observer, a copy can take chunks that
    /// it [keeps](Self::keeps_chunk).
    fn snapshot_for_copy(&self, since: Seqno) -> Self::Snapshot {
        self.snapshot(since)
    }

    /// Where committed records can wait for a copy that is behind or away, once memory is full.
    fn disk_queue(&self) -> Option<Box<dyn DiskQueue>> {
        None
    }

    /// An independent copy of the committed state, on which an arriving snapshot is assembled.
    fn fork(&self) -> Self;

    /// Takes a snapshot's next chunk. A state that refuses one is thrown away.
    ///
    /// A full snapshot is absorbed by the default state. A partial one is absorbed by a fork of a
    /// state that stood anywhere from the snapshot's start to its end.
    fn absorb(&mut self, chunk: &[u8]) -> Result<(), Malformed>;

    /// Whether absorbing this chunk puts it on disk, so that it need not be journaled.
    fn keeps_chunk(_chunk: &[u8]) -> bool {
        false
    }

    /// Asked when its snapshot ends at `seqno`: what to journal in place of the chunks that it has
    /// kept, if any. They must be synced. An error says that they are no whole snapshot.
    fn receipt(&self, _seqno: Seqno) -> Result<Option<Vec<u8>>, Malformed> {
        Ok(None)
    }

    /// The same partition's state before any change.
    fn empty(&self) -> Self {
        Self::default()
    }

    /// Becomes `new`, an [`empty`](Self::empty) state or a fork that now stands at `seqno`.
    /// Returns what is to be dropped.
    fn replace(&mut self, new: Self, _seqno: Seqno) -> Self {
        std::mem::replace(self, new)
    }

    /// Whether it keeps up with what it is given. If not, its stream's data waits for
    /// [`Replicator::handle_state_ready`](crate::Replicator::handle_state_ready). After
    /// [`replace`](Self::replace), so does the snapshot's acknowledgement.
    fn has_room(&self) -> bool {
        true
    }

    /// The memory that applying a change can take, if that is far more than its length, and otherwise
    /// 0. The change may be invalid.
    fn expanded_bytes(_change: &[u8]) -> u64 {
        0
    }

    /// Like [`has_room`](Self::has_room), for such changes, which expand to `bytes` together. If it
    /// has, they are taken, or the first of them.
    fn has_room_to_expand(&self, _bytes: u64) -> bool {
        true
    }

    /// Its log has taken some, and it has been given those that are committed.
    fn note_expanded(&mut self, _bytes: u64) {}

    /// Whether every chunk so far is known to be good. A snapshot's end waits for that likewise.
    fn has_absorbed(&self) -> bool {
        true
    }

    /// About how much memory it takes, or 0 if that is not known.
    fn memory_bytes(&self) -> u64 {
        0
    }

    /// Whether a snapshot of this size should wait until others are in. It is asked again soon.
    fn postpones_snapshot(&self, _bytes: u64) -> bool {
        false
    }

    /// Sets aside the memory for it to grow to this size by a catch-up, in place of what it had set
    /// aside. Returns whether it did, which it must if `is_forced`. If not, the copy stays behind.
    fn reserve(&mut self, _bytes: u64, _is_forced: bool) -> bool {
        true
    }

    /// Follows [`reserve`](Self::reserve): the chunks that are coming take only about this much.
    fn expect_chunks(&mut self, _bytes: u64) {}

    /// A snapshot for a checkpoint at `seqno`. Of a durable state's image nothing is read: it need
    /// only become [ready](Snapshot::is_ready) once the state is synced up to there.
    fn image(&self, since: Seqno, _seqno: Seqno) -> Self::Snapshot {
        self.snapshot(since)
    }

    /// While loading, says that a checkpoint found this durable state synced up to `seqno`.
    fn resume(&mut self, _seqno: Seqno) {}
}

/// What depends on a snapshot for another copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    /// Only a move: all the partition's copies are in step.
    Low,
    /// The partition is short of a copy.
    Raised,
    /// Commits wait for it, or its partition's records pile up behind it.
    Highest,
}

/// A state, frozen at one seqno, that is read out in chunks while changes go on.
pub trait Snapshot: Send + 'static {
    /// Whether the other methods may be called now. One that is read out on another thread says no
    /// until it has its next chunk, and its host then starts a turn.
    fn is_ready(&mut self) -> bool {
        true
    }

    /// Precedes [`is_ready`](Self::is_ready) if it is for another copy. One that is not urgent may take
    /// its time, and so leave more to requests.
    fn set_urgency(&mut self, _urgency: Urgency) {}

    /// The seqno after which it holds every change: the one asked for, or 0 if it is a full image.
    fn since(&self) -> Seqno;

    /// About how large its chunks would be if it held everything, if that is known. Without it,
    /// checkpoints rewrite a growing state more often than they need to.
    fn whole_bytes(&self) -> Option<u64> {
        None
    }

    /// Whether [`next_chunk`](Self::next_chunk) may wait for a disk, and so belongs on another thread.
    fn reads_disk(&self) -> bool {
        false
    }

    /// Appends the next chunk, which may be empty, in a short time. Returns whether more follow.
    fn next_chunk(&mut self, out: &mut Vec<u8>) -> bool;

    /// Whether it ended before its last chunk, or will never be ready. It may be asked at any time.
    /// Of those that a replicator reads, only an [image](State::image) may fail.
    fn has_failed(&self) -> bool {
        false
    }
}
