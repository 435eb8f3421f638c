//! Plays a peer to real nodes, over the protocol of docs/protocol.md, for tests.
//!
//! - A [`Peer`] is one connection that sends whatever the test says.
//! - A [`Relay`] sits on the link between two nodes. To each it is the other, in both roles, so a
//!   script can misbehave on one stream while all the rest carry real load.
//! - Both keep a [`Trace`], which checks what the nodes send against the streams' life cycle.
//! - A [`Proxy`], on which the relay is built, breaks any TCP route as a network would.

mod frames;
mod peer;
mod proxy;
mod relay;
mod trace;

pub use frames::{frame, parts};
pub use peer::Peer;
pub use proxy::{Proxy, Side, Trouble};
pub use relay::{Fate, Relay};
pub use trace::{Fault, StreamTrace, Trace};
