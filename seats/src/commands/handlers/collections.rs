//! Reading and writing a collection of any kind, within a request's limits.
//!
//! A row may read as missing although the head counts it, because its block is still on disk. The
//! request is then repeated, and this result is dropped. So in that case a handler only has to
//! terminate. Its reply may be malformed, and then neither a client nor a script is given it.

use std::ops::Range;

use braidstream_replication::MAX_CHANGE_BYTES;

use super::{SYNTAX, keys};
use crate::Event;
use crate::commands::blocking;
use crate::commands::call::{Call, Failure, Limits, Outcome, WRONG_TYPE, integer, is_option};
use crate::resp::{Args, ArgsBuf, parse_integer};
use crate::table::{
    Collection, Entry, Head, Kind, Txn, UnixMillis, Value, WriteError, packed_size,
};

/// What each step is [charged](Limits::charge), beside the element's own bytes. They are roughly in
/// proportion to the time that the steps take.
pub const VISIT_WORK: usize = 32;
pub const COPY_WORK: usize = 128;
pub const LOOKUP_WORK: usize = 256;
pub const WRITE_WORK: usize = 512;
pub const RANK_SEARCH_WORK: usize = 8 << 10;

/// So few are deleted one by one, however few are kept.
const MAX_TRIMMED_SINGLY: usize = 1_000;

/// The work of finding the element with this index, from the nearer end or by its rank.
pub fn seek_work(index: usize, len: usize) -> usize {
    (index.min(len.saturating_sub(index)) * VISIT_WORK).min(RANK_SEARCH_WORK)
}

/// An absent key gives an empty one.
pub fn read<'a>(txn: &'a mut Txn, key: &[u8], kind: Kind) -> Outcome<Collection<'a>> {
    collection_in(txn.get(key), &[kind])
}

pub fn collection_in<'a>(entry: Option<Entry<'a>>, kinds: &[Kind]) -> Outcome<Collection<'a>> {
    match entry.map(|entry| entry.value) {
        None => Ok(Collection::without_rows(Head::empty(kinds[0]))),
        Some(Value::Collection(rows)) if kinds.contains(&rows.head.kind) => Ok(rows),
        Some(_) => Err(WRONG_TYPE),
    }
}

/// Sets or deletes elements, and returns how many that created or removed. With no edits, it leaves
/// the key unwritten.
pub fn edit<N: AsRef<[u8]>, V: AsRef<[u8]>>(
    call: &mut Call,
    (key, kind): (&[u8], Kind),
    edits: impl IntoIterator<Item = (N, Option<V>), IntoIter: Clone>,
) -> Outcome<usize> {
    let (edits, mut total) = (edits.into_iter(), 0);
    for (name, value) in edits.clone() {
        let bytes = packed_size((name.as_ref(), value.as_ref().map_or(&[], V::as_ref)));
        total += bytes;
        if bytes > kind.max_element_bytes() {
            let text = format!("ERR element is larger than {} bytes", kind.max_element_bytes());
            return Err(Failure::Program(text.into()));
        } else if total > MAX_CHANGE_BYTES {
            return Err(WriteError::ChangeTooLarge.into());
        }
        call.limits.charge(WRITE_WORK + bytes)?;
    }
    if total == 0 {
        return Ok(0);
    }
    let budget = call.limits.script_budget.as_deref();
    let edits = edits.take_while(|_| budget.is_none_or(|budget| budget.check().is_ok()));
    let count = call.txn.edit_collection(key, kind, |rows| {
        edits.filter(|it| rows.edit_element((it.0.as_ref(), it.1.as_ref().map(V::as_ref)))).count()
    })?;
    // This undoes the program if its time ran out among the edits.
    call.limits.charge(0).map(|()| count)
}

/// Deletes elements, which must exist, and returns their number.
pub fn remove(call: &mut Call, place: (&[u8], Kind), names: Args) -> Outcome<usize> {
    edit(call, place, names.iter().map(|name| (name, None::<&[u8]>)))
}

