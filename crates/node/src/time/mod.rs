//! Cluster time, by which holds expire (rules T1 to T3).
//!
//! No node's clock is trusted alone. A request is evaluated only once most members have answered a
//! question about their clocks that was asked after it came. Every majority has a right clock, and
//! that was read between the request and its reply. So whatever most answers say was true at some
//! moment of the request, however the other clocks have stepped, leapt or stood still.
//!
//! The [`Timekeeper`] asks, and publishes the [`Bounds`] that the answers set in a [`ClusterClock`].
//! Each request is evaluated at a [`Moment`] taken from those.

mod bounds;
mod clock;
mod keeper;
mod machine;
mod moment;
mod queries;
mod readings;
mod referee;
mod schedule;
mod turns;

use bounds::Bounds;
pub(crate) use bounds::Timeline;
pub(crate) use clock::Estimate;
pub use clock::{ClusterClock, SavedClock};
pub(crate) use keeper::Timekeeper;
pub use keeper::{ClockStatus, ResetRefusal};
pub use machine::{Clocks, KernelClocks};
pub use moment::Moment;
pub(crate) use queries::Queries;
pub use queries::TimeReply;
pub(crate) use schedule::Wanted;

/// Milliseconds, signed: a time, or what a time is ahead of this node's monotonic clock.
pub(crate) type Time = i64;

/// Counts a process's questions about the time.
pub(crate) type Round = u64;

/// A hold may be 100 ms off. This much of that is for the doubt about its start, and the rest for
/// what right clocks differ by.
const TOLERANCE: u64 = 60;
/// That rest. A request that is overtaken by no more than this is in no new doubt.
const LEEWAY: u64 = 100 - TOLERANCE;
/// For the rounding of readings.
const SLACK: Time = 5;
