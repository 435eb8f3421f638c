//! The other members' latest answers about their clocks.

use std::collections::BTreeMap;

use braidstream_replication::NodeId;
use braidstream_replication::wire::TimeAnswer;
use smallvec::SmallVec;

use super::{Round, SLACK, Time};

/// Far beyond any real time, and far from overflowing.
pub(super) const MAX_TIME: u64 = 1 << 56;

/// A peer's clocks at some moment between a question and its answer. A delay widens the bounds that
/// this gives, and cannot move them away from the truth.
#[derive(Clone, Copy, Default)]
pub(super) struct Reading {
    pub round: Round,
    pub steady: Time,
    pub wall: Time,
    /// By the peer's map.
    pub lag: Time,
    /// See [`TimeAnswer::guess`].
    pub is_guess: bool,
    pub margins: Option<[Time; 2]>,
    /// The last that the peer had announced. It announces every edit of the users.
    pub map_version: Option<u64>,
    /// By this node's monotonic clock.
    pub asked_at: Time,
    pub answered_at: Time,
    /// Of its last answer that no collector passed on.
    pub round_trip: Time,
}

impl Reading {
    pub fn new(answer: TimeAnswer, map_version: Option<u64>, answered_at: Time) -> Self {
        let bounded = |it: u64| it.min(MAX_TIME) as Time;
        let [steady, wall, asked_at] =
            [answer.steady, answer.wall, answer.question.asked_at].map(bounded);
        let lag = answer.lag.clamp(-(MAX_TIME as Time), MAX_TIME as Time);
        let (round, is_guess) = (answer.question.round, answer.guess.is_some());
        let margins = answer.guess.and_then(|it| it.margins).map(|it| it.map(bounded));
        let round_trip = answered_at - asked_at;
        Self {
            round,
            steady,
            wall,
            lag,
            is_guess,
            margins,
            map_version,
            asked_at,
            answered_at,
            round_trip,
        }
    }

    /// The cluster time that both of its clocks show to have come.
    pub fn reached(&self, lag: Time) -> Time {
        self.steady.min(self.wall - lag)
    }

    pub fn least_offset(&self) -> Time {
        self.steady - self.answered_at
    }

    pub fn greatest_offset(&self) -> Time {
        self.steady - self.asked_at
    }

    /// Where the time may be that most members agreed on with this guess.
    pub fn agreed_offsets(&self) -> Option<[Time; 2]> {
        let [ahead, behind] = self.margins?;
        Some([self.least_offset() - ahead, self.greatest_offset() + behind])
    }

    pub fn is_behind(&self, offset: Time) -> bool {
        self.greatest_offset() + SLACK < offset
    }
}

#[derive(Default)]
pub(super) struct Readings {
    pub latest: BTreeMap<NodeId, Reading>,
    /// This node does not count, so its own clock has no say.
    pub omits_own: bool,
}

impl Readings {
    pub fn those<F: Fn(&Reading) -> bool>(&self, are_chosen: F) -> Selection<'_, F> {
        Selection { readings: self, are_chosen }
    }

    pub fn ceiling(&self, count: usize, own: Time, of: impl Fn(&Reading) -> Time) -> Option<Time> {
        self.those(|_| true).ceiling(count, own, of)
    }

    pub fn floor(&self, count: usize, own: Time, of: impl Fn(&Reading) -> Time) -> Option<Time> {
        self.those(|_| true).floor(count, own, of)
    }
}

pub(super) struct Selection<'a, F> {
    readings: &'a Readings,
    are_chosen: F,
}

impl<F: Fn(&Reading) -> bool> Selection<'_, F> {
    pub fn values<T>(&self, own: T, of: impl Fn(&Reading) -> T) -> impl Iterator<Item = T> {
        let chosen = self.readings.latest.values().filter(|it| (self.are_chosen)(it));
        chosen.map(of).chain((!self.readings.omits_own).then_some(own))
    }

    /// The least bound that `count` readings lie at or below, with `own` counted among them.
    pub fn ceiling(&self, count: usize, own: Time, of: impl Fn(&Reading) -> Time) -> Option<Time> {
        let mut values: SmallVec<[_; 16]> = self.values(own, of).collect();
        (count <= values.len()).then(|| *values.select_nth_unstable(count - 1).1)
    }

    /// The greatest bound that `count` readings lie at or above.
    pub fn floor(&self, count: usize, own: Time, of: impl Fn(&Reading) -> Time) -> Option<Time> {
        self.ceiling(count, !own, |reading| !of(reading)).map(|bound| !bound)
    }
}
