//! A collection's rows in the runs. Each run is one more [layer](crate::table::Collection) of them.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::rc::Rc;
use std::sync::Arc;

use braidstream_log::run::{DataBlock, Entry, Line, Run};
use braidstream_replication::Seqno;
use either::Either;

use super::Disk;
use super::cursor::{
    Cursor, READ_AHEAD_BYTES, READ_AHEAD_FACTOR, entries_before, is_unread, key_after, last_that,
};
use crate::table::Row;
use crate::table::collection::merge_layers;
use crate::table::item::RawRecord;
use crate::table::tree::Direction;

const MAX_HINTS: usize = 4;
const MAX_HINT_BYTES: usize = 1 << 10;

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

    pub fn get(self, subkey: &[u8]) -> Option<Row<'a>> {
        let is_in_run = |depth| self.is_in_run(depth);
        let (_, entry) = self.disk.versions_in(is_in_run, self.key, Some(subkey)).next()?;
        self.row_in(entry)
    }

    /// Whether the row is live. It keeps no block, and reads no [lone row](Line::is_lone_row).
    pub fn has(self, subkey: &[u8]) -> bool {
        let name = (self.key, Some(subkey));
        for (depth, run, at) in self.disk.places(name.0, name.1) {
            let kind = match run.line(at) {
                _ if !self.is_in_run(depth) => None,
                Line { is_lone_row: true, key, subkey, .. } => ((key, subkey) == name).then_some(1),
                _ => {
                    let look =
                        |it: &DataBlock| Some(it.entry(it.search(name.0, name.1).ok()?).kind);
                    self.disk.reads.look_in(run, at, look).unwrap_or(Some(0))
                }
            };
            if let Some(kind) = kind {
                return kind != 0;
            }
        }
        false
    }

    /// Other runs have only the rows of collections that it replaced, which must cost no read.
    fn is_in_run(self, depth: usize) -> bool {
        match self.known_extents() {
            Some(extents) => extents.iter().any(|it| it.depth == depth),
            None => self.heads().any(|(it, _)| it == depth),
        }
    }

    /// The runs' rows under these layers, which are given from the top down. No large value that one of
    /// them hides is read.
    pub fn walk_under<I: Iterator<Item = Row<'a>>>(
        self,
        above: Vec<I>,
        direction: Direction,
        from: &[u8],
    ) -> impl Iterator<Item = Row<'a>> + use<'a, I> {
        let has_skipped = Rc::new(Cell::new(false));
        let own = Either::Right(self.walk(direction, from, &has_skipped));
        let layers = above.into_iter().map(Either::Left).chain([own]).collect();
        self.read_values(merge_layers(layers, direction).map(move |row| match row.value {
            // A skipped block may have a newer value, unless the row is newer than all runs.
            Some(_) if has_skipped.get() && (1..=self.seqno()).contains(&row.seqno) => {
                let newest = self.get(row.subkey).unwrap_or(row);
                if row.value.is_some_and(is_unread) {
                    self.disk.hints.walked_bytes.update(|it| it + newest.byte_len() as u64);
                }
                newest
            }
            _ => row,
        }))
    }

    /// The runs' rows as one layer, going away from the place just before this subkey. It may leave
    /// out tombstones that hide nothing, of which a set with many passing members has millions.
    /// Large values are left to [`Self::read_values`].
    fn walk(
        self,
        direction: Direction,
        from: &[u8],
        has_skipped: &Rc<Cell<bool>>,
    ) -> impl Iterator<Item = Row<'a>> + use<'a> {
        let in_run = |extent: &Extent| {
            Cursor::new(
                (&self.disk.reads, self.run(extent)),
                direction,
                (self.key, Some(from)),
                extent.blocks.clone(),
                Some(Rc::clone(has_skipped)),
            )
            .map_while(move |entry| self.row_in(entry))
            .filter(|row| row.existed || row.value.is_some())
            .inspect(move |row| {
                self.disk.hints.walked_bytes.update(|it| it + row.byte_len() as u64)
            })
        };
        let layers = self.extents().iter().map(in_run).collect();
        merge_layers(layers, direction)
    }

    /// Reads the values that a walk has left out, of the rows that no layer above has hidden. It ends at
    /// one that is not at hand, and asks for the next few too.
    fn read_values(self, mut rows: impl Iterator<Item = Row<'a>>) -> impl Iterator<Item = Row<'a>> {
        let mut passed = 0;
        let next = move || {
            let row = self.with_value(rows.next()?);
            if row.is_none() {
                let limit = self.walked_bytes() + READ_AHEAD_BYTES as u64;
                let ahead = rows.by_ref().take(passed * READ_AHEAD_FACTOR);
                let blocks = ahead.map(|row| self.walk_to_value(row));
                let blocks = blocks.take_while(|_| self.walked_bytes() <= limit).flatten();
                blocks.for_each(|(run, index)| _ = self.disk.reads.block(run, index));
            }
            passed += 1;
            row
        };
        std::iter::from_fn(next).fuse()
    }

    fn with_value(self, row: Row<'a>) -> Option<Row<'a>> {
        let Some((run, index)) = self.walk_to_value(row) else { return Some(row) };
        Some(Row { value: Some(self.disk.reads.block(run, index)?.entry(0).value), ..row })
    }

    /// If the row is unread, gives its block, and counts that as walked.
    fn walk_to_value(self, Row { subkey, value, .. }: Row) -> Option<(&'a Arc<Run>, usize)> {
        value.filter(|value| is_unread(value))?;
        let name = (self.key, Some(subkey));
        let mut runs = self.disk.stack.runs().iter().filter(|run| run.block_count() > 0);
        let found = runs.find_map(|run| {
            let index = run.seek(name.0, name.1);
            let line =
                Some(run.line(index)).filter(|it| it.is_lone_row && (it.key, it.subkey) == name)?;
            self.disk.hints.walked_bytes.update(|it| it + line.stored_bytes);
            Some((run, index))
        });
        Some(found.expect("an index gave the row"))
    }

    /// The size of all the rows that walks have met in the table's runs, hidden or not.
    pub fn walked_bytes(self) -> u64 {
        self.disk.hints.walked_bytes.get()
    }

    pub fn lacks_block(self) -> bool {
        self.disk.reads.is_incomplete()
    }

    pub fn ranks(self) -> StoredRanks<'a> {
        StoredRanks { rows: self, extents: self.extents() }
    }

    /// The places in the stack of the runs that have its head, down to the one that starts it. Each
    /// comes with whether it is that one.
    fn heads(self) -> impl Iterator<Item = (usize, bool)> {
        let (mut heads, mut has_started) = (self.disk.versions(self.key, None), false);
        std::iter::from_fn(move || {
            let (depth, head) = if has_started { None } else { heads.next() }?;
            has_started = RawRecord::from(head).row_edits()?.is_new();
            Some((depth, has_started))
        })
    }

    /// Newest first. They end early at a head that is not at hand.
    fn extents(self) -> Extents {
        self.known_extents().unwrap_or_else(|| {
            let mut is_complete = false;
            let extents = Extents::from_iter(self.heads().map_while(|(depth, is_start)| {
                let run = &self.disk.stack.runs()[depth];
                let rows_before = self.net_rows_before(run, None)?;
                is_complete = is_start;
                Some(Extent { depth, blocks: self.blocks(run), rows_before })
            }));
            if is_complete && self.key.len() <= MAX_HINT_BYTES {
                let mut known = self.disk.hints.extents.borrow_mut();
                known.truncate(MAX_HINTS - 1);
                known.push_front((self.key.to_vec(), Arc::clone(&extents)));
            }
            extents
        })
    }

    fn known_extents(self) -> Option<Extents> {
        let known = self.disk.hints.extents.borrow();
        known.iter().find(|(key, _)| key == self.key).map(|(_, extents)| Arc::clone(extents))
    }

    fn run(self, extent: &Extent) -> &'a Arc<Run> {
        &self.disk.stack.runs()[extent.depth]
    }

    /// The run's blocks that may have the collection's rows.
    fn blocks(self, run: &Run) -> RangeInclusive<usize> {
        run.seek(self.key, None)..=run.seek(&key_after(self.key), None)
    }

    /// The rows that the run creates before this place, of all keys, less those that it removes.
    fn net_rows_before(self, run: &Arc<Run>, subkey: Option<&[u8]>) -> Option<i64> {
        let index = run.seek(self.key, subkey);
        let line = run.line(index);
        // A large value starts its block, so it is not read only to be counted.
        if !line.counts() || (line.key, line.subkey) == (self.key, subkey) {
            return Some(line.rows_before);
        }
        let block = self.disk.reads.block(run, index)?;
        Some(line.rows_before + block.rows_before(entries_before(block, (self.key, subkey))))
    }

    fn row_in(self, entry: Entry<'a>) -> Option<Row<'a>> {
        Row::of(entry).filter(|_| entry.key == self.key)
    }
}

