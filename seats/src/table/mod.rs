//! One partition's keys in memory.
//!
//! A write takes three steps on the active, and only the last on a replica:
//!
//! ```
//! use braidstream_replication::State;
//! use braidstream_seats::table::{Scratch, Table, Value};
//!
//! let (mut table, mut scratch) = (Table::default(), Scratch::default());
//! let mut txn = table.begin(1_000, &mut scratch);
//! txn.set(b"seat", b"ada", Some(6_000))?;
//! let change = txn.finish()?; // Evaluated. The table is untouched.
//! table.stage(1, change); // Proposed. Later transactions see it.
//! table.apply(1, change); // Committed.
//!
//! let mut txn = table.begin_stale(2_000, &mut scratch);
//! assert_eq!(txn.get(b"seat").map(|entry| entry.value), Some(Value::String(b"ada")));
//! # Ok::<(), braidstream_seats::table::WriteError>(())
//! ```

#![deny(unsafe_code)]

mod change;
mod edit_log;
mod fields;
mod hasher;
mod item;
mod items;
mod large;
mod outcome;
mod page;
mod pending;
mod prefetch;
#[allow(unsafe_code)]
mod raw;
mod scratch;
mod slot;
mod snapshot;
mod state;
mod txn;
mod writer;

pub use change::{
    Effect, change_time, decode_change, decode_change_with_expiries, digest_mark, is_unvouched,
};
pub use fields::{FieldEdits, Fields};
pub use hasher::set_hash_seed;
pub use item::{Entry, Record, Value};
pub use items::ITEM_OVERHEAD_BYTES;
pub use prefetch::Prefetcher;
pub use scratch::Scratch;
pub use snapshot::{ChunkHeader, TableSnapshot, decode_chunk};
pub use state::{Expired, Mark, Table};
pub use txn::{SCAN_CURSOR_BITS, SCAN_POSITION_BITS, Txn, WriteError, scan_cursor_at};

/// The longest key.
pub const MAX_KEY_BYTES: usize = 64 << 10;
/// The longest string, and the most that a hash's fields, values and their lengths may add up to.
pub const MAX_VALUE_BYTES: usize = 8 << 20;

/// Milliseconds since the Unix epoch.
pub type UnixMillis = u64;
