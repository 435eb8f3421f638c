//! Keeps the [`Runs`] that this node has heard of in its Raft file (F5).

use std::io;

use braidstream_replication::NodeId;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::guard::{Run, RunId, Runs};
use crate::storage::{Change, Store};

pub struct RunRecord {
    store: Store,
    /// The disk has at least these.
    synced: Mutex<Runs>,
    has_news: Notify,
}

impl RunRecord {
    pub fn new(store: Store) -> Self {
        let synced = Mutex::new(store.state().runs.clone());
        Self { store, synced, has_news: Notify::new() }
    }

    pub fn known(&self) -> Runs {
        self.store.state().runs.clone()
    }

    /// What a Raft message carries. `None` if this process has been replaced, and must send none.
    pub fn unless_replaced(&self) -> Option<Runs> {
        let state = self.store.state();
        (!state.is_replaced()).then(|| state.runs.clone())
    }

    /// Writes are in order, so these are synced before any later vote or entry is.
    pub async fn learn(&self, runs: &Runs) -> io::Result<()> {
        if !self.store.state().runs.covers(runs) {
            self.store.change(Change::Runs(runs.clone()), None).await?;
            self.has_news.notify_one();
        }
        Ok(())
    }

    /// Returns once the disk has the newest known run of `node`.
    pub async fn sync(&self, node: NodeId) -> io::Result<()> {
        let known = self.known();
        if known.get(node) > self.synced.lock().get(node) {
            self.store.change_and_sync(Change::Runs(known.clone())).await?;
            self.synced.lock().merge(&known);
        }
        Ok(())
    }

    /// Replaces every known run of this node. No peer hears of that before the disk has it, or a
    /// crash would make a good disk look replaced.
    pub async fn claim(&self, me: NodeId, id: RunId) -> io::Result<()> {
        let own_run = self.store.state().own_run;
        let run = Run::after(self.known().get(me).max(own_run), id);
        self.store.change_and_sync(Change::OwnRun(run)).await?;
        self.learn(&Runs::of(me, run)).await
    }

    /// Only one task may wait here.
    pub async fn until_replaced(&self) {
        while !self.store.state().is_replaced() {
            self.has_news.notified().await;
        }
    }
}
