//! One address for plain Redis clients. See `docs/clients.md` and `journal/gateway.md`.
//!
//! A gateway is the [client port](crate::port) with no tables behind it. Each of its threads has a
//! [`Router`] and a link to every node, whose relay hands the programs to the shards.

mod chart;
mod dial;
pub mod header;
mod link;
mod process;
pub(crate) mod relay;
mod router;
pub(crate) mod uplinks;
mod wire;

pub use process::{Gateway, Options};
pub use router::{Call, CallId, Route, Router, Timeouts};
pub use wire::{GREETING, OLD_GREETING};
