//! Loads the data folder, and then keeps the store's threads running.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::Context;
use braidstream_config::{Config, cores};
use braidstream_log::{
    Event, Folder, Identity, LoadProgress, Monitor, Options, Threads, Watch, load_with,
};
use braidstream_node::{Application, Input, Restored, shard_of};
use parking_lot::Mutex;
use tokio::sync::mpsc;

use crate::admin::Histogram;
use crate::shard_thread::{Message, Shards};

const PROGRESS_INTERVAL: Duration = Duration::from_secs(2);
/// Nodes that share a machine have fewer table threads, and so leave their neighbours some cores.
const LOADERS_PER_TABLE_THREAD: usize = 4;

/// What the store tells the node's status.
#[derive(Default)]
pub struct Storage {
    pub progress: LoadProgress,
    pub monitor: OnceLock<Monitor>,
    pub sync_times: Mutex<Histogram>,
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

impl Storage {
    /// Returns only if the store fails or loses its files, which must stop the node (rule W1).
    pub async fn run<A: Application>(
        self: Arc<Self>,
        folder: Folder,
        config: Arc<Config>,
        application: A,
        shards: Shards<A::Table>,
    ) -> anyhow::Result<()> {
        tokio::select! {
            lost = watch_files(folder.watch()) => lost,
            failed = self.load_and_write(folder, config, application, shards) => failed,
        }
    }

    async fn load_and_write<A: Application>(
        self: Arc<Self>,
        folder: Folder,
        config: Arc<Config>,
        application: A,
        shards: Shards<A::Table>,
    ) -> anyhow::Result<()> {
        let (started, this) = (Instant::now(), Arc::clone(&self));
        let options = Options::new(config.partitions as usize, rand::random());
        let threads = (LOADERS_PER_TABLE_THREAD * config.table_threads().max(1)).min(cores());
        let mut loading = tokio::task::spawn_blocking(move || {
            let open = |partition| Restored::open(&application, partition);
            let mut loaded = load_with(folder, options, threads, &this.progress, &open)?;
            let copies =
                loaded.copies.drain(..).map(Restored::finish).collect::<Result<Vec<_>, _>>()?;
            anyhow::Ok((copies, loaded))
        });
        let (copies, loaded) = loop {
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
        let (bytes, millis) = (self.progress.bytes_total(), started.elapsed().as_millis() as u64);
        tracing::info!(bytes, millis, "loaded");
        let monitor = self.monitor.get_or_init(|| loaded.store.monitor()).clone();
        let mut lanes: Vec<_> = (0..shards.count()).map(|_| Vec::new()).collect();
        for (partition, copy) in (0..=u16::MAX).zip(copies) {
            lanes[shard_of(partition, shards.count())].push(copy);
        }
        for (shard, store) in loaded.store.split(shards.count()).into_iter().enumerate() {
            let copies = std::mem::take(&mut lanes[shard]);
            shards.send(shard, Message::Input(Input::Loaded(copies, store)));
        }

        let (fail, mut failure) = mpsc::channel(1);
        let threads = Threads::spawn(loaded.log, loaded.checkpointer, move |event| match event {
            Event::Synced(_) => {
                let tokens = monitor.synced_tokens().into_iter().enumerate();
                tokens.for_each(|(shard, batch)| shards.note_synced(shard, batch));
            }
            Event::CommitTook(time) => self.sync_times.lock().record(time, 1),
            Event::ImageWanted => (0..shards.count()).for_each(|shard| shards.ring(shard)),
            Event::Failed(error) => drop(fail.try_send(error)),
        })?;
        // Joining them could wait for ever on a stuck disk, and nothing unsynced was promised.
        std::mem::forget(threads);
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
