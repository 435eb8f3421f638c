//! Lists.

use super::SYNTAX;
use super::collections::{
    self, LOOKUP_WORK, MultiPop, VISIT_WORK, WRITE_WORK, at_least, blocking_pop_key, copied,
    first_existing, indexes, is_second_of, negatable, notify_removal, or_all, pop_count, read,
    seek_work,
};
use super::keys::NO_SUCH_KEY;
use crate::Database;
use crate::Event;
use crate::commands::call::{Call, Failure, Limits, Outcome, integer, is_option};
use crate::commands::{Refusal, blocking};
use crate::resp::{Args, write};
use crate::table::Collection;
use crate::table::Kind::List;
use crate::table::list::{Position, is_crowded, position_between, spread};

const ENDS: [&str; 2] = ["left", "right"];
const LEFT: bool = false;
const RIGHT: bool = true;
/// What `LINSERT` may spend on each side of a crowded place, to give elements new positions.
const SPREAD_WORK: usize = 128 << 10;

/// A row as its position and its element.
fn placed<'a>((subkey, element): (&'a [u8], &'a [u8])) -> (&'a [u8], &'a [u8]) {
    (List.name_in(subkey).unwrap_or_default(), element)
}

fn between(left: Option<&[u8]>, right: Option<&[u8]>) -> Outcome<Position> {
    position_between(left, right).ok_or(Failure::text("ERR the list has no position left there"))
}

fn at_index<'a>(
    list: Collection<'a>,
    index: i64,
    limits: &mut Limits,
) -> Outcome<Option<(&'a [u8], &'a [u8])>> {
    let Some(index) = indexes(index, index, list.len()).next() else { return Ok(None) };
    limits.charge(LOOKUP_WORK + seek_work(index, list.len()))?;
    Ok(list.counted().get(index).map(placed))
}

/// Goes through the rows, and gives the index and the position of each that holds `wanted`.
fn search<'a>(
    rows: impl Iterator<Item = (&'a [u8], &'a [u8])>,
    (wanted, most): (&[u8], usize),
    limits: &mut Limits,
) -> Outcome<Vec<(usize, &'a [u8])>> {
    let mut found = Vec::new();
    for (index, (position, element)) in rows.map(placed).enumerate() {
        limits.charge(VISIT_WORK + position.len() + element.len())?;
        found.extend((element == wanted).then_some((index, position)));
        if found.len() == most {
            break;
        }
    }
    Ok(found)
}

pub fn lpush(call: &mut Call, args: Args) -> Outcome {
    let len = push(call, &args[0], args.skip(1), LEFT)?;
    call.reply_count(len)
}

pub fn rpush(call: &mut Call, args: Args) -> Outcome {
    let len = push(call, &args[0], args.skip(1), RIGHT)?;
    call.reply_count(len)
}

pub fn lpushx(call: &mut Call, args: Args) -> Outcome {
    if call.txn.get(&args[0]).is_some() { lpush(call, args) } else { call.reply_count(0) }
}

pub fn rpushx(call: &mut Call, args: Args) -> Outcome {
    if call.txn.get(&args[0]).is_some() { rpush(call, args) } else { call.reply_count(0) }
}

/// Returns the new length.
fn push(call: &mut Call, key: &[u8], elements: Args, is_right: bool) -> Outcome<usize> {
    let list = read(call.txn, key, List)?;
    let end = list.counted().iter(is_right).next().map(|row| placed(row).0);
    let (len, mut positions) = (list.len(), Vec::<Position>::with_capacity(elements.len()));
    for _ in 0..elements.len() {
        let end = positions.last().map(|it| &it[..]).or(end);
        positions.push(if is_right { between(end, None) } else { between(None, end) }?);
    }
    collections::edit(call, (key, List), positions.iter().zip(elements.iter().map(Some)))?;
    call.txn.notify(if is_right { Event::RPush } else { Event::LPush }, key);
    Ok(len + elements.len())
}

pub fn lpop(call: &mut Call, args: Args) -> Outcome {
    pop_from_one(call, args, LEFT)
}

