//! The Redis Cluster client port.
//!
//! Port threads own the client connections. They answer what concerns only a connection or the
//! topology, and turn everything else into programs, which go to the engine in a [`RequestBatch`].
//! The engine answers in any order through [`Replies`], and the port restores each connection's.

mod acceptor;
mod batch;
mod connection;
mod counters;
mod dispatch;
mod exchange;
mod limits;
mod output;
mod scripts;
mod server;
mod session;
mod shared;
mod topology;
mod view;
mod worker;

pub use batch::{MAX_CONNECTIONS, MAX_THREADS, Replies, ReplyBatch, Request, RequestBatch, Ticket};
pub use counters::Counters;
pub use exchange::{AdminReply, EngineEnd};
pub use server::{AdminHandler, Config, Handle, Port};
pub use topology::{Member, Placement, Topology, partition_of, slots_of};
