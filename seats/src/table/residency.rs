//! Which of a table's keys are in memory, and how they leave it and come back.
//!
//! A key that is in memory is there in its newest version. Every key that has changed since the newest
//! run is in memory, if only as a tombstone. Any other item may be evicted. A table is **cold** once
//! memory may lack a key. Until then no lookup goes to the runs.

use std::mem::take;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use braidstream_log::run::{Outgoing, Run, Stack};
use braidstream_node::Reads;
use braidstream_replication::Seqno;
use triomphe::Arc;

use crate::table::disk::Disk;
use crate::table::items::{Items, Tally};
use crate::table::ledger::Ledger;
use crate::table::metadata::RecordedSize;
use crate::table::{ITEM_OVERHEAD_BYTES, Table, TableImage};

#[derive(Clone)]
pub struct Residency {
    pub is_cold: bool,
    disk: Option<Box<Disk>>,
    /// What the runs' indexes and filters take.
    pub index_bytes: usize,
    /// Only a cold table goes by it.
    pub ledger: Ledger,
    /// Tells this table's runs from those of the tables that it has replaced.
    pub table_id: u64,
    /// The highest that any of the partition's tables has had.
    last_table_id: Arc<AtomicU64>,
    /// The seqno of the last image, which may never reach the disk.
    pub imaged: Option<Seqno>,
    /// The next image may have to follow this seqno, and then needs every later tombstone.
    pub tombstones_kept_after: Seqno,
    /// Since the last image, memory has been too short even for the keys in use.
    pub evicts_used_keys: bool,
    /// It was so before that image. A collection that is always being written then starts a new tree,
    /// or none of it could ever be evicted.
    pub sheds_rows: bool,
}

impl Default for Residency {
    fn default() -> Self {
        Self {
            is_cold: false,
            disk: None,
            index_bytes: 0,
            ledger: Ledger::default(),
            table_id: 1,
            last_table_id: Arc::new(1.into()),
            imaged: None,
            tombstones_kept_after: Seqno::MAX,
            evicts_used_keys: false,
            sheds_rows: false,
        }
    }
}

impl Residency {
    /// For a table that takes this one's place, and shares no run with it.
    pub fn of_replacement(&self) -> Self {
        let last_table_id = self.last_table_id.clone();
        let table_id = last_table_id.fetch_add(1, Relaxed) + 1;
        Self { table_id, last_table_id, ..Self::default() }
    }

    /// For a copy of a table that stands at `seqno`. The table may yet give an image there.
    pub fn of_fork(&self, seqno: Seqno) -> Self {
        match self.imaged {
            Some(_) => Self { imaged: Some(seqno), ..self.clone() },
            None => self.of_replacement(),
        }
    }

    /// The runs, if a lookup must try them.
    #[inline]
    pub fn cold(&self) -> Option<&Disk> {
        self.disk.as_deref().filter(|_| self.is_cold)
    }

    pub fn runs(&self) -> &[std::sync::Arc<Run>] {
        self.disk.as_ref().map_or(&[], |disk| disk.stack().runs())
    }

    /// The runs have every change up to here.
    pub fn written(&self) -> Seqno {
        self.disk.as_ref().map_or(0, |disk| disk.seqno())
    }

    /// The size was changed by a guess, which only a census of a further run can check.
    pub fn note_guess(&mut self, seqno: Seqno) {
        self.ledger.note_guess(seqno);
        self.disk.iter().for_each(|disk| disk.stack().ask_for_round());
    }

    /// Lets go of the blocks that lookups have borrowed.
    pub fn release_blocks(&mut self) {
        self.disk.iter_mut().for_each(|disk| disk.reads.release());
    }

    pub fn note_image(&mut self, seqno: Seqno) {
        (self.imaged, self.sheds_rows) = (Some(seqno), take(&mut self.evicts_used_keys));
        if self.written() == 0 {
            self.tombstones_kept_after = seqno;
        }
    }
}

