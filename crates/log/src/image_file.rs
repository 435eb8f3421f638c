//! Checkpoint files: images laid end to end, each a run of frames.

use std::io;

use braidstream_replication::PartitionId;
use braidstream_replication::journal::{Image, Replay, entries, put_entry};

use crate::frame::{Blocks, Frame, Scanner, frame_bytes};
use crate::manifest::Extent;
use crate::{Disk, File, FileName, Options};

/// Freeing and allocating blocks stalls the log's syncs, so superseded files are overwritten.
const MAX_SPARE_FILES: usize = 2;

/// Streams images into one checkpoint file at a time.
pub(crate) struct ImageWriter {
    options: Options,
    file: Option<Box<dyn File>>,
    /// The number of the open file, or else of the next one.
    number: u64,
    spares: Vec<u64>,
    written: u64,
    unwritten: Blocks,
    entry: Vec<u8>,
    payload: Vec<u8>,
}

impl ImageWriter {
    pub fn new(options: Options, number: u64) -> Self {
        let unwritten = Blocks::new(options.block_bytes);
        let (spares, entry, payload) = Default::default();
        Self { options, file: None, number, spares, written: 0, unwritten, entry, payload }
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

    pub fn unwritten_bytes(&self) -> usize {
        self.unwritten.bytes().len()
    }

    /// Writes and syncs what is buffered. Left to pile up in the device's cache, it would delay
    /// a sync of the log.
    pub fn write(&mut self, disk: &dyn Disk) -> io::Result<()> {
        if self.unwritten_bytes() == 0 {
            return Ok(());
        }
        let name = FileName::Checkpoint(self.number);
        let file = match &mut self.file {
            Some(file) => file,
            none => none.insert(match self.spares.pop() {
                Some(spare) => {
                    disk.rename(FileName::Checkpoint(spare), name).and_then(|()| disk.open(name))?
                }
                None => disk.create(name)?,
            }),
        };
        file.write_at(self.unwritten.bytes(), self.written)?;
        file.sync()?;
        self.written = self.end().offset;
        self.unwritten.clear();
        Ok(())
    }

    /// Moves on from a file that is fully written. Returns its number and length, if it exists.
    pub fn close(&mut self) -> io::Result<Option<(u64, u64)>> {
        let Some(file) = self.file.take() else { return Ok(None) };
        let written = std::mem::take(&mut self.written);
        // Left mostly stale, a reused file would have its images moved at the next round.
        if file.length()? > 2 * written {
            file.truncate(written)?;
        }
        self.number += 1;
        Ok(Some((self.number - 1, file.length()?)))
    }

    /// Keeps a superseded file for reuse, or else removes it.
    pub fn retire(&mut self, disk: &dyn Disk, file: u64) -> io::Result<()> {
        if self.spares.len() == MAX_SPARE_FILES {
            return disk.remove(FileName::Checkpoint(file));
        }
        self.spares.push(file);
        Ok(())
    }
}

/// Replays an image, calling `advance` with each frame's size. `None` means that it is damaged.
pub(crate) fn read_image<R: Replay>(
    copy: R,
    file: &dyn File,
    scanner: &mut Scanner,
    options: &Options,
    (partition, extent): (PartitionId, Extent),
    advance: impl Fn(u64),
) -> io::Result<Option<R>> {
    let mut copy = Some(copy);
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
