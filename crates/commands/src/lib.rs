//! The seat-hold store's commands, evaluated against one partition.
//!
//! The work is split between two threads. A client-port thread finds a request's [`Spec`] with
//! [`lookup`], checks it, and appends it to a batch as a flat *program*, using [`encode`] or a
//! [`Transaction`]. The data thread evaluates each program as one change.

pub mod encode;
mod program;
mod refusal;
mod script;
mod spec;
mod transaction;

pub use encode::Route;
pub use program::program_keys;
pub use refusal::Refusal;
pub use script::{MAX_SCRIPT_BYTES, Script, Sha};
pub use spec::{COMMANDS, CommandInfo, Keys, ScriptSource, Spec, lookup};
pub use transaction::{MAX_TRANSACTION_BYTES, Transaction};

/// The longest key.
pub const MAX_KEY_BYTES: usize = 16 << 10;
