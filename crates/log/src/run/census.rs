//! What is live in a run that has all of its table. The writer counts it, so it rests on nothing that the
//! table believes, and the table corrects its size by it (rule D2).

use super::Entry;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Census {
    pub keys: u64,
    pub rows: u64,
    /// Of the keys, the subkeys and their values. A collection's head counts as empty.
    pub bytes: u64,
}

impl Census {
    #[inline]
    pub(super) fn add(&mut self, entry: &Entry) {
        let (count, bytes) = match entry.subkey {
            _ if entry.kind == 0 => return,
            Some(subkey) => (&mut self.rows, subkey.len() + entry.value.len()),
            None if entry.split_head().is_some() => (&mut self.keys, entry.key.len()),
            None => (&mut self.keys, entry.key.len() + entry.value.len()),
        };
        *count += 1;
        self.bytes += bytes as u64;
    }
}
