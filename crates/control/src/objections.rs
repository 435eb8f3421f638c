//! Rule N2 after the move of a whole cluster: who says that this node's folder is a copy's.
//!
//! A copy's folders at the original's addresses look like a cluster that has moved, and may be most
//! of the voters. Only a node that has stayed there can tell. So a node that has moved with its
//! cluster asks the others before it helps one to a vote.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use braidstream_replication::NodeId;
use futures_util::future::join_all;
use parking_lot::Mutex;
use tokio::time::timeout;

use crate::framing;
use crate::handshake::Denial;
use crate::node::Node;

/// Half of what a recovery waits for this node's answer.
const PATIENCE: Duration = Duration::from_secs(1);

/// What each peer has said of this node's folder since this process started.
#[derive(Default)]
pub struct Objections(Mutex<BTreeMap<NodeId, Option<Objection>>>);

#[derive(Clone)]
pub enum Objection {
    /// The latest refusal from a peer that had been registered. It outlasts that peer.
    Refusal(Denial),
    /// A process at this address takes connections, and has never given a verdict.
    Silence(String),
}

/// What came of asking at one address.
enum Finding {
    Nothing,
    Silence,
    Verdict(Result<(), Denial>),
}

impl Objections {
    pub fn hear(&self, peer: NodeId, verdict: &Result<(), Denial>) {
        let mut objections = self.0.lock();
        let objection = objections.entry(peer).or_default();
        let has_refused = matches!(objection, Some(Objection::Refusal(_)));
        *objection = match verdict {
            Err(it @ Denial::CopysFolderToRegistered(_)) => Some(Objection::Refusal(it.clone())),
            Err(it @ Denial::CopysFolder(_)) if has_refused => Some(Objection::Refusal(it.clone())),
            _ => None,
        };
    }

    fn set_silent(&self, peer: NodeId, address: Option<String>) {
        let mut objections = self.0.lock();
        if matches!(objections.get(&peer), None | Some(Some(Objection::Silence(_)))) {
            objections.remove(&peer);
            objections.extend(address.map(|at| (peer, Some(Objection::Silence(at)))));
        }
    }

    pub fn first(&self) -> Option<(NodeId, Objection)> {
        self.0.lock().iter().find_map(|(peer, objection)| Some((*peer, objection.clone()?)))
    }
}

/// Asks the founders, the members and all who have called, and returns whether any objects.
pub async fn are_raised(node: &Node) -> bool {
    let admission = &node.admission;
    if admission.is_registered() || node.route.fresh_leader().is_some() {
        return false;
    }
    let members = admission.map_at_start.members().map(|member| member.info.id);
    let mut peers = BTreeSet::from_iter(members.chain(node.peers.known()));
    peers.remove(&node.id);
    let refusals = join_all(peers.into_iter().map(|peer| ask(node, peer))).await;
    refusals.contains(&true) || admission.objections.first().is_some()
}

/// Records what `peer` says, and returns whether it is a founder that refuses without having been
/// registered. Its own disk may be the old one, so that counts only while it goes on.
async fn ask(node: &Node, peer: NodeId) -> bool {
    let (map, objections) = (&node.admission.map_at_start, &node.admission.objections);
    let is_founder = node.config.members.iter().any(|founder| founder.id == peer);
    let member = map.member(peer).filter(|_| !map.was_given_up(peer));
    let addresses = places(node, peer);
    let findings = join_all(addresses.iter().map(|at| ask_at(node, peer, at))).await;
    let (mut is_refused, mut silent_at) = (false, None);
    for (address, finding) in addresses.into_iter().zip(findings) {
        match finding {
            Finding::Verdict(verdict) => {
                is_refused |= is_founder && matches!(verdict, Err(Denial::CopysFolder(_)));
                objections.hear(peer, &verdict);
            }
            // A paused original is where the map has it, and objects to nothing.
            Finding::Silence if member.is_some_and(|it| it.info.control_address != address) => {
                silent_at = Some(address)
            }
            Finding::Silence | Finding::Nothing => {}
        }
    }
    objections.set_silent(peer, silent_at);
    is_refused
}

/// No config names a node that was added later. A copy's map has the original's among its former
/// addresses.
fn places(node: &Node, peer: NodeId) -> BTreeSet<String> {
    let (directory, map) = (&node.admission.directory, &node.admission.map_at_start);
    let known = directory.addresses(peer).into_iter();
    if directory.admitted(peer).is_some() {
        return known.take(1).collect();
    }
    known.chain(map.control_addresses_of(peer).map(String::from)).collect()
}

async fn ask_at(node: &Node, peer: NodeId, address: &str) -> Finding {
    let route = node.config.control_route(peer, address);
    let mut may_be_registered = false;
    let asking = async {
        let opening = node.host.connect(&route).await.ok()?;
        may_be_registered = true;
        let mut stream = opening.await.ok()?;
        let found = node.admission.introduce(&mut stream, false).await.ok()?;
        if found.node != peer || node.admission.check_deployment(&found).is_err() {
            return None;
        }
        may_be_registered = found.incarnation != 0;
        framing::read(&mut stream).await.ok()
    };
    match timeout(PATIENCE, asking).await {
        Ok(Some(verdict)) => Finding::Verdict(verdict),
        Err(_) if may_be_registered => Finding::Silence,
        _ => Finding::Nothing,
    }
}
