//! The replicator's view of a table that a shard owns. Every call only queues a task (rule I1).

mod expansion;
mod outbox;
mod pace;
mod table;

pub(crate) use outbox::{ShardOutbox, SharedOutbox};
pub use table::RemoteTable;
