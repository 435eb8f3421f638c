//! How many keys each [database](crate::Database) but 0 has in a table. Each change notes what it adds.

use braidstream_replication::Malformed;
use braidstream_replication::codec::{Reader, put_varint};

use crate::Database;
use crate::table::Table;

/// Most tables have none, so it lists only the databases that it has met.
#[derive(Clone, Default)]
pub struct KeyCounts(Vec<(Database, i64)>);

impl KeyCounts {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    #[inline]
    pub fn clear(&mut self) {
        self.0.clear();
    }

    /// Counts a key that is created or deleted, if it is outside database 0.
    #[inline]
    pub fn note(&mut self, key: &[u8], existed: bool, exists: bool) {
        let database = Database::of(key);
        if !database.is_zero() && existed != exists {
            self.add(database, i64::from(exists) - i64::from(existed));
        }
    }

    pub fn add(&mut self, database: Database, keys: i64) {
        match self.0.iter_mut().find(|it| it.0 == database) {
            Some((_, count)) => *count = count.saturating_add(keys),
            None => self.0.push((database, keys)),
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = (Database, i64)> {
        self.0.iter().copied().filter(|it| it.1 != 0)
    }

    /// `total` is of all databases.
    pub fn of(&self, database: Database, total: usize) -> usize {
        let counted = self.iter().filter(|it| it.0 == database || database.is_zero());
        let count = counted.fold(0, |sum: usize, it| sum.saturating_add_signed(it.1 as isize));
        if database.is_zero() { total.saturating_sub(count) } else { count }
    }

    pub fn write(&self, out: &mut Vec<u8>) {
        self.iter().flat_map(numbers).for_each(|number| put_varint(out, number));
    }

    pub fn read(reader: &mut Reader) -> Result<Self, Malformed> {
        let mut counts = Self::default();
        while !reader.is_empty() {
            let (database, keys) = read_one(reader)?;
            counts.add(database, keys);
        }
        Ok(counts)
    }
}

pub(super) fn numbers((database, keys): (Database, i64)) -> [u64; 2] {
    [database.number().into(), (keys << 1 ^ keys >> 63) as u64]
}

pub(super) fn read_one(reader: &mut Reader) -> Result<(Database, i64), Malformed> {
    let database = Database::new(reader.varint()?).filter(|it| !it.is_zero()).ok_or(Malformed)?;
    let zigzag = reader.varint()?;
    Ok((database, (zigzag >> 1 ^ (zigzag & 1).wrapping_neg()) as i64))
}

impl Table {
    /// For a table that was just opened from runs whose state is lost. They have these keys side by side.
    pub(super) fn count_keys_of_databases(&mut self) {
        let mut from = Some(Database::mark().to_vec());
        while let Some((disk, start)) = self.items.residency.cold().zip(from) {
            let (keys, next) = disk.live_keys_from(&start);
            keys.iter().for_each(|key| self.metadata.key_counts.note(key, false, true));
            from = next.filter(|it| it.starts_with(Database::mark())).map(Vec::from);
            self.items.residency.release_blocks();
        }
    }
}
