//! Begins the rounds that are due, and chooses whom to ask.

use braidstream_replication::wire::{TimeMessage, TimeQuestion};
use braidstream_replication::{Millis, NodeId, Replicator, State};
use smallvec::SmallVec;

use super::Timekeeper;
use crate::time::readings::Reading;
use crate::time::{Clocks, TOLERANCE, Time};

/// Round trips are compared in steps of this size, so that noise does not outweigh the other reasons
/// to ask a peer.
const ROUND_TRIP_STEP: Time = 4;
/// A round is late after twice its longest round trip, and this much more.
const TIMEOUT_MARGIN: Time = 10;

/// The best to ask sorts first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Candidate {
    round_trip: Time,
    confirms_no_read: bool,
    pub needs_a_packet: bool,
    /// Each node begins with the ids after its own, which spreads the work.
    distance_in_ids: NodeId,
    pub peer: NodeId,
}

impl Timekeeper {
    /// Call it just before frames are sent.
    pub fn ask<S: State>(
        &mut self,
        replicator: &mut Replicator<S>,
        read_clocks: impl FnOnce() -> Clocks,
    ) {
        let now = self.clocks.monotonic;
        if self.schedule.due_to_few() <= now && now < self.schedule.due_to_all() {
            let has_copy = |peer| {
                self.wanted_for.iter().any(|&it| replicator.assignment(it).copies.contains(&peer))
            };
            if let Some(chosen) = self.choose(replicator.time_sources(), has_copy) {
                return self.ask_few(&chosen, replicator, read_clocks);
            }
            self.schedule.widen();
        }
        if self.schedule.due_to_all() <= now {
            replicator.ask_time(self.begin_round(read_clocks));
            self.wanted_of.clear();
            self.schedule.note_asked_all(self.round, self.asked_at);
            self.note_absence();
            // Old answers must be dropped even if no new one comes.
            if self.reviewed_at + self.schedule.routine_pause() <= now || self.majority() == 1 {
                self.review();
            }
        }
    }

    fn ask_few<S: State>(
        &mut self,
        chosen: &[Candidate],
        replicator: &mut Replicator<S>,
        read_clocks: impl FnOnce() -> Clocks,
    ) {
        let longest = chosen.iter().map(|it| it.round_trip).max().unwrap_or(0);
        let timeout = 2 * longest + TIMEOUT_MARGIN;
        let collectors = self.choose_collectors(chosen, |peer, max_distance| {
            replicator.time_delays(peer).is_some_and(|(distance, owed_for)| {
                distance <= max_distance && owed_for as Time <= timeout
            })
        });
        let question = self.begin_round(read_clocks);
        for peer in std::mem::take(&mut self.wanted_of) {
            replicator.ask_time_of(peer, question);
        }
        if let Some(collectors) = collectors {
            for peer in collectors {
                replicator.send_time_message(peer, TimeMessage::Collect(question));
            }
            self.schedule.note_asked_collectors(self.round, self.asked_at, 2 * timeout);
        } else {
            chosen.iter().for_each(|it| replicator.ask_time_of(it.peer, question));
            self.schedule.note_asked_few(self.round, self.asked_at, timeout);
        }
    }

    /// From the last exchange.
    pub fn time_to_next_round(&self) -> u64 {
        let due = self.schedule.due_to_few().min(self.schedule.due_to_all());
        (due - self.clocks.monotonic).max(0) as u64
    }

    fn begin_round(&mut self, read_clocks: impl FnOnce() -> Clocks) -> TimeQuestion {
        // This node's own answer, too, must be read after the requests that the round is for.
        (self.round, self.clocks) = (self.clock.begin_round(), read_clocks());
        self.asked_at = self.clocks.monotonic;
        self.wanted_for.clear();
        TimeQuestion { round: self.round, asked_at: self.asked_at as u64 }
    }

    /// Enough peers for a majority, and a spare. `None` if the clocks call for asking all.
    pub(super) fn choose(
        &self,
        sources: impl Iterator<Item = (NodeId, Millis, bool)>,
        has_copy: impl Fn(NodeId) -> bool,
    ) -> Option<SmallVec<[Candidate; 8]>> {
        let is_own_right = !self.readings.omits_own && self.agrees_with(&self.own_reading());
        (is_own_right && self.estimate.gap <= TOLERANCE).then_some(())?;
        let candidate = |(peer, owed_for, is_sending): (NodeId, Millis, bool)| {
            let reading = self.readings.latest.get(&peer).filter(|it| self.agrees_with(it))?;
            let round_trip = reading.round_trip.max(owed_for as Time);
            Some(Candidate {
                round_trip: round_trip - round_trip % ROUND_TRIP_STEP,
                confirms_no_read: !has_copy(peer),
                needs_a_packet: !is_sending,
                distance_in_ids: peer.wrapping_sub(self.node),
                peer,
            })
        };
        let mut candidates: SmallVec<[_; 8]> = sources.filter_map(candidate).collect();
        let needed = self.majority() - 1;
        (1..=candidates.len()).contains(&needed).then_some(())?;
        candidates.sort_unstable();
        candidates.truncate(needed + 1);
        Some(candidates)
    }

    /// Whether both clocks of an answer may have been near this node's steady clock.
    pub(super) fn agrees_with(&self, reading: &Reading) -> bool {
        let (offset, tolerance) = (self.estimate.own_offset, TOLERANCE as Time);
        let near = reading.asked_at + offset - tolerance..=reading.answered_at + offset + tolerance;
        near.contains(&reading.steady) && near.contains(&(reading.wall - self.estimate.lag))
    }
}
