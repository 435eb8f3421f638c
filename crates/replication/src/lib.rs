//! Multiplexed partition replication streams, free of I/O.

mod assignment;
pub mod codec;
mod ids;
pub mod journal;
mod state;

pub use assignment::{Appointment, Assignment, MAX_COPIES, NodeList, Position, Progress, Report};
pub use codec::Malformed;
pub use ids::{Epoch, FIRST_OBSERVER_ID, Incarnation, Millis, NodeId, PartitionId, Seqno};
pub use state::{MAX_CHANGE_BYTES, SNAPSHOT_CHUNK_BYTES, Snapshot, State};
