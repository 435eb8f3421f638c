//! `DUMP` and `RESTORE`, which carry one key between this store and Valkey.

use braidstream_replication::MAX_CHANGE_BYTES;

use super::collections::{self, COPY_WORK, Copies, WRITE_WORK};
use super::expiry::{ENDED, Unit};
use super::hashes::give_deadlines;
use super::{SYNTAX, ensure, keys};
use crate::Event;
use crate::commands::call::{Call, Failure, Outcome, integer, is_option};
use crate::rdb::{self, BadPayload, Contents, Elements};
use crate::resp::{Args, write};
use crate::table::{Kind, UnixMillis, Value};

/// No value that unpacks to more fits in a change.
const MAX_UNPACKED_BYTES: usize = 2 * MAX_CHANGE_BYTES;

pub fn dump(call: &mut Call, args: Args) -> Outcome {
    call.limits.charge(call.txn.expire_all_fields(&args[0])? * WRITE_WORK)?;
    // Asking for the lag makes the answer wait for the clocks, so only deadlines do.
    let has_deadlines = matches!(call.txn.get(&args[0]).map(|it| it.value),
        Some(Value::Collection(rows)) if !rows.head.deadlines.is_empty());
    let (lag, mut elements) = (if has_deadlines { call.txn.time().lag() } else { 0 }, Vec::new());
    let Some(value) = call.txn.get(&args[0]).map(|entry| entry.value) else {
        return call.split().1.bulk_or_null(None);
    };
    let mut copies = Copies::default();
    let mut take = |(name, value): (_, _), deadline: Option<UnixMillis>| {
        elements.push((name, value, deadline.map(|it| (it as i64).saturating_add(lag))));
        copies.charge(call.limits, COPY_WORK + <[u8]>::len(name) + <[u8]>::len(value))
    };
    let kind = match (value, value.as_hash()) {
        (Value::Collection(rows), None) => {
            rows.elements().try_for_each(|element| take(element, None))?;
            rows.head.kind
        }
        (_, Some(hash)) => {
            hash.iter().try_for_each(|field| take(field, hash.deadline(field.0)))?;
            Kind::Hash
        }
        (string, None) => {
            let payload = rdb::dump_string(string.bytes());
            return call.split().1.bulk(&payload);
        }
    };
    write::bulk(call.out, rdb::dump(kind, &elements));
    Ok(())
}

/// Whether `REPLACE` and `ABSTTL` are given. Nothing is ever dropped for being unused, so `IDLETIME` and
/// `FREQ` are only checked.
fn options(words: Args) -> Outcome<(bool, bool)> {
    let (mut words, mut replaces, mut is_absolute, mut usage) = (words.iter(), false, false, None);
    while let Some(word) = words.next() {
        let mut is_usage =
            |option| is_option(word, option) && *usage.get_or_insert(option) == option;
        if is_option(word, "replace") {
            replaces = true;
        } else if is_option(word, "absttl") {
            is_absolute = true;
        } else if is_usage("idletime") {
            let seconds = integer(words.next().ok_or(SYNTAX)?)?;
            ensure(seconds >= 0, "ERR Invalid IDLETIME value, must be >= 0")?;
        } else if is_usage("freq") {
            let is_byte = u8::try_from(integer(words.next().ok_or(SYNTAX)?)?).is_ok();
            ensure(is_byte, "ERR Invalid FREQ value, must be >= 0 and <= 255")?;
        } else {
            return Err(SYNTAX);
        }
    }
    Ok((replaces, is_absolute))
}

pub fn restore(call: &mut Call, args: Args) -> Outcome {
    let (key, (replaces, is_absolute)) = (&args[0], options(args.skip(3))?);
    ensure(call.txn.get(key).is_none() || replaces, "BUSYKEY Target key name already exists.")?;
    let time = integer(&args[1])?;
    ensure(time >= 0, "ERR Invalid TTL value, must be >= 0")?;
    let unit = if is_absolute { Unit::UNIX_MILLIS } else { Unit::MILLIS };
    let deadline =
        (time > 0).then(|| unit.deadline(time, call.txn.time(), "restore")).transpose()?;
    call.limits.charge(args[2].len())?;
    let mut unpacked = 0;
    let contents = rdb::parse(&args[2], MAX_UNPACKED_BYTES, &mut unpacked);
    // A short payload can unpack to much, whether or not any of that is then stored.
    call.aside(|call| call.limits.charge(unpacked))?;
    let contents = contents.map_err(refusal)?;
    let expires_at = deadline.map(|deadline| deadline.expires_at(call.txn));
    if expires_at == Some(ENDED) {
        keys::delete(call.txn, key);
        return call.reply_ok();
    }
    call.txn.delete(key);
    match contents {
        Contents::String(bytes) => {
            call.limits.charge(bytes.len())?;
            call.txn.set(key, &bytes, expires_at)?;
        }
        Contents::Collection(kind, elements) => {
            // The key has been deleted, so only undoing the program makes a failure harmless.
            fill(call, (key, kind), &elements).map_err(Failure::undoing_program)?;
            call.txn.set_expiry(key, expires_at);
        }
    }
    call.txn.notify(Event::Restore, key);
    call.reply_ok()
}

fn refusal(error: BadPayload) -> Failure {
    let text = format!("ERR {error}");
    if error == BadPayload::TooLarge { Failure::Program(text.into()) } else { Failure::of(text) }
}

fn fill(call: &mut Call, place @ (key, kind): (&[u8], Kind), elements: &Elements) -> Outcome {
    let mut live = Vec::new();
    for (name, value, time) in elements.iter() {
        let deadline = time.map(|it| Unit::UNIX_MILLIS.deadline(it, call.txn.time(), "restore"));
        let deadline = deadline.transpose()?.map(|it| it.expires_at(call.txn));
        live.extend((deadline != Some(ENDED)).then_some((name, value, deadline)));
    }
    let added = if kind == Kind::Hash && !live.is_empty() {
        call.limits.charge(live.iter().map(|it| WRITE_WORK + it.0.len() + it.1.len()).sum())?;
        let added = call.txn.hash_set(key, live.iter().map(|it| (it.0, it.1)))?;
        give_deadlines(call, key, live.iter().filter(|it| it.2.is_some()).map(|it| (it.0, it.2)))?;
        added
    } else {
        collections::edit(call, place, live.iter().map(|it| (it.0, Some(it.1))))?
    };
    // Fewer were added if a name is repeated.
    if added == live.len() { Ok(()) } else { Err(refusal(BadPayload::Body)) }
}
