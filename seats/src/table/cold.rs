//! Changes and snapshots on a [cold](super::residency) table, whose memory may lack the keys that they
//! replace. Those of version 3 say what becomes of the size, so a key is read only to be edited.

use braidstream_replication::Seqno;
use triomphe::Arc;

use crate::table::change::Prior;
use crate::table::disk::StoredSize;
use crate::table::hasher::{Key, KeyHasher};
use crate::table::item::Item;
use crate::table::items::Items;
use crate::table::large::{Body, Large, Rows};
use crate::table::outcome::{builds_on_old_value, replacement};
use crate::table::size::{Growth, Outline, key_size};
use crate::table::slot::Slot;
use crate::table::snapshot::{Chunk, read_chunk};
use crate::table::state::{apply_change, for_each_effect};
use crate::table::writer::Writer;
use crate::table::{ChunkItem, Effect, Table, Value, decode_change_with_priors};

/// Whether an effect cannot be applied and counted without its key. Changes before version 2 do not say
/// whether that existed.
#[inline]
fn needs_old_key(effect: Effect, prior: Prior) -> bool {
    builds_on_old_value(effect) || prior.existed.is_none()
}

impl Items {
    /// Brings a key into memory, if it is live and only on disk. A collection's rows stay there.
    pub(super) fn load(&mut self, key: Key) {
        let Some(disk) = self.residency.cold().filter(|_| self.get(key).is_none()) else { return };
        let Some(record) = disk.record(key.bytes) else { return };
        let item = match record.value() {
            None => return,
            Some(value @ Value::Collection(_)) => {
                let estimate = || disk.rows(key.bytes).estimated_bytes().min(self.total.bytes);
                let body = Body::Committed(Rows::on_disk(value.size().unwrap_or_else(estimate)));
                Item::large(Arc::new(Large { head: record.encode(), body }))
            }
            Some(_) => Item::small(record.encode()),
        };
        let total = self.total;
        self.put(0, Slot::new(key.hash, item), Default::default());
        self.total = total;
    }

    /// Prepares for a change that does not say how much the data grows: each key that it replaces is
    /// loaded, or taken off the total.
    ///
    /// A start and a failover ask for no blocks beforehand, and would take minutes if they waited for
    /// each. So they guess the size of a key whose block is not at hand.
    fn count_off_replaced(&mut self, hasher: &KeyHasher, (seqno, change): (Seqno, &[u8])) {
        _ = decode_change_with_priors(change, |effect, prior| {
            let Some(key) = effect.key().map(|key| hasher.key(key)) else { return };
            if needs_old_key(effect, prior) {
                self.load(key);
            }
            let disk = self.residency.cold().expect("the table is cold");
            let is_guess = match self.get(key) {
                // Rows on disk are not counted one by one. Those in memory are estimated unless their
                // size is recorded, and the total may have another figure, from a count or a snapshot.
                Some(item) => item.rows().is_some_and(|rows| {
                    rows.generation == 0 || item.record().value().and_then(Value::size).is_none()
                }),
                None if prior.existed == Some(true) => {
                    let StoredSize { value_bytes, is_exact } = disk.size_of(key.bytes);
                    // A small guess is the safer, since it takes nothing off other keys.
                    let new = replacement(effect).flatten().map_or(0, |it| it.value.bytes().len());
                    let guess =
                        key_size(key.bytes, new).min(self.total.bytes / self.total.count.max(1));
                    let size = value_bytes.map_or(guess, |bytes| key_size(key.bytes, bytes));
                    self.total = self.total.without_key(size);
                    !is_exact
                }
                None => false,
            };
            if is_guess {
                self.residency.note_guess(seqno);
            }
        });
    }

    /// The key that a snapshot's item needs in memory. Version 2 does not say how many keys result, so
    /// they can only be counted by reading each.
    fn needed_for<'a>(&self, item: &ChunkItem<'a>, chunk: &Chunk) -> Option<&'a [u8]> {
        let is_needed = !chunk.is_version_3 || matches!(item.effect, Effect::EditRows { .. });
        let is_new = self.residency.is_cold && Some(item.seqno) > self.residency.imaged;
        item.effect.key().filter(|_| is_needed && is_new)
    }
}

impl Table {
    pub(super) fn apply_over_runs<'a>(&mut self, changes: impl Iterator<Item = (Seqno, &'a [u8])>) {
        let Self { hasher, items, pending, mark, .. } = self;
        let (mut total, mut writer) = (items.total, Writer::new(items));
        for (seqno, change) in changes {
            let Outline { growth, needs_old_values, .. } = Outline::of(change);
            // A value that is loaded is in memory twice until its block is released.
            if growth.is_none() {
                let items = writer.flush();
                items.total = total;
                items.count_off_replaced(hasher, (seqno, change));
                items.residency.release_blocks();
            } else if needs_old_values && !pending.is_ready(seqno) {
                let items = writer.flush();
                for_each_effect(change, |effect| {
                    let key = effect.key().filter(|_| builds_on_old_value(effect));
                    key.inspect(|key| items.load(hasher.key(key)));
                });
                items.residency.release_blocks();
            }
            apply_change((seqno, change), hasher, pending, mark, &mut writer);
            total = growth.map_or_else(|| writer.flush().total, |growth| total.grown(growth));
        }
        let items = writer.flush();
        // A table with no keys has no size, whatever was guessed.
        items.total = total.grown(Growth::default());
        items.residency.release_blocks();
    }

    /// Loads the keys that a chunk's items need.
    pub(super) fn load_for_chunk(&mut self, chunk: &Chunk) {
        for item in &chunk.items {
            let Some(key) = self.items.needed_for(item, chunk) else { continue };
            let key = self.hasher.key(key);
            self.items.load(key);
            if !chunk.is_version_3 && self.items.get(key).and_then(Item::rows).is_some() {
                self.items.residency.note_guess(chunk.header.seqno);
            }
        }
        self.items.residency.release_blocks();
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
        // Changes commit in order, so it is staged, and staging has loaded what it builds on.
        if self.pending.memory_bytes() > 0 && self.writes_notes() {
            return;
        }
        let Outline { growth, needs_old_values, .. } = Outline::of(change);
        if growth.is_some() && !needs_old_values {
            return;
        }
        let is_intact = self.items.residency.cold().is_some_and(|it| !it.stack().is_damaged());
        let needs_sizes = growth.is_none() && is_intact;
        _ = decode_change_with_priors(change, |effect, prior| {
            if needs_old_key(effect, prior) || (prior.existed == Some(true) && needs_sizes) {
                effect.key().and_then(|key| self.read_for_key(key));
            }
        });
    }

    /// Asks for the blocks that absorbing this chunk takes.
    pub fn read_for_chunk(&self, chunk: &[u8]) {
        let Ok(chunk) = read_chunk(chunk) else { return };
        for item in &chunk.items {
            let old = self.items.needed_for(item, &chunk).and_then(|key| self.read_for_key(key));
            if let (Some(Value::Collection(old)), Effect::EditRows { edits, .. }) =
                (old, item.effect)
            {
                edits.rows().for_each(|row| _ = old.get(row.subkey));
            }
        }
    }
}
