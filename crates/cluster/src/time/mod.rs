//! Rule T1: the time by which holds expire.

mod clock;

pub use clock::ClusterClock;

/// Nanoseconds: a reading of a clock, or the difference between two.
pub type Nanos = i64;

const MILLISECOND: Nanos = 1_000_000;
