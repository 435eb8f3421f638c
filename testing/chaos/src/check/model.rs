//! A section as one sequential object, for the linearizability checker.
//!
//! - A brief hold may vanish at any step, since no clock is trusted. It never comes back.
//! - A write of unknown outcome never returns. To put it after everything else is to drop it.
//! - A stale read is called at the start of time: it must show a state that existed by its reply.
//! - Order on a connection, and on a replica, is kept through the set of steps already taken.

use std::cell::Cell;

use porcupine_rs::Model;

use crate::history::{Buyer, Contents, FREE, Operation, Reply, Request};

const MAX_STEPS: u64 = 20_000_000;

thread_local! {
    /// The checker's own timeout would cost a thread for each section.
    static STEPS_LEFT: Cell<u64> = const { Cell::new(0) };
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Legal,
    Illegal,
    Unfinished,
}

#[derive(Clone)]
struct SectionModel;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    contents: Contents,
    is_brief: [bool; 2],
    /// Bits, by the operations' indexes.
    taken: u128,
}

#[derive(Clone, Copy, Debug)]
struct Step {
    index: u8,
    request: Request,
    /// `None` if the outcome is unknown.
    reply: Option<Reply>,
    /// Answered operations that must come earlier, and those that must come later.
    earlier: u128,
    later: u128,
}

/// `operations` are in the order in which they were sent.
pub fn judge(operations: &[Operation]) -> Verdict {
    let matters =
        |it: &Operation| it.reply.is_answer() || it.request.is_write() && it.reply.is_unknown();
    let indexed = operations.iter().enumerate().filter(|(_, it)| matters(it));
    let history: Vec<_> = indexed.map(|(index, _)| describe(operations, index)).collect();
    STEPS_LEFT.set(MAX_STEPS);
    match porcupine_rs::check_operations(&history) {
        true => Verdict::Legal,
        false if STEPS_LEFT.get() == 0 => Verdict::Unfinished,
        false => Verdict::Illegal,
    }
}

fn describe(operations: &[Operation], index: usize) -> porcupine_rs::Operation<SectionModel> {
    let this = operations[index];
    let is_stale = this.request == Request::StaleRead;
    let is_ordered = |other: &Operation| match is_stale {
        true => other.request == Request::StaleRead && other.node == this.node,
        false => other.connection == this.connection,
    };
    let ordered = (0..).zip(operations).filter(|(_, it)| is_ordered(it) && it.reply.is_answer());
    let ordered = ordered.fold(0u128, |bits, (index, _)| bits | 1 << index);
    let (earlier, later) = (ordered & ((1 << index) - 1), ordered >> index >> 1 << index << 1);
    let reply = Some(this.reply).filter(|reply| reply.is_answer());
    porcupine_rs::Operation {
        client_id: None,
        call_time: if is_stale { 0 } else { this.sent_at as i64 },
        return_time: if reply.is_some() { this.ended_at() as i64 } else { i64::MAX },
        op: Step { index: index as u8, request: this.request, reply, earlier, later },
        metadata: None,
    }
}

impl Model for SectionModel {
    type State = State;
    type Op = Step;
    type Metadata = ();

    fn init() -> State {
        State::default()
    }

    fn step(state: &State, step: &Step) -> (bool, State) {
        let steps_left = STEPS_LEFT.replace(STEPS_LEFT.get().saturating_sub(1));
        let mut next = State { taken: state.taken | 1 << step.index, ..*state };
        let is_in_order = state.taken & step.earlier == step.earlier;
        // An unknown write that a later one of its connection has passed was never applied.
        let is_dropped = state.taken & step.later != 0;
        (steps_left > 0 && is_in_order && (is_dropped || next.apply(step)), next)
    }
}

impl State {
    /// Returns whether the reply is possible.
    fn apply(&mut self, &Step { index, request, reply, .. }: &Step) -> bool {
        let me = index + 1;
        let refused = reply == Some(Reply::Applied(false));
        match request {
            Request::Hold { seat, .. } if let Some(Reply::Holder(holder @ 1..)) = reply => {
                self.holder(seat) == holder
            }
            Request::Hold { seat, is_brief } => {
                self.put_if(self.may_be_free(seat), &[seat], me, is_brief) || reply.is_none()
            }
            Request::HoldBoth { .. } if refused => self.contents.seats != [FREE; 2],
            Request::HoldBoth { is_brief } => {
                let are_free = self.may_be_free(0) && self.may_be_free(1);
                self.put_if(are_free, &[0, 1], me, is_brief) || reply.is_none()
            }
            Request::Confirm { seat, holder } | Request::Release { seat, holder } if refused => {
                self.holder(seat) != holder || self.expire(seat)
            }
            Request::Confirm { seat, holder } => {
                self.put_if(self.holder(seat) == holder, &[seat], me, false) || reply.is_none()
            }
            Request::Release { seat, holder } => {
                self.put_if(self.holder(seat) == holder, &[seat], FREE, false) || reply.is_none()
            }
            Request::Count | Request::Assign | Request::Clear => {
                let buyer = if request == Request::Assign { me } else { FREE };
                self.put_if(request != Request::Count, &[0, 1], buyer, false);
                self.contents.count += 1;
                reply.is_none_or(|reply| reply == Reply::Counted(self.contents.count))
            }
            Request::Read => self.shows(reply),
            // A replica hides an overdue hold by its own clock, which expires nothing.
            Request::StaleRead => { *self }.shows(reply),
        }
    }

    fn shows(&mut self, reply: Option<Reply>) -> bool {
        let Some(Reply::Contents(seen)) = reply else { return false };
        for seat in [0, 1].into_iter().filter(|&seat| seen.seats[usize::from(seat)] == FREE) {
            self.expire(seat);
        }
        seen == self.contents
    }

    fn holder(&self, seat: u8) -> Buyer {
        self.contents.seats[usize::from(seat & 1)]
    }

    fn may_be_free(&self, seat: u8) -> bool {
        self.holder(seat) == FREE || self.is_brief[usize::from(seat & 1)]
    }

    fn expire(&mut self, seat: u8) -> bool {
        self.put_if(self.may_be_free(seat), &[seat], FREE, false)
    }

    fn put_if(&mut self, condition: bool, seats: &[u8], buyer: Buyer, is_brief: bool) -> bool {
        for seat in seats.iter().filter(|_| condition).map(|seat| usize::from(seat & 1)) {
            (self.contents.seats[seat], self.is_brief[seat]) = (buyer, is_brief);
        }
        condition
    }
}
