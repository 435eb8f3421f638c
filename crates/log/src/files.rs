//! What the writers and readers of checkpoint files share: the block cache, the count of each file's
//! open runs, and the spare files that wait to be reused.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};

use parking_lot::Mutex;

use crate::kept_files::KeptFiles;
use crate::layer::Layer;
use crate::parity::{self, Patched};
use crate::run::cache::Cache;
use crate::{Disk, File, FileName, Options, is_media_error};

/// Freeing and allocating blocks stalls the log's syncs, so superseded files are overwritten. This
/// many are kept whatever they take.
const MIN_SPARE_FILES: usize = 2;

pub(crate) struct Files {
    pub disk: Arc<dyn Disk>,
    pub options: Options,
    pub cache: Cache,
    pub kept: KeptFiles,
    /// How many blocks lookups have read from the disk.
    pub block_reads: AtomicU64,
    /// See [`Stack::ask_for_round`](crate::run::Stack::ask_for_round).
    pub has_unwritten_guesses: AtomicBool,
    /// A table has asked something of the merges since they last looked.
    pub has_new_requests: AtomicBool,
    next_number: AtomicU64,
    /// Each one's number and length.
    spares: Mutex<Vec<(u64, u64)>>,
    /// How many open runs each file has.
    pins: Mutex<BTreeMap<u64, usize>>,
    /// The bad sectors that the start has worked out, by file and offset.
    restored: Mutex<BTreeMap<u64, BTreeMap<u64, Vec<u8>>>>,
    has_new_damage: AtomicBool,
    /// A read's error that says nothing about the data. It must stop the store.
    failure: Mutex<Option<io::Error>>,
}

impl Files {
    pub fn new(disk: Arc<dyn Disk>, options: Options, next_number: u64) -> Arc<Self> {
        let (block_reads, spares, pins, has_new_damage, failure) = Default::default();
        Arc::new(Self {
            disk,
            options,
            cache: Cache::new(options.segment_bytes),
            kept: KeptFiles::new(),
            block_reads,
            has_unwritten_guesses: false.into(),
            has_new_requests: false.into(),
            next_number: next_number.into(),
            spares,
            pins,
            restored: Mutex::default(),
            has_new_damage,
            failure,
        })
    }

    pub fn draw_number(&self) -> u64 {
        self.next_number.fetch_add(1, Relaxed)
    }

    /// Makes the file with this number, out of the spare that is nearest in size, if there is one.
    pub fn create(&self, number: u64, expected_bytes: u64) -> io::Result<Box<dyn File>> {
        let mut spares = self.spares.lock();
        let nearest =
            (0..spares.len()).rev().min_by_key(|&it| spares[it].1.abs_diff(expected_bytes));
        let (name, spare) = (FileName::Checkpoint(number), nearest.map(|it| spares.remove(it)));
        drop(spares);
        let reused = self.disk.reuse(spare.map(|(spare, _)| FileName::Checkpoint(spare)), name)?;
        reused.map_or_else(|| self.disk.create(name), Ok)
    }

    /// Keeps a superseded file for reuse.
    pub fn retire(&self, number: u64, length: u64) {
        self.spares.lock().push((number, length));
    }

    /// Removes spares until they take no more than this, or only a few are left.
    pub fn trim_spares(&self, bytes: u64) -> io::Result<()> {
        while self.spare_bytes() > bytes {
            let mut spares = self.spares.lock();
            let has_more = spares.len() > MIN_SPARE_FILES;
            let Some((number, _)) = spares.pop_if(|_| has_more) else { break };
            drop(spares);
            self.disk.remove(FileName::Checkpoint(number))?;
        }
        Ok(())
    }

    pub fn remove_spares(&self) -> io::Result<()> {
        let spares = std::mem::take(&mut *self.spares.lock());
        spares.iter().try_for_each(|&(number, _)| self.disk.remove(FileName::Checkpoint(number)))
    }

    pub fn spare_bytes(&self) -> u64 {
        self.spares.lock().iter().map(|(_, length)| length).sum()
    }

