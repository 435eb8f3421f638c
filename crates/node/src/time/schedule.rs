//! When the next round of questions is due, and whether it goes to all members.

use std::collections::VecDeque;

use arrayvec::ArrayVec;
use braidstream_replication::PartitionId;

use super::{Round, Time};

/// When nothing waits for a round, each is this much later for every member, so that an idle node's
/// work does not grow with the cluster.
const PAUSE_PER_MEMBER: Time = 25;
/// When something does, rounds to all are this far apart for every 8 peers, for a like reason.
const GAP_PER_EIGHT_PEERS: Time = 2;
const MAX_GAP: Time = 15;
/// A collector is asked all the time, so it rests for a part of that gap even if it has its answers.
const SHARED_ROUNDS_PER_GAP: Time = 4;
/// Requests that come while a round is under way share the next. That waits for the answers no
/// longer than this or that gap, so a far cluster has many rounds under way.
const BATCHING_DELAY: Time = 2;

/// What a shard waits for.
#[derive(Clone, Debug, Default)]
pub(crate) struct Wanted {
    pub round: Round,
    /// This round or a later one must go to all members.
    pub round_to_all: Round,
    /// The first few whose requests wait. Their copies' answers would also confirm reads (rule W6).
    pub partitions: ArrayVec<PartitionId, 2>,
}

#[derive(Default)]
pub(super) struct Schedule {
    pub peers: usize,
    is_wanted: bool,
    is_wanted_for_peers: bool,
    is_wanted_of_all: bool,
    /// The last round and when it was asked, and the same of those that went to all.
    last: (Round, Time),
    last_to_all: (Round, Time),
    is_last_cheap: bool,
    answered: Round,
    /// The unanswered rounds since the last that went to all, with when each is late.
    deadlines: VecDeque<(Round, Time)>,
}

impl Schedule {
    pub fn new(now: Time) -> Self {
        Self { last_to_all: (0, now), ..Self::default() }
    }

    pub fn want(&mut self, wanted: &Wanted) {
        self.is_wanted |= wanted.round > self.last.0;
        self.is_wanted_of_all |= wanted.round_to_all > self.last_to_all.0;
    }

    /// This node is their collector.
    pub fn want_for_peers(&mut self) {
        self.is_wanted_for_peers = true;
    }

    pub fn want_all(&mut self) {
        self.is_wanted_of_all = true;
    }

    /// The round that is wanted must go to all, even if it has to wait for that.
    pub fn widen(&mut self) {
        (self.is_wanted, self.is_wanted_for_peers, self.is_wanted_of_all) = (false, false, true);
    }

    pub fn note_asked_few(&mut self, round: Round, now: Time, timeout: Time) {
        self.note_asked(round, now);
        self.deadlines.push_back((round, now + timeout));
    }

    pub fn note_asked_collectors(&mut self, round: Round, now: Time, timeout: Time) {
        self.note_asked_few(round, now, timeout);
        self.is_last_cheap = true;
    }

    fn note_asked(&mut self, round: Round, now: Time) {
        (self.last, self.is_last_cheap) = ((round, now), false);
        (self.is_wanted, self.is_wanted_for_peers) = (false, false);
    }

    pub fn note_asked_all(&mut self, round: Round, now: Time) {
        self.note_asked(round, now);
        (self.last_to_all, self.is_wanted_of_all) = ((round, now), false);
        self.deadlines.clear();
    }

    pub fn note_answered(&mut self, round: Round) {
        self.answered = round;
        while self.deadlines.pop_front_if(|it| it.0 <= round).is_some() {}
    }

    pub fn last_round_to_all(&self) -> Round {
        self.last_to_all.0
    }

    pub fn due_to_few(&self) -> Time {
        match self.last {
            _ if !self.is_wanted && !self.is_wanted_for_peers => Time::MAX,
            (round, asked_at) if round > self.answered && self.is_last_cheap => {
                asked_at + BATCHING_DELAY
            }
            (round, asked_at) if round > self.answered => asked_at + self.gap().max(BATCHING_DELAY),
            (_, asked_at) if self.is_wanted_for_peers => {
                asked_at + self.gap() / SHARED_ROUNDS_PER_GAP
            }
            (_, asked_at) => asked_at,
        }
    }

    pub fn due_to_all(&self) -> Time {
        let wanted_at = match self.is_wanted_of_all {
            true => Time::MIN,
            false => self.deadlines.front().map_or(Time::MAX, |it| it.1),
        };
        wanted_at.clamp(self.last_to_all.1 + self.gap(), self.last_to_all.1 + self.routine_pause())
    }

    fn gap(&self) -> Time {
        MAX_GAP.min(GAP_PER_EIGHT_PEERS * (self.peers / 8) as Time)
    }

    pub fn routine_pause(&self) -> Time {
        PAUSE_PER_MEMBER * (self.peers as Time + 1).max(8)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn of_48_after_a_round_at(now: Time) -> Schedule {
        let mut schedule = Schedule { peers: 47, ..Schedule::new(0) };
        schedule.note_asked_few(1, now, 10);
        schedule
    }

    #[test]
    fn a_round_waits_only_for_one_that_is_under_way() {
        let mut schedule = of_48_after_a_round_at(100);
        schedule.want(&Wanted { round: 2, ..Wanted::default() });
        assert_eq!(schedule.due_to_few(), 110);
        schedule.note_answered(1);
        assert_eq!(schedule.due_to_few(), 100);
    }

    #[test]
    fn a_late_round_brings_one_to_all() {
        let mut schedule = of_48_after_a_round_at(100);
        assert_eq!(schedule.due_to_all(), 110);
        schedule.note_answered(1);
        assert_eq!(schedule.due_to_all(), 1_200);
    }
}
