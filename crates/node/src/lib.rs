//! One node's data path, free of I/O and generic over the [`Application`].
//!
//! It is made of state machines that share nothing but messages (rule I2):
//!
//! - one [`Node`], which owns the logs and the links, and decides when a reply may leave;
//! - several [`Shard`]s, each of which owns some partitions' tables, and does all the work on them.
//!
//! A write goes from a client port to its shard, as a [`Request`]. The shard evaluates it, and sends
//! the change and the reply to the node in its [`Results`]. The node replicates the change, releases
//! the reply, and sends the committed change back in its [`Tasks`].
//!
//! `braidstream-runtime` drives these on threads, and the simulator drives them on fake hardware.

mod admission;
mod application;
mod arrival;
mod chains;
mod cluster_version;
mod disk_queue;
mod frozen;
mod gates;
mod isolation;
mod load_meter;
mod lookups;
mod memory;
mod messages;
mod meter;
mod node;
pub mod panics;
mod proofs;
mod reads;
mod redirects;
mod refusal;
mod remote;
mod request;
mod restore;
mod run_snapshot;
mod set_aside;
mod settings;
mod shard;
mod sizes;
mod spool;
mod stalls;
mod time;
mod tombstones;
mod waiters;

pub use admission::{Refusals, ReplyMemory, Reservation, WriteBudget};
pub use application::{
    Application, Call, Decline, Digest, Eviction, Expired, Salvager, Table, TableSnapshot, Upcoming,
};
pub use chains::{Chain, Chains};
pub use cluster_version::ClusterVersion;
pub use lookups::{Lookup, Wanted};
pub use memory::resident_ceiling;
pub use messages::{Results, Tasks, Usage};
pub use node::{Counters, Host, Input, Node};
pub use proofs::Proofs;
pub use reads::{Lack, PinBudget, Pins, Progress, Read, ReadDone, Reads};
pub use refusal::{Code, Refusal};
pub use remote::RemoteTable;
pub use request::{Answer, Replies, Reply, Request, RequestBatch, Ticket};
pub use restore::Restored;
pub use set_aside::{SetAside, copies_gone_back};
pub use settings::Settings;
pub use shard::{
    Budgets, Finished, Job, Load, Nanos, Next, Shard, ShardHost, ShardInput, Workspace, shard_of,
};
pub use spool::{SharedFile, SpoolFile, SpooledChunk, Spools};
pub use time::{
    Absence, ClockStatus, Clocks, ClusterClock, KernelClocks, Moment, ResetRefusal, SavedClock,
    TimeReply,
};

/// Milliseconds since the Unix epoch, by cluster time.
pub type UnixMillis = u64;
