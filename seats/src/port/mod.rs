//! The Redis Cluster client port.
//!
//! Port threads own the client connections. They answer what concerns only a connection or the
//! topology, and turn everything else into programs, which go to their partitions' shards in batches.
//! The node answers in any order, and the port restores each connection's.

mod acceptor;
mod arrivals;
mod budget;
mod connection;
mod counters;
mod dispatch;
mod hot_keys;
mod limits;
mod long_requests;
mod order;
mod output;
mod parting;
mod phpredis;
mod publications;
mod refusal;
mod rules_probe;
mod scripts;
mod server;
mod session;
mod shared;
mod socket;
mod stopwatch;
mod topology;
mod view;
mod worker;

pub(crate) use acceptor::Admission;
pub(crate) use limits::{ANSWER_TIME, STALL_TIMEOUT, THREAD_REQUEST_BYTES};
pub(crate) use shared::{LOST_MESSAGES, Shared};

pub use counters::{Counters, ErrorCounts};
pub use server::{Config, Port};
pub use topology::{Member, Placement, Topology, history_of, partition_of, slots_of};
