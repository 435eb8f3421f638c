//! The producer's side of one stream: what it has sent, and what it sends next.

use std::collections::VecDeque;

use crate::credit::SendWindow;
use crate::link::Link;
use crate::log::Log;
use crate::overflow::{Missed, Overflow};
use crate::prefetch::prefetch_before;
use crate::record::for_observer;
use crate::sending::SendingSnapshot;
use crate::tail::Tail;
use crate::throttle::{Throttle, Totals};
use crate::wire::{Data, Open, SnapshotName, StreamId, put_data};
use crate::{
    FIRST_OBSERVER_ID, LinkId, Millis, NodeId, PartitionId, Seqno, Settings, Snapshot, State,
    Urgency,
};

/// Samples kept of a lagging stream. Past this they are thinned out.
const MAX_LAG_SAMPLES: usize = 32;
/// A partial snapshot is taken to be this many times the records that it stands for. It repeats a
/// value that several keys share, and has whole keys.
const SNAPSHOT_BYTES_PER_RECORD_BYTE: u64 = 3;

/// How far a stream has got in its link's [queue](crate::replicator) of those that are behind.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum CatchUp {
    None,
    Queued,
    Offered {
        is_snapshot: bool,
        is_needed: bool,
    },
    /// Its consumer has taken the offer of a snapshot.
    Snapshot,
    /// It is sent what it missed, or what followed its snapshot, until it is in step.
    Records {
        is_needed: bool,
    },
}

/// How far a consumer whose state has failed, or is unknown, is from its whole snapshot.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Rebuild {
    /// It is still sent records, since its acknowledgements may be needed.
    Wanted,
    /// It is sent no more records until those that it has are committed. A snapshot replaces its
    /// log, so one from before them would drop records that it has acknowledged.
    AwaitsCommit,
    Due,
}

/// The fields before `throttle` are prefetched for each record.
#[repr(C, align(64))]
pub(crate) struct Outbound<T> {
    pub link: LinkId,
    pub id: StreamId,
    pub peer: NodeId,
    pub sent: Seqno,
    /// What the consumer has synced, as told on this stream (rule W1).
    pub acked: Seqno,
    /// The commit point that the consumer has, or will have once it has read what was sent.
    pub told_commit: Seqno,
    pub window: SendWindow,
    /// It is in one of its link's queues, or its offer is unanswered.
    pub is_queued: bool,
    pub is_notice_queued: bool,
    pub is_in_step: bool,
    pub catch_up: CatchUp,
    rebuild: Option<Rebuild>,
    /// A snapshot has begun since it was last in step.
    has_had_snapshot: bool,
    /// Acknowledging this puts the stream in step.
    pub step_target: Seqno,
    pub sending: Option<Box<SendingSnapshot<T>>>,
    /// The last snapshot, from when its end is sent until that is known to have arrived.
    pub unacknowledged: Option<Box<SendingSnapshot<T>>>,
    snapshots_started: u64,
    /// The records that it needs next, if memory had no room for them.
    overflow: Option<Box<Overflow>>,
    /// What it has been sent from the disk since it was last in step.
    replayed_bytes: u64,
    /// From when the partition's writes have outrun a snapshot, until it is in step.
    throttle: Option<Box<Throttle>>,
    /// About how much it had to send at its last offer.
    pub offered_bytes: u64,
    /// Commit points that the consumer has not reached, and when each was seen.
    lag_samples: VecDeque<(Seqno, Millis)>,
}

impl<T: Snapshot> Outbound<T> {
    pub fn new(link: LinkId, id: StreamId, peer: NodeId, open: &Open, log_end: Seqno) -> Self {
        Self {
            link,
            id,
            peer,
            sent: open.last,
            acked: 0,
            told_commit: open.commit,
            window: SendWindow { sent: 0, limit: open.credit },
            is_queued: false,
            is_notice_queued: false,
            is_in_step: false,
            step_target: log_end,
            sending: None,
            unacknowledged: None,
            snapshots_started: 0,
            overflow: None,
            replayed_bytes: 0,
            catch_up: CatchUp::None,
            offered_bytes: 0,
            rebuild: None,
            has_had_snapshot: false,
            throttle: None,
            lag_samples: VecDeque::new(),
        }
    }

    #[inline]
    pub fn prefetch(&self) {
        prefetch_before(self, &self.throttle);
    }

    /// Whether the records that it needs next have left a tail that starts after `base`, or it
    /// needs a snapshot for a rebuild.
    pub fn has_lost_its_place(&self, base: Seqno) -> bool {
        (self.sent < base && !self.is_replaying()) || self.rebuild == Some(Rebuild::Due)
    }

    /// Whether it cannot confirm a new record until it has caught up.
    pub fn is_far_behind(&self, base: Seqno) -> bool {
        !self.may_send_records(base) || self.is_replaying()
    }

