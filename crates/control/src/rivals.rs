//! Rule N3: of two sides that go on without each other, one stops when they meet.
//!
//! A given-up node that calls a survivor is told to stop. But it may never call one: its side may have
//! dropped the survivors, or they may have moved or left. So each node keeps looking at the addresses
//! that its side gave up. Both ends of such a look judge alike, and the one that loses stops.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use braidstream_cluster::{Map, Split};
use braidstream_replication::NodeId;
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::handshake::Introduction;
use crate::node::Node;

const LOOK_INTERVAL: Duration = Duration::from_secs(1);

/// A Raft group and its members, as one of them describes it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Side {
    members: BTreeSet<NodeId>,
    /// Those that it removed, and did not give up.
    removed: BTreeSet<NodeId>,
    splits: Vec<Split>,
}

impl Side {
    pub fn of(map: &Map) -> Self {
        let members = map.members().map(|it| it.info.id).filter(|&id| !map.was_given_up(id));
        let removed = map.removed().iter().copied().filter(|&id| !map.was_given_up(id)).collect();
        Self { members: members.collect(), removed, splits: map.splits().to_vec() }
    }

    /// By the takeover with which it parted from `other`, if it did so by one. Nothing later
    /// changes that, so all the nodes of both sides agree on it.
    fn rank_beside(&self, other: &Self) -> Option<(usize, Reverse<&BTreeSet<NodeId>>)> {
        let parting = self.splits.iter().find(|split| !other.splits.contains(split))?;
        Some((parting.survivors.len(), Reverse(&parting.survivors)))
    }

    /// Whether this side must stop for `other`, which it gave up in `split`. If not, `other` must.
    fn yields_to(&self, other: &Self, split: &Split) -> bool {
        // A side that has one of them as a member may call that one, and then stops in any case.
        let has_dropped_them = other.members.is_disjoint(&split.survivors);
        // One that only removed them never lost its Raft group, and does not take their word.
        // A takeover that it has had since has nothing to do with them.
        let is_outranked = split.survivors.is_subset(&other.removed)
            || other.rank_beside(self).is_none_or(|rank| Some(rank) > self.rank_beside(other));
        has_dropped_them && is_outranked
    }
}

/// Stops this node if `caller` has given it up, and is of the side that goes on.
pub fn heed(node: &Node, caller: &Introduction) {
    let Some(other) = &caller.side else { return };
    let Some(split) = other.splits.iter().find(|it| it.given_up.contains_key(&node.id)) else {
        return;
    };
    let heard = node.feed.latest().map;
    let map = if heard.is_bootstrapped() { &heard } else { &node.admission.map_at_start };
    let is_believed = node.admission.check_deployment(caller).is_ok()
        && (map.was_given_up(caller.node) || !map.was_removed(caller.node));
    if is_believed && !other.yields_to(&Side::of(map), split) {
        tracing::error!(?other, "a cluster that gave this node up has found it");
        node.admission.given_up.cancel();
    }
}

pub async fn watch(node: Arc<Node>) {
    loop {
        let map = node.feed.latest().map;
        let (node, own) = (&node, &Side::of(&map));
        let looks = map.splits().iter().flat_map(|split| {
            split.given_up.iter().map(move |(&id, address)| async move {
                let Some(other) = node.admission.side_at(id, address).await else { return };
                if own.yields_to(&other, split) {
                    tracing::error!(?own, ?other, "the nodes that were given up went on too");
                    node.admission.given_up.cancel();
                }
            })
        });
        join_all(looks).await;
        sleep(LOOK_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn side(survivors: &[NodeId], given_up: &[NodeId], removed: &[NodeId]) -> Side {
        let members = BTreeSet::from_iter(survivors.iter().copied());
        let given_up = given_up.iter().map(|&id| (id, String::new())).collect();
        let splits = vec![Split { survivors: members.clone(), given_up }];
        Side { members, removed: removed.iter().copied().collect(), splits }
    }

    #[test]
    fn a_side_yields_to_one_that_removed_it_but_not_to_one_that_never_knew_it() {
        let real = side(&[3, 4], &[0, 1, 2], &[]);
        assert!(!real.yields_to(&side(&[0], &[1, 2], &[]), &real.splits[0]));
        assert!(real.yields_to(&side(&[0], &[1, 2], &[3, 4]), &real.splits[0]));
    }
}
