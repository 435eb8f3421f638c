//! `SCAN` of one table: its pages in memory, and then its runs if it is cold.
//!
//! A key that leaves memory during a scan is in the runs from then on. So the pages need give only
//! the keys that the runs lack.

use crate::Database;
use crate::table::disk::{BOOKMARK_BITS, Disk};
use crate::table::hasher::{Key, KeyHasher};
use crate::table::items::PAGE_BITS;
use crate::table::page::Page;
use crate::table::slot::Slot;
use crate::table::{Entry, Txn};

/// A cursor of [`Txn::scan`] fits in this many bits.
pub const SCAN_CURSOR_BITS: u32 = SCAN_POSITION_BITS + u16::BITS;
/// The low bits of a cursor, which are a position among the keys. The rest names the process.
pub const SCAN_POSITION_BITS: u32 = BOOKMARK_BITS + 1;
/// The most bytes of keys that one step of a scan visits in memory, and on disk.
pub(super) const SCAN_STEP_BYTES: usize = 1 << 20;

/// A step in memory may read this many times as much of the values that its keys have replaced.
const READ_PER_STEP_BYTE: usize = 16;

/// Where databases share a table, a step goes through up to this many pages...
const MAX_SHARED_PAGES: usize = 128;
/// ...until its own keys have cost this much, with this for each beside its bytes.
const ENOUGH_COST: usize = 16 << 10;
const KEY_COST: usize = 128;

/// In a position: the rest is a bookmark in the runs.
const IN_RUNS: u32 = 1 << BOOKMARK_BITS;
/// In a position among the pages: earlier steps have left keys to the runs.
const RELIES_ON_RUNS: u32 = 1 << PAGE_BITS;
const _: () = assert!(RELIES_ON_RUNS < IN_RUNS);

/// This process's cursor for a position.
pub fn scan_cursor_at(position: u64) -> u64 {
    u64::from(KeyHasher::default().fingerprint()) << SCAN_POSITION_BITS | position
}

