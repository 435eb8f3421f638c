//! Valkey's encodings of many short strings in one: listpacks, their forerunners the ziplists, and
//! sets of integers.

use std::iter::from_fn;

use arrayvec::ArrayVec;

use super::reader::Reader;
use super::{BadPayload, Parsed};

const END: u8 = 0xff;
const LISTPACK_HEADER_BYTES: usize = 6;
const ZIPLIST_HEADER_BYTES: usize = 10;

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

/// Both kinds start with their size in bytes.
fn items<'a>(
    bytes: &'a [u8],
    header_bytes: usize,
    item: fn(&mut Reader<'a>) -> Parsed<Item<'a>>,
) -> Parsed<impl Iterator<Item = Parsed<Item<'a>>>> {
    let is_whole = bytes.starts_with(&(bytes.len() as u32).to_le_bytes());
    let body =
        bytes.get(header_bytes..).and_then(|it| it.strip_suffix(&[END])).filter(|_| is_whole);
    let mut reader = Reader::new(body.ok_or(BadPayload::Body)?, 0);
    Ok(from_fn(move || (!reader.is_empty()).then(|| item(&mut reader))))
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
        reader.take(back_length_bytes(head_bytes + length))?;
        Ok(number.map_or(Item::Bytes(text), Item::of))
    })
}

/// Each item ends with its size, in 7 bits a byte, for walks backwards. The bounds are Valkey's.
fn back_length_bytes(size: u64) -> u64 {
    1 + [128, 16_383, 2_097_151, 268_435_455].iter().filter(|&&bound| size >= bound).count() as u64
}

pub fn ziplist(bytes: &[u8]) -> Parsed<impl Iterator<Item = Parsed<Item<'_>>>> {
    items(bytes, ZIPLIST_HEADER_BYTES, |reader| {
        // The size of the item before.
        if reader.byte()? == 0xfe {
            reader.take(4)?;
        }
        let bytes = match reader.byte()? {
            0xfe => 1,
            0xc0 => 2,
            0xf0 => 3,
            0xd0 => 4,
            0xe0 => 8,
            first @ 0xf1..=0xfd => return Ok(Item::of((first - 0xf1).into())),
            first => {
                return reader.length_after(first).and_then(|it| reader.take(it)).map(Item::Bytes);
            }
        };
        reader.integer(bytes).map(Item::of)
    })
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

#[derive(Default)]
pub struct ListpackWriter {
    body: Vec<u8>,
    count: usize,
}

impl ListpackWriter {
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
        let size = (head.len() + rest.len()) as u64;
        let digits = back_length_bytes(size);
        let digit = |at| (size >> (7 * at)) as u8 & 0x7f | if at + 1 < digits { 0x80 } else { 0 };
        self.body.extend_from_slice(head);
        self.body.extend_from_slice(rest);
        self.body.extend((0..digits).rev().map(digit));
        self.count += 1;
    }

    pub fn finish(self) -> Vec<u8> {
        let size = (LISTPACK_HEADER_BYTES + self.body.len() + 1) as u32;
        // The highest count means that it is unknown.
        let count = u16::try_from(self.count).unwrap_or(u16::MAX);
        [&size.to_le_bytes()[..], &count.to_le_bytes(), &self.body, &[END]].concat()
    }
}
