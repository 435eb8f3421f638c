//! Keeps a busy node's workers in step with its links (`journal/one-beat.md`).
//!
//! A write passes between the links and the other stages four times. If each worker rested by its own
//! timer, it would wait for half a rest at each. So only the links' worker does, and the others begin
//! their cycles as soon as it has handed them their work.

use std::sync::{Condvar, Mutex};
use std::time::Duration;

#[derive(Default)]
pub struct Beat {
    state: Mutex<State>,
    has_come: Condvar,
}

#[derive(Default)]
struct State {
    count: u64,
    is_awaited: bool,
}

impl Beat {
    /// It costs no system call unless a worker waits.
    pub fn give(&self) {
        let mut state = self.state.lock().expect("no holder panics");
        state.count += 1;
        if std::mem::take(&mut state.is_awaited) {
            drop(state);
            self.has_come.notify_all();
        }
    }

    /// Returns once there has been a beat since the one that was `seen`, or after `patience`.
    pub fn await_next(&self, seen: &mut u64, patience: Duration) {
        let state = self.state.lock().expect("no holder panics");
        let is_waiting = |state: &mut State| {
            state.is_awaited |= state.count == *seen;
            state.count == *seen
        };
        let woken = self.has_come.wait_timeout_while(state, patience, is_waiting);
        *seen = woken.expect("no holder panics").0.count;
    }
}
