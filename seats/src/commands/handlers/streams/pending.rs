//! Entries that were delivered and not yet acknowledged: listing, acknowledging and claiming them.

use super::groups::Member;
use super::{count, end_id, exact_id, no_key_or_group, put, read, remove, start_id};
use crate::commands::call::{Call, Failure, Outcome, is_option, quoted};
use crate::commands::handlers::collections::{LOOKUP_WORK, VISIT_WORK, at_least};
use crate::commands::handlers::{SYNTAX, ensure};
use crate::commands::listing::Listing;
use crate::resp::{Args, parse_integer, write};
use crate::table::stream::{Group, Id, Name, Stream};
use crate::table::{Txn, UnixMillis};

/// `XAUTOCLAIM` looks at this many pending entries for each that it is to claim.
const VISITS_PER_CLAIM: usize = 10;
const DEFAULT_CLAIMS: usize = 100;
const MAX_CLAIMS: usize = i64::MAX as usize / 16;

/// The stream `args[0]` and its group `args[1]`.
fn read_group<'a>(txn: &'a mut Txn, args: Args) -> Outcome<(Stream<'a>, Group)> {
    let stream = read(txn, &args[0])?;
    Ok((stream, stream.group(&args[1]).ok_or_else(|| no_key_or_group(&args[0], &args[1], ""))?))
}

pub fn xack(call: &mut Call, args: Args) -> Outcome {
    let (key, group) = (&args[0], &args[1]);
    if read(call.txn, key)?.group(group).is_none() {
        return call.reply_count(0);
    }
    let names = args.skip(2).iter().map(|word| Ok(Name::Pending(group, exact_id(word)?)));
    call.limits.charge(names.len() * LOOKUP_WORK)?;
    let removed = remove(call, key, &names.collect::<Outcome<Vec<_>>>()?)?;
    call.reply_count(removed)
}

pub fn xpending(call: &mut Call, args: Args) -> Outcome {
    let (group, (txn, mut reply)) = (&args[1], call.split());
    let (min_idle, words) = match args.len() {
        2 => return summarise(&mut reply, read_group(txn, args)?.0, group),
        5..=8 if is_option(&args[2], "idle") => (count(&args[3])? as u64, args.skip(4)),
        5..=8 => (0, args.skip(2)),
        _ => return Err(SYNTAX),
    };
    let most = count(words.get(2).ok_or(SYNTAX)?)?;
    let ids = start_id(&words[0])?..=end_id(&words[1])?;
    let (now, (stream, _), mut found) =
        (txn.time().label_time(), read_group(txn, args)?, Vec::new());
    for id in stream.pending(group, words.get(3), ids).iter(false).map(Id::of) {
        if found.len() == most {
            break;
        }
        reply.limits.charge(LOOKUP_WORK + group.len())?;
        let delivery = stream.delivery(group, id).map(|it| (id, it, now.saturating_sub(it.time)));
        found.extend(delivery.filter(|&(.., idle)| idle >= min_idle));
    }
    reply.array(found.len())?;
    for (id, delivery, idle) in found {
        reply.array(4)?;
        reply.id(id)?;
        reply.bulk(delivery.consumer)?;
        reply.number(idle);
        reply.number(delivery.count);
    }
    Ok(())
}

fn summarise(reply: &mut Listing, stream: Stream, group: &[u8]) -> Outcome {
    let all = stream.pending(group, None, Id::ALL);
    reply.array(4)?;
    reply.number(all.len());
    for id in [all.first(), all.last()].map(|row| Some(Id::of(row?).to_string())) {
        reply.bulk_or_null(id.as_ref().map(String::as_bytes))?;
    }
    if all.is_empty() {
        write::null_array(reply.out, reply.protocol);
        return Ok(());
    }
    let (count, consumers) = stream.consumers(group);
    reply.limits.charge(count * 2 * LOOKUP_WORK)?;
    let mut held = Vec::new();
    for (name, _) in consumers {
        reply.limits.charge(group.len() + name.len())?;
        let count = stream.pending(group, Some(name), Id::ALL).len();
        held.extend((count > 0).then_some((name, count)));
    }
    reply.array(held.len())?;
    for (name, count) in held {
        reply.strings(2, [name, count.to_string().as_bytes()].into_iter())?;
    }
    Ok(())
}

/// What `XCLAIM` and `XAUTOCLAIM` do to each entry.
struct Claim<'a> {
    member: Member<'a>,
    now: UnixMillis,
    min_idle: u64,
    delivery_time: UnixMillis,
    delivery_count: Option<u64>,
    is_forced: bool,
    gives_only_ids: bool,
    claimed: Vec<Id>,
    /// They were pending, but had left the stream.
    deleted: Vec<Id>,
}

impl<'a> Claim<'a> {
    /// Parses `key group consumer min-idle-time`.
    fn new(args: &'a Args, now: UnixMillis, command: &str) -> Outcome<Self> {
        Ok(Self {
            member: Member { key: &args[0], group: &args[1], consumer: &args[2] },
            now,
            min_idle: number(&args[3], "min-idle-time", command)?.max(0) as u64,
            delivery_time: now,
            delivery_count: None,
            is_forced: false,
            gives_only_ids: false,
            claimed: Vec::new(),
            deleted: Vec::new(),
        })
    }

