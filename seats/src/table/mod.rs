//! One partition's keys: those in memory, over those on disk.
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
mod cold;
mod collection;
mod construction;
mod digest;
mod disk;
mod draft;
mod eviction;
mod expiry;
mod field_expiry;
mod fields;
mod fingerprints;
mod free;
mod hash;
mod hasher;
mod image;
mod item;
mod items;
mod key_counts;
mod kinds;
mod large;
mod ledger;
mod metadata;
mod notes;
mod outcome;
mod overdue;
mod page;
mod pending;
mod prefetch;
#[allow(unsafe_code)]
mod raw;
mod recalled;
mod recency;
mod residency;
mod row;
mod salvage;
mod scan;
mod scratch;
mod session_memory;
pub mod sessions;
mod sink;
mod size;
#[allow(unsafe_code)]
mod slabs;
mod slot;
mod snapshot;
mod sort;
pub mod standby;
mod state;
mod tree;
mod txn;
mod warming;
mod watch;
mod writer;

pub use change::{
    Effect, Prior, change_time, decode_change, decode_change_with_priors, digest_mark,
    is_unvouched, notes, put_without_notes,
};
pub use collection::{Collection, CollectionMut, Head, Kind, RowEdits, take_compared_bytes};
pub use expiry::Expired;
pub(crate) use fields::put_field;
pub use fields::{FieldEdits, Fields, packed_size};
pub use hash::Hash;
pub use hasher::set_hash_seed;
pub use image::{TableImage, is_valid_entry};
use item::Record;
pub use item::{Entry, Value};
pub use items::ITEM_OVERHEAD_BYTES;
pub use kinds::{FieldDeadlines, Stretch, Subkey, list, sorted_set, stream};
pub use metadata::Metadata;
pub use notes::{FIRST_VERSION_WITH_NOTES, Note, Notes, Swept};
pub use prefetch::Prefetcher;
pub use row::Row;
pub(crate) use salvage::Salvager;
pub use scan::{SCAN_CURSOR_BITS, SCAN_POSITION_BITS, scan_cursor_at};
pub use scratch::Scratch;
pub use session_memory::{SESSION_LIFETIME, SessionMemory};
pub use slabs::HeldBlocks;
pub(crate) use slabs::finish_freeing;
pub use snapshot::{ChunkHeader, ChunkItem, TableSnapshot, decode_chunk};
pub use state::{Mark, Table};
pub use txn::{Part, Txn, WriteError};
pub(crate) use warming::Warmer;
pub use watch::Watch;

/// The longest key.
pub const MAX_KEY_BYTES: usize = 64 << 10;
/// The longest string, and the most that one field's name, value and their lengths may add up to.
pub const MAX_VALUE_BYTES: usize = 8 << 20;
/// The most that a row's subkey and value may add up to. It leaves room for a subkey's prefix.
pub const MAX_ROW_BYTES: usize = MAX_VALUE_BYTES + 64;

/// Milliseconds since the Unix epoch.
pub type UnixMillis = u64;
