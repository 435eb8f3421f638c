//! The judges. They decode the wire and the disk, and share no decision with the code they judge.

mod disk_watch;
mod history;
mod ledger;
mod link_watch;
mod model;
mod outline;
mod stream_watch;

pub use disk_watch::DiskWatch;
pub use history::{Client, History, Operation};
pub use ledger::Ledger;
pub use link_watch::{Contents, LinkWatch, describe};
pub use model::{COUNTER, Command, KEYS, Value};
pub use outline::Outline;
