//! Cluster time as a node's threads read it.

use std::sync::Arc;

use parking_lot::Mutex;

use super::{END_TOLERANCE, Moment, Time};
use crate::UnixMillis;

/// A machine's clocks in milliseconds, read in this order.
#[derive(Clone, Copy, Debug)]
pub struct Clocks {
    /// It should go on while the machine is suspended.
    pub monotonic: i64,
    pub wall: i64,
}

/// Clones share it.
#[derive(Clone, Debug)]
pub struct ClusterClock(pub(super) Arc<Mutex<Estimate>>);

/// What the members' readings allow. Offsets are from this node's monotonic clock.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Estimate {
    /// Rises with each reading. 0 until the node has a map.
    pub version: u64,
    pub own_offset: Time,
    /// One that most members' clocks are not ahead of.
    pub start_offset: Option<Time>,
    /// Most members, asked at this time or later, have shown no time beyond such a start.
    pub start_vouched_at: Time,
    /// Most members can be expected to confirm a start afterwards, in time.
    pub is_prompt: bool,
    /// Of the time that most members may have reached, if this node's clock has run true since.
    pub likely_offset: Time,
    /// What that could become, while some members have yet to answer for the first time.
    pub awaited_offset: Option<Time>,
    /// The time that most members have said they reached. No clock of this node's moves it.
    pub passed: Time,
    /// Most members have answered a question from this time or later.
    pub asked_at: Time,
    pub lag: u64,
}

impl ClusterClock {
    /// The steady clock starts from the wall clock. Make it when the process starts: a node may wait
    /// long for its first map, and must not take up a step that the others have let pass meanwhile.
    pub fn new(Clocks { monotonic, wall }: Clocks) -> Self {
        let estimate = Estimate { own_offset: wall - monotonic, ..Estimate::default() };
        Self(Arc::new(Mutex::new(estimate)))
    }

    /// This node's own opinion, or 0 until it has one.
    pub fn unix_time(&self, clocks: Clocks) -> UnixMillis {
        match self.estimate() {
            Estimate { version: 0, .. } => 0,
            estimate => estimate.at(clocks.monotonic).likely + estimate.lag,
        }
    }

    pub(crate) fn estimate(&self) -> Estimate {
        *self.0.lock()
    }
}

impl Estimate {
    pub fn at(&self, monotonic: Time) -> Moment {
        let own = monotonic + self.own_offset;
        let within_own = |time: Time| own.min(time.saturating_add(END_TOLERANCE)).max(0) as u64;
        let likely = within_own(self.passed.max(monotonic.saturating_add(self.likely_offset)));
        let awaited = self.awaited_offset.map_or(0, |offset| monotonic.saturating_add(offset));
        Moment {
            passed: within_own(self.passed),
            likely,
            possible: likely.max(awaited.max(0) as u64),
            start: self.start_offset.map(|offset| (monotonic + offset).max(0) as u64),
            lag: self.lag,
            ..Moment::from(0)
        }
    }

    /// Only a question that was asked after a request was here says anything about when it was sent.
    #[inline]
    pub fn for_request(&self, moment: Moment, seen_at: Time) -> Moment {
        let is_start_vouched = seen_at < self.start_vouched_at;
        let start = moment.start.filter(|_| is_start_vouched || self.is_prompt);
        Moment { start, is_start_vouched, is_fresh: seen_at < self.asked_at, ..moment }
    }
}
