//! Which of a table's keys are in memory, and how they leave it and come back.
//!
//! A key that is in memory is there in its newest version. Every key that has changed since the newest
//! run is in memory, if only as a tombstone. Any other item may be evicted. A table is **cold** once
//! memory may lack a key. Until then no lookup goes to the runs.
//!
//! All this describes the changes that have been applied. [Deferred](super::deferred) ones are newer
//! still.

use std::cell::LazyCell;
use std::collections::BTreeSet;
use std::mem::take;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use braidstream_log::run::{Outgoing, Run, Stack};
use braidstream_node::{Eviction, Reads};
use braidstream_replication::Seqno;
use triomphe::Arc;

use crate::table::change::Prior;
use crate::table::disk::{Disk, StoredSize};
use crate::table::item::Item;
use crate::table::items::Tally;
use crate::table::large::{Body, Large, Rows};
use crate::table::outcome::{builds_on_old_value, replacement};
use crate::table::recount::Recount;
use crate::table::size::key_size;
use crate::table::slot::{NEVER, Slot};
use crate::table::{
    ChunkItem, Effect, ITEM_OVERHEAD_BYTES, Table, TableImage, Value, decode_change_with_priors,
    decode_chunk,
};

/// How many pages one step of an eviction goes through.
const PAGES_PER_EVICTION_STEP: usize = 8;
/// A value that a change has loaded is in memory twice until its block is released.
const LOADED_PER_RELEASE_BYTES: usize = 8 << 20;

#[derive(Clone)]
pub struct Residency {
    pub is_cold: bool,
    disk: Option<Box<Disk>>,
    /// What the runs' indexes and filters take.
    pub index_bytes: usize,
    /// The live keys that are only on disk. Their number is always exact.
    pub evicted: Tally,
    pub recount: Recount,
    /// See [`Table::set_exact_size`].
    pub has_exact_size: bool,
    /// Tells this table's runs from those of the tables that it has replaced.
    pub table_id: u64,
    /// The highest that any of the partition's tables has had.
    last_table_id: Arc<AtomicU64>,
    /// The seqno of the last image, which may never reach the disk.
    pub imaged: Option<Seqno>,
    /// The next image may have to follow this seqno, and then needs every later tombstone.
    pub tombstones_kept_after: Seqno,
    /// Memory has been short since the last image.
    has_evicted: bool,
    /// It was so before that image. A collection that is always being written then starts a new tree,
    /// or none of it could ever be evicted.
    pub sheds_rows: bool,
}

/// Goes round a table's pages, and stops once it has seen them all since anything became evictable.
#[derive(Clone, Copy, Default)]
pub struct EvictionHand {
    page: usize,
    pages_seen: usize,
    eviction: Option<Eviction>,
}

impl Default for Residency {
    fn default() -> Self {
        Self {
            is_cold: false,
            disk: None,
            index_bytes: 0,
            evicted: Tally::default(),
            recount: Recount::default(),
            has_exact_size: false,
            table_id: 1,
            last_table_id: Arc::new(1.into()),
            imaged: None,
            tombstones_kept_after: Seqno::MAX,
            has_evicted: false,
            sheds_rows: false,
        }
    }
}

impl Residency {
    /// For a table that takes this one's place, and shares no run with it.
    pub fn of_replacement(&self) -> Self {
        let (last_table_id, has_exact_size) = (self.last_table_id.clone(), self.has_exact_size);
        let table_id = last_table_id.fetch_add(1, Relaxed) + 1;
        Self { table_id, last_table_id, has_exact_size, ..Self::default() }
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

    /// A key of this size is no longer only on disk.
    fn count_off(&mut self, data_bytes: usize) {
        self.evicted =
            self.evicted.without(Tally { count: 1, bytes: data_bytes + ITEM_OVERHEAD_BYTES });
    }

    pub fn note_image(&mut self, seqno: Seqno) {
        (self.imaged, self.sheds_rows) = (Some(seqno), take(&mut self.has_evicted));
        if self.written() == 0 {
            self.tombstones_kept_after = seqno;
        }
    }
}

/// Whether an effect cannot be applied and counted without its key. Changes before version 2 do not say
/// whether that existed.
#[inline]
fn needs_old_key(effect: Effect, prior: Prior) -> bool {
    builds_on_old_value(effect) || prior.existed.is_none()
}

fn created_keys<'a>(changes: impl Iterator<Item = (Seqno, &'a [u8])>) -> BTreeSet<Vec<u8>> {
    let mut keys = BTreeSet::new();
    for (_, change) in changes {
        _ = decode_change_with_priors(change, |effect, prior| {
            keys.extend(effect.key().filter(|_| prior.existed == Some(false)).map(Vec::from));
        });
    }
    keys
}

