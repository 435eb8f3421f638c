//! The integers and byte strings that the wire and journal formats are made of.

/// Bytes that do not decode.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed bytes")]
pub struct Malformed;

/// Appends an unsigned LEB128 integer.
#[inline(always)]
pub fn put_varint(out: &mut Vec<u8>, mut value: u64) {
    while value >= 1 << 28 {
        out.push(value as u8 | 0x80);
        value >>= 7;
    }
    // Lengths vary too much for a branch to be predicted, so four bytes are written and cut short.
    let (length, value) = (varint_len(value), value as u32);
    let halves = value & 0x3fff | (value & !0x3fff) << 2;
    let digits = halves & 0x007f_007f | (halves & !0x007f_007f) << 1;
    let end = out.len() + length;
    out.extend_from_slice(&(digits | 0x0080_8080 >> (32 - 8 * length)).to_le_bytes());
    out.truncate(end);
}

/// What [`put_varint`] appends, with zeroes after it. `None` if that is over 8 bytes.
#[inline(always)]
pub fn varint_word(value: u64) -> Option<[u8; 8]> {
    let unused_bits = 64usize.checked_sub(8 * varint_len(value))?;
    let fours = value & 0x0fff_ffff | value >> 28 << 32;
    let pairs = fours & 0x0000_3fff_0000_3fff | (fours & 0x0fff_c000_0fff_c000) << 2;
    let digits = pairs & 0x007f_007f_007f_007f | (pairs & 0x3f80_3f80_3f80_3f80) << 1;
    Some((digits | 0x0080_8080_8080_8080 >> unused_bits).to_le_bytes())
}

/// How many bytes [`put_varint`] appends.
#[inline]
pub fn varint_len(value: u64) -> usize {
    (value | 1).ilog2() as usize / 7 + 1
}

/// Appends a byte string after its length.
#[inline]
pub fn put_bytes(out: &mut Vec<u8>, bytes: &[u8]) {
    put_varint(out, bytes.len() as u64);
    out.extend_from_slice(bytes);
}

/// The shape of every message and journal entry: some integers, then some bytes.
#[derive(Clone, Copy)]
pub(crate) struct Body<'a>(pub &'a [u64], pub &'a [u8]);

impl Body<'_> {
    #[inline(always)]
    pub fn len(self) -> usize {
        self.0.iter().map(|&number| varint_len(number)).sum::<usize>() + self.1.len()
    }

    #[inline(always)]
    pub fn put(self, out: &mut Vec<u8>) {
        for &number in self.0 {
            put_varint(out, number);
        }
        out.extend_from_slice(self.1);
    }
}

/// Reads what the `put_` functions wrote, and never panics.
#[derive(Clone, Copy, Debug)]
pub struct Reader<'a>(pub &'a [u8]);

impl<'a> Reader<'a> {
    /// Whether everything has been read.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The next byte.
    #[inline]
    pub fn byte(&mut self) -> Result<u8, Malformed> {
        self.0.split_off_first().copied().ok_or(Malformed)
    }

    /// What [`put_varint`] wrote.
    #[inline]
    pub fn varint(&mut self) -> Result<u64, Malformed> {
        let mut value = 0;
        for shift in (0..64).step_by(7) {
            let byte = self.byte()?;
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return if shift == 63 && byte > 1 { Err(Malformed) } else { Ok(value) };
            }
        }
        Err(Malformed)
    }

    /// The same, but quicker for a number of several bytes, such as a time.
    #[inline(always)]
    pub fn long_varint(&mut self) -> Result<u64, Malformed> {
        let word = self.0.first_chunk().map_or(u64::MAX, |it| u64::from_le_bytes(*it));
        let ends = !word & 0x8080_8080_8080_8080;
        if ends == 0 {
            return self.varint();
        }
        self.0 = &self.0[ends.trailing_zeros() as usize / 8 + 1..];
        let digits = word & (ends ^ (ends - 1));
        let pairs = digits & 0x007f_007f_007f_007f | (digits & 0x7f00_7f00_7f00_7f00) >> 1;
        let fours = pairs & 0x0000_3fff_0000_3fff | (pairs & 0x3fff_0000_3fff_0000) >> 2;
        Ok(fours & 0x0fff_ffff | fours >> 32 << 28)
    }

    /// A varint that must fit a narrower type.
    #[inline]
    pub fn narrow<T: TryFrom<u64>>(&mut self) -> Result<T, Malformed> {
        T::try_from(self.varint()?).map_err(|_| Malformed)
    }

    /// The next `length` bytes.
    #[inline]
    pub fn take(&mut self, length: usize) -> Result<&'a [u8], Malformed> {
        self.0.split_off(..length).ok_or(Malformed)
    }

    /// What [`put_bytes`] wrote.
    #[inline]
    pub fn bytes(&mut self) -> Result<&'a [u8], Malformed> {
        let length = self.narrow()?;
        self.take(length)
    }

    /// Everything not yet read.
    #[inline]
    pub fn rest(&mut self) -> &'a [u8] {
        std::mem::take(&mut self.0)
    }

    /// Fails if anything is left unread.
    #[inline]
    pub fn finish(self) -> Result<(), Malformed> {
        if self.is_empty() { Ok(()) } else { Err(Malformed) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_way_to_write_and_read_a_varint_agrees() {
        let patterns = [u64::MAX, 1 << 63, 0x9e37_79b9_7f4a_7c15, 0];
        for value in patterns.into_iter().flat_map(|it| (0..64).map(move |shift| it >> shift)) {
            let mut bytes = Vec::new();
            put_varint(&mut bytes, value);
            let word = varint_word(value);
            assert_eq!(
                word.as_ref().map(|it| &it[..bytes.len()]),
                (value < 1 << 56).then_some(&bytes[..])
            );
            assert_eq!(Reader(&bytes[..bytes.len() - 1]).long_varint(), Err(Malformed));
            for rest in [&[][..], &[0; 9], &[0xff; 9]] {
                let all = [&bytes[..], rest].concat();
                let mut reader = Reader(&all);
                assert_eq!((reader.long_varint(), reader.0), (Ok(value), rest));
            }
        }
    }
}
