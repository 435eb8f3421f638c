//! The lengths, strings and times that a payload is made of.

use std::borrow::Cow;

use super::{BadPayload, Parsed};

pub struct Reader<'a> {
    bytes: &'a [u8],
    /// How many more bytes its compressed strings may come to.
    pub room: usize,
}

impl<'a> Reader<'a> {
    pub fn new(bytes: &'a [u8], room: usize) -> Self {
        Self { bytes, room }
    }

    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    pub fn len(&self) -> usize {
        self.bytes.len()
    }

    /// Returns whether these bytes were next.
    pub fn skip(&mut self, expected: &[u8]) -> bool {
        self.bytes.strip_prefix(expected).map(|rest| self.bytes = rest).is_some()
    }

    pub fn take(&mut self, count: u64) -> Parsed<&'a [u8]> {
        self.bytes.split_off(..count as usize).ok_or(BadPayload::Body)
    }

    pub fn array<const N: usize>(&mut self) -> Parsed<[u8; N]> {
        self.take(N as u64)?.try_into().map_err(|_| BadPayload::Body)
    }

    pub fn byte(&mut self) -> Parsed<u8> {
        self.array().map(u8::from_le_bytes)
    }

    /// A signed number of 1 to 8 bytes, lowest first.
    pub fn integer(&mut self, bytes: usize) -> Parsed<i64> {
        let mut all = [0; 8];
        all[8 - bytes..].copy_from_slice(self.take(bytes as u64)?);
        Ok(i64::from_le_bytes(all) >> (64 - 8 * bytes))
    }

    /// In Unix milliseconds. A negative one stands for none.
    pub fn time(&mut self) -> Parsed<Option<u64>> {
        Ok(self.integer(8)?.try_into().ok())
    }

    pub fn length(&mut self) -> Parsed<u64> {
        let first = self.byte()?;
        self.length_after(first)
    }

    /// Ziplists give their strings' lengths in the same way.
    pub fn length_after(&mut self, first: u8) -> Parsed<u64> {
        Ok(match first {
            0..0x40 => first.into(),
            0x40..0x80 => u16::from_be_bytes([first & 0x3f, self.byte()?]).into(),
            0x80 => u32::from_be_bytes(self.array()?).into(),
            0x81 => u64::from_be_bytes(self.array()?),
            _ => return Err(BadPayload::Body),
        })
    }

    pub fn string(&mut self) -> Parsed<Cow<'a, [u8]>> {
        match self.byte()? {
            first @ 0xc0..=0xc2 => {
                Ok(self.integer(1 << (first & 3))?.to_string().into_bytes().into())
            }
            0xc3 => {
                let (packed, length) = (self.length()?, self.length()? as usize);
                self.room = self.room.checked_sub(length).ok_or(BadPayload::TooLarge)?;
                Reader::new(self.take(packed)?, 0).decompress(length).map(Cow::Owned)
            }
            first => self.length_after(first).and_then(|it| self.take(it)).map(Cow::Borrowed),
        }
    }

    /// LZF is a series of literals, and of references to earlier output that may overlap their own.
    fn decompress(mut self, length: usize) -> Parsed<Vec<u8>> {
        let mut out = Vec::with_capacity(length);
        while !self.is_empty() && out.len() < length {
            let first = self.byte()?;
            let mut left = match first >> 5 {
                0 => {
                    out.extend_from_slice(self.take(u64::from(first) + 1)?);
                    continue;
                }
                7 => 9 + usize::from(self.byte()?),
                short => 2 + usize::from(short),
            };
            let back = 1 + usize::from(u16::from_be_bytes([first & 0x1f, self.byte()?]));
            let start = out.len().checked_sub(back).ok_or(BadPayload::Body)?;
            while left > 0 {
                let count = left.min(out.len() - start);
                out.extend_from_within(start..start + count);
                left -= count;
            }
        }
        (self.is_empty() && out.len() == length).then_some(out).ok_or(BadPayload::Body)
    }
}
