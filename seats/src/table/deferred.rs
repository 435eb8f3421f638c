//! Committed changes that a busy replica keeps as bytes, in place of applying them (rule P5).
//!
//! The items stay as they were before the first of them. An image [folds](super::fold) the changes
//! over the items, and once that run is on disk the table drops both.

use std::collections::VecDeque;
use std::mem::take;

use braidstream_log::run::Footer;
use braidstream_replication::Seqno;
use braidstream_replication::codec::{Reader, put_bytes, put_varint};
use braidstream_replication::prefetch::prefetch_at;
use triomphe::Arc;

use crate::table::Table;
use crate::table::free::free_in_background;
use crate::table::items::Tally;
use crate::table::size::{Growth, Outline};

/// A chunk is also one step of catching up.
const CHUNK_BYTES: usize = 16 << 10;
/// A longer change costs more to copy once again than to apply.
const MAX_CHANGE_BYTES: usize = 4 << 10;
/// The most that a change's seqno and length take in a chunk.
const CHANGE_OVERHEAD_BYTES: usize = 12;

#[derive(Default)]
pub struct Deferred {
    /// Oldest first. Images share them.
    sealed: VecDeque<Arc<Chunk>>,
    open: Chunk,
    total: Summary,
}

#[derive(Default)]
pub struct Chunk {
    /// Each change follows its seqno and its length.
    pub bytes: Vec<u8>,
    pub last: Seqno,
    summary: Summary,
}

/// What some changes take and do.
#[derive(Clone, Copy, Default)]
struct Summary {
    held_bytes: usize,
    /// Of all the items and tombstones that applying them would make.
    item_bytes: usize,
    growth: Growth,
}

impl Summary {
    /// Adds `other`, or takes it off if `sign` is -1.
    #[inline]
    fn add(&mut self, other: Self, sign: isize) {
        self.held_bytes = self.held_bytes.strict_add_signed(sign * other.held_bytes as isize);
        self.item_bytes = self.item_bytes.strict_add_signed(sign * other.item_bytes as isize);
        self.growth.keys += sign as i64 * other.growth.keys;
        self.growth.bytes += sign as i64 * other.growth.bytes;
    }
}

impl Chunk {
    pub fn changes(&self) -> impl Iterator<Item = (Seqno, &[u8])> + Clone {
        let mut rest = &self.bytes[..];
        std::iter::from_fn(move || {
            let mut reader = Reader(rest);
            let change = (reader.varint().ok()?, reader.bytes().ok()?);
            rest = reader.0;
            Some(change)
        })
    }
}

impl Deferred {
    #[inline]
    pub fn memory_bytes(&self) -> usize {
        self.total.held_bytes
    }

    /// The live keys after these changes.
    #[inline]
    pub fn keys_after(&self, before: Tally) -> Tally {
        before.grown(self.total.growth)
    }

    #[inline]
    fn push(&mut self, seqno: Seqno, change: &[u8], mut summary: Summary) {
        let room = self.open.bytes.capacity() - self.open.bytes.len();
        if change.len() + CHANGE_OVERHEAD_BYTES > room {
            self.seal();
            // Most of a node's thousands of tables get few changes, so their first chunks are small.
            let bytes = self.total.held_bytes.max(2 * (change.len() + CHANGE_OVERHEAD_BYTES));
            summary.held_bytes = bytes.next_power_of_two().min(CHUNK_BYTES);
            self.open.bytes.reserve_exact(summary.held_bytes);
        }
        put_varint(&mut self.open.bytes, seqno);
        put_bytes(&mut self.open.bytes, change);
        self.open.last = seqno;
        self.open.summary.add(summary, 1);
        self.total.add(summary, 1);
    }

    /// Starts to load the place of the next changes. Returns whether there are earlier ones.
    #[inline]
    pub fn prefetch_end(&self) -> bool {
        prefetch_at(self.open.bytes.as_ptr_range().end.cast::<[u8; 256]>());
        self.total.held_bytes > 0
    }

    fn seal(&mut self) {
        if !self.open.bytes.is_empty() {
            self.sealed.push_back(Arc::new(take(&mut self.open)));
        }
    }

    /// All the changes so far, for an image. Later ones go in other chunks.
    pub fn share(&mut self) -> Vec<Arc<Chunk>> {
        self.seal();
        self.sealed.iter().cloned().collect()
    }

    /// Takes the first chunk, unless it ends after `limit`.
    fn pop(&mut self, limit: Seqno) -> Option<Arc<Chunk>> {
        let chunk = self.sealed.pop_front_if(|chunk| chunk.last <= limit)?;
        self.total.add(chunk.summary, -1);
        Some(chunk)
    }
}

impl Table {
    /// Keeps a committed change without applying it, and returns whether it has. Until it has
    /// [caught up](Self::catch_up), only its images and its sizes show that change.
    #[inline]
    pub fn defer(&mut self, seqno: Seqno, change: &[u8]) -> bool {
        if change.len() > MAX_CHANGE_BYTES
            || self.pending.memory_bytes() + self.events.memory_bytes() > 0
        {
            return false;
        }
        // A fold reads no key, so the change must say all that its keys hold, and how the data grows.
        let Outline { growth: Some(growth), has_edits: false, item_bytes, .. } =
            Outline::of(change)
        else {
            return false;
        };
        // One that has only notes must count as deferred too.
        let summary = Summary { held_bytes: 0, item_bytes: item_bytes.max(1), growth };
        self.deferred.push(seqno, change, summary);
        self.metadata.follow(seqno, change);
        true
    }

    /// The most that applying the deferred changes could add to its memory. It is 0 only if there are none.
    #[inline]
    pub fn deferred_bytes(&self) -> usize {
        self.deferred.total.item_bytes
    }

    /// Applies the first few of the deferred changes.
    pub fn catch_up(&mut self) {
        self.deferred.seal();
        if let Some(chunk) = self.deferred.pop(Seqno::MAX) {
            self.apply_all(chunk.changes());
        }
    }

    /// The seqno of the last change that reads see.
    pub fn applied_seqno(&self) -> Seqno {
        self.items.seqno
    }

    /// If its newest run has changes that were never applied, any item in memory may be out of date.
    /// So it drops them all, with those changes, and goes on from the runs alone.
    pub(super) fn skip_folded(&mut self, footer: Footer) {
        let (mut total, mut last) = (self.items.total, None);
        while let Some(chunk) = self.deferred.pop(footer.seqno) {
            (total, last) = (total.grown(chunk.summary.growth), Some(chunk.last));
        }
        let Some(last) = last else { return };
        assert_eq!(last, footer.seqno, "the run is a fold of these changes");
        tracing::debug!(seqno = footer.seqno, "a checkpoint has folded deferred changes");
        let mut old = take(&mut self.items);
        std::mem::swap(&mut self.items.residency, &mut old.residency);
        (self.items.seqno, self.items.purged) = (footer.seqno, old.purged);
        self.items.spares_tombstones = old.spares_tombstones;
        self.items.residency.is_cold = true;
        self.items.total = total;
        self.deadlines.note_evicted(footer.seqno);
        if old.pages.len() > 1 {
            free_in_background(Box::new(old.pages));
        }
    }
}
