//! A section as one sequential object, for the linearizability checker.
//!
//! - A hold's time runs from some moment between its request and its reply. A request answered
//!   before it can be up must find the hold, and one sent after it must be up must not. Once gone,
//!   it never comes back. Only a stale read may still show an overdue hold, until it has gone.
//! - A write of unknown outcome never returns. To put it after everything else is to drop it.
//! - A stale read is called at the start of time: it must show a state that existed by its reply.
//! - Order on a connection, and on a replica, is kept through the set of steps already taken.

use std::cell::Cell;
use std::fmt::Debug;
use std::hash::Hash;
use std::marker::PhantomData;

use porcupine_rs::Model;

use crate::history::{Buyer, Contents, FREE, Life, Micros, Operation, Reply, Request};

const MAX_STEPS: u64 = 20_000_000;
/// How far a hold may end from its time.
const EXPIRY_TOLERANCE: Micros = 100_000;
/// Later than any real time, and earlier than the return of an unknown write.
pub const END_OF_TIME: Micros = i64::MAX as Micros - 1;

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

pub trait Object: Clone + Debug + Eq + Hash + Send + Sync + 'static {
    fn new() -> Self;

    /// Returns whether the reply is possible.
    fn apply(&mut self, step: &Step) -> bool;
}

#[derive(Clone)]
struct SectionModel<O>(PhantomData<O>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Seats {
    contents: Contents,
    expiries: [Span; 2],
}

/// The earliest and latest time at which something happens.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Span {
    from: Micros,
    until: Micros,
}

impl Span {
    const NEVER: Self = Self { from: Micros::MAX, until: Micros::MAX };
    const ANY_TIME: Self = Self { from: 0, until: Micros::MAX };
    /// Of a hold that has ended for the active, which may not have logged that yet.
    const OVERDUE: Self = Self { from: 0, until: 0 };