impl Table {
    /// A table that has all its keys in these runs.
    pub fn open(stack: Stack) -> Self {
        let mut table = Self::default();
        let Some(footer) = stack.runs().first().map(|run| run.footer()) else { return table };
        let count = footer.key_count as usize;
        let bytes = stack.whole_bytes() as usize + count * (ITEM_OVERHEAD_BYTES - 1);
        let bytes = if count > 0 { bytes } else { 0 };
        (table.items.seqno, table.items.purged) = (footer.seqno, footer.purged);
        table.items.residency = Residency {
            is_cold: footer.seqno > 0,
            evicted: Tally { count, bytes },
            recount: Recount::starting_at(footer.seqno, bytes),
            table_id: footer.table_id,
            last_table_id: Arc::new(footer.table_id.into()),
            imaged: Some(footer.seqno),
            ..Residency::default()
        };
        table.deadlines.note_evicted(footer.seqno);
        table.take_stack(stack);
        // It does not know yet whether a copy is away and needs its tombstones.
        table.items.purged = footer.purged;
        table
    }

    /// Takes its runs after an image has been added to them, or some have been merged or found damaged.
    /// It ignores those of a table that it has replaced.
    pub fn take_stack(&mut self, stack: Stack) {
        let (residency, runs) = (&mut self.items.residency, stack.runs());
        let footer = runs.first().map(|run| run.footer());
        let Some(footer) = footer.filter(|it| it.table_id == residency.table_id) else { return };
        let is_damaged = stack.is_damaged();
        if is_damaged && !residency.is_cold {
            // Its next image is whole, and replaces them.
            return self.items.disown_runs();
        }
        self.skip_folded(footer);
        if self.is_cold() {
            self.items.purge_heavy_runs(runs);
        }
        let residency = &mut self.items.residency;
        residency.recount.correct(&mut residency.evicted, &stack, residency.is_cold);
        residency.tombstones_kept_after = footer.seqno;
        residency.index_bytes = runs.iter().map(|run| run.memory_bytes()).sum();
        let disk = residency.disk.get_or_insert_with(|| Box::new(Disk::new(stack.clone())));
        disk.replace_stack(stack);
        if is_damaged {
            disk.reads.fail();
        }
        self.hand.pages_seen = 0;
    }

    /// Becomes [`Self::open`] of these runs, and keeps its settings.
    pub fn reopen(&mut self, stack: Stack) {
        let has_exact_size = self.items.residency.has_exact_size;
        self.cluster_version = std::mem::replace(self, Self::open(stack)).cluster_version;
        self.set_exact_size(has_exact_size);
    }

    /// Has it guess no size: it defers nothing, and waits for the block of each key that it replaces.
    pub fn set_exact_size(&mut self, is_exact: bool) {
        self.items.residency.has_exact_size = is_exact;
    }

