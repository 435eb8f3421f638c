//! The store as openraft's log.

use std::io;
use std::ops::RangeBounds;

use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::{LogIdOptionExt, LogState, RaftLogReader};

use super::{Change, Store};
use crate::types::{Entry, LogId, Types, Vote, batch_len};

impl RaftLogReader<Types> for Store {
    async fn try_get_log_entries<R: RangeBounds<u64>>(
        &mut self,
        range: R,
    ) -> io::Result<Vec<Entry>> {
        let state = self.state();
        Ok(state
            .entries
            .iter()
            .filter(|entry| range.contains(&entry.log_id.index))
            .cloned()
            .collect())
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        let mut entries = self.try_get_log_entries(start..end).await?;
        entries.truncate(batch_len(entries.iter()));
        Ok(entries)
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(Some(self.state().vote))
    }
}

// Only a vote makes Raft wait for the disk. Writes keep their order, so whatever is acknowledged
// later is synced after the truncation or purge before it.
impl RaftLogStorage<Types> for Store {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let state = self.state();
        Ok(LogState { last_purged_log_id: state.purged, last_log_id: state.last_log() })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        self.change_and_sync(Change::Vote(*vote)).await
    }

    async fn append<I>(&mut self, entries: I, synced: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
    {
        let entries: Vec<_> = entries.into_iter().collect();
        // Peers that hear of a founding's first entry refuse to found again (N1). So it must not be
        // lost in a crash, though a leader's other entries may leave before it has synced them.
        let is_founding = {
            let state = self.state();
            !state.has_history() && state.vote.leader_id.node_id == state.owner.1
        };
        if let Some(first) = entries.first().filter(|_| is_founding) {
            self.sync_ahead(Change::Append(entries.clone())).await?;
            self.change(Change::Truncate(first.log_id.index), None).await?;
        }
        self.change(Change::Append(entries), Some(synced)).await
    }

    async fn truncate_after(&mut self, last_kept: Option<LogId>) -> io::Result<()> {
        self.change(Change::Truncate(last_kept.next_index()), None).await
    }

    async fn purge(&mut self, upto: LogId) -> io::Result<()> {
        self.change(Change::Purge(upto), None).await
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::sync::Arc;

    use braidstream_config::{Address, ClusterId, Config, Member};
    use futures_util::FutureExt;
    use openraft::EntryPayload;
    use openraft::type_config::TypeConfigExt;
    use tokio::runtime::Handle;

    use super::*;
    use crate::storage::Folder;
    use crate::system::System;

    #[tokio::test]
    async fn a_foundings_first_entry_shows_only_once_it_is_synced() {
        let folder = tempfile::tempdir().unwrap();
        let founders = vec![Member::at(0, Address::loopback(1)).unwrap()];
        let config =
            Config { data_dir: folder.path().into(), ..Config::new(ClusterId(1), 0, founders) };
        let open = || Store::open(&config, Box::new(Folder::new(&config))).unwrap();
        let ((store, writer), vote) = (open(), Vote::new_committed(1, 0));
        store.change(Change::Vote(vote), None).await.unwrap();

        let log_id = LogId { leader_id: vote.leader_id, index: 1 };
        let (mut log, (sender, synced)) = (store.clone(), Types::oneshot());
        let entries = [Entry { log_id, payload: EntryPayload::Blank }];
        let mut append = pin!(log.append(entries, IOFlushed::signal(sender)));
        assert!(append.as_mut().now_or_never().is_none() && !store.state().has_history());

        let host = System { runtime: Handle::current(), transport: Default::default() };
        tokio::spawn(writer.run(Arc::new(host)));
        append.await.unwrap();
        synced.await.unwrap().unwrap();
        let indexes = Vec::from_iter(open().0.state().entries.iter().map(|it| it.log_id.index));
        assert_eq!(indexes, [0, 1]);
    }
}
