//! The stretches of Unix time that a node has been through, from which a backup learns of steps.

use std::collections::VecDeque;

use super::Time;
use crate::UnixMillis;

const MAX_ENDED: usize = 16;

/// A turn ends when the steady clock is set back, or the lag changes. It covers no time that only
/// this node's clock has shown, or nodes that were wrong one after another could agree on it.
pub(super) struct Turns {
    /// How many have ended.
    pub number: u64,
    ended: VecDeque<[Time; 2]>,
    /// It is `Time::MAX` until most members have been heard.
    began_at: Time,
    /// The latest time of this turn that most members had reached.
    reached: Time,
    /// From when to when most members have kept answering, and found the clock right.
    agreed: [Time; 2],
}

impl Default for Turns {
    fn default() -> Self {
        Self { number: 0, ended: VecDeque::new(), began_at: Time::MAX, reached: 0, agreed: [0; 2] }
    }
}

impl Turns {
    /// Most members' clocks have shown at least `floor`, and most have shown at most `ceiling`.
    pub fn note_most(&mut self, now: Time, [floor, ceiling]: [Time; 2]) {
        self.began_at = self.began_at.min(ceiling.max(now));
        self.reached = self.reached.max(floor);
    }

    pub fn jump(&mut self, from: Time, to: Time, patience: Time) {
        if self.ended.len() == MAX_ENDED {
            self.ended.pop_front();
        }
        self.ended.push_back(self.present(from, patience));
        // A clock that had yet to catch up with its turn is as far behind the next.
        self.began_at = match self.began_at {
            Time::MAX => Time::MAX,
            began_at => to + (began_at - from).max(0),
        };
        self.number += 1;
        (self.reached, self.agreed) = (to, [to; 2]);
    }

    /// The node's own clock is believed only for the time between two rounds of answers.
    fn present(&self, now: Time, patience: Time) -> [Time; 2] {
        [self.began_at, if now - self.reached <= patience { now } else { self.reached }]
    }

    /// Most members have just answered. A silence of over `patience` may have hidden anything.
    pub fn note_answers(&mut self, now: Time, is_disputed: bool, patience: Time) {
        self.agreed =
            [self.agreed_since(now, patience).filter(|_| !is_disputed).unwrap_or(now), now];
    }

    pub fn agreed_since(&self, now: Time, patience: Time) -> Option<Time> {
        (now - self.agreed[1] <= patience).then_some(self.agreed[0])
    }

    /// The latest ones, up to the present one. An empty one ends before it begins.
    pub fn until(&self, now: Time, patience: Time) -> Vec<[UnixMillis; 2]> {
        let turns = self.ended.iter().copied().chain([self.present(now, patience)]);
        turns.map(|turn| turn.map(|time| time.max(0) as u64)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// By that a backup knows that it has been told only a part of the way.
    #[test]
    fn turns_that_are_dropped_still_count() {
        let mut turns = Turns::default();
        (0..=MAX_ENDED).for_each(|_| turns.jump(900, 100, 0));
        assert_eq!(turns.until(900, 0).len() as u64, turns.number);
    }
}
