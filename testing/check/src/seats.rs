//! The [model](crate::model) as an object for the [search](crate::search), which knows no deadlines.
//!
//! A hold's time runs from some moment between its request and its reply. A request answered before
//! it can be up must find the hold, and one sent after it must be up must not. Once gone, it never
//! comes back. Only a stale read may still show an overdue hold, until it has gone.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::expiry::{early_by, late_by};
use crate::model::{self, KEYS, Reply};
use crate::search::{Micros, Moment, Object, Span};

const NEVER: Span = Span { from: Micros::MAX, until: Micros::MAX };
const ANY_TIME: Span = Span { from: 0, until: Micros::MAX };
/// Of a hold that has ended for the active, which may not have logged that yet.
const OVERDUE: Span = Span { from: 0, until: 0 };

/// How long a hold lasts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Life {
    /// Longer than any run and clock step together.
    Long,
    /// It may end at any moment. Histories of 0.1.0 have these in place of `Millis`.
    Brief,
    Millis(u16),
}

pub type Command = model::Command<u32, Life>;
type State = [Option<model::Item<u32, Span>>; KEYS];

/// Commands that run as one step, each with its reply if the client has seen that.
#[derive(Clone, Debug)]
pub struct Transaction(pub Vec<(Command, Option<Reply<u32>>)>);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Seats(State);

impl model::Value for u32 {
    fn from_count(count: i64) -> Self {
        count as Self
    }

    fn to_count(&self) -> i64 {
        (*self).into()
    }
}

impl Life {
    /// When a hold is due that was made in this span.
    fn due(self, made: Span) -> Span {
        let after = |time: Micros, millis| time.saturating_add(Micros::from(millis) * 1000);
        match self {
            Self::Long => NEVER,
            Self::Brief => ANY_TIME,
            Self::Millis(it) => Span { from: after(made.from, it), until: after(made.until, it) },
        }
    }
}

impl Transaction {
    /// The state that it leaves, if its replies are right. An active does not see `overdue` holds,
    /// though they stay in the state until a reply depends on their end.
    fn run(&self, mut state: State, overdue: u8, time: Span) -> Option<State> {
        let (mut seen, deadline) = (without(state, overdue), |life: &Life| life.due(time));
        for (command, known) in &self.0 {
            let reply = command.run(&mut state, deadline);
            let is_alike = overdue == 0 || command.run(&mut seen, deadline) == reply;
            if !is_alike || known.is_some_and(|known| known != reply) {
                return None;
            }
        }
        Some(state)
    }
}

impl Seats {
    /// Bits, by key, of the holds whose span of being due passes `test`.
    fn holds(&self, test: impl Fn(Span) -> bool) -> u8 {
        let passes = |&key: &usize| self.0[key].and_then(|it| it.expires_at).is_some_and(&test);
        (0..KEYS).filter(passes).fold(0, |bits, key| bits | 1 << key)
    }
}

impl Object for Seats {
    type Action = Transaction;

    fn apply(&mut self, transaction: &Transaction, Moment { time, is_stale }: Moment) -> bool {
        let micros = Duration::from_micros;
        for due in self.0.iter_mut().flatten().filter_map(|item| item.expires_at.as_mut()) {
            if late_by(micros(due.until), micros(time.from)).is_some() {
                *due = OVERDUE;
            }
        }
        let may_end = self.holds(|due| early_by(micros(due.from), micros(time.until)).is_none());
        let overdue = if is_stale { 0 } else { self.holds(|due| due == OVERDUE) };
        // An unknown write that changes nothing explains nothing, so it is made to succeed if it can.
        let is_unknown = transaction.0.iter().all(|(_, reply)| reply.is_none());
        // Each set comes after its subsets, so no hold ends that the replies do not ask for.
        let after = (0..=may_end).filter(|ended| ended & !may_end == 0).find_map(|ended| {
            let before = without(self.0, ended);
            let after = transaction.run(before, overdue & !ended, time);
            after.filter(|after| !is_unknown || *after != before)
        });
        // Replicas of release 0.1.0 hid an overdue hold by their own clocks, and did not end it.
        if !is_stale || self.holds(|due| due == ANY_TIME) == 0 {
            self.0 = after.unwrap_or(self.0);
        }
        after.is_some() || is_unknown
    }
}

fn without(state: State, keys: u8) -> State {
    std::array::from_fn(|key| state[key].filter(|_| keys >> key & 1 == 0))
}
