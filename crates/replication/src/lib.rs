//! Keeps the copies of thousands of partitions current, over one connection per node pair.
//!
//! The library has no sockets, files, clocks or threads, and treats a change as opaque bytes.
//! To embed it, supply four things to a [`Replicator`]:
//!
//! - a [`State`], which applies committed changes and can be copied by snapshots;
//! - connections, whose bytes it reads and writes in the [`wire`] format;
//! - a [`journal`] on disk, which [`StoredCopy`] replays after a restart;
//! - a controller, which gives every node each partition's [`Assignment`] and reads its
//!   [`Report`]s.
//!
//! `braidstream-node` and `braidstream-runtime` supply all but the first. See docs/embedding.md.
//! Rule names in comments, such as W1, refer to docs/architecture.md.

#![warn(missing_docs)]

mod assignment;
pub mod codec;
mod copy;
mod credit;
#[allow(missing_docs, reason = "it is public only for tools that inspect a journal")]
mod entry;
mod event;
mod expansion;
mod history;
mod ids;
pub mod journal;
mod link;
mod log;
mod outbound;
mod overflow;
mod pacer;
pub mod prefetch;
#[allow(missing_docs, reason = "it is part of `wire`")]
mod record;
mod replicator;
mod restore;
mod salvage;
mod sending;
mod settings;
mod state;
mod tail;
mod throttle;
#[allow(missing_docs, reason = "docs/protocol.md describes it, and a host needs none of it")]
pub mod wire;

pub use assignment::{Appointment, Assignment, MAX_COPIES, NodeList, Position, Progress, Report};
pub use codec::Malformed;
pub use event::{Event, LinkError, LinkId, Side};
pub use history::{Branch, History, HistoryId, REMEMBERED_BRANCHES};
pub use ids::{Epoch, FIRST_OBSERVER_ID, Incarnation, Millis, NodeId, PartitionId, Seqno};
pub use overflow::DiskQueue;
pub use pacer::MAX_STRETCH;
pub use record::Changes;
pub use replicator::{
    Admission, Checkpoint, CopyStatus, Counters, Fullness, HeardMarks, LinkStatus, Outcome,
    ReadTicket, Replicator, dials,
};
pub use restore::{CopyImage, StoredCopy};
pub use salvage::{Salvage, Salvaged};
pub use settings::{Identity, Settings};
pub use state::{
    MAX_CHANGE_BYTES, MAX_NOTE_BYTES, MAX_RECORD_BYTES, SNAPSHOT_CHUNK_BYTES, Snapshot, State,
    Urgency,
};
