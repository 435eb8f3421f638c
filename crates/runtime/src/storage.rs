//! Loads the data folder, and then keeps the store's threads running.

pub mod absence;
mod turns;

use std::mem::ManuallyDrop;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::Context;
use braidstream_config::{Config, cores};
use braidstream_log::{
    Event, Folder, Identity, LoadProgress, Monitor, Options, Threads, Watch, load_with,
};
use braidstream_net::mailbox::Outbox;
use braidstream_node::{Application, Input, Restored, Spools, copies_gone_back};
use parking_lot::Mutex;
use tokio::sync::mpsc;

use self::turns::SavedTurns;
use crate::admin::Histogram;
use crate::boot_record::DiskRecord;
use crate::link_thread::Message;
use crate::memory::resident_bytes;

const PROGRESS_INTERVAL: Duration = Duration::from_secs(2);
/// Nodes that share a machine have fewer table threads, and so leave their neighbours some cores.
const LOADERS_PER_TABLE_THREAD: usize = 4;
/// A node takes about one snapshot at a time from each peer, and holds this much of it in memory.
const SPOOL_FLOOR_BYTES: u64 = 8 << 20;

/// How long a node that stops waits for its disk.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);

/// What the store tells the node's status.
pub struct Storage {
    pub progress: LoadProgress,
    pub monitor: OnceLock<Monitor>,
    pub at_start: OnceLock<DiskAtStart>,
    pub sync_times: Mutex<Histogram>,
    pub turns: OnceLock<SavedTurns>,
    record: Arc<DiskRecord>,
    /// Dropping them could wait for ever on a stuck disk, so only [`Self::close`] does.
    threads: Mutex<Option<ManuallyDrop<Threads>>>,
}

/// What the data folder held when it was loaded.
pub struct DiskAtStart {
    pub log_end: u64,
    pub has_old_copies: bool,
}

/// Takes the folder's lock, and checks whose it is.
pub fn open(config: &Config) -> anyhow::Result<Folder> {
    let identity = Identity {
        cluster: config.cluster_id.0,
        node: config.node_id,
        partitions: config.partitions as usize,
    };
    Ok(Folder::open(&config.data_dir, identity)?)
}

/// Files with no name, on the data folder's disk.
pub fn spools(config: &Config) -> Spools {
    let (folder, limit) = (config.data_dir.clone(), config.memory_limit());
    let excess_bytes = move || resident_bytes().saturating_sub(limit);
    Spools::new(SPOOL_FLOOR_BYTES, move || tempfile::tempfile_in(&folder), excess_bytes)
}

impl Storage {
    pub fn new(record: Arc<DiskRecord>) -> Self {
        let (progress, monitor, at_start, sync_times, turns) = Default::default();
        let threads = Mutex::default();
        Self { progress, monitor, at_start, sync_times, turns, record, threads }
    }

    /// Seals the log, so that the next start cannot take damage at its end for a torn write.
    pub async fn close(&self) {
        let threads = self.threads.lock().take();
        let closing = tokio::task::spawn_blocking(|| drop(threads.map(ManuallyDrop::into_inner)));
        if tokio::time::timeout(CLOSE_TIMEOUT, closing).await.is_err() {
            tracing::warn!("the disk does not answer, so the log may end as after a crash");
        }
    }

    /// Returns only if the store fails or loses its files, which must stop the node (rule W1).
    pub async fn run<A: Application>(
        self: Arc<Self>,
        folder: Folder,
        config: Arc<Config>,
        application: A,
        outbox: Outbox<Message<A::Table>>,
    ) -> anyhow::Result<()> {
        let turns = self.turns.get_or_init(|| SavedTurns::load(&config.data_dir));
        let (this, link) = (Arc::clone(&self), outbox.clone());
        tokio::select! {
            never = turns.keep_saved(&link) => match never {},
            lost = watch_files(folder.watch()) => lost,
            failed = this.load_and_write(folder, config, application, outbox) => failed,
        }
    }

