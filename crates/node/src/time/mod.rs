//! Cluster time, by which holds expire (rules T1 to T3).
//!
//! Each node keeps a steady clock, and none is trusted alone. A hold ends only at a time that most
//! members have said they reached. It is acknowledged only once most of them, asked after its
//! request came, have said that its start was not in their past.
//!
//! The [`Timekeeper`] gathers those readings over the links, and publishes what they allow in a
//! [`ClusterClock`]. Each request is evaluated at a [`Moment`] taken from that.

mod claims;
mod clock;
mod keeper;
mod moment;
mod readings;

pub(crate) use clock::Estimate;
pub use clock::{Clocks, ClusterClock};
pub use keeper::ClockStatus;
pub(crate) use keeper::Timekeeper;
pub use moment::Moment;

/// Milliseconds, signed: a time, or what a time is ahead of this node's monotonic clock.
pub(crate) type Time = i64;

/// A hold may end 100 ms early. This much of that is for its start, and covers a message's way to
/// the members that confirm it.
const START_TOLERANCE: Time = 60;
/// And this much for its end, so that a busy node need not wait for a reading.
const END_TOLERANCE: Time = 30;
/// The rest is for the rounding of readings.
const SLACK: Time = 5;