    /// If not, it needs a snapshot, or its consumer's leave to send what that has missed.
    #[inline]
    pub fn may_send_records(&self, base: Seqno) -> bool {
        !self.has_lost_its_place(base)
            && match self.catch_up {
                CatchUp::None => !self.is_replaying(),
                CatchUp::Queued | CatchUp::Offered { .. } => false,
                CatchUp::Snapshot | CatchUp::Records { .. } => true,
            }
    }

    /// Whether its records share the catch-up window, so that they do not crowd out others on the
    /// consumer's disk.
    pub fn is_paced(&self) -> bool {
        self.catch_up == CatchUp::Records { is_needed: false }
    }

    /// The size of the committed records that it has yet to send.
    pub fn missed_bytes<S: State>(&self, log: &Log<S>) -> u64 {
        let (on_disk, after) = self.overflow().map_or((0, 0), |it| (it.bytes(), it.last()));
        (on_disk + log.retained_bytes_after(after.max(self.sent))) as u64
    }

    /// About how large its next snapshot is, if the whole state takes `state_bytes`.
    pub fn guess_snapshot<S: State>(&self, log: &Log<S>, state_bytes: u64) -> u64 {
        let is_partial = self.told_commit > 0 && self.rebuild.is_none();
        let mean = log.tail.mean_record_bytes().filter(|_| is_partial);
        let missed = log.commit().saturating_sub(self.told_commit);
        let guess = mean.map(|it| missed.saturating_mul(it * SNAPSHOT_BYTES_PER_RECORD_BYTE));
        guess.unwrap_or(state_bytes).min(state_bytes).max(1)
    }

    pub fn want_whole_snapshot(&mut self) {
        self.rebuild.get_or_insert(Rebuild::Wanted);
        self.fall_out_of_step();
    }

    /// No record may be applied to what the consumer has now.
    pub fn start_with_whole_snapshot(&mut self) {
        self.rebuild = Some(Rebuild::Due);
        self.fall_out_of_step();
    }

    /// Moves a rebuild on, if the active `can_give` a snapshot. Returns whether the stream needs
    /// a turn.
    pub fn review_rebuild<S: State>(&mut self, log: &Log<S>, can_give: bool) -> bool {
        let Some(rebuild) = &mut self.rebuild else { return false };
        *rebuild = if *rebuild == Rebuild::Due || (can_give && self.sent <= log.commit()) {
            Rebuild::Due
        } else if can_give && log.commit_point_within(self.sent) == self.sent {
            Rebuild::AwaitsCommit
        } else {
            // Its last prepares commit only together with their abort (rule W4).
            Rebuild::Wanted
        };
        true
    }

    /// Takes it out of step if the records that it needs next have left memory. Returns whether that
    /// is news.
    pub fn fall_behind<S: State>(&mut self, log: &Log<S>) -> bool {
        if self.has_lost_its_place(log.tail.base()) {
            return self.fall_out_of_step();
        }
        self.is_replaying() && {
            self.step_target = log.last();
            std::mem::take(&mut self.is_in_step)
        }
    }

    pub fn note_in_step(&mut self) {
        (self.is_in_step, self.replayed_bytes) = (true, 0);
        if let CatchUp::Records { .. } = self.catch_up {
            self.catch_up = CatchUp::None;
        }
    }

    /// Notes that only a snapshot can put it in step again. Returns whether it was in step.
    fn fall_out_of_step(&mut self) -> bool {
        self.step_target = Seqno::MAX;
        std::mem::take(&mut self.is_in_step)
    }

    /// The seqno after which this stream wants the tail kept. Records that were sent are kept
    /// until they are acknowledged, so that a reopened stream can resume from memory.
    pub fn needs_after(&self, base: Seqno) -> Option<Seqno> {
        if let Some(overflow) = self.overflow() {
            return (overflow.last() >= base).then_some(overflow.last());
        }
        match &self.sending {
            Some(sending) => (sending.to >= base).then_some(sending.to),
            None => (!self.has_lost_its_place(base)).then_some(self.acked),
        }
    }

    /// The seqno after which it is next sent records.
    fn position(&self) -> Seqno {
        self.sending.as_ref().map_or(self.sent, |sending| sending.to)
    }

    /// `None` once it is of no use, as when the snapshot that it follows has been given up.
    #[inline]
    pub fn overflow(&self) -> Option<&Overflow> {
        self.overflow.as_deref().filter(|overflow| {
            overflow.after <= self.position() && (self.sending.is_some() || self.rebuild.is_none())
        })
    }

    /// Whether it is being sent records from the disk, and so needs no snapshot.
    #[inline]
    pub fn is_replaying(&self) -> bool {
        self.overflow().is_some_and(|it| it.last() > self.sent) && self.sending.is_none()
    }

