//! Hashes.

use crate::Event;
use crate::resp::{Args, Protocol, parse_integer, write};
use crate::table::{Hash, Kind, Txn, UnixMillis};

use super::collections::{LOOKUP_WORK, WRITE_WORK, notify_removal};
use super::sampling::Sample;
use super::scan_options::scan_elements;
use super::{OVERFLOW, SYNTAX, ensure, pairs};
use crate::commands::call::{
    Call, Failure, Limits, Outcome, WRONG_TYPE, check_reply_size, integer, is_option,
};

pub(super) const FIELD_COUNT: &str =
    "ERR numfields should be greater than 0 and match the provided number of fields";

/// The key's fields, with any that are overdue. A missing key has none.
pub(super) fn as_stored<'a>(txn: &'a mut Txn, key: &[u8]) -> Outcome<Hash<'a>> {
    txn.get(key).map_or(Ok(Hash::default()), |entry| entry.value.as_hash().ok_or(WRONG_TYPE))
}

/// The key's fields, none of which is overdue.
pub(super) fn all_fields<'a>(
    txn: &'a mut Txn,
    limits: &mut Limits,
    key: &[u8],
) -> Outcome<Hash<'a>> {
    limits.charge(txn.expire_all_fields(key)? * WRITE_WORK)?;
    as_stored(txn, key)
}

/// The key's fields, of which those with these names are not overdue. Each is charged as a lookup.
pub(super) fn searched_fields<'a, 'n>(
    txn: &'a mut Txn,
    limits: &mut Limits,
    key: &[u8],
    names: impl ExactSizeIterator<Item = &'n [u8]>,
) -> Outcome<Hash<'a>> {
    let (count, expired) = (names.len(), txn.expire_fields(key, names));
    let hash = as_stored(txn, key)?;
    let lookup_bytes = match hash {
        Hash::Packed(fields) => fields.byte_len().min(LOOKUP_WORK),
        Hash::Rows(_) => LOOKUP_WORK,
    };
    limits.charge(count * lookup_bytes + expired * WRITE_WORK).map(|()| hash)
}

/// Sets or clears the deadlines of fields that exist.
pub(super) fn give_deadlines<'n>(
    call: &mut Call,
    key: &[u8],
    edits: impl Iterator<Item = (&'n [u8], Option<UnixMillis>)>,
) -> Outcome {
    // Clearing no deadline must leave a packed hash packed.
    let hash = as_stored(call.txn, key)?;
    let edits = Vec::from_iter(edits.filter(|it| it.1.or_else(|| hash.deadline(it.0)).is_some()));
    call.limits.charge(edits.iter().map(|(name, _)| WRITE_WORK + name.len()).sum())?;
    Ok(call.txn.set_field_deadlines(key, edits.iter().copied())?)
}

/// The value of the field `args[1]` of the hash `args[0]`.
pub(super) fn field<'a>(
    txn: &'a mut Txn,
    limits: &mut Limits,
    args: Args,
) -> Outcome<Option<&'a [u8]>> {
    Ok(searched_fields(txn, limits, &args[0], [&args[1]].into_iter())?.get(&args[1]))
}

pub fn hset(call: &mut Call, args: Args) -> Outcome {
    let added = set_fields(call, args, "hset")?;
    call.reply_count(added)
}

pub fn hmset(call: &mut Call, args: Args) -> Outcome {
    set_fields(call, args, "hmset")?;
    call.reply_ok()
}

fn set_fields(call: &mut Call, args: Args, command: &'static str) -> Outcome<usize> {
    let pairs = pairs(args.skip(1), command)?;
    let names = args.skip(1).iter().step_by(2);
    searched_fields(call.txn, call.limits, &args[0], names.clone())?;
    let added = call.txn.hash_set(&args[0], pairs)?;
    give_deadlines(call, &args[0], names.map(|name| (name, None)))?;
    call.txn.notify(Event::HSet, &args[0]);
    Ok(added)
}

pub fn hsetnx(call: &mut Call, args: Args) -> Outcome {
    let is_new = field(call.txn, call.limits, args)?.is_none();
    if is_new {
        call.txn.hash_set(&args[0], [(&args[1], &args[2])])?;
        call.txn.notify(Event::HSet, &args[0]);
    }
    call.reply_integer(is_new)
}

pub fn hincrby(call: &mut Call, args: Args) -> Outcome {
    let amount = integer(&args[2])?;
    let old = field(call.txn, call.limits, args)?.map_or(Some(0), parse_integer);
    let old = old.ok_or(Failure::text("ERR hash value is not an integer"))?;
    let sum = old.checked_add(amount).ok_or(OVERFLOW)?;
    call.txn.hash_set(&args[0], [(&args[1], itoa::Buffer::new().format(sum).as_bytes())])?;
    call.txn.notify(Event::HIncrBy, &args[0]);
    call.reply_integer(sum)
}

