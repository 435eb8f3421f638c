//! A file on a real file system, read and written past the page cache where that allows it.

use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::{fs, io};

use rustix::fs::{AtFlags, OFlags, StatxFlags, fcntl_getfl, fstatfs, statx};

use crate::File;
use crate::pending_reads::{PendingRead, PendingReads};

/// Every file system takes a direct read that is aligned to this.
pub(crate) const MAX_ALIGNMENT: usize = 4096;
/// tmpfs and ramfs.
const IN_MEMORY: [u32; 2] = [0x0102_1994, 0x8584_58f6];

pub struct DirectFile {
    pub(crate) file: fs::File,
    reads: Arc<PendingReads>,
}

/// How a file can be read without waiting for a disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Medium {
    Memory,
    /// By [asynchronous reads](crate::aio), which start and end on multiples of this.
    Disk {
        alignment: usize,
    },
}

impl DirectFile {
    pub(crate) fn new(file: fs::File, reads: &Arc<PendingReads>) -> Self {
        Self { file, reads: Arc::clone(reads) }
    }

    /// `None` if its file system has no direct I/O.
    pub(crate) fn medium(&self) -> Option<Medium> {
        if IN_MEMORY.contains(&(fstatfs(&self.file).ok()?.f_type as u32)) {
            return Some(Medium::Memory);
        }
        let told = statx(&self.file, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN);
        let alignment = told.map_or(0, |it| it.stx_dio_offset_align as usize);
        let alignment =
            if (1..MAX_ALIGNMENT).contains(&alignment) { alignment } else { MAX_ALIGNMENT };
        fcntl_getfl(&self.file).ok()?.contains(OFlags::DIRECT).then_some(Medium::Disk { alignment })
    }

    pub(crate) fn begin_read(&self) -> PendingRead {
        self.reads.begin()
    }
}

impl File for DirectFile {
    fn length(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        let mut filled = 0;
        // Not `read_exact_at`: a direct read must ask for whole blocks, even past the end.
        while filled < buffer.len() {
            let at = offset + filled as u64;
            if filled > 0 && at >= self.length()? {
                break;
            }
            match self.reads.transfer(|| self.file.read_at(&mut buffer[filled..], at))? {
                0 => break,
                count => filled += count,
            }
        }
        Ok(filled)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.file.write_all_at(bytes, offset)
    }

    fn truncate(&self, length: u64) -> io::Result<()> {
        self.file.set_len(length)
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync_data()
    }

    fn as_direct(&self) -> Option<&DirectFile> {
        Some(self)
    }
}
