//! Checkpoint files: layers laid end to end.

use std::io;
use std::mem::{replace, take};
use std::sync::Arc;

use braidstream_replication::PartitionId;
use braidstream_replication::journal::{Entry, Image, put_entry};
use braidstream_replication::wire::Data;

use crate::compression::Compressor;
use crate::duplicate::Duplicate;
use crate::files::Files;
use crate::frame::Blocks;
use crate::layer::{HEADER_BYTES, Kind, Layer, Records, put_record};
use crate::outline::MAX_ENTRIES_BYTES;
use crate::parity::Parity;
use crate::run::{Run, RunOpener};
use crate::{File, FileName, Options, run};

/// No budget counts a writer's buffers, so it keeps none that a large value has grown past this.
const MAX_KEPT_BYTES: usize = 2 << 20;

/// Streams images into one checkpoint file at a time.
pub(crate) struct ImageWriter {
    files: Arc<Files>,
    options: Options,
    file: Option<Box<dyn File>>,
    /// The number of the open file, or else of the next one.
    number: u64,
    written: u64,
    /// About how large the open file will be, or else the next.
    pub expected_bytes: u64,
    unwritten: Blocks,
    entry: Vec<u8>,
    batch: Vec<u8>,
    compressor: Compressor,
    record: Vec<u8>,
    /// For the run of the layer being written.
    opener: RunOpener,
    duplicate: Duplicate,
    /// That layer's entries, but only until they are too large for an outline.
    entries: Vec<u8>,
    /// Of what has been written of that layer. The rest is in `unwritten`, from `layer_at` on.
    parity: Parity,
    layer_at: usize,
}

impl ImageWriter {
    pub fn new(files: &Arc<Files>) -> Self {
        let (options, number) = (files.options, files.draw_number());
        let (files, unwritten) = (Arc::clone(files), Blocks::new(options.block_bytes));
        let (file, written, entry, batch, compressor, record, opener) = Default::default();
        Self {
            files,
            options,
            file,
            number,
            written,
            expected_bytes: 0,
            unwritten,
            entry,
            batch,
            compressor,
            record,
            opener,
            duplicate: Duplicate::default(),
            entries: Vec::new(),
            parity: Parity::new(&options),
            layer_at: 0,
        }
    }

    /// An empty layer where the next record will go.
    pub fn end(&self) -> Layer {
        let offset = self.written + self.unwritten.bytes().len() as u64;
        let records = Some(Records::default());
        Layer { file: self.number, offset, length: 0, raw_bytes: 0, records, level: None }
    }

    /// Buffers some more of the image. Returns whether any is left.
    ///
    /// The blocks of a sorted run are stored as they come. Other entries are gathered, and in a delta
    /// they are compressed, as the log that it replaces was.
    pub fn put_some(
        &mut self,
        layer: &mut Layer,
        partition: PartitionId,
        image: &mut dyn Image,
    ) -> io::Result<bool> {
        let (mut entry, mut batch) = (take(&mut self.entry), take(&mut self.batch));
        let (mut more, mut bytes, step_bytes) = (true, 0, self.options.step_bytes());
        while more && bytes < step_bytes {
            more = image.next_entry(&mut entry);
            let block = run_block(&entry);
            bytes += 1 + entry.len().max(block.and_then(run::loaded_bytes).unwrap_or(0) as usize);
            if block.is_none() {
                put_entry(&mut batch, partition, &entry);
            }
            if !batch.is_empty() && (block.is_some() || !more || bytes >= step_bytes) {
                self.put_batch(layer, &batch, image.is_delta())?;
                empty(&mut batch);
            }
            if let Some(block) = block {
                self.put_run_block(layer, block);
            }
            empty(&mut entry);
        }
        (self.entry, self.batch) = (entry, batch);
        Ok(more)
    }

    /// Buffers journal entries, unless there are none: an empty record is a mark of damage.
    pub fn put_entries(&mut self, layer: &mut Layer, batch: &[u8]) -> io::Result<()> {
        if batch.is_empty() { Ok(()) } else { self.put_batch(layer, batch, false) }
    }

    /// Buffers journal entries as the layer's next record.
    pub fn put_batch(&mut self, layer: &mut Layer, batch: &[u8], compress: bool) -> io::Result<()> {
        layer.raw_bytes += batch.len() as u64;
        self.entries.extend(batch.iter().take(MAX_ENTRIES_BYTES + 1 - self.entries.len()));
        let is_worth_trying = compress && batch.len() > self.options.block_bytes;
        let compressed = if is_worth_trying { self.compressor.compress(&[batch])? } else { None };
        let (kind, payload) =
            compressed.map_or((Kind::Batch, batch), |it| (Kind::CompressedBatch, it));
        put_record(&mut self.unwritten, layer, kind, payload);
        self.duplicate.note(layer, kind, payload);
        if batch.len() > MAX_KEPT_BYTES {
            self.compressor = Compressor::default();
        }
        Ok(())
    }

