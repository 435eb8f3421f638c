//! What a start needs of a run beside its keys, kept a third time in the manifest's file (rule D5).
//!
//! The [duplicate](crate::duplicate) lies next to the original, so one stretch of bad sectors can take both.
//!
//! A small image with no run, such as an empty copy's, is there whole. All that is logged later builds on it.

use std::collections::BTreeMap;

use braidstream_replication::Malformed;
use braidstream_replication::codec::{Reader, put_bytes, put_varint};

use crate::layer::Layer;
use crate::manifest::Slot;

/// Larger entries are left out, since the manifest is written often. They are mostly uncommitted changes.
pub(crate) const MAX_ENTRIES_BYTES: usize = 2 << 10;

#[derive(Clone, Copy)]
pub(crate) struct Outline<'a> {
    /// The run's last block.
    pub footer: &'a [u8],
    /// The entries before and after the run, as one batch. Only a stack's newest run has them.
    pub entries: Option<&'a [u8]>,
    /// Its one index block. Only the smallest runs have that, since their gaps would be the widest.
    pub index: Option<&'a [u8]>,
}

impl Outline<'_> {
    fn put(self, layer: &Layer, out: &mut Vec<u8>) {
        put_varint(out, layer.file);
        put_varint(out, layer.offset);
        put_bytes(out, self.footer);
        put_bytes(out, self.entries.unwrap_or_default());
        put_bytes(out, self.index.unwrap_or_default());
    }
}

/// Those that a start has found, by their layers' files and offsets.
#[derive(Clone, Debug, Default)]
pub(crate) struct Outlines(BTreeMap<(u64, u64), [Vec<u8>; 3]>);

impl Outlines {
    pub fn read(bytes: &[u8]) -> Result<Self, Malformed> {
        let (mut reader, mut found) = (Reader(bytes), BTreeMap::new());
        while !reader.is_empty() {
            let place = (reader.varint()?, reader.varint()?);
            found.insert(place, [reader.bytes()?, reader.bytes()?, reader.bytes()?].map(Vec::from));
        }
        Ok(Self(found))
    }

    pub fn get(&self, layer: &Layer) -> Option<Outline<'_>> {
        let [footer, entries, index] = self.0.get(&(layer.file, layer.offset))?;
        let [entries, index] = [entries, index].map(|it| (!it.is_empty()).then_some(&it[..]));
        Some(Outline { footer, entries, index })
    }

    /// All the entries of a first layer that has no run, as one batch.
    pub fn of_whole(&self, layer: &Layer) -> Option<&[u8]> {
        self.get(layer).filter(|_| !layer.has_run())?.entries
    }

    /// Those of all the slots' runs. A run that is not open keeps the one that was found.
    pub fn encode(&self, slots: &[Slot], index_budget_bytes: usize) -> Vec<u8> {
        let (mut out, indexes) = (Vec::new(), smallest_indexes(slots, index_budget_bytes));
        for Slot { layers, runs, small_image, .. } in slots {
            let newest = layers.iter().rposition(Layer::has_run);
            for (place, layer) in layers.iter().enumerate() {
                let written = small_image.as_deref().filter(|_| place == 0);
                if let entries @ Some(_) = written.or_else(|| self.of_whole(layer)) {
                    Outline { footer: &[], entries, index: None }.put(layer, &mut out);
                    continue;
                }
                let own = runs.get(place).map(|run| Outline {
                    index: indexes.get(&run.id()).map(Vec::as_slice),
                    ..run.outline()
                });
                if let Some(outline) = own.or_else(|| self.get(layer)) {
                    let entries = outline.entries.filter(|_| Some(place) == newest);
                    Outline { entries, ..outline }.put(layer, &mut out);
                }
            }
        }
        out
    }
}

/// By the ids of their runs.
fn smallest_indexes(slots: &[Slot], mut budget_bytes: usize) -> BTreeMap<u64, Vec<u8>> {
    let mut runs = Vec::from_iter(slots.iter().flat_map(|slot| &slot.runs));
    runs.sort_by_cached_key(|run| run.memory_bytes());
    let indexes = runs.into_iter().filter_map(|run| Some((run.id(), run.index_block()?)));
    let fitting = indexes.map_while(|(id, block)| {
        budget_bytes = budget_bytes.checked_sub(block.len())?;
        Some((id, block))
    });
    fitting.collect()
}
