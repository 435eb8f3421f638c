//! The starts of holds that the members have yet to confirm (rule T2).

use std::collections::BTreeMap;

use braidstream_replication::{NodeId, Outcome};
use smallvec::SmallVec;

use super::{START_TOLERANCE, Time};

/// Holds were started, before the round of questions that names the claim.
#[derive(Default)]
struct Claim {
    /// The earliest of their starts.
    start: Time,
    made_at: Time,
    /// Peers that have since shown a time no later than that.
    witnesses: SmallVec<[NodeId; 4]>,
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
    /// The round must not have been asked yet.
    pub fn make(&mut self, round: u64, start: Time, now: Time) {
        let new = || Claim { start, made_at: now, ..Claim::default() };
        let claim = self.open.entry(round).or_insert_with(new);
        claim.start = claim.start.min(start);
    }

    /// No clock of this node's plays a part. A leap after a freeze looks just like time spent waiting.
    pub fn note_answer(&mut self, peer: NodeId, round: u64, time: Time) {
        for (_, claim) in self.open.range_mut(..=round).filter(|(_, it)| !it.is_refuted) {
            if time <= claim.start + START_TOLERANCE && !claim.witnesses.contains(&peer) {
                claim.witnesses.push(peer);
            }
        }
    }

    /// Confirms the claims that have a `majority` of witnesses, of which this node is one. Of those
    /// up to the round that most members have `answered`, it refutes the ones that `now` is too late for.
    pub fn decide(&mut self, majority: usize, answered: u64, now: Time) {
        self.open.retain(|&round, claim| {
            if claim.is_refuted {
                return true;
            }
            let is_confirmed = claim.witnesses.len() + 1 >= majority;
            claim.is_refuted = round <= answered && now > claim.start + START_TOLERANCE;
            self.decided.extend((is_confirmed || claim.is_refuted).then_some(round));
            !is_confirmed
        });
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

    /// The machine may have been frozen in between.
    #[test]
    fn an_answer_to_an_earlier_question_confirms_no_start() {
        let mut claims = Claims::default();
        claims.make(2, 1_000, 0);
        for (round, outcome) in [(1, Outcome::Pending), (2, Outcome::Committed)] {
            claims.note_answer(7, round, 1_000);
            claims.decide(2, round, 1_000);
            assert_eq!(claims.outcome(2), outcome);
        }
    }

    #[test]
    fn one_fast_clock_refutes_no_start_that_another_may_yet_confirm() {
        let mut claims = Claims::default();
        claims.make(1, 1_000, 0);
        for (peer, time, outcome) in [(7, 9_000, Outcome::Pending), (8, 1_010, Outcome::Committed)]
        {
            claims.note_answer(peer, 1, time);
            claims.decide(2, 1, 1_020);
            assert_eq!(claims.outcome(1), outcome);
        }
    }

    #[test]
    fn a_start_that_was_asked_about_too_late_stays_refuted() {
        let mut claims = Claims::default();
        claims.make(1, 1_000, 0);
        claims.note_answer(7, 1, 1_500);
        claims.decide(2, 1, 1_500);
        claims.note_answer(8, 2, 1_000);
        claims.decide(2, 2, 1_000);
        assert_eq!((claims.outcome(1), claims.decided), (Outcome::Unknown, vec![1]));
    }
}
