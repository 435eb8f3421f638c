//! Group commit into segment files.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use braidstream_replication::journal::entries;

use crate::compression::{Compressor, DiskSpeed};
use crate::frame::{Blocks, frame_bytes};
use crate::log_scrubber::LogScrubber;
use crate::manifest::{Mark, Run};
use crate::store::{Batch, Shared};
use crate::zeros::{ZERO_AHEAD_BLOCKS, Zeros};
use crate::{Disk, Error, File, FileName, Options, Position, SyncMark};

/// A commit takes no further batch past this size, which bounds the buffers here and in loading.
const MAX_COMMIT_BYTES: usize = 4 << 20;
/// A segment is also full at this many times its size before compression. Checkpoints go by
/// segments, and replay by what is in them.
const MAX_EXPANSION: u64 = 2;
const MAX_SPARE_BUFFERS: usize = 64;
const MAX_SPARE_BUFFER_BYTES: usize = 1 << 20;

/// Writes appended batches to disk. The first failure is returned; after it nothing is ever
/// written or reported as synced again.
pub struct Log {
    pub(crate) shared: Arc<Shared>,
    pub(crate) origin: u64,
    writer: Writer,
}

struct Writer {
    disk: Arc<dyn Disk>,
    options: Options,
    run: Run,
    head: Mark,
    file: Box<dyn File>,
    file_length: u64,
    offset: u64,
    written: Position,
    /// The batches of the one frame that is written and not yet synced.
    unsynced: Vec<Batch>,
    blocks: Blocks,
    compressor: Compressor,
    disk_speed: DiskSpeed,
    zeros: Zeros,
    /// When the last frame went to the disk and its length, if it was large enough to compress.
    large_frame: Option<(Instant, usize)>,
}

/// Puts a segment in the folder, reusing a free one if given: overwriting changes no metadata.
pub(crate) fn add_segment(disk: &dyn Disk, segment: u64, free: Option<u64>) -> io::Result<()> {
    let name = FileName::Segment(segment);
    match disk.reuse(free.map(FileName::Segment), name)? {
        Some(_) => Ok(()),
        None => disk.create(name)?.sync(),
    }
}

impl Log {
    /// The run's first two segments must exist.
    pub(crate) fn open(
        disk: Arc<dyn Disk>,
        options: Options,
        shared: Arc<Shared>,
        run: Run,
    ) -> io::Result<Self> {
        let file = disk.open(FileName::Segment(run.start.segment))?;
        let writer = Writer {
            disk,
            options,
            run,
            head: run.start,
            file_length: file.length()?,
            file,
            offset: 0,
            written: run.start.position,
            unsynced: Vec::new(),
            blocks: Blocks::new(options.block_bytes),
            compressor: Compressor::default(),
            disk_speed: DiskSpeed::default(),
            zeros: Zeros::default(),
            large_frame: None,
        };
        Ok(Self { shared, origin: run.salt, writer })
    }

    pub(crate) fn scrubber(&self) -> LogScrubber {
        LogScrubber::new(self.writer.run, self.options())
    }

    pub(crate) fn options(&self) -> &Options {
        &self.writer.options
    }

    /// Writes the queued batches as one frame, unless the last frame still awaits [`Log::sync`].
    /// Returns whether one does now.
    pub fn write(&mut self) -> Result<bool, Error> {
        self.shared.unless_failed(|| {
            if self.writer.unsynced.is_empty() {
                self.writer.write_queued(&self.shared)?;
            }
            Ok(!self.writer.unsynced.is_empty())
        })
    }

    /// Syncs what [`Log::write`] wrote, if anything, and returns the token of its last batch.
    pub fn sync(&mut self) -> Result<Option<u64>, Error> {
        self.shared.unless_failed(|| self.writer.sync(&self.shared))
    }

    /// Call it right after a sync. A simulator does not, so that its runs depend on no real clock.
    pub(crate) fn time_disk(&mut self) {
        if let Some((began, bytes)) = self.writer.large_frame.take() {
            self.writer.disk_speed.note_commit(bytes, began.elapsed());
        }
    }

    /// The host must have kept this before it acts on a sync.
    pub fn sync_mark(&self) -> SyncMark {
        let position = self.shared.state.lock().synced;
        SyncMark { origin: self.origin, run: self.writer.run.salt, position }
    }

    /// Commits what is queued, then an empty frame. Since a frame now follows the last batch,
    /// damage to that batch cannot pass for a torn write.
    pub fn close(&mut self) -> Result<Option<u64>, Error> {
        let mut token = None;
        while self.write()? {
            token = self.sync()?.or(token);
        }
        self.shared.unless_failed(|| {
            self.writer.write_frame(&self.shared, 0)?;
            self.writer.file.sync().map(|()| token)
        })
    }
}

