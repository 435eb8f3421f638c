//! The Redis Cluster client port.
//!
//! Port threads own the client connections. They answer what concerns only a connection or the
//! topology, and turn everything else into programs, which go to the engine in a [`RequestBatch`].
//! The engine answers in any order through [`Replies`], and the port restores each connection's.

#![expect(dead_code, reason = "the port's threads are not written yet")]

mod batch;
mod exchange;
mod mailbox;
mod port;
mod topology;

pub use batch::{MAX_CONNECTIONS, MAX_THREADS, Replies, ReplyBatch, Request, RequestBatch, Ticket};
pub use exchange::{AdminReply, EngineEnd};
pub use port::{AdminHandler, Config, Counters, Handle, Port};
pub use topology::{Member, Placement, Topology, partition_of, slots_of};
