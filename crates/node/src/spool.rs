//! Chunks of a snapshot that wait in a file, because memory has no room for them (rule D2).

use std::collections::VecDeque;
use std::io::{self, Cursor, Read, Seek, SeekFrom, Write};
use std::sync::Arc;

use crc_fast::crc32_iscsi as crc32c;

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
        Ok(Spool { file: (self.create)()?, chunks: VecDeque::new() })
    }
}

/// Chunks leave in the order that they came in.
pub(crate) struct Spool {
    file: Box<dyn SpoolFile>,
    /// The offset, length and checksum of each.
    chunks: VecDeque<(u64, usize, u32)>,
}

impl Spool {
    pub fn is_empty(&self) -> bool {
        self.chunks.is_empty()
    }

    pub fn push(&mut self, chunk: &[u8]) -> io::Result<()> {
        let offset = self.file.seek(SeekFrom::End(0))?;
        self.chunks.push_back((offset, chunk.len(), crc32c(chunk)));
        self.file.write_all(chunk)
    }

    /// Appends the oldest chunk. Returns whether there was one.
    pub fn pop(&mut self, out: &mut Vec<u8>) -> io::Result<bool> {
        let Some((offset, length, checksum)) = self.chunks.pop_front() else { return Ok(false) };
        let start = out.len();
        out.resize(start + length, 0);
        self.file.seek(SeekFrom::Start(offset))?;
        self.file.read_exact(&mut out[start..])?;
        if crc32c(&out[start..]) != checksum {
            return Err(io::Error::other("the disk has changed a snapshot that waited on it"));
        }
        Ok(true)
    }
}
