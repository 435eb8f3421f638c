//! Has sleeping threads give up the allocator's pages that they no longer use (rule D2).
//!
//! Only a page's owner can free it, even after others have freed all its blocks. A thread keeps
//! several MiB that way, and a node has dozens that sleep for as long as there is no work.

use std::cell::Cell;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use parking_lot::{Condvar, Mutex, MutexGuard};

// The allocator belongs to the whole process, and so do these.
static REQUESTS: AtomicU64 = AtomicU64::new(0);
static CONDVARS: Mutex<Vec<Weak<Condvar>>> = Mutex::new(Vec::new());

thread_local! {
    static ANSWERED: Cell<u64> = const { Cell::new(0) };
}

/// One that [`ask_for_pages`] also notifies. Its threads must [`give_up_pages`] between waits.
pub(crate) fn condvar() -> Arc<Condvar> {
    let condvar = Arc::new(Condvar::new());
    CONDVARS.lock().push(Arc::downgrade(&condvar));
    condvar
}

pub(crate) fn ask_for_pages() {
    REQUESTS.fetch_add(1, Relaxed);
    CONDVARS.lock().retain(|it| it.upgrade().map(|it| it.notify_all()).is_some());
}

/// Does nothing unless asked since this thread's last call. It unlocks meanwhile, so look for work
/// only afterwards.
pub(crate) fn give_up_pages<T>(guard: &mut MutexGuard<'_, T>) {
    let requests = REQUESTS.load(Relaxed);
    if ANSWERED.replace(requests) != requests {
        // SAFETY: it has no precondition, and frees only pages that hold no block.
        MutexGuard::unlocked(guard, || unsafe { mimalloc::sys::mi_collect(false) });
    }
}
