//! Rule F5: a voter that may have forgotten its votes and its log does no harm.
//!
//! A disk that was emptied or restored looks healthy from inside, so a start is treated as if it
//! had forgotten, unless the boot record shows otherwise (F9). The rule has three parts, all free of I/O:
//!
//! - [`Recovery`]: the restarted voter learns from the others what it may have promised and stored.
//! - [`Runs`]: those others record its run, which silences an earlier process that is still alive.
//! - [`Tally`]: a candidate or leader never completes a majority with the word of an earlier run,
//!   because the recovery may have missed that majority while it was still forming.
//!
//! It holds as long as one disk at a time has forgotten. `model` checks it.

#[cfg(test)]
mod model;
mod recovery;
mod runs;
mod tally;

pub use recovery::{DurableState, Recovery};
pub use runs::{Run, RunId, Runs};
pub use tally::{Tally, Verdict};
