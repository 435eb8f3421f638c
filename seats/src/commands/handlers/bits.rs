//! Strings as bitmaps. Bit 0 is the highest bit of the first byte.

use std::ops::Range;

use crate::Event;
use crate::resp::{Args, parse_integer};

use super::ranges::{clamp, clamp_forwards, edit};
use super::strings::string;
use super::{SYNTAX, ensure, keys};
use crate::commands::call::{Call, Failure, Outcome, integer, is_option};

pub(super) const BAD_OFFSET: Failure =
    Failure::text("ERR bit offset is not an integer or out of range");

/// The byte that holds a bit, and the bit's mask.
fn locate(offset: &[u8]) -> Outcome<(usize, u8)> {
    let offset =
        (parse_integer(offset).and_then(|offset| u32::try_from(offset).ok())).ok_or(BAD_OFFSET)?;
    Ok((offset as usize / 8, 0x80 >> (offset % 8)))
}

pub fn getbit(call: &mut Call, args: Args) -> Outcome {
    let (at, mask) = locate(&args[1])?;
    let value = string(call.txn.get(&args[0]))?.unwrap_or_default();
    let is_set = value.get(at).is_some_and(|byte| byte & mask != 0);
    call.reply_integer(is_set)
}

pub fn setbit(call: &mut Call, args: Args) -> Outcome {
    let (at, mask) = locate(&args[1])?;
    let bit = match &args[2] {
        b"0" => 0,
        b"1" => mask,
        _ => return Err(Failure::text("ERR bit is not an integer or out of range")),
    };
    let old = string(call.txn.get(&args[0]))?.and_then(|value| Some(value.get(at)? & mask));
    if old != Some(bit) {
        edit(call, &args[0], at + 1, |value| value[at] = value[at] & !mask | bit)?;
        call.txn.notify(Event::SetBit, &args[0]);
    }
    call.reply_integer(old == Some(mask))
}

pub fn bitcount(call: &mut Call, args: Args) -> Outcome {
    let span = Span::parse(args.skip(1))?;
    let value = string(call.txn.get(&args[0]))?.unwrap_or_default();
    let bits = span.bits(value, clamp_forwards);
    call.limits.charge(bits.len() / 8)?;
    let count: u32 = masks(bits).map(|(at, mask)| (value[at] & mask).count_ones()).sum();
    call.reply_integer(count)
}

pub fn bitpos(call: &mut Call, args: Args) -> Outcome {
    let (wants_one, flip) = match integer(&args[1])? {
        0 => (false, 0xff),
        1 => (true, 0),
        _ => return Err(Failure::text("ERR The bit argument must be 1 or 0.")),
    };
    let span = Span::parse(args.skip(2))?;
    let Some(value) = string(call.txn.get(&args[0]))? else {
        return call.reply_integer(if wants_one { -1 } else { 0 });
    };
    let bits = span.bits(value, clamp);
    call.limits.charge(bits.len() / 8)?;
    let found = masks(bits.clone()).find_map(|(at, mask)| {
        let wanted = (value[at] ^ flip) & mask;
        (wanted != 0).then(|| 8 * at + wanted.leading_zeros() as usize)
    });
    // With no end given, zeros follow the string.
    let padding = (!wants_one && span.last.is_none() && !bits.is_empty()).then_some(bits.end);
    call.reply_integer(found.or(padding).map_or(-1, |at| at as i64))
}

/// `[first [last [BYTE | BIT]]]`
struct Span {
    first: i64,
    last: Option<i64>,
    unit_bits: usize,
}

impl Span {
    fn parse(words: Args) -> Outcome<Self> {
        if words.len() > 3 {
            return Err(SYNTAX);
        }
        let first = words.get(0).map_or(Ok(0), integer)?;
        let unit_bits = match words.get(2) {
            Some(unit) if is_option(unit, "bit") => 1,
            Some(unit) if !is_option(unit, "byte") => return Err(SYNTAX),
            _ => 8,
        };
        Ok(Self { first, last: words.get(1).map(integer).transpose()?, unit_bits })
    }

    fn bits(&self, value: &[u8], clamp: fn(i64, i64, usize) -> Range<usize>) -> Range<usize> {
        let units = clamp(self.first, self.last.unwrap_or(-1), 8 * value.len() / self.unit_bits);
        units.start * self.unit_bits..units.end * self.unit_bits
    }
}

/// Each byte that the range touches, with those of its bits that are in the range.
fn masks(bits: Range<usize>) -> impl Iterator<Item = (usize, u8)> {
    (bits.start / 8..bits.end.div_ceil(8)).map(move |at| {
        let (before, after) =
            (bits.start.saturating_sub(8 * at), (8 * at + 8).saturating_sub(bits.end));
        (at, (0xff >> before) & (0xff << after))
    })
}

/// Shorter strings count as padded with zeros.
pub fn bitop(call: &mut Call, args: Args) -> Outcome {
    let operation = ["and", "or", "xor", "not"].into_iter().find(|it| is_option(&args[0], it));
    let (operation, destination, sources) = (operation.ok_or(SYNTAX)?, &args[1], args.skip(2));
    let error = "ERR BITOP NOT must be called with a single source key.";
    ensure(operation != "not" || sources.len() == 1, error)?;
    let sources = call.txn.get_all(sources.iter()).into_iter().map(string);
    let sources = sources.map(|it| Ok(it?.unwrap_or_default())).collect::<Outcome<Vec<_>>>()?;
    call.limits.charge(sources.iter().map(|it| it.len()).sum())?;
    let length = sources.iter().map(|it| it.len()).max().unwrap_or(0);
    let mut result = vec![if matches!(operation, "and" | "not") { 0xff } else { 0 }; length];
    for source in sources {
        let pairs = result.iter_mut().zip(source);
        match operation {
            "and" => {
                pairs.for_each(|(byte, other)| *byte &= other);
                result.truncate(source.len());
            }
            "or" => pairs.for_each(|(byte, other)| *byte |= other),
            _ => pairs.for_each(|(byte, other)| *byte ^= other),
        }
    }
    result.resize(length, 0);
    if length == 0 {
        keys::delete(call.txn, destination);
    } else {
        call.txn.expire_before_overwrite(destination);
        call.txn.set(destination, &result, None)?;
        call.txn.notify(Event::Set, destination);
    }
    call.reply_count(length)
}
