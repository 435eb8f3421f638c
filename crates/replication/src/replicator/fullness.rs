//! Nodes tell each other when their memory is full (rule D2).

use super::Replicator;
use crate::wire::LinkMessage;
use crate::{FIRST_OBSERVER_ID, NodeId, PartitionId, State};

/// What a node asks of the actives of the partitions that it holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fullness {
    /// Nothing.
    #[default]
    HasRoom = 0,
    /// Hold writes for a moment, and delete what has expired.
    MakingRoom = 1,
    /// Refuse what would take memory.
    Full = 2,
    /// Hold the writes that cannot commit without this node, until its checkpoint has freed memory.
    Checkpointing = 3,
}

impl<S: State> Replicator<S> {
    /// Tells the peers that do not know it yet. Call it in every turn, since links come and go.
    pub fn set_fullness(&mut self, fullness: Fullness) {
        self.fullness = fullness;
        for link in self.links.values_mut().filter(|link| link.announced_fullness != fullness) {
            if link.peer_node().is_some_and(|peer| peer < FIRST_OBSERVER_ID) {
                link.announced_fullness = fullness;
                LinkMessage::Memory(fullness).put(&mut link.control);
            }
        }
    }

    /// Whether this active could commit with only the copies that are in step, and `is_well`.
    pub fn commits_with(&self, partition: PartitionId, is_well: impl Fn(NodeId) -> bool) -> bool {
        let copy = self.copy(partition);
        let follows = |node| copy.active()?.stream_to(node).filter(|it| it.is_in_step);
        let counts =
            |node| node == self.identity.node || (follows(node).is_some() && is_well(node));
        copy.active().is_some() && copy.assignment.majority_value(|node| counts(node).into()) > 0
    }

    /// The nodes that have no room. What a node has said ends with its link.
    pub fn full_peers(&self) -> impl Iterator<Item = (NodeId, Fullness)> {
        let links = self.links.values().filter(|link| link.peer_fullness != Fullness::HasRoom);
        let peers = links.filter_map(|link| Some((link.peer_node()?, link.peer_fullness)));
        peers.filter(|(peer, _)| *peer < FIRST_OBSERVER_ID)
    }
}
