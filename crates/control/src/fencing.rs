//! Rule N3: brings the news of a replacement to the nodes that it fences.
//!
//! An old node that calls a survivor hears of it in the handshake. But it may never call one: its
//! side may have removed the survivors, or they may have moved.

use std::collections::BTreeSet;
use std::sync::Arc;

use braidstream_replication::NodeId;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::time::{Instant, sleep_until};

use crate::node::Node;
use crate::standing::Standing;
use crate::voter::SILENT_VOTER_WAIT;

/// It never ends, since the old machines may be restored from snapshots at any later time.
///
/// Old nodes that restart must be called while they still wait for their silent voters. So a dead
/// machine, whose call takes seconds to fail, holds up no other.
pub async fn announce(node: Arc<Node>) {
    let (mut calls, mut being_called) = (FuturesUnordered::new(), BTreeSet::new());
    let call = async |(id, address): (NodeId, String)| {
        node.admission.visit(id, &address).await;
        (id, address)
    };
    let mut next_round = Instant::now();
    loop {
        tokio::select! {
            Some(done) = calls.next() => {
                being_called.remove(&done);
            }
            () = sleep_until(next_round) => {
                next_round = Instant::now() + SILENT_VOTER_WAIT / 2;
                let due = addresses_to_call(&node).into_iter();
                calls.extend(due.filter(|it| being_called.insert(it.clone())).map(&call));
            }
        }
    }
}

/// Every member calls the addresses that its lineage has left, since the old nodes sell until the
/// first call. A fenced node also calls its peers.
fn addresses_to_call(node: &Node) -> Vec<(NodeId, String)> {
    let abandoned = node.admission.abandoned_addresses().into_iter();
    match node.identity.standing() {
        Standing::Member(_) if node.admission.is_in_place() => abandoned.collect(),
        Standing::Fenced { by: Some(_), .. } => {
            let roster = node.admission.directory.roster();
            let peers = roster.members.values().filter(|peer| peer.id != node.id);
            abandoned.chain(peers.map(|peer| (peer.id, peer.control_address.clone()))).collect()
        }
        _ => Vec::new(),
    }
}
