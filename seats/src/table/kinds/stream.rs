//! A stream's entries, and its consumer groups. The head counts only the entries.
//!
//! An element's name is its whole subkey:
//!
//! | Subkey | Value |
//! |---|---|
//! | `0, id` | An entry's packed fields |
//! | `1` | The [`State`], which every stream has |
//! | `2, group` | A [`Group`] |
//! | `3, length, group, consumer` | A [`Consumer`] |
//! | `4, length, group, id` | The [`Delivery`] of an entry that is not acknowledged |
//! | `5, length, group, length, consumer, id` | Empty: an index of those by consumer |

use std::fmt;
use std::ops::RangeInclusive;

use braidstream_replication::codec::{Reader, put_varint};

use super::{Stretch, Subkey, subkey};
use crate::resp::{before_nul, parse_unsigned};
use crate::table::collection::Element;
use crate::table::fields::{Edit, Field, put_field};
use crate::table::{Collection, CollectionMut, Fields, UnixMillis};

const ENTRIES: u8 = 0;
const STATE: u8 = 1;
const GROUPS: u8 = 2;
const CONSUMERS: u8 = 3;
const PENDING: u8 = 4;
const PENDING_BY_CONSUMER: u8 = 5;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Id(u128);

impl Id {
    pub const ZERO: Self = Self(0);
    pub const MAX: Self = Self(u128::MAX);
    pub const ALL: RangeInclusive<Self> = Self::ZERO..=Self::MAX;

    pub fn new(millis: u64, sequence: u64) -> Self {
        Self(u128::from(millis) << 64 | u128::from(sequence))
    }

    /// Parses `millis-sequence`, or `millis` alone.
    pub fn parse(word: &[u8], missing_sequence: u64) -> Option<Self> {
        let mut numbers = before_nul(word).splitn(2, |&byte| byte == b'-').map(parse_unsigned);
        Some(Self::new(numbers.next()??, numbers.next().unwrap_or(Some(missing_sequence))?))
    }

    pub fn millis(self) -> u64 {
        (self.0 >> 64) as u64
    }

    pub fn sequence(self) -> u64 {
        self.0 as u64
    }

    pub fn next(self) -> Option<Self> {
        self.0.checked_add(1).map(Self)
    }

    /// Every id after this one.
    pub fn later(self) -> RangeInclusive<Self> {
        self.next().map_or(Self::MAX..=Self::ZERO, |first| first..=Self::MAX)
    }

    pub fn previous(self) -> Option<Self> {
        self.0.checked_sub(1).map(Self)
    }

    /// That of an entry's row, or of a pending one's.
    pub fn of((subkey, _): Element) -> Self {
        Self(subkey.last_chunk().map_or(0, |&bytes| u128::from_be_bytes(bytes)))
    }
}

impl fmt::Display for Id {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}-{}", self.millis(), self.sequence())
    }
}

