//! The size of a table's data. It is the same on every copy, whether a key is in memory or on disk.

use crate::table::{ITEM_OVERHEAD_BYTES, Value};

/// About what an item's tag and seqno take.
const RECORD_OVERHEAD_BYTES: usize = 4;

/// What a live key adds to the size.
#[inline]
pub fn key_size(key: &[u8], value_bytes: usize) -> usize {
    key.len() + value_bytes + RECORD_OVERHEAD_BYTES + ITEM_OVERHEAD_BYTES
}

/// What replacing a key's value adds to the size, if both values' sizes are recorded.
#[inline]
pub fn growth(key: &[u8], before: Option<Value>, after: Option<Value>) -> Option<i64> {
    let size = |value: Option<Value>| value.map_or(Some(0), |it| Some(key_size(key, it.size()?)));
    Some(size(after)? as i64 - size(before)? as i64)
}
