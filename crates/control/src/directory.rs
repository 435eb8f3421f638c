//! Where each peer may be found, and which process speaks for it here.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use braidstream_config::Config;
use braidstream_replication::NodeId;
use parking_lot::Mutex;

use crate::feed::Feed;
use crate::guard::RunId;
use crate::handshake::Introduction;
use crate::identity::Identity;
use crate::roster::Roster;

pub struct Directory {
    feed: Feed,
    /// The config may know of a move that the disk has missed.
    founders: Roster,
    newest: Mutex<Arc<Roster>>,
    peers: Mutex<BTreeMap<NodeId, Peer>>,
}

#[derive(Default)]
struct Peer {
    admitted: Option<RunId>,
    /// The process that was registered as this node when that one was admitted in its place.
    displaced: Option<RunId>,
    cluster_version: u32,
    was_registered: bool,
    /// The number of that process's latest request.
    latest_call: u64,
    /// Set if the last dial found a build that this one cannot talk to.
    is_incompatible: bool,
}

impl Directory {
    pub fn new(config: &Config, identity: &Identity, feed: Feed) -> Self {
        let founders = Roster::of_founders(config);
        let newest = Roster::of(&identity.at_start, false).unwrap_or_else(|| founders.clone());
        let newest = newest.with_committed(identity.committed_departures());
        Self { feed, founders, newest: Mutex::new(Arc::new(newest)), peers: Mutex::default() }
    }

    /// The newest that this node has had from its disk, its feed or an admitted peer.
    pub fn roster(&self) -> Arc<Roster> {
        let (heard, mut newest) = (self.feed.latest(), self.newest.lock());
        if (heard.log_id, true) > newest.date()
            && let Some(roster) = Roster::of(&heard, true)
        {
            *newest = Arc::new(roster);
        }
        newest.clone()
    }

    pub fn learn(&self, roster: &Arc<Roster>) {
        let mut newest = self.newest.lock();
        if roster.date() > newest.date() {
            *newest = Arc::new(Roster::clone(roster).with_committed(newest.committed_departures));
        }
    }

    /// Every node that has an address, and may still be a member.
    pub fn known(&self) -> Vec<NodeId> {
        let roster = self.roster();
        let listed = BTreeSet::from_iter(roster.members.keys().chain(self.founders.members.keys()));
        let has_left = |id| roster.removed.contains(id) || roster.given_up.contains(id);
        listed.into_iter().filter(|id| !has_left(*id)).copied().collect()
    }

    /// The control addresses to try, the likeliest first.
    pub fn addresses(&self, node: NodeId) -> Vec<String> {
        let address = |roster: &Roster| Some(roster.members.get(&node)?.control_address.clone());
        [&*self.roster(), &self.founders].into_iter().filter_map(address).collect()
    }

    /// From now on only this process speaks for its node. The map names the `registered` one.
    pub fn admit(&self, process: &Introduction, registered: Option<RunId>) {
        let (node, run) = (process.id(), process.run);
        let mut peers = self.peers.lock();
        let peer = peers.entry(node).or_default();
        if peer.admitted != Some(run) {
            let displaced = registered.filter(|&it| it != run);
            *peer = Peer { admitted: Some(run), displaced, ..Peer::default() };
        }
        peer.cluster_version = process.cluster_version;
        peer.was_registered = process.incarnation != 0;
    }

    /// Whether the admitted process of `node` had registered by their last handshake.
    pub fn was_registered(&self, node: NodeId) -> bool {
        self.peers.lock().get(&node).is_some_and(|peer| peer.was_registered)
    }

    /// The latest that the admitted process of `node` knows, or 0.
    pub fn cluster_version(&self, node: NodeId) -> u32 {
        self.peers.lock().get(&node).map_or(0, |peer| peer.cluster_version)
    }

    pub fn was_displaced(&self, node: NodeId, run: RunId) -> bool {
        self.peers.lock().get(&node).is_some_and(|peer| peer.displaced == Some(run))
    }

    pub fn admitted(&self, node: NodeId) -> Option<RunId> {
        self.peers.lock().get(&node)?.admitted
    }

    /// Returns false for a request that a later one has overtaken. A connection that its dialer
    /// has closed still delivers what it held.
    pub fn note_call(&self, node: NodeId, call: u64) -> bool {
        let mut peers = self.peers.lock();
        let latest = &mut peers.entry(node).or_default().latest_call;
        *latest = call.max(*latest);
        *latest == call
    }

    pub fn set_incompatible(&self, node: NodeId, is_incompatible: bool) {
        self.peers.lock().entry(node).or_default().is_incompatible = is_incompatible;
    }

    pub fn incompatible(&self) -> Vec<NodeId> {
        let peers = self.peers.lock();
        peers.iter().filter(|(_, peer)| peer.is_incompatible).map(|(id, _)| *id).collect()
    }
}
