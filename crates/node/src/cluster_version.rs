//! How a node's tables learn which formats all of its peers can read, whether it sells, and its users.

use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use braidstream_cluster::{Site, Users};

/// From this version on, streams that are behind wait in a queue.
pub(crate) const QUEUED_OFFERS_VERSION: u32 = 3;

/// The [cluster version](braidstream_cluster::Map::cluster_version) in a node's latest map, with
/// its [`Site`]. Clones follow the original. The default is 0.
#[derive(Clone, Debug, Default)]
pub struct ClusterVersion(Arc<Shared>);

#[derive(Debug, Default)]
struct Shared {
    version: AtomicU32,
    turn: AtomicU64,
    is_standby: AtomicBool,
    closure: Mutex<Option<String>>,
    users_revision: AtomicU64,
    users: Mutex<Arc<Users>>,
}

impl ClusterVersion {
    pub fn new(version: u32) -> Self {
        Self(Arc::new(Shared { version: version.into(), ..Shared::default() }))
    }

    #[inline]
    pub fn get(&self) -> u32 {
        self.0.version.load(Relaxed)
    }

    pub fn set(&self, version: u32) {
        self.0.version.store(version, Relaxed);
    }

    /// See [`Site::turn`].
    #[inline]
    pub fn turn(&self) -> u64 {
        self.0.turn.load(Relaxed)
    }

    pub fn is_standby(&self) -> bool {
        self.0.is_standby.load(Relaxed)
    }

    /// See [`Site::closure`]. A partition's log can be ahead of the map.
    pub fn closure(&self) -> String {
        let closure = self.0.closure.lock().expect("no holder panics").clone();
        closure.unwrap_or_else(|| "has stopped selling".into())
    }

    /// Shows without a lock whether [`Self::users`] has changed.
    #[inline]
    pub fn users_revision(&self) -> u64 {
        self.0.users_revision.load(Relaxed)
    }

    /// A request may go by them only after [`Moment::rely_on_users`](crate::Moment::rely_on_users).
    pub fn users(&self) -> Arc<Users> {
        self.0.users.lock().expect("no holder panics").clone()
    }

    pub fn set_users(&self, users: Arc<Users>) {
        let revision = users.revision;
        *self.0.users.lock().expect("no holder panics") = users;
        self.0.users_revision.store(revision, Relaxed);
    }

    pub fn set_site(&self, site: &Site) {
        *self.0.closure.lock().expect("no holder panics") = site.closure();
        self.0.is_standby.store(site.is_standby(), Relaxed);
        self.0.turn.fetch_max(site.turn, Relaxed);
    }
}
