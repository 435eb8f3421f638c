//! One blocked command, which its port thread and its table share.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, LazyLock, Weak};
use std::time::Instant;

use foldhash::HashMap;
use parking_lot::Mutex;

use super::queues::Queues;

/// A program is only bytes, so an attempt finds its waiter here, by number.
static WAITERS: LazyLock<Mutex<HashMap<u64, Weak<Waiter>>>> = LazyLock::new(Mutex::default);
static NEXT_NUMBER: AtomicU64 = AtomicU64::new(0);

/// Sends a program to the node, as a request that arrived at the given time.
type Submit = Box<dyn Fn(&[u8], Instant) + Send + Sync>;

pub struct Waiter {
    /// Lower numbers are served first.
    pub number: u64,
    submit: Submit,
    /// Never lock the queues while holding this.
    state: Mutex<State>,
}

struct State {
    program: Vec<u8>,
    stage: Stage,
    /// Something has happened since its last attempt was evaluated, so it needs another.
    is_due: bool,
    /// Its next attempt is sent as soon as it can be, wherever it stands in its queues.
    skips_queue: bool,
    timed_out_at: Option<Instant>,
    purpose: Purpose,
    queues: Weak<Queues>,
}

/// Where its latest attempt is. A second one in flight could take a second element.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Sent,
    Evaluated,
    Answered,
}

/// What the attempt in flight is for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    Start,
    TakeOrWait,
    /// It was sent after the timeout, so its nil is a read like any other (rule W6).
    TakeOrGiveUp,
    Cancel(Cancellation),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Cancellation {
    WithNil,
    WithError(&'static str),
}

impl Waiter {
    pub fn next_number() -> u64 {
        NEXT_NUMBER.fetch_add(1, Relaxed)
    }

    /// The caller sends the first attempt, behind its connection's earlier requests.
    pub fn new(number: u64, program: Vec<u8>, submit: Submit) -> Arc<Self> {
        let state = Mutex::new(State {
            program,
            stage: Stage::Sent,
            is_due: false,
            skips_queue: false,
            timed_out_at: None,
            purpose: Purpose::Start,
            queues: Weak::new(),
        });
        let waiter = Arc::new(Self { number, submit, state });
        WAITERS.lock().insert(number, Arc::downgrade(&waiter));
        waiter
    }

    pub fn find(number: u64) -> Option<Arc<Self>> {
        WAITERS.lock().get(&number)?.upgrade()
    }

    pub fn purpose(&self) -> Purpose {
        self.state.lock().purpose
    }

    /// The port has been told that the attempt goes on waiting.
    pub fn keep_waiting(&self, new_program: &[u8]) {
        let mut state = self.state.lock();
        state.stage = Stage::Answered;
        if !new_program.is_empty() {
            state.program = new_program.to_vec();
        }
        if state.skips_queue {
            self.send_if_answered(&mut state);
        }
        let queues = state.queues.upgrade().filter(|_| state.is_due);
        drop(state);
        if let Some(queues) = queues {
            queues.resume_at(self.number);
        }
    }

    /// The port has its last answer.
    pub fn finish(&self, is_error: bool) {
        let queues = self.state.lock().queues.upgrade();
        if let Some(queues) = queues {
            queues.forget(self.number, is_error);
        }
    }

    pub fn time_out(&self, at: Instant) {
        let mut state = self.state.lock();
        state.timed_out_at = Some(at);
        self.send_soon(&mut state);
    }

    /// No attempt that is evaluated from now on takes anything.
    pub fn cancel(&self, how: Cancellation) {
        let mut state = self.state.lock();
        state.purpose = Purpose::Cancel(how);
        self.send_soon(&mut state);
    }

    pub(super) fn retry(&self) {
        self.send_soon(&mut self.state.lock());
    }

    pub(super) fn note_evaluated(&self, queues: Weak<Queues>) {
        let mut state = self.state.lock();
        (state.stage, state.is_due, state.queues) = (Stage::Evaluated, false, queues);
    }

    /// Returns false if it was due already.
    pub(super) fn make_due(&self) -> bool {
        !std::mem::replace(&mut self.state.lock().is_due, true)
    }

    /// Returns false if it is due but cannot be sent yet, so that those behind it must wait.
    pub(super) fn send_if_due(&self) -> bool {
        let mut state = self.state.lock();
        if state.is_due {
            self.send_if_answered(&mut state);
        }
        !state.is_due || state.stage == Stage::Sent
    }

    fn send_soon(&self, state: &mut State) {
        state.skips_queue = true;
        self.send_if_answered(state);
    }

    fn send_if_answered(&self, state: &mut State) {
        if state.stage != Stage::Answered {
            return;
        }
        (state.stage, state.skips_queue) = (Stage::Sent, state.timed_out_at.is_some());
        match (state.purpose, state.timed_out_at) {
            (Purpose::Cancel(_), _) => {}
            (_, None) => state.purpose = Purpose::TakeOrWait,
            (_, Some(_)) => state.purpose = Purpose::TakeOrGiveUp,
        }
        (self.submit)(&state.program, state.timed_out_at.unwrap_or_else(Instant::now));
    }
}

impl Drop for Waiter {
    fn drop(&mut self) {
        WAITERS.lock().remove(&self.number);
    }
}
