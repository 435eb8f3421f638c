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
    splits: Vec<Split>,
}

impl Side {
    pub fn of(map: &Map) -> Self {
        let members = map.members().map(|it| it.info.id).filter(|&id| !map.was_given_up(id));
        Self { members: members.collect(), splits: map.splits().to_vec() }
    }

    /// Its first takeover that `other` does not share. Nothing later changes that, so all the nodes
    /// of both sides agree on it.
    fn parting_from(&self, other: &Self) -> Option<&Split> {
        self.splits.iter().find(|split| !other.splits.contains(split))
    }

    /// Whether this side must stop for `other`, which it gave up in `split`. If not, `other` must.
    fn yields_to(&self, other: &Self, split: &Split) -> bool {
        // A side that has one of them as a member may call that one, and then stops in any case.
        let has_dropped_them = other.members.is_disjoint(&split.survivors);
        // One that only removed them never lost its Raft group, and does not take their word.
        let gave_them_up =
            |theirs: &&Split| split.survivors.iter().any(|id| theirs.given_up.contains_key(id));
        let is_outranked = (other.parting_from(self).filter(gave_them_up))
            .is_none_or(|theirs| Some(rank(theirs)) > self.parting_from(other).map(rank));
        has_dropped_them && is_outranked
    }
}

fn rank(split: &Split) -> (usize, Reverse<&BTreeSet<NodeId>>) {
    (split.survivors.len(), Reverse(&split.survivors))
}

/// Whether a survivor of `split` answers at its old address, and does not vouch for it. Then it may
/// be a copy of that node's disk that took over.
async fn may_be_a_copys(split: &Split, node: &Node, map: &Map) -> bool {
    let members = split.survivors.iter().filter(|&&id| !map.was_given_up(id));
    let originals = members.filter_map(|&id| map.member(id)).map(|member| &member.info);
    let found = join_all(originals.map(|it| node.admission.look_at(it.id, &it.control_address)));
    found.await.into_iter().flatten().any(|it| it.side.is_none_or(|it| !it.splits.contains(split)))
}

/// Stops this node if `caller` has given it up, and is of the side that goes on.
pub async fn heed(node: &Node, caller: &Introduction) {
    let Some(other) = &caller.side else { return };
    let Some(split) = other.splits.iter().find(|it| it.given_up.contains_key(&node.id)) else {
        return;
    };
    let heard = node.feed.latest().map;
    let map = if heard.is_bootstrapped() { &heard } else { &node.admission.map_at_start };
    let is_believed = node.admission.check_deployment(caller).is_ok()
        && (map.was_given_up(caller.node) || !map.was_removed(caller.node));
    if is_believed
        && !other.yields_to(&Side::of(map), split)
        && !may_be_a_copys(split, node, map).await
    {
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
                let found = node.admission.look_at(id, address).await;
                let Some(other) = found.and_then(|it| it.side) else { return };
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
