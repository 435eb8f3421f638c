//! Rule N3: of two sides that go on without each other, one stops when they meet.
//!
//! A given-up node that calls a survivor is told to stop. But it may never call one: its side may have
//! dropped the survivors, or they may have moved or left. So each node keeps looking at the addresses
//! that its side gave up, and at the members that it hears of there. Both ends of a look rank the
//! same two [`Side`]s, so just one of them loses.

use std::collections::BTreeMap;
use std::mem::replace;
use std::sync::Arc;
use std::time::Duration;

use braidstream_cluster::Map;
use braidstream_config::Config;
use braidstream_replication::NodeId;
use futures_util::future::join_all;
use tokio::time::sleep;

use crate::handshake::Introduction;
use crate::node::Node;

const LOOK_INTERVAL: Duration = Duration::from_secs(1);

/// Stops this node if `peer` is of another side, which goes on.
pub fn heed(node: &Node, peer: &Introduction) {
    let (own, other) = (node.admission.side(), &peer.side);
    let are_apart = own.excludes(peer.node, other) || other.excludes(node.id, &own);
    // Neither a removed node's key, nor one old machine that is switched on, may stop a cluster.
    let is_believed = node.admission.check_deployment(peer).is_ok()
        && !own.has_removed(peer.node)
        && other.has_leader;
    let is_rival = are_apart && is_believed && !own.members.is_empty();
    if is_rival && node.admission.stop_if(|own| other.outranks(&own)) {
        tracing::error!(?own, ?other, "this node's side has met another, which goes on");
    }
}

pub async fn watch(node: Arc<Node>) {
    // What each given-up node last said of its side's members, who outlive it.
    let mut companions = BTreeMap::<NodeId, BTreeMap<NodeId, String>>::new();
    let mut written_after = 0;
    loop {
        let map = node.feed.latest().map;
        if map.splits_written_after() > replace(&mut written_after, map.splits_written_after()) {
            tracing::info!("a client has written since the takeover");
        }
        let (own, given_up) = (node.admission.side(), given_up_addresses(&node.config, &map));
        let mut places = Vec::from_iter(given_up.iter().chain(companions.values().flatten()));
        places.retain(|&(id, address)| own.members.get(id) != Some(address));
        places.sort_unstable();
        places.dedup();
        let looks = places.into_iter().map(|(&id, address)| node.admission.look_at(id, address));
        for found in join_all(looks).await.into_iter().flatten() {
            heed(&node, &found);
            if given_up.contains_key(&found.node) && !found.side.members.is_empty() {
                companions.insert(found.node, found.side.members);
            }
        }
        sleep(LOOK_INTERVAL).await;
    }
}

/// Version 0.2.0 recorded none, so the config and the map have to do.
pub fn given_up_addresses(config: &Config, map: &Map) -> BTreeMap<NodeId, String> {
    let founders = config.members.iter().map(|it| (it.id, it.control.to_string()));
    let members = map.members().map(|it| (it.info.id, it.info.control_address.clone()));
    let recorded = map.splits().iter().flat_map(|split| split.given_up.clone());
    founders.chain(members).chain(recorded).filter(|(id, _)| map.was_given_up(*id)).collect()
}
