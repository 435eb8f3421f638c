//! Measures how long the node's own work takes, for the controller to judge (rule H1).

use std::collections::VecDeque;
use std::time::Duration;

use braidstream_cluster::Delays;
use braidstream_log::ReadDelay;
use braidstream_replication::{LinkStatus, Millis};

use crate::Request;

/// A longer wait is one partition's trouble, and says nothing of the network.
const MAX_COUNTED_WAIT: Millis = 20;
/// This many connections may queue behind their own requests, even on a node that has no others.
const EXCUSED_CONNECTIONS: usize = 2;
/// Requests are queued if most wait this much longer than the way to the peers takes.
const QUEUED_AFTER: Millis = 8;
/// Rounds and catch-ups give way for only so long, since memory and the log fill meanwhile.
const MAX_YIELD: Millis = 4_000;
/// Merges can sit out a whole fault. After that, deeper stacks would cost requests more than it saves.
const MAX_YIELD_OF_MERGES: Millis = 45_000;
/// Partitions and connections share this many flags each. A clash only loses a sample.
const FLAGS: usize = 4096;

pub(crate) struct Meter {
    /// Journal batches that are not synced, with when each was issued.
    unsynced: VecDeque<(u64, Millis)>,
    synced_at: Millis,
    /// The longest that the disk has had work and finished none, since the last vitals.
    longest_silence_ms: Millis,
    /// For each shard, when it was pinged, if it has yet to answer.
    pinged_at: Vec<Option<Millis>>,
    worst: Delays,
    /// The replies that were released since the last vitals, and their waits added up.
    confirmed: (u32, Millis),
    queueing: Queueing,
    queued_since: Option<Millis>,
    pub confirmation_time: Duration,
    /// How many replies that is the mean of.
    pub confirmations: u32,
    requests_reported: u64,
}

impl Meter {
    pub fn new(shards: usize) -> Self {
        let (unsynced, worst, confirmed, confirmation_time) = Default::default();
        Self {
            unsynced,
            synced_at: 0,
            longest_silence_ms: 0,
            pinged_at: vec![None; shards],
            worst,
            confirmed,
            queueing: Queueing::new(),
            queued_since: None,
            confirmation_time,
            confirmations: 0,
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
        self.synced_at = now;
        while self.unsynced.pop_front_if(|(issued, _)| *issued <= batch).is_some() {}
    }

    pub fn note_reading(&mut self, delay: ReadDelay) {
        let read_ms = delay.unfinished.as_millis() as Millis;
        self.worst.disk_ms = self.worst.disk_ms.max(read_ms);
        self.longest_silence_ms = self.longest_silence_ms.max(read_ms);
        self.worst.reads_ms = delay.least.as_millis() as Millis;
    }

    #[inline]
    pub fn note_evaluated(&mut self, request: Request, wait: Millis) {
        self.queueing.note(request, wait);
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
        self.confirmations = count;
        Delays {
            distances_ms: links.iter().filter_map(|it| Some((it.peer, it.distance?))).collect(),
            queue_ms: self.queueing.take_median(),
            round_trips_ms: links.iter().map(|link| (link.peer, link.round_trip)).collect(),
            requests: requests - std::mem::replace(&mut self.requests_reported, requests),
            ..std::mem::take(&mut self.worst)
        }
    }

    /// Whether upkeep should give way to requests, as it should for a moment after a failover.
    pub fn wants_yield(&mut self, delays: &Delays, now: Millis) -> bool {
        let distance = delays.distances_ms.iter().map(|it| it.1).max().unwrap_or(0);
        let is_queued = delays.queue_ms >= distance + QUEUED_AFTER;
        self.queued_since = is_queued.then(|| self.queued_since.unwrap_or(now));
        self.queued_since.is_some_and(|since| now < since + MAX_YIELD)
    }

    /// Call it after [`Self::wants_yield`].
    pub fn wants_merges_to_yield(&self, now: Millis) -> bool {
        self.queued_since.is_some_and(|since| now < since + MAX_YIELD_OF_MERGES)
    }

    fn note_oldest_unsynced(&mut self, now: Millis) {
        let age = self.unsynced.front().map_or(0, |(_, issued_at)| now - issued_at);
        self.worst.disk_ms = self.worst.disk_ms.max(age);
        self.longest_silence_ms = self.longest_silence_ms.max(age.min(now - self.synced_at));
    }

    /// Call it after each [`take`](Self::take). The brake rests the log for `log_pause` after each
    /// commit, so that batches queue for many commits. The disk then answers only for one.
    pub fn blame_checkpoints(
        &mut self,
        delays: &mut Delays,
        log_pause: Millis,
        memory_wait: Millis,
    ) {
        let commit_ms = std::mem::take(&mut self.longest_silence_ms).saturating_sub(log_pause);
        let braked_ms = if log_pause > 0 { delays.disk_ms.saturating_sub(commit_ms) } else { 0 };
        delays.disk_ms -= braked_ms;
        delays.checkpoints_ms = braked_ms.max(memory_wait);
    }
}

/// Samples how long requests wait to be evaluated. No two samples share a partition or a
/// connection, so the queue of a costly partition or client is not taken for the node's.
struct Queueing {
    waits: Vec<Millis>,
    has_partition: Vec<bool>,
    has_connection: Vec<bool>,
}

impl Queueing {
    fn new() -> Self {
        let flags = vec![false; FLAGS];
        Self { waits: Vec::new(), has_partition: flags.clone(), has_connection: flags }
    }

