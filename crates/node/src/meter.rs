//! Measures how long the node's own work takes, for the controller to judge (rule H1).

use std::collections::VecDeque;
use std::time::Duration;

use braidstream_cluster::Delays;
use braidstream_replication::{LinkStatus, Millis, PartitionId};

/// A longer wait is one partition's trouble, and says nothing of the network.
const MAX_COUNTED_WAIT: Millis = 20;
/// A longer wait for a table counts as this, so that a few partitions cannot raise the mean far.
const MAX_COUNTED_QUEUEING: Millis = 500;

pub(crate) struct Meter {
    /// Journal batches that are not synced, with when each was issued.
    unsynced: VecDeque<(u64, Millis)>,
    /// For each shard, when it was pinged, if it has yet to answer.
    pinged_at: Vec<Option<Millis>>,
    worst: Delays,
    /// The replies that were released since the last vitals, and their waits added up.
    confirmed: (u32, Millis),
    /// The same for each partition's first request that was evaluated, and its wait for that. So
    /// the queue of one costly partition is not taken for the node's.
    evaluated: (u64, Millis),
    is_counted: Vec<bool>,
    pub confirmation_time: Duration,
    requests_reported: u64,
}

impl Meter {
    pub fn new(shards: usize) -> Self {
        let (unsynced, worst, confirmed, confirmation_time) = Default::default();
        Self {
            unsynced,
            pinged_at: vec![None; shards],
            worst,
            confirmed,
            evaluated: (0, 0),
            is_counted: Vec::new(),
            confirmation_time,
            requests_reported: 0,
        }
    }

    /// Returns whether to ping the shard: it has answered the last time.
    pub fn begin_ping(&mut self, shard: usize, now: Millis) -> bool {
        let was_answered = self.pinged_at[shard].is_none();
        self.note_table_delay(shard, now);
        self.pinged_at[shard].get_or_insert(now);
        was_answered
    }

    pub fn note_pong(&mut self, shard: usize, now: Millis) {
        self.note_table_delay(shard, now);
        self.pinged_at[shard] = None;
    }

    fn note_table_delay(&mut self, shard: usize, now: Millis) {
        let delay = self.pinged_at[shard].map_or(0, |pinged_at| now - pinged_at);
        self.worst.tables_ms = self.worst.tables_ms.max(delay);
    }

    pub fn note_issued(&mut self, batch: u64, now: Millis) {
        self.unsynced.push_back((batch, now));
    }

    pub fn note_synced(&mut self, batch: u64, now: Millis) {
        self.note_oldest_unsynced(now);
        while self.unsynced.pop_front_if(|(issued, _)| *issued <= batch).is_some() {}
    }

    #[inline]
    pub fn note_evaluated(&mut self, partition: PartitionId, wait: Millis) {
        let index = usize::from(partition);
        if index >= self.is_counted.len() {
            self.is_counted.resize(index + 1, false);
        }
        if !std::mem::replace(&mut self.is_counted[index], true) {
            let (count, waits) = self.evaluated;
            self.evaluated = (count + 1, waits + wait.min(MAX_COUNTED_QUEUEING));
        }
    }

    /// Whole milliseconds average out to the true time.
    #[inline]
    pub fn note_confirmed(&mut self, wait: Millis) {
        self.confirmed = (self.confirmed.0 + 1, self.confirmed.1 + wait.min(MAX_COUNTED_WAIT));
    }

    /// A step began at `now` that was due by `deadline`.
    pub fn note_step(&mut self, deadline: Millis, now: Millis) {
        self.worst.process_ms = self.worst.process_ms.max(now.saturating_sub(deadline));
    }

    /// The delays since the last call. `requests` is a running total.
    pub fn take(&mut self, links: &[LinkStatus], requests: u64, now: Millis) -> Delays {
        self.note_oldest_unsynced(now);
        let (count, waits) = std::mem::take(&mut self.confirmed);
        self.confirmation_time = Duration::from_millis(waits) / count.max(1);
        let (evaluated, queued_for) = std::mem::take(&mut self.evaluated);
        self.is_counted.fill(false);
        Delays {
            queue_ms: queued_for / evaluated.max(1),
            round_trips_ms: links.iter().map(|link| (link.peer, link.round_trip)).collect(),
            requests: requests - std::mem::replace(&mut self.requests_reported, requests),
            ..std::mem::take(&mut self.worst)
        }
    }

    fn note_oldest_unsynced(&mut self, now: Millis) {
        let age = self.unsynced.front().map_or(0, |(_, issued_at)| now - issued_at);
        self.worst.disk_ms = self.worst.disk_ms.max(age);
    }
}
