//! The newest records of one log, in memory.

use std::collections::VecDeque;

use crate::Seqno;
use crate::prefetch::{prefetch, prefetch_at, prefetch_slice};
use crate::record::Record;

/// Most records are shorter, so this much is prefetched for one.
pub(crate) const USUAL_RECORD_BYTES: usize = 320;
/// The first record of an epoch is a branch, which says nothing of the others.
const RECORDS_FOR_A_MEAN: u64 = 8;
/// A buffer up to this size is kept for reuse, however little it holds.
const KEPT_CAPACITY: usize = 8 << 10;
/// One over this size goes as soon as it is empty. Large changes in turn to many partitions would
/// otherwise leave one in each.
const LARGE_CAPACITY: usize = 256 << 10;

/// Encoded records laid end to end, so that sending or journaling a run of them is one copy.
#[derive(Debug, Default)]
pub(crate) struct Tail {
    bytes: Vec<u8>,
    /// Where the first record starts in `bytes`.
    start: usize,
    /// Where each record ends in `bytes`.
    ends: VecDeque<usize>,
    /// The seqno before the first record.
    base: Seqno,
    /// The size of all the records that were ever pushed, and the seqno before them.
    pub pushed_bytes: u64,
    first_base: Seqno,
}

impl Tail {
    pub fn after(base: Seqno) -> Self {
        Self { base, first_base: base, ..Self::default() }
    }

    pub fn base(&self) -> Seqno {
        self.base
    }

    pub fn last(&self) -> Seqno {
        self.base + self.ends.len() as u64
    }

    /// Whether the records after `seqno` take over `bytes`. A short tail need not look them up.
    #[inline]
    pub fn has_more_after(&self, seqno: Seqno, bytes: usize) -> bool {
        self.bytes.len() - self.start > bytes && self.bytes.len() - self.end_of(seqno) > bytes
    }

    /// `None` until a few records have been pushed.
    pub fn mean_record_bytes(&self) -> Option<u64> {
        let count = self.last().saturating_sub(self.first_base);
        (count >= RECORDS_FOR_A_MEAN).then(|| self.pushed_bytes / count)
    }

    pub fn capacity_bytes(&self) -> usize {
        self.bytes.capacity() + self.ends.capacity() * size_of::<usize>()
    }

    /// Where the next push writes a record of a usual size.
    #[inline]
    pub fn prefetch_end(&self) {
        prefetch_at(self.bytes.as_ptr_range().end.cast::<[u8; USUAL_RECORD_BYTES]>());
        let (first, second) = self.ends.as_slices();
        let next = if second.is_empty() { first } else { second }.as_ptr_range().end;
        prefetch_at(next.wrapping_sub(1).cast::<[usize; 2]>());
    }

    /// The newest records, up to about this many bytes of them.
    #[inline]
    pub fn prefetch_newest(&self, bytes: usize) {
        prefetch_slice(&self.bytes[self.bytes.len().saturating_sub(bytes).max(self.start)..]);
        self.ends.front().into_iter().chain(self.ends.back()).for_each(|end| prefetch(end));
    }

    #[inline(always)]
    pub fn push(&mut self, record: Record) {
        let start = self.bytes.len();
        record.put(&mut self.bytes);
        self.pushed_bytes += (self.bytes.len() - start) as u64;
        self.ends.push_back(self.bytes.len());
    }

    /// The records after `after`, up to and including `to`.
    #[inline]
    pub fn range(&self, after: Seqno, to: Seqno) -> &[u8] {
        &self.bytes[self.end_of(after)..self.end_of(to)]
    }

    /// Where a batch that follows `after` ends: within `max_bytes`, or after its first record.
    #[inline]
    pub fn batch_end(&self, after: Seqno, max_bytes: usize) -> Seqno {
        let limit = self.end_of(after) + max_bytes;
        if self.bytes.len() <= limit {
            return self.last();
        }
        (self.base + self.ends.partition_point(|&end| end <= limit) as u64).max(after + 1)
    }

    /// Drops the records after `last`.
    pub fn truncate(&mut self, last: Seqno) {
        self.bytes.truncate(self.end_of(last));
        self.ends.truncate((last - self.base) as usize);
    }

    /// Drops the records up to and including `base`.
    #[inline]
    pub fn trim(&mut self, base: Seqno) {
        if base <= self.base {
            return;
        }
        self.start = self.end_of(base);
        self.ends.drain(..(base - self.base) as usize);
        self.base = base;
        // Moving the rest only when it is the smaller part keeps the cost per byte constant.
        if self.start >= 2 * (self.bytes.len() - self.start) {
            self.bytes.drain(..self.start);
            self.ends.iter_mut().for_each(|end| *end -= self.start);
            self.start = 0;
            if self.bytes.is_empty() && self.bytes.capacity() > LARGE_CAPACITY {
                self.bytes = Vec::new();
            }
        }
    }

    /// Gives back half of the memory that a burst left unused.
    pub fn shrink(&mut self) {
        if self.bytes.capacity() > KEPT_CAPACITY.max(8 * self.bytes.len()) {
            self.bytes.shrink_to(self.bytes.capacity() / 2);
            self.ends.shrink_to(self.ends.capacity() / 2);
        }
    }

    #[inline]
    fn end_of(&self, seqno: Seqno) -> usize {
        match (seqno - self.base).checked_sub(1) {
            Some(index) => self.ends[index as usize],
            None => self.start,
        }
    }
}
