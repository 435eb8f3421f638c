//! One waiter's series of attempts: where the latest is, and when to send the next.
//!
//! ```text
//! Arrived ──> Evaluated ──> Leaving
//!              ▲     │
//!            Sent <─ Waiting
//! ```
//!
//! The waiter can end in any of these, since the node may refuse an attempt at any time.

use std::time::Instant;

use crate::resp::{Protocol, write};

/// Sends a program to the node, as a request that arrived at the given time. The flag says that
/// the waiter was woken for something that it can take.
pub type Submit = Box<dyn Fn(&[u8], Instant, bool) + Send + Sync>;

pub struct Attempts {
    program: Vec<u8>,
    submit: Submit,
    pub(super) deadline: Option<Instant>,
    pub(super) stage: Stage,
    pub(super) purpose: Purpose,
    /// Something has happened since its last attempt was evaluated, so it needs another.
    pub(super) is_due: bool,
    /// What has happened is that there is something for it to take.
    pub(super) has_supply: bool,
    /// Its next attempt is sent as soon as it can be, wherever it stands in its lines.
    skips_line: bool,
    /// See [`Terms::only_looks`].
    pub(super) only_looks: bool,
    /// Its gateway has asked for that before, so it takes only what it has been shown.
    pub(super) has_looked: bool,
    /// How often in a row all that it was shown had gone, and more had come.
    pub(super) misses: u8,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Stage {
    /// The first attempt is on its way to the table.
    Arrived,
    /// The node has a result, which it may yet drop and evaluate again.
    Evaluated,
    /// No attempt is in flight. Only now may one be sent: a second could take a second element.
    Waiting,
    /// A later attempt is on its way to the table.
    Sent,
    /// Its last reply is on its way, and it stands in no line.
    Leaving,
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

/// What a gateway says of an attempt, since the node sees neither its client nor its timeout.
#[derive(Clone, Copy, Default)]
pub struct Terms {
    /// It was sent after the timeout, so the node answers nil if there is nothing.
    pub is_last: bool,
    /// The node has shown it no element. One that is there now may have been pushed after its client
    /// left, so it is only told that there is one, by [its reply](super::READY) or by a wake.
    pub only_looks: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Cancellation {
    WithNil,
    WithError(&'static str),
    /// The port decides what its client is told.
    Withdrawn,
}

impl Cancellation {
    pub fn write_reply(self, out: &mut Vec<u8>, protocol: Protocol) {
        match self {
            Self::WithNil => write::null_array(out, protocol),
            Self::WithError(text) => write::error(out, text),
            Self::Withdrawn => out.extend_from_slice(super::WITHDRAWN),
        }
    }
}

impl Attempts {
    pub fn new(program: Vec<u8>, deadline: Option<Instant>, submit: Submit) -> Self {
        let (stage, purpose) = (Stage::Arrived, Purpose::Start);
        Self {
            program,
            submit,
            deadline,
            stage,
            purpose,
            is_due: false,
            has_supply: false,
            skips_line: false,
            only_looks: false,
            has_looked: false,
            misses: 0,
        }
    }

    pub(super) fn keep_waiting(&mut self, new_program: &[u8]) {
        self.stage = Stage::Waiting;
        if !new_program.is_empty() {
            self.program = new_program.to_vec();
        }
        if self.skips_line {
            self.send_if_waiting();
        }
    }

    /// Returns false if it goes first but cannot be sent yet, so that those behind it must wait.
    pub(super) fn send_if_due(&mut self) -> bool {
        if self.is_due {
            self.send_if_waiting();
        }
        match self.stage {
            Stage::Arrived => false,
            Stage::Evaluated => !self.is_due,
            Stage::Waiting | Stage::Sent | Stage::Leaving => true,
        }
    }

    pub(super) fn send_soon(&mut self) {
        self.skips_line = true;
        self.send_if_waiting();
    }

    fn send_if_waiting(&mut self) {
        if self.stage != Stage::Waiting {
            return;
        }
        let now = Instant::now();
        let timed_out_at = self.deadline.filter(|at| *at <= now);
        (self.stage, self.skips_line) = (Stage::Sent, timed_out_at.is_some());
        match (self.purpose, timed_out_at) {
            (Purpose::Cancel(_), _) => {}
            (_, None) => self.purpose = Purpose::TakeOrWait,
            (_, Some(_)) => self.purpose = Purpose::TakeOrGiveUp,
        }
        // The node's time limit counts from this date, so the last reply comes in time.
        (self.submit)(&self.program, timed_out_at.unwrap_or(now), self.has_supply);
    }
}
