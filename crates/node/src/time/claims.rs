//! The starts of holds that the members have yet to confirm (rule T2).

use std::collections::BTreeMap;

use arrayvec::ArrayVec;
use braidstream_replication::{NodeId, Outcome};

use super::{START_TOLERANCE, Time};

/// A start is confirmed by most members, but by no more than this many, so that a write costs the
/// same in a cluster of any size. Up to 8 members, one of any four has a right clock.
pub(super) const MAX_WITNESSES: usize = 4;

/// Holds were started by this offset, before the round of questions that names the claim.
struct Claim {
    offset: Time,
    made_at: Time,
    /// Peers that have since shown a clock no later than that.
    witnesses: ArrayVec<NodeId, MAX_WITNESSES>,
}

#[derive(Default)]
pub(super) struct Claims {
    open: BTreeMap<u64, Claim>,
    /// Nothing is known any more of the rounds up to this.
    forgotten: u64,
}

impl Claims {
    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    pub fn make(&mut self, round: u64, offset: Time, now: Time) {
        let claim = Claim { offset, made_at: now, witnesses: ArrayVec::new() };
        let claim = self.open.entry(round).or_insert(claim);
        claim.offset = claim.offset.min(offset);
    }

    /// `peer` has answered `round` with a clock whose offset is at most this.
    pub fn note_answer(&mut self, peer: NodeId, round: u64, greatest_offset: Time) {
        for (_, claim) in self.open.range_mut(..=round) {
            if greatest_offset <= claim.offset + START_TOLERANCE && !claim.witnesses.contains(&peer)
            {
                claim.witnesses.try_push(peer).ok();
            }
        }
    }

    /// Closes the claims that have enough witnesses. This node is one, unless it has caught up.
    pub fn confirm(&mut self, witnesses: usize, own_offset: Time) {
        self.open.retain(|_, claim| {
            claim.witnesses.len() + usize::from(!claim.is_refuted(own_offset)) < witnesses
        });
    }

    pub fn forget_before(&mut self, time: Time) {
        while let Some(oldest) = self.open.first_entry().filter(|it| it.get().made_at < time) {
            self.forgotten = oldest.remove_entry().0;
        }
    }

    pub fn outcome(&self, round: u64, own_offset: Time) -> Outcome {
        match self.open.get(&round) {
            Some(claim) if claim.is_refuted(own_offset) => Outcome::Unknown,
            Some(_) => Outcome::Pending,
            None if round <= self.forgotten => Outcome::Unknown,
            None => Outcome::Committed,
        }
    }
}

impl Claim {
    /// This node's clock moves forward only as far as most members support.
    fn is_refuted(&self, own_offset: Time) -> bool {
        own_offset > self.offset + START_TOLERANCE
    }
}
