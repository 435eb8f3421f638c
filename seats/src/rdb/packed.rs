//! Valkey's encodings of many short strings in one: listpacks, their forerunners the ziplists, and
//! sets of integers.

use std::iter::from_fn;

use arrayvec::ArrayVec;

use super::reader::Reader;
use super::{BadPayload, Parsed, ensure};

const END: u8 = 0xff;
const LISTPACK_HEADER_BYTES: usize = 6;
const ZIPLIST_HEADER_BYTES: usize = 10;
const UNKNOWN_COUNT: u16 = u16::MAX;

/// Any string that reads as an integer may be stored as one.
#[derive(Clone)]
pub enum Item<'a> {
    Bytes(&'a [u8]),
    Digits(ArrayVec<u8, 20>),
}

impl Item<'_> {
    fn of(number: i64) -> Self {
        Self::Digits(itoa::Buffer::new().format(number).bytes().collect())
    }
}

impl AsRef<[u8]> for Item<'_> {
    fn as_ref(&self) -> &[u8] {
        match self {
            Self::Bytes(bytes) => bytes,
            Self::Digits(digits) => digits,
        }
    }
}

/// Both kinds start with their size in bytes, and end their header with the number of items.
fn items<'a>(
    bytes: &'a [u8],
    header_bytes: usize,
    mut item: impl FnMut(&mut Reader<'a>) -> Parsed<Item<'a>>,
) -> Parsed<impl Iterator<Item = Parsed<Item<'a>>>> {
    ensure(bytes.starts_with(&(bytes.len() as u32).to_le_bytes()))?;
    let mut reader = Reader::new(bytes.strip_suffix(&[END]).ok_or(BadPayload::Body)?, 0);
    reader.take(header_bytes as u64 - 2)?;
    let mut left = Some(u16::from_le_bytes(reader.array()?)).filter(|&it| it != UNKNOWN_COUNT);
    Ok(from_fn(move || match (reader.is_empty(), left) {
        (true, None | Some(0)) => None,
        (true, _) | (false, Some(0)) => Some(Err(BadPayload::Body)),
        (false, _) => {
            left = left.map(|it| it - 1);
            Some(item(&mut reader))
        }
    }))
}

pub fn listpack(bytes: &[u8]) -> Parsed<impl Iterator<Item = Parsed<Item<'_>>>> {
    items(bytes, LISTPACK_HEADER_BYTES, |reader| {
        let first = reader.byte()?;
        let mut with_next =
            |mask: u8| reader.byte().map(|it| u16::from_be_bytes([first & mask, it]));
        let (head_bytes, number, length) = match first {
            0..0x80 => (1, Some(first.into()), 0),
            0x80..0xc0 => (1, None, u64::from(first & 0x3f)),
            0xc0..0xe0 => (2, Some(i64::from((with_next(0x1f)? << 3) as i16 >> 3)), 0),
            0xe0..0xf0 => (2, None, with_next(0x0f)?.into()),
            0xf0 => (5, None, u32::from_le_bytes(reader.array()?).into()),
            0xf1..=0xf4 => {
                let bytes = [2, 3, 4, 8][usize::from(first - 0xf1)];
                (1 + bytes as u64, Some(reader.integer(bytes)?), 0)
            }
            _ => return Err(BadPayload::Body),
        };
        let text = reader.take(length)?;
        let forms = [BackLength::Narrow, BackLength::Wide];
        ensure(forms.iter().any(|form| reader.skip(&form.of(head_bytes + length))))?;
        Ok(number.map_or(Item::Bytes(text), Item::of))
    })
}

/// Each item of a listpack ends with its size, in 7 bits a byte, for walks backwards.
///
/// Servers differ on a size that just fills two or more bytes, as 16,383 does. Each reads only its own
/// form, and takes the other without a check and crashes on it later.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BackLength {
    /// As in Valkey 9.1 and Redis 8.8.
    Narrow,
    /// With a leading zero, as in their earlier releases and in Valkey 9.2.
    Wide,
}

impl BackLength {
    /// The shortest value of a stream's field for which the forms differ.
    pub const FIRST_DISPUTED_BYTES: usize = 16_378;

    fn of(self, size: u64) -> ArrayVec<u8, 5> {
        let is_widened = self == Self::Wide && size > 127;
        let digits = (size + u64::from(is_widened)).ilog2() / 7 + 1;
        let digit = |at| (size >> (7 * at)) as u8 & 0x7f | if at + 1 < digits { 0x80 } else { 0 };
        (0..digits).rev().map(digit).collect()
    }
}

pub fn ziplist(bytes: &[u8]) -> Parsed<impl Iterator<Item = Parsed<Item<'_>>>> {
    let mut last_size = 0;
    items(bytes, ZIPLIST_HEADER_BYTES, move |reader| {
        let start = reader.len();
        let size_before = match reader.byte()? {
            0xfe => u32::from_le_bytes(reader.array()?) as usize,
            size => size.into(),
        };
        let item = ziplist_item(reader)?;
        ensure(std::mem::replace(&mut last_size, start - reader.len()) == size_before)?;
        Ok(item)
    })
}

fn ziplist_item<'a>(reader: &mut Reader<'a>) -> Parsed<Item<'a>> {
    let bytes = match reader.byte()? {
        0xfe => 1,
        0xc0 => 2,
        0xf0 => 3,
        0xd0 => 4,
        0xe0 => 8,
        first @ 0xf1..=0xfd => return Ok(Item::of((first - 0xf1).into())),
        first => return reader.length_after(first).and_then(|it| reader.take(it)).map(Item::Bytes),
    };
    reader.integer(bytes).map(Item::of)
}

pub fn intset(bytes: &[u8]) -> Parsed<impl Iterator<Item = Parsed<Item<'_>>>> {
    let mut reader = Reader::new(bytes, 0);
    match (reader.integer(4)?, reader.integer(4)?) {
        (width @ (2 | 4 | 8), count) if 8 + width * count == bytes.len() as i64 => {
            Ok((0..count).map(move |_| reader.integer(width as usize).map(Item::of)))
        }
        _ => Err(BadPayload::Body),
    }
}

pub struct ListpackWriter {
    form: BackLength,
    body: Vec<u8>,
    count: usize,
}

impl ListpackWriter {
    pub fn new(form: BackLength) -> Self {
        Self { form, body: Vec::new(), count: 0 }
    }

    pub fn integer(&mut self, number: i64) {
        match number {
            0..0x80 => self.item(&[number as u8], &[]),
            _ => self.item(&[0xf4], &number.to_le_bytes()),
        }
    }

    pub fn string(&mut self, bytes: &[u8]) {
        match bytes.len() {
            length @ 0..0x40 => self.item(&[0x80 | length as u8], bytes),
            length => {
                let [a, b, c, d] = (length as u32).to_le_bytes();
                self.item(&[0xf0, a, b, c, d], bytes);
            }
        }
    }

    fn item(&mut self, head: &[u8], rest: &[u8]) {
        self.body.extend_from_slice(head);
        self.body.extend_from_slice(rest);
        self.body.extend(self.form.of((head.len() + rest.len()) as u64));
        self.count += 1;
    }

    pub fn finish(self) -> Vec<u8> {
        let size = (LISTPACK_HEADER_BYTES + self.body.len() + 1) as u32;
        let count = u16::try_from(self.count).unwrap_or(UNKNOWN_COUNT);
        [&size.to_le_bytes()[..], &count.to_le_bytes(), &self.body, &[END]].concat()
    }
}
