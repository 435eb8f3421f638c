//! The handle of one blocking command. Its connection decides when it ends.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, LazyLock, Weak};
use std::time::Instant;

use foldhash::HashMap;
use parking_lot::Mutex;

use super::Need;
use super::attempts::{Attempts, Cancellation, Purpose, Terms};
use super::lines::Lines;

pub const GONE: &str = "ERR the client has gone";

/// A program is only bytes, so an attempt finds its waiter here, by number.
static WAITERS: LazyLock<Mutex<HashMap<u64, Weak<Waiter>>>> = LazyLock::new(Mutex::default);
static NEXT_NUMBER: AtomicU64 = AtomicU64::new(0);

/// Says so if the client has gone, or its user may no longer run the command.
pub type Guard = Box<dyn Fn() -> Option<Cancellation> + Send + Sync>;

/// One partition's waiters, which the port and the partition's table share.
pub type SharedLines = Arc<Mutex<Lines>>;

pub struct Waiter {
    /// Lower numbers are served first.
    pub number: u64,
    /// They hold all that changes about it, until it ends.
    pub(super) lines: SharedLines,
    guard: Option<Guard>,
}

impl Waiter {
    pub fn next_number() -> u64 {
        NEXT_NUMBER.fetch_add(1, Relaxed)
    }

    /// Takes its place in the line for each of `needs`. The caller then sends the first attempt,
    /// behind its connection's earlier requests.
    pub fn arrive(
        number: u64,
        lines: SharedLines,
        needs: Vec<Need>,
        attempts: Attempts,
        guard: Option<Guard>,
    ) -> Arc<Self> {
        lines.lock().arrive(number, attempts, Need::distinct(needs));
        let waiter = Arc::new(Self { number, lines, guard });
        WAITERS.lock().insert(number, Arc::downgrade(&waiter));
        waiter
    }

    pub fn find(number: u64) -> Option<Arc<Self>> {
        WAITERS.lock().get(&number)?.upgrade()
    }

    /// What an attempt that is evaluated now is for.
    pub fn purpose(&self) -> Purpose {
        if let Some(how) = self.guard.as_ref().and_then(|guard| guard()) {
            return Purpose::Cancel(how);
        }
        let purpose = self.lines.lock().attempts(self.number).map(|it| it.purpose);
        purpose.unwrap_or(Purpose::Cancel(Cancellation::WithError(GONE)))
    }

    /// For a gateway's waiter, as each of its attempts arrives.
    pub fn set_terms(&self, Terms { is_last, only_looks }: Terms) {
        if let Some(attempts) = self.lines.lock().attempts(self.number) {
            attempts.only_looks = only_looks;
            attempts.has_looked |= only_looks;
            if is_last {
                attempts.purpose = Purpose::TakeOrGiveUp;
            }
        }
    }

    /// Whether its gateway lets it take only what it has been shown.
    pub(super) fn has_looked(&self) -> bool {
        self.lines.lock().attempts(self.number).is_some_and(|it| it.has_looked)
    }

    /// The port has been told that the attempt goes on waiting.
    pub fn keep_waiting(&self, new_program: &[u8]) {
        self.lines.lock().keep_waiting(self.number, new_program);
    }

    /// The port has its last answer, which may have come while an attempt still runs.
    pub fn end(&self, is_error: bool) {
        self.lines.lock().end(self.number, is_error);
    }

    pub fn time_out(&self, at: Instant) {
        if let Some(attempts) = self.lines.lock().attempts(self.number) {
            attempts.deadline = Some(at);
            attempts.send_soon();
        }
    }

    pub fn try_again(&self) {
        if let Some(attempts) = self.lines.lock().attempts(self.number) {
            attempts.send_soon();
        }
    }

    /// No attempt that is evaluated from now on takes anything.
    pub fn cancel(&self, how: Cancellation) {
        if let Some(attempts) = self.lines.lock().attempts(self.number) {
            attempts.purpose = Purpose::Cancel(how);
            attempts.send_soon();
        }
    }
}

impl Drop for Waiter {
    fn drop(&mut self) {
        WAITERS.lock().remove(&self.number);
        // A connection that panics lets go of it without a last answer.
        self.end(true);
    }
}
