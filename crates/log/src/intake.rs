//! Writes the runs that peers send straight to files, so that they pass through neither the log nor
//! a table's memory.
//!
//! A run is installed by its *receipt*: a journal entry that names the synced file, in the batch that
//! ends the snapshot (rule S3). Without one, the next start removes the file. The copy's next image
//! puts the run in the manifest.

use std::collections::VecDeque;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use braidstream_replication::codec::{Reader, put_varint};
use braidstream_replication::{Malformed, PartitionId, Seqno};
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::files::Files;
use crate::image_file::ImageWriter;
use crate::layer::{Layer, Records};
use crate::run::{Assembler, Footer, IsValid, Run, Stack};
use crate::store::Shared;
use crate::{Error, Position};

/// An installed run whose receipt a start would still replay, and whose file must therefore stay.
pub(crate) struct Arrived {
    pub partition: PartitionId,
    pub run: Arc<Run>,
    /// An image from here on supersedes the receipt. `None` until its batch is appended.
    pub position: Option<Position>,
}

/// Where the link thread hands in the runs that it receives. No call waits for the disk.
#[derive(Clone)]
pub struct Inlet(pub(crate) Arc<Shared>);

/// A run that is arriving. Unless it is installed, dropping it removes its file.
pub struct Incoming {
    shared: Arc<Shared>,
    transfer: Arc<Transfer>,
}

pub(crate) struct Transfer {
    pub partition: PartitionId,
    seed: u64,
    is_valid: IsValid,
    pub progress: Mutex<Progress>,
}

#[derive(Default)]
pub(crate) struct Progress {
    chunks: VecDeque<Chunk>,
    /// Of those, and of the one being written.
    queued_bytes: usize,
    pub is_refused: bool,
    /// News of it must not be taken for that of the partition's next snapshot.
    pub is_dropped: bool,
    /// Once its file is complete and synced.
    stack: Option<Stack>,
}

/// It counts in [`Store::incoming_bytes`](crate::Store::incoming_bytes) until it is written or dropped.
struct Chunk {
    bytes: Vec<u8>,
    total: Arc<AtomicU64>,
}

impl Chunk {
    fn new(bytes: &[u8], total: &Arc<AtomicU64>) -> Self {
        total.fetch_add(bytes.len() as u64, Relaxed);
        Self { bytes: bytes.to_vec(), total: Arc::clone(total) }
    }
}

impl Drop for Chunk {
    fn drop(&mut self) {
        self.total.fetch_sub(self.bytes.len() as u64, Relaxed);
    }
}

impl Inlet {
    /// `seed` is that of the cluster's filters.
    pub fn begin(&self, partition: PartitionId, seed: u64, is_valid: IsValid) -> Incoming {
        let transfer = Arc::new(Transfer { partition, seed, is_valid, progress: Mutex::default() });
        self.0.state.lock().begun_transfers.push(Arc::downgrade(&transfer));
        Incoming { shared: Arc::clone(&self.0), transfer }
    }
}

impl Incoming {
    /// [`Store::poll_incoming`](crate::Store::poll_incoming) tells when it has been dealt with.
    pub fn push(&self, chunk: &[u8]) {
        let mut progress = self.transfer.progress.lock();
        progress.chunks.push_back(Chunk::new(chunk, &self.shared.incoming_bytes));
        progress.queued_bytes += chunk.len();
        drop(progress);
        self.shared.wake_intake();
    }

    /// Of the chunks that are not known to be good. A refused one counts for ever.
    pub fn queued_bytes(&self) -> usize {
        self.transfer.progress.lock().queued_bytes
    }

    /// `None` unless the whole run is on disk, and has nothing newer than `seqno`.
    pub fn receipt(&self, seqno: Seqno) -> Option<Vec<u8>> {
        let Stack { runs, whole_bytes, .. } = self.transfer.progress.lock().stack.clone()?;
        let Layer { file, length, raw_bytes, records, .. } = runs[0].layer;
        let (Records { run_footer, run_end, .. }, mut receipt) = (records?, Vec::new());
        for number in [file, length, raw_bytes, run_footer, run_end, whole_bytes] {
            put_varint(&mut receipt, number);
        }
        (runs[0].footer().seqno <= seqno).then_some(receipt)
    }

    /// Its [receipt](Self::receipt) must be in the next batch.
    pub fn install(self) -> Stack {
        let stack = self.transfer.progress.lock().stack.take().expect("it has a receipt");
        let (partition, run) = (self.transfer.partition, Arc::clone(&stack.runs[0]));
        self.shared.state.lock().arrived.push(Arrived { partition, run, position: None });
        stack
    }
}

impl Drop for Incoming {
    fn drop(&mut self) {
        self.transfer.progress.lock().is_dropped = true;
    }
}

/// The stack that a receipt stands for.
pub(crate) fn open_receipt(files: &Arc<Files>, receipt: &[u8]) -> io::Result<Stack> {
    let mut reader = Reader(receipt);
    let numbers = Vec::from_iter(std::iter::from_fn(|| reader.varint().ok()));
    let [file, length, raw_bytes, run_footer, run_end, whole_bytes] = numbers[..] else {
        return Err(io::ErrorKind::InvalidData.into());
    };
    let records = Some(Records { end: run_end, run_start: 0, run_end, run_footer });
    let run =
        Run::open(files, Layer { file, offset: 0, length, raw_bytes, records, level: None }, None)?;
    Ok(Stack::new([run].into(), whole_bytes))
}

/// Keeps the file of a receipt that was not opened, for the next start to try.
pub(crate) fn keep_file_of(files: &Files, receipt: &[u8]) -> Result<(), Malformed> {
    Reader(receipt).varint().map(|file| files.pin(file))
}

