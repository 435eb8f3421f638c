//! Carries the nodes' questions and answers about their clocks. The host makes sense of them.

use super::Replicator;
use crate::link::Link;
use crate::wire::{LinkMessage, TimeAnswer, TimeMessage, TimeQuestion};
use crate::{FIRST_OBSERVER_ID, LinkId, Millis, NodeId, State};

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
        if let Some(link) = self.link_to(peer) {
            let now = self.now;
            self.link(link).ask_time(question, now);
        }
    }

    /// Each linked peer, how long it has owed an answer, and whether a frame is leaving for it.
    pub fn time_sources(&self) -> impl Iterator<Item = (NodeId, Millis, bool)> {
        self.links.iter().filter_map(|(&id, link)| {
            Some((link.peer_node()?, link.time_owed_for(self.now), self.wants_transmit(id)))
        })
    }

    /// A question is answered only on the link that it came on. Another may be to a new process,
    /// which counts its rounds anew.
    pub fn link_to(&self, peer: NodeId) -> Option<LinkId> {
        self.peers.get(&peer)?.link
    }

    /// The shortest round trip to a linked peer, and how long it has owed an answer.
    pub fn time_delays(&self, peer: NodeId) -> Option<(Millis, Millis)> {
        let link = self.links.get(&self.link_to(peer)?)?;
        Some((link.pacer.distance()?, link.time_owed_for(self.now)))
    }

    /// An answer that has yet to leave is replaced too.
    pub fn answer_time(&mut self, peer: NodeId, answer: TimeAnswer) {
        if let Some(link) = self.link_to(peer) {
            self.link(link).time_answer = Some(answer);
        }
    }

    /// Sends any other message about the time, unless the peer lacks the map that is required. That
    /// may have changed since it asked (rule T4).
    pub fn send_time_message(&mut self, peer: NodeId, message: TimeMessage) {
        let required = self.required_map_version;
        if let Some(link) = self.link_to(peer)
            && self.link(link).peer_map_version.unwrap_or(0) >= required
        {
            LinkMessage::Time(message).put(&mut self.link(link).control);
        }
    }

    /// The last message of a kind that came on some link. A host that keeps no time may ignore them.
    pub fn poll_time_message(&mut self) -> Option<(NodeId, TimeMessage)> {
        let required = self.required_map_version;
        let take = |(&id, link): (&LinkId, &mut Link)| {
            link.has_heard_times.then_some(())?;
            (link.is_observer() || link.peer_map_version.unwrap_or(0) >= required).then_some(())?;
            let message = link.heard_times.iter_mut().find_map(Option::take).or_else(|| {
                let mut collected = std::iter::from_fn(|| link.collected_times.pop_front());
                collected.find(|it| it.map_version >= required).map(TimeMessage::Collected)
            });
            link.has_heard_times = message.is_some();
            Some((id, link.peer_node()?, message?))
        };
        // A search from the start for each message would cost the square of the cluster.
        let from = std::mem::replace(&mut self.last_time_link, LinkId(0));
        let (id, peer, message) = (self.links.range_mut(from..).find_map(take))
            .or_else(|| self.links.range_mut(..from).find_map(take))?;
        self.last_time_link = id;
        Some((peer, message))
    }
}
