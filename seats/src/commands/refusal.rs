//! Why a request is turned away before it reaches a partition.

use crate::Database;
use crate::resp::write;

use crate::commands::{MAX_KEY_BYTES, MAX_SCRIPT_BYTES, MAX_TRANSACTION_BYTES};

/// Displays as the text of the error reply.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("ERR wrong number of arguments for '{0}' command")]
    Arity(&'static str),
    #[error(
        "CROSSSLOT Keys in request don't hash to the same slot. Give them one {{tag}}, or use one \
         of the databases 1 to 15 through a gateway"
    )]
    CrossSlot,
    #[error("ERR key is too long, the limit is {MAX_KEY_BYTES} bytes")]
    KeyTooLong,
    #[error("ERR key is too long, the limit outside database 0 is {} bytes", MAX_KEY_BYTES - Database::PREFIX_BYTES)]
    NameTooLong,
    #[error("ERR this name is reserved for the keys of databases 1 to 15")]
    ReservedName,
    #[error("ERR script is too long, the limit is {MAX_SCRIPT_BYTES} bytes")]
    ScriptTooLong,
    #[error("ERR transaction is too large, the limit is {MAX_TRANSACTION_BYTES} bytes")]
    TransactionTooLarge,
    #[error("NOSCRIPT No matching script.")]
    NoScript,
    #[error("ERR {0}")]
    Compile(String),
    #[error("EXECABORT Transaction discarded because of previous errors.")]
    ExecAbort,
    #[error("NOPERM the user's rules have changed since MULTI, so nothing was applied")]
    RulesChanged,
    #[error("{0}")]
    Syntax(&'static str),
}

impl Refusal {
    /// Appends the error reply.
    pub fn write(&self, out: &mut Vec<u8>) {
        write::error(out, self.to_string());
    }
}

pub(crate) const SYNTAX: &str = "ERR syntax error";
pub(crate) const NOT_AN_INTEGER: &str = "ERR value is not an integer or out of range";
