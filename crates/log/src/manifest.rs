//! The one file that says what the others mean. It is only ever replaced whole.

use std::io;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use braidstream_replication::codec::{Reader, put_varint};
use braidstream_replication::{Malformed, Seqno};

use crate::fallback::{Fallback, Fallbacks, Generation};
use crate::frame::{Blocks, Scanner};
use crate::layer::{Layer, Records};
use crate::outline::Outlines;
use crate::{Disk, FileName, Options, Position, run};

const TAG: u64 = u64::from_le_bytes(*b"manifest");
/// Of the frame that follows the copies. The manifest is whole without it.
const OUTLINES_TAG: u64 = u64::from_le_bytes(*b"outlines");
/// Losing the manifest loses every partition, so the file holds it more than once.
const COPIES: usize = 2;
/// A folder that has had more starts since a boot record last saw it counts as gone back there.
const PAST_RUNS: usize = 256;

/// The start of a segment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Mark {
    pub segment: u64,
    pub position: Position,
}

/// The log written by one start of the store. It ends exactly where the next run begins.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Run {
    pub start: Mark,
    pub salt: u64,
}

impl Run {
    /// What the frames of one of this run's segments are tagged with.
    pub fn tag(&self, segment: u64) -> u64 {
        self.salt ^ segment
    }
}

/// How to rebuild one partition: the layers in order, then the log from `position` on.
#[derive(Clone, Debug, Default)]
pub(crate) struct Slot {
    pub layers: Vec<Layer>,
    /// About how large one image would be that replaced the layers.
    pub whole_bytes: u64,
    pub position: Position,
    /// Stretches of log given up to damage, in order. Replay marks the copy at each and skips it.
    pub lost: Vec<Range<Position>>,
    /// Those of the first layers, if the table reads them from disk. Only the rest are replayed.
    pub runs: Vec<Arc<run::Run>>,
    /// About how much of them newer ones hide, once that has been estimated.
    pub hidden_bytes: OnceLock<u64>,
    /// The position of its last image, if that was taken since the store was loaded.
    pub imaged_at: Position,
    /// This start could not read the layers. They stay as they are until an image replaces them.
    pub is_unread: bool,
    /// For the first layer's [outline](crate::outline), if that was written since the store was loaded.
    pub small_image: Option<Arc<[u8]>>,
}

impl Slot {
    /// With one more layer on top, unless that is empty.
    pub fn with(mut self, layer: Layer, run: Option<Arc<run::Run>>) -> Self {
        self.layers.extend((layer.length > 0).then_some(layer));
        self.runs.extend(run);
        self
    }

    pub fn only_runs(&self) -> Self {
        let (layers, runs) = (self.layers[..self.runs.len()].to_vec(), self.runs.clone());
        Self { layers, runs, whole_bytes: self.whole_bytes, ..Self::default() }
    }

    /// The layers that a start reads whole.
    pub fn replayed(&self) -> &[Layer] {
        &self.layers[self.runs.len()..]
    }

    pub fn stack(&self) -> Option<run::Stack> {
        let (runs, whole_bytes) = (self.runs.iter().rev().cloned().collect(), self.whole_bytes);
        (!self.runs.is_empty()).then_some(run::Stack::new(runs, whole_bytes))
    }

    pub fn stack_bytes(&self) -> u64 {
        self.runs.iter().map(|run| run.stored_bytes()).sum()
    }

    /// Its table needs no tombstone up to here.
    pub fn purged(&self) -> Seqno {
        self.runs.iter().map(|run| run.purgeable()).max().unwrap_or(0)
    }

