//! How far apart the racks are, so that a far node is neither called slow nor given up on too soon.

use std::collections::BTreeMap;

use braidstream_replication::{Millis, NodeId};

use super::view::View;

/// For each pair of racks, the shortest round trip of any link between them. One node's bad network
/// thus does not pass for distance, unless it is alone in its rack and was bad when its links began.
#[derive(Default)]
pub(super) struct Distances {
    /// A rack goes by the lowest id among its nodes.
    rack_of: BTreeMap<NodeId, NodeId>,
    round_trips: BTreeMap<(NodeId, NodeId), Millis>,
}

impl Distances {
    pub fn measure(view: &View) -> Self {
        let (mut distances, mut racks) = (Self::default(), BTreeMap::new());
        for info in view.map.members().map(|member| &member.info) {
            distances.rack_of.insert(info.id, *racks.entry(&info.rack).or_insert(info.id));
        }
        for (node, vitals) in view.nodes.keys().filter_map(|&it| Some((it, view.vitals(it)?))) {
            for &(peer, measured) in &vitals.delays.distances_ms {
                let Some(racks) = distances.racks_of(node, peer) else { continue };
                let shortest = distances.round_trips.entry(racks).or_insert(measured);
                *shortest = measured.min(*shortest);
            }
        }
        distances
    }

    /// The round trip that two nodes cannot beat. It is 0 within a rack.
    pub fn between(&self, a: NodeId, b: NodeId) -> Millis {
        self.racks_of(a, b).and_then(|racks| self.round_trips.get(&racks).copied()).unwrap_or(0)
    }

    pub fn longest(&self) -> Millis {
        self.round_trips.values().copied().max().unwrap_or(0)
    }

    pub fn longest_from(&self, node: NodeId) -> Millis {
        let is_own = |rack| self.rack_of.get(&node) == Some(rack);
        let own = self.round_trips.iter().filter(|((a, b), _)| is_own(a) || is_own(b));
        own.map(|(_, &round_trip)| round_trip).max().unwrap_or(0)
    }

    fn racks_of(&self, a: NodeId, b: NodeId) -> Option<(NodeId, NodeId)> {
        let (&a, &b) = self.rack_of.get(&a).zip(self.rack_of.get(&b))?;
        (a != b).then_some((a.min(b), a.max(b)))
    }
}
