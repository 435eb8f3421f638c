//! `HSCAN` and its kin, and the options and the reply that they share with `SCAN`.

use crate::resp::{Args, parse_unsigned, write};
use crate::table::{Hash, Kind, packed_size, sorted_set};

use super::collections::{VISIT_WORK, read};
use super::{SYNTAX, hashes};
use crate::commands::call::{Call, Failure, Limits, Outcome, integer, is_option, quoted};
use crate::commands::{float, glob};

const TYPES: [&str; 6] = ["string", "hash", "list", "set", "zset", "stream"];
/// A step visits this many elements unless `COUNT` says otherwise, and ends early once they come to
/// this size.
const DEFAULT_COUNT: usize = 10;
const STEP_BYTES: usize = 1 << 20;
/// Valkey gives a set or a sorted set of up to this many members in one step.
const MAX_WHOLE_MEMBERS: usize = 128;

#[derive(Default)]
pub(super) struct ScanOptions<'a> {
    pattern: Option<&'a [u8]>,
    pub type_name: Option<&'static str>,
    pub count: Option<usize>,
    pub no_values: bool,
}

impl<'a> ScanOptions<'a> {
    pub fn matching(pattern: &'a [u8]) -> Self {
        Self { pattern: Some(pattern), ..Self::default() }
    }

    /// `scanned` is `None` for a scan of keys.
    pub fn parse(words: Args<'a>, scanned: Option<Kind>) -> Outcome<Self> {
        let mut options = Self::default();
        let mut words = words.iter();
        while let Some(word) = words.next() {
            if is_option(word, "novalues") && scanned != Some(Kind::Hash) {
                return Err(Failure::text("ERR NOVALUES option can only be used in HSCAN"));
            } else if is_option(word, "noscores") && scanned != Some(Kind::SortedSet) {
                return Err(Failure::text("ERR NOSCORES option can only be used in ZSCAN"));
            } else if is_option(word, "novalues") || is_option(word, "noscores") {
                options.no_values = true;
                continue;
            }
            let value = words.next().ok_or(SYNTAX)?;
            if is_option(word, "match") {
                options.pattern = Some(value);
            } else if is_option(word, "type") && scanned.is_none() {
                let unknown = || format!("ERR unknown type name '{}'", quoted(value));
                let name = TYPES.into_iter().find(|name| is_option(value, name));
                options.type_name = Some(name.ok_or_else(|| Failure::of(unknown()))?);
            } else if is_option(word, "count")
                && let count @ 1.. = integer(value)?
            {
                options.count = Some(count as usize);
            } else {
                return Err(SYNTAX);
            }
        }
        Ok(options)
    }

    pub fn matches(&self, name: &[u8], limits: &mut Limits) -> Outcome<bool> {
        match self.pattern {
            None | Some(b"*") => Ok(true),
            // On Valkey, no other pattern of stars matches the empty name.
            Some(pattern) if name.is_empty() => Ok(pattern.is_empty()),
            Some(pattern) => glob::matches(pattern, name, limits),
        }
    }
}

/// A packed hash comes whole in one step, as on Valkey.
pub(super) fn scan_elements(call: &mut Call, args: Args, kind: Kind) -> Outcome {
    let cursor = parse_unsigned(&args[1]).ok_or(Failure::text("ERR invalid cursor"))?;
    let elements = match kind {
        Kind::Hash => hashes::all_fields(call.txn, call.limits, &args[0])?,
        _ => Hash::Rows(read(call.txn, &args[0], kind)?),
    };
    let words = if elements.is_empty() { args.take(0) } else { args.skip(2) };
    let options = ScanOptions::parse(words, Some(kind))?;
    let is_small = kind != Kind::Hash && elements.len() <= MAX_WHOLE_MEMBERS;
    let most = if is_small { usize::MAX } else { options.count.unwrap_or(DEFAULT_COUNT) };
    let (mut found, mut count, mut bytes) = (Vec::new(), 0, 0);
    let next = elements.scan(cursor.try_into().unwrap_or(u32::MAX), |element| {
        call.limits.charge(VISIT_WORK + packed_size(element))?;
        found.extend(options.matches(element.0, call.limits)?.then_some(element));
        (count, bytes) = (count + 1, bytes + packed_size(element));
        Outcome::Ok(count < most && bytes < STEP_BYTES)
    })?;
    if kind == Kind::SortedSet {
        found.sort_unstable_by_key(|&(member, score)| (score, member));
    }
    let has_values = !options.no_values && kind != Kind::Set;
    start_page(call.out, next.into(), found.len() * (1 + usize::from(has_values)));
    for (name, value) in found {
        write::bulk(call.out, name);
        if has_values && kind == Kind::SortedSet {
            float::with_text(sorted_set::score_in(value), |text| write::bulk(call.out, text));
        } else if has_values {
            write::bulk(call.out, value);
        }
    }
    Ok(())
}

pub(super) fn write_page(out: &mut Vec<u8>, cursor: u64, items: &[&[u8]]) {
    start_page(out, cursor, items.len());
    items.iter().for_each(|item| write::bulk(out, item));
}

fn start_page(out: &mut Vec<u8>, cursor: u64, items: usize) {
    write::array(out, 2);
    write::bulk(out, itoa::Buffer::new().format(cursor));
    write::array(out, items);
}
