//! Clients that wait in `BLPOP` and its kin. See `journal/blocking-reads.md`.
//!
//! The node knows nothing of waiting. A blocking command is a series of **attempts**, each an ordinary
//! request, of which at most one is with the node at a time. An attempt that finds nothing puts its
//! [`Waiter`] in the table's [`WaitQueues`], and gets a reply that the port keeps from the client.
//! The next is sent when a write brings something for it, its time is up, or the tenure ends.

mod queues;
#[cfg(test)]
mod tests;
mod waiter;

use std::sync::Arc;

pub use queues::WaitQueues;
pub use waiter::{Cancellation, Purpose, Waiter};

use crate::table::stream::{Id, Stream};
use crate::table::{Kind, Txn, Value};

/// Starts the reply to an attempt that goes on waiting. No other reply does. If anything follows, it
/// is the program for later attempts.
pub const STILL_WAITING: u8 = 1;

/// What a waiter wants from one key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Need {
    pub key: Arc<[u8]>,
    pub want: Want,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Want {
    Element(Kind),
    /// An entry that this group has not been given.
    Undelivered(Arc<[u8]>),
    /// Reading it leaves it there for the others.
    EntryAfter(Id),
}

impl Need {
    /// How many waiters could get an answer now.
    pub fn supply(&self, txn: &mut Txn) -> usize {
        let kind = if let Want::Element(kind) = self.want { kind } else { Kind::Stream };
        let rows = match txn.get(&self.key).map(|entry| entry.value) {
            Some(Value::Collection(rows)) if rows.head.kind == kind => Some(rows),
            _ => None,
        };
        let entries_after = |id: Id| rows.map_or(0, |rows| Stream(rows).entries(id.later()).len());
        match &self.want {
            Want::Element(_) => rows.map_or(0, |rows| rows.len()),
            Want::Undelivered(group) => match rows.and_then(|rows| Stream(rows).group(group)) {
                Some(group) => entries_after(group.last_delivered_id),
                // They all get an error.
                None => usize::MAX,
            },
            Want::EntryAfter(id) if entries_after(*id) > 0 => usize::MAX,
            Want::EntryAfter(_) => 0,
        }
    }
}