    /// When a hold ends that was made in this span.
    fn expiry(self, life: Life) -> Self {
        match life {
            Life::Long => Self::NEVER,
            Life::Brief => Self::ANY_TIME,
            Life::Millis(millis) => {
                let life = Micros::from(millis) * 1000;
                let from = self.from.saturating_add(life).saturating_sub(EXPIRY_TOLERANCE);
                Self { from, until: self.until.saturating_add(life + EXPIRY_TOLERANCE) }
            }
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Step {
    /// When the node read its clock for this request.
    time: Span,
    pub index: u8,
    pub request: Request,
    /// `None` if the outcome is unknown.
    pub reply: Option<Reply>,
    /// Answered operations that must come earlier, and those that must come later.
    earlier: u128,
    later: u128,
}

/// `operations` are in the order in which they were sent.
pub fn judge<O: Object>(operations: &[Operation]) -> Verdict {
    let matters =
        |it: &Operation| it.reply.is_answer() || it.request.is_write() && it.reply.is_unknown();
    let indexed = operations.iter().enumerate().filter(|(_, it)| matters(it));
    let history: Vec<_> = indexed.map(|(index, _)| describe::<O>(operations, index)).collect();
    STEPS_LEFT.set(MAX_STEPS);
    match porcupine_rs::check_operations(&history) {
        true => Verdict::Legal,
        false if STEPS_LEFT.get() == 0 => Verdict::Unfinished,
        false => Verdict::Illegal,
    }
}

fn describe<O: Object>(
    operations: &[Operation],
    index: usize,
) -> porcupine_rs::Operation<SectionModel<O>> {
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
    // A stale read may be of any age, and the time of the final read is not recorded.
    let from = if is_stale || this.sent_at == END_OF_TIME { 0 } else { this.sent_at };
    let time = Span { from, until: if reply.is_some() { this.ended_at() } else { END_OF_TIME } };
    porcupine_rs::Operation {
        client_id: None,
        call_time: if is_stale { 0 } else { this.sent_at as i64 },
        return_time: if reply.is_some() { this.ended_at() as i64 } else { i64::MAX },
        op: Step { time, index: index as u8, request: this.request, reply, earlier, later },
        metadata: None,
    }
}

impl<O: Object> Model for SectionModel<O> {
    /// With the steps that have been taken: bits, by the operations' indexes.
    type State = (O, u128);
    type Op = Step;
    type Metadata = ();

    fn init() -> Self::State {
        (O::new(), 0)
    }

    fn step((object, taken): &Self::State, step: &Step) -> (bool, Self::State) {
        let steps_left = STEPS_LEFT.replace(STEPS_LEFT.get().saturating_sub(1));
        let mut next = (object.clone(), taken | 1 << step.index);
        let is_in_order = taken & step.earlier == step.earlier;
        // An unknown write that a later one of its connection has passed was never applied.
        let is_dropped = taken & step.later != 0;
        (steps_left > 0 && is_in_order && (is_dropped || next.0.apply(step)), next)
    }
}

impl Object for Seats {
    fn new() -> Self {
        Self { contents: Contents::default(), expiries: [Span::NEVER; 2] }
    }

    fn apply(&mut self, &Step { time, index, request, reply, .. }: &Step) -> bool {
        let me = index + 1;
        let refused = reply == Some(Reply::Applied(false));
        for expiry in self.expiries.iter_mut().filter(|it| it.until < time.from) {
            *expiry = Span::OVERDUE;
        }
        match request {
            Request::Hold { seat, .. } if let Some(Reply::Holder(holder @ 1..)) = reply => {
                self.holder(seat) == holder
            }
            Request::Hold { seat, life } => {
                let is_free = self.may_be_free(seat, time);
                self.put_if(is_free, &[seat], me, time.expiry(life)) || reply.is_none()
            }
            Request::HoldBoth { .. } if refused => [0, 1].map(|it| self.holder(it)) != [FREE; 2],
            Request::HoldBoth { life } => {
                let are_free = self.may_be_free(0, time) && self.may_be_free(1, time);
                self.put_if(are_free, &[0, 1], me, time.expiry(life)) || reply.is_none()
            }
            Request::Confirm { seat, holder } | Request::Release { seat, holder } if refused => {
                // Its holder is told that a hold is over only once that is logged.
                self.contents.seats[usize::from(seat & 1)] != holder || self.expire(seat, time)
            }
            Request::Confirm { seat, holder } => {
                self.put_if(self.holder(seat) == holder, &[seat], me, Span::NEVER)
                    || reply.is_none()
            }
            Request::Release { seat, holder } => {
                self.put_if(self.holder(seat) == holder, &[seat], FREE, Span::NEVER)
                    || reply.is_none()
            }
            Request::Count | Request::Assign | Request::Clear => {
                let buyer = if request == Request::Assign { me } else { FREE };
                self.put_if(request != Request::Count, &[0, 1], buyer, Span::NEVER);
                self.contents.count += 1;
                reply.is_none_or(|reply| reply == Reply::Counted(self.contents.count))
            }
            Request::Read => self.shows(reply, time) && !self.expiries.contains(&Span::OVERDUE),
            // Replicas of release 0.1.0 hid an overdue hold by their own clocks.
            Request::StaleRead if self.expiries.contains(&Span::ANY_TIME) => {
                { *self }.shows(reply, time)
            }
            Request::StaleRead => self.shows(reply, time),
            Request::Chart(_) => false,
        }
    }
}

impl Seats {
    fn shows(&mut self, reply: Option<Reply>, time: Span) -> bool {
        let Some(Reply::Contents(seen)) = reply else { return false };
        for seat in [0, 1].into_iter().filter(|&seat| seen.seats[usize::from(seat)] == FREE) {
            self.expire(seat, time);
        }
        seen == self.contents
    }

    fn holder(&self, seat: u8) -> Buyer {
        match self.expiry(seat) {
            Span::OVERDUE => FREE,
            _ => self.contents.seats[usize::from(seat & 1)],
        }
    }

    fn expiry(&self, seat: u8) -> Span {
        self.expiries[usize::from(seat & 1)]
    }

    fn may_be_free(&self, seat: u8, time: Span) -> bool {
        self.holder(seat) == FREE || self.expiry(seat).from <= time.until
    }

    fn expire(&mut self, seat: u8, time: Span) -> bool {
        self.put_if(self.may_be_free(seat, time), &[seat], FREE, Span::NEVER)
    }

    fn put_if(&mut self, condition: bool, seats: &[u8], buyer: Buyer, expiry: Span) -> bool {
        for seat in seats.iter().filter(|_| condition).map(|seat| usize::from(seat & 1)) {
            (self.contents.seats[seat], self.expiries[seat]) = (buyer, expiry);
        }
        condition
    }
}