/// Checks and writes the chunks. Its failures stop the log too. Clones share the work.
#[derive(Clone)]
pub struct Intake {
    pub(crate) shared: Arc<Shared>,
    /// Those that no step is working on. They take turns.
    files: Arc<Mutex<VecDeque<Box<ArrivingFile>>>>,
}

struct ArrivingFile {
    transfer: Weak<Transfer>,
    writer: ImageWriter,
    layer: Layer,
    assembler: Option<Assembler>,
    /// No further chunk is taken.
    has_ended: bool,
}

impl Intake {
    pub(crate) fn new(shared: &Arc<Shared>) -> Self {
        Self { shared: Arc::clone(shared), files: Arc::default() }
    }

    /// Deals with one chunk. Returns `false` if there is none, or the disk has no room for it.
    pub fn step(&mut self) -> Result<bool, Error> {
        let shared = Arc::clone(&self.shared);
        shared.unless_failed(|| self.try_step(&shared))
    }

    /// Whether any run is arriving, or has left a file to remove.
    pub fn is_busy(&self) -> bool {
        !self.files.lock().is_empty() || !self.shared.state.lock().begun_transfers.is_empty()
    }

    fn try_step(&mut self, shared: &Shared) -> io::Result<bool> {
        let mut state = shared.state.lock();
        state.has_chunks = false;
        let (begun, owed) =
            (std::mem::take(&mut state.begun_transfers), state.owed_to_merges.unwrap_or(0));
        drop(state);
        let mut files = self.files.lock();
        files.extend(begun.into_iter().map(|it| Box::new(ArrivingFile::new(&shared.files, it))));
        // Removing a file may make the room that the others wait for.
        let dropped = files.iter().position(|file| file.transfer.strong_count() == 0);
        let due = dropped.or_else(|| files.iter().position(|file| file.has_work()));
        let Some(mut file) = due.and_then(|index| files.remove(index)) else { return Ok(false) };
        drop(files);
        let written = file.writer.written_bytes();
        let Some(transfer) = file.transfer.upgrade() else {
            shared.state.lock().arriving_bytes -= written;
            return file.writer.abandon().map(|()| true);
        };
        let bytes = transfer.progress.lock().chunks[0].bytes.len();
        let needed = owed + (bytes + file.writer.unwritten_bytes()) as u64;
        let has_room = shared.measure_space()?.lets_log_grow(needed, &shared.files.options);
        if has_room {
            file.take_next(shared, &transfer)?;
            let arriving_bytes = &mut shared.state.lock().arriving_bytes;
            *arriving_bytes = *arriving_bytes - written + file.writer.written_bytes();
        }
        self.files.lock().push_back(file);
        Ok(has_room)
    }
}

impl ArrivingFile {
    fn new(files: &Arc<Files>, transfer: Weak<Transfer>) -> Self {
        let writer = ImageWriter::new(files);
        Self { transfer, layer: writer.end(), writer, assembler: None, has_ended: false }
    }

    /// Whether it has a chunk to write, or is to be dropped.
    fn has_work(&self) -> bool {
        self.transfer.upgrade().is_none_or(|it| !it.progress.lock().chunks.is_empty())
    }

    fn take_next(&mut self, shared: &Shared, transfer: &Transfer) -> io::Result<()> {
        let chunk = transfer.progress.lock().chunks.pop_front().expect("it was seen");
        let is_last = self.assemble(&shared.files, transfer, &chunk.bytes);
        self.has_ended = is_last != Ok(false);
        if is_last == Ok(true)
            || self.writer.unwritten_bytes() >= shared.files.options.transfer_bytes
        {
            let length = self.writer.write()?;
            shared.state.lock().stats.received_run_bytes += length;
        }
        let stack = (is_last == Ok(true)).then(|| self.finish(shared)).transpose()?;
        let mut progress = transfer.progress.lock();
        (progress.stack, progress.is_refused) = (stack, is_last.is_err());
        progress.queued_bytes -= if is_last.is_ok() { chunk.bytes.len() } else { 0 };
        drop(progress);
        shared.state.lock().advanced_transfers.push_back(self.transfer.clone());
        Ok(())
    }

    fn assemble(
        &mut self,
        files: &Files,
        transfer: &Transfer,
        chunk: &[u8],
    ) -> Result<bool, Malformed> {
        let assembler = match &mut self.assembler {
            _ if self.has_ended => return Err(Malformed),
            Some(assembler) => assembler,
            none => {
                // Far from any id that the partition's tables have counted up to, and not 0.
                let random = xxh3_64_with_seed(&self.layer.file.to_le_bytes(), files.options.seed);
                let own =
                    Footer { seed: transfer.seed, table_id: random / 2 + 1, ..<_>::default() };
                none.insert(Assembler::new(chunk, own, transfer.is_valid)?)
            }
        };
        let is_last = assembler.take(chunk)?;
        while let Some(block) = assembler.writer.take_block() {
            self.writer.put_run_block(&mut self.layer, &block);
        }
        Ok(is_last)
    }

    fn finish(&mut self, shared: &Shared) -> io::Result<Stack> {
        let run = self.writer.end_layer(&mut self.layer).expect("the assembler made a whole run");
        self.writer.write()?;
        let file = self.writer.close()?;
        shared.files.disk.sync_folder()?;
        shared.state.lock().received_files.extend(file);
        let whole_bytes = self.assembler.take().map_or(0, |assembler| assembler.whole_bytes);
        Ok(Stack::new([run].into(), whole_bytes))
    }
}
