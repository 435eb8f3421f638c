//! Finds the nodes that answer but sync nothing, and so help no commit (rule H3).

use std::collections::BTreeMap;

use braidstream_replication::{Millis, NodeId};

/// What this node has given to a node's log, its own included, and how much of that is synced.
#[derive(Clone, Copy)]
pub(crate) struct Progress {
    pub node: NodeId,
    pub given: u64,
    pub synced: u64,
}

#[derive(Default)]
pub(crate) struct Stalls {
    /// For each node that owes a sync, where it stands and since when.
    owing: BTreeMap<NodeId, (u64, Millis)>,
}

impl Stalls {
    /// Returns the nodes that have synced nothing for `limit`. A stall that most of them share is an
    /// overload, and worth waiting for (rule H4).
    pub fn review(&mut self, nodes: &[Progress], limit: Millis, now: Millis) -> Vec<NodeId> {
        let owing = nodes.iter().filter(|it| it.synced < it.given).map(|it| {
            let unchanged = self.owing.get(&it.node).filter(|(synced, _)| *synced == it.synced);
            (it.node, unchanged.copied().unwrap_or((it.synced, now)))
        });
        self.owing = owing.collect();
        let stalled_for = |time: Millis| {
            let stalled = self.owing.iter().filter(move |(_, (_, since))| now >= since + time);
            stalled.map(|(&node, _)| node)
        };
        let is_shared = 2 * stalled_for(limit / 2).count() > nodes.len();
        stalled_for(limit).filter(|_| !is_shared).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NONE: [NodeId; 0] = [];

    fn review(stalls: &mut Stalls, synced: [u64; 4], now: Millis) -> Vec<NodeId> {
        let nodes = (0..).zip(synced).map(|(node, synced)| Progress { node, given: 9, synced });
        stalls.review(&Vec::from_iter(nodes), 100, now)
    }

    #[test]
    fn a_node_is_stalled_only_while_it_makes_no_progress() {
        let stalls = &mut Stalls::default();
        assert_eq!(review(stalls, [9, 9, 1, 1], 0), NONE);
        assert_eq!(review(stalls, [9, 9, 2, 1], 99), NONE);
        assert_eq!(review(stalls, [9, 9, 3, 1], 100), [3]);
        assert_eq!(review(stalls, [9, 9, 4, 2], 101), NONE);
    }

    #[test]
    fn a_stall_that_most_nodes_share_is_waited_for() {
        let stalls = &mut Stalls::default();
        assert_eq!(review(stalls, [9, 9, 9, 1], 0), NONE);
        assert_eq!(review(stalls, [9, 1, 1, 1], 40), NONE);
        assert_eq!(review(stalls, [9, 1, 1, 1], 100), NONE);
        assert_eq!(review(stalls, [9, 9, 9, 1], 110), [3]);
    }
}
