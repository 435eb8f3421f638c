//! Where a gateway sends each partition's requests: by the newest map of a node that it is linked to.
//!
//! In a split, a few Raft voters can change the map and call elections that never end, while most
//! members go on selling by the old one. Those few are cut off and end their links, and their last
//! map must go with them. An old route costs only a refusal.

use std::collections::BTreeMap;
use std::ops::Deref;
use std::sync::Arc;

use braidstream_replication::NodeId;

use super::leases::invalidate_moved_keys;
use crate::gateway::Route;

pub(super) struct Routes {
    /// Each linked node's last, with its map's version. Those of one version are shared.
    heard: BTreeMap<NodeId, (u64, Arc<[Route]>)>,
    chosen: Arc<[Route]>,
}

impl Routes {
    pub fn new(first: &[Route]) -> Self {
        Self { heard: BTreeMap::new(), chosen: first.into() }
    }

    /// Returns whether the choice has changed.
    pub fn hear(&mut self, node: NodeId, version: u64, routes: &[Route]) -> bool {
        let same = self.heard.values().find(|it| it.0 == version).cloned();
        self.heard.insert(node, same.unwrap_or_else(|| (version, routes.into())));
        self.choose()
    }

    /// The same, when its link has ended.
    pub fn forget(&mut self, node: NodeId) -> bool {
        self.heard.remove(&node);
        self.choose()
    }

    fn choose(&mut self) -> bool {
        let newest = self.heard.values().max_by_key(|it| it.0).map(|it| &it.1);
        let Some(new) = newest.filter(|it| !Arc::ptr_eq(it, &self.chosen)) else { return false };
        invalidate_moved_keys(&self.chosen, new);
        self.chosen = new.clone();
        true
    }
}

impl Deref for Routes {
    type Target = [Route];

    fn deref(&self) -> &[Route] {
        &self.chosen
    }
}