/// `ZREM` and its kin.
pub fn remove_named(call: &mut Call, args: Args, kind: Kind, event: Event) -> Outcome {
    let (key, names) = (&args[0], args.skip(1));
    call.limits.charge(names.len() * LOOKUP_WORK)?;
    let rows = read(call.txn, key, kind)?;
    let present = ArgsBuf::from_iter(names.iter().filter(|name| rows.element(name).is_some()));
    let count = remove(call, (key, kind), present.args())?;
    notify_removal(call.txn, event, key, count);
    call.reply_count(count)
}

/// Tells that `count` elements were removed, if any were, and the key with the last of them.
pub fn notify_removal(txn: &mut Txn, event: Event, key: &[u8], count: usize) {
    if count > 0 {
        txn.notify(event, key);
        if txn.get(key).is_none() {
            txn.notify(Event::Del, key);
        }
    }
}

/// Replaces whatever the key held, and replies with the number of elements.
pub fn store<N: AsRef<[u8]>, V: AsRef<[u8]>>(
    call: &mut Call,
    place @ (key, _): (&[u8], Kind),
    elements: impl ExactSizeIterator<Item = (N, V)> + Clone,
    event: Event,
) -> Outcome {
    let count = elements.len();
    if count == 0 {
        keys::delete(call.txn, key);
    } else {
        call.txn.delete(key);
        edit(call, place, elements.map(|(name, value)| (name, Some(value))))?;
        call.txn.notify(event, key);
    }
    call.reply_count(count)
}

/// Replaces whatever the key held. The words are names and values in turn.
pub fn replace(
    call: &mut Call,
    place @ (key, _): (&[u8], Kind),
    words: Args,
    expires_at: Option<UnixMillis>,
) -> Outcome {
    call.txn.delete(key);
    edit(call, place, words.iter().step_by(2).zip(words.skip(1).iter().step_by(2).map(Some)))?;
    call.txn.set_expiry(key, expires_at);
    Ok(())
}

/// Whether a trim is better done by writing the kept elements anew.
pub fn is_mostly_trimmed(removed: usize, kept: usize) -> bool {
    removed > kept.max(MAX_TRIMMED_SINGLY)
}

/// What one command has set aside in memory. A script's user may be allowed more work, but no more of this.
#[derive(Default)]
pub struct Copies(usize);

impl Copies {
    const MAX_BYTES: usize = 64 << 20;

    /// Call it before the bytes are kept.
    pub fn add(&mut self, bytes: usize) -> Outcome {
        self.0 = self.0.saturating_add(bytes);
        if self.0 <= Self::MAX_BYTES {
            return Ok(());
        }
        let advice = "ask for fewer elements at a time";
        Err(Failure::Program(
            format!("ERR a command may copy {} bytes; {advice}", Self::MAX_BYTES).into(),
        ))
    }

    /// For bytes that are as much work.
    pub fn charge(&mut self, limits: &mut Limits, bytes: usize) -> Outcome {
        limits.charge(bytes)?;
        self.add(bytes)
    }
}

/// Copies what was read, so that the transaction is free to write.
pub fn copied<'a>(limits: &mut Limits, words: impl Iterator<Item = &'a [u8]>) -> Outcome<ArgsBuf> {
    let (mut copy, mut copies) = (ArgsBuf::default(), Copies::default());
    for word in words {
        copies.charge(limits, COPY_WORK + word.len())?;
        copy.push(word);
    }
    Ok(copy)
}

/// The indexes from `first` to `last`, of which a negative one counts from the end.
pub fn indexes(first: i64, last: i64, len: usize) -> Range<usize> {
    let absolute = |index: i64| if index < 0 { index + len as i64 } else { index };
    let [start, end] = [absolute(first), absolute(last).saturating_add(1)]
        .map(|index| index.clamp(0, len as i64) as usize);
    if start < end { start..end } else { 0..0 }
}

/// An integer of at least `least`. Any other word gets `error`.
pub fn at_least(least: i64, word: &[u8], error: &'static str) -> Outcome<usize> {
    let number = parse_integer(word).filter(|&number| number >= least);
    number.map(|number| number as usize).ok_or(Failure::text(error))
}

/// An integer whose sign is a choice of its own.
pub fn negatable(word: &[u8]) -> Outcome<i64> {
    let error = "ERR value is out of range, value must between -9223372036854775807 and 9223372036854775807";
    Some(integer(word)?).filter(|&number| number != i64::MIN).ok_or(Failure::text(error))
}

