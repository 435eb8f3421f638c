//! Chunks of a snapshot that wait in a file, because memory has no room for them (rule D2).

use std::io::{self, Cursor, Read, Seek, Write};
use std::sync::Arc;

use braidstream_replication::Seqno;
use crc_fast::crc32_iscsi as crc32c;

use crate::TableSnapshot;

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
        Ok(Spool { file: (self.create)()?, chunks: Vec::new() })
    }
}

pub(crate) struct Spool {
    file: Box<dyn SpoolFile>,
    /// The length and checksum of each.
    chunks: Vec<(usize, u32)>,
}

impl Spool {
    pub fn push(&mut self, chunk: &[u8]) -> io::Result<()> {
        self.chunks.push((chunk.len(), crc32c(chunk)));
        self.file.write_all(chunk)
    }

    /// It must hold a chunk.
    pub fn into_snapshot(mut self, since: Seqno) -> io::Result<SpooledSnapshot> {
        self.file.rewind()?;
        Ok(SpooledSnapshot { since, file: self.file, chunks: self.chunks.into_iter() })
    }
}

pub(crate) struct SpooledSnapshot {
    since: Seqno,
    file: Box<dyn SpoolFile>,
    chunks: std::vec::IntoIter<(usize, u32)>,
}

impl TableSnapshot for SpooledSnapshot {
    fn since(&self) -> Seqno {
        self.since
    }

    fn read_chunk(&mut self, out: &mut Vec<u8>) -> io::Result<bool> {
        let ((length, checksum), start) = (self.chunks.next().expect("more follow"), out.len());
        out.resize(start + length, 0);
        self.file.read_exact(&mut out[start..])?;
        if crc32c(&out[start..]) != checksum {
            return Err(io::Error::other("the disk has changed a snapshot that waited on it"));
        }
        Ok(self.chunks.len() > 0)
    }
}
