//! One connection's or link's invalidations, until its thread takes them.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use braidstream_replication::codec::{Reader, put_bytes};
use parking_lot::Mutex;

use super::{Custody, registry};

/// Past this many bytes of keys, it is told that everything is invalid.
const MAX_INBOX_BYTES: usize = 256 << 10;

static TRACKERS: AtomicUsize = AtomicUsize::new(0);

pub struct Tracker(Arc<Inbox>);

pub(super) struct Inbox {
    /// `None` once its tracker has gone.
    mail: Mutex<Option<Invalidated>>,
    wake: Box<dyn Fn() + Send + Sync>,
}

pub enum Invalidated {
    /// As tables store them, each behind its length.
    Keys(Vec<u8>),
    Everything,
}

impl Invalidated {
    pub fn keys(bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
        let mut reader = Reader(bytes);
        std::iter::from_fn(move || reader.bytes().ok())
    }
}

impl Tracker {
    /// `wake` must lead to a call of [`Self::take`].
    pub fn new(wake: impl Fn() + Send + Sync + 'static) -> Self {
        TRACKERS.fetch_add(1, SeqCst);
        let mail = Mutex::new(Some(Invalidated::Keys(Vec::new())));
        Self(Arc::new(Inbox { mail, wake: Box::new(wake) }))
    }

    /// Call it before the read of `key` is sent to its partition.
    pub fn track(&self, key: &[u8], custody: &Custody) {
        registry::add(key, &self.0);
        // In this order, a doubt that begins meanwhile either finds the key or is seen here.
        if custody.is_in_doubt() {
            registry::invalidate(key);
        }
    }

    pub fn take(&self) -> Option<Invalidated> {
        let mail = self.0.mail.lock().replace(Invalidated::Keys(Vec::new()));
        mail.filter(|it| !matches!(it, Invalidated::Keys(keys) if keys.is_empty()))
    }
}

impl Drop for Tracker {
    fn drop(&mut self) {
        *self.0.mail.lock() = None;
        // Writes are then free of the registry again.
        if TRACKERS.fetch_sub(1, SeqCst) == 1 {
            registry::invalidate_all();
        }
    }
}

impl Inbox {
    pub fn is_open(&self) -> bool {
        self.mail.lock().is_some()
    }

    pub fn put(&self, key: &[u8]) {
        let mut mail = self.mail.lock();
        let Some(Invalidated::Keys(keys)) = &mut *mail else { return };
        let was_empty = keys.is_empty();
        put_bytes(keys, key);
        if keys.len() > MAX_INBOX_BYTES {
            *mail = Some(Invalidated::Everything);
        }
        drop(mail);
        if was_empty {
            (self.wake)();
        }
    }
}
