//! The data folder on a real file system: its lock, its identity and its files.

use std::collections::BTreeSet;
use std::fs::{self, TryLockError};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;
use std::{fmt, io};

use braidstream_replication::NodeId;
use parking_lot::Mutex;
use rustix::fs::{OFlags, fcntl_setfl, fstatvfs};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use crate::disk::UNLIMITED_BYTES;
use crate::inventory::{Entry, FileStamp, Inventory};
use crate::pending_reads::PendingReads;
use crate::{DirectFile, Disk, Error, File, FileName, ReadDelay, Watch, is_media_error};

/// Covers every file of the store. Raise it when any of their layouts changes.
const FORMAT: u32 = 7;
/// The files of every format since are valid in the current one, so only the number has to change.
const FIRST_FORMAT: u32 = 1;
const IDENTITY_FILE: &str = "identity.json";
/// An empty file has this name and an old manifest's, once that and `manifest` have traded names.
const TRADED_WITH: &str = "manifest-traded-with-";

/// Whose data a folder holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Identity {
    pub cluster: u128,
    pub node: NodeId,
    pub partitions: usize,
}

impl fmt::Display for Identity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { cluster, node, partitions } = self;
        write!(f, "node {node} of cluster {cluster:032x} with {partitions} partitions")
    }
}

/// The one field that every future identity file keeps.
#[derive(Deserialize)]
struct StoredFormat {
    format: u32,
}

#[derive(Serialize, Deserialize)]
struct StoredIdentity {
    format: u32,
    /// Hexadecimal, since many JSON tools round large numbers.
    cluster: String,
    node: NodeId,
    partitions: usize,
}

/// A data folder, locked against other processes until this is dropped.
#[derive(Debug)]
pub struct Folder {
    path: PathBuf,
    /// The folder itself, which carries the lock.
    handle: fs::File,
    inventory: Arc<Inventory>,
    reads: Arc<PendingReads>,
    /// A manifest whose inode is damaged may refuse to be renamed, so its name gets a new meaning.
    /// These have each traded names with the manifest of their time, so in the order of their numbers.
    traded: Mutex<BTreeSet<FileName>>,
}

/// A file whose inode is damaged. It is not empty, and each read fails as the opening did.
struct Unopenable(Errno);

/// A file that keeps its entry in the inventory true.
struct WrittenFile {
    file: DirectFile,
    entry: Entry,
}

