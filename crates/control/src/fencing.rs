//! Rule N3: brings the news of a replacement to the nodes that it fences.
//!
//! An old node that calls a survivor hears of it in the handshake. But it may never call one: its
//! side may have removed the survivors, or they may have moved.

use std::sync::Arc;
use std::time::Duration;

use braidstream_replication::NodeId;
use futures_util::future::join_all;
use tokio::time::sleep;

use crate::node::Node;
use crate::standing::Standing;

const INTERVAL: Duration = Duration::from_secs(1);

/// It never ends, since the old machines may be restored from snapshots at any later time.
pub async fn announce(node: Arc<Node>) {
    loop {
        let addresses = addresses_to_call(&node);
        join_all(addresses.iter().map(|(id, address)| node.admission.visit(*id, address))).await;
        sleep(INTERVAL).await;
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