/// What an element is about.
#[derive(Clone, Copy)]
pub enum Name<'a> {
    Entry(Id),
    State,
    Group(&'a [u8]),
    /// A group and one of its consumers.
    Consumer(&'a [u8], &'a [u8]),
    /// A group and an entry that was delivered to it.
    Pending(&'a [u8], Id),
}

impl<'a> Name<'a> {
    pub fn encode(self) -> Subkey {
        match self {
            Self::Entry(id) => subkey(ENTRIES, &[&id.0.to_be_bytes()]),
            Self::State => subkey(STATE, &[]),
            Self::Group(group) => subkey(GROUPS, &[group]),
            Self::Consumer(group, name) => subkey(CONSUMERS, &[&length(group), group, name]),
            Self::Pending(group, id) => with_id(&pending_prefix(group, None), id),
        }
    }

    pub fn decode(bytes: &'a [u8]) -> Option<Self> {
        let (&space, rest) = bytes.split_first()?;
        let id = |bytes: &[u8]| Some(Id(u128::from_be_bytes(bytes.try_into().ok()?)));
        let group_and_rest = || {
            let (&length, rest) = rest.split_first_chunk()?;
            rest.split_at_checked(u32::from_be_bytes(length) as usize)
        };
        match space {
            ENTRIES => id(rest).map(Self::Entry),
            STATE => rest.is_empty().then_some(Self::State),
            GROUPS => Some(Self::Group(rest)),
            CONSUMERS => group_and_rest().map(|(group, name)| Self::Consumer(group, name)),
            PENDING => group_and_rest().and_then(|(group, it)| Some(Self::Pending(group, id(it)?))),
            _ => None,
        }
    }
}

fn length(name: &[u8]) -> [u8; 4] {
    (name.len() as u32).to_be_bytes()
}

fn pending_prefix(group: &[u8], consumer: Option<&[u8]>) -> Subkey {
    match consumer {
        None => subkey(PENDING, &[&length(group), group]),
        Some(name) => subkey(PENDING_BY_CONSUMER, &[&length(group), group, &length(name), name]),
    }
}

fn with_id(prefix: &[u8], id: Id) -> Subkey {
    subkey(prefix[0], &[&prefix[1..], &id.0.to_be_bytes()])
}

#[derive(Clone, Copy, Default)]
pub struct State {
    /// The highest that the stream has given out.
    pub last_id: Id,
    /// The highest that `XDEL` has removed.
    pub max_deleted_id: Id,
    pub entries_added: u64,
}

#[derive(Clone, Copy)]
pub struct Group {
    pub last_delivered_id: Id,
    /// How many entries had been added up to that one, if that is known.
    pub entries_read: Option<u64>,
}

#[derive(Clone, Copy)]
pub struct Consumer {
    /// When it last asked for entries.
    pub seen_at: UnixMillis,
    /// When it last got any.
    pub active_at: Option<UnixMillis>,
}

#[derive(Clone, Copy)]
pub struct Delivery<'a> {
    pub time: UnixMillis,
    pub count: u64,
    pub consumer: &'a [u8],
}

impl State {
    pub fn encode(self) -> Vec<u8> {
        let Self { last_id: last, max_deleted_id: deleted, entries_added: added } = self;
        varints([last.millis(), last.sequence(), deleted.millis(), deleted.sequence(), added])
    }

    pub fn decode(bytes: &[u8]) -> Self {
        let mut it = Numbers(Reader(bytes));
        Self { last_id: it.id(), max_deleted_id: it.id(), entries_added: it.number() }
    }
}

impl Group {
    pub fn encode(self) -> Vec<u8> {
        let last = self.last_delivered_id;
        varints([last.millis(), last.sequence(), plus_one_or_zero(self.entries_read)])
    }

    pub fn decode(bytes: &[u8]) -> Self {
        let mut it = Numbers(Reader(bytes));
        Self { last_delivered_id: it.id(), entries_read: it.number().checked_sub(1) }
    }
}

impl Consumer {
    pub fn encode(self) -> Vec<u8> {
        varints([self.seen_at, plus_one_or_zero(self.active_at)])
    }

    pub fn decode(bytes: &[u8]) -> Self {
        let mut it = Numbers(Reader(bytes));
        Self { seen_at: it.number(), active_at: it.number().checked_sub(1) }
    }
}

impl<'a> Delivery<'a> {
    pub fn encode(self) -> Vec<u8> {
        [&varints([self.time, self.count]), self.consumer].concat()
    }

    pub fn decode(bytes: &'a [u8]) -> Self {
        let mut it = Numbers(Reader(bytes));
        Self { time: it.number(), count: it.number(), consumer: it.0.0 }
    }
}

pub fn encode_entry<'a>(fields: impl Iterator<Item = Field<'a>>) -> Vec<u8> {
    let mut bytes = Vec::new();
    fields.for_each(|field| put_field(&mut bytes, field));
    bytes
}

pub fn decode_entry(bytes: &[u8]) -> Fields<'_> {
    Fields(bytes)
}

