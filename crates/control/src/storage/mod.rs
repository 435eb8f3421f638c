//! The Raft log, vote and snapshot: all in memory, and in one file under `<data>/raft/`.

mod file;
mod folder;
mod format1;
mod label;
mod machine;
mod raft_log;
mod recorded;
mod stored;

use std::convert::Infallible;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use braidstream_cluster::Provenance;
use braidstream_config::Config;
use braidstream_log::Watch;
use openraft::storage::IOFlushed;
use openraft::type_config::TypeConfigExt;
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout};

pub use self::folder::Folder;
pub use self::machine::Machine;
pub use self::recorded::RecordedDisk;
pub use self::stored::{Change, FOUNDING, Stored, first_voters};
use crate::Error;
use crate::host::{Disk, Host, Label};
use crate::packing::{pack, unpack_own};
use crate::types::Types;

const MAX_QUEUED_WRITES: usize = 4096;
const SLOW_WRITE: Duration = Duration::from_millis(500);

#[allow(clippy::large_enum_variant, reason = "nearly every write is an append")]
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
    file: Arc<File>,
}

struct File {
    path: PathBuf,
    /// `None` once another store has taken it over.
    disk: Mutex<Option<Box<dyn Disk>>>,
    busy_since: Mutex<Option<Instant>>,
}

/// Carries out a [`Store`]'s writes, in order.
pub struct Writer {
    jobs: mpsc::Receiver<Job>,
    file: Arc<File>,
}

impl Store {
    /// Reads the file, or starts blank if it is missing or corrupt. Blocks.
    pub fn open(config: &Config, mut disk: Box<dyn Disk>) -> Result<(Self, Writer), Error> {
        let (path, frames) = (folder::log_path(config), disk.read()?);
        let stored = if frames.is_empty() { Some(Stored::blank(config)) } else { replay(&frames) };
        // Not damage, so every voter's file may be the same. Relearning would empty them all.
        let Some(mut stored) = stored else { return Err(Error::Undecodable { path }) };
        if stored.owner != (config.cluster_id, config.node_id) {
            let (cluster, node) = stored.owner;
            return Err(Error::ForeignData { path, cluster, node });
        }
        let Label { lineage, provenance } = disk.label();
        if let Some(other) = lineage.as_ref().filter(|it| !stored.fits_data_of(it)) {
            return Err(Error::MixedLineages { path: config.data_dir.clone(), lineage: other.id });
        }
        let own = stored.data_lineage.as_ref().or(stored.lasting_lineage());
        stored.data_lineage = lineage.or(own.cloned());
        // Either file may have been lost, or have gone back.
        stored.provenance =
            provenance.into_iter().chain(stored.provenance).max_by_key(Provenance::date);
        stored.forget_runs_if_blank();
        Self::create(path, stored, disk)
    }

    /// Ends this store's writes, and gives its file to a new one with an edited state. Blocks.
    pub fn reopen(&self, edit: impl FnOnce(&mut Stored)) -> Result<(Self, Writer), Error> {
        let disk = self.file.disk.lock().take().ok_or(Error::Stopped)?;
        disk.check().map_err(|cause| Error::disk(&self.file.path, &cause))?;
        let mut stored = self.state().clone();
        edit(&mut stored);
        Self::create(self.file.path.clone(), stored, disk)
    }

