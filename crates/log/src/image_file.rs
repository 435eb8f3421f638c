//! Checkpoint files: layers laid end to end, each a run of frames.

use std::io;

use braidstream_replication::PartitionId;
use braidstream_replication::journal::{Image, Replay, entries, put_entry};

use crate::compression::Compressor;
use crate::frame::{Blocks, Frame, Scanner, frame_bytes};
use crate::manifest::Layer;
use crate::{Disk, File, FileName, Options};

/// Freeing and allocating blocks stalls the log's syncs, so superseded files are overwritten.
const MAX_SPARE_FILES: usize = 2;

/// Streams images into one checkpoint file at a time.
pub(crate) struct ImageWriter {
    options: Options,
    file: Option<Box<dyn File>>,
    /// The number of the open file, or else of the next one.
    number: u64,
    /// Each one's number and length.
    spares: Vec<(u64, u64)>,
    written: u64,
    unwritten: Blocks,
    entry: Vec<u8>,
    payload: Vec<u8>,
    compressor: Compressor,
}

impl ImageWriter {
    pub fn new(options: Options, number: u64) -> Self {
        let unwritten = Blocks::new(options.block_bytes);
        let (spares, entry, payload, compressor) = Default::default();
        Self {
            options,
            file: None,
            number,
            spares,
            written: 0,
            unwritten,
            entry,
            payload,
            compressor,
        }
    }

    /// An empty layer where the next frame will go.
    pub fn end(&self) -> Layer {
        let offset = self.written + self.unwritten.bytes().len() as u64;
        Layer { file: self.number, offset, length: 0, raw_bytes: 0 }
    }

    /// Buffers the image's next frame. Returns whether more follow.
    ///
    /// A delta is compressed, as the log that it replaces was. A whole image is not: when many are
    /// due, one thread could not compress them in time.
    pub fn put_image_frame(
        &mut self,
        layer: &mut Layer,
        partition: PartitionId,
        image: &mut dyn Image,
    ) -> io::Result<bool> {
        let (mut more, mut payload) = (true, std::mem::take(&mut self.payload));
        payload.clear();
        while more && payload.len() < self.options.transfer_bytes / 2 {
            self.entry.clear();
            more = image.next_entry(&mut self.entry);
            put_entry(&mut payload, partition, &self.entry);
        }
        self.put_frame(layer, &payload, image.is_delta())?;
        self.payload = payload;
        Ok(more)
    }

    /// Buffers a frame as the layer's next.
    pub fn put_frame(
        &mut self,
        layer: &mut Layer,
        payload: &[u8],
        compress: bool,
    ) -> io::Result<()> {
        let offset = self.end().offset;
        if compress
            && payload.len() > self.options.block_bytes
            && let Some(compressed) = self.compressor.compress(&[payload])?
        {
            self.unwritten.put_compressed_frame(self.number, offset, compressed);
        } else {
            self.unwritten.put_frame(self.number, offset, &[payload]);
        }
        layer.length = self.end().offset - layer.offset;
        layer.raw_bytes += frame_bytes(payload.len(), self.options.block_bytes) as u64;
        Ok(())
    }

    pub fn unwritten_bytes(&self) -> usize {
        self.unwritten.bytes().len()
    }

    pub fn spare_bytes(&self) -> u64 {
        self.spares.iter().map(|(_, length)| length).sum()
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
                Some((spare, _)) => {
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
        // A reused file's stale end is waste, for which images would have to be rewritten.
        if file.length()? > written + written / 8 {
            file.truncate(written)?;
        }
        self.number += 1;
        Ok(Some((self.number - 1, file.length()?)))
    }

    /// Keeps a superseded file for reuse, or else removes it.
    pub fn retire(&mut self, disk: &dyn Disk, file: u64, length: u64) -> io::Result<()> {
        if self.spares.len() == MAX_SPARE_FILES {
            return disk.remove(FileName::Checkpoint(file));
        }
        self.spares.push((file, length));
        Ok(())
    }
}

/// Replays a layer, calling `advance` with each frame's size. `None` means that it is damaged.
pub(crate) fn read_layer<R: Replay>(
    copy: R,
    file: &dyn File,
    scanner: &mut Scanner,
    (partition, layer): (PartitionId, &Layer),
    advance: impl Fn(u64),
) -> io::Result<Option<R>> {
    let mut copy = Some(copy);
    let (mut expected, end) = (layer.offset, layer.offset + layer.length);
    scanner.scan(file, expected..end, layer.file, |Frame { position, payload }, length| {
        copy.take_if(|copy| position != expected || !replay_frame(copy, partition, payload));
        expected += length;
        advance(length);
    })?;
    Ok(copy.filter(|_| expected == end))
}

/// Returns whether the copy took all of a layer's frame.
pub(crate) fn replay_frame(copy: &mut impl Replay, partition: PartitionId, payload: &[u8]) -> bool {
    // Carried entries have an empty frame where the log had lost some.
    if payload.is_empty() {
        copy.mark_damaged();
    }
    let mut replay = |(owner, entry)| owner == partition && copy.replay(entry).is_ok();
    entries(payload).all(|entry| entry.is_ok_and(&mut replay))
}
