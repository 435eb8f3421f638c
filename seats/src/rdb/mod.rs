//! One value in Valkey's RDB format, as `DUMP` gives it and `RESTORE` takes it.
//!
//! A payload is a type, a body, two bytes of version, and a checksum. We read every encoding that
//! Valkey 9.0 to 9.2 and Redis 5 to 8.8 write for our types, and refuse what we cannot hold: Redis's
//! hashes with expiring fields, and its streams that hold what `XNACK` or `XADD IDMP` leave. We write
//! the plainest one, with the oldest version that has it, so that most servers take it.

mod packed;
mod reader;
mod stream;
mod writer;

use crc::{CRC_64_REDIS, Crc, Table};
use either::Either;

pub use self::packed::BackLength;
use self::packed::{intset, listpack, ziplist};
use self::reader::Reader;
use self::writer::{put_length, put_string};
use crate::resp::ArgsBuf;
use crate::table::Kind;
use crate::table::list::position_of;
use crate::table::sorted_set::{score_bytes, score_in};

static CHECKSUM: Crc<u64, Table<16>> = Crc::<u64, Table<16>>::new(&CRC_64_REDIS);
const REDIS_5: u16 = 9;
const REDIS_7_2: u16 = 11;
const VALKEY_9: u16 = 80;
const VALKEY_9_2: u16 = 81;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, strum::FromRepr)]
#[repr(u8)]
enum Type {
    String,
    List,
    Set,
    Hash = 4,
    SortedSet,
    SetOfIntegers = 11,
    SortedSetInZiplist,
    HashInZiplist,
    ListInZiplists,
    Stream,
    HashInListpack,
    SortedSetInListpack,
    ListInListpacks,
    StreamWithCounts,
    SetInListpack,
    StreamWithActiveTimes,
    /// From here on, Valkey and Redis have different meanings for a number. This one is Valkey's.
    HashWithDeadlines,
    /// These two are Redis's.
    StreamWithProducers = 26,
    StreamWithNacks,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadPayload {
    #[error("DUMP payload version or checksum are wrong")]
    Footer,
    #[error("Bad data format")]
    Body,
    #[error("the payload is too large once it is unpacked")]
    TooLarge,
}

type Parsed<T = ()> = Result<T, BadPayload>;

fn ensure(holds: bool) -> Parsed {
    holds.then_some(()).ok_or(BadPayload::Body)
}

pub enum Contents {
    String(Vec<u8>),
    Collection(Kind, Elements),
}

/// As [`Collection::elements`](crate::table::Collection::elements) gives them.
#[derive(Default)]
pub struct Elements {
    /// Names and values in turn.
    words: ArgsBuf,
    /// The Unix time at which each field of a hash expires. It may be shorter than the hash.
    deadlines: Vec<Option<i64>>,
    /// How many more bytes may be added, with [`Self::ELEMENT_COST`] for each element.
    room: usize,
}

impl Elements {
    const ELEMENT_COST: usize = 64;

    pub fn iter(&self) -> impl Iterator<Item = (&[u8], &[u8], Option<i64>)> + Clone {
        let (words, deadlines) = (self.words.args(), self.deadlines.iter().copied());
        let pairs = words.iter().step_by(2).zip(words.skip(1).iter().step_by(2));
        pairs.zip(deadlines.chain(std::iter::repeat(None))).map(|((a, b), time)| (a, b, time))
    }

    fn len(&self) -> usize {
        self.words.args().len() / 2
    }

    fn spend(&mut self, bytes: usize) -> Parsed {
        self.room = self.room.checked_sub(bytes).ok_or(BadPayload::TooLarge)?;
        Ok(())
    }

    fn push(&mut self, name: &[u8], value: &[u8]) -> Parsed {
        self.spend(Self::ELEMENT_COST + name.len() + value.len())?;
        [name, value].into_iter().for_each(|word| self.words.push(word));
        Ok(())
    }

    fn push_scored(&mut self, member: &[u8], score: Option<f64>) -> Parsed {
        self.push(member, &score_bytes(score.filter(|it| !it.is_nan()).ok_or(BadPayload::Body)?))
    }

