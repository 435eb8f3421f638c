//! One connection's or link's invalidations, until its thread takes them.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use braidstream_replication::codec::{Reader, put_bytes, varint_len};
use parking_lot::Mutex;

use super::{Custody, registry};

/// Past this many bytes of keys, it is told that everything is invalid.
const MAX_INBOX_BYTES: usize = 256 << 10;
/// The same past this many, while all inboxes together hold the next, or its thread is short of memory.
const SHORT_INBOX_BYTES: usize = 256;
const ALL_INBOXES_BYTES: usize = 8 << 20;

/// What the inboxes hold beyond [`SHORT_INBOX_BYTES`] each.
static EXCESS_BYTES: AtomicUsize = AtomicUsize::new(0);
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
    fn excess_bytes(&self) -> usize {
        match self {
            Self::Keys(keys) => keys.len().saturating_sub(SHORT_INBOX_BYTES),
            Self::Everything => 0,
        }
    }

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
        let mail = replace(&mut self.0.mail.lock(), Some(Invalidated::Keys(Vec::new())));
        mail.filter(|it| !matches!(it, Invalidated::Keys(keys) if keys.is_empty()))
    }

    /// Makes sure that what is taken next is short.
    pub fn shorten(&self) {
        let mut mail = self.0.mail.lock();
        if mail.as_ref().is_some_and(|it| it.excess_bytes() > 0) {
            replace(&mut mail, Some(Invalidated::Everything));
        }
    }
}

fn replace(mail: &mut Option<Invalidated>, new: Option<Invalidated>) -> Option<Invalidated> {
    if let bytes @ 1.. = mail.as_ref().map_or(0, Invalidated::excess_bytes) {
        EXCESS_BYTES.fetch_sub(bytes, SeqCst);
    }
    std::mem::replace(mail, new)
}

impl Drop for Tracker {
    fn drop(&mut self) {
        replace(&mut self.0.mail.lock(), None);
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
        let (was_empty, length) =
            (keys.is_empty(), keys.len() + varint_len(key.len() as u64) + key.len());
        let growth = length.saturating_sub(keys.len().max(SHORT_INBOX_BYTES));
        let grow = |all: usize| Some(all + growth).filter(|&it| it <= ALL_INBOXES_BYTES);
        if growth == 0
            || (length <= MAX_INBOX_BYTES && EXCESS_BYTES.try_update(SeqCst, SeqCst, grow).is_ok())
        {
            put_bytes(keys, key);
        } else {
            replace(&mut mail, Some(Invalidated::Everything));
        }
        // Under the lock, since whoever finds mail here counts on its owner having been woken.
        if was_empty {
            (self.wake)();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicBool;
    use std::sync::mpsc;
    use std::time::Duration;

    use super::*;

    #[test]
    fn no_invalidation_returns_while_another_thread_has_yet_to_wake_its_reader() {
        registry::configure(1, 1 << 30);
        for second in ["first", "second"] {
            let (is_woken, (starts, started)) = (Arc::new(AtomicBool::new(false)), mpsc::channel());
            let flag = is_woken.clone();
            let tracker = Tracker::new(move || {
                _ = starts.send(());
                std::thread::sleep(Duration::from_millis(200));
                flag.store(true, SeqCst);
            });
            for key in ["first", second] {
                tracker.track(key.as_bytes(), &Custody::default());
            }
            std::thread::scope(|scope| {
                scope.spawn(|| registry::invalidate(b"first"));
                started.recv().unwrap();
                registry::invalidate(second.as_bytes());
                assert!(is_woken.load(SeqCst), "a reply could pass the invalidation of {second}");
            });
        }
    }

    #[test]
    fn long_keys_for_many_clients_take_bounded_memory_and_each_client_is_told() {
        let trackers = Vec::from_iter((0..1_000).map(|_| Tracker::new(|| {})));
        for _ in 0..2 {
            trackers.iter().for_each(|it| it.0.put(&[b'k'; 60_000]));
            let held = trackers.iter().map(|it| it.take().expect("it is told").excess_bytes());
            assert!((ALL_INBOXES_BYTES / 2..=ALL_INBOXES_BYTES).contains(&held.sum()));
        }
    }
}