    /// Takes the records that were kept on disk while its consumer was away, if it can use them.
    pub fn take_missed(&mut self, missed: &mut Missed) {
        if self.sending.is_some() || self.rebuild.is_none() {
            self.overflow = missed.take_after(self.position());
        }
    }

    /// For the next stream, when this one has ended.
    pub fn take_overflow(&mut self) -> Option<Box<Overflow>> {
        let is_of_use = self.overflow().is_some();
        self.overflow.take().filter(|_| is_of_use)
    }

    /// The log's committed records are about to leave memory. Those that a copy needs go to the disk.
    /// After a snapshot they do so whatever their size, since another would leave it behind again.
    pub fn overflow_from<S: State>(&mut self, log: &Log<S>, link: &Link, settings: &Settings) {
        let base = log.tail.base();
        let can_replay = (self.has_had_snapshot || link.peer_queues_offers) && !link.is_observer();
        let needed = self.needs_after(base).filter(|&after| can_replay && after < log.commit());
        let Some(after) = needed else { return };
        let overflow =
            self.take_overflow().or_else(|| Overflow::after(&log.state, after.max(base)));
        self.overflow = overflow.filter(|it| self.has_had_snapshot || it.is_worth_extending(log));
        self.overflow.iter_mut().for_each(|overflow| overflow.extend(log, settings.batch_bytes));
    }

    /// Gives up records on disk that cannot be read, or that the consumer has or does not take.
    pub fn review_overflow(&mut self, settings: &Settings, now: Millis) {
        let is_of_use = self.overflow().is_some_and(|it| it.last() > self.acked);
        let has_turn = self.is_replaying() && matches!(self.catch_up, CatchUp::Records { .. });
        self.overflow.take_if(|it| {
            let is_stalled =
                has_turn && now - *it.idle_since.get_or_insert(now) > settings.stall_limit;
            !is_of_use || is_stalled || it.has_failed()
        });
    }

    /// Starts, judges or ends the slowing of its partition. An observer slows nobody.
    pub fn review_throttle(&mut self, tail: &Tail, settings: &Settings, now: Millis) {
        let totals = self.totals(tail);
        let is_outrun = (self.has_had_snapshot && self.needs_after(tail.base()).is_none())
            || self.overflow().is_some_and(|it| it.lost_bytes() > 2 * settings.retained_bytes);
        if self.is_in_step || self.peer >= FIRST_OBSERVER_ID {
            (self.has_had_snapshot, self.throttle) = (false, None);
        } else if let Some(throttle) = &mut self.throttle {
            throttle.review(totals, now);
        } else if is_outrun {
            self.throttle = Some(Box::new(Throttle::new(settings, totals, now)));
        }
    }

    pub fn is_outrun(&self) -> bool {
        self.throttle.is_some()
    }

    /// Whether it is in a race with its partition's writes. With only a part of the catch-up window
    /// it might just keep up with them, and so neither get in step nor count as outrun.
    pub fn needs_whole_window(&self, settings: &Settings) -> bool {
        self.is_outrun() || self.replayed_bytes > settings.catch_up_window_bytes
    }

    pub fn holds_up_writes(&self, tail: &Tail) -> bool {
        let is_closed = |throttle: &Throttle| throttle.is_closed(self.totals(tail));
        !self.is_in_step && self.throttle.as_deref().is_some_and(is_closed)
    }

    fn totals(&self, tail: &Tail) -> Totals {
        Totals { logged: tail.pushed_bytes, taken: self.window.limit }
    }

    /// Gives the stream a turn on its link.
    pub fn wake(&mut self, partition: PartitionId, link: &mut Link) {
        if !self.is_queued && self.window.available() > 0 {
            self.is_queued = true;
            link.live.push_back((partition, self.id));
        }
    }

    /// The commit point to announce once the consumer holds `held`.
    fn commit_notice<S: State>(log: &Log<S>, held: Seqno) -> Seqno {
        if held >= log.commit() { log.commit() } else { log.commit_point_within(held) }
    }

    pub fn has_news<S: State>(&self, log: &Log<S>) -> bool {
        (self.sent < log.last() || self.told_commit < log.commit())
            && self.rebuild != Some(Rebuild::AwaitsCommit)
    }

    /// The size of the next batch of records. `None` if it has yet to be read from the disk.
    pub fn next_batch_bytes<S: State>(
        &mut self,
        log: &Log<S>,
        batch_bytes: usize,
    ) -> Option<usize> {
        match (self.is_replaying(), &mut self.overflow) {
            (true, Some(overflow)) => overflow.next_bytes(self.sent),
            _ => Some(log.tail.range(self.sent, log.tail.batch_end(self.sent, batch_bytes)).len()),
        }
    }