    /// Takes the strings of a packed encoding, of which a hash or a sorted set has two for each element.
    fn push_all<S: AsRef<[u8]>>(
        &mut self,
        kind: Kind,
        mut strings: impl Iterator<Item = Parsed<S>>,
    ) -> Parsed {
        while let Some(first) = strings.next().transpose()? {
            let (first, mut second) =
                (first.as_ref(), || strings.next().ok_or(BadPayload::Body)?);
            match kind {
                Kind::List => self.push(&position_of(self.len()), first)?,
                Kind::Set => self.push(first, &[])?,
                Kind::Hash => self.push(first, second()?.as_ref())?,
                _ => {
                    let score =
                        str::from_utf8(second()?.as_ref()).ok().and_then(|it| it.parse().ok());
                    self.push_scored(first, score)?;
                }
            }
        }
        Ok(())
    }
}

/// Its work and memory are in proportion to the payload and to `max_bytes`, which bounds the unpacked value.
/// How many bytes it went through is added to `unpacked`, also if it fails.
pub fn parse(payload: &[u8], max_bytes: usize, unpacked: &mut usize) -> Parsed<Contents> {
    let (checked, checksum) = payload.split_last_chunk().ok_or(BadPayload::Footer)?;
    let (body, version) = checked.split_last_chunk().ok_or(BadPayload::Footer)?;
    let version = u16::from_le_bytes(*version);
    if version > VALKEY_9_2 || CHECKSUM.checksum(checked).to_le_bytes() != *checksum {
        return Err(BadPayload::Footer);
    }
    let mut reader = Reader::new(body, max_bytes);
    let mut elements = Elements { room: max_bytes, ..Elements::default() };
    let read = read_contents(&mut reader, version, &mut elements);
    *unpacked += 2 * max_bytes - reader.room - elements.room;
    read.map(|it| it.either(Contents::String, |kind| Contents::Collection(kind, elements)))
}

/// Gives a string, or the kind of the elements.
fn read_contents(
    reader: &mut Reader,
    version: u16,
    elements: &mut Elements,
) -> Parsed<Either<Vec<u8>, Kind>> {
    let encoding = Type::from_repr(reader.byte()?).ok_or(BadPayload::Body)?;
    let contents = match encoding {
        Type::String => Either::Left(reader.string()?.to_vec()),
        Type::HashWithDeadlines if version < VALKEY_9 => return Err(BadPayload::Body),
        Type::StreamWithProducers | Type::StreamWithNacks if version >= VALKEY_9 => {
            return Err(BadPayload::Body);
        }
        _ => {
            let kind = read_elements(encoding, reader, elements)?;
            (elements.len() > 0).then_some(Either::Right(kind)).ok_or(BadPayload::Body)?
        }
    };
    reader.is_empty().then_some(contents).ok_or(BadPayload::Body)
}

fn read_elements(encoding: Type, reader: &mut Reader, all: &mut Elements) -> Parsed<Kind> {
    use Type::*;
    let kind = match encoding {
        List | ListInZiplists | ListInListpacks => Kind::List,
        Set | SetOfIntegers | SetInListpack => Kind::Set,
        SortedSet | SortedSetInZiplist | SortedSetInListpack => Kind::SortedSet,
        Hash | HashInZiplist | HashInListpack | HashWithDeadlines => Kind::Hash,
        _ => return stream::read(encoding, reader, all).map(|()| Kind::Stream),
    };
    match encoding {
        SetOfIntegers => all.push_all(kind, intset(&reader.string()?)?)?,
        SortedSetInZiplist | HashInZiplist => all.push_all(kind, ziplist(&reader.string()?)?)?,
        SortedSetInListpack | HashInListpack | SetInListpack => {
            all.push_all(kind, listpack(&reader.string()?)?)?;
        }
        _ => (0..reader.length()?).try_for_each(|_| read_item(encoding, kind, reader, all))?,
    }
    Ok(kind)
}

/// One element, or one node of a list.
fn read_item(encoding: Type, kind: Kind, reader: &mut Reader, all: &mut Elements) -> Parsed {
    const PLAIN_NODE: u64 = 1;
    const PACKED_NODE: u64 = 2;
    let is_listpack = encoding == Type::ListInListpacks
        && match reader.length()? {
            PLAIN_NODE => false,
            PACKED_NODE => true,
            _ => return Err(BadPayload::Body),
        };
    let first = reader.string()?;
    match encoding {
        Type::ListInZiplists => all.push_all(kind, ziplist(&first)?),
        _ if is_listpack => all.push_all(kind, listpack(&first)?),
        Type::SortedSet => all.push_scored(&first, Some(f64::from_le_bytes(reader.array()?))),
        Type::Hash => all.push(&first, &reader.string()?),
        Type::HashWithDeadlines => {
            all.push(&first, &reader.string()?)?;
            all.deadlines.push(reader.time()?.map(|it| it as i64));
            Ok(())
        }
        _ => all.push_all(kind, [Ok(first)].into_iter()),
    }
}

pub fn dump_string(bytes: &[u8]) -> Vec<u8> {
    let mut out = vec![Type::String as u8];
    put_string(&mut out, bytes);
    sealed(out, REDIS_5)
}

/// A name, a value and a Unix deadline.
pub type Element<'a> = (&'a [u8], &'a [u8], Option<i64>);

/// For an unknown server, so in the form of Valkey 9.1, whose commands we match.
pub fn dump(kind: Kind, elements: &[Element]) -> Vec<u8> {
    dump_in(BackLength::Narrow, kind, elements)
}

/// The elements are in the order of their names, if that has a meaning.
pub fn dump_in(form: BackLength, kind: Kind, elements: &[Element]) -> Vec<u8> {
    let (encoding, version) = match kind {
        Kind::Stream => (Type::StreamWithActiveTimes, REDIS_7_2),
        Kind::List => (Type::List, REDIS_5),
        Kind::Set => (Type::Set, REDIS_5),
        Kind::SortedSet => (Type::SortedSet, REDIS_5),
        _ if elements.iter().any(|it| it.2.is_some()) => (Type::HashWithDeadlines, VALKEY_9),
        _ => (Type::Hash, REDIS_5),
    };
    let mut out = vec![encoding as u8];
    if kind == Kind::Stream {
        stream::write(form, elements.iter().map(|it| (it.0, it.1)), &mut out);
        return sealed(out, version);
    }
    put_length(&mut out, elements.len() as u64);
    for &(name, value, deadline) in elements {
        put_string(&mut out, if kind == Kind::List { value } else { name });
        match kind {
            Kind::SortedSet => out.extend(score_in(value).to_le_bytes()),
            Kind::Hash => put_string(&mut out, value),
            _ => {}
        }
        if encoding == Type::HashWithDeadlines {
            out.extend(deadline.unwrap_or(-1).to_le_bytes());
        }
    }
    sealed(out, version)
}

/// The form that a server uses, from its dump of a stream whose only long value has
/// [`BackLength::FIRST_DISPUTED_BYTES`] bytes, all of them `filler`.
pub fn form_in(payload: &[u8], filler: u8) -> Parsed<BackLength> {
    let mut reader = Reader::new(payload, 2 * BackLength::FIRST_DISPUTED_BYTES);
    let (_type, _nodes, _first_id) = (reader.byte()?, reader.length()?, reader.string()?);
    match reader.string()?.rsplit(|&byte| byte == filler).next() {
        Some([0x7f, 0xff, ..]) => Ok(BackLength::Narrow),
        Some([0, 0xff, 0xff, ..]) => Ok(BackLength::Wide),
        _ => Err(BadPayload::Body),
    }
}

fn sealed(mut body: Vec<u8>, version: u16) -> Vec<u8> {
    body.extend(version.to_le_bytes());
    body.extend(CHECKSUM.checksum(&body).to_le_bytes());
    body
}

#[cfg(test)]
mod tests;
