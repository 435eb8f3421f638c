//! The files that a folder should hold, so that another program's changes to them are noticed.
//!
//! Writes to a deleted file succeed, and so do its syncs. Only looking tells.

use std::collections::BTreeMap;
use std::fs::{self, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;

use crate::Error;

/// An entry is out of the inventory while the store renames or removes its file. No lock is held
/// over a disk operation, so a check neither waits for the store nor delays it.
#[derive(Debug, Default)]
pub(crate) struct Inventory(Mutex<BTreeMap<PathBuf, Entry>>);

pub(crate) type Entry = Arc<Mutex<FileStamp>>;

/// How its owner left a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FileStamp {
    device_and_inode: (u64, u64),
    pub(crate) min_length: u64,
    /// `None` from a write of the store's until its sync.
    pub(crate) modified: Option<SystemTime>,
}

impl FileStamp {
    pub fn of(metadata: &Metadata) -> Self {
        // A folder changes with every file that comes or goes.
        let is_file = metadata.is_file();
        Self {
            device_and_inode: (metadata.dev(), metadata.ino()),
            min_length: if is_file { metadata.len() } else { 0 },
            modified: metadata.modified().ok().filter(|_| is_file),
        }
    }

    /// Fails if something else is now at `path`, or nothing. A failure to look proves neither.
    pub fn check(self, path: &Path) -> Result<(), Error> {
        use io::ErrorKind::{NotADirectory, NotFound, StaleNetworkFileHandle};
        let how = match fs::metadata(path).map(|it| Self::of(&it)).map_err(|error| error.kind()) {
            Err(NotFound | NotADirectory | StaleNetworkFileHandle) => "deleted or moved",
            Ok(found) if found.device_and_inode != self.device_and_inode => "replaced",
            Ok(found) if found.min_length < self.min_length => "cut short",
            Ok(found) if self.modified.is_some() && found.modified != self.modified => "modified",
            Ok(_) | Err(_) => return Ok(()),
        };
        Err(Error::Changed { path: path.into(), how })
    }
}

impl Inventory {
    pub fn add(&self, path: PathBuf, metadata: &Metadata) -> Entry {
        let entry = Arc::new(Mutex::new(FileStamp::of(metadata)));
        self.put(path, Arc::clone(&entry));
        entry
    }

    pub fn put(&self, path: PathBuf, entry: Entry) {
        self.0.lock().insert(path, entry);
    }

    pub fn take(&self, path: &Path) -> Option<Entry> {
        self.0.lock().remove(path)
    }

    fn expected(&self, path: &Path) -> Option<FileStamp> {
        self.0.lock().get(path).map(|entry| *entry.lock())
    }

    /// Goes in path order, so a folder that has gone is named before its files.
    fn check(&self) -> Result<(), Error> {
        let paths: Vec<_> = self.0.lock().keys().cloned().collect();
        for path in paths {
            let Some(expected) = self.expected(&path) else { continue };
            // If the entry has changed meanwhile, the store itself was at work on the file.
            if let Err(changed) = expected.check(&path)
                && self.expected(&path) == Some(expected)
            {
                return Err(changed);
            }
        }
        Ok(())
    }
}

/// Looks after a [`Folder`](crate::Folder) from any thread.
#[derive(Clone, Debug)]
pub struct Watch(pub(crate) Arc<Inventory>);

impl Watch {
    /// How often a running node checks its files.
    pub const INTERVAL: Duration = Duration::from_millis(500);

    /// Fails if another program has deleted, moved, replaced or written to the folder or one of
    /// the store's files. It blocks, for one `stat` a file.
    pub fn check(&self) -> Result<(), Error> {
        self.0.check()
    }
}
