//! The seat-hold store's commands, evaluated against one partition.
//!
//! The work is split between two threads. A client-port thread finds a request's [`Spec`] with
//! [`lookup`], checks it, and appends it to a batch as a flat *program*, using [`encode`] or a
//! [`Transaction`]. On a table thread, an [`Executor`] evaluates each program as one change.

mod blocking;
mod call;
pub mod encode;
mod executor;
mod float;
pub(crate) mod glob;
mod handlers;
mod info;
mod listing;
mod lua;
mod program;
mod refusal;
mod script;
mod script_host;
mod spec;
mod summary;
mod transaction;

pub use crate::table::MAX_KEY_BYTES;
pub use call::MAX_REPLY_BYTES;
pub use encode::Route;
pub use executor::{Executed, Executor};
pub use info::{CommandInfo, Keys};
pub(crate) use lua::DEFAULT_SCRIPT_TIME;
pub(crate) use program::{ARE_CURRENT, Stamp, renumber_attempt, waiter_of};
pub use program::{
    Extent, for_each_key, for_each_key_and_use, for_each_read_key, is_cheap, split_header,
    suits_a_standby,
};
pub use refusal::Refusal;
pub use script::{MAX_SCRIPT_BYTES, Script, Sha};
pub use spec::{COMMANDS, ScriptSource, Spec, lookup};
pub use summary::summarise;
pub use transaction::{MAX_TRANSACTION_BYTES, Transaction};
