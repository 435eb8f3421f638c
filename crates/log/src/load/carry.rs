//! Copies one partition's entries out of the log, so that a copy that cannot give an image does not
//! keep the log from being reclaimed (rule D1). They become a layer, which loads as they would have.

use std::collections::VecDeque;
use std::io;

use braidstream_replication::journal::{Replay, put_entry};
use braidstream_replication::{Malformed, PartitionId};

use super::rebuild::Rebuild;
use super::segments::Cursor;
use super::workers::Share;
use crate::frame::Scanner;
use crate::manifest::{Manifest, Mark, Slot};
use crate::{Disk, FileName, Options};

pub(crate) struct Carry {
    partition: PartitionId,
    share: Share<Recorder>,
    scanner: Scanner,
    cursor: Cursor,
    /// The segments before the cut that are left to read, last first.
    unread: Vec<u64>,
    cut: Mark,
}

/// What a step of a [`Carry`] gives.
pub(crate) enum Carried {
    /// The payload of the layer's next frame.
    Frame(Vec<u8>),
    Pending,
    /// The partition's slot, but for the new layer.
    Done(Slot),
    /// The log has been damaged since it was loaded. Only an image can replace it.
    Failed,
}

/// Gathers entries into frames. An empty frame stands for a mark of damage.
#[derive(Default)]
struct Recorder {
    partition: PartitionId,
    frame_bytes: usize,
    frames: VecDeque<Vec<u8>>,
}

impl Replay for Recorder {
    fn replay(&mut self, entry: &[u8]) -> Result<(), Malformed> {
        if !self.frames.back().is_some_and(|frame| (1..self.frame_bytes).contains(&frame.len())) {
            self.frames.push_back(Vec::new());
        }
        put_entry(self.frames.back_mut().expect("there is a frame"), self.partition, entry);
        Ok(())
    }

    fn mark_damaged(&mut self) {
        self.frames.push_back(Vec::new());
    }
}

impl Carry {
    pub fn new(
        disk: &dyn Disk,
        options: &Options,
        manifest: &Manifest,
        partition: PartitionId,
        cut: Mark,
    ) -> io::Result<Self> {
        let mut unread = disk.segments_in(manifest.log_start.segment..cut.segment)?;
        unread.sort_by_key(|&segment| std::cmp::Reverse(segment));
        let frame_bytes = options.transfer_bytes / 2;
        let recorder = Recorder { partition, frame_bytes, frames: VecDeque::new() };
        let rebuild = Rebuild::new(recorder, &manifest.slots[usize::from(partition)]);
        Ok(Self {
            partition,
            share: Share::of_one(partition, rebuild, options),
            scanner: Scanner::new(options),
            cursor: Cursor { reached: manifest.log_start },
            unread,
            cut,
        })
    }

    /// Gives a frame, or reads a segment.
    pub fn step(&mut self, disk: &dyn Disk, manifest: &Manifest) -> io::Result<Carried> {
        let rebuild = &mut self.share.rebuilds[0];
        if rebuild.cause().is_some() {
            return Ok(Carried::Failed);
        }
        if let Some(frame) = rebuild.copy.frames.pop_front() {
            return Ok(Carried::Frame(frame));
        }
        if let Some(segment) = self.unread.pop() {
            let (file, share) = (disk.open(FileName::Segment(segment))?, &mut self.share);
            let run = manifest.runs.partition_point(|run| run.start.segment <= segment) - 1;
            let place = (run, segment);
            let scanner = &mut self.scanner;
            self.cursor.read_segment(scanner, &*file, manifest, place, |it| share.take(it))?;
            return Ok(Carried::Pending);
        }
        self.cursor.skip_to(self.cut.position, |stretch| self.share.take(stretch));
        let rebuild = &mut self.share.rebuilds[0];
        let (position, lost) = rebuild.stop_at(self.cut.position);
        if rebuild.cause().is_some() || !rebuild.copy.frames.is_empty() {
            return Ok(Carried::Pending);
        }
        let slot = manifest.slots[usize::from(self.partition)].clone();
        Ok(Carried::Done(Slot { position, lost, ..slot }))
    }
}
