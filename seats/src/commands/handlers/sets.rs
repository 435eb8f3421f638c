//! Sets.

use super::SYNTAX;
use super::algebra::Operation::{self, Difference, Intersection, Union};
use super::algebra::{Formula, limit};
use super::collections::{
    self, LOOKUP_WORK, NO_KEYS, at_least, copied, notify_removal, pop_count, read,
};
use super::sampling::Sample;
use super::scan_options::scan_elements;
use crate::Event;
use crate::commands::call::{Call, Failure, Outcome, is_option};
use crate::resp::{Args, write};
use crate::table::Kind::Set;

const NO_VALUE: &[u8] = &[];

pub fn sadd(call: &mut Call, args: Args) -> Outcome {
    let added = add(call, &args[0], args.skip(1))?;
    call.reply_count(added)
}

fn add(call: &mut Call, key: &[u8], members: Args) -> Outcome<usize> {
    call.limits.charge(members.len() * LOOKUP_WORK)?;
    let set = read(call.txn, key, Set)?;
    let new = Vec::from_iter(members.iter().filter(|member| set.element(member).is_none()));
    let added = collections::edit(call, (key, Set), new.iter().map(|it| (it, Some(NO_VALUE))))?;
    if added > 0 {
        call.txn.notify(Event::SAdd, key);
    }
    Ok(added)
}

pub fn srem(call: &mut Call, args: Args) -> Outcome {
    collections::remove_named(call, args, Set, Event::SRem)
}

pub fn smove(call: &mut Call, args: Args) -> Outcome {
    let (source, target, member) = (&args[0], &args[1], args.skip(2));
    let set = read(call.txn, source, Set)?;
    let is_member = set.element(&member[0]).is_some();
    if !set.is_empty() {
        read(call.txn, target, Set)?;
    }
    if is_member && source != target {
        collections::remove(call, (source, Set), member)?;
        notify_removal(call.txn, Event::SRem, source, 1);
        add(call, target, member)?;
    }
    call.reply_integer(is_member)
}

pub fn scard(call: &mut Call, args: Args) -> Outcome {
    let count = read(call.txn, &args[0], Set)?.len();
    call.reply_count(count)
}

/// Answers for each member that it is given.
pub fn sismember(call: &mut Call, args: Args) -> Outcome {
    let (set, members) = (read(call.txn, &args[0], Set)?, args.skip(1));
    call.limits.charge(members.len() * LOOKUP_WORK)?;
    members.iter().for_each(|it| write::integer(call.out, set.element(it).is_some().into()));
    Ok(())
}

pub fn smismember(call: &mut Call, args: Args) -> Outcome {
    write::array(call.out, args.len() - 1);
    sismember(call, args)
}

pub fn smembers(call: &mut Call, args: Args) -> Outcome {
    let (txn, mut reply) = call.split();
    let set = read(txn, &args[0], Set)?;
    reply.set(set.len(), set.elements().map(|(member, _)| member))
}

pub fn spop(call: &mut Call, args: Args) -> Outcome {
    let (key, count, (txn, mut reply)) = (&args[0], pop_count(args)?, call.split());
    let picked = Sample::distinct(count.unwrap_or(1)).of(read(txn, key, Set)?, reply.limits)?;
    let members = copied(reply.limits, picked.iter().map(|it| it.0))?;
    match count {
        Some(_) => reply.set(picked.len(), members.args().iter())?,
        None => reply.bulk_or_null(members.args().get(0))?,
    }
    let removed = collections::remove(call, (key, Set), members.args())?;
    notify_removal(call.txn, Event::SPop, key, removed);
    Ok(())
}

pub fn srandmember(call: &mut Call, args: Args) -> Outcome {
    if args.len() > 2 { Err(SYNTAX) } else { super::sampling::random_members(call, args, Set) }
}

pub fn sscan(call: &mut Call, args: Args) -> Outcome {
    scan_elements(call, args, Set)
}

pub fn sunion(call: &mut Call, args: Args) -> Outcome {
    list(call, args, Union)
}

pub fn sinter(call: &mut Call, args: Args) -> Outcome {
    list(call, args, Intersection)
}

pub fn sdiff(call: &mut Call, args: Args) -> Outcome {
    list(call, args, Difference)
}

fn list(call: &mut Call, keys: Args, operation: Operation) -> Outcome {
    let (txn, mut reply) = call.split();
    let members = Formula::read(txn, operation, keys, &[Set])?.evaluate(reply.limits)?;
    reply.set(members.len(), members.iter().map(|it| it.0))
}

pub fn sunionstore(call: &mut Call, args: Args) -> Outcome {
    store(call, args, Union, Event::SUnionStore)
}

pub fn sinterstore(call: &mut Call, args: Args) -> Outcome {
    store(call, args, Intersection, Event::SInterStore)
}

pub fn sdiffstore(call: &mut Call, args: Args) -> Outcome {
    store(call, args, Difference, Event::SDiffStore)
}

fn store(call: &mut Call, args: Args, operation: Operation, event: Event) -> Outcome {
    let result = Formula::read(call.txn, operation, args.skip(1), &[Set])?.evaluate(call.limits)?;
    let members = copied(call.limits, result.iter().map(|it| it.0))?;
    collections::store(call, (&args[0], Set), members.args().iter().map(|it| (it, NO_VALUE)), event)
}

pub fn sintercard(call: &mut Call, args: Args) -> Outcome {
    let (count, words) = (at_least(1, &args[0], NO_KEYS)?, args.skip(1));
    if count > words.len() {
        return Err(Failure::text("ERR Number of keys can't be greater than number of args"));
    }
    let (mut options, mut most) = (words.skip(count).iter(), 0);
    while let Some(word) = options.next() {
        most = limit(options.next().filter(|_| is_option(word, "limit")).ok_or(SYNTAX)?)?;
    }
    let mut formula = Formula::read(call.txn, Intersection, words.take(count), &[Set])?;
    formula.limit = most;
    let count = formula.evaluate(call.limits)?.len();
    call.reply_count(count)
}
