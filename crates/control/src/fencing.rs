//! Rule N3: brings the news of a replacement to the nodes that it fences.
//!
//! An old node that calls a survivor hears of it in the handshake. But it may never call one: its
//! side may have removed the survivors, or they may have moved.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use braidstream_cluster::is_majority;
use braidstream_replication::NodeId;
use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use tokio::time::{Instant, sleep, sleep_until};

use crate::node::Node;
use crate::standing::Standing;
use crate::wire::Request;

const CALL_INTERVAL: Duration = Duration::from_millis(500);
/// Time for the next call, and as long again for its handshake.
pub const LISTENING_TIME: Duration = Duration::from_secs(1);
const CHECK_INTERVAL: Duration = Duration::from_millis(10);

/// It never ends, since the old machines may be restored from snapshots at any later time.
///
/// Old nodes that restart must be called while they still [listen]. So a dead
/// machine, whose call takes seconds to fail, holds up no other.
pub async fn announce(node: Arc<Node>) {
    let (mut calls, mut being_called) = (FuturesUnordered::new(), BTreeSet::new());
    let call = async |(id, address): (NodeId, String)| {
        node.admission.visit(id, &address).await;
        (id, address)
    };
    let (mut round, mut next_round) = (0, Instant::now());
    loop {
        tokio::select! {
            Some(done) = calls.next() => {
                being_called.remove(&done);
            }
            () = sleep_until(next_round) => {
                (round, next_round) = (round + 1, Instant::now() + CALL_INTERVAL);
                let due = addresses_to_call(&node, round).into_iter();
                calls.extend(due.filter(|it| being_called.insert(it.clone())).map(&call));
            }
        }
    }
}

/// Holds a new process back until any successors of its cluster have had time to call it. It does
/// not know their addresses, so it cannot ask.
///
/// There is nothing to gain beside voters of which most serve already, or in a new cluster.
pub async fn listen(node: &Node) {
    let since = *node.process.listening_since.get_or_init(Instant::now);
    let voters = Vec::from_iter(node.feed.latest().membership.voter_ids());
    let greet_and_wait = async {
        let peers = voters.iter().filter(|&&voter| voter != node.id);
        join_all(peers.map(|&peer| node.peers.call(peer, Request::Ping, LISTENING_TIME))).await;
        std::future::pending().await
    };
    let until_pointless = async {
        let serves = |voter| node.admission.directory.was_registered(voter);
        while !node.identity.is_founder_in_this_run() && !is_majority(&voters, serves) {
            sleep(CHECK_INTERVAL).await;
        }
    };
    tokio::select! {
        biased;
        () = sleep_until(since + LISTENING_TIME) => {}
        () = until_pointless => {}
        () = greet_and_wait => {}
    }
}

/// Every member calls the addresses that its lineage has left, since the old nodes sell until the
/// first call. A fenced node also calls its peers.
fn addresses_to_call(node: &Node, round: usize) -> Vec<(NodeId, String)> {
    let roster = node.admission.directory.roster();
    let mut older = node.identity.newest_map().older_addresses(node.id, round);
    older.retain(|(id, address)| !roster.has_control_address(*id, address));
    let abandoned = node.admission.abandoned_addresses().into_iter().chain(older);
    match node.identity.standing() {
        Standing::Member(_) if node.admission.is_in_place() => abandoned.collect(),
        Standing::Fenced { by: Some(_), .. } => {
            let peers = roster.members.values().filter(|peer| peer.id != node.id);
            abandoned.chain(peers.map(|peer| (peer.id, peer.control_address.clone()))).collect()
        }
        _ => Vec::new(),
    }
}
