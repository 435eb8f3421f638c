//! Rule F5: a voter that may have forgotten its votes and its log does no harm.
//!
//! A disk that was emptied or restored looks healthy from inside, so every start is treated as if
//! it had forgotten. The rule has two sides, both free of I/O:
//!
//! - [`Recovery`]: the restarted voter learns from the others what it may have promised and stored.
//! - [`Tally`]: a candidate or leader never completes a majority with the word of an earlier run,
//!   because the recovery may have missed that majority while it was still forming.
//!
//! It holds as long as one disk at a time has forgotten. `model` checks it.

#[cfg(test)]
mod model;
mod recovery;
mod tally;

pub use recovery::{DurableState, Recovery};
pub use tally::{RunId, Stamp, Tally, Verdict};