    pub fn pin(&self, number: u64) {
        *self.pins.lock().entry(number).or_default() += 1;
    }

    pub fn unpin(&self, number: u64) {
        let mut pins = self.pins.lock();
        let left = pins.remove(&number).expect("it was pinned") - 1;
        match left {
            // The file may get another name and contents as soon as the lock is released.
            0 => self.kept.close(number),
            _ => _ = pins.insert(number, left),
        }
    }

    pub fn is_pinned(&self, number: u64) -> bool {
        self.pins.lock().contains_key(&number)
    }

    /// Opens a file to read, with its restored sectors in place of the bad ones.
    pub fn open(&self, number: u64) -> io::Result<Box<dyn File>> {
        let file = self.disk.open_to_read(FileName::Checkpoint(number))?;
        Ok(match self.restored.lock().get(&number).cloned() {
            Some(sectors) => Box::new(Patched { file, sectors: sectors.into_iter().collect() }),
            None => file,
        })
    }

    /// Works out a layer's bad sector from its [parity]. Returns whether that is news.
    pub fn restore_sector(&self, layer: Layer) -> io::Result<bool> {
        let file = self.disk.open_to_read(FileName::Checkpoint(layer.file))?;
        let Some((offset, sector)) = parity::restore(&*file, layer, &self.options)? else {
            return Ok(false);
        };
        let known = self.restored.lock().entry(layer.file).or_default().insert(offset, sector);
        self.kept.close(layer.file);
        Ok(known.is_none())
    }

    /// Reads any part of a file, and returns where in `buffer` it starts. The file is open only
    /// meanwhile.
    pub fn read(&self, number: u64, part: Range<u64>, buffer: &mut Vec<u8>) -> io::Result<usize> {
        self.read_by(part, buffer, |buffer, offset| self.open(number)?.read_at(buffer, offset))
    }

    /// The same for a pinned file, which then stays open unless the read fails.
    pub fn read_kept(
        &self,
        number: u64,
        part: Range<u64>,
        buffer: &mut Vec<u8>,
    ) -> io::Result<usize> {
        self.read_by(part, buffer, |buffer, offset| {
            let kept = match self.kept.get(number) {
                Some(kept) => kept,
                None => self.kept.keep(number, self.open(number)?),
            };
            kept.file.read_at(buffer, offset).inspect_err(|_| self.kept.close(number))
        })
    }

    fn read_by(
        &self,
        part: Range<u64>,
        buffer: &mut Vec<u8>,
        read_at: impl Fn(&mut [u8], u64) -> io::Result<usize>,
    ) -> io::Result<usize> {
        let block_bytes = self.options.block_bytes;
        let skipped = part.start as usize % block_bytes;
        let needed = skipped + (part.end - part.start) as usize;
        let length = needed.next_multiple_of(block_bytes);
        buffer.resize(length + block_bytes, 0);
        let start = buffer.as_ptr().addr().wrapping_neg() % block_bytes;
        let mut read = || read_at(&mut buffer[start..][..length], part.start - skipped as u64);
        // An error may pass, and a second try is far cheaper than a new copy.
        let filled =
            read().or_else(|error| if is_media_error(&error) { read() } else { Err(error) })?;
        if filled < needed { Err(io::ErrorKind::InvalidData.into()) } else { Ok(start + skipped) }
    }

    /// Takes the error for which a run has been marked as damaged.
    pub fn report(&self, error: io::Error) {
        if !is_damage(&error) {
            self.failure.lock().get_or_insert(error);
        }
        self.has_new_damage.store(true, SeqCst);
    }

    /// Whether any run has been marked since the last call.
    pub fn take_damage(&self) -> io::Result<bool> {
        let is_new = self.has_new_damage.swap(false, SeqCst);
        self.failure.lock().take().map_or(Ok(is_new), Err)
    }
}

/// Whether the error shows that stored bytes are unreadable or wrong.
pub(crate) fn is_damage(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::InvalidData || is_media_error(error)
}
