//! Changes and snapshots on a [cold](super::residency) table, whose memory may lack the keys that they
//! replace. They say what becomes of the [total](super::ledger), so a key is read only to be edited.

use braidstream_node::Wanted;
use braidstream_replication::Seqno;
use triomphe::Arc;

use crate::table::change::{Prior, is_plain, is_version_2};
use crate::table::hasher::Key;
use crate::table::item::Item;
use crate::table::items::Items;
use crate::table::large::{Body, Large, Rows};
use crate::table::outcome::builds_on_old_value;
use crate::table::size::{Growth, Outline};
use crate::table::slot::Slot;
use crate::table::snapshot::{Chunk, read_chunk};
use crate::table::state::apply_change;
use crate::table::writer::Writer;
use crate::table::{ChunkItem, Effect, Table, Value, decode_change, decode_change_with_priors};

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
            Some(Value::Collection(_)) => {
                let body = Body::Committed(Rows::default());
                Item::large(Arc::new(Large { head: record.encode(), body }))
            }
            Some(_) => Item::small(record.encode()),
        };
        self.put(0, Slot::new(key.hash, item), Default::default());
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
        let mut writer = Writer::new(items);
        for (seqno, change) in changes {
            // It can be counted only by what it does to its keys in memory.
            if !is_version_2(change) {
                let items = writer.flush();
                _ = decode_change(change, |effect| {
                    effect.key().inspect(|key| items.load(hasher.key(key)));
                });
            }
            let before = writer.items().in_memory();
            let Outline { keys, bytes, needs_old_values } =
                apply_change((seqno, change), hasher, pending, mark, &mut writer);
            let growth = match keys {
                Some(keys) => Growth { keys, bytes: bytes.unwrap_or(0) },
                None => Growth::from(writer.flush().in_memory()) - before.into(),
            };
            let residency = writer.residency();
            residency.ledger.add(growth);
            if keys.and(bytes).is_none() {
                residency.note_guess(seqno);
            }
            // A value that is loaded is in memory twice until its block is released.
            if needs_old_values || keys.is_none() {
                residency.release_blocks();
            }
        }
        let items = writer.flush();
        items.residency.ledger.settle_if_empty(items.seqno);
        items.residency.release_blocks();
    }

    /// Loads the keys that a chunk's items need.
    pub(super) fn load_for_chunk(&mut self, chunk: &Chunk) {
        for item in &chunk.items {
            let key = self.items.needed_for(item, chunk);
            key.inspect(|key| self.items.load(self.hasher.key(key)));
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

    /// Has the key looked up for this request, if only the runs can have it. For one whose value
    /// `is_expected`, a fingerprint is likely to do.
    #[inline]
    pub fn look_ahead_for(
        &self,
        request: usize,
        (key, is_expected): (&[u8], bool),
        wanted: &mut Wanted,
    ) {
        let (key, Some(disk)) = (self.hasher.key(key), self.items.residency.cold()) else { return };
        if !(is_expected && self.items.fingerprints.has(key.hash))
            && self.items.get(key).is_none()
            && self.pending.get(key).is_none()
        {
            disk.look_ahead(request, key.bytes, wanted);
        }
    }

    /// Asks for the blocks that applying this change takes.
    pub fn read_for_change(&self, change: &[u8]) {
        // Changes commit in order, so it is staged, and staging has loaded what it builds on.
        if (self.pending.memory_bytes() > 0 && self.writes_notes()) || is_plain(change) {
            return;
        }
        _ = decode_change_with_priors(change, |effect, prior| {
            if needs_old_key(effect, prior) {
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
                edits.rows().for_each(|row| _ = old.has_row(row.subkey));
            }
        }
    }
}