/// A limit of 0 is none.
pub fn or_all(limit: usize) -> usize {
    if limit == 0 { usize::MAX } else { limit }
}

/// The count that may follow the key of `ZPOPMIN` and its kin.
pub fn pop_count(args: Args) -> Outcome<Option<usize>> {
    if args.len() > 2 {
        return Err(SYNTAX);
    }
    let parse = |word| at_least(0, word, "ERR value is out of range, must be positive");
    args.get(1).map(parse).transpose()
}

/// Whether the word is the second of two options.
pub fn is_second_of(word: &[u8], options: [&str; 2]) -> Outcome<bool> {
    Ok(options.iter().position(|option| is_option(word, option)).ok_or(SYNTAX)? == 1)
}

pub const NO_KEYS: &str = "ERR numkeys should be greater than 0";

/// `numkeys key... end [COUNT count]`
pub struct MultiPop<'a> {
    pub keys: Args<'a>,
    pub is_from_end: bool,
    pub count: usize,
}

impl<'a> MultiPop<'a> {
    pub fn parse(args: Args<'a>, ends: [&str; 2]) -> Outcome<Self> {
        let key_count = at_least(1, &args[0], NO_KEYS)?;
        let (keys, options) = (args.skip(1).take(key_count), args.skip(1).skip(key_count));
        let is_from_end = is_second_of(options.get(0).ok_or(SYNTAX)?, ends)?;
        let count = options.get(2).filter(|_| is_option(&options[1], "count"));
        let count = count.map(|it| at_least(1, it, "ERR count should be greater than 0"));
        let count = match (count.transpose()?, options.len()) {
            (None, 1) => 1,
            (Some(count), 3) => count,
            _ => return Err(SYNTAX),
        };
        Ok(Self { keys, is_from_end, count })
    }

    pub fn parse_after_timeout(args: Args<'a>, ends: [&str; 2]) -> Outcome<Self> {
        let request = Self::parse(args.skip(1), ends)?;
        blocking::seconds(&args[0]).map(|_| request)
    }
}

/// The key that `BLPOP key... timeout` and its kin pop from.
pub fn blocking_pop_key<'a>(
    txn: &mut Txn,
    args: Args<'a>,
    kind: Kind,
) -> Outcome<Option<&'a [u8]>> {
    blocking::seconds(&args[args.len() - 1])?;
    first_existing(txn, args.take(args.len() - 1), kind)
}

pub fn first_existing<'a>(txn: &mut Txn, keys: Args<'a>, kind: Kind) -> Outcome<Option<&'a [u8]>> {
    let key = keys.iter().find(|key| txn.get(key).is_some());
    key.map(|key| read(txn, key, kind)).transpose()?;
    Ok(key)
}

#[cfg(test)]
mod tests {
    use std::rc::Rc;

    use super::*;
    use crate::commands::lua::{Budget, Exhausted};
    use crate::table::{Scratch, Table};

    #[test]
    fn a_long_edit_stops_when_its_scripts_time_is_up() {
        const COUNT: usize = 1_000;
        let (table, mut scratch, budget) =
            (Table::default(), Scratch::default(), Rc::<Budget>::default());
        let (txn, limits) = (&mut table.begin(0, &mut scratch), &mut Limits::new(false));
        limits.script_budget = Some(Rc::clone(&budget));
        let (out, protocol) = (&mut Vec::new(), Default::default());
        let mut call = Call { txn, out, reply_start: 0, protocol, limits };
        // The edits are gone through once to be charged, and again to be made.
        let seen = std::cell::Cell::new(0);
        let edits = (0..COUNT).map(|it| (it.to_be_bytes(), Some(b""))).inspect(|_| {
            if seen.replace(seen.get() + 1) == COUNT + 10 {
                budget.exhaust(Exhausted::Time(std::time::Duration::ZERO));
            }
        });
        assert!(matches!(edit(&mut call, (b"k", Kind::Set), edits), Err(Failure::Program(_))));
        assert_eq!(read(call.txn, b"k", Kind::Set).unwrap().len(), 10);
    }
}