impl<'table> Txn<'table, '_> {
    /// With those on disk and those that it has written, these include every key that exists.
    pub(crate) fn keys_in_memory(&mut self) -> impl Iterator<Item = &'table [u8]> + use<'table> {
        self.depends_on = self.base.newest();
        let slots = self.base.table.items.pages.iter().flat_map(Page::slots);
        let committed = slots.filter(|slot| !slot.is_tombstone()).filter_map(Slot::key);
        committed.chain(self.base.pending_keys()).map(|key| key.bytes)
    }

    /// Those that have the prefix, and are live in the runs.
    pub(crate) fn keys_on_disk<'a>(&'a self, prefix: &'a [u8]) -> impl Iterator<Item = &'a [u8]> {
        let (disk, mut from) = (self.base.table.items.residency.cold(), Some(prefix));
        let steps = std::iter::from_fn(move || {
            let (keys, next) = disk?.live_keys_from(from?);
            // The script will start again, and must not do so for each step.
            if self.lacks_blocks() {
                disk?.read_keys_ahead(from?, prefix);
            }
            from = next.filter(|key| key.starts_with(prefix) && !self.lacks_blocks());
            Some(keys)
        });
        steps.flatten().filter(move |key| key.starts_with(prefix))
    }

    /// Visits up to a few hundred keys, and returns the next cursor. A scan starts and ends at 0.
    ///
    /// A key that exists all along is visited at least once, however the table grows or shrinks.
    /// A cursor from another process starts the scan again, because its order is different.
    pub fn scan(&mut self, cursor: u64, visit: impl FnMut(&[u8], Entry)) -> u64 {
        self.scan_for(None, cursor, visit)
    }

    /// With a database, it skips the others' keys in memory, and most of those on disk.
    pub fn scan_for(
        &mut self,
        database: Option<Database>,
        cursor: u64,
        mut visit: impl FnMut(&[u8], Entry),
    ) -> u64 {
        self.scan_step(database, cursor, |key, entry| {
            if !entry.value.is_hidden() {
                visit(key, entry);
            }
        })
    }

    /// The cursor of the page in memory that this number picks.
    pub fn cursor_by_chance(&self, number: u64) -> u64 {
        let position = number as u32 % RELIES_ON_RUNS;
        scan_cursor_at((position & self.base.table.items.page_mask(position)).into())
    }

    /// The same, with the collections that are unfinished.
    pub fn scan_with_hidden(&mut self, cursor: u64, visit: impl FnMut(&[u8], Entry)) -> u64 {
        self.scan_step(None, cursor, visit)
    }

    fn scan_step(
        &mut self,
        database: Option<Database>,
        cursor: u64,
        mut visit: impl FnMut(&[u8], Entry),
    ) -> u64 {
        let table = self.base.table;
        self.depends_on = self.base.newest();
        let origin = u64::from(table.hasher.fingerprint());
        let is_ours = cursor >> SCAN_POSITION_BITS == origin;
        let position = if is_ours { cursor as u32 % (1 << SCAN_POSITION_BITS) } else { 0 };
        let next = match table.items.residency.cold() {
            // A snapshot has replaced the table that had the runs.
            None if position >= RELIES_ON_RUNS => self.scan_pages(0, database, &mut visit),
            None => self.scan_pages(position, database, &mut visit),
            Some(disk) if position >= IN_RUNS => {
                self.scan_runs(disk, Some(position - IN_RUNS), database, visit)
            }
            Some(disk) => match self.scan_pages(position % RELIES_ON_RUNS, database, &mut visit) {
                Some(next) => Some(RELIES_ON_RUNS | next),
                None => self.scan_runs(disk, None, database, visit),
            },
        };
        next.map_or(0, |next| origin << SCAN_POSITION_BITS | u64::from(next))
    }

    fn scan_pages(
        &mut self,
        mut position: u32,
        database: Option<Database>,
        mut visit: impl FnMut(&[u8], Entry),
    ) -> Option<u32> {
        let table = self.base.table;
        let has_others = |it| table.metadata.key_counts.of(it, table.len()) < table.len();
        let pages = if database.is_some_and(has_others) { MAX_SHARED_PAGES } else { 1 };
        let mut cost = 0;
        for _ in 0..pages {
            position = self.scan_page(position, database, &mut cost, &mut visit)?;
            if cost >= ENOUGH_COST {
                break;
            }
        }
        Some(position)
    }

    fn scan_page(
        &mut self,
        position: u32,
        database: Option<Database>,
        total_cost: &mut usize,
        mut visit: impl FnMut(&[u8], Entry),
    ) -> Option<u32> {
        let (base, table) = (self.base, self.base.table);
        let is_wanted = move |key: &Key| database.is_none_or(|it| Database::of(key.bytes) == it);
        let keys_under = |mask: u32| {
            let committed = table.items.page(position).slots().filter_map(Slot::key);
            let is_here = move |key: &Key| (key.hash ^ position) & mask == 0 && is_wanted(key);
            let uncommitted =
                base.pending_keys().filter(is_here).filter(|key| table.items.get(*key).is_none());
            committed.filter(is_here).chain(uncommitted)
        };
        let cost = |key: Key| {
            let disk = self.is_left_to_runs(key).err();
            key.bytes.len() + disk.map_or(0, |it| it.lookup_bytes(key.bytes)) / READ_PER_STEP_BYTE
        };
        // A page of long keys takes several steps, so a position can be inside a page.
        let mut mask = table.items.page_mask(position) | ((position + 1).next_power_of_two() - 1);
        let measure = |mask| keys_under(mask).fold((0, 0), |sum, it| (sum.0 + 1, sum.1 + cost(it)));
        let (mut keys, mut bytes) = measure(mask);
        while mask.count_ones() < PAGE_BITS && bytes > SCAN_STEP_BYTES {
            mask = mask << 1 | 1;
            (keys, bytes) = measure(mask);
        }
        *total_cost += keys * KEY_COST + bytes;
        let is_here = |key: &Key| (key.hash ^ position) & mask == 0 && is_wanted(key);

        for write in self.scratch.writes().iter().filter(|write| is_here(&write.key())) {
            if let Some(entry) = write.entry(|| base.entry(write.key())) {
                visit(write.key().bytes, entry);
            }
        }
        for key in keys_under(mask) {
            if self.scratch.position(key).is_none()
                && !self.is_left_to_runs(key).unwrap_or_else(|disk| disk.is_live(key.bytes))
                && let Some(entry) = self.touch_even_if_hidden(key)
            {
                visit(key.bytes, entry);
            }
        }
        // Counting with the bits reversed keeps the halves of a split page next to each other.
        Some((position | !mask).reverse_bits().wrapping_add(1).reverse_bits()).filter(|&it| it > 0)
    }

    /// Whether the key is live in the runs, and stays so for as long as it exists. If only they can
    /// tell, it gives them.
    fn is_left_to_runs(&self, key: Key) -> Result<bool, &Disk> {
        let items = &self.base.table.items;
        let Some(disk) = items.residency.cold() else { return Ok(false) };
        let imaged = items.residency.imaged.filter(|&it| it > disk.seqno());
        Ok(match items.get(key).map(|item| item.record()) {
            // An earlier change may delete it, and an image may be taken before this one is applied.
            _ if self.base.is_pending(key) => false,
            Some(record) if record.entry.is_none() => false,
            Some(record) if record.seqno <= disk.seqno() => true,
            // An image that is on its way may have it as deleted.
            Some(record) if imaged.is_some_and(|it| record.seqno > it) => false,
            _ => return Err(disk),
        })
    }

    fn scan_runs(
        &mut self,
        disk: &Disk,
        bookmark: Option<u32>,
        database: Option<Database>,
        mut visit: impl FnMut(&[u8], Entry),
    ) -> Option<u32> {
        let (keys, next) = disk.scan(bookmark, database);
        for key in keys {
            if let Some(entry) = self.touch_even_if_hidden(self.key(key)) {
                visit(key, entry);
            }
        }
        Some(IN_RUNS | next?)
    }
}