pub fn rpop(call: &mut Call, args: Args) -> Outcome {
    pop_from_one(call, args, RIGHT)
}

fn pop_event(is_right: bool) -> Event {
    if is_right { Event::RPop } else { Event::LPop }
}

fn pop_from_one(call: &mut Call, args: Args, is_right: bool) -> Outcome {
    if args.len() > 2 {
        return Err(Refusal::Arity(pop_event(is_right).into()).into());
    }
    pop(call, &args[0], pop_count(args)?, is_right)
}

pub fn blpop(call: &mut Call, args: Args) -> Outcome {
    pop_with_key(call, args, LEFT)
}

pub fn brpop(call: &mut Call, args: Args) -> Outcome {
    pop_with_key(call, args, RIGHT)
}

fn pop_with_key(call: &mut Call, args: Args, is_right: bool) -> Outcome {
    let Some(key) = blocking_pop_key(call.txn, args, List)? else { return call.reply_null_array() };
    write::array(call.out, 2);
    write::bulk(call.out, Database::name_of(key));
    pop(call, key, None, is_right)
}

pub fn lmpop(call: &mut Call, args: Args) -> Outcome {
    pop_from_first(call, MultiPop::parse(args, ENDS)?)
}

pub fn blmpop(call: &mut Call, args: Args) -> Outcome {
    pop_from_first(call, MultiPop::parse_after_timeout(args, ENDS)?)
}

fn pop_from_first(call: &mut Call, request: MultiPop) -> Outcome {
    let Some(key) = first_existing(call.txn, request.keys, List)? else {
        return call.reply_null_array();
    };
    write::array(call.out, 2);
    write::bulk(call.out, Database::name_of(key));
    pop(call, key, Some(request.count), request.is_from_end)
}

/// With a count, the reply is an array.
fn pop(call: &mut Call, key: &[u8], count: Option<usize>, is_right: bool) -> Outcome {
    let (txn, mut reply) = call.split();
    let (list, mut elements) = (read(txn, key, List)?, Vec::new());
    let rows = list.counted().slice(0..count.unwrap_or(1), is_right).map(placed);
    let positions = copied(reply.limits, rows.inspect(|it| elements.push(it.1)).map(|it| it.0))?;
    match count {
        None => reply.bulk_or_null(elements.pop())?,
        Some(_) if list.is_empty() => write::null_array(reply.out, reply.protocol),
        Some(_) => reply.strings(elements.len(), elements.into_iter())?,
    }
    let removed = collections::remove(call, (key, List), positions.args())?;
    notify_removal(call.txn, pop_event(is_right), key, removed);
    Ok(())
}

pub fn lmove(call: &mut Call, args: Args) -> Outcome {
    move_element(call, args, is_second_of(&args[2], ENDS)?, is_second_of(&args[3], ENDS)?)
}

pub fn rpoplpush(call: &mut Call, args: Args) -> Outcome {
    move_element(call, args, RIGHT, LEFT)
}

pub fn blmove(call: &mut Call, args: Args) -> Outcome {
    let (from, to) = (is_second_of(&args[2], ENDS)?, is_second_of(&args[3], ENDS)?);
    blocking::seconds(&args[4])?;
    move_element(call, args, from, to)
}

pub fn brpoplpush(call: &mut Call, args: Args) -> Outcome {
    blocking::seconds(&args[2])?;
    rpoplpush(call, args)
}

fn move_element(call: &mut Call, args: Args, is_from_right: bool, is_to_right: bool) -> Outcome {
    let (source, (txn, mut reply)) = (&args[0], call.split());
    let row = read(txn, source, List)?.counted().iter(is_from_right).next().map(placed);
    reply.bulk_or_null(row.map(|(_, element)| element))?;
    let Some((position, element)) = row else { return Ok(()) };
    let copy = copied(reply.limits, [position, element].into_iter())?;
    // Pushing first keeps a list of one element, and so its expiry, when it is its own target.
    push(call, &args[1], copy.args().skip(1), is_to_right)?;
    collections::remove(call, (source, List), copy.args().take(1))?;
    notify_removal(call.txn, pop_event(is_from_right), source, 1);
    Ok(())
}

