//! Chunks of snapshots and records that wait in a file, because memory has no room for them (rule D2).

use std::collections::VecDeque;
use std::io::{self, Cursor, Read, Seek, SeekFrom, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use crc_fast::crc32_iscsi as crc32c;
use parking_lot::Mutex;

/// An empty file, which goes when it is dropped. Nothing durable rests on it.
pub trait SpoolFile: Read + Write + Seek + Send {}

impl<F: Read + Write + Seek + Send> SpoolFile for F {}

/// Where the host lets chunks wait, and how it measures memory while they are absorbed.
#[derive(Clone)]
pub struct Spools {
    /// A table or a snapshot of this size is never worth a file.
    pub(crate) floor_bytes: u64,
    create: Arc<dyn Fn() -> io::Result<Box<dyn SpoolFile>> + Send + Sync>,
    /// What the process holds beyond its memory limit.
    pub(crate) excess_bytes: Arc<dyn Fn() -> u64 + Send + Sync>,
}

impl Spools {
    pub fn new<F: SpoolFile + 'static>(
        floor_bytes: u64,
        create: impl Fn() -> io::Result<F> + Send + Sync + 'static,
        excess_bytes: impl Fn() -> u64 + Send + Sync + 'static,
    ) -> Self {
        Self {
            floor_bytes,
            create: Arc::new(move || Ok(Box::new(create()?))),
            excess_bytes: Arc::new(excess_bytes),
        }
    }

    /// For a host that has no files.
    pub fn in_memory(floor_bytes: u64) -> Self {
        Self::new(floor_bytes, || Ok(Cursor::new(Vec::new())), || 0)
    }

    pub(crate) fn create(&self) -> io::Result<Spool> {
        Ok(Spool { file: self.create_shared(Arc::default())?, chunks: VecDeque::new() })
    }

    /// Its length counts in `total_bytes` for as long as it lasts.
    pub fn create_shared(&self, total_bytes: Arc<AtomicU64>) -> io::Result<Arc<SharedFile>> {
        let (file, bytes) = (Mutex::new((self.create)()?), AtomicU64::new(0));
        Ok(Arc::new(SharedFile { file, bytes, total_bytes }))
    }
}

/// It goes with the last of its chunks.
pub struct SharedFile {
    file: Mutex<Box<dyn SpoolFile>>,
    bytes: AtomicU64,
    total_bytes: Arc<AtomicU64>,
}

/// Bytes that wait in a [`SharedFile`].
pub struct SpooledChunk {
    file: Arc<SharedFile>,
    offset: u64,
    length: usize,
    checksum: u32,
}

impl SharedFile {
    pub fn bytes(&self) -> u64 {
        self.bytes.load(Relaxed)
    }

    pub fn append(self: &Arc<Self>, chunk: &[u8]) -> io::Result<SpooledChunk> {
        let (length, checksum, mut file) = (chunk.len(), crc32c(chunk), self.file.lock());
        self.bytes.fetch_add(length as u64, Relaxed);
        self.total_bytes.fetch_add(length as u64, Relaxed);
        let offset = file.seek(SeekFrom::End(0))?;
        file.write_all(chunk)?;
        Ok(SpooledChunk { file: Arc::clone(self), offset, length, checksum })
    }
}

impl Drop for SharedFile {
    fn drop(&mut self) {
        self.total_bytes.fetch_sub(self.bytes(), Relaxed);
    }
}

impl SpooledChunk {
    /// Appends its bytes.
    pub fn read(&self, out: &mut Vec<u8>) -> io::Result<()> {
        let start = out.len();
        out.resize(start + self.length, 0);
        let mut file = self.file.file.lock();
        file.seek(SeekFrom::Start(self.offset))?;
        file.read_exact(&mut out[start..])?;
        drop(file);
        if crc32c(&out[start..]) != self.checksum {
            return Err(io::Error::other("the disk has changed data that waited on it"));
        }
        Ok(())
    }
}

/// Chunks leave in the order that they came in.
pub(crate) struct Spool {
    file: Arc<SharedFile>,
    chunks: VecDeque<SpooledChunk>,
}

impl Spool {
    pub fn is_empty(&self) -> bool {
        self.chunks.is_empty()
    }

    pub fn push(&mut self, chunk: &[u8]) -> io::Result<()> {
        self.file.append(chunk).map(|chunk| self.chunks.push_back(chunk))
    }

    /// Appends the oldest chunk. Returns whether there was one.
    pub fn pop(&mut self, out: &mut Vec<u8>) -> io::Result<bool> {
        self.chunks.pop_front().map_or(Ok(false), |chunk| chunk.read(out).map(|()| true))
    }
}
