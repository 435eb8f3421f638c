//! Strings and counters.

use crate::Event;
use crate::resp::{Args, write};
use crate::table::{Entry, Txn, UnixMillis, Value};

use super::expiry::{ENDED, Unit, clear_expiry, give_deadline, notify_replaced};
use super::keys::delete;
use super::set_options::{Condition, Lifetime, SetOptions, Syntax};
use super::{OVERFLOW, pairs};
use crate::commands::call::{Call, Failure, Outcome, WRONG_TYPE, check_reply_size, integer};

#[inline]
pub(super) fn string(entry: Option<Entry<'_>>) -> Outcome<Option<&[u8]>> {
    match entry.map(|entry| entry.value) {
        None => Ok(None),
        Some(Value::String(bytes)) => Ok(Some(bytes)),
        Some(_) => Err(WRONG_TYPE),
    }
}

pub fn get(call: &mut Call, args: Args) -> Outcome {
    write::bulk_or_null(call.out, call.protocol, string(call.txn.get(&args[0]))?);
    Ok(())
}

pub fn mget(call: &mut Call, args: Args) -> Outcome {
    write::array(call.out, args.len());
    for key in args.iter() {
        write::bulk_or_null(call.out, call.protocol, string(call.txn.get(key)).unwrap_or(None));
        check_reply_size(call.out, call.reply_start)?;
    }
    Ok(())
}

pub fn strlen(call: &mut Call, args: Args) -> Outcome {
    let length = string(call.txn.get(&args[0]))?.map_or(0, <[u8]>::len);
    call.reply_count(length)
}

pub fn set(call: &mut Call, args: Args) -> Outcome {
    let options = SetOptions::parse(args.skip(2), Syntax::Set)?;
    set_one(call, &args[0], &args[1], options, "set")
}

pub fn setex(call: &mut Call, args: Args) -> Outcome {
    let lifetime = Lifetime::Until(Unit::SECONDS, &args[1]);
    set_one(call, &args[0], &args[2], SetOptions { lifetime, ..Default::default() }, "setex")
}

pub fn psetex(call: &mut Call, args: Args) -> Outcome {
    let lifetime = Lifetime::Until(Unit::MILLIS, &args[1]);
    set_one(call, &args[0], &args[2], SetOptions { lifetime, ..Default::default() }, "psetex")
}

pub fn getset(call: &mut Call, args: Args) -> Outcome {
    set_one(call, &args[0], &args[1], SetOptions { get: true, ..Default::default() }, "getset")
}

#[inline]
fn set_one(call: &mut Call, key: &[u8], value: &[u8], options: SetOptions, name: &str) -> Outcome {
    let deadline = options.deadline(call.txn.time(), name)?;
    let stated = deadline.map(|deadline| deadline.expires_at(call.txn));
    let (mut expires_at, mut allowed) = (stated, true);
    // A plain SET does not look at the old value.
    if options.get || options.condition != Condition::Always || options.lifetime == Lifetime::Keep {
        if let Condition::Equals(expected) = options.condition {
            call.txn.expect(key, expected);
        }
        let old = call.txn.get(key);
        allowed = holds(options.condition, old)?;
        if options.get {
            write::bulk_or_null(call.out, call.protocol, string(old)?);
        }
        if options.lifetime == Lifetime::Keep {
            expires_at = old.and_then(|old| old.expires_at);
        }
    } else {
        call.txn.expire_before_overwrite(key);
    }
    if allowed {
        call.txn.set(key, value, expires_at)?;
        notify_replaced(call.txn, Event::Set, key, stated);
    }
    match (options.get, allowed) {
        (true, _) => {}
        (false, true) => write::ok(call.out),
        (false, false) => write::null(call.out, call.protocol),
    }
    Ok(())
}

#[inline]
fn holds(condition: Condition, entry: Option<Entry>) -> Outcome<bool> {
    Ok(match condition {
        Condition::Always => true,
        Condition::Absent => entry.is_none(),
        Condition::Present => entry.is_some(),
        Condition::Equals(expected) => string(entry)? == Some(expected),
    })
}

pub fn mset(call: &mut Call, args: Args) -> Outcome {
    set_all(call.txn, pairs(args, "mset")?, SetOptions::default())?;
    call.reply_ok()
}