    async fn load_and_write<A: Application>(
        self: Arc<Self>,
        folder: Folder,
        config: Arc<Config>,
        application: A,
        outbox: Outbox<Message<A::Table>>,
    ) -> anyhow::Result<()> {
        let (started, this) = (Instant::now(), Arc::clone(&self));
        let options = Options::new(config.partitions as usize, rand::random());
        let threads = (LOADERS_PER_TABLE_THREAD * config.table_threads().max(1)).min(cores());
        let mut loading = tokio::task::spawn_blocking(move || {
            let spools = spools(&config);
            let open = |partition| Restored::open(&application, partition, &spools);
            let mut loaded = load_with(folder, options, threads, &this.progress, &open)?;
            let copies: Vec<_> =
                loaded.copies.drain(..).map(Restored::finish).collect::<Result<_, _>>()?;
            anyhow::Ok((copies, loaded))
        });
        let (mut copies, mut loaded) = loop {
            match tokio::time::timeout(PROGRESS_INTERVAL, &mut loading).await {
                Ok(loaded) => break loaded?.context("cannot load the data folder")?,
                Err(_) => {
                    let (done, total) = (self.progress.bytes_done(), self.progress.bytes_total());
                    tracing::info!(bytes_done = done, bytes_total = total, "loading");
                }
            }
        };
        for damage in &loaded.damage {
            tracing::error!(%damage, "the data folder is damaged; repairing from the peers");
        }
        if let Some(mark) = self.record.sync_mark() {
            let mut set_aside = self.record.set_aside();
            let gone_back = copies_gone_back(&mut loaded, copies.len(), mark, &mut set_aside);
            self.record.save_set_aside(set_aside);
            if gone_back.is_empty() {
                self.record.save_sync_mark(loaded.log.sync_mark());
            } else {
                gone_back.into_iter().for_each(|partition| copies[partition].0.mark_gone_back());
                tracing::warn!(
                    "the data folder lacks some of what the last process here synced, so its copies count as lost until they have caught up"
                );
            }
        }
        let (bytes, millis) = (self.progress.bytes_total(), started.elapsed().as_millis() as u64);
        tracing::info!(bytes, millis, "loaded");
        let has_old_copies = copies.iter().any(|(copy, _)| copy.has_gone_back());
        self.at_start
            .get_or_init(|| DiskAtStart { log_end: loaded.store.synced(), has_old_copies });
        self.monitor.get_or_init(|| loaded.store.monitor());
        outbox.send(Message::Input(Input::Loaded(copies, loaded.store)));

        let ((fail, mut failure), this) = (mpsc::channel(1), Arc::clone(&self));
        let threads = Threads::spawn(loaded.log, loaded.checkpointer, move |event| match event {
            Event::Synced(batch, mark) => {
                this.record.save_sync_mark(mark);
                outbox.send(Message::Input(Input::Synced { batch, position: mark.position }));
            }
            Event::CommitTook(time) => this.sync_times.lock().record(time, 1),
            Event::ImageWanted => outbox.send(Message::Wake),
            Event::Damaged(damage) => {
                tracing::error!(%damage, "the data folder is damaged; repairing from the peers");
            }
            Event::LogFull(true) => {
                tracing::warn!("the log is full, and takes no more until a checkpoint has ended");
            }
            Event::LogFull(false) => {
                tracing::info!("the log has room again");
                outbox.send(Message::Wake);
            }
            Event::Failed(error) => drop(fail.try_send(error)),
        })?;
        *self.threads.lock() = Some(ManuallyDrop::new(threads));
        let error = failure.recv().await.context("the store's threads have ended")?;
        Err(error).context("the node must stop")
    }
}

async fn watch_files(watch: Watch) -> anyhow::Result<()> {
    loop {
        tokio::time::sleep(Watch::INTERVAL).await;
        let watch = watch.clone();
        tokio::task::spawn_blocking(move || watch.check()).await?.context("the node must stop")?;
    }
}
