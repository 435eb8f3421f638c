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
pub(crate) use bounds::{Moments, Timeline};
use braidstream_cluster::{MAX_CLOCK_SPREAD, MAX_UNRECORDED_LEAD};
pub(crate) use clock::Estimate;
pub use clock::{ClusterClock, SavedClock};
pub(crate) use keeper::Timekeeper;
pub use keeper::{Absence, ClockStatus, ResetRefusal};
pub use machine::{Clocks, KernelClocks};
pub use moment::Moment;
pub(crate) use queries::Queries;
pub use queries::TimeReply;
pub(crate) use schedule::Wanted;

/// Milliseconds, signed: a time, or what a time is ahead of this node's monotonic clock.
pub(crate) type Time = i64;

/// Counts a process's questions about the time.
pub(crate) type Round = u64;

/// How far a hold may end from its time.
const MAX_ERROR: u64 = 100;
/// This much of a late end is for the doubt about the hold's start.
const TOLERANCE: u64 = 60;
/// The rest. A request that is overtaken by no more than this is in no new doubt.
const LEEWAY: u64 = MAX_ERROR - TOLERANCE;
/// For the rounding of readings.
const SLACK: Time = 5;

// A hold starts no earlier than one right clock shows, and ends once another has passed its deadline.
// So it is short by at most what those differ by, and what the second has gained.
const _: () = assert!(MAX_CLOCK_SPREAD + SLACK + MAX_UNRECORDED_LEAD < MAX_ERROR as Time);
