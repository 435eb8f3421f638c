//! Linearizability from outside: searches for an order of the requests that explains their replies.
//!
//! - A write of unknown outcome never returns. To put it after everything else is to drop it.
//! - A stale read is called at the start of time: it must show a state that existed by its reply.
//! - Order on a connection, and on a replica, is kept through the set of steps already taken.

use std::cell::Cell;
use std::fmt::Debug;
use std::hash::Hash;
use std::marker::PhantomData;

use porcupine_rs::Model;

use crate::replies::{Exchange, Outcome};

const MAX_STEPS: u64 = 20_000_000;
/// One bit of a `u128` for each.
pub const MAX_CALLS: usize = 128;
/// Later than any real time, and earlier than the return of an unknown write.
pub const END_OF_TIME: Micros = i64::MAX as Micros - 1;

pub type Micros = u64;

thread_local! {
    /// The checker's own timeout would cost a thread for each search.
    static STEPS_LEFT: Cell<u64> = const { Cell::new(0) };
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Legal,
    Illegal,
    Unfinished,
}

/// Some keys as one sequential object.
pub trait Object: Clone + Debug + Default + Eq + Hash + Send + Sync + 'static {
    /// A request, with its reply if that is known.
    type Action: Clone + Debug + Send + Sync;

    /// Returns whether the reply is possible.
    fn apply(&mut self, action: &Self::Action, moment: Moment) -> bool;
}

pub struct Call<A> {
    /// Its times are in microseconds.
    pub exchange: Exchange,
    /// The node that it went to, if it is a stale read.
    pub stale_at: Option<u16>,
    pub action: A,
}

/// The earliest and latest time at which something happens.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Span {
    pub from: Micros,
    pub until: Micros,
}

/// When, and how, a request ran.
#[derive(Clone, Copy, Debug)]
pub struct Moment {
    /// When the node read its clock for it.
    pub time: Span,
    pub is_stale: bool,
}

#[derive(Clone, Debug)]
struct Step<A> {
    action: A,
    moment: Moment,
    index: usize,
    /// Answered calls that must come earlier, and those that must come later.
    earlier: u128,
    later: u128,
}

#[derive(Clone)]
struct Ordered<O>(PhantomData<O>);

/// `calls` are in the order in which they were sent.
pub fn judge<O: Object>(calls: &[Call<O::Action>]) -> Verdict {
    assert!(calls.len() <= MAX_CALLS, "a search takes at most {MAX_CALLS} calls");
    let matters = |&index: &usize| calls[index].exchange.may_have_run();
    let history = (0..calls.len()).filter(matters).map(|index| describe::<O>(calls, index));
    STEPS_LEFT.set(MAX_STEPS);
    match porcupine_rs::check_operations(&Vec::from_iter(history)) {
        true => Verdict::Legal,
        false if STEPS_LEFT.get() == 0 => Verdict::Unfinished,
        false => Verdict::Illegal,
    }
}

fn describe<O: Object>(
    calls: &[Call<O::Action>],
    index: usize,
) -> porcupine_rs::Operation<Ordered<O>> {
    let Call { exchange: this, stale_at, action } = &calls[index];
    let is_ordered = |other: &Call<_>| match stale_at {
        Some(_) => other.stale_at == *stale_at,
        None => other.exchange.connection == this.connection,
    };
    let answered = (0..).zip(calls).filter(|(_, it)| it.exchange.outcome == Outcome::Answered);
    let ordered = answered.filter(|(_, it)| is_ordered(it));
    let ordered = ordered.fold(0u128, |bits, (index, _)| bits | 1 << index);
    let (earlier, later) = (ordered & ((1 << index) - 1), ordered >> index >> 1 << index << 1);
    let (is_stale, is_answered) = (stale_at.is_some(), this.outcome == Outcome::Answered);
    // A stale read may be of any age, and the time of a final read is not recorded.
    let from = if is_stale || this.sent_at == END_OF_TIME { 0 } else { this.sent_at };
    let time = Span { from, until: if is_answered { this.ended_at } else { END_OF_TIME } };
    porcupine_rs::Operation {
        client_id: None,
        call_time: if is_stale { 0 } else { this.sent_at as i64 },
        return_time: if is_answered { this.ended_at as i64 } else { i64::MAX },
        op: Step {
            action: action.clone(),
            moment: Moment { time, is_stale },
            index,
            earlier,
            later,
        },
        metadata: None,
    }
}

impl<O: Object> Model for Ordered<O> {
    /// With the steps that have been taken: bits, by the calls' indexes.
    type State = (O, u128);
    type Op = Step<O::Action>;
    type Metadata = ();

    fn init() -> Self::State {
        (O::default(), 0)
    }

    fn step((object, taken): &Self::State, step: &Self::Op) -> (bool, Self::State) {
        let steps_left = STEPS_LEFT.replace(STEPS_LEFT.get().saturating_sub(1));
        let mut next = (object.clone(), taken | 1 << step.index);
        let is_in_order = taken & step.earlier == step.earlier;
        // An unknown write that a later one of its connection has passed was never applied.
        let is_dropped = taken & step.later != 0;
        let is_legal = steps_left > 0
            && is_in_order
            && (is_dropped || next.0.apply(&step.action, step.moment));
        (is_legal, next)
    }
}
