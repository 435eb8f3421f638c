//! The Raft log, vote and snapshot: all in memory, and in one file under `<data>/raft/`.

mod file;
mod machine;
mod raft_log;
mod stored;

use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use braidstream_log::{Watch, is_media_error};
use openraft::storage::IOFlushed;
use openraft::type_config::TypeConfigExt;
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout};

use self::file::{Contents, FrameFile};
pub use self::machine::Machine;
pub use self::stored::{Change, FOUNDING, Stored};
use crate::Error;
use crate::types::Types;

const MAX_QUEUED_WRITES: usize = 4096;
const SLOW_WRITE: Duration = Duration::from_millis(500);

enum Write {
    Append(Change),
    /// Starts the file anew, which is how the log is compacted.
    Replace(Box<Stored>),
}

type Job = (Write, Option<IOFlushed<Types>>);

#[derive(Clone)]
pub struct Store {
    state: Arc<Mutex<Stored>>,
    jobs: mpsc::Sender<Job>,
    disk: Arc<Disk>,
}

struct Disk {
    path: PathBuf,
    file: Mutex<FrameFile>,
    busy_since: Mutex<Option<Instant>>,
}

/// Carries out a [`Store`]'s writes, in order.
pub struct Writer {
    jobs: mpsc::Receiver<Job>,
    disk: Arc<Disk>,
}

impl Store {
    /// Reads the file, or starts from `blank` if it is missing or corrupt. Blocks.
    pub fn open(folder: &Path, blank: Stored) -> Result<(Self, Writer), Error> {
        let path = folder.join("log");
        let failed = |cause| Error::disk(&path, &cause);
        fs::create_dir_all(folder).and_then(|()| file::sync_parent(folder)).map_err(failed)?;
        let stored = match load(&path)? {
            Some(found) if found.owner != blank.owner => {
                let (cluster, node) = found.owner;
                return Err(Error::ForeignData { path, cluster, node });
            }
            Some(found) => found,
            None => blank,
        };
        let file = encode_whole(&stored).and_then(|body| FrameFile::create(&path, &body));
        let file = Mutex::new(file.map_err(failed)?);
        let disk = Arc::new(Disk { path, file, busy_since: Mutex::new(None) });
        let (sender, jobs) = mpsc::channel(MAX_QUEUED_WRITES);
        let state = Arc::new(Mutex::new(stored));
        Ok((Self { state, jobs: sender, disk: disk.clone() }, Writer { jobs, disk }))
    }

    /// The state, including changes that are not synced yet.
    pub fn state(&self) -> MutexGuard<'_, Stored> {
        self.state.lock()
    }

    /// Makes a change visible at once, and tells `synced` when it is on disk.
    pub async fn change(&self, change: Change, synced: Option<IOFlushed<Types>>) -> io::Result<()> {
        let permit = self.jobs.reserve().await.map_err(|_| writer_stopped())?;
        let mut state = self.state();
        state.apply(change.clone());
        let write = match change {
            Change::Purge(_) | Change::Snapshot(_) | Change::Founding(_) | Change::Heard(_) => {
                Write::Replace(Box::new(state.clone()))
            }
            change => Write::Append(change),
        };
        permit.send((write, synced));
        Ok(())
    }

    pub async fn change_and_sync(&self, change: Change) -> io::Result<()> {
        let (sender, synced) = Types::oneshot();
        self.change(change, Some(IOFlushed::signal(sender))).await?;
        synced.await.map_err(|_| writer_stopped())?
    }

    /// How long the write in progress has taken so far.
    pub fn busy_for(&self) -> Option<Duration> {
        self.disk.busy_since.lock().map(|since| since.elapsed())
    }

    /// Holds up every write for as long as `stall` runs.
    #[cfg(test)]
    pub fn stall(&self, stall: impl FnOnce()) {
        let file = self.disk.file.lock();
        stall();
        MutexGuard::unlock_fair(file);
    }
}