    /// Appends that batch, with the commit point. Returns its cost in credit.
    pub fn put_changes<S: State>(
        &mut self,
        out: &mut Vec<u8>,
        partition: PartitionId,
        log: &Log<S>,
        batch_bytes: usize,
    ) -> u64 {
        let after = self.sent;
        let replayed;
        let (end, commit, records) = match (self.is_replaying(), &mut self.overflow) {
            (true, Some(overflow)) => {
                (replayed, self.step_target) = (overflow.pop(), log.last());
                self.replayed_bytes += replayed.0.len() as u64;
                (overflow.after, replayed.1, &replayed.0[..])
            }
            _ => {
                let end = log.tail.batch_end(after, batch_bytes);
                (end, Self::commit_notice(log, end), log.tail.range(after, end))
            }
        };
        self.overflow.take_if(|overflow| overflow.is_empty());
        let converted = (self.peer >= FIRST_OBSERVER_ID).then(|| for_observer::<S>(records));
        let records = converted.as_deref().unwrap_or(records);
        let changes = Data::Changes { after, commit, records };
        let bytes = put_data(out, partition, self.id, &changes);
        self.sent = end;
        self.told_commit = self.told_commit.max(commit);
        self.window.sent += bytes;
        bytes
    }

    /// Freezes a snapshot, if none is under way. Returns whether its next message is ready.
    pub fn prepare_snapshot<S: State<Snapshot = T>>(
        &mut self,
        log: &Log<S>,
        urgency: Urgency,
        now: Millis,
    ) -> bool {
        self.has_had_snapshot = true;
        let totals = self.totals(&log.tail);
        let sending = self.sending.get_or_insert_with(|| {
            if let Some(throttle) = &mut self.throttle {
                throttle.note_snapshot(totals);
            }
            self.overflow = None;
            let since = if self.rebuild.is_some() { 0 } else { self.told_commit };
            let snapshot = match self.peer < FIRST_OBSERVER_ID {
                true => log.state.snapshot_for_copy(since),
                false => log.state.snapshot(since),
            };
            let to = log.commit();
            Box::new(SendingSnapshot::new(snapshot, to, log.history().up_to(to), now))
        });
        if self.peer < FIRST_OBSERVER_ID {
            let is_outrun = self.throttle.is_some() || self.overflow.is_some();
            sending.set_urgency(if is_outrun { Urgency::Highest } else { urgency });
        }
        sending.is_ready(now)
    }

    /// Appends a prepared snapshot's next message, and keeps about `window_bytes` for resuming.
    /// Returns its cost in credit, and the snapshot if that has been read to its end.
    pub fn put_snapshot_step<S: State<Snapshot = T>>(
        &mut self,
        out: &mut Vec<u8>,
        partition: PartitionId,
        log: &Log<S>,
        window_bytes: u64,
        now: Millis,
    ) -> (u64, Option<T>) {
        let sending = self.sending.as_deref_mut().expect("it was prepared");
        let name = SnapshotName { stream: self.id, ordinal: self.snapshots_started };
        let (data, finished) = sending.next_message(name, window_bytes, now);
        let bytes = data.as_ref().map_or(0, |data| put_data(out, partition, self.id, data));
        self.window.sent += bytes;
        match data {
            Some(Data::SnapshotStart { .. }) => self.snapshots_started += 1,
            Some(Data::SnapshotEnd) => {
                let to = sending.to;
                self.rebuild = None;
                if self.peer < FIRST_OBSERVER_ID {
                    self.catch_up = CatchUp::Records { is_needed: false };
                }
                (self.sent, self.told_commit, self.step_target) = (to, to, log.last());
                self.unacknowledged = self.sending.take().filter(|_| self.peer < FIRST_OBSERVER_ID);
            }
            _ => {}
        }
        (bytes, finished)
    }

    pub fn note_synced(&mut self, synced: Seqno) {
        self.acked = self.acked.max(synced);
        self.unacknowledged.take_if(|snapshot| snapshot.to <= synced);
    }

    /// The age of the oldest committed record that the consumer has not acknowledged.
    pub fn lag(&self, now: Millis) -> Millis {
        let oldest = self.lag_samples.iter().find(|&&(commit, _)| commit > self.acked);
        oldest.map_or(0, |&(_, seen_at)| now - seen_at)
    }

    pub fn sample_lag(&mut self, commit: Seqno, now: Millis) {
        while self.lag_samples.pop_front_if(|&mut (seen, _)| seen <= self.acked).is_some() {}
        if self.lag_samples.len() == MAX_LAG_SAMPLES {
            self.lag_samples = self.lag_samples.iter().copied().step_by(2).collect();
        }
        if commit > self.lag_samples.back().map_or(self.acked, |&(seen, _)| seen) {
            self.lag_samples.push_back((commit, now));
        }
    }
}
