//! The starts of holds that the members have yet to confirm (rule T2).

use std::collections::BTreeMap;

use braidstream_replication::{Condition, NodeId, Outcome};
use smallvec::SmallVec;

use super::{START_TOLERANCE, Time};

/// A start that some holds count from.
struct Claim {
    start: Time,
    /// The first round of questions that was asked after they were evaluated.
    round: u64,
    made_at: Time,
    /// The peers whose answers to that round, or a later one, show that the start was not too early.
    witnesses: SmallVec<[NodeId; 4]>,
    is_refuted: bool,
}

#[derive(Default)]
pub(super) struct Claims {
    open: BTreeMap<Condition, Claim>,
    last: Condition,
    /// Nothing is known any more of the claims up to this.
    forgotten: Condition,
    /// When a claim was last refuted.
    pub refuted_at: Option<Time>,
    /// The claims whose outcome is no longer pending, until the node has acted on that.
    pub decided: Vec<Condition>,
}

impl Claims {
    /// The round must not have been asked yet. Each start has its own claim, so that one slow job
    /// gets no other partition aborted.
    pub fn make(&mut self, round: u64, start: Time, made_at: Time) -> Condition {
        let is_same = |claim: &Claim| (claim.round, claim.start) == (round, start);
        if !self.open.get(&self.last).is_some_and(is_same) {
            self.last += 1;
            let (witnesses, is_refuted) = Default::default();
            self.open.insert(self.last, Claim { start, round, made_at, witnesses, is_refuted });
        }
        self.last
    }

    /// It compares times, not clocks' offsets: by those, a leap could hide a freeze.
    pub fn note_answer(&mut self, peer: NodeId, round: u64, time: Time) {
        for claim in self.open.values_mut().take_while(|claim| claim.round <= round) {
            if time <= claim.start + START_TOLERANCE && !claim.witnesses.contains(&peer) {
                claim.witnesses.push(peer);
            }
        }
    }

    /// Confirms the claims that have a `majority` of witnesses, of which this node is one. Refutes
    /// those that most members have `answered`, once cluster time is too late for a further witness.
    pub fn decide(&mut self, majority: usize, answered: u64, monotonic: Time, offset: Time) {
        self.open.retain(|&id, claim| {
            if claim.is_refuted {
                return true;
            }
            if claim.witnesses.len() + 1 >= majority {
                self.decided.push(id);
                return false;
            }
            if claim.round <= answered && monotonic + offset > claim.start + START_TOLERANCE {
                (claim.is_refuted, self.refuted_at) = (true, Some(monotonic));
                self.decided.push(id);
            }
            true
        });
    }

    pub fn forget_before(&mut self, time: Time) {
        while let Some(oldest) = self.open.first_entry().filter(|it| it.get().made_at < time) {
            self.forgotten = oldest.remove_entry().0;
            self.decided.push(self.forgotten);
        }
    }

    pub fn outcome(&self, id: Condition) -> Outcome {
        match self.open.get(&id) {
            Some(claim) if claim.is_refuted => Outcome::Unknown,
            Some(_) => Outcome::Pending,
            None if id <= self.forgotten => Outcome::Unknown,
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
        let id = claims.make(2, 1_000, 0);
        for (round, outcome) in [(1, Outcome::Pending), (2, Outcome::Committed)] {
            claims.note_answer(7, round, 1_000);
            claims.decide(2, round, 0, 1_000);
            assert_eq!(claims.outcome(id), outcome);
        }
    }

    #[test]
    fn one_fast_clock_refutes_no_start_that_another_may_yet_confirm() {
        let mut claims = Claims::default();
        let id = claims.make(1, 1_000, 0);
        for (peer, time, outcome) in [(7, 9_000, Outcome::Pending), (8, 1_010, Outcome::Committed)]
        {
            claims.note_answer(peer, 1, time);
            claims.decide(2, 1, 0, 1_020);
            assert_eq!(claims.outcome(id), outcome);
        }
    }

    #[test]
    fn a_start_that_was_asked_about_too_late_stays_refuted() {
        let mut claims = Claims::default();
        let id = claims.make(1, 1_000, 0);
        claims.note_answer(7, 1, 1_500);
        claims.decide(2, 1, 0, 1_500);
        claims.note_answer(8, 2, 1_000);
        claims.decide(2, 2, 0, 1_000);
        assert_eq!((claims.outcome(id), claims.decided), (Outcome::Unknown, vec![id]));
    }

    #[test]
    fn a_slow_jobs_start_is_refuted_alone() {
        let mut claims = Claims::default();
        let ids = [claims.make(1, 900, 0), claims.make(1, 1_000, 0)];
        claims.note_answer(7, 1, 1_001);
        claims.decide(2, 1, 0, 1_002);
        assert_eq!(ids.map(|id| claims.outcome(id)), [Outcome::Unknown, Outcome::Committed]);
    }
}