/// Also serves `SETNX`, which is the same with one pair.
pub fn msetnx(call: &mut Call, args: Args) -> Outcome {
    let options = SetOptions { condition: Condition::Absent, ..Default::default() };
    let was_set = set_all(call.txn, pairs(args, "msetnx")?, options)?;
    call.reply_integer(was_set)
}

pub fn msetex(call: &mut Call, args: Args) -> Outcome {
    // The count was checked when the keys were found.
    let words = 2 * integer(&args[0])? as usize;
    let options = SetOptions::parse(args.skip(1 + words), Syntax::MSetEx)?;
    let was_set = set_all(call.txn, pairs(args.skip(1).take(words), "msetex")?, options)?;
    call.reply_integer(was_set)
}

/// Sets every pair or, if one key fails the condition, none.
#[inline]
fn set_all<'a>(
    txn: &mut Txn,
    pairs: impl Iterator<Item = (&'a [u8], &'a [u8])> + Clone,
    options: SetOptions,
) -> Outcome<bool> {
    let stated = options.deadline(txn.time(), "msetex")?.map(|deadline| deadline.expires_at(txn));
    if options.condition != Condition::Always {
        for (key, _) in pairs.clone() {
            if !holds(options.condition, txn.get(key))? {
                return Ok(false);
            }
        }
    }
    for (key, value) in pairs {
        let keeps = options.lifetime == Lifetime::Keep;
        let expires_at = if keeps { expiry_of(txn.get(key)) } else { stated };
        if options.condition == Condition::Always {
            txn.expire_before_overwrite(key);
        }
        if stated == Some(ENDED) {
            // Unlike its SET, Valkey's MSETEX sets the key even then, and lets it expire.
            txn.set_overdue(key, value)?;
            txn.notify(Event::Set, key);
            txn.notify(Event::Expire, key);
        } else {
            txn.set(key, value, expires_at)?;
            notify_replaced(txn, Event::Set, key, stated);
        }
    }
    Ok(true)
}

fn expiry_of(entry: Option<Entry>) -> Option<UnixMillis> {
    entry?.expires_at
}

pub fn getdel(call: &mut Call, args: Args) -> Outcome {
    get(call, args)?;
    delete(call.txn, &args[0]);
    Ok(())
}

pub fn getex(call: &mut Call, args: Args) -> Outcome {
    let options = SetOptions::parse(args.skip(1), Syntax::GetEx)?;
    let deadline = options.deadline(call.txn.time(), "getex")?;
    get(call, args)?;
    if let Some(deadline) = deadline {
        give_deadline(call.txn, &args[0], deadline);
    } else if options.lifetime == Lifetime::Persist {
        clear_expiry(call.txn, &args[0]);
    }
    Ok(())
}

pub fn delifeq(call: &mut Call, args: Args) -> Outcome {
    call.txn.expect(&args[0], &args[1]);
    let is_equal = holds(Condition::Equals(&args[1]), call.txn.get(&args[0]))?;
    let deleted = is_equal && delete(call.txn, &args[0]);
    call.reply_integer(deleted)
}

pub fn incr(call: &mut Call, args: Args) -> Outcome {
    add(call, &args[0], 1)
}

pub fn decr(call: &mut Call, args: Args) -> Outcome {
    add(call, &args[0], -1)
}

pub fn incrby(call: &mut Call, args: Args) -> Outcome {
    add(call, &args[0], integer(&args[1])?)
}

pub fn decrby(call: &mut Call, args: Args) -> Outcome {
    let amount = integer(&args[1])?.checked_neg();
    add(call, &args[0], amount.ok_or(Failure::text("ERR decrement would overflow"))?)
}

fn add(call: &mut Call, key: &[u8], amount: i64) -> Outcome {
    let old = call.txn.get(key);
    let sum = string(old)?.map_or(Ok(0), integer)?.checked_add(amount).ok_or(OVERFLOW)?;
    let expires_at = expiry_of(old);
    call.txn.set(key, itoa::Buffer::new().format(sum).as_bytes(), expires_at)?;
    call.txn.notify(Event::IncrBy, key);
    call.reply_integer(sum)
}
