//! Rule T1: the time by which holds expire.
//!
//! On each node, cluster time is the monotonic clock plus an offset. The node polls the other
//! members' clocks in [`Round`]s, [`Steering`] turns each round into an offset, and a
//! [`ClusterClock`] serves the result. Only the last of these reads a clock.

mod clock;
mod round;
mod steering;

pub use clock::ClusterClock;
pub(crate) use clock::{monotonic, wall};
pub use round::{Reading, Round};
pub use steering::{MAX_SKEW, Steering, Trouble};

/// Nanoseconds: a reading of a clock, or the difference between two.
pub type Nanos = i64;

pub const MILLISECOND: Nanos = 1_000_000;