pub fn llen(call: &mut Call, args: Args) -> Outcome {
    let len = read(call.txn, &args[0], List)?.len();
    call.reply_count(len)
}

pub fn lindex(call: &mut Call, args: Args) -> Outcome {
    let (txn, mut reply) = call.split();
    let list = read(txn, &args[0], List)?;
    let index = if list.is_empty() { 0 } else { integer(&args[1])? };
    let row = at_index(list, index, reply.limits)?;
    reply.bulk_or_null(row.map(|(_, element)| element))
}

pub fn lrange(call: &mut Call, args: Args) -> Outcome {
    let (first, last, (txn, mut reply)) = (integer(&args[1])?, integer(&args[2])?, call.split());
    let list = read(txn, &args[0], List)?;
    let wanted = indexes(first, last, list.len());
    reply.limits.charge(LOOKUP_WORK + seek_work(wanted.start, list.len()))?;
    reply.strings(wanted.len(), list.counted().slice(wanted, false).map(|(_, element)| element))
}

pub fn lset(call: &mut Call, args: Args) -> Outcome {
    let (key, list) = (&args[0], read(call.txn, &args[0], List)?);
    if list.is_empty() {
        return Err(NO_SUCH_KEY);
    }
    let row = at_index(list, integer(&args[1])?, call.limits)?;
    let position = Position::from_slice(row.ok_or(Failure::text("ERR index out of range"))?.0);
    collections::edit(call, (key, List), [(position, Some(&args[2]))])?;
    call.txn.notify(Event::LSet, key);
    call.reply_ok()
}

pub fn linsert(call: &mut Call, args: Args) -> Outcome {
    let (key, is_after) = (&args[0], is_second_of(&args[1], ["before", "after"])?);
    let list = read(call.txn, key, List)?;
    let len = list.len();
    let Some((index, [left, right])) = gap_beside(list, &args[2], is_after, call.limits)? else {
        return call.reply_integer(if len == 0 { 0 } else { -1 });
    };
    let position = between(left, right)?;
    let is_crowded = is_crowded(&position, [left, right]);
    collections::edit(call, (key, List), [(position, Some(&args[3]))])?;
    if is_crowded {
        spread_around(call, key, index)?;
    }
    call.txn.notify(Event::LInsert, key);
    call.reply_count(len + 1)
}

/// An element's index, and the positions of its neighbours.
type Gap<'a> = (usize, [Option<&'a [u8]>; 2]);

/// `None` if the list lacks the pivot.
fn gap_beside<'a>(
    list: Collection<'a>,
    pivot: &[u8],
    is_after: bool,
    limits: &mut Limits,
) -> Outcome<Option<Gap<'a>>> {
    let (mut rows, mut last_two) = (list.counted().iter(false), [None; 2]);
    let visited = rows.by_ref().inspect(|&row| last_two = [last_two[1], Some(placed(row).0)]);
    let Some((index, _)) = search(visited, (pivot, 1), limits)?.pop() else { return Ok(None) };
    let neighbours =
        if is_after { [last_two[1], rows.next().map(|row| placed(row).0)] } else { last_two };
    Ok(Some((index + usize::from(is_after), neighbours)))
}

/// Without this, positions would grow with every few insertions that halve the same gap.
fn spread_around(call: &mut Call, key: &[u8], index: usize) -> Outcome {
    let list = read(call.txn, key, List)?;
    let side = |first: usize, is_reversed| {
        let rows = list.counted().slice(first..list.len(), is_reversed).map(placed);
        rows.scan(SPREAD_WORK, |work, row @ (position, element)| {
            *work = work.checked_sub(WRITE_WORK + position.len() + element.len())?;
            Some(row)
        })
    };
    let mut rows = Vec::from_iter(side(list.len().saturating_sub(index), true));
    rows.reverse();
    rows.extend(side(index, false));
    let [(left, _), moved @ .., (right, _)] = &rows[..] else { return Ok(()) };
    let Some(positions) = spread(left, right, moved.len()) else { return Ok(()) };
    let old = copied(call.limits, moved.iter().map(|row| row.0))?;
    let elements = copied(call.limits, moved.iter().map(|row| row.1))?;
    collections::remove(call, (key, List), old.args())?;
    let edits = positions.iter().zip(elements.args().iter().map(Some));
    collections::edit(call, (key, List), edits).map(drop)
}

