//! Loading's part in [fallbacks](crate::fallback): it sets a manifest aside, and tries it again.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use braidstream_replication::PartitionId;
use braidstream_replication::journal::{Replay, Standing, entries};

use super::carry::Recorder;
use super::rebuild::Rebuild;
use super::workers::replay_alone;
use super::{Cause, LoadProgress, Source};
use crate::fallback::{Fallback, Generation};
use crate::frame::Scanner;
use crate::image_file::ImageWriter;
use crate::layer::{Layer, LayerReader};
use crate::manifest::{Manifest, Slot};
use crate::{Error, FileName, Position};

/// Whether the copy has got nothing since the damage.
fn still_waits<R: Replay>(rebuild: &Rebuild<R>, fallback: &Fallback) -> bool {
    let is_unchanged = |it: Standing| it.is_damaged && fallback.end.is_none_or(|end| end == it.end);
    rebuild.cause().is_none() && rebuild.standing().is_some_and(is_unchanged)
}

/// A stand-in with no standing can get no fallback, so a start would lose its unread log for good.
pub(super) fn ensure_nothing_is_given_up<R: Replay>(rebuilt: &[Rebuild<R>]) -> Result<(), Error> {
    for (index, rebuild) in rebuilt.iter().enumerate() {
        if let Some(Cause::File(segment @ FileName::Segment(_))) = rebuild.cause()
            && rebuild.copy.is_stand_in()
            && rebuild.standing().is_none()
        {
            return Err(Error::Unread { partition: index as PartitionId, segment });
        }
    }
    Ok(())
}

