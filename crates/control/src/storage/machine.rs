//! The map as openraft's state machine.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use futures_util::{Stream, TryStreamExt};
use openraft::alias::{SnapshotMetaOf, SnapshotOf};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::{RaftSnapshotBuilder, Snapshot, SnapshotMeta};

use super::{Change, Store};
use crate::feed::Feed;
use crate::types::{Applied, LogId, StoredMembership, Types};

#[derive(Clone)]
pub struct Machine {
    applied: Applied,
    store: Store,
    feed: Feed,
    /// The last index that this node's own Raft has committed. The feed may be further on.
    committed: Arc<AtomicU64>,
}

impl Machine {
    pub fn new(store: Store, feed: Feed, committed: Arc<AtomicU64>) -> Self {
        let applied = store.state().snapshot.clone();
        Self { applied, store, feed, committed }
    }
}

impl From<Applied> for SnapshotOf<Types, Applied> {
    fn from(applied: Applied) -> Self {
        let last_membership = StoredMembership::clone(&applied.membership);
        let meta = SnapshotMeta { last_log_id: applied.log_id, last_membership };
        Snapshot { meta, snapshot: applied }
    }
}

impl RaftStateMachine<Types> for Machine {
    type SnapshotData = Applied;
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembership)> {
        Ok((self.applied.log_id, StoredMembership::clone(&self.applied.membership)))
    }

    async fn apply<S>(&mut self, mut stream: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        let (mut entries, mut results) = (Vec::new(), Vec::new());
        while let Some((entry, responder)) = stream.try_next().await? {
            let result = self.applied.apply(&entry);
            self.committed.store(entry.log_id.index, Ordering::Relaxed);
            results.extend(responder.map(|responder| (responder, result)));
            entries.push(entry);
        }
        self.feed.advance(self.applied.clone(), entries);
        results.into_iter().for_each(|(responder, result)| responder.send(result));
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(
        &mut self,
        _: &SnapshotMetaOf<Types>,
        snapshot: Applied,
    ) -> io::Result<()> {
        self.applied = snapshot.clone();
        self.feed.advance(snapshot.clone(), Vec::new());
        self.store.change_and_sync(Change::Snapshot(snapshot)).await
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<SnapshotOf<Types, Applied>>> {
        let snapshot = self.store.state().snapshot.clone();
        Ok(snapshot.log_id.is_some().then(|| snapshot.into()))
    }
}

impl RaftSnapshotBuilder<Types> for Machine {
    type SnapshotData = Applied;

    /// The snapshot reaches the disk with the purge that relies on it.
    async fn build_snapshot(&mut self) -> io::Result<SnapshotOf<Types, Applied>> {
        self.store.state().keep_snapshot(self.applied.clone());
        Ok(self.applied.clone().into())
    }
}
