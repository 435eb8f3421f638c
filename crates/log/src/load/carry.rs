//! Copies one partition's entries out of the log, so that a copy that cannot give an image does not
//! keep the log from being reclaimed (rule D1). They become a layer, which loads as they would have.

use std::collections::VecDeque;
use std::io;

use braidstream_replication::journal::{Replay, put_entry};
use braidstream_replication::{Malformed, PartitionId};

use super::rebuild::Rebuild;
use super::segments::{Cursor, Step, Stretch};
use crate::files::Files;
use crate::frame::Scanner;
use crate::layer::LayerReader;
use crate::manifest::{Manifest, Mark, Slot};
use crate::{Disk, FileName, IsStart, Options};

/// Which of the partition's entries the new layer holds.
#[derive(Clone, Copy)]
pub(crate) enum Scope {
    /// Those in the log.
    Log,
    /// Those in the layers above its stack too.
    All,
    /// Of all, those from the last start of a snapshot on.
    Arriving(IsStart),
}

pub(crate) struct Carry {
    options: Options,
    partition: PartitionId,
    scope: Scope,
    /// The first segment and the first position that are left out.
    end: Mark,
    rebuild: Rebuild<Recorder>,
    scanner: Scanner,
    cursor: Cursor,
    /// What is left to read, last first.
    unread_layers: Vec<LayerReader>,
    unread_segments: Vec<u64>,
}

/// What a step of a [`Carry`] gives.
pub(crate) enum Carried {
    /// The layer's next entries.
    Batch(Vec<u8>),
    Pending,
    /// Where the partition's replay of the log now starts. It has no layers.
    Done(Slot),
    /// A file has been damaged since it was loaded. Only an image can replace it.
    Failed,
}

/// Gathers entries into batches. An empty batch stands for a mark of damage.
#[derive(Default)]
pub(super) struct Recorder {
    partition: PartitionId,
    batch_bytes: usize,
    pub batches: VecDeque<Vec<u8>>,
    /// What has followed a gap.
    pub salvaged: Vec<Option<Vec<u8>>>,
    is_start: Option<IsStart>,
    starts: usize,
    /// It records nothing until it has met this many starts. `None` while it only counts them.
    first_start: Option<usize>,
}

impl Recorder {
    /// It records every entry. The default one records none.
    pub fn new(partition: PartitionId, options: &Options) -> Self {
        let batch_bytes = options.transfer_bytes / 2;
        Self { partition, batch_bytes, first_start: Some(0), ..Self::default() }
    }

    fn is_recording(&self) -> bool {
        self.first_start.is_some_and(|first| self.starts >= first)
    }
}

impl Replay for Recorder {
    fn replay(&mut self, entry: &[u8]) -> Result<(), Malformed> {
        self.starts += usize::from(self.is_start.is_some_and(|is_start| is_start(entry)));
        if !self.is_recording() {
            return Ok(());
        }
        if !self.batches.back().is_some_and(|batch| (1..self.batch_bytes).contains(&batch.len())) {
            self.batches.push_back(Vec::new());
        }
        put_entry(self.batches.back_mut().expect("there is a batch"), self.partition, entry);
        Ok(())
    }

    fn salvage(&mut self, entry: Option<&[u8]>) {
        self.salvaged.extend(self.is_recording().then(|| entry.map(Vec::from)));
    }

    fn mark_damaged(&mut self) {
        self.batches.extend(self.is_recording().then(Vec::new));
    }
}