    /// Its runs, if it has any, and all of it as one run.
    pub fn as_runs(&self) -> (Stack, Outgoing) {
        let disk = self.items.residency.disk.as_ref();
        let stack = disk.map(|it| it.stack().clone()).unwrap_or_default();
        let whole = TableImage::new(&self.items, 0).merged_with(&stack);
        (stack, whole)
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

    /// Drops a few of the items that the runs have too. Returns whether others may be left.
    pub fn evict(&mut self, eviction: Eviction) -> bool {
        let residency = &mut self.items.residency;
        if residency.written() == 0 {
            return false;
        }
        (residency.is_cold, residency.has_evicted) = (true, true);
        if self.hand.eviction.replace(eviction) < Some(eviction) {
            self.hand.pages_seen = 0;
        }
        let pages = self.items.pages.len();
        for _ in 0..pages.saturating_sub(self.hand.pages_seen).min(PAGES_PER_EVICTION_STEP) {
            self.hand.page = (self.hand.page + 1) % pages;
            self.hand.pages_seen += 1;
            self.evict_from(self.hand.page, eviction);
        }
        self.hand.pages_seen < pages
    }

    fn evict_from(&mut self, page: usize, eviction: Eviction) {
        let Self { items, pending, deadlines, .. } = self;
        let written = items.residency.written();
        items.shed_rows_in(page);
        items.evict_from(page, |slot| {
            let (item, has_deadline) = (slot.item().expect("a full slot"), slot.due() != NEVER);
            if has_deadline && eviction == Eviction::WithoutDeadlines {
                return false;
            }
            // Staged rows lie on the committed item.
            let seqno = item.raw().seqno;
            let is_needed = seqno > written || slot.key().and_then(|it| pending.get(it)).is_some();
            if has_deadline && !is_needed {
                deadlines.note_evicted(seqno);
            }
            !is_needed
        });
    }

    /// Brings a key into memory, if it is live and only on disk. A collection's rows stay there.
    pub(super) fn load(&mut self, key: &[u8]) {
        let (key, items) = (self.hasher.key(key), &mut self.items);
        let Some(disk) = items.residency.cold().filter(|_| items.get(key).is_none()) else {
            return;
        };
        let Some(record) = disk.record(key.bytes) else { return };
        let item = match record.value() {
            None => return,
            Some(Value::Collection(_)) => {
                let head = record.encode();
                let bytes = match items.residency.evicted {
                    Tally { count: 1, bytes } => {
                        bytes.saturating_sub(head.bytes().len() + ITEM_OVERHEAD_BYTES)
                    }
                    Tally { bytes, .. } => disk.rows(key.bytes).estimated_bytes().min(bytes),
                };
                let body = Body::Committed(Rows::on_disk(bytes));
                Item::large(Arc::new(Large { head, body }))
            }
            Some(_) => Item::small(record.encode()),
        };
        items
            .residency
            .count_off(item.as_large().map_or(item.allocated_bytes(), Large::data_bytes));
        items.put(0, Slot::new(key.hash, item), Default::default());
    }

    /// Applies changes to a cold table. They say whether their keys existed, but not how large they were.
    pub(super) fn apply_over_runs<'a>(
        &mut self,
        changes: impl Iterator<Item = (Seqno, &'a [u8])> + Clone,
    ) {
        let (mut len, mut replaced) = (Some(self.len()), BTreeSet::new());
        let all = changes.clone();
        let created = LazyCell::new(|| created_keys(all));
        let mut released_at = self.items.live.bytes;
        for (_, change) in changes.clone() {
            _ = decode_change_with_priors(change, |effect, prior| {
                let Some(key) = effect.key() else { return };
                let exists = usize::from(!matches!(effect, Effect::Delete { .. }));
                len = len
                    .zip(prior.existed)
                    .map(|(len, it)| (len + exists).saturating_sub(it.into()));
                if replaced.contains(key) {
                    return;
                }
                if needs_old_key(effect, prior) {
                    self.load(key);
                } else if prior.existed == Some(true)
                    && self.count_off_evicted((key, effect), || created.contains(key))
                {
                    replaced.insert(key.to_vec());
                }
            });
            if self.items.live.bytes > released_at + LOADED_PER_RELEASE_BYTES {
                released_at = self.items.live.bytes;
                self.release_blocks();
            }
        }
        self.release_blocks();
        self.apply_in_memory(changes);
        // Without their blocks, some of the replaced keys may have been missed.
        if let Some(len) = len {
            self.items.residency.evicted.count = len.saturating_sub(self.items.live.count);
        }
    }

    /// Takes a key that this effect replaces out of the evicted ones' tally, and returns whether it has.
    ///
    /// A start and a failover ask for no blocks beforehand, and would take minutes if they waited for
    /// each. So they guess, as a fold does, unless the key may have been created by the same changes.
    fn count_off_evicted(
        &mut self,
        (key, effect): (&[u8], Effect),
        may_be_new: impl FnOnce() -> bool,
    ) -> bool {
        let Self { items, hasher, .. } = self;
        let disk = items.residency.cold().filter(|_| items.get(hasher.key(key)).is_none());
        let size = disk.map(|disk| disk.size_of(key, items.residency.has_exact_size));
        if let (Some(disk), Some(StoredSize::Unread)) = (disk, &size) {
            disk.stack().ask_for_round();
        }
        match size {
            Some(StoredSize::Live(bytes)) => items.residency.count_off(bytes),
            Some(StoredSize::Unread) if !may_be_new() => {
                let len = replacement(effect).flatten().map_or(0, |it| it.value.bytes().len());
                let new = Tally { count: 1, bytes: key_size(key, len) };
                let evicted = &mut items.residency.evicted;
                *evicted = evicted.without(evicted.guess_replaced_by(new));
            }
            _ => return false,
        }
        true
    }

    /// A snapshot's items do not say what they replace, so the keys can only be counted by reading them.
    pub(super) fn load_replaced(&mut self, items: &[ChunkItem]) {
        for item in items {
            self.replaced_by(item).inspect(|key| self.load(key));
        }
        self.release_blocks();
    }

    fn replaced_by<'a>(&self, item: &ChunkItem<'a>) -> Option<&'a [u8]> {
        let Residency { is_cold, imaged, .. } = self.items.residency;
        item.effect.key().filter(|_| is_cold && Some(item.seqno) > imaged)
    }

    fn release_blocks(&mut self) {
        self.reads().map(Reads::release);
    }

    /// Asks for the blocks that a lookup of this key takes.
    pub fn read_for_key(&self, key: &[u8]) -> Option<Value<'_>> {
        let (key, disk) = (self.hasher.key(key), self.items.residency.cold()?);
        match self.items.get(key) {
            Some(item) => item.record_over(|| None, Some(disk)).value(),
            None => disk.record(key.bytes)?.value(),
        }
    }

    /// Asks for the blocks that applying this change takes.
    pub fn read_for_change(&self, change: &[u8]) {
        let is_intact = self.items.residency.cold().is_some_and(|it| !it.stack().is_damaged());
        _ = decode_change_with_priors(change, |effect, prior| {
            if needs_old_key(effect, prior) || (prior.existed == Some(true) && is_intact) {
                effect.key().and_then(|key| self.read_for_key(key));
            }
        });
    }

    /// Asks for the blocks that absorbing this chunk takes.
    pub fn read_for_chunk(&self, chunk: &[u8]) {
        _ = decode_chunk(chunk, |item| {
            let old = self.replaced_by(&item).and_then(|key| self.read_for_key(key));
            if let (Some(Value::Collection(old)), Effect::EditRows { edits, .. }) =
                (old, item.effect)
            {
                edits.rows().for_each(|row| _ = old.get(row.subkey));
            }
        });
    }
}