    /// Parses the options of `XCLAIM`, and returns its `LASTID`.
    fn parse_options(&mut self, words: Args) -> Outcome<Id> {
        let (mut words, mut last_id, now) = (words.iter(), Id::ZERO, self.now);
        let past = |time: i64| u64::try_from(time).map_or(now, |time| time.min(now));
        while let Some(word) = words.next() {
            let name = quoted(word).to_uppercase();
            let unknown = format!("ERR Unrecognized XCLAIM option '{}'", quoted(word));
            let mut value = || words.next().ok_or(Failure::of(unknown.clone()));
            let number = |word| number(word, &format!("{name} option"), "XCLAIM");
            match &name[..] {
                "FORCE" => self.is_forced = true,
                "JUSTID" => self.gives_only_ids = true,
                "IDLE" => self.delivery_time = past((now as i64).wrapping_sub(number(value()?)?)),
                "TIME" => self.delivery_time = past(number(value()?)?),
                "RETRYCOUNT" => self.delivery_count = number(value()?)?.try_into().ok(),
                "LASTID" => last_id = exact_id(value()?)?,
                _ => return Err(Failure::of(unknown)),
            }
        }
        Ok(last_id)
    }

    fn attempt(&mut self, call: &mut Call, id: Id) -> Outcome {
        let Member { key, group, .. } = self.member;
        call.limits.charge(2 * LOOKUP_WORK + key.len() + group.len())?;
        let stream = read(call.txn, key)?;
        let count = match (stream.get(Name::Entry(id)), stream.delivery(group, id)) {
            (None, Some(_)) => {
                self.deleted.push(id);
                return remove(call, key, &[Name::Pending(group, id)]).map(drop);
            }
            (Some(_), Some(old)) if self.now.saturating_sub(old.time) >= self.min_idle => old.count,
            (Some(_), None) if self.is_forced => 1,
            _ => return Ok(()),
        };
        let count = count.saturating_add((!self.gives_only_ids).into());
        self.claimed.push(id);
        self.member.hold(call, id, self.delivery_time, self.delivery_count.unwrap_or(count))
    }

    fn finish(&self, call: &mut Call) -> Outcome {
        self.member.note_request(call, !self.claimed.is_empty())?;
        let (txn, mut reply) = call.split();
        let stream = read(txn, self.member.key)?;
        reply.array(self.claimed.len())?;
        self.claimed.iter().try_for_each(|&id| match self.gives_only_ids {
            true => reply.id(id),
            false => reply.entry(id, stream.get(Name::Entry(id))),
        })
    }
}

fn number(word: &[u8], name: &str, command: &str) -> Outcome<i64> {
    let error = || Failure::of(format!("ERR Invalid {name} argument for {command}"));
    parse_integer(word).ok_or_else(error)
}

pub fn xclaim(call: &mut Call, args: Args) -> Outcome {
    let (_, group) = read_group(call.txn, args)?;
    let mut claim = Claim::new(&args, call.txn.time().label_time(), "XCLAIM")?;
    let ids = Vec::from_iter(args.skip(4).iter().map_while(|word| exact_id(word).ok()));
    let last_delivered_id = claim.parse_options(args.skip(4 + ids.len()))?;
    if last_delivered_id > group.last_delivered_id {
        put(call, &args[0], Name::Group(&args[1]), Group { last_delivered_id, ..group }.encode())?;
    }
    ids.into_iter().try_for_each(|id| claim.attempt(call, id))?;
    claim.finish(call)
}

pub fn xautoclaim(call: &mut Call, args: Args) -> Outcome {
    const BAD_COUNT: &str = "ERR COUNT must be > 0";
    let mut claim = Claim::new(&args, call.txn.time().label_time(), "XAUTOCLAIM")?;
    let (start, mut most, mut options) = (start_id(&args[4])?, DEFAULT_CLAIMS, args.skip(5).iter());
    while let Some(word) = options.next() {
        if is_option(word, "justid") {
            claim.gives_only_ids = true;
        } else {
            let count = options.next().filter(|_| is_option(word, "count")).ok_or(SYNTAX)?;
            most = at_least(1, count, BAD_COUNT)?;
            ensure(most <= MAX_CLAIMS, BAD_COUNT)?;
        }
    }
    let rows = read_group(call.txn, args)?.0.pending(&args[1], None, start..=Id::MAX);
    let visits = rows.len().min(most * VISITS_PER_CLAIM);
    call.limits.charge(visits * VISIT_WORK)?;
    let mut ids = Vec::from_iter(rows.slice(0..visits + 1, false).map(Id::of)).into_iter();
    for id in ids.by_ref().take(visits) {
        claim.attempt(call, id)?;
        if claim.claimed.len() + claim.deleted.len() == most {
            break;
        }
    }
    write::array(call.out, 3);
    call.split().1.id(ids.next().unwrap_or(Id::ZERO))?;
    claim.finish(call)?;
    let (_, mut reply) = call.split();
    reply.array(claim.deleted.len())?;
    claim.deleted.iter().try_for_each(|&id| reply.id(id))
}
