//! `RENAME` and `COPY`. A row belongs to its key's name, so both write every element anew.

use super::collections::{COPY_WORK, WRITE_WORK, copied, replace};
use super::keys::NO_SUCH_KEY;
use super::{SYNTAX, ensure};
use crate::commands::call::{Call, Outcome, integer, is_option};
use crate::resp::Args;
use crate::table::{Entry, Fields, Value};
use crate::{Database, Event};

pub fn rename(call: &mut Call, args: Args) -> Outcome {
    move_key(call, &args[0], &args[1], true)?;
    call.reply_ok()
}

pub fn renamenx(call: &mut Call, args: Args) -> Outcome {
    let is_moved = move_key(call, &args[0], &args[1], false)?;
    call.reply_integer(is_moved)
}

fn move_key(call: &mut Call, source: &[u8], target: &[u8], may_replace: bool) -> Outcome<bool> {
    call.txn.get(source).ok_or(NO_SUCH_KEY)?;
    let is_moved = source != target && duplicate(call, source, target, may_replace)?;
    if is_moved {
        call.txn.delete(source);
        call.txn.notify(Event::RenameFrom, source);
        call.txn.notify(Event::RenameTo, target);
    }
    Ok(is_moved)
}

pub fn copy(call: &mut Call, args: Args) -> Outcome {
    let (mut options, mut may_replace) = (args.skip(2).iter(), false);
    while let Some(word) = options.next() {
        if is_option(word, "replace") {
            may_replace = true;
        } else {
            let database = options.next().filter(|_| is_option(word, "db")).ok_or(SYNTAX)?;
            let is_own = Database::new(integer(database)?) == Some(call.limits.database);
            ensure(is_own, "ERR DB index is out of range")?;
        }
    }
    ensure(args[0] != args[1], "ERR source and destination objects are the same")?;
    let is_copied = duplicate(call, &args[0], &args[1], may_replace)?;
    if is_copied {
        call.txn.notify(Event::CopyTo, &args[1]);
    }
    call.reply_integer(is_copied)
}

/// Returns whether it wrote the target.
fn duplicate(call: &mut Call, source: &[u8], target: &[u8], may_replace: bool) -> Outcome<bool> {
    let is_free = call.txn.get(target).is_none() || may_replace;
    call.limits.charge(call.txn.expire_all_fields(source)? * WRITE_WORK)?;
    let Some(Entry { value, expires_at }) = call.txn.get(source).filter(|_| is_free) else {
        return Ok(false);
    };
    call.limits.charge(COPY_WORK + value.bytes().len())?;
    let bytes = value.bytes().to_vec();
    match value {
        Value::String(_) => call.txn.set(target, &bytes, expires_at)?,
        Value::Hash(_) => call.txn.set_hash(target, Fields(&bytes), expires_at)?,
        Value::Collection(rows) => {
            let words = copied(call.limits, rows.elements().flat_map(<[_; 2]>::from))?;
            let kind = rows.head.kind;
            let deadlines =
                Vec::from_iter(rows.deadlines().map(|(name, time)| (name.to_vec(), time)));
            replace(call, (target, kind), words.args(), expires_at)?;
            let edits = deadlines.iter().map(|(name, time)| (&name[..], Some(*time)));
            call.txn.set_field_deadlines(target, edits)?;
        }
    }
    Ok(true)
}
