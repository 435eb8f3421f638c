//! The judges. They decode the wire and the disk, and share no decision with the code they judge.

mod collections;
mod disk_watch;
mod history;
mod holds;
mod ledger;
mod link_watch;
mod model;
mod outline;
mod round_trips;
mod snapshot_watch;
mod stream_watch;
mod time_bounds;

pub use collections::{FIELDS, LIST, SORTED_SET, members_of};
pub use disk_watch::{DiskWatch, LogEnd};
pub use history::{Client, History, Operation};
pub use ledger::Ledger;
pub use link_watch::{Contents, LinkWatch, describe};
pub use model::{COUNTER, Command, KEYS, Lifetime, Value, is_out_of_memory};
pub use outline::Outline;
pub use snapshot_watch::SnapshotWatch;
pub use time_bounds::{FIRST_UNIX_TIME, UNSEEN_ERROR};

/// How far a hold may end from its time.
pub const TOLERANCE: braidstream_replication::Millis = 100;
