//! Measures how long the node's own work takes, for the controller to judge (rule H1).

use std::collections::VecDeque;

use braidstream_cluster::Delays;
use braidstream_replication::{LinkStatus, Millis};

#[derive(Default)]
pub struct Meter {
    /// Journal batches that are not synced, with when each was issued.
    unsynced: VecDeque<(u64, Millis)>,
    worst: Delays,
    requests_reported: u64,
}

impl Meter {
    pub fn note_issued(&mut self, batch: u64, now: Millis) {
        self.unsynced.push_back((batch, now));
    }

    pub fn note_synced(&mut self, batch: u64, now: Millis) {
        self.note_oldest_unsynced(now);
        while self.unsynced.pop_front_if(|(issued, _)| *issued <= batch).is_some() {}
    }

    /// A step began at `now` that was due by `deadline`.
    pub fn note_step(&mut self, deadline: Millis, now: Millis) {
        self.worst.process_ms = self.worst.process_ms.max(now.saturating_sub(deadline));
    }

    /// The delays since the last call. `requests` is a running total.
    pub fn take(&mut self, links: &[LinkStatus], requests: u64, now: Millis) -> Delays {
        self.note_oldest_unsynced(now);
        Delays {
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