impl Folder {
    /// Locks the folder and checks its identity. A new folder is created and given this one.
    ///
    /// It may just have been copied here, so it is synced first. The store's files could take minutes,
    /// in which the node must answer that it is loading, so those are left to [`Disk::sync_found`].
    pub fn open(path: impl AsRef<Path>, expected: Identity) -> Result<Self, Error> {
        let path = path.as_ref().to_owned();
        let cannot_open = |error| Error::Open { path: path.clone(), error };
        braidstream_durable::create_folder(&path).map_err(cannot_open)?;
        let handle = fs::File::open(&path).map_err(cannot_open)?;
        handle.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => Error::Locked(path.clone()),
            TryLockError::Error(error) => cannot_open(error),
        })?;
        braidstream_durable::sync_contents_named(&path, |name| FileName::parse(name).is_none())
            .map_err(cannot_open)?;
        let (inventory, reads, traded) = Default::default();
        let folder = Self { path: path.clone(), handle, inventory, reads, traded };
        folder.find_trades().map_err(cannot_open)?;
        match Self::read_identity(&path)? {
            Some((found, FORMAT)) if found == expected => {}
            // Before any other file changes: the older program would take a new one for damage.
            Some((found, _)) if found == expected => {
                folder.write_identity(expected).map_err(cannot_open)?;
            }
            Some((found, _)) => return Err(Error::WrongIdentity { path, found, expected }),
            None if folder.list().map_err(cannot_open)?.is_empty() => {
                folder.write_identity(expected).map_err(cannot_open)?;
            }
            None => {
                let problem = format!("{IDENTITY_FILE} is missing");
                return Err(Error::UnknownOwner { path, problem });
            }
        }
        folder.take_inventory().map_err(cannot_open)?;
        Ok(folder)
    }

    pub fn watch(&self) -> Watch {
        Watch(Arc::clone(&self.inventory))
    }

    fn take_inventory(&self) -> io::Result<()> {
        self.inventory.add(self.path.clone(), &self.handle.metadata()?);
        let files = self.list()?.into_iter().map(|(name, _)| self.path_of(name));
        for path in files.chain([self.path.join(IDENTITY_FILE)]) {
            match fs::metadata(&path) {
                Err(error) if is_media_error(&error) => {}
                metadata => drop(self.inventory.add(path, &metadata?)),
            }
        }
        Ok(())
    }

    /// Reads a folder's identity without locking it. A new or absent folder has none.
    pub fn identity(path: impl AsRef<Path>) -> Result<Option<Identity>, Error> {
        Ok(Self::read_identity(path.as_ref())?.map(|(identity, _)| identity))
    }

    /// With the folder's format.
    fn read_identity(path: &Path) -> Result<Option<(Identity, u32)>, Error> {
        let path = path.to_owned();
        let text = match fs::read(path.join(IDENTITY_FILE)) {
            Ok(text) => text,
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            Err(error) if is_media_error(&error) => {
                let problem = format!("{IDENTITY_FILE}: {error}");
                return Err(Error::UnknownOwner { path, problem });
            }
            Err(error) => return Err(Error::Open { path, error }),
        };
        let garbled = |error: &dyn fmt::Display| Error::UnknownOwner {
            path: path.clone(),
            problem: format!("{IDENTITY_FILE}: {error}"),
        };
        let StoredFormat { format } = serde_json::from_slice(&text).map_err(|e| garbled(&e))?;
        if !(FIRST_FORMAT..=FORMAT).contains(&format) {
            return Err(Error::UnknownFormat { path, found: format, supported: FORMAT });
        }
        let stored: StoredIdentity = serde_json::from_slice(&text).map_err(|e| garbled(&e))?;
        let cluster = u128::from_str_radix(&stored.cluster, 16).map_err(|e| garbled(&e))?;
        Ok(Some((Identity { cluster, node: stored.node, partitions: stored.partitions }, format)))
    }

    fn write_identity(&self, Identity { cluster, node, partitions }: Identity) -> io::Result<()> {
        let cluster = format!("{cluster:032x}");
        let stored = StoredIdentity { format: FORMAT, cluster, node, partitions };
        let text = serde_json::to_string_pretty(&stored)? + "\n";
        braidstream_durable::write(&self.path.join(IDENTITY_FILE), text)
    }

    fn find_trades(&self) -> io::Result<()> {
        for entry in fs::read_dir(&self.path)? {
            let name = entry?.file_name();
            let other = name.to_str().and_then(|it| FileName::parse(it.strip_prefix(TRADED_WITH)?));
            self.traded.lock().extend(other);
        }
        Ok(())
    }

    /// The store's name for a file of the folder.
    fn meaning_of(&self, name: FileName) -> FileName {
        self.traded.lock().iter().fold(name, trade)
    }

    fn path_of(&self, name: FileName) -> PathBuf {
        self.path.join(self.traded.lock().iter().rfold(name, trade).to_string())
    }

    fn open_direct(&self, name: FileName, options: &mut fs::OpenOptions) -> io::Result<DirectFile> {
        let file = options.read(true).mode(0o600).open(self.path_of(name));
        let file = file.map_err(|error| match is_media_error(&error) {
            true => error,
            false => io::Error::new(error.kind(), format!("{name}: {error}")),
        })?;
        match fcntl_setfl(&file, OFlags::DIRECT) {
            // A file system without direct I/O says INVAL. Syncs make it just as durable.
            Ok(()) | Err(Errno::INVAL) => Ok(DirectFile::new(file, &self.reads)),
            Err(error) => Err(error.into()),
        }
    }

    fn open_to_write(&self, name: FileName, create: bool) -> io::Result<Box<dyn File>> {
        let path = self.path_of(name);
        if create {
            self.inventory.take(&path);
        }
        let file = self
            .open_direct(name, fs::File::options().write(true).create(create).truncate(create))?;
        let entry = self.inventory.add(path, &file.file.metadata()?);
        Ok(Box::new(WrittenFile { file, entry }))
    }
}

/// What a name becomes when `manifest` and `other` trade theirs.
fn trade(name: FileName, &other: &FileName) -> FileName {
    match name {
        FileName::Manifest => other,
        _ if name == other => FileName::Manifest,
        _ => name,
    }
}

impl Disk for Folder {
    fn sync_found(&self) -> io::Result<()> {
        braidstream_durable::sync_contents_named(&self.path, |name| {
            FileName::parse(name).is_some()
        })?;
        self.sync_folder()
    }

    fn list(&self) -> io::Result<Vec<(FileName, u64)>> {
        let mut files = Vec::new();
        for entry in fs::read_dir(&self.path)? {
            let entry = entry?;
            if let Some(name) = entry.file_name().to_str().and_then(FileName::parse) {
                let name = self.meaning_of(name);
                match entry.metadata() {
                    // The log thread has just renamed it for reuse.
                    Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                    Err(error) if is_media_error(&error) => files.push((name, 0)),
                    metadata => files.push((name, metadata?.len())),
                }
            }
        }
        Ok(files)
    }

