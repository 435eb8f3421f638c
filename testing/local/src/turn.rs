//! Shares the machine among the tests of one program, where they bound times or need much memory.

use std::sync::{Condvar, Mutex};

use braidstream_config::cores;

/// Four times what a test must pass on, so that its neighbours take nothing that it needs.
const CORES_PER_TEST: usize = 8;

static TAKEN: Mutex<usize> = Mutex::new(0);
static FREED: Condvar = Condvar::new();

/// Room for one test's cluster, until it is dropped.
pub struct Turn {
    places: usize,
}

impl Turn {
    pub fn shared() -> Self {
        Self::take(1)
    }

    /// For a test that can saturate the disk, which more cores do not help.
    pub fn alone() -> Self {
        Self::take(all_places())
    }

    fn take(places: usize) -> Self {
        let all = all_places();
        *FREED.wait_while(TAKEN.lock().unwrap(), |taken| *taken + places > all).unwrap() += places;
        Self { places }
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        *TAKEN.lock().unwrap() -= self.places;
        FREED.notify_all();
    }
}

/// A release build runs the full-size measurements, and each of those needs the whole machine.
fn all_places() -> usize {
    if cfg!(debug_assertions) { (cores() / CORES_PER_TEST).max(1) } else { 1 }
}