impl AsRef<[u8]> for Batch {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Writer {
    fn write_queued(&mut self, shared: &Shared) -> io::Result<()> {
        let mut length = 0;
        let mut state = shared.state.lock();
        while length < MAX_COMMIT_BYTES
            && let Some(batch) = state.batches.pop_front()
        {
            length += batch.bytes.len();
            self.unsynced.push(batch);
        }
        drop(state);
        if length > 0 {
            self.write_frame(shared, length)?;
        }
        // Only a very large record makes such a frame, and it has grown three buffers to its size.
        if length > 2 * MAX_COMMIT_BYTES {
            self.blocks = Blocks::new(self.options.block_bytes);
            self.compressor = Compressor::default();
        }
        for batch in &self.unsynced {
            self.written += batch.bytes.len() as u64;
            for (partition, entry) in entries(&batch.bytes).flatten() {
                shared.last_entry[usize::from(partition)].store(self.written, Relaxed);
                // Only this thread writes it.
                let logged = &shared.logged_bytes[usize::from(partition)];
                logged.store(logged.load(Relaxed) + entry.len() as u64, Relaxed);
            }
        }
        Ok(())
    }

    fn write_frame(&mut self, shared: &Shared, payload_bytes: usize) -> io::Result<()> {
        let Options { block_bytes, segment_bytes, .. } = self.options;
        let largest = frame_bytes(payload_bytes, block_bytes);
        let is_full = self.offset + largest as u64 > segment_bytes
            || self.written - self.head.position > MAX_EXPANSION * segment_bytes;
        let is_bad = shared.state.lock().bad_segment == Some(self.head.segment);
        if self.offset > 0 && (is_full || is_bad) {
            self.rotate(shared)?;
        }
        let is_large = payload_bytes >= self.options.compression_floor_bytes;
        self.fill_blocks(is_large && !self.disk_speed.outruns_compression())?;
        let length = self.blocks.bytes().len();
        self.large_frame = is_large.then(|| (Instant::now(), length));
        let end = self.offset + length as u64;
        if self.zeros.note_frame(length, block_bytes) && end > self.file_length {
            let room = segment_bytes.saturating_sub(end) as usize / block_bytes;
            self.blocks.resize(length + room.min(ZERO_AHEAD_BLOCKS) * block_bytes);
        }
        self.file.write_at(self.blocks.bytes(), self.offset)?;
        let written_bytes = self.blocks.bytes().len() as u64;
        self.file_length = self.file_length.max(self.offset + written_bytes);
        self.offset = end;
        shared.state.lock().stats.log_written_bytes += written_bytes;
        Ok(())
    }

    fn fill_blocks(&mut self, compresses: bool) -> io::Result<()> {
        let tag = self.run.tag(self.head.segment);
        self.blocks.clear();
        if compresses && let Some(compressed) = self.compressor.compress(&self.unsynced)? {
            self.blocks.put_compressed_frame(tag, self.written, compressed);
        } else {
            self.blocks.put_frame(tag, self.written, &self.unsynced);
        }
        Ok(())
    }

    /// A segment is written only once its successor exists, so loading can tell when the
    /// newest segments have gone missing.
    fn rotate(&mut self, shared: &Shared) -> io::Result<()> {
        self.head = Mark { segment: self.head.segment + 1, position: self.written };
        let free = shared.state.lock().free_segments.pop();
        add_segment(&*self.disk, self.head.segment + 1, free)?;
        self.disk.sync_folder()?;
        self.file = self.disk.open(FileName::Segment(self.head.segment))?;
        (self.file_length, self.offset) = (self.file.length()?, 0);
        Ok(())
    }

    fn sync(&mut self, shared: &Shared) -> io::Result<Option<u64>> {
        let Some(token) = self.unsynced.last().map(|batch| batch.token) else { return Ok(None) };
        let length: usize = self.unsynced.iter().map(|batch| batch.bytes.len()).sum();
        if length > 0 {
            self.file.sync()?;
        }
        shared.queued_bytes.fetch_sub(length, Relaxed);
        let mut state = shared.state.lock();
        state.synced = self.written;
        state.move_head(self.head, self.offset);
        state.slack.insert(self.head.segment, self.file_length - self.offset);
        state.stats.syncs += u64::from(length > 0);
        for Batch { bytes, .. } in &mut self.unsynced {
            if state.spare_buffers.len() < MAX_SPARE_BUFFERS
                && (1..=MAX_SPARE_BUFFER_BYTES).contains(&bytes.capacity())
            {
                bytes.clear();
                state.spare_buffers.push(std::mem::take(bytes));
            }
        }
        drop(state);
        self.unsynced.clear();
        Ok(Some(token))
    }
}
