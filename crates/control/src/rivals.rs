//! Rule N3: of two sides that go on without each other, one stops when they meet.
//!
//! A given-up node that calls a survivor is told to stop. But a side that has itself given up or
//! removed the survivors never calls them. So each node keeps looking at the addresses that its
//! side gave up, and stops if it finds the greater side at work there.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use braidstream_cluster::{Map, Split};
use braidstream_replication::NodeId;
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::node::Node;
use crate::takeover::ERA;

const LOOK_INTERVAL: Duration = Duration::from_secs(1);

/// A Raft group and its members, as one of them describes it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Side {
    era: u64,
    members: BTreeSet<NodeId>,
    given_up: BTreeSet<NodeId>,
}

impl Side {
    pub fn of(map: &Map) -> Self {
        let members = map.members().map(|it| it.info.id).filter(|&id| !map.was_given_up(id));
        Self {
            era: map.version() / ERA,
            members: members.collect(),
            given_up: map.given_up().clone(),
        }
    }

    /// Changes only with a takeover, so that all the nodes of both sides judge alike.
    fn rank(&self) -> impl Ord {
        (self.era, Reverse(self.given_up.len()), &self.given_up)
    }

    /// Whether the survivors of `split` must stop for `other`, which they gave up.
    fn yields_to(&self, other: &Self, split: &Split) -> bool {
        // While it has one of them as a member, it calls that one, and is told to stop.
        let has_dropped_them = other.members.is_disjoint(&split.survivors);
        // If it only removed them, it does not look for them, and so cannot be the one to stop.
        let looks_for_them = !other.given_up.is_disjoint(&split.survivors);
        has_dropped_them && (!looks_for_them || other.rank() > self.rank())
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
