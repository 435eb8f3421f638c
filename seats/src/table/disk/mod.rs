//! The part of a table that is on disk: a stack of [sorted runs](braidstream_log::run).
//!
//! Memory has every key that has changed since the newest run, so a lookup comes here only for a key
//! that memory lacks. A block that is not at hand reads as empty, and [`Reads`] then has the work redone.

mod cursor;
mod expiry;
mod rows;
mod scan;
mod snapshot;

use std::sync::Arc;

use braidstream_log::run::{Entry, Filter, Footer, Run, Stack, key_hash, row_hash};
use braidstream_node::{Reads, Wanted};
use braidstream_replication::Seqno;
use braidstream_replication::prefetch::prefetch_before;
use smallvec::SmallVec;

pub use self::expiry::Deadlines;
use self::rows::Hints;
pub use self::rows::{StoredRanks, StoredRows};
pub use self::scan::BOOKMARK_BITS;
use self::scan::Bookmarks;
pub use self::snapshot::{MergedSnapshot, Piece};
use crate::table::item::RawRecord;
use crate::table::{Record, Value};

/// Few stacks have more runs.
const INLINE_FILTERS: usize = 14;

/// What each request touches comes first.
#[repr(C)]
pub struct Disk {
    pub reads: Reads,
    /// The newest run's.
    footer: Footer,
    /// Each run's [only one](Run::only_filter). A new key asks them all, and would take two more cache
    /// misses to reach each through its run.
    filters: SmallVec<[Option<Filter>; INLINE_FILTERS]>,
    /// Never empty.
    stack: Stack,
    bookmarks: Bookmarks,
    hints: Hints,
}

impl Clone for Disk {
    fn clone(&self) -> Self {
        Self::new(self.stack.clone())
    }
}

impl Disk {
    pub fn new(stack: Stack) -> Self {
        let (footer, (reads, bookmarks, hints)) = (stack.runs()[0].footer(), Default::default());
        let filters = stack.runs().iter().map(|run| run.only_filter().cloned()).collect();
        Self { reads, footer, filters, stack, bookmarks, hints }
    }

    /// Starts to load what any work on its table touches.
    #[inline]
    pub fn prefetch(&self) {
        prefetch_before(self, &self.footer);
    }

    /// The same, with what [`Self::prefetch_filters`] reads.
    #[inline]
    pub fn prefetch_for_lookups(&self) {
        prefetch_before(self, &self.stack);
    }

    /// Starts to load all that it takes to find a key absent.
    #[inline]
    pub fn prefetch_filters(&self, key: &[u8]) {
        let hash = key_hash(key, self.footer.seed);
        for (depth, filter) in self.filters.iter().enumerate() {
            match filter {
                Some(filter) => filter.prefetch(hash),
                None => self.stack.runs()[depth].prefetch_filter(key, hash),
            }
        }
    }

    pub fn replace_stack(&mut self, stack: Stack) {
        *self = Self { bookmarks: std::mem::take(&mut self.bookmarks), ..Self::new(stack) };
    }

    pub fn stack(&self) -> &Stack {
        &self.stack
    }

    /// The runs have every change up to here.
    #[inline]
    pub fn seqno(&self) -> Seqno {
        self.footer.seqno
    }

    /// The key as the runs have it, which may be a tombstone.
    #[inline(never)]
    pub fn record(&self, key: &[u8]) -> Option<Record<'_>> {
        let entry = self.reads.found(key).or_else(|| Some(self.versions(key, None).next()?.1))?;
        let mut record = RawRecord::from(entry).record();
        if let Some(Value::Collection(rows)) = record.entry.as_mut().map(|it| &mut it.value) {
            *rows = rows.over(self.rows(entry.key));
        }
        Some(record)
    }

    /// Has the block read in which [`Self::record`] would look first.
    pub fn look_ahead(&self, request: usize, key: &[u8], wanted: &mut Wanted) {
        if let Some((_, run, block)) = self.places(key, None).next() {
            wanted.add(request, &self.reads, (run, block), key);
        }
    }

    pub fn is_live(&self, key: &[u8]) -> bool {
        self.record(key).is_some_and(|record| record.entry.is_some())
    }

    /// About how much a lookup of the key reads, from the indexes alone.
    pub fn lookup_bytes(&self, key: &[u8]) -> usize {
        let hash = key_hash(key, self.footer.seed);
        let in_run = |run: &Arc<Run>| Some(run.line(run.find(key, None, hash)?).stored_bytes);
        self.stack.runs().iter().find_map(in_run).unwrap_or(0) as usize
    }

    pub fn rows<'a>(&'a self, key: &'a [u8]) -> StoredRows<'a> {
        StoredRows { disk: self, key }
    }

    /// A key's or a row's entries, newest first, each with its run's place in the stack.
    #[inline]
    fn versions<'a>(
        &'a self,
        key: &[u8],
        subkey: Option<&[u8]>,
    ) -> impl Iterator<Item = (usize, Entry<'a>)> {
        self.versions_in(|_| true, key, subkey)
    }

    /// The same, from only the runs whose places are wanted.
    #[inline]
    fn versions_in<'a>(
        &'a self,
        is_wanted: impl Fn(usize) -> bool,
        key: &[u8],
        subkey: Option<&[u8]>,
    ) -> impl Iterator<Item = (usize, Entry<'a>)> {
        // A filter is seldom wrong, so the runs below a block that is missing are not worth reading.
        let blocks = self.places(key, subkey).filter(move |&(depth, ..)| is_wanted(depth));
        let blocks = blocks.map_while(|(depth, run, at)| Some((depth, self.reads.block(run, at)?)));
        blocks.filter_map(move |(depth, block)| {
            Some((depth, block.entry(block.search(key, subkey).ok()?)))
        })
    }

    /// The runs that may have an entry, newest first, each with its place in the stack and the block.
    #[inline]
    fn places(
        &self,
        key: &[u8],
        subkey: Option<&[u8]>,
    ) -> impl Iterator<Item = (usize, &Arc<Run>, usize)> {
        let hash = key_hash(key, self.footer.seed);
        let hash = subkey.map_or(hash, |subkey| row_hash(subkey, hash));
        self.filters.iter().enumerate().filter_map(move |(depth, filter)| {
            let may_have = filter.as_ref().is_none_or(|filter| filter.admits(hash));
            let run = may_have.then(|| &self.stack.runs()[depth])?;
            Some((depth, run, run.find(key, subkey, hash)?))
        })
    }
}
