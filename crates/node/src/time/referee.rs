//! Keeps the questions of peers whose clocks are off, until most members have answered a later one.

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

    pub fn dismiss(&mut self, is_cleared: impl Fn(NodeId) -> bool) {
        self.cases.retain(|&peer, _| !is_cleared(peer));
    }

    /// Ends the cases for which `verdict` finds a time to tell.
    pub fn decide(
        &mut self,
        bounds: &[Bounds],
        now: Time,
        verdict: impl Fn(NodeId, &Bounds) -> Option<Time>,
        mut tell: impl FnMut(NodeId, TimeBound),
    ) {
        self.cases.retain(|&peer, &mut Case { question, round, expires_at }| {
            let found = bounds.iter().find(|it| it.round >= round).and_then(|it| verdict(peer, it));
            if let Some(time) = found {
                tell(peer, TimeBound { question, time: time.max(0) as u64 });
            }
            found.is_none() && now < expires_at
        });
    }
}
