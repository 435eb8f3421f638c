//! Committed entries on their way to every node.
//!
//! Nodes follow this feed in place of being Raft learners, so a map change costs them no disk
//! write, and any node can pass it on to one that cannot reach the leader.

use std::collections::VecDeque;

use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use crate::types::{Applied, Entry, batch_len, is_edit};
use crate::wire::{HOLD, Reply};

/// A node that is further behind, or by more than one batch, gets the whole map.
const MAX_RECENT_ENTRIES: usize = 128;

#[derive(Clone, Default)]
pub struct Feed(watch::Sender<Latest>);

#[derive(Default)]
pub struct Latest {
    pub applied: Applied,
    /// The entries that led up to `applied`.
    recent: VecDeque<Entry>,
    edited_at: Option<Instant>,
}

impl Feed {
    pub fn latest(&self) -> Applied {
        self.0.borrow().applied.clone()
    }

    pub fn next_index(&self) -> u64 {
        self.0.borrow().applied.next_index()
    }

    /// No edit of the users that it has was committed later.
    pub fn edited_at(&self) -> Instant {
        self.0.borrow().edited_at.unwrap_or_else(Instant::now)
    }

    pub fn subscribe(&self) -> watch::Receiver<Latest> {
        self.0.subscribe()
    }

    /// Waits until every entry before `next_index` is applied.
    pub async fn reach(&self, next_index: u64) {
        self.subscribe().wait_for(|latest| latest.applied.next_index() >= next_index).await.ok();
    }

    /// Moves on to `applied`, which `entries` led up to, unless the feed is already there.
    pub fn advance(&self, applied: Applied, mut entries: Vec<Entry>) {
        self.0.send_if_modified(|latest| {
            let next = latest.applied.next_index();
            if applied.next_index() <= next {
                return false;
            }
            entries.retain(|entry| entry.log_id.index >= next);
            let skips = entries.first().is_none_or(|first| first.log_id.index != next);
            if skips {
                latest.recent.clear();
            }
            if skips || latest.edited_at.is_none() || entries.iter().any(is_edit) {
                latest.edited_at = Some(Instant::now());
            }
            latest.recent.extend(entries);
            let kept = batch_len(latest.recent.iter().rev().take(MAX_RECENT_ENTRIES));
            latest.recent.drain(..latest.recent.len() - kept);
            latest.applied = applied;
            true
        });
    }

    pub async fn serve(&self, from: u64) -> Reply {
        if timeout(HOLD, self.reach(from.saturating_add(1))).await.is_err() {
            return Reply::Nothing;
        }
        let latest = self.0.borrow();
        match latest.recent.iter().rposition(|entry| entry.log_id.index == from) {
            Some(start) => Reply::Entries(latest.recent.range(start..).cloned().collect()),
            None => Reply::Applied(latest.applied.clone()),
        }
    }

    pub fn extend(&self, mut entries: Vec<Entry>) {
        let mut applied = self.latest();
        entries.retain(|entry| {
            let is_next = entry.log_id.index == applied.next_index();
            if is_next {
                // A refusal is the proposer's business.
                applied.apply(entry).ok();
            }
            is_next
        });
        self.advance(applied, entries);
    }
}
