//! How a node's tables learn which formats all of its peers can read.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

/// From this version on, streams that are behind wait in a queue.
pub(crate) const QUEUED_OFFERS_VERSION: u32 = 3;

/// The [cluster version](braidstream_cluster::Map::cluster_version) in a node's latest map. Clones
/// follow the original. The default is 0.
#[derive(Clone, Debug, Default)]
pub struct ClusterVersion(Arc<AtomicU32>);

impl ClusterVersion {
    pub fn new(version: u32) -> Self {
        Self(Arc::new(version.into()))
    }

    #[inline]
    pub fn get(&self) -> u32 {
        self.0.load(Relaxed)
    }

    pub fn set(&self, version: u32) {
        self.0.store(version, Relaxed);
    }
}
