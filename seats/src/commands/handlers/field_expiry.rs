//! Setting and reading the expiry times of a hash's fields.

use super::collections::{LOOKUP_WORK, WRITE_WORK, notify_removal};
use super::expiry::{Conditions, Deadline, ENDED, Unit};
use super::hashes::{FIELD_COUNT, as_stored, give_deadlines, searched_fields};
use super::set_options::{Condition, Lifetime, SetOptions, Syntax};
use super::{SYNTAX, ensure, pairs};
use crate::Event;
use crate::commands::call::{Call, Failure, Outcome, integer, is_option};
use crate::resp::{Args, write};
use crate::table::UnixMillis;

const NO_FIELD: i64 = -2;
const NO_EXPIRY: i64 = -1;
const NOT_ALLOWED: i64 = 0;
const CHANGED: i64 = 1;
const DELETED: i64 = 2;

/// Parses `option... FIELDS count word...`, where each field takes `width` words.
fn options_and_fields<'a, T>(
    words: Args<'a>,
    width: i64,
    parse: impl FnOnce(Args<'a>) -> Outcome<T>,
) -> Outcome<(T, Args<'a>)> {
    let at = words.take(words.len() - 1).iter().position(|word| is_option(word, "fields"));
    let at = at.ok_or(Failure::text(FIELD_COUNT))?;
    let (options, count, fields) =
        (parse(words.take(at))?, integer(&words[at + 1])?, words.skip(at + 2));
    ensure(count > 0 && count.saturating_mul(width) == fields.len() as i64, FIELD_COUNT)?;
    Ok((options, fields))
}