    fn create(
        path: PathBuf,
        mut stored: Stored,
        mut disk: Box<dyn Disk>,
    ) -> Result<(Self, Writer), Error> {
        if stored.lasting_lineage().is_none() {
            stored.lineage = stored.data_lineage.clone();
            // That it has forked is true of the data, whatever became of the Raft file.
            stored.fence.take_if(|it| !it.has_forked);
        }
        replace(&mut *disk, &stored).map_err(|cause| Error::disk(&path, &cause))?;
        let file =
            Arc::new(File { path, disk: Mutex::new(Some(disk)), busy_since: Mutex::new(None) });
        let (sender, jobs) = mpsc::channel(MAX_QUEUED_WRITES);
        let state = Arc::new(Mutex::new(stored));
        Ok((Self { state, jobs: sender, file: file.clone() }, Writer { jobs, file }))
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
            Change::Purge(_)
            | Change::Snapshot(_)
            | Change::Lineage(_)
            | Change::DataLineage(_)
            | Change::Heard(_) => Write::Replace(Box::new(state.clone())),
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

    /// Ends the accusation of a disk whose process has registered. A voter's claim has done so
    /// already. A non-voter is left with no run, so it still cannot resume one.
    pub async fn acquit(&self) -> io::Result<()> {
        let permit = self.jobs.reserve().await.map_err(|_| writer_stopped())?;
        let (sender, synced) = Types::oneshot();
        {
            let mut state = self.state();
            if !state.has_gone_back() {
                return Ok(());
            }
            state.own_run = None;
            permit.send((Write::Replace(Box::new(state.clone())), Some(IOFlushed::signal(sender))));
        }
        synced.await.map_err(|_| writer_stopped())?
    }

    /// Puts a change on disk, and does not make it visible.
    async fn sync_ahead(&self, change: Change) -> io::Result<()> {
        let (sender, synced) = Types::oneshot();
        let job = (Write::Append(change), Some(IOFlushed::signal(sender)));
        self.jobs.send(job).await.map_err(|_| writer_stopped())?;
        synced.await.map_err(|_| writer_stopped())?
    }

    /// How long the write in progress has taken so far.
    pub fn busy_for(&self) -> Option<Duration> {
        self.file.busy_since.lock().map(|since| since.elapsed())
    }

    /// Holds up every write for as long as `stall` runs.
    #[cfg(test)]
    pub fn stall<T>(&self, stall: impl FnOnce() -> T) -> T {
        let disk = self.file.disk.lock();
        let outcome = stall();
        MutexGuard::unlock_fair(disk);
        outcome
    }
}

impl Writer {
    /// Runs until a write fails. It is never retried: the kernel may have dropped the pages.
    pub async fn run(mut self, host: Arc<dyn Host>) -> Result<Infallible, Error> {
        let mut jobs = Vec::new();
        // A turn with no job only checks that the file is still there.
        while timeout(Watch::INTERVAL, self.jobs.recv_many(&mut jobs, MAX_QUEUED_WRITES)).await
            != Ok(0)
        {
            let (writes, waiting): (Vec<_>, Vec<_>) = jobs.drain(..).unzip();
            *self.file.busy_since.lock() = Some(Instant::now());
            let file = self.file.clone();
            let written = host.blocking(move || file.write(writes)).await?;
            written.map_err(|cause| Error::disk(&self.file.path, &cause))?;
            let time = self.file.busy_since.lock().take().map(|since| since.elapsed());
            if let Some(time) = time.filter(|&time| time > SLOW_WRITE) {
                tracing::warn!(?time, "a write to the Raft log was slow");
            }
            waiting.into_iter().flatten().for_each(|synced| synced.io_completed(Ok(())));
        }
        Err(Error::Stopped)
    }
}

impl File {
    fn write(&self, writes: Vec<Write>) -> io::Result<()> {
        let (mut replacement, mut changes) = (None, Vec::new());
        for write in writes {
            match write {
                Write::Append(change) => changes.push(change),
                Write::Replace(stored) => (replacement, changes) = (Some(stored), Vec::new()),
            }
        }
        let mut disk = self.disk.lock();
        let disk = disk.as_mut().ok_or_else(writer_stopped)?;
        disk.check()?;
        if let Some(stored) = replacement {
            replace(&mut **disk, &stored)?;
        }
        for change in &changes {
            if let &Change::Provenance(provenance) = change {
                let label = Label { provenance: Some(provenance), ..disk.label() };
                disk.set_label(label)?;
            }
        }
        if changes.is_empty() { Ok(()) } else { disk.append(&pack(&changes)?) }
    }
}

fn replace(disk: &mut dyn Disk, stored: &Stored) -> io::Result<()> {
    // The label goes first, since the new Raft file no longer fits the old one.
    if stored.data_lineage.is_some() {
        disk.set_label(Label {
            lineage: stored.data_lineage.clone(),
            provenance: stored.provenance,
        })?;
    }
    disk.replace(&pack(stored)?)
}

fn replay(frames: &[Vec<u8>]) -> Option<Stored> {
    let (first, rest) = frames.split_first()?;
    let mut stored: Stored = unpack_own(first).ok()?;
    for frame in rest {
        let changes: Vec<Change> = unpack_own(frame).ok()?;
        changes.into_iter().for_each(|change| stored.apply(change));
    }
    Some(stored)
}

fn writer_stopped() -> io::Error {
    io::Error::other("the Raft log's writer has stopped")
}
