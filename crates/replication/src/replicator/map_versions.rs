//! Nodes tell each other how new their maps are, so that one which gets no maps finds that out.

use super::Replicator;
use crate::wire::LinkMessage;
use crate::{NodeId, State};

impl<S: State> Replicator<S> {
    /// A peer's messages about the time wait until it has announced this version, or a later one.
    pub fn require_map_version(&mut self, version: u64) {
        self.required_map_version = version;
    }

    /// Tells each new link's peer the version, and again once it needs a later one: the one that is
    /// required, or the one that `least_for` gives.
    pub fn announce_map_version(&mut self, version: u64, least_for: impl Fn(NodeId) -> u64) {
        for link in self.links.values_mut().filter(|link| !link.is_observer()) {
            let Some(peer) = link.peer_node() else { continue };
            let needed = least_for(peer).max(self.required_map_version);
            if link.announced_map_version.is_none_or(|told| told < needed) {
                link.announced_map_version = Some(version);
                LinkMessage::MapVersion(version).put(&mut link.control);
            }
        }
    }

    /// What `peer` has announced on its link. That comes before any later message about the time.
    pub fn peer_map_version(&self, peer: NodeId) -> Option<u64> {
        self.links.get(&self.peers.get(&peer)?.link?)?.peer_map_version
    }

    /// Each peer with a link, and the version that it has announced there, if any yet.
    pub fn peer_map_versions(&self) -> impl Iterator<Item = (NodeId, Option<u64>)> {
        let links = self.links.values().filter(|link| !link.is_observer());
        links.filter_map(|link| Some((link.peer_node()?, link.peer_map_version)))
    }
}
