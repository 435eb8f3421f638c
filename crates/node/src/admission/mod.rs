//! Decides whether a request may run now, and if not, what it waits for and how long (rule H3).
//!
//! [`judge`] looks at the request's partition. Evaluating it can then show that it needs room in
//! the [`WriteBudget`] or the [`ReplyMemory`], a block, or surer clocks. Each of those is a [`Wait`].

mod commit_time;
mod partition;
mod reply_memory;
mod wait;
mod write_budget;

pub(crate) use self::commit_time::{CommitTime, ForgottenAt};
pub(crate) use self::partition::{Partition, TableState, Verdict, judge};
pub use self::reply_memory::{ReplyMemory, Reservation};
pub use self::wait::Refusals;
pub(crate) use self::wait::Wait;
pub use self::write_budget::WriteBudget;
pub(crate) use self::write_budget::{Conditions, Holdings, Permit, round_bytes_at_disks};