    pub fn is_damaged(&self) -> bool {
        self.runs.iter().any(|run| run.is_damaged())
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Manifest {
    /// Earlier segments hold nothing that is needed.
    pub log_start: Mark,
    /// Where the log will start once the checkpoint round in progress ends.
    pub round_cut: Option<Mark>,
    pub runs: Vec<Run>,
    /// The salts and ends of the last runs whose log has been reclaimed, oldest first.
    pub past_runs: Vec<(u64, Position)>,
    pub slots: Vec<Slot>,
    pub fallbacks: Fallbacks,
    /// As it was read. Runs that are open have their own.
    pub outlines: Arc<Outlines>,
}

impl Manifest {
    /// Returns `None` if no copy is intact.
    pub fn read(name: FileName, disk: &dyn Disk, options: &Options) -> io::Result<Option<Self>> {
        let file = disk.open_to_read(name)?;
        let (mut found, mut scanner) = (None, Scanner::new(options));
        scanner.scan(&*file, 0..file.length()?, TAG, |frame, _| {
            found = found.take().or_else(|| Self::decode(frame.payload).ok());
        })?;
        if let Some(manifest) = &mut found {
            scanner.scan(&*file, 0..file.length()?, OUTLINES_TAG, |frame, _| {
                manifest.outlines = Arc::new(Outlines::read(frame.payload).unwrap_or_default());
            })?;
        }
        if found.as_ref().is_some_and(|manifest| manifest.slots.len() != options.partitions) {
            return Err(io::Error::other("the manifest is for another number of partitions"));
        }
        Ok(found)
    }

    /// Replaces the manifest on disk, atomically and durably.
    pub fn publish(&self, disk: &dyn Disk, options: &Options) -> io::Result<()> {
        self.publish_as(FileName::Manifest, disk, options)
    }

    pub fn publish_as(&self, name: FileName, disk: &dyn Disk, options: &Options) -> io::Result<()> {
        let payload = [self.encode()];
        let mut blocks = Blocks::new(options.block_bytes);
        (0..COPIES).for_each(|_| blocks.put_frame(TAG, 0, &payload));
        let copies_bytes = blocks.bytes().len();
        let outlines = self.outlines.encode(&self.slots, options.transfer_bytes);
        if !outlines.is_empty() {
            blocks.put_frame(OUTLINES_TAG, 0, &[outlines]);
        }
        let draft = disk.create(FileName::ManifestDraft)?;
        match draft.write_at(blocks.bytes(), 0) {
            // Only a new manifest frees space, so it must not wait for room for its outlines.
            Err(error) if error.kind() == io::ErrorKind::StorageFull => {
                draft.truncate(0)?;
                draft.write_at(&blocks.bytes()[..copies_bytes], 0)?;
            }
            result => result?,
        }
        draft.sync()?;
        // The files that it names must be in the folder before it is.
        disk.sync_folder()?;
        disk.rename(FileName::ManifestDraft, name)?;
        disk.sync_folder()
    }

    /// What a start has set aside that then died before it began its run.
    pub fn unfinished_generation(&self) -> Option<Generation> {
        let last_run = self.runs.last().map_or(0, |run| run.start.segment);
        Some(self.fallbacks.kept()).filter(|kept| last_run < kept.next_segment)
    }

    pub fn layers(&self) -> impl Iterator<Item = &Layer> {
        self.slots.iter().flat_map(|slot| &slot.layers)
    }

    pub fn whole_bytes(&self) -> u64 {
        self.slots.iter().map(|slot| slot.whole_bytes).sum()
    }

    /// The part of that which a start loads into memory.
    pub fn loaded_bytes(&self) -> u64 {
        self.slots.iter().filter(|slot| slot.runs.is_empty()).map(|slot| slot.whole_bytes).sum()
    }

    /// The salt and the end of each run that has ended, oldest first.
    pub fn run_ends(&self) -> impl Iterator<Item = (u64, Position)> {
        let kept = self.runs.array_windows().map(|[run, next]| (run.salt, next.start.position));
        self.past_runs.iter().copied().chain(kept)
    }

    /// Drops the log before `cut`. Of the runs there, only the ends are remembered (rule F9).
    pub fn start_log_at(&mut self, cut: Mark) {
        let ended = self.runs.partition_point(|run| run.start.segment <= cut.segment).max(1) - 1;
        let past = self.past_runs.len() + ended;
        self.past_runs = self.run_ends().take(past).skip(past.saturating_sub(PAST_RUNS)).collect();
        self.runs.drain(..ended);
        self.log_start = cut;
    }

    /// Where the run with this index ends.
    pub fn end_of_run(&self, index: usize) -> Mark {
        let open_end = Mark { segment: u64::MAX, position: Position::MAX };
        self.runs.get(index + 1).map_or(open_end, |next| next.start)
    }

    fn encode(&self) -> Vec<u8> {
        let mut out = Vec::new();
        let mut put = |values: &[u64]| values.iter().for_each(|value| put_varint(&mut out, *value));
        put(&[self.log_start.segment, self.log_start.position, self.round_cut.is_some().into()]);
        if let Some(cut) = self.round_cut {
            put(&[cut.segment, cut.position]);
        }
        put(&[self.runs.len() as u64]);
        self.runs.iter().for_each(|run| put(&[run.start.segment, run.start.position, run.salt]));
        put(&[self.slots.len() as u64]);
        for slot in &self.slots {
            put(&[slot.layers.len() as u64]);
            slot.layers.iter().for_each(|layer| put(&[layer.file, layer.offset, layer.length]));
            put(&[slot.position, slot.lost.len() as u64]);
            slot.lost.iter().for_each(|lost| put(&[lost.start, lost.end]));
        }
        self.slots.iter().for_each(|slot| put(&[slot.whole_bytes]));
        self.layers().for_each(|layer| put(&[layer.raw_bytes]));
        self.layers().for_each(|layer| match layer.records {
            Some(it) => put(&[1, it.end, it.run_start, it.run_footer, it.run_end]),
            None => put(&[0]),
        });
        put(&[self.fallbacks.0.len() as u64]);
        for (&index, Fallback { generation: it, end }) in &self.fallbacks.0 {
            put(&[index as u64, it.next_segment, it.next_checkpoint, end.is_some().into()]);
            end.iter().for_each(|&(epoch, seqno)| put(&[epoch, seqno]));
        }
        put(&[self.past_runs.len() as u64]);
        self.past_runs.iter().for_each(|&(salt, end)| put(&[salt, end]));
        out
    }

    fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        let mark = |r: &mut Reader| Ok(Mark { segment: r.varint()?, position: r.varint()? });
        let layer = |r: &mut Reader| {
            let (file, offset, length) = (r.varint()?, r.varint()?, r.varint()?);
            Ok(Layer { file, offset, length, raw_bytes: length, records: None, level: None })
        };
        let slot = |r: &mut Reader| {
            let layers = list(r, layer)?;
            Ok(Slot {
                whole_bytes: layers.first().map_or(0, |image| image.length),
                layers,
                position: r.varint()?,
                lost: list(r, |r| Ok(r.varint()?..r.varint()?))?,
                ..Slot::default()
            })
        };
        let mut reader = Reader(bytes);
        let mut manifest = Self {
            log_start: mark(&mut reader)?,
            round_cut: list(&mut reader, mark)?.pop(),
            runs: list(&mut reader, |r| Ok(Run { start: mark(r)?, salt: r.varint()? }))?,
            past_runs: Vec::new(),
            slots: list(&mut reader, slot)?,
            fallbacks: Fallbacks::default(),
            outlines: Arc::default(),
        };
        // Format 1 ends here. Each of its partitions has at most one image, which is whole.
        if !reader.is_empty() {
            for slot in &mut manifest.slots {
                slot.whole_bytes = reader.varint()?;
            }
            for layer in manifest.slots.iter_mut().flat_map(|slot| &mut slot.layers) {
                layer.raw_bytes = reader.varint()?;
            }
        }
        // Format 2 ends here. Its layers are made of frames.
        if !reader.is_empty() {
            let records = |r: &mut Reader| {
                let (end, run_start) = (r.varint()?, r.varint()?);
                Ok(Records { end, run_start, run_footer: r.varint()?, run_end: r.varint()? })
            };
            for layer in manifest.slots.iter_mut().flat_map(|slot| &mut slot.layers) {
                layer.records = list(&mut reader, records)?.pop();
            }
        }
        if !reader.is_empty() {
            let fallback = |r: &mut Reader| {
                let index = Some(r.narrow()?).filter(|&it| it < manifest.slots.len());
                let generation =
                    Generation { next_segment: r.varint()?, next_checkpoint: r.varint()? };
                let end = list(r, |r| Ok((r.varint()?, r.varint()?)))?.pop();
                Ok((index.ok_or(Malformed)?, Fallback { generation, end }))
            };
            manifest.fallbacks.0.extend(list(&mut reader, fallback)?);
        }
        if !reader.is_empty() {
            manifest.past_runs = list(&mut reader, |r| Ok((r.varint()?, r.varint()?)))?;
        }
        reader.finish().map(|()| manifest)
    }
}

/// Reads a count and that many items. An option is a list of none or one.
fn list<T>(
    reader: &mut Reader,
    item: impl Fn(&mut Reader) -> Result<T, Malformed>,
) -> Result<Vec<T>, Malformed> {
    (0..reader.varint()?).map(|_| item(reader)).collect()
}
