//! The size of a table's data. It is the same on every copy, whether a key is in memory or on disk.

use std::ops::{AddAssign, Sub};

use crate::table::change::decode_change_with_growth;
use crate::table::items::Tally;
use crate::table::outcome::builds_on_old_value;
use crate::table::{Effect, ITEM_OVERHEAD_BYTES, Value};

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

/// What some changes add to the number of keys, and to their size.
#[derive(Clone, Copy, Default)]
pub struct Growth {
    pub keys: i64,
    pub bytes: i64,
}

impl AddAssign for Growth {
    #[inline]
    fn add_assign(&mut self, other: Self) {
        self.keys = self.keys.saturating_add(other.keys);
        self.bytes = self.bytes.saturating_add(other.bytes);
    }
}

impl Sub for Growth {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self { keys: self.keys - other.keys, bytes: self.bytes.saturating_sub(other.bytes) }
    }
}

impl From<Tally> for Growth {
    fn from(Tally { count, bytes }: Tally) -> Self {
        Self { keys: count as i64, bytes: bytes as i64 }
    }
}

/// What a change shows by itself, with no key at hand.
#[derive(Clone, Copy, Default)]
pub struct Outline {
    /// How many it adds. Changes before version 2 do not say.
    pub keys: Option<i64>,
    /// What it adds to the size. `None` if it replaces keys and has no note of its growth.
    pub bytes: Option<i64>,
    /// Whether it cannot be applied without some key's old value.
    pub needs_old_values: bool,
}

impl Outline {
    /// Visits the effects of a valid change on the way. Of any other, every copy takes the same valid start.
    #[inline(always)]
    pub fn visiting(change: &[u8], mut visit: impl FnMut(Effect)) -> Self {
        let (mut sum, mut needs_old_values) = (Growth::default(), false);
        let (mut knows_keys, mut only_creates) = (true, true);
        let noted = decode_change_with_growth(change, |effect, prior| {
            visit(effect);
            let (key, value_bytes) = match effect {
                Effect::DigestMark { .. } => return,
                Effect::Put { key, entry } => (key, entry.value.size()),
                Effect::EditRows { key, edits, .. } => (key, edits.row_bytes.map(|it| it as usize)),
                Effect::Delete { key }
                | Effect::SetExpiry { key, .. }
                | Effect::EditFields { key, .. } => (key, Some(0)),
            };
            let exists = i64::from(!matches!(effect, Effect::Delete { .. }));
            sum.keys += exists - i64::from(prior.existed == Some(true));
            sum.bytes += exists * key_size(key, value_bytes.unwrap_or(0)) as i64;
            knows_keys &= prior.existed.is_some();
            only_creates &= prior.existed == Some(false) && value_bytes.is_some();
            needs_old_values |= builds_on_old_value(effect);
        });
        let bytes = noted.ok().and_then(|noted| noted.or(only_creates.then_some(sum.bytes)));
        Self { keys: knows_keys.then_some(sum.keys), bytes, needs_old_values }
    }
}

impl From<Growth> for Outline {
    #[inline]
    fn from(Growth { keys, bytes }: Growth) -> Self {
        Self { keys: Some(keys), bytes: Some(bytes), needs_old_values: false }
    }
}
