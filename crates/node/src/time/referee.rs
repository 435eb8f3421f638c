//! Tells a peer whose clock is ahead where most members' are.
//!
//! It may hear too few to find that out. A process that has started with a wrong wall clock would
//! then keep that time, and with the next such process it would be a majority.

use std::collections::BTreeMap;

use braidstream_replication::NodeId;
use braidstream_replication::wire::{TimeBound, TimeQuestion};

use super::{Bounds, Round, Time};

#[derive(Default)]
pub(super) struct Referee {
    cases: BTreeMap<NodeId, Case>,
}

struct Case {
    question: TimeQuestion,
    /// The first of this node's rounds that was asked after that came.
    round: Round,
    expires_at: Time,
}

impl Referee {
    /// Returns whether the case is new. An open one stays, or a busy peer's would never end.
    pub fn open(
        &mut self,
        peer: NodeId,
        question: TimeQuestion,
        round: Round,
        expires_at: Time,
    ) -> bool {
        let is_new = !self.cases.contains_key(&peer);
        self.cases.entry(peer).or_insert(Case { question, round, expires_at });
        is_new
    }

    /// Ends the cases for which most members have answered with times that are not past `limit`.
    pub fn decide(
        &mut self,
        bounds: &[Bounds],
        limit: Time,
        now: Time,
        mut tell: impl FnMut(NodeId, TimeBound),
    ) {
        self.cases.retain(|&peer, &mut Case { question, round, expires_at }| {
            let found = bounds.iter().find(|it| it.round >= round).filter(|it| it.upper <= limit);
            if let Some(bounds) = found {
                tell(peer, TimeBound { question, upper: bounds.upper.max(0) as u64 });
            }
            found.is_none() && now < expires_at
        });
    }
}