/// Where a collection is in one run.
struct Extent {
    /// The run's place in the stack.
    depth: usize,
    blocks: RangeInclusive<usize>,
    /// The net number of other keys' rows before the collection's.
    rows_before: i64,
}

type Extents = Arc<[Extent]>;

/// Counts a collection's rows in the runs. Each method gives `None` if a block is not at hand.
pub struct StoredRanks<'a> {
    rows: StoredRows<'a>,
    extents: Extents,
}

impl<'a> StoredRanks<'a> {
    /// How many live rows are before this subkey. It asks every run for its block, even if one lacks it.
    pub fn count_before(&self, subkey: &[u8]) -> Option<usize> {
        let mut sum = Some(0);
        for extent in self.extents.iter() {
            let all = self.rows.net_rows_before(self.rows.run(extent), Some(subkey));
            sum = sum.zip(all).map(|(sum, all)| sum + all - extent.rows_before);
        }
        usize::try_from(sum?).ok()
    }

    /// The least and the most that [`Self::count_before`] can be, from the indexes alone.
    pub fn bounds_before(&self, subkey: &[u8]) -> [i64; 2] {
        self.extents.iter().fold([0, 0], |[least, most], extent| {
            let run = self.rows.run(extent);
            let line = run.line(run.seek(self.rows.key, Some(subkey)));
            let before = line.rows_before - extent.rows_before;
            [
                least + before - i64::from(line.removed_rows),
                most + before + i64::from(line.created_rows),
            ]
        })
    }

