//! The newest records of one log, in memory.

use smallvec::SmallVec;

use crate::Seqno;
use crate::prefetch::{prefetch, prefetch_at, prefetch_slice};
use crate::record::Record;

/// Most records are shorter, so this much is prefetched for one.
pub(crate) const USUAL_RECORD_BYTES: usize = 320;
/// A buffer up to this size is kept for reuse, however little it holds.
const KEPT_CAPACITY: usize = 8 << 10;
/// One over this size goes as soon as it is empty. Large changes in turn to many partitions would
/// otherwise leave one in each.
const LARGE_CAPACITY: usize = 256 << 10;

/// Encoded records laid end to end, so that sending or journaling a run of them is one copy.
#[derive(Debug, Default)]
pub(crate) struct Tail {
    bytes: Vec<u8>,
    /// Where the first record starts in `bytes`, and how many dropped ones lie before it.
    start: usize,
    dropped: usize,
    /// Where each record ends in `bytes`. A few are kept in place, which saves a cache miss.
    ends: SmallVec<[u32; 12]>,
    /// The seqno before the first record.
    base: Seqno,
    /// The size of all the records that were ever pushed.
    pub pushed_bytes: u64,
}

impl Tail {
    pub fn after(base: Seqno) -> Self {
        Self { base, ..Self::default() }
    }

    pub fn base(&self) -> Seqno {
        self.base
    }

    pub fn last(&self) -> Seqno {
        self.base + (self.ends.len() - self.dropped) as u64
    }

    /// Whether the records after `seqno` take over `bytes`. A short tail need not look them up.
    #[inline]
    pub fn has_more_after(&self, seqno: Seqno, bytes: usize) -> bool {
        self.bytes.len() - self.start > bytes && self.bytes.len() - self.end_of(seqno) > bytes
    }

    pub fn capacity_bytes(&self) -> usize {
        self.bytes.capacity()
            + usize::from(self.ends.spilled()) * self.ends.capacity() * size_of::<u32>()
    }

    /// Where the next push writes a record of a usual size.
    #[inline]
    pub fn prefetch_end(&self) {
        prefetch_at(self.bytes.as_ptr_range().end.cast::<[u8; USUAL_RECORD_BYTES]>());
        prefetch_at(self.ends.as_ptr_range().end.wrapping_sub(1).cast::<[u32; 2]>());
    }

    /// The newest records, up to about this many bytes of them.
    #[inline]
    pub fn prefetch_newest(&self, bytes: usize) {
        prefetch_slice(&self.bytes[self.bytes.len().saturating_sub(bytes).max(self.start)..]);
        self.ends.first().into_iter().chain(self.ends.last()).for_each(|end| prefetch(end));
    }

    #[inline(always)]
    pub fn push(&mut self, record: Record) {
        let start = self.bytes.len();
        record.put(&mut self.bytes);
        self.pushed_bytes += (self.bytes.len() - start) as u64;
        self.ends.push(self.bytes.len().try_into().expect("budgets keep a tail under 4 GiB"));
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
        let fitting = self.ends[self.dropped..].partition_point(|&end| end as usize <= limit);
        (self.base + fitting as u64).max(after + 1)
    }

    /// Drops the records after `last`.
    pub fn truncate(&mut self, last: Seqno) {
        self.bytes.truncate(self.end_of(last));
        self.ends.truncate(self.dropped + (last - self.base) as usize);
    }

    /// Drops the records up to and including `base`.
    #[inline]
    pub fn trim(&mut self, base: Seqno) {
        if base <= self.base {
            return;
        }
        self.start = self.end_of(base);
        self.dropped += (base - self.base) as usize;
        self.base = base;
        // Moving the rest only when it is the smaller part keeps the cost per byte constant.
        if self.start >= 2 * (self.bytes.len() - self.start) {
            self.bytes.drain(..self.start);
            self.ends.drain(..std::mem::take(&mut self.dropped));
            self.ends.iter_mut().for_each(|end| *end -= self.start as u32);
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
            self.ends.shrink_to_fit();
        }
    }

    #[inline]
    fn end_of(&self, seqno: Seqno) -> usize {
        match (seqno - self.base).checked_sub(1) {
            Some(index) => self.ends[self.dropped + index as usize] as usize,
            None => self.start,
        }
    }
}
