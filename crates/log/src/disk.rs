//! What the store needs from a file system: one flat folder.

use std::time::Duration;
use std::{fmt, io};

use rustix::io::Errno;

use crate::DirectFile;

/// A file of the store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum FileName {
    Manifest,
    /// The next manifest, until it is complete.
    ManifestDraft,
    /// The manifest as a start found it that met damage, and began its log in this segment.
    OldManifest(u64),
    Segment(u64),
    Checkpoint(u64),
}

impl FileName {
    /// The inverse of `to_string`. Other names are not the store's.
    pub(crate) fn parse(text: &str) -> Option<Self> {
        let name = match text.split_once('-') {
            Some(("log", number)) => Self::Segment(number.parse().ok()?),
            Some(("checkpoint", number)) => Self::Checkpoint(number.parse().ok()?),
            Some(("manifest", "draft")) => Self::ManifestDraft,
            Some((_, number)) => Self::OldManifest(number.parse().ok()?),
            None => Self::Manifest,
        };
        (name.to_string() == text).then_some(name)
    }
}

impl fmt::Display for FileName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Manifest => f.write_str("manifest"),
            Self::ManifestDraft => f.write_str("manifest-draft"),
            Self::OldManifest(number) => write!(f, "manifest-{number:010}"),
            Self::Segment(number) => write!(f, "log-{number:010}"),
            Self::Checkpoint(number) => write!(f, "checkpoint-{number:010}"),
        }
    }
}

/// A folder. Until [`Disk::sync_folder`], a power loss may undo any create, rename or remove.
pub trait Disk: Send + Sync + 'static {
    /// Every file, with its length.
    fn list(&self) -> io::Result<Vec<(FileName, u64)>>;

    /// Makes an empty file, or empties an existing one.
    fn create(&self, name: FileName) -> io::Result<Box<dyn File>>;

    /// For the file's one writer.
    fn open(&self, name: FileName) -> io::Result<Box<dyn File>>;

    /// For any number of readers, even while the file is being written.
    fn open_to_read(&self, name: FileName) -> io::Result<Box<dyn File>> {
        self.open(name)
    }

    /// Replaces `to` in one atomic step.
    fn rename(&self, from: FileName, to: FileName) -> io::Result<()>;

    fn remove(&self, name: FileName) -> io::Result<()>;

    fn sync_folder(&self) -> io::Result<()>;

    /// Before a load: also syncs the files, if another program can have put them there.
    fn sync_found(&self) -> io::Result<()> {
        self.sync_folder()
    }

    /// How much the files can still grow by.
    fn free_bytes(&self) -> io::Result<u64>;

    /// It must not wait for the disk.
    fn read_delay(&self) -> ReadDelay {
        ReadDelay::default()
    }
}

/// How long a disk's reads take.
#[derive(Clone, Copy, Debug, Default)]
pub struct ReadDelay {
    /// The age of the oldest that has not ended.
    pub unfinished: Duration,
    /// The quickest of the last few, so that no hiccup shows in it.
    pub least: Duration,
}

/// What a disk with no limit has free. Sums of it do not overflow.
pub(crate) const UNLIMITED_BYTES: u64 = 1 << 50;

/// An open file. Offsets, lengths and buffer addresses are multiples of the block size.
pub trait File: Send + Sync {
    fn length(&self) -> io::Result<u64>;

    /// Fills the buffer, or as much of it as the file has left. Returns how much.
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize>;

    /// Until [`File::sync`], a power loss may undo any part of a write.
    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()>;

    /// Shortens the file. Until [`File::sync`], a power loss may undo it.
    fn truncate(&self, length: u64) -> io::Result<()>;

    fn sync(&self) -> io::Result<()>;

    /// The real file, if its own bytes are all that a reader would get.
    fn as_direct(&self) -> Option<&DirectFile> {
        None
    }
}

/// How Linux reports stored bytes that it cannot return.
const MEDIA_ERRORS: [Errno; 8] = [
    Errno::IO,
    // The block layer, which direct I/O exposes: a bad sector, a failed integrity check, and a
    // fault in the device.
    Errno::NODATA,
    Errno::ILSEQ,
    Errno::REMOTEIO,
    // File systems: a bad checksum in ext4 or XFS, a corrupt structure, and a bad checksum in ZFS.
    Errno::BADMSG,
    Errno::UCLEAN,
    Errno::BADE,
    // Persistent memory.
    Errno::HWPOISON,
];

/// Whether a failed read shows damage. Other errors, such as a lack of permission or a timeout,
/// say nothing about the data and must not make us give it up.
pub fn is_media_error(error: &io::Error) -> bool {
    Errno::from_io_error(error).is_some_and(|errno| MEDIA_ERRORS.contains(&errno))
}

impl dyn Disk + '_ {
    /// Opens the spare file and gives it this name, unless there is none or its inode is damaged.
    pub(crate) fn reuse(
        &self,
        spare: Option<FileName>,
        name: FileName,
    ) -> io::Result<Option<Box<dyn File>>> {
        let Some(spare) = spare else { return Ok(None) };
        match self.open(spare) {
            Ok(file) => self.rename(spare, name).map(|()| Some(file)),
            Err(error) if is_media_error(&error) => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Listed, not counted: damage may have taken some.
    pub(crate) fn segments_in(&self, range: std::ops::Range<u64>) -> io::Result<Vec<u64>> {
        let numbers = self.list()?.into_iter().filter_map(|(name, _)| match name {
            FileName::Segment(segment) if range.contains(&segment) => Some(segment),
            _ => None,
        });
        Ok(numbers.collect())
    }
}
