//! Checkpoint files: images laid end to end, each a run of frames.

use std::io;

use braidstream_replication::PartitionId;
use braidstream_replication::journal::{Image, Replay, entries, put_entry};

use crate::frame::{Blocks, Frame, Scanner, frame_bytes};
use crate::manifest::Extent;
use crate::{Disk, File, FileName, Options};

/// Streams images into one checkpoint file at a time.
pub(crate) struct ImageWriter {
    options: Options,
    file: Option<Box<dyn File>>,
    /// The number of the open file, or else of the next one.
    number: u64,
    written: u64,
    unwritten: Blocks,
    entry: Vec<u8>,
    payload: Vec<u8>,
}

impl ImageWriter {
    pub fn new(options: Options, number: u64) -> Self {
        let unwritten = Blocks::new(options.block_bytes);
        let (entry, payload) = Default::default();
        Self { options, file: None, number, written: 0, unwritten, entry, payload }
    }

    /// An empty extent where the next frame will go.
    pub fn end(&self) -> Extent {
        let offset = self.written + self.unwritten.bytes().len() as u64;
        Extent { file: self.number, offset, length: 0 }
    }

    /// Buffers the image's next frame. Returns whether more follow.
    pub fn put_frame(&mut self, partition: PartitionId, image: &mut dyn Image) -> bool {
        let mut more = true;
        self.payload.clear();
        while more && self.payload.len() < self.options.transfer_bytes / 2 {
            self.entry.clear();
            more = image.next_entry(&mut self.entry);
            put_entry(&mut self.payload, partition, &self.entry);
        }
        self.unwritten.put_frame(self.number, self.end().offset, &[&self.payload]);
        more
    }

    pub fn has_full_transfer(&self) -> bool {
        self.unwritten.bytes().len() >= self.options.transfer_bytes
    }

    /// Writes up to one transfer, and returns how many bytes that was.
    pub fn write(&mut self, disk: &dyn Disk) -> io::Result<u64> {
        let length = self.unwritten.bytes().len().min(self.options.transfer_bytes);
        if length > 0 {
            let file = match &mut self.file {
                Some(file) => file,
                none => none.insert(disk.create(FileName::Checkpoint(self.number))?),
            };
            file.write_at(&self.unwritten.bytes()[..length], self.written)?;
            // Left to pile up in the device's cache, these bytes would delay a sync of the log.
            if !crate::trial("lazy") || length < self.options.transfer_bytes {
                file.sync()?;
            }
            self.unwritten.discard_front(length);
            self.written += length as u64;
        }
        Ok(length as u64)
    }

    /// Moves on from a file that is fully written. Returns its number and length, if it exists.
    pub fn close(&mut self) -> Option<(u64, u64)> {
        self.file.take()?;
        self.number += 1;
        Some((self.number - 1, std::mem::take(&mut self.written)))
    }
}

/// Replays an image, calling `advance` with each frame's size. `None` means that it is damaged.
pub(crate) fn read_image<R: Replay>(
    file: &dyn File,
    scanner: &mut Scanner,
    options: &Options,
    (partition, extent): (PartitionId, Extent),
    advance: impl Fn(u64),
) -> io::Result<Option<R>> {
    let mut copy = Some(R::default());
    let (mut expected, end) = (extent.offset, extent.offset + extent.length);
    scanner.scan(file, expected..end, extent.file, |Frame { position, payload }| {
        copy.take_if(|copy| {
            let mut replay = |(owner, entry)| owner == partition && copy.replay(entry).is_ok();
            position != expected || !entries(payload).all(|entry| entry.is_ok_and(&mut replay))
        });
        let length = frame_bytes(payload.len(), options.block_bytes) as u64;
        expected += length;
        advance(length);
    })?;
    Ok(copy.filter(|_| expected == end))
}
