//! Tells a peer whose steady clock is off where most members' are, and takes such word from peers.
//!
//! The peer may hear too few to find that out, or hear them too late. One that stayed ahead would be
//! a majority with the next such clock. One that stayed behind would take the others back with it
//! when they reboot.

use braidstream_replication::NodeId;
use braidstream_replication::wire::{TimeBound, TimeMessage, TimeQuestion};

use super::Timekeeper;
use crate::time::readings::MAX_TIME;
use crate::time::referee::Referee;
use crate::time::{Round, TOLERANCE, Time};

#[derive(Default)]
pub(super) struct Relay {
    peers_ahead: Referee,
    peers_behind: Referee,
    /// What peers have found of this steady clock's offset. It has yet to move.
    pub least_offset: Option<Time>,
    pub greatest_offset: Option<Time>,
    /// The last round that was asked before this steady clock went back.
    pub round_before_step_back: Round,
}

impl Timekeeper {
    pub(super) fn judge_asker(&mut self, peer: NodeId, question: TimeQuestion) {
        let Some(reading) = self.readings.latest.get(&peer) else { return };
        let (round, expires_at) = (self.round + 1, self.clocks.monotonic + self.answer_timeout);
        let own = self.estimate.own_offset;
        if reading.is_behind(own) {
            // It can end no hold early, so the next routine round is soon enough.
            self.relay.peers_behind.open(peer, question, round, expires_at);
        } else if reading.least_offset() > own + TOLERANCE as Time
            && self.relay.peers_ahead.open(peer, question, round, expires_at)
        {
            self.ask_all();
        }
    }

    pub(super) fn relay_bounds(&mut self, mut tell: impl FnMut(NodeId, TimeMessage)) {
        let (now, estimate, heard) = (self.clocks.monotonic, &self.estimate, &self.readings.latest);
        let limit = now + estimate.own_offset + TOLERANCE as Time;
        self.relay.peers_ahead.decide(
            &estimate.bounds,
            now,
            |_, bounds| Some(bounds.upper).filter(|&it| it <= limit),
            |peer, bound| tell(peer, TimeMessage::Bound(bound)),
        );
        // A case that outlived its cause would let old answers decide the next dispute.
        let is_cleared =
            |peer| heard.get(&peer).is_none_or(|it| !it.is_behind(estimate.own_offset));
        self.relay.peers_behind.dismiss(is_cleared);
        self.relay.peers_behind.decide(
            &estimate.bounds,
            now,
            |peer, bounds| {
                let is_behind = heard.get(&peer)?.is_behind(bounds.passed - now);
                // While a new lag is on its way to some member, that one may still go back.
                (is_behind && heard.values().all(|it| it.lag == estimate.lag))
                    .then_some(bounds.passed)
            },
            |peer, bound| tell(peer, TimeMessage::Passed(bound)),
        );
    }

    pub(super) fn take_upper(&mut self, peer: NodeId, TimeBound { question, time }: TimeBound) {
        if self.is_current(peer, question) {
            self.relay.greatest_offset =
                Some(time.min(MAX_TIME) as Time - question.asked_at as Time);
        }
    }

    pub(super) fn take_passed(&mut self, peer: NodeId, TimeBound { question, time }: TimeBound) {
        if self.is_current(peer, question) && question.round > self.last_outdated_round() {
            let offset = time.min(MAX_TIME) as Time - self.clocks.monotonic;
            self.relay.least_offset = self.relay.least_offset.max(Some(offset));
        }
    }

    /// A bound may be meant for an earlier process, whose machine had another uptime.
    fn is_current(&self, peer: NodeId, question: TimeQuestion) -> bool {
        let now = self.clocks.monotonic;
        self.peers.contains(&peer)
            && question.round <= self.round
            && (now - self.answer_timeout..=now).contains(&(question.asked_at as Time))
    }
}