    fn create(&self, name: FileName) -> io::Result<Box<dyn File>> {
        self.open_to_write(name, true)
    }

    fn open(&self, name: FileName) -> io::Result<Box<dyn File>> {
        self.open_to_write(name, false)
    }

    /// Leaves the inventory to the writer, whose next write would otherwise look foreign.
    fn open_to_read(&self, name: FileName) -> io::Result<Box<dyn File>> {
        match self.reads.during(|| self.open_direct(name, &mut fs::File::options())) {
            Err(error) if is_media_error(&error) => {
                Ok(Box::new(Unopenable(Errno::from_io_error(&error).ok_or(error)?)))
            }
            file => Ok(Box::new(file?)),
        }
    }

    fn rename(&self, from: FileName, to: FileName) -> io::Result<()> {
        let may_trade = from == FileName::Manifest && self.traded.lock().last() < Some(&to);
        let set_aside_as = may_trade.then_some(to);
        let (from, to) = (self.path_of(from), self.path_of(to));
        let entry = self.inventory.take(&from);
        self.inventory.take(&to);
        match (fs::rename(from, &to), set_aside_as) {
            (Err(error), Some(name)) if is_media_error(&error) => {
                self.traded.lock().insert(name);
                return braidstream_durable::write(
                    &self.path.join(format!("{TRADED_WITH}{name}")),
                    "",
                );
            }
            (renamed, _) => renamed?,
        }
        entry.into_iter().for_each(|entry| self.inventory.put(to.clone(), entry));
        Ok(())
    }

    fn remove(&self, name: FileName) -> io::Result<()> {
        self.inventory.take(&self.path_of(name));
        match fs::remove_file(self.path_of(name)) {
            // Only `fsck` can remove it. Nothing names it, and its number is never used again.
            Err(error) if is_media_error(&error) => Ok(()),
            removed => removed,
        }
    }

    fn sync_folder(&self) -> io::Result<()> {
        self.handle.sync_all()
    }

    fn free_bytes(&self) -> io::Result<u64> {
        let sizes = fstatvfs(&self.handle)?;
        // A file system with no limit, such as ramfs, says that it has no blocks.
        Ok(if sizes.f_blocks == 0 { UNLIMITED_BYTES } else { sizes.f_bavail * sizes.f_frsize })
    }

    fn read_delay(&self) -> ReadDelay {
        self.reads.delay()
    }
}

impl File for Unopenable {
    fn length(&self) -> io::Result<u64> {
        Ok(1)
    }

    fn read_at(&self, _: &mut [u8], _: u64) -> io::Result<usize> {
        Err(self.0.into())
    }

    fn write_at(&self, _: &[u8], _: u64) -> io::Result<()> {
        Err(self.0.into())
    }

    fn truncate(&self, _: u64) -> io::Result<()> {
        Err(self.0.into())
    }

    /// Nothing has been read from it that a power loss could undo.
    fn sync(&self) -> io::Result<()> {
        Ok(())
    }
}

impl File for WrittenFile {
    fn length(&self) -> io::Result<u64> {
        self.file.length()
    }

    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        self.file.read_at(buffer, offset)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.begin_writing()?;
        self.file.write_at(bytes, offset)?;
        let mut entry = self.entry.lock();
        entry.min_length = entry.min_length.max(offset + bytes.len() as u64);
        Ok(())
    }

    fn truncate(&self, length: u64) -> io::Result<()> {
        self.begin_writing()?;
        let mut entry = self.entry.lock();
        entry.min_length = entry.min_length.min(length);
        drop(entry);
        self.file.truncate(length)
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync()?;
        self.end_writing()
    }
}

impl WrittenFile {
    fn modified(&self) -> io::Result<Option<SystemTime>> {
        Ok(FileStamp::of(&self.file.file.metadata()?).modified)
    }

    /// If another program has written, the old time stays for the next check to find.
    fn begin_writing(&self) -> io::Result<()> {
        let expected = self.entry.lock().modified;
        if expected.is_some() && self.modified()? == expected {
            self.entry.lock().modified = None;
        }
        Ok(())
    }

    /// A network file system may set the time as late as the sync.
    fn end_writing(&self) -> io::Result<()> {
        if self.entry.lock().modified.is_none() {
            let modified = self.modified()?;
            self.entry.lock().modified = modified;
        }
        Ok(())
    }
}

impl Drop for WrittenFile {
    fn drop(&mut self) {
        _ = self.end_writing();
    }
}
