//! Where each peer may be found, and which process speaks for it here.

use std::collections::BTreeMap;

use braidstream_config::Config;
use braidstream_replication::NodeId;
use parking_lot::Mutex;

use crate::guard::RunId;

pub struct Directory(Mutex<BTreeMap<NodeId, Entry>>);

#[derive(Default)]
struct Entry {
    /// Where the admitted process listens. Until there is one, what the config says.
    address: Option<String>,
    /// What the map or the Raft membership says, which may be from before a move.
    recorded: Option<String>,
    /// Where a peer has found it. Two nodes that moved at once have no other way to meet.
    reported: Option<String>,
    admitted: Option<RunId>,
    /// The number of that process's latest request.
    latest_call: u64,
    /// Set if the last dial found a build that this one cannot talk to.
    is_incompatible: bool,
}

impl Directory {
    pub fn new(config: &Config) -> Self {
        let founders = config.members.iter().map(|founder| {
            (founder.id, Entry { address: Some(founder.control.to_string()), ..Entry::default() })
        });
        Self(Mutex::new(founders.collect()))
    }

    /// Every node that has an address.
    pub fn known(&self) -> Vec<NodeId> {
        self.0.lock().keys().copied().collect()
    }

    /// The likeliest first.
    pub fn addresses(&self, node: NodeId) -> Vec<String> {
        let entries = self.0.lock();
        let Some(entry) = entries.get(&node) else { return Vec::new() };
        [&entry.address, &entry.reported, &entry.recorded].into_iter().flatten().cloned().collect()
    }

    pub fn recorded(&self, node: NodeId) -> Option<String> {
        self.0.lock().get(&node)?.recorded.clone()
    }

    /// Records an address from the map.
    pub fn record(&self, node: NodeId, address: &str) {
        self.0.lock().entry(node).or_default().recorded = Some(address.into());
    }

    /// Records an address that may be out of date, unless one is recorded.
    pub fn suggest(&self, node: NodeId, address: &str) {
        self.0.lock().entry(node).or_default().recorded.get_or_insert_with(|| address.into());
    }

    /// Where this node has found its peers.
    pub fn found(&self) -> Vec<(NodeId, String)> {
        let found = |(id, it): (&NodeId, &Entry)| it.admitted.and(Some((*id, it.address.clone()?)));
        self.0.lock().iter().filter_map(found).collect()
    }

    /// Records where a peer has found `node`, unless this node has found it too.
    pub fn report(&self, node: NodeId, address: String) {
        let mut entries = self.0.lock();
        let entry = entries.entry(node).or_default();
        entry.reported = entry.admitted.is_none().then_some(address);
    }

    /// From now on only this run speaks for `node`.
    pub fn admit(&self, node: NodeId, run: RunId, address: &str) {
        let mut entries = self.0.lock();
        let entry = entries.entry(node).or_default();
        if entry.admitted != Some(run) {
            entry.latest_call = 0;
        }
        (entry.admitted, entry.address, entry.reported) = (Some(run), Some(address.into()), None);
        entry.is_incompatible = false;
    }

    /// Returns false for a request that a later one has overtaken. A connection that its dialer
    /// has closed still delivers what it held.
    pub fn note_call(&self, node: NodeId, call: u64) -> bool {
        let mut entries = self.0.lock();
        let latest = &mut entries.entry(node).or_default().latest_call;
        *latest = call.max(*latest);
        *latest == call
    }

    pub fn set_incompatible(&self, node: NodeId, is_incompatible: bool) {
        self.0.lock().entry(node).and_modify(|entry| entry.is_incompatible = is_incompatible);
    }

    pub fn incompatible(&self) -> Vec<NodeId> {
        self.0.lock().iter().filter(|(_, entry)| entry.is_incompatible).map(|(id, _)| *id).collect()
    }

    pub fn admitted(&self, node: NodeId) -> Option<RunId> {
        self.0.lock().get(&node)?.admitted
    }
}