/// The names in `key FIELDS count name...`. Like Valkey, it takes any word for `FIELDS`.
fn counted_names(args: Args<'_>, error: Failure) -> Outcome<Args<'_>> {
    let names = args.skip(3);
    if integer(&args[2])? == names.len() as i64 { Ok(names) } else { Err(error) }
}

/// `None` if there is no such field.
fn expiry_of(call: &mut Call, key: &[u8], name: &[u8]) -> Outcome<Option<Option<UnixMillis>>> {
    call.limits.charge(LOOKUP_WORK)?;
    let hash = as_stored(call.txn, key)?;
    Ok(hash.get(name).map(|_| hash.deadline(name)))
}

/// Sets or clears the expiry of a field that exists.
fn change_expiry(call: &mut Call, key: &[u8], name: &[u8], new: Option<UnixMillis>) -> Outcome {
    if new != Some(ENDED) {
        return give_deadlines(call, key, [(name, new)].into_iter());
    }
    call.limits.charge(WRITE_WORK)?;
    Ok(call.txn.hash_delete(key, [name]).map(drop)?)
}

fn notify_changed(call: &mut Call, key: &[u8], new: Option<UnixMillis>, count: usize) {
    let event = match new {
        None => Event::HPersist,
        Some(ENDED) => Event::HExpired,
        Some(_) => Event::HExpire,
    };
    notify_removal(call.txn, event, key, count);
}

fn stated_deadline(call: &Call, options: SetOptions, command: &str) -> Outcome<Option<Deadline>> {
    let Lifetime::Until(unit, amount) = options.lifetime else { return Ok(None) };
    unit.field_deadline(amount, call.txn.time(), command).map(Some)
}

pub fn hsetex(call: &mut Call, args: Args) -> Outcome {
    let parse = |words| SetOptions::parse(words, Syntax::HSetEx);
    let (key, (options, words)) = (&args[0], options_and_fields(args.skip(1), 2, parse)?);
    let names = words.iter().step_by(2);
    let exists = !as_stored(call.txn, key)?.is_empty();
    if !options.condition.allows(exists) {
        return call.reply_integer(0);
    }
    let deadline = stated_deadline(call, options, "hsetex")?;
    let hash = searched_fields(call.txn, call.limits, key, names.clone())?;
    if options.field_condition != Condition::Always
        && !names.clone().all(|name| options.field_condition.allows(hash.get(name).is_some()))
    {
        return call.reply_integer(0);
    }
    let new = deadline.map(|deadline| deadline.expires_at(call.txn));
    if new != Some(ENDED) {
        call.txn.hash_set(key, pairs(words, "hsetex")?)?;
        if options.lifetime != Lifetime::Keep {
            give_deadlines(call, key, names.map(|name| (name, new)))?;
        }
    } else if call.txn.hash_delete(key, names)? == 0 {
        // Events leave only with a change.
        return call.reply_integer(1);
    }
    call.txn.notify(Event::HSet, key);
    new.inspect(|_| call.txn.notify(Event::HExpire, key));
    notify_changed(call, key, new, (new == Some(ENDED)).into());
    call.reply_integer(1)
}

pub fn hgetex(call: &mut Call, args: Args) -> Outcome {
    let parse = |words| SetOptions::parse(words, Syntax::GetEx);
    let (key, (options, names)) = (&args[0], options_and_fields(args.skip(1), 1, parse)?);
    searched_fields(call.txn, call.limits, key, names.iter())?;
    let new = stated_deadline(call, options, "hgetex")?.map(|it| it.expires_at(call.txn));
    write::array(call.out, names.len());
    let mut changed = 0;
    for name in names.iter() {
        let (txn, mut reply) = call.split();
        let hash = as_stored(txn, key)?;
        let value = hash.get(name);
        reply.bulk_or_null(value)?;
        let is_cleared = options.lifetime == Lifetime::Persist && hash.deadline(name).is_some();
        if value.is_some() && (new.is_some() || is_cleared) {
            change_expiry(call, key, name, new)?;
            changed += 1;
        }
    }
    notify_changed(call, key, new, changed);
    Ok(())
}

pub fn hexpire(call: &mut Call, args: Args) -> Outcome {
    set_expiries(call, args, Unit::SECONDS, "hexpire")
}

pub fn hpexpire(call: &mut Call, args: Args) -> Outcome {
    set_expiries(call, args, Unit::MILLIS, "hpexpire")
}

pub fn hexpireat(call: &mut Call, args: Args) -> Outcome {
    set_expiries(call, args, Unit::UNIX_SECONDS, "hexpireat")
}

pub fn hpexpireat(call: &mut Call, args: Args) -> Outcome {
    set_expiries(call, args, Unit::UNIX_MILLIS, "hpexpireat")
}

fn set_expiries(call: &mut Call, args: Args, unit: Unit, command: &str) -> Outcome {
    let (conditions, names) = options_and_fields(args.skip(2), 1, Conditions::parse)?;
    let (key, deadline) = (&args[0], unit.field_deadline(&args[1], call.txn.time(), command)?);
    searched_fields(call.txn, call.limits, key, names.iter())?;
    let (new, mut changed) = (Some(deadline.expires_at(call.txn)), 0);
    write::array(call.out, names.len());
    for name in names.iter() {
        let answer = match expiry_of(call, key, name)? {
            None => NO_FIELD,
            Some(old) if !conditions.allow(old, deadline) => NOT_ALLOWED,
            Some(_) => {
                change_expiry(call, key, name, new)?;
                changed += 1;
                if new == Some(ENDED) { DELETED } else { CHANGED }
            }
        };
        call.reply_integer(answer)?;
    }
    notify_changed(call, key, new, changed);
    Ok(())
}

pub fn hpersist(call: &mut Call, args: Args) -> Outcome {
    let (key, names) = (&args[0], counted_names(args, Failure::text(FIELD_COUNT))?);
    searched_fields(call.txn, call.limits, key, names.iter())?;
    write::array(call.out, names.len());
    let mut changed = 0;
    for name in names.iter() {
        let answer = match expiry_of(call, key, name)? {
            None => NO_FIELD,
            Some(None) => NO_EXPIRY,
            Some(Some(_)) => {
                change_expiry(call, key, name, None)?;
                changed += 1;
                CHANGED
            }
        };
        call.reply_integer(answer)?;
    }
    notify_changed(call, key, None, changed);
    Ok(())
}

pub fn httl(call: &mut Call, args: Args) -> Outcome {
    read_expiries(call, args, Unit::SECONDS)
}

pub fn hpttl(call: &mut Call, args: Args) -> Outcome {
    read_expiries(call, args, Unit::MILLIS)
}

pub fn hexpiretime(call: &mut Call, args: Args) -> Outcome {
    read_expiries(call, args, Unit::UNIX_SECONDS)
}

pub fn hpexpiretime(call: &mut Call, args: Args) -> Outcome {
    read_expiries(call, args, Unit::UNIX_MILLIS)
}

fn read_expiries(call: &mut Call, args: Args, unit: Unit) -> Outcome {
    let (key, names) = (&args[0], counted_names(args, SYNTAX)?);
    searched_fields(call.txn, call.limits, key, names.iter())?;
    write::array(call.out, names.len());
    names.iter().try_for_each(|name| {
        let expiry = expiry_of(call, key, name)?;
        call.reply_integer(unit.tell(expiry, call.txn.time()))
    })
}