    #[inline]
    fn note(&mut self, Request { ticket, partition, .. }: Request, wait: Millis) {
        let connection = ticket.connection as usize * 31 + usize::from(ticket.thread);
        let (partition, connection) = (usize::from(partition) % FLAGS, connection % FLAGS);
        if !self.has_connection[connection] && !self.has_partition[partition] {
            (self.has_connection[connection], self.has_partition[partition]) = (true, true);
            self.waits.push(wait);
        }
    }

    fn take_median(&mut self) -> Millis {
        self.has_partition.fill(false);
        self.has_connection.fill(false);
        self.waits.sort_unstable();
        let passed_over = (self.waits.len() / 2).max(EXCUSED_CONNECTIONS);
        self.waits.drain(..).nth_back(passed_over).unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Ticket;

    /// Of requests given as connection, partition and wait.
    fn median(requests: impl Iterator<Item = (u16, u16, Millis)>) -> Millis {
        let mut queueing = Queueing::new();
        for (connection, partition, wait) in requests {
            let ticket = Ticket { thread: 0, connection: connection.into(), sequence: 0 };
            let request = Request {
                ticket,
                partition,
                may_write: true,
                allows_stale: false,
                is_keyless: false,
                chain: None,
                tag: 0,
            };
            queueing.note(request, wait);
        }
        queueing.take_median()
    }

    #[test]
    fn the_logs_rest_is_not_held_against_the_disk() {
        let mut meter = Meter::new(1);
        meter.note_issued(1, 0);
        meter.note_synced(1, 190);
        let mut delays = meter.take(&[], 0, 200);
        meter.blame_checkpoints(&mut delays, 180, 0);
        assert_eq!((delays.disk_ms, delays.checkpoints_ms), (10, 180));
    }

    #[test]
    fn a_queue_behind_the_brake_is_not_held_against_the_disk_but_a_hang_is() {
        let blame = |log_pause, now| {
            let mut meter = Meter::new(1);
            (1..=7).for_each(|batch| meter.note_issued(batch, 0));
            (1..=6).for_each(|batch| meter.note_synced(batch, 100 * batch));
            let mut delays = meter.take(&[], 0, now);
            meter.blame_checkpoints(&mut delays, log_pause, 0);
            (delays.disk_ms, delays.checkpoints_ms)
        };
        assert_eq!(blame(60, 600), (40, 560));
        assert_eq!(blame(60, 1_600), (940, 660));
        assert_eq!(blame(0, 600), (600, 0));
    }

    #[test]
    fn upkeep_yields_only_to_a_queue_that_is_new() {
        let mut meter = Meter::new(1);
        let steps = [(0, 32), (100, 50), (4_000, 50), (4_100, 50), (4_200, 32), (4_300, 50)];
        let yields = steps.map(|(now, queue_ms)| {
            let delays = Delays { queue_ms, distances_ms: vec![(1, 30)], ..Delays::default() };
            meter.wants_yield(&delays, now)
        });
        assert_eq!(yields, [false, true, true, false, false, true]);
        assert!(meter.wants_merges_to_yield(49_299) && !meter.wants_merges_to_yield(49_300));
    }

    #[test]
    fn only_a_wait_that_most_connections_and_partitions_share_counts() {
        let calm = || (100..104).map(|index| (index, index, 1));
        assert_eq!(median((0..50).map(|partition| (0, partition, 900))), 0);
        assert_eq!(median((0..50).map(|partition| (0, partition, 900)).chain(calm())), 1);
        assert_eq!(median((0..50).map(|connection| (connection, 0, 900)).chain(calm())), 1);
        assert_eq!(median((0..50).map(|index| (index, index, 900)).chain(calm())), 900);
    }
}