pub fn hdel(call: &mut Call, args: Args) -> Outcome {
    searched_fields(call.txn, call.limits, &args[0], args.skip(1).iter())?;
    let deleted = call.txn.hash_delete(&args[0], args.skip(1).iter())?;
    notify_removal(call.txn, Event::HDel, &args[0], deleted);
    call.reply_count(deleted)
}

pub fn hget(call: &mut Call, args: Args) -> Outcome {
    write::bulk_or_null(call.out, call.protocol, field(call.txn, call.limits, args)?);
    Ok(())
}

pub fn hgetdel(call: &mut Call, args: Args) -> Outcome {
    if !is_option(&args[1], "fields") {
        return Err(SYNTAX);
    }
    let names = args.skip(3);
    ensure(integer(&args[2])? == names.len() as i64, FIELD_COUNT)?;
    searched_fields(call.txn, call.limits, &args[0], names.iter())?;
    write::array(call.out, names.len());
    let mut deleted = 0;
    for name in names.iter() {
        let (txn, mut reply) = call.split();
        reply.limits.charge(LOOKUP_WORK)?;
        reply.bulk_or_null(as_stored(txn, &args[0])?.get(name))?;
        deleted += call.txn.hash_delete(&args[0], [name])?;
    }
    notify_removal(call.txn, Event::HDel, &args[0], deleted);
    Ok(())
}

pub fn hrandfield(call: &mut Call, args: Args) -> Outcome {
    let asked = (args.len() > 1).then(|| Sample::parse(args.skip(1), "withvalues")).transpose()?;
    let ((sample, with_values), (txn, mut reply)) =
        (asked.unwrap_or((Sample::distinct(1), false)), call.split());
    let picked = match all_fields(txn, reply.limits, &args[0])? {
        Hash::Rows(rows) => sample.of(rows, reply.limits)?,
        Hash::Packed(fields) => sample.among(&Vec::from_iter(fields.iter()), reply.limits)?,
    };
    let mut pairs = picked.iter().map(|&field| <[_; 2]>::from(field).into_iter());
    match (with_values, reply.protocol) {
        _ if asked.is_none() => reply.bulk_or_null(picked.first().map(|it| it.0)),
        (false, _) => reply.strings(picked.len(), picked.iter().map(|it| it.0)),
        (true, Protocol::Resp2) => reply.strings(2 * picked.len(), pairs.flatten()),
        (true, Protocol::Resp3) => {
            reply.array(picked.len())?;
            pairs.try_for_each(|pair| reply.strings(2, pair))
        }
    }
}

pub fn hmget(call: &mut Call, args: Args) -> Outcome {
    let wanted = args.skip(1);
    let fields = searched_fields(call.txn, call.limits, &args[0], wanted.iter())?;
    write::array(call.out, wanted.len());
    for name in wanted.iter() {
        write::bulk_or_null(call.out, call.protocol, fields.get(name));
        check_reply_size(call.out, call.reply_start)?;
    }
    Ok(())
}

pub fn hexists(call: &mut Call, args: Args) -> Outcome {
    let exists = field(call.txn, call.limits, args)?.is_some();
    call.reply_integer(exists)
}

pub fn hstrlen(call: &mut Call, args: Args) -> Outcome {
    let length = field(call.txn, call.limits, args)?.map_or(0, <[u8]>::len);
    call.reply_count(length)
}

pub fn hlen(call: &mut Call, args: Args) -> Outcome {
    let count = all_fields(call.txn, call.limits, &args[0])?.len();
    call.reply_count(count)
}

pub fn hkeys(call: &mut Call, args: Args) -> Outcome {
    list_fields(call, &args[0], write::array, |name, _| [name])
}

pub fn hvals(call: &mut Call, args: Args) -> Outcome {
    list_fields(call, &args[0], write::array, |_, value| [value])
}

pub fn hgetall(call: &mut Call, args: Args) -> Outcome {
    let protocol = call.protocol;
    list_fields(
        call,
        &args[0],
        |out, len| write::map(out, protocol, len),
        |name, value| [name, value],
    )
}

/// Replies with a header for the number of fields, and then with the `words` of each.
fn list_fields<const N: usize>(
    call: &mut Call,
    key: &[u8],
    header: impl FnOnce(&mut Vec<u8>, usize),
    words: impl for<'a> Fn(&'a [u8], &'a [u8]) -> [&'a [u8]; N],
) -> Outcome {
    let (txn, mut reply) = call.split();
    let hash = all_fields(txn, reply.limits, key)?;
    reply.expect(N * hash.len())?;
    header(reply.out, hash.len());
    hash.iter().flat_map(|(name, value)| words(name, value)).try_for_each(|word| reply.bulk(word))
}

pub fn hscan(call: &mut Call, args: Args) -> Outcome {
    scan_elements(call, args, Kind::Hash)
}