impl Carry {
    /// The log must be synced up to `end`.
    pub fn new(
        disk: &dyn Disk,
        options: &Options,
        manifest: &Manifest,
        (partition, scope): (PartitionId, Scope),
        end: Mark,
    ) -> io::Result<Self> {
        let slot = &manifest.slots[usize::from(partition)];
        let mut unread_segments = disk.segments_in(manifest.log_start.segment..end.segment)?;
        unread_segments.sort_by_key(|&segment| std::cmp::Reverse(segment));
        let (layers, is_start, first_start) = match scope {
            Scope::Log => (&[][..], None, Some(0)),
            Scope::All => (slot.replayed(), None, Some(0)),
            Scope::Arriving(is_start) => (slot.replayed(), Some(is_start), None),
        };
        let recorder = Recorder { is_start, first_start, ..Recorder::new(partition, options) };
        Ok(Self {
            options: *options,
            partition,
            scope,
            end,
            rebuild: Rebuild::new(recorder, slot),
            scanner: Scanner::new(options),
            cursor: Cursor { reached: manifest.log_start },
            unread_layers: layers.iter().rev().map(|&it| LayerReader::new(partition, it)).collect(),
            unread_segments,
        })
    }

    /// Gives a batch, or reads some of a layer, or a segment.
    pub fn step(&mut self, files: &Files, manifest: &Manifest) -> io::Result<Carried> {
        let (disk, rebuild) = (&*files.disk, &mut self.rebuild);
        if rebuild.cause().is_some() {
            return Ok(Carried::Failed);
        }
        if let Some(batch) = rebuild.copy.batches.pop_front() {
            return Ok(Carried::Batch(batch));
        }
        if let Some(layer) = self.unread_layers.pop() {
            return self.read_some(files, layer);
        }
        if let Some(segment) = self.unread_segments.pop() {
            return self.read_segment(disk, manifest, segment).map(|()| Carried::Pending);
        }
        self.cursor.skip_to(self.end.position, feed(&mut self.rebuild, &self.options, self.end));
        let rebuild = &mut self.rebuild;
        let (position, lost) = rebuild.stop_at(self.end.position);
        if rebuild.cause().is_some() || !rebuild.copy.batches.is_empty() {
            return Ok(Carried::Pending);
        }
        if rebuild.copy.first_start.is_some() {
            return Ok(Carried::Done(Slot { position, lost, ..Slot::default() }));
        }
        // Only now is it known which start is the last.
        let starts = rebuild.copy.starts;
        *self = Self::new(disk, &self.options, manifest, (self.partition, self.scope), self.end)?;
        self.rebuild.copy.first_start = Some(starts);
        Ok(if starts == 0 { Carried::Failed } else { Carried::Pending })
    }

    /// A layer may be larger than the memory that there is to spare.
    fn read_some(&mut self, files: &Files, mut reader: LayerReader) -> io::Result<Carried> {
        let (file, mut bytes) = (files.open(reader.layer.file)?, 0);
        let has_room = |length| {
            bytes += length;
            bytes < self.options.transfer_bytes as u64 / 2
        };
        if !reader.replay(&mut self.rebuild.copy, (&*file, &mut self.scanner), has_room)? {
            return Ok(Carried::Failed);
        }
        self.unread_layers.extend((!reader.is_done()).then_some(reader));
        Ok(Carried::Pending)
    }

    fn read_segment(
        &mut self,
        disk: &dyn Disk,
        manifest: &Manifest,
        segment: u64,
    ) -> io::Result<()> {
        let file = disk.open_to_read(FileName::Segment(segment))?;
        let run = manifest.runs.partition_point(|run| run.start.segment <= segment) - 1;
        let feed = feed(&mut self.rebuild, &self.options, self.end);
        self.cursor
            .read_segment(&mut self.scanner, &*file, manifest, (run, segment), feed)
            .map(drop)
    }
}

/// Gives a recorder what there is for it before `until`.
fn feed(
    rebuild: &mut Rebuild<Recorder>,
    options: &Options,
    until: Mark,
) -> impl FnMut(Stretch<&[u8]>) {
    let (own, mut buffer) = (usize::from(rebuild.copy.partition), Vec::new());
    move |stretch| {
        stretch.split(options.partitions, &mut buffer, |step| match step {
            Step::Entry { partition, entry, end } if partition == own && end <= until.position => {
                rebuild.entry(entry, end);
            }
            Step::Gap(gap, cause) if gap.start < until.position => rebuild.gap(&gap, cause),
            _ => {}
        });
    }
}
