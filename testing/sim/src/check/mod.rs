//! The judges. They decode the wire and the disk, and share no decision with the code they judge.

mod collections;
mod disk_watch;
mod encoding;
mod history;
mod holds;
mod ledger;
mod link_watch;
mod outline;
mod round_trips;
mod snapshot_watch;
mod stream_watch;
mod time_bounds;

pub use braidstream_check::collections::{FIELDS, LIST, SORTED_SET, members_of};
pub use braidstream_check::logged::{Command, Lifetime, Value};
pub use braidstream_check::model::COUNTER;
pub use disk_watch::{DiskWatch, LogEnd};
pub use encoding::{KEYS, words};
pub use history::{Client, History, Operation};
pub use ledger::Ledger;
pub use link_watch::{Contents, LinkWatch, describe};
pub use outline::Outline;
pub use snapshot_watch::SnapshotWatch;
pub use time_bounds::{FIRST_UNIX_TIME, UNSEEN_ERROR};

/// How far a hold may end from its time.
pub const TOLERANCE: braidstream_replication::Millis =
    braidstream_check::expiry::TOLERANCE.as_millis() as _;
