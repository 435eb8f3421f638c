//! Brings a steady clock that was frozen back to where it stood beside its wall clock (rule T3).
//!
//! The answers that show it to be behind are one delay old. If it stopped at those, each freeze would
//! add that delay to the last one's. As in `steering`, times here are offsets.

use braidstream_cluster::{MAX_CLOCK_SPREAD, MAX_RIGHT_LEAD};
use braidstream_replication::NodeId;
use smallvec::SmallVec;

use super::Timekeeper;
use crate::time::readings::Reading;
use crate::time::{SLACK, Time};

#[derive(Default)]
pub(super) struct CatchUp {
    /// The steady clock was found behind. A wall clock that would take it past this is wrong.
    pub limit: Option<Time>,
    /// What this wall clock and most others have gained, and the lag lacks. A clock that took it up
    /// would end holds early.
    pub small_step: Time,
}

impl Timekeeper {
    pub(super) fn begin_catching_up(&mut self) {
        let took = |it: &Reading| it.answered_at - it.asked_at;
        let round_trip = self.readings.ceiling(self.majority(), 0, took);
        // The answers may be from the earliest of the right clocks, and this one the latest.
        self.catch_up.limit = round_trip.map(|it| self.estimate.own_offset + it + MAX_CLOCK_SPREAD);
    }

    /// It goes by the wall clock only once, or it would follow that clock's steps forward.
    pub(super) fn finish_catching_up(&mut self) {
        if let Some(offset) = self.offset_before_freeze() {
            self.estimate.own_offset = self.estimate.own_offset.max(offset);
            self.catch_up.limit = None;
        }
    }

    /// `None` while the wall clock is wrong, as it is if it stood still too.
    fn offset_before_freeze(&self) -> Option<Time> {
        let possible = self.estimate.own_offset - SLACK..=self.catch_up.limit?;
        // A node that was cut off has noted no step. Only a step explains so large a gain of most clocks.
        let missed_step = self.gain_of_most().filter(|&it| it > MAX_CLOCK_SPREAD).unwrap_or(0);
        let wall = self.own_wall() - self.catch_up.small_step.max(missed_step);
        // The second is for a wall clock that has always been off.
        let places = [wall, wall - self.first_lead(self.node)];
        let place = places.into_iter().find(|it| possible.contains(it))?;
        // An answer from before the freeze would stop it short.
        let current = self.readings.those(|it| it.greatest_offset() >= *possible.start());
        Some(place.min(current.ceiling(self.majority(), place, Reading::greatest_offset)?))
    }

    /// A gain of this node's alone is a wrong wall clock, or a freeze too short to notice. One of the
    /// others' alone means that their steady clocks went back.
    pub(super) fn note_small_step(&mut self) {
        let own = self.gain(self.node, &self.own_reading());
        let Some(most) = self.gain_of_most() else { return };
        let CatchUp { limit, small_step, .. } = &mut self.catch_up;
        if limit.is_none() && (own - most).abs() <= MAX_RIGHT_LEAD {
            *small_step = own.max(*small_step);
        }
        *small_step = most.min(*small_step).max(0);
    }

    fn gain_of_most(&self) -> Option<Time> {
        let peers = self.readings.latest.iter().map(|(&peer, it)| self.gain(peer, it));
        let own = self.gain(self.node, &self.own_reading());
        let mut gains: SmallVec<[_; 16]> = peers.chain([own]).collect();
        gains.sort_unstable();
        gains.get(self.majority() - 1).copied()
    }

    /// What a member's wall clock has gained on its steady clock. No delay blurs it, since one answer
    /// has both. The wall clock may have been set right since its first lead was taken.
    fn gain(&self, node: NodeId, reading: &Reading) -> Time {
        let lead = reading.wall - self.estimate.lag - reading.steady;
        std::cmp::min_by_key(lead, lead - self.first_lead(node), |it| it.abs())
    }

    fn first_lead(&self, node: NodeId) -> Time {
        self.recorded.first_leads.get(&node).copied().unwrap_or(0)
    }
}
