//! Workloads: what to send, and which answers a correct store may give. They do no I/O.
//!
//! Each load thread has keys of its own (but for the one counter), so its checks need no locks.

mod counter;
mod on_sale;
mod plain;
mod text;

use braidstream_seats::resp::Value;

pub(crate) use counter::Counter;
pub(crate) use on_sale::{OnSale, sections_by_share};
pub(crate) use plain::Plain;
pub(crate) use text::run_name;

/// What a right answer says that its request did.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Effect {
    Wrote,
    Refused,
    Read { keys: u64 },
}

/// What is known of a request that got no answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Loss {
    NotApplied,
    /// It may have been applied, or may yet be, at any later time.
    Unknown,
}

/// The request took effect between these two times.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Times {
    pub sent_ms: u32,
    pub answered_ms: u32,
}

/// A right answer's effect, or the description of a wrong one.
pub(crate) type Verdict = Result<Effect, String>;

/// Every `Op` that a workload hands out comes back exactly once, to `check` or to `lost`.
pub(crate) trait Workload {
    type Op: Copy;

    /// This thread's part of the traffic, relative to the other threads' weights.
    fn weight(&self) -> f64 {
        1.0
    }

    /// A script that every connection loads first.
    fn script(&self) -> Option<&'static str> {
        None
    }

    /// The next request to send before the load starts.
    fn prepare(&mut self) -> Option<Self::Op> {
        None
    }

    /// Says when the first request of the load is due.
    fn start(&mut self, _start_ms: u32) {}

    /// The next request, and whether it counts towards the rate.
    fn next(&mut self, now_ms: u32) -> (Self::Op, bool);

    /// The next read of the final check, which covers about `percent` of the keys. No write is open.
    fn read_back(&mut self, percent: u32) -> Option<Self::Op>;

    fn slot(&self, op: &Self::Op) -> u16;

    fn is_read(op: &Self::Op) -> bool;

    /// Whether it is a write that does the same whenever and however often it is applied.
    /// Such a write is sent again until it is answered.
    fn is_repeatable_write(_op: &Self::Op) -> bool {
        false
    }

    /// Appends the request's commands, and returns their number. Only the last reply is checked.
    fn encode(&mut self, op: &Self::Op, now_ms: u32, out: &mut Vec<u8>) -> u8;

    fn check<B: AsRef<[u8]>>(&mut self, op: Self::Op, reply: &Value<B>, times: Times) -> Verdict;

    fn lost(&mut self, op: Self::Op, loss: Loss);
}

/// The weight of the item of `rank` (from 0) in a Zipf distribution with exponent 0.99.
fn zipf_weight(rank: usize) -> f64 {
    ((rank + 1) as f64).powf(-0.99)
}

/// Whether the item with this number is in a sample of `percent`.
fn is_sampled(id: u32, percent: u32) -> bool {
    text::mix(id.into()) % 100 < percent.into()
}