fn varints<const N: usize>(numbers: [u64; N]) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(size_of_val(&numbers));
    numbers.into_iter().for_each(|number| put_varint(&mut bytes, number));
    bytes
}

fn plus_one_or_zero(number: Option<u64>) -> u64 {
    number.map_or(0, |number| number.saturating_add(1))
}

/// A missing number reads as 0, so that a later release can append some.
struct Numbers<'a>(Reader<'a>);

impl Numbers<'_> {
    fn number(&mut self) -> u64 {
        self.0.varint().unwrap_or(0)
    }

    fn id(&mut self) -> Id {
        Id::new(self.number(), self.number())
    }
}

#[derive(Clone, Copy)]
pub struct Stream<'a>(pub Collection<'a>);

impl<'a> Stream<'a> {
    pub fn get(self, name: Name) -> Option<&'a [u8]> {
        self.0.get(&name.encode())
    }

    /// `None` if there is no such stream.
    pub fn state(self) -> Option<State> {
        self.get(Name::State).map(State::decode)
    }

    pub fn entries(self, ids: RangeInclusive<Id>) -> Stretch<'a> {
        self.with_ids(&[ENTRIES], ids)
    }

    pub fn group(self, name: &[u8]) -> Option<Group> {
        self.get(Name::Group(name)).map(Group::decode)
    }

    pub fn groups(self) -> (usize, impl Iterator<Item = (&'a [u8], Group)> + use<'a>) {
        self.named(subkey(GROUPS, &[]), Group::decode)
    }

    pub fn consumers(
        self,
        group: &[u8],
    ) -> (usize, impl Iterator<Item = (&'a [u8], Consumer)> + use<'a>) {
        self.named(Name::Consumer(group, &[]).encode(), Consumer::decode)
    }

    pub fn delivery(self, group: &[u8], id: Id) -> Option<Delivery<'a>> {
        self.get(Name::Pending(group, id)).map(Delivery::decode)
    }

    /// The rows of a group's pending entries, or of one consumer's. Only their [ids](Id::of) count.
    pub fn pending(
        self,
        group: &[u8],
        consumer: Option<&[u8]>,
        ids: RangeInclusive<Id>,
    ) -> Stretch<'a> {
        self.with_ids(&pending_prefix(group, consumer), ids)
    }

    fn with_ids(self, prefix: &[u8], ids: RangeInclusive<Id>) -> Stretch<'a> {
        let mut end = with_id(prefix, *ids.end());
        end.push(0);
        self.0.between(with_id(prefix, *ids.start()), end)
    }

    /// Counts the rows with this prefix, and gives the rest of each subkey with its value.
    fn named<T>(
        self,
        prefix: Subkey,
        decode: fn(&[u8]) -> T,
    ) -> (usize, impl Iterator<Item = (&'a [u8], T)> + use<'a, T>) {
        let last = prefix.iter().rposition(|&byte| byte < u8::MAX).expect("a space is first");
        let (start, mut end) = (prefix.len(), Subkey::from_slice(&prefix[..=last]));
        end[last] += 1;
        let rows = self.0.between(prefix, end);
        let split = move |(subkey, value): Element<'a>| Some((subkey.get(start..)?, decode(value)));
        (rows.len(), rows.iter(false).filter_map(split))
    }
}

pub(super) fn edit(stream: &mut CollectionMut, (name, value): Edit) -> bool {
    match Name::decode(name) {
        Some(Name::Entry(_)) => return stream.put_counted(name, value),
        Some(Name::Pending(group, id)) => {
            let in_index = |delivery: &[u8]| {
                with_id(&pending_prefix(group, Some(Delivery::decode(delivery).consumer)), id)
            };
            if let Some(old) = stream.rows().get(name).map(in_index) {
                stream.put(&old, None);
            }
            if let Some(new) = value.map(in_index) {
                stream.put(&new, Some(&[]));
            }
        }
        _ => {}
    }
    stream.put(name, value) != value.is_some()
}