impl Items {
    /// All on disk, in a stack that is not empty. `size` is from the state of its newest run.
    pub(super) fn in_runs(stack: &Stack, size: Option<RecordedSize>) -> Self {
        let footer = stack.runs()[0].footer();
        let count = footer.key_count as usize;
        let size = size.unwrap_or_else(|| {
            let bytes = stack.whole_bytes() as usize + count * (ITEM_OVERHEAD_BYTES - 1);
            RecordedSize { total: Tally { count, bytes }, is_guess: true }
        });
        let mut ledger = Ledger::default();
        ledger.set(size, footer.seqno);
        ledger.note_image(footer.seqno);
        let mut items = Self::new(Residency {
            is_cold: footer.seqno > 0,
            ledger,
            table_id: footer.table_id,
            last_table_id: Arc::new(footer.table_id.into()),
            imaged: Some(footer.seqno),
            ..Residency::default()
        });
        (items.seqno, items.purged) = (footer.seqno, stack.purged());
        items
    }

    /// From now on memory may lack a key, so the ledger takes over its total.
    pub(super) fn turn_cold(&mut self) {
        let (size, seqno) = (self.size(), self.seqno);
        let Residency { is_cold, ledger, disk, .. } = &mut self.residency;
        *is_cold = true;
        ledger.set(size, seqno);
        disk.iter().for_each(|disk| ledger.review(disk.stack()));
    }

    pub(super) fn note_size_at_image(&mut self) {
        let size = self.size();
        let Residency { is_cold, ledger, .. } = &mut self.residency;
        if !*is_cold {
            ledger.set(size, self.seqno);
        }
        ledger.note_image(self.seqno);
    }

    /// Lets merges drop the tombstones that it has given up.
    pub(super) fn allow_purge(&self) {
        self.residency.disk.iter().for_each(|disk| disk.stack().allow_purge(self.purged));
    }
}

impl Table {
    /// Takes its runs after an image has been added to them, or some have been merged or found damaged.
    /// It ignores those of a table that it has replaced.
    pub fn take_stack(&mut self, stack: Stack) {
        self.lie_on(stack);
        self.purge_heavy_runs();
    }

    pub(super) fn purge_heavy_runs(&mut self) {
        if let Some(stack) = self.items.residency.cold().map(|disk| disk.stack().clone()) {
            self.items.purge_heavy_runs(stack.runs());
        }
        self.items.allow_purge();
    }

    /// Like [`Self::take_stack`], but it gives up no further tombstone.
    pub(super) fn lie_on(&mut self, stack: Stack) {
        let (residency, runs) = (&mut self.items.residency, stack.runs());
        let footer = runs.first().map(|run| run.footer());
        let Some(footer) = footer.filter(|it| it.table_id == residency.table_id) else { return };
        let is_damaged = stack.is_damaged();
        if is_damaged && !residency.is_cold {
            // Its next image is whole, and replaces them.
            return self.items.disown_runs();
        }
        // A fork may not have heard what the table beside it gave up.
        self.items.purge(stack.purged());
        let residency = &mut self.items.residency;
        // A merge makes nothing evictable.
        if footer.seqno != residency.written() {
            self.hand.restart();
        }
        if residency.is_cold {
            residency.ledger.review(&stack);
        }
        residency.tombstones_kept_after = footer.seqno;
        residency.index_bytes = runs.iter().map(|run| run.memory_bytes()).sum();
        let disk = residency.disk.get_or_insert_with(|| Box::new(Disk::new(stack.clone())));
        disk.replace_stack(stack);
        if is_damaged {
            disk.reads.fail();
        }
    }

    /// Its runs, if it has any, and all of it as one run.
    pub fn as_runs(&self) -> (Stack, Outgoing) {
        let disk = self.items.residency.disk.as_ref();
        let stack = disk.map(|it| it.stack().clone()).unwrap_or_default();
        let whole = TableImage::new(&self.items, 0).merged_with(&stack);
        (stack, if self.writes_notes() { whole.with_state(self.state()) } else { whole })
    }

    /// Whether some of its keys may be only on disk.
    pub fn is_cold(&self) -> bool {
        self.items.residency.is_cold
    }

    /// How it gets blocks, if it is cold.
    #[inline]
    pub fn reads(&mut self) -> Option<&mut Reads> {
        let Residency { is_cold, disk, .. } = &mut self.items.residency;
        disk.as_mut().filter(|_| *is_cold).map(|disk| &mut disk.reads)
    }
}