impl Writer {
    /// Runs until a write fails. It is never retried: the kernel may have dropped the pages.
    pub async fn run(mut self) -> Result<Infallible, Error> {
        let mut jobs = Vec::new();
        // A turn with no job only checks that the file is still there.
        while timeout(Watch::INTERVAL, self.jobs.recv_many(&mut jobs, MAX_QUEUED_WRITES)).await
            != Ok(0)
        {
            let (writes, waiting): (Vec<_>, Vec<_>) = jobs.drain(..).unzip();
            *self.disk.busy_since.lock() = Some(Instant::now());
            let disk = self.disk.clone();
            let written = tokio::task::spawn_blocking(move || disk.write(writes)).await;
            let written = written.unwrap_or_else(|cancelled| Err(io::Error::other(cancelled)));
            written.map_err(|cause| Error::disk(&self.disk.path, &cause))?;
            let time = self.disk.busy_since.lock().take().map(|since| since.elapsed());
            if let Some(time) = time.filter(|&time| time > SLOW_WRITE) {
                tracing::warn!(?time, "a write to the Raft log was slow");
            }
            waiting.into_iter().flatten().for_each(|synced| synced.io_completed(Ok(())));
        }
        Err(Error::Stopped)
    }
}

impl Disk {
    fn write(&self, writes: Vec<Write>) -> io::Result<()> {
        let (mut replacement, mut changes) = (None, Vec::new());
        for write in writes {
            match write {
                Write::Append(change) => changes.push(change),
                Write::Replace(stored) => (replacement, changes) = (Some(stored), Vec::new()),
            }
        }
        let mut file = self.file.lock();
        file.check(&self.path)?;
        if let Some(stored) = replacement {
            *file = FrameFile::create(&self.path, &encode_whole(&stored)?)?;
        }
        if changes.is_empty() { Ok(()) } else { file.append(&encode(&changes)?) }
    }
}

fn load(path: &Path) -> Result<Option<Stored>, Error> {
    let bytes = match fs::read(path) {
        Err(cause) if cause.kind() == io::ErrorKind::NotFound => return Ok(None),
        // A bad sector. An empty file counts as corrupt too.
        Err(cause) if is_media_error(&cause) => Vec::new(),
        read => read.map_err(|cause| Error::disk(path, &cause))?,
    };
    match file::parse(&bytes) {
        // Not damage, so every voter's file may be the same. Relearning would empty them all.
        Contents::Frames(frames) => {
            replay(&frames).map(Some).ok_or_else(|| Error::Undecodable { path: path.into() })
        }
        Contents::OtherVersion(version) => Err(Error::OtherFormat { path: path.into(), version }),
        Contents::Corrupt => {
            let aside = path.with_extension("corrupt");
            fs::rename(path, &aside).map_err(|cause| Error::disk(path, &cause))?;
            tracing::error!(?aside, "the Raft log is corrupt; set it aside, to relearn it");
            Ok(None)
        }
    }
}

fn replay(frames: &[&[u8]]) -> Option<Stored> {
    let (first, rest) = frames.split_first()?;
    let (mut stored, mut tail): (Stored, _) = postcard::take_from_bytes(first).ok()?;
    for frame in rest {
        let changes: Vec<Change> = postcard::from_bytes(frame).ok()?;
        changes.into_iter().for_each(|change| stored.apply(change));
    }
    let founding: Option<_> = take_addition(&mut tail)?;
    stored.heard = take_addition(&mut tail)?;
    // A founding that left nothing here may have failed. Clusters of the first release have id 0.
    stored.founding = stored.has_history().then(|| founding.unwrap_or(0));
    Some(stored)
}

/// Each release may add a field at the end. An earlier one's file has none there.
fn take_addition<T: Default + serde::de::DeserializeOwned>(tail: &mut &[u8]) -> Option<T> {
    if tail.is_empty() {
        return Some(T::default());
    }
    let (value, rest) = postcard::take_from_bytes(tail).ok()?;
    *tail = rest;
    Some(value)
}

fn encode_whole(stored: &Stored) -> io::Result<Vec<u8>> {
    encode(&(stored, stored.founding, &stored.heard))
}

fn encode(value: &impl serde::Serialize) -> io::Result<Vec<u8>> {
    postcard::to_stdvec(value).map_err(io::Error::other)
}

fn writer_stopped() -> io::Error {
    io::Error::other("the Raft log's writer has stopped")
}
