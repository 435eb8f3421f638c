//! Counts the keys that were taken, and those that cannot be.

use std::collections::BTreeMap;
use std::fmt;

use braidstream_runtime::admin::HotKey;
use braidstream_seats::resp::key_slot;
use braidstream_seats::table::{ITEM_OVERHEAD_BYTES, Kind};

use super::source::{Primary, Source};

#[derive(Default)]
pub struct Tally {
    pub strings: u64,
    /// By their type's name.
    collections: BTreeMap<&'static str, u64>,
    /// Of the keys that were copied, those that never expire.
    pub lasting: u64,
    /// The least memory that the keys which were checked would take.
    pub bytes_by_slot: BTreeMap<u16, u64>,
    /// By the words that follow their count.
    unsupported: BTreeMap<String, Group>,
}

#[derive(Default)]
struct Group {
    keys: u64,
    example: Option<String>,
}

impl Tally {
    /// No scan meets these keys.
    pub fn of_other_databases(source: &Source) -> Self {
        let mut tally = Self::default();
        for (name, keys) in source.primaries.iter().flat_map(Primary::other_databases) {
            tally.unsupported.entry(format!("in database {name}")).or_default().keys += keys;
        }
        tally
    }

    pub fn refuse(&mut self, key: &[u8], reason: String) {
        let group = self.unsupported.entry(reason).or_default();
        group.keys += 1;
        group.example.get_or_insert_with(|| HotKey::text_of(key));
    }

    pub fn count(&mut self, kind: Kind) {
        *self.collections.entry(kind.name()).or_default() += 1;
    }

    pub fn weigh(&mut self, key: &[u8], value_bytes: usize) {
        let bytes = key.len() + value_bytes + ITEM_OVERHEAD_BYTES;
        *self.bytes_by_slot.entry(key_slot(key)).or_default() += bytes as u64;
    }

    pub fn add(&mut self, other: Self) {
        self.strings += other.strings;
        for (name, keys) in other.collections {
            *self.collections.entry(name).or_default() += keys;
        }
        self.lasting += other.lasting;
        for (slot, bytes) in other.bytes_by_slot {
            *self.bytes_by_slot.entry(slot).or_default() += bytes;
        }
        for (reason, Group { keys, example }) in other.unsupported {
            let group = self.unsupported.entry(reason).or_default();
            group.keys += keys;
            group.example = group.example.take().or(example);
        }
    }

    pub fn keys(&self) -> u64 {
        self.strings + self.collections.values().sum::<u64>()
    }

    /// A line for each reason, if there is any.
    pub fn unsupported(&self) -> Option<String> {
        let lines = self.unsupported.iter().map(|(reason, Group { keys, example })| {
            let example = example.as_ref().map(|key| format!(", such as \"{key}\""));
            format!("  {keys} {reason}{}", example.unwrap_or_default())
        });
        (!self.unsupported.is_empty()).then(|| Vec::from_iter(lines).join("\n"))
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut others = self.collections.clone();
        let hashes = others.remove(Kind::Hash.name()).unwrap_or(0);
        write!(f, "{} keys ({} strings, {hashes} hashes", self.keys(), self.strings)?;
        others.iter().try_for_each(|(name, keys)| write!(f, ", {keys} {name}s"))?;
        write!(f, ")")
    }
}