    pub fn put_run_block(&mut self, layer: &mut Layer, block: &[u8]) {
        let (start, loaded_bytes) = (layer.length, run::loaded_bytes(block).unwrap_or(0));
        self.opener.push(block);
        Entry::Data(Data::SnapshotChunk(block)).put(&mut self.record);
        layer.raw_bytes += self.record.len().max(loaded_bytes as usize) as u64;
        put_record(&mut self.unwritten, layer, Kind::RunBlock, &self.record);
        let records = layer.records.get_or_insert_default();
        if records.run_end == 0 {
            records.run_start = start;
        }
        (records.run_footer, records.run_end) = (start, layer.length);
        if self.opener.is_complete() {
            self.duplicate.note(layer, Kind::RunBlock, &self.record);
        }
        empty(&mut self.record);
    }

    /// All that the layer being written holds, if that is small enough for an outline.
    pub fn whole_entries(&self, layer: &Layer) -> Option<Arc<[u8]>> {
        let is_one_batch = layer.length == (HEADER_BYTES + self.entries.len()) as u64;
        (is_one_batch && (1..=MAX_ENTRIES_BYTES).contains(&self.entries.len()))
            .then(|| self.entries[..].into())
    }

    /// Pads a layer, so that the next starts on a block's boundary. Returns its run, if it has one.
    pub fn end_layer(&mut self, layer: &mut Layer) -> Option<Arc<Run>> {
        let block_bytes = self.options.block_bytes;
        layer.records.get_or_insert_default().end = layer.length;
        let duplicate = take(&mut self.duplicate);
        let parity = replace(&mut self.parity, Parity::new(&self.options));
        if self.opener.is_complete() {
            duplicate.put(&mut self.unwritten, layer);
        }
        if layer.length > 0 {
            parity.put(&mut self.unwritten, self.layer_at);
        }
        self.unwritten.resize(self.unwritten_bytes().next_multiple_of(block_bytes));
        self.layer_at = self.unwritten_bytes();
        let own_bytes = replace(&mut layer.length, self.end().offset - layer.offset);
        // Rounds would take the parity for waste, and write such a layer again and again.
        if !layer.has_run() {
            layer.raw_bytes += layer.length - own_bytes;
        }
        layer.raw_bytes = layer.raw_bytes.next_multiple_of(block_bytes as u64);
        let entries = take(&mut self.entries);
        take(&mut self.opener)
            .finish(&self.files, *layer)
            .inspect(|it| it.note_entries_around(entries))
    }

    pub fn unwritten_bytes(&self) -> usize {
        self.unwritten.bytes().len()
    }

    /// What the open file has so far.
    pub fn written_bytes(&self) -> u64 {
        self.written
    }

    /// Writes and syncs the whole blocks that are buffered. Left to pile up in the device's cache,
    /// they would delay a sync of the log.
    /// Returns how much it wrote.
    pub fn write(&mut self) -> io::Result<u64> {
        let length = self.unwritten_bytes() - self.unwritten_bytes() % self.options.block_bytes;
        if length == 0 {
            return Ok(0);
        }
        let file = match &mut self.file {
            Some(file) => file,
            none => none.insert(self.files.create(self.number, self.expected_bytes)?),
        };
        file.write_at(&self.unwritten.bytes()[..length], self.written)?;
        file.sync()?;
        self.written += length as u64;
        self.parity.add(&self.unwritten.bytes()[take(&mut self.layer_at)..length]);
        self.unwritten.consume(length);
        self.unwritten.shrink();
        Ok(length as u64)
    }

    /// Moves on from a file that is fully written. Returns its number and length, if it exists.
    pub fn close(&mut self) -> io::Result<Option<(u64, u64)>> {
        let Some(file) = self.file.take() else { return Ok(None) };
        let written = std::mem::take(&mut self.written);
        // A reused file's stale end is waste, for which images would have to be rewritten.
        if file.length()? > written + written / 8 {
            file.truncate(written)?;
        }
        let number = replace(&mut self.number, self.files.draw_number());
        Ok(Some((number, file.length()?)))
    }

    /// Removes the open file, and forgets what is buffered.
    pub fn abandon(&mut self) -> io::Result<()> {
        let Self { file, number, .. } = replace(self, Self::new(&self.files));
        file.map_or(Ok(()), |_| self.files.disk.remove(FileName::Checkpoint(number)))
    }
}

fn empty(buffer: &mut Vec<u8>) {
    buffer.clear();
    if buffer.capacity() > MAX_KEPT_BYTES {
        *buffer = Vec::new();
    }
}

fn run_block(entry: &[u8]) -> Option<&[u8]> {
    let Ok(Entry::Data(Data::SnapshotChunk(chunk))) = Entry::read(entry) else { return None };
    run::loaded_bytes(chunk).map(|_| chunk)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::FakeDisk;

    #[test]
    fn a_writer_keeps_no_buffer_that_a_large_value_has_grown() {
        let files = Files::new(Arc::new(FakeDisk::new()), Options::new(1, 0), 0);
        let mut writer = ImageWriter::new(&files);
        writer.put_run_block(&mut writer.end(), &vec![7; (8 << 20) + 100]);
        let bytes = writer.unwritten_bytes() as u64;
        let written_bytes = writer.write().unwrap();
        assert_eq!(writer.unwritten.bytes(), vec![7; (bytes - written_bytes) as usize]);
        assert!(writer.record.capacity() + writer.unwritten.capacity() < MAX_KEPT_BYTES);
    }
}
