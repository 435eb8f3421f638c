//! Clients that wait in `BLPOP` and its kin. See `journal/blocking-reads.md`.
//!
//! The node knows nothing of waiting. A blocking command is a series of **attempts**, each an ordinary
//! request, of which at most one is with the node at a time. Its [`Waiter`] stands in line from the
//! command's arrival at the port. An attempt that finds nothing gets a reply that the port keeps from
//! the client. The next is sent when a write brings something, its time is up, or the tenure ends.

mod attempts;
mod lines;
mod queues;
mod stock;
#[cfg(test)]
mod tests;
mod waiter;

use std::sync::Arc;

pub use attempts::{Attempts, Cancellation, Purpose, Terms};
pub use queues::WaitQueues;
pub use waiter::{GONE, Guard, SharedLines, Waiter};

use crate::table::stream::{Id, Stream};
use crate::table::{Collection, Kind, Txn, Value};

/// Starts the reply to an attempt that goes on waiting. No other reply does. If anything follows, it
/// is the program for later attempts.
pub const STILL_WAITING: u8 = 1;
/// The whole reply to an attempt that its port has [withdrawn](Cancellation::Withdrawn).
pub const WITHDRAWN: &[u8] = &[6];
/// The whole reply to an attempt that [only looks](Terms::only_looks), and could have taken something.
pub const READY: &[u8] = &[7];

/// What a waiter wants from one key.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Need {
    pub key: Arc<[u8]>,
    pub want: Want,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Want {
    Element(Kind),
    /// An entry that this group has not been given.
    Undelivered(Arc<[u8]>),
    /// Reading it leaves it there for the others. These sort last, by id.
    EntryAfter(Id),
}

impl Need {
    /// In order, and one for each key: of a stream's ids, the lowest is reached first.
    pub fn distinct(mut needs: Vec<Self>) -> Arc<[Self]> {
        needs.sort_unstable();
        needs.dedup_by(|later, first| later.key == first.key);
        needs.into()
    }

    /// Whether what one waiter gets is gone for the others.
    pub fn takes(&self) -> bool {
        !matches!(self.want, Want::EntryAfter(_))
    }

    /// How many waiters could get an answer now.
    pub fn supply(&self, txn: &mut Txn) -> usize {
        let kind = if let Want::Element(kind) = self.want { kind } else { Kind::Stream };
        let rows = collection(&self.key, kind, txn);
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

fn last_id(key: &[u8], txn: &mut Txn) -> Id {
    let state = collection(key, Kind::Stream, txn).map(Stream).and_then(Stream::state);
    state.unwrap_or_default().last_id
}

fn collection<'a>(key: &[u8], kind: Kind, txn: &'a mut Txn) -> Option<Collection<'a>> {
    match txn.get(key)?.value {
        Value::Collection(rows) if rows.head.kind == kind => Some(rows),
        _ => None,
    }
}
