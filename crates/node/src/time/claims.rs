//! The starts of holds that the members have yet to confirm (rule T2).

use std::collections::BTreeMap;

use arrayvec::ArrayVec;
use braidstream_replication::{NodeId, Outcome};

use super::readings::Reading;
use super::{START_TOLERANCE, Time};

/// A start is confirmed by most members, but by no more than this many, so that a write costs the
/// same in a cluster of any size. Up to 8 members, one of any four has a right clock.
pub(super) const MAX_WITNESSES: usize = 4;

/// Holds were started by this offset, before the round of questions that names the claim.
#[derive(Default)]
struct Claim {
    offset: Time,
    made_at: Time,
    /// Peers that have since shown a clock no later than that.
    witnesses: ArrayVec<NodeId, MAX_WITNESSES>,
    /// Peers that have shown a later one. A leap of this node's clock must not win them over.
    objectors: Vec<NodeId>,
    /// This node has since caught up with most members, or the way to them has become too slow.
    is_refuted: bool,
}

#[derive(Default)]
pub(super) struct Claims {
    open: BTreeMap<u64, Claim>,
    /// Nothing is known any more of the rounds up to this.
    forgotten: u64,
    /// The rounds whose outcome is no longer pending, until the node has acted on that.
    pub decided: Vec<u64>,
}

impl Claims {
    pub fn is_waiting(&self) -> bool {
        self.open.values().any(|claim| !claim.is_refuted)
    }

    pub fn make(&mut self, round: u64, offset: Time, now: Time) {
        let claim = Claim { offset, made_at: now, ..Claim::default() };
        let claim = self.open.entry(round).or_insert(claim);
        claim.offset = claim.offset.min(offset);
        if claim.is_refuted {
            self.decided.push(round);
        }
    }

    pub fn note_answer(&mut self, peer: NodeId, round: u64, reading: &Reading) {
        for (_, claim) in self.open.range_mut(..=round) {
            let limit = claim.offset + START_TOLERANCE;
            if claim.witnesses.contains(&peer) || claim.objectors.contains(&peer) {
                continue;
            }
            if reading.least_offset() > limit {
                claim.objectors.push(peer);
            } else if reading.greatest_offset() <= limit {
                claim.witnesses.try_push(peer).ok();
            }
        }
    }

    /// Closes the claims that have enough witnesses, of which this node is one.
    pub fn confirm(&mut self, witnesses: usize, own_offset: Time) {
        self.open.retain(|&round, claim| {
            let was_refuted = claim.is_refuted;
            claim.is_refuted |= own_offset > claim.offset + START_TOLERANCE;
            let stays = claim.is_refuted || claim.witnesses.len() + 1 < witnesses;
            if !stays || claim.is_refuted != was_refuted {
                self.decided.push(round);
            }
            stays
        });
    }

    /// Gives up the claims from before `time` that answers with this offset cannot confirm.
    pub fn give_up_before(&mut self, time: Time, expected_offset: Time) {
        for (&round, claim) in self.open.iter_mut().filter(|(_, it)| !it.is_refuted) {
            if claim.made_at < time && expected_offset > claim.offset + START_TOLERANCE {
                claim.is_refuted = true;
                self.decided.push(round);
            }
        }
    }

    pub fn forget_before(&mut self, time: Time) {
        while let Some(oldest) = self.open.first_entry().filter(|it| it.get().made_at < time) {
            self.forgotten = oldest.remove_entry().0;
            self.decided.push(self.forgotten);
        }
    }

    pub fn outcome(&self, round: u64) -> Outcome {
        match self.open.get(&round) {
            Some(claim) if claim.is_refuted => Outcome::Unknown,
            Some(_) => Outcome::Pending,
            None if round <= self.forgotten => Outcome::Unknown,
            None => Outcome::Committed,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// An answer that came at once, when this node's monotonic clock showed `at`.
    fn reading(steady: Time, at: Time) -> Reading {
        Reading { steady, wall: steady, asked_at: at, answered_at: at, ..Reading::default() }
    }

    /// The machine may have been frozen in between.
    #[test]
    fn an_answer_to_an_earlier_question_confirms_no_start() {
        let mut claims = Claims::default();
        claims.make(2, 0, 1_000);
        for (round, outcome) in [(1, Outcome::Pending), (2, Outcome::Committed)] {
            claims.note_answer(7, round, &reading(1_000, 1_000));
            claims.confirm(2, 0);
            assert_eq!(claims.outcome(2), outcome);
        }
    }

    #[test]
    fn a_leap_does_not_win_over_a_peer_that_has_objected() {
        let mut claims = Claims::default();
        claims.make(1, 0, 1_000);
        claims.note_answer(7, 1, &reading(1_500, 1_000));
        claims.note_answer(7, 2, &reading(1_530, 1_530));
        claims.confirm(2, 0);
        assert_eq!(claims.outcome(1), Outcome::Pending);
        claims.note_answer(8, 2, &reading(1_530, 1_530));
        claims.confirm(2, 0);
        assert_eq!(claims.outcome(1), Outcome::Committed);
    }

    #[test]
    fn a_start_is_given_up_once_the_network_has_stayed_too_slow_for_it() {
        let mut claims = Claims::default();
        claims.make(1, 0, 1_000);
        claims.give_up_before(1_000, 80);
        claims.give_up_before(1_001, 50);
        assert_eq!(claims.outcome(1), Outcome::Pending);
        claims.give_up_before(1_001, 80);
        assert_eq!((claims.outcome(1), claims.decided), (Outcome::Unknown, vec![1]));
    }

    #[test]
    fn a_start_stays_refuted_when_the_clock_goes_back_again() {
        let mut claims = Claims::default();
        claims.make(1, 0, 1_000);
        claims.confirm(2, 500);
        claims.note_answer(7, 2, &reading(1_530, 1_530));
        claims.confirm(2, 0);
        assert_eq!((claims.outcome(1), claims.is_waiting()), (Outcome::Unknown, false));
    }
}
