//! `OBJECT` and `MEMORY`, which tools use to describe a key.

use super::collections::{VISIT_WORK, at_least};
use super::{SYNTAX, subcommand};
use crate::commands::call::{Call, Failure, Outcome, is_option};
use crate::commands::refusal::NOT_AN_INTEGER;
use crate::resp::{Args, parse_integer};
use crate::table::{Kind, Value};

/// The longest string that Valkey keeps inside its object.
const MAX_EMBEDDED_BYTES: usize = 44;
/// About what the table adds to a key or an element that is in memory.
const OVERHEAD_BYTES: usize = 32;
const SAMPLED_ELEMENTS: usize = 64;

pub fn object(call: &mut Call, args: Args) -> Outcome {
    const ALL: &[(&str, usize, usize)] = &[
        ("encoding", 2, 2),
        ("refcount", 2, 2),
        ("idletime", 2, 2),
        ("freq", 2, 2),
        ("help", 1, 1),
    ];
    let (name, (txn, mut reply)) = (subcommand("object", args, ALL)?, call.split());
    let Some(key) = args.get(1) else { return reply.help(&["OBJECT ENCODING|REFCOUNT <key>"]) };
    match (name, txn.get(key)) {
        (_, None) => reply.bulk_or_null(None),
        ("encoding", Some(entry)) => reply.bulk(encoding(entry.value).as_bytes()),
        ("refcount", _) => call.reply_integer(1),
        _ => Err(Failure::text("ERR the time and frequency of a key's use are not recorded")),
    }
}

/// The name of Valkey's nearest encoding, since programs compare with those.
fn encoding(value: Value) -> &'static str {
    match (value, value.kind()) {
        (Value::String(bytes), _) if parse_integer(bytes).is_some() => "int",
        (Value::String(bytes), _) if bytes.len() <= MAX_EMBEDDED_BYTES => "embstr",
        (Value::String(_), _) => "raw",
        (Value::Hash(_), _) => "listpack",
        (_, Some(Kind::List)) => "quicklist",
        (_, Some(Kind::SortedSet)) => "skiplist",
        (_, Some(Kind::Stream)) => "stream",
        _ => "hashtable",
    }
}

pub fn memory(call: &mut Call, args: Args) -> Outcome {
    subcommand("memory", args, &[("usage", 2, usize::MAX), ("help", 1, 1)])?;
    let (txn, mut reply) = call.split();
    let Some(key) = args.get(1) else { return reply.help(&["MEMORY USAGE <key>"]) };
    let mut options = args.skip(2).iter();
    while let Some(word) = options.next() {
        let count = options.next().filter(|_| is_option(word, "samples")).ok_or(SYNTAX)?;
        at_least(i64::MIN, count, NOT_AN_INTEGER)?;
    }
    let bytes = match txn.get(key).map(|entry| entry.value) {
        None => return reply.bulk_or_null(None),
        Some(Value::Collection(rows)) => {
            // A collection that an older release wrote has no record of its size.
            let estimate = || {
                let sample = rows.elements().take(SAMPLED_ELEMENTS);
                let bytes: usize = sample.map(|(name, value)| name.len() + value.len()).sum();
                bytes * rows.len() / rows.len().clamp(1, SAMPLED_ELEMENTS)
            };
            reply.limits.charge(SAMPLED_ELEMENTS * VISIT_WORK)?;
            rows.head.row_bytes.map_or_else(estimate, |it| it as usize)
                + rows.len() * OVERHEAD_BYTES
        }
        Some(value) => value.bytes().len(),
    };
    call.reply_count(OVERHEAD_BYTES + key.len() + bytes)
}
