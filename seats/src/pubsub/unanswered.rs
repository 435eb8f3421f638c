//! The writes that have published, until they are answered.
//!
//! Their messages ride on their replies. One that is answered `AMBIGUOUS` has lost them, and its
//! change may commit all the same.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use braidstream_node::{Answer, Refusal, Ticket};
use parking_lot::Mutex;

static WRITES: Mutex<BTreeSet<Ticket>> = Mutex::new(BTreeSet::new());
/// Spares the answers of a node where no write publishes.
static HAS_ANY: AtomicBool = AtomicBool::new(false);

#[cold]
pub fn add(ticket: Ticket) {
    let mut writes = WRITES.lock();
    writes.insert(ticket);
    HAS_ANY.store(true, Relaxed);
}

/// Forgets these requests, and returns whether one of them has lost its messages.
#[inline]
pub fn settle(answers: &[Answer]) -> bool {
    if !HAS_ANY.load(Relaxed) {
        return false;
    }
    let (mut writes, mut has_lost) = (WRITES.lock(), false);
    for Answer { request, outcome } in answers {
        has_lost |= writes.remove(&request.ticket) && matches!(outcome, Err(Refusal::Ambiguous));
    }
    HAS_ANY.store(!writes.is_empty(), Relaxed);
    has_lost
}
