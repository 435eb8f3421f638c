//! The other members' latest answers about their clocks.

use std::collections::BTreeMap;

use braidstream_replication::NodeId;
use braidstream_replication::wire::TimeAnswer;

use super::Time;

/// Far beyond any real time, and far from overflowing.
const MAX_TIME: u64 = 1 << 56;

/// A peer's clocks at some moment between a question and its answer. A delay widens the bounds that
/// this gives, and cannot move them away from the truth.
#[derive(Clone, Copy, Default)]
pub(super) struct Reading {
    pub round: u64,
    pub steady: Time,
    pub wall: Time,
    /// By this node's monotonic clock.
    pub asked_at: Time,
    pub answered_at: Time,
    /// The greatest offset that the peer's next answer can be expected to allow.
    pub expected_offset: Time,
    /// When the last answer to a fresh question came, and the greatest offset that it allowed. A
    /// question is fresh if it was asked after the answer to the one before.
    pub last_fresh: (Time, Time),
}

impl Reading {
    pub fn new(answer: TimeAnswer, answered_at: Time) -> Self {
        let [steady, wall, asked_at] = [answer.steady, answer.wall, answer.question.asked_at]
            .map(|it| it.min(MAX_TIME) as Time);
        Self {
            round: answer.question.round,
            steady,
            wall,
            asked_at,
            answered_at,
            ..Self::default()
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
}

#[derive(Default)]
pub(super) struct Readings {
    pub latest: BTreeMap<NodeId, Reading>,
}

impl Readings {
    /// A peer that was paused answers all its old questions late. So a delay is expected to last only
    /// once two fresh questions in a row have met it.
    pub fn insert(&mut self, peer: NodeId, mut reading: Reading) {
        let (least, greatest) = (reading.least_offset(), reading.greatest_offset());
        reading.last_fresh = (reading.answered_at, greatest);
        let expected = match self.latest.get(&peer) {
            Some(before) if reading.asked_at < before.last_fresh.0 => {
                reading.last_fresh = before.last_fresh;
                before.expected_offset
            }
            Some(before) => before.last_fresh.1,
            None => least,
        };
        reading.expected_offset = expected.max(least).min(greatest);
        self.latest.insert(peer, reading);
    }

    /// The least bound that `count` readings lie at or below, with `own` counted among them.
    pub fn ceiling(&self, count: usize, own: Time, of: impl Fn(&Reading) -> Time) -> Option<Time> {
        let mut values: Vec<_> = self.latest.values().map(of).chain([own]).collect();
        (count <= values.len()).then(|| *values.select_nth_unstable(count - 1).1)
    }

    /// The greatest bound that `count` readings lie at or above.
    pub fn floor(&self, count: usize, own: Time, of: impl Fn(&Reading) -> Time) -> Option<Time> {
        self.ceiling(count, !own, |reading| !of(reading)).map(|bound| !bound)
    }
}
