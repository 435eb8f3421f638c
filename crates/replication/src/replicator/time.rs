//! Carries the nodes' questions and answers about their clocks. The host makes sense of them.

use super::Replicator;
use crate::wire::{LinkMessage, TimeAnswer, TimeMessage, TimeQuestion};
use crate::{FIRST_OBSERVER_ID, Millis, NodeId, State};

impl<S: State> Replicator<S> {
    /// Asks all linked nodes. A question that has yet to leave is replaced.
    pub fn ask_time(&mut self, question: TimeQuestion) {
        for link in self.links.values_mut() {
            if link.peer_node().is_some_and(|peer| peer < FIRST_OBSERVER_ID) {
                link.ask_time(question, self.now);
            }
        }
    }

    /// Asks one peer for its clocks.
    pub fn ask_time_of(&mut self, peer: NodeId, question: TimeQuestion) {
        if let Some(link) = self.peers.get(&peer).and_then(|peer| peer.link) {
            let now = self.now;
            self.link(link).ask_time(question, now);
        }
    }

    /// Each linked peer, how long it has owed an answer, and whether a frame is leaving for it.
    pub fn time_sources(&self) -> impl Iterator<Item = (NodeId, Millis, bool)> {
        self.links.iter().filter_map(|(&id, link)| {
            let owes = link.time_answered < link.time_asked;
            let owed_for = if owes { self.now - link.time_owed_since } else { 0 };
            Some((link.peer_node()?, owed_for, self.wants_transmit(id)))
        })
    }

    /// An answer that has yet to leave is replaced too.
    pub fn answer_time(&mut self, peer: NodeId, answer: TimeAnswer) {
        if let Some(link) = self.peers.get(&peer).and_then(|peer| peer.link) {
            self.link(link).time_answer = Some(answer);
        }
    }

    /// Tells a peer whose clock is off where most members' are.
    pub fn bound_time(&mut self, peer: NodeId, bound: TimeMessage) {
        if let Some(link) = self.peers.get(&peer).and_then(|peer| peer.link) {
            LinkMessage::Time(bound).put(&mut self.link(link).control);
        }
    }

    /// The last message of a kind that came on some link. A host that keeps no time may ignore them.
    pub fn poll_time_message(&mut self) -> Option<(NodeId, TimeMessage)> {
        let required = self.required_map_version;
        self.links.values_mut().find_map(|link| {
            (link.is_observer() || link.peer_map_version.unwrap_or(0) >= required).then_some(())?;
            let message = link.heard_times.iter_mut().find_map(Option::take)?;
            Some((link.peer_node()?, message))
        })
    }
}