impl Source<'_> {
    /// Gives a fallback to each copy that has lost entries in this load, and takes it from each that
    /// has gone on. The slots must not have been changed yet.
    pub(super) fn set_aside<R: Replay>(&mut self, rebuilt: &[Rebuild<R>]) -> io::Result<()> {
        let generation = self.generation;
        let new = BTreeMap::from_iter(rebuilt.iter().enumerate().filter_map(|(index, it)| {
            let is_log_lost =
                matches!(it.cause()?, Cause::File(FileName::Segment(_) | FileName::Manifest));
            (is_log_lost || it.sound_layers.is_some()).then_some(())?;
            let end = Some(it.copy.standing()?.end).filter(|_| !it.copy.is_stand_in());
            Some((index, Fallback { generation, end }))
        }));
        let is_kept = !new.is_empty() && self.keep_manifest()?;
        let fallbacks = &mut self.manifest.fallbacks.0;
        fallbacks.retain(|&at, it| rebuilt[at].copy.is_stand_in() || still_waits(&rebuilt[at], it));
        fallbacks.extend(new.into_iter().filter(|_| is_kept));
        Ok(())
    }

    /// Returns whether there is one. A start that was cut short may have kept it already.
    fn keep_manifest(&self) -> io::Result<bool> {
        let name = self.generation.manifest();
        if self.manifests.contains(&name) {
            return Ok(true);
        }
        match self.manifest_is_lost {
            false => self.manifest.publish_as(name, self.disk, self.options)?,
            true if self.manifests.contains(&FileName::Manifest) => {
                self.disk.rename(FileName::Manifest, name)?;
            }
            true => return Ok(false),
        }
        Ok(true)
    }

    /// Publishes the old copies that can now be read, in place of those that still wait. The log ends
    /// at `end`. Returns whether there were any, so that loading must start again.
    pub(super) fn fall_back<R: Replay>(
        &mut self,
        rebuilt: &mut [Rebuild<R>],
        end: Position,
    ) -> io::Result<bool> {
        let mut waiting = BTreeMap::<Generation, BTreeSet<usize>>::new();
        for (&index, fallback) in &self.manifest.fallbacks.0 {
            if still_waits(&rebuilt[index], fallback) {
                waiting.entry(fallback.generation).or_default().insert(index);
            }
        }
        waiting.retain(|generation, _| self.manifests.contains(&generation.manifest()));
        for (generation, partitions) in waiting {
            if self.take_slots(generation, &partitions, rebuilt, end)? {
                return self.manifest.publish(self.disk, self.options).map(|()| true);
            }
        }
        Ok(false)
    }

    /// Each slot gets its old layers, and one more with its entries from the old log. A copy that
    /// still cannot have them is shown what it could salvage.
    fn take_slots<R: Replay>(
        &mut self,
        generation: Generation,
        partitions: &BTreeSet<usize>,
        rebuilt: &mut [Rebuild<R>],
        end: Position,
    ) -> io::Result<bool> {
        let Some(manifest) = Manifest::read(generation.manifest(), self.disk, self.options)? else {
            return Ok(false);
        };
        let mut old = Source {
            files: Arc::clone(&self.files),
            progress: &LoadProgress::default(),
            manifest,
            manifests: BTreeSet::new(),
            segments: self.segments.clone(),
            checkpoints: BTreeMap::new(),
            ..*self
        };
        old.segments.retain(|&segment, _| segment < generation.next_segment);
        let recorders = old.manifest.slots.iter().enumerate().map(|(index, slot)| {
            let recorder = || Recorder::new(index as PartitionId, self.options);
            Rebuild::new(partitions.contains(&index).then(recorder).unwrap_or_default(), slot)
        });
        let (recorded, old_log) = replay_alone(&old, recorders.collect())?;
        let (mut writer, mut has_taken) = (ImageWriter::new(&self.files), false);
        for (index, (mut rebuild, slot)) in recorded.into_iter().zip(old.manifest.slots).enumerate()
        {
            let has_files = slot.layers.iter().all(|it| self.checkpoints.contains_key(&it.file));
            if !partitions.contains(&index) || !has_files {
                continue;
            }
            let (partition, scanner) = (index as PartitionId, &mut Scanner::new(self.options));
            let unread = self.unreadable_layers(partition, &slot, scanner)?;
            let (has_layers, has_gap) = (unread.is_empty(), rebuild.cause().is_some());
            if has_gap || !has_layers {
                rebuild.finish_salvage();
                let (Recorder { batches, salvaged, .. }, copy) =
                    (rebuild.copy, &mut rebuilt[index].copy);
                self.salvage_layers((partition, unread), scanner, copy)?;
                // Behind a bad layer, the whole log follows the gap.
                for batch in batches.iter().filter(|_| !has_layers) {
                    entries(batch).flatten().for_each(|(_, entry)| copy.salvage(Some(entry)));
                }
                if has_gap {
                    copy.salvage(None);
                }
                salvaged.iter().for_each(|entry| copy.salvage(entry.as_deref()));
                continue;
            }
            rebuild.stop_at(old_log.end);
            let mut layer = writer.end();
            for batch in rebuild.copy.batches {
                writer.put_batch(&mut layer, &batch, true)?;
                if writer.unwritten_bytes() >= self.options.transfer_bytes {
                    writer.write()?;
                }
            }
            writer.end_layer(&mut layer);
            self.manifest.slots[index] =
                Slot { position: end, lost: Vec::new(), ..slot }.with(layer, None);
            self.manifest.fallbacks.0.remove(&index);
            self.manifest.fallbacks.0.extend(old.manifest.fallbacks.0.remove_entry(&index));
            has_taken = true;
        }
        writer.write()?;
        writer.close().map(|_| has_taken)
    }

    /// An old slot's layers from the first upper one that cannot be read.
    fn unreadable_layers<'s>(
        &self,
        partition: PartitionId,
        slot: &'s Slot,
        scanner: &mut Scanner,
    ) -> io::Result<&'s [Layer]> {
        for (place, &layer) in slot.layers.iter().enumerate().skip(1) {
            let mut read = || {
                let (file, copy) = (self.files.open(layer.file)?, &mut Recorder::default());
                LayerReader::new(partition, layer).replay(copy, (&*file, scanner), |_| true)
            };
            if !(layer.has_run() || read()? || (self.files.restore_sector(layer)? && read()?)) {
                return Ok(&slot.layers[place..]);
            }
        }
        Ok(&[])
    }
}
