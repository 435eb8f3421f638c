//! Databases. Number 0 is the cluster's keyspace. Each of the others lives in one slot, and so acts as
//! one server. See `journal/databases.md`.
//!
//! A table stores such a key under a prefix, so changes, runs, snapshots and backups need no other
//! format. A request names keys as its client did, and its [tag](crate::Tag) names the database.

use std::borrow::Cow;
use std::fmt;
use std::str::FromStr;

use crate::resp::key_slot;

/// Random, so that no key from before there were databases has it. Database 0 now refuses such names.
/// The first byte is never in UTF-8, and none is a brace.
const MARK: [u8; 8] = [0xff, 0x9c, 0x1e, 0xd4, 0x83, 0xb7, 0x06, 0xe9];
/// The mark is followed by a hash tag of one of these, which gives the database its slot.
const DIGITS: &[u8; Database::COUNT] = b"0123456789abcdef";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Database(u8);

impl Database {
    pub const COUNT: usize = 16;
    pub const ZERO: Self = Self(0);
    /// How much longer a key is in a table than its name, outside database 0.
    pub const PREFIX_BYTES: usize = MARK.len() + "{0}".len();

    #[inline]
    pub fn new(number: impl TryInto<u8>) -> Option<Self> {
        number.try_into().ok().filter(|&it| usize::from(it) < Self::COUNT).map(Self)
    }

    pub fn all() -> impl Iterator<Item = Self> + Clone {
        (0..Self::COUNT as u8).map(Self)
    }

    #[inline]
    pub fn number(self) -> u8 {
        self.0
    }

    #[inline]
    pub fn is_zero(self) -> bool {
        self == Self::ZERO
    }

    /// Where all its keys are. Database 0 has every slot.
    #[inline]
    pub fn slot(self) -> Option<u16> {
        (!self.is_zero()).then(|| key_slot(&self.prefix()))
    }

    /// The key under which a table stores this name.
    pub fn key_of(self, name: &[u8]) -> Cow<'_, [u8]> {
        if self.is_zero() { name.into() } else { [&self.prefix(), name].concat().into() }
    }

    /// A stored key's database, and its name there.
    #[inline]
    pub fn split(key: &[u8]) -> (Self, &[u8]) {
        let marked = if key.first() == Some(&MARK[0]) { Self::split_marked(key) } else { None };
        marked.unwrap_or((Self::ZERO, key))
    }

    /// The database of a stored key.
    #[inline]
    pub fn of(key: &[u8]) -> Self {
        Self::split(key).0
    }

    /// What a reply calls a stored key.
    #[inline]
    pub fn name_of(key: &[u8]) -> &[u8] {
        Self::split(key).1
    }

    /// The name of a stored key, if that is in this database.
    #[inline]
    pub fn own_name(self, key: &[u8]) -> Option<&[u8]> {
        let (database, name) = Self::split(key);
        (database == self).then_some(name)
    }

    /// In the order of stored keys, the first one from `key` on that could be its own.
    pub(crate) fn first_own_from(self, key: &[u8]) -> Option<Cow<'_, [u8]>> {
        match Self::of(key) {
            owner if owner == self => Some(key.into()),
            owner if self.is_zero() => {
                let mut end = owner.prefix();
                end[Self::PREFIX_BYTES - 1] += 1;
                Some(end.to_vec().into())
            }
            _ => (*key < self.prefix()[..]).then(|| self.prefix().to_vec().into()),
        }
    }

    /// All the keys outside database 0 start with this.
    pub(crate) fn mark() -> &'static [u8] {
        &MARK
    }

    #[cold]
    fn split_marked(key: &[u8]) -> Option<(Self, &[u8])> {
        let [b'{', digit, b'}', name @ ..] = key.strip_prefix(&MARK)? else { return None };
        let number = DIGITS.iter().position(|it| it == digit).filter(|&it| it > 0)?;
        Some((Self(number as u8), name))
    }

    fn prefix(self) -> [u8; Self::PREFIX_BYTES] {
        let mut prefix = [0; Self::PREFIX_BYTES];
        prefix[..MARK.len()].copy_from_slice(&MARK);
        prefix[MARK.len()..].copy_from_slice(&[b'{', DIGITS[usize::from(self.0)], b'}']);
        prefix
    }
}

impl fmt::Display for Database {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl FromStr for Database {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.parse::<u8>().ok().and_then(Self::new).ok_or("A database is from 0 to 15")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_gives_back_its_database_and_name_and_has_that_databases_slot() {
        let nested = Database(3).key_of(b"{other}name");
        for database in Database::all().skip(1) {
            for name in [&b""[..], b"{tag}name", b"}{", &nested] {
                let key = database.key_of(name);
                assert_eq!(Database::split(&key), (database, name));
                assert_eq!(Some(key_slot(&key)), database.slot());
            }
        }
        for rest in ["", "{0}name", "{g}name", "{1", "{10}name"] {
            assert!(Database::of(&[&MARK, rest.as_bytes()].concat()).is_zero(), "{rest}");
        }
    }

    /// Stored keys depend on both.
    #[test]
    fn the_prefix_and_the_slots_never_change() {
        assert_eq!(*Database(10).key_of(b"k"), *b"\xff\x9c\x1e\xd4\x83\xb7\x06\xe9{a}k");
        assert_eq!([Database(1).slot(), Database(15).slot()], [Some(9842), Some(3168)]);
    }
}
