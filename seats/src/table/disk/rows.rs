//! A collection's rows in the runs. Each run is one more [layer](crate::table::Collection) of them.

use std::ops::RangeInclusive;
use std::sync::Arc;

use braidstream_log::run::{Entry, Run};
use braidstream_replication::Seqno;

use super::Disk;
use super::cursor::{Cursor, entries_before, key_after};
use crate::table::Row;
use crate::table::item::RawRecord;
use crate::table::tree::Direction;

#[derive(Clone, Copy)]
pub struct StoredRows<'a> {
    pub(super) disk: &'a Disk,
    pub(super) key: &'a [u8],
}

impl<'a> StoredRows<'a> {
    /// The runs have every row up to here.
    pub fn seqno(self) -> Seqno {
        self.disk.seqno()
    }

    /// A rough size, from the indexes alone.
    pub fn estimated_bytes(self) -> usize {
        let in_run = |run: &Arc<Run>| {
            (self.blocks(run).count() - 1) * (run.loaded_bytes() as usize / run.block_count())
        };
        self.disk.stack.runs().iter().filter(|run| run.block_count() > 0).map(in_run).sum()
    }

    pub fn get(self, subkey: &[u8]) -> Option<Row<'a>> {
        let (depth, entry) = self.disk.versions(self.key, Some(subkey)).next()?;
        self.row_in(entry).filter(|_| self.depths().any(|it| it == depth))
    }

    /// Each run's rows, the newest run first, going away from the place just before this subkey.
    pub fn walks(
        self,
        direction: Direction,
        from: &[u8],
    ) -> impl Iterator<Item = impl Iterator<Item = Row<'a>> + use<'a>> {
        self.runs().map(move |run| {
            let (source, from) = ((&self.disk.reads, run), (self.key, Some(from)));
            Cursor::new(source, direction, from, self.blocks(run))
                .map_while(move |entry| self.row_in(entry))
        })
    }

    /// How many live rows are before this subkey.
    pub fn count_before(self, subkey: &[u8]) -> usize {
        let in_run = |run| {
            let [all, others] = [Some(subkey), None].map(|it| self.net_rows_before(run, it));
            Some(all? - others?)
        };
        self.runs().filter_map(in_run).sum::<i64>().try_into().unwrap_or(0)
    }

    /// Each run's last subkey that `is_before`, whether or not its row is live.
    pub fn last_subkeys(self, is_before: impl Fn(&[u8]) -> bool) -> impl Iterator<Item = &'a [u8]> {
        let reads = &self.disk.reads;
        self.runs().filter_map(move |run| {
            // Past a missing block the search would go astray, and ask for useless ones.
            let is_before = |key: &[u8], subkey: Option<&[u8]>| match subkey {
                Some(subkey) if key == self.key => !reads.is_incomplete() && is_before(subkey),
                _ => key <= self.key,
            };
            let index = last_that(self.blocks(run), |index| {
                let line = run.line(index);
                is_before(line.key, line.subkey)
            });
            let block = reads.block(run, index)?;
            let last = last_that(0..=block.len() - 1, |index| {
                let entry = block.entry(index);
                is_before(entry.key, entry.subkey)
            });
            Some(self.row_in(block.entry(last))?.subkey)
        })
    }

    /// The places in the stack of the runs that have its head, down to the one that starts it.
    fn depths(self) -> impl Iterator<Item = usize> {
        let (mut heads, mut has_started) = (self.disk.versions(self.key, None), false);
        std::iter::from_fn(move || {
            let (depth, head) = if has_started { None } else { heads.next() }?;
            has_started = RawRecord::from(head).row_edits()?.is_new();
            Some(depth)
        })
    }

    fn runs(self) -> impl Iterator<Item = &'a Arc<Run>> {
        self.depths().map(move |depth| &self.disk.stack.runs()[depth])
    }

    /// Those that may have its rows.
    fn blocks(self, run: &Run) -> RangeInclusive<usize> {
        run.seek(self.key, None)..=run.seek(&key_after(self.key), None)
    }

    /// The rows that the run creates before this place, of all keys, less those that it removes.
    fn net_rows_before(self, run: &Arc<Run>, subkey: Option<&[u8]>) -> Option<i64> {
        let index = run.seek(self.key, subkey);
        let block = self.disk.reads.block(run, index)?;
        let entries = (0..entries_before(block, (self.key, subkey))).map(|at| block.entry(at));
        let rows = entries.filter(|entry| entry.subkey.is_some());
        let in_block: i64 = rows.map(|row| i64::from(row.kind != 0) - i64::from(row.existed)).sum();
        Some(run.line(index).rows_before + in_block)
    }

    fn row_in(self, entry: Entry<'a>) -> Option<Row<'a>> {
        Row::of(entry).filter(|_| entry.key == self.key)
    }
}

/// A binary search, which takes the first index to hold.
fn last_that(indexes: RangeInclusive<usize>, holds: impl Fn(usize) -> bool) -> usize {
    let (mut low, mut high) = indexes.into_inner();
    while low < high {
        let middle = high - (high - low) / 2;
        (low, high) = if holds(middle) { (middle, high) } else { (low, middle - 1) };
    }
    low
}
