//! The CPU time that one request's scripts may take.
//!
//! Reading that clock is a system call, so a script reads it only when the [`Ticker`] has asked it
//! to. Whatever can loop for long calls [`Budget::check`], which is otherwise one load.
//!
//! [`Ticker`]: super::ticker::Ticker

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use crate::cpu_timer::CpuTimer;

/// Unless a user's rules give more.
pub(crate) const DEFAULT_SCRIPT_TIME: Duration = Duration::from_millis(50);
/// A script gets its user's extra time again for every so many keys that it deletes. BullMQ deletes a
/// whole backlog in one script, and a loop that never ends runs out of keys.
const KEYS_PER_EXTENSION: usize = 40_000;
/// With more, a gateway would give up on the request.
const MAX_EXTENSIONS: usize = 7;

#[derive(Clone, Copy, Debug, thiserror::Error)]
pub(crate) enum Exhausted {
    #[error("ERR Script exceeded its limit of {0:?}, and had no effect")]
    Time(Duration),
    #[error("ERR Script exceeded its limit on memory, and had no effect")]
    Memory,
    /// No client sees this: the script's result is dropped.
    #[error("ERR Script was stopped, and had no effect")]
    Abandoned,
}

impl From<Exhausted> for mlua::Error {
    fn from(exhausted: Exhausted) -> Self {
        Self::runtime(exhausted)
    }
}

impl From<Exhausted> for Vec<u8> {
    fn from(exhausted: Exhausted) -> Self {
        exhausted.to_string().into()
    }
}

#[derive(Default)]
pub(crate) struct Budget {
    /// Set by the ticker, and left set once the time is up.
    pub(super) is_check_due: Arc<AtomicBool>,
    /// Starts at the first reading of the clock, which is at most a tick late.
    timer: Cell<Option<CpuTimer>>,
    limit: Cell<Duration>,
    deleted_keys: Cell<usize>,
    exhausted: Cell<Option<Exhausted>>,
    pub(super) is_untimed: Cell<bool>,
}

impl Budget {
    pub(super) fn reset(&self, limit: Duration) {
        self.limit.set(limit);
        self.deleted_keys.set(0);
        self.timer.set(None);
        self.exhausted.set(None);
    }

    pub fn note_deleted_keys(&self, count: usize) {
        self.deleted_keys.update(|keys| keys + count);
    }

    fn extension(&self) -> Duration {
        let keys = self.deleted_keys.get().min(MAX_EXTENSIONS * KEYS_PER_EXTENSION);
        let extra = self.limit.get().saturating_sub(DEFAULT_SCRIPT_TIME);
        extra * keys as u32 / KEYS_PER_EXTENSION as u32
    }

    /// Once this has failed, it fails until the next request.
    #[inline]
    pub fn check(&self) -> Result<(), Exhausted> {
        if self.is_check_due.load(Ordering::Relaxed) { self.read_clock() } else { Ok(()) }
    }

    #[cold]
    pub(super) fn read_clock(&self) -> Result<(), Exhausted> {
        let limit = self.limit.get();
        match self.timer.get() {
            None => self.timer.set(Some(CpuTimer::start())),
            Some(_) if self.is_untimed.get() => {}
            Some(timer) if timer.elapsed() > limit + self.extension() => {
                self.exhaust(Exhausted::Time(limit))
            }
            Some(_) => {}
        }
        self.is_check_due.store(self.exhausted().is_some(), Ordering::Relaxed);
        self.exhausted().map_or(Ok(()), Err)
    }

    /// Stops the script at its next instruction.
    pub fn exhaust(&self, cause: Exhausted) {
        self.exhausted.update(|first| first.or(Some(cause)));
        self.is_check_due.store(true, Ordering::Relaxed);
    }

    pub(super) fn exhausted(&self) -> Option<Exhausted> {
        self.exhausted.get()
    }
}