pub fn lrem(call: &mut Call, args: Args) -> Outcome {
    let (key, count) = (&args[0], negatable(&args[1])?);
    let rows = read(call.txn, key, List)?.counted().iter(count < 0);
    let found = search(rows, (&args[2], or_all(count.unsigned_abs() as usize)), call.limits)?;
    let positions = copied(call.limits, found.iter().map(|it| it.1))?;
    let removed = collections::remove(call, (key, List), positions.args())?;
    notify_removal(call.txn, Event::LRem, key, removed);
    call.reply_count(removed)
}

pub fn ltrim(call: &mut Call, args: Args) -> Outcome {
    call.aside(|call| trim(call, args))
}

fn trim(call: &mut Call, args: Args) -> Outcome {
    let (key, first, last) = (&args[0], integer(&args[1])?, integer(&args[2])?);
    let Some(expires_at) = call.txn.get(key).map(|it| it.expires_at) else {
        return call.reply_ok();
    };
    let list = read(call.txn, key, List)?;
    let (len, kept) = (list.len(), indexes(first, last, list.len()));
    if collections::is_mostly_trimmed(len - kept.len(), kept.len()) {
        let rows = list.counted().slice(kept, false).map(placed);
        let copy = copied(call.limits, rows.flat_map(<[_; 2]>::from))?;
        collections::replace(call, (key, List), copy.args(), expires_at)?;
    } else {
        let rows = list.counted();
        let removed = rows.slice(0..kept.start, LEFT).chain(rows.slice(0..len - kept.end, RIGHT));
        let positions = copied(call.limits, removed.map(|row| placed(row).0))?;
        // As on Valkey, it counts as a write even if it removes nothing.
        call.txn.edit_collection(key, List, |_| {})?;
        collections::remove(call, (key, List), positions.args())?;
    }
    notify_removal(call.txn, Event::LTrim, key, 1);
    call.reply_ok()
}

pub fn lpos(call: &mut Call, args: Args) -> Outcome {
    let (mut rank, mut count, mut most_visited, mut options) = (1, None, 0, args.skip(2).iter());
    while let Some(word) = options.next() {
        let value = options.next().ok_or(SYNTAX)?;
        if is_option(word, "rank") {
            rank = Some(negatable(value)?).filter(|&rank| rank != 0).ok_or(ZERO_RANK)?;
        } else if is_option(word, "count") {
            count = Some(at_least(0, value, "ERR COUNT can't be negative")?);
        } else if is_option(word, "maxlen") {
            most_visited = at_least(0, value, "ERR MAXLEN can't be negative")?;
        } else {
            return Err(SYNTAX);
        }
    }
    let (list, skipped) = (read(call.txn, &args[0], List)?, rank.unsigned_abs() as usize - 1);
    let rows = list.counted().iter(rank < 0).take(or_all(most_visited));
    let most = skipped.saturating_add(count.map_or(1, or_all));
    let found = search(rows, (&args[1], most), call.limits)?;
    let found = found.get(skipped..).unwrap_or_default();
    match count {
        Some(_) => write::array(call.out, found.len()),
        None if found.is_empty() => write::null(call.out, call.protocol),
        None => {}
    }
    for &(index, _) in found {
        write::integer(call.out, if rank < 0 { list.len() - 1 - index } else { index } as i64);
    }
    Ok(())
}

const ZERO_RANK: Failure = Failure::text(
    "ERR RANK can't be zero: use 1 to start from the first match, 2 from the second ... or use \
     negative to start from the end of the list",
);
