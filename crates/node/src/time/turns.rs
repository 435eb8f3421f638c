//! The stretches of Unix time that a node has been through, from which a backup learns of steps.

use std::collections::VecDeque;

use super::Time;
use crate::UnixMillis;

const MAX_ENDED: usize = 16;

/// A turn ends when the steady clock is set back, or the lag changes.
#[derive(Default)]
pub(super) struct Turns {
    /// How many have ended.
    pub number: u64,
    ended: VecDeque<[Time; 2]>,
    began_at: Time,
    /// From when to when most members have kept answering, and found the clock right.
    agreed: [Time; 2],
}

impl Turns {
    pub fn starting_at(began_at: Time) -> Self {
        Self { began_at, ..Self::default() }
    }

    pub fn jump(&mut self, from: Time, to: Time) {
        if self.ended.len() == MAX_ENDED {
            self.ended.pop_front();
        }
        self.ended.push_back([std::mem::replace(&mut self.began_at, to), from]);
        self.number += 1;
        self.agreed = [to; 2];
    }

    /// Most members have just answered. A silence of over `patience` may have hidden anything.
    pub fn note_answers(&mut self, now: Time, is_disputed: bool, patience: Time) {
        self.agreed =
            [self.agreed_since(now, patience).filter(|_| !is_disputed).unwrap_or(now), now];
    }

    pub fn agreed_since(&self, now: Time, patience: Time) -> Option<Time> {
        (now - self.agreed[1] <= patience).then_some(self.agreed[0])
    }

    /// The latest ones, up to the present one.
    pub fn until(&self, now: Time) -> Vec<[UnixMillis; 2]> {
        let turns = self.ended.iter().copied().chain([[self.began_at, now]]);
        turns.map(|turn| turn.map(|time| time.max(0) as u64)).collect()
    }
}
