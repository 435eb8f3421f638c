//! `BITFIELD`: integers of any width within a string.

use std::collections::BTreeMap;
use std::ops::Range;

use super::bits::BAD_OFFSET;
use super::collections::COPY_WORK;
use super::ranges::edit;
use super::strings::string;
use super::{SYNTAX, ensure};
use crate::Event;
use crate::commands::call::{Call, Failure, Outcome, integer, is_option};
use crate::resp::{Args, parse_integer, write};

const BAD_TYPE: Failure = Failure::text(
    "ERR Invalid bitfield type. Use something like i16 u8. Note that u64 is not supported but i64 is.",
);

struct Field {
    bits: Range<usize>,
    is_signed: bool,
}

#[derive(Clone, Copy)]
enum Overflow {
    Wrap,
    Saturate,
    Fail,
}

struct Change {
    amount: i64,
    is_relative: bool,
    overflow: Overflow,
}

pub fn bitfield(call: &mut Call, args: Args) -> Outcome {
    run(call, &args[0], &parse(args.skip(1))?)
}

pub fn bitfield_ro(call: &mut Call, args: Args) -> Outcome {
    let steps = parse(args.skip(1))?;
    let only_reads = steps.iter().all(|(_, change)| change.is_none());
    ensure(only_reads, "ERR BITFIELD_RO only supports the GET subcommand")?;
    run(call, &args[0], &steps)
}

fn run(call: &mut Call, key: &[u8], steps: &[(Field, Option<Change>)]) -> Outcome {
    call.limits.charge(steps.len() * COPY_WORK)?;
    let old = string(call.txn.get(key))?.unwrap_or_default();
    let written = steps.iter().filter(|(_, change)| change.is_some());
    let length = written.map(|(field, _)| field.bits.end.div_ceil(8)).max().unwrap_or(0);
    let mut bytes = Overlay { old, new: Default::default() };
    write::array(call.out, steps.len());
    for (field, change) in steps {
        match field.apply(change.as_ref(), &mut bytes) {
            Some(number) => write::integer(call.out, number as i64),
            None => write::null(call.out, call.protocol),
        }
    }
    let new = bytes.new;
    if length > old.len() || !new.is_empty() {
        edit(call, key, length, |value| new.into_iter().for_each(|(at, byte)| value[at] = byte))?;
        call.txn.notify(Event::SetBit, key);
    }
    Ok(())
}

/// A string, followed by zeros, with the bytes that have been changed.
struct Overlay<'a> {
    old: &'a [u8],
    new: BTreeMap<usize, u8>,
}

impl Overlay<'_> {
    fn byte(&self, at: usize) -> u8 {
        self.new.get(&at).or(self.old.get(at)).copied().unwrap_or(0)
    }

    fn bit(&self, at: usize) -> bool {
        self.byte(at / 8) & 0x80 >> (at % 8) != 0
    }

    fn set_bit(&mut self, at: usize, bit: bool) {
        if self.bit(at) != bit {
            self.new.insert(at / 8, self.byte(at / 8) ^ 0x80 >> (at % 8));
        }
    }
}

impl Field {
    fn parse(kind: &[u8], offset: &[u8]) -> Outcome<Self> {
        let (is_signed, width) = match kind.split_first().map(|it| (it.0, parse_integer(it.1))) {
            Some((b'i', Some(width @ 1..=64))) => (true, width),
            Some((b'u', Some(width @ 1..=63))) => (false, width),
            _ => return Err(BAD_TYPE),
        };
        let (unit, offset) = offset.strip_prefix(b"#").map_or((1, offset), |index| (width, index));
        let start = parse_integer(offset).and_then(|it| u32::try_from(it.checked_mul(unit)?).ok());
        let start = start.ok_or(BAD_OFFSET)? as usize;
        Ok(Self { bits: start..start + width as usize, is_signed })
    }

    /// Returns the step's reply.
    fn apply(&self, change: Option<&Change>, bytes: &mut Overlay) -> Option<i128> {
        let values = 1i128 << self.bits.len();
        let min = if self.is_signed { -values / 2 } else { 0 };
        let wrap = |number: i128| (number - min).rem_euclid(values) + min;
        let old = wrap(self.bits.clone().fold(0, |high, at| high << 1 | i128::from(bytes.bit(at))));
        let Some(&Change { amount, is_relative, overflow }) = change else { return Some(old) };
        let wanted = match (is_relative, self.is_signed) {
            (true, _) => old + i128::from(amount),
            (false, true) => amount.into(),
            (false, false) => (amount as u64).into(),
        };
        let new = match overflow {
            Overflow::Saturate => wanted.clamp(min, min + values - 1),
            Overflow::Fail if wrap(wanted) != wanted => return None,
            _ => wrap(wanted),
        };
        for (place, at) in self.bits.clone().rev().enumerate() {
            bytes.set_bit(at, new >> place & 1 == 1);
        }
        Some(if is_relative { new } else { old })
    }
}

fn parse(mut words: Args) -> Outcome<Vec<(Field, Option<Change>)>> {
    let (mut steps, mut overflow) = (Vec::new(), Overflow::Wrap);
    while let Some(word) = words.get(0) {
        let is = |option, values| is_option(word, option) && words.len() > values;
        let taken = if is("get", 2) {
            steps.push((Field::parse(&words[1], &words[2])?, None));
            3
        } else if is("set", 3) || is("incrby", 3) {
            let (field, amount) = (Field::parse(&words[1], &words[2])?, integer(&words[3])?);
            steps.push((field, Some(Change { amount, is_relative: is("incrby", 3), overflow })));
            4
        } else if is("overflow", 1) {
            let all =
                [("wrap", Overflow::Wrap), ("sat", Overflow::Saturate), ("fail", Overflow::Fail)];
            let found = all.into_iter().find(|(name, _)| is_option(&words[1], name));
            overflow = found.ok_or(Failure::text("ERR Invalid OVERFLOW type specified"))?.1;
            2
        } else {
            return Err(SYNTAX);
        };
        words = words.skip(taken);
    }
    Ok(steps)
}
