//! Backs up a seat store, and restores it to a chosen time. docs/backup.md has the promises and the
//! format.
//!
//! A backup is the stream that `tail` reads, cut into numbered segments that never change. The head
//! says how many of them count. A restore replays them into tables in memory, and then writes
//! those to the cluster as any client would.

mod capture;
mod catalog;
mod envelope;
mod goal;
mod place;
mod replay;
mod restore;
mod segment;
mod time;
mod timeline;
mod turns;
mod upkeep;
mod uploader;

pub use capture::{Capture, Captured};
pub use place::Place;
pub use restore::{Restored, restore};
pub use time::Time;
pub use upkeep::{Listing, check, drop_older_than, list};
