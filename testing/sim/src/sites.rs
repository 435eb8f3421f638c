//! Where the nodes are, and how far apart.

use braidstream_cluster::NodeInfo;
use braidstream_replication::{Millis, NodeId};

const RACKS: [&str; 3] = ["a", "b", "c"];

#[derive(Clone, Copy, Debug)]
pub enum Sites {
    /// No node names a rack.
    One,
    /// Node `n` is in rack `n % 3`. These are the round trips from a to b, a to c, and b to c.
    Three([Millis; 3]),
}

impl Sites {
    pub fn node_info(self, id: NodeId) -> NodeInfo {
        let rack = matches!(self, Self::Three(_)).then(|| RACKS[id as usize % 3].into());
        NodeInfo { id, client_address: format!("node:{id}"), rack, ..NodeInfo::default() }
    }

    pub fn one_way(self, from: NodeId, to: NodeId) -> Millis {
        let (from, to) = (from as usize % 3, to as usize % 3);
        match self {
            Self::Three(trips) if from != to => {
                (trips[from + to - 1] + Millis::from(from < to)) / 2
            }
            _ => 0,
        }
    }

    pub fn longest_round_trip(self) -> Millis {
        match self {
            Self::One => 0,
            Self::Three([ab, ac, bc]) => ab.max(ac).max(bc),
        }
    }
}