    /// Shows `is_before` the subkeys of a binary search of each run, whether or not their rows are
    /// live. The indexes of all the runs come first, the oldest and largest run's before the others.
    pub fn bisect(&self, mut is_before: impl FnMut(&[u8]) -> Option<bool>) -> Option<()> {
        let StoredRows { disk, key: own } = self.rows;
        let mut is_before = |key: &[u8], subkey: Option<&[u8]>| match subkey {
            Some(subkey) if key == own => is_before(subkey),
            _ => Some(key <= own),
        };
        let mut blocks = Vec::new();
        for extent in self.extents.iter().rev() {
            let run = self.rows.run(extent);
            let index = last_that(extent.blocks.clone(), |index| {
                let line = run.line(index);
                is_before(line.key, line.subkey)
            });
            blocks.push(disk.reads.block(run, index?));
        }
        blocks.into_iter().try_for_each(|block| {
            let mut is_entry_before = |index| {
                let entry = block?.entry(index);
                is_before(entry.key, entry.subkey)
            };
            // The index may have had only the start of the first one.
            is_entry_before(0)?;
            last_that(0..=block?.len() - 1, is_entry_before).map(drop)
        })
    }

    /// Where the last few searches of this collection ended, the latest first.
    pub fn hints(&self) -> Vec<Vec<u8>> {
        let hints = self.rows.disk.hints.places.borrow();
        hints.iter().filter(|[key, _]| key == self.rows.key).map(|[_, it]| it.clone()).collect()
    }

    pub fn add_hint(&self, subkey: &[u8], replaced: Option<&[u8]>) {
        let (mut hints, own) = (self.rows.disk.hints.places.borrow_mut(), self.rows.key);
        if own.len() + subkey.len() <= MAX_HINT_BYTES {
            hints.retain(|[key, it]| key != own || Some(&it[..]) != replaced);
            hints.truncate(MAX_HINTS - 1);
            hints.push_front([own, subkey].map(Vec::from));
        }
    }
}

/// What the last few searches of a stack found, the latest first.
#[derive(Default)]
pub(super) struct Hints {
    /// Keys and subkeys. A queue is searched for its ends again and again, and they move little.
    places: RefCell<VecDeque<[Vec<u8>; 2]>>,
    extents: RefCell<VecDeque<(Vec<u8>, Extents)>>,
    walked_bytes: Cell<u64>,
}
