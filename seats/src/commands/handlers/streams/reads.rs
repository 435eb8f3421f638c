//! `XREAD` and `XREADGROUP`.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use super::groups::Member;
use super::progress::Progress;
use super::{count, exact_id, first_ids, no_key_or_group, put, read};
use crate::Database;
use crate::blocking::{Need, Want};
use crate::commands::blocking;
use crate::commands::call::{Call, Failure, Outcome, is_option, quoted};
use crate::commands::handlers::collections::{LOOKUP_WORK, or_all};
use crate::commands::handlers::{SYNTAX, ensure};
use crate::resp::{Args, ArgsBuf, Protocol, before_nul, write};
use crate::table::stream::{Delivery, Group, Id, Name, Stream};

struct Request<'a> {
    keys: Args<'a>,
    ids: Args<'a>,
    most: usize,
    /// The group and the consumer.
    reader: Option<(&'a [u8], &'a [u8])>,
    needs_ack: bool,
    timeout: Option<Duration>,
}

/// Which entries of one stream are wanted.
enum Wanted {
    /// For a group, only those that are pending with the consumer.
    After(Id),
    Undelivered,
}

pub fn xread(call: &mut Call, args: Args) -> Outcome {
    Request::parse(args, false)?.serve(call)
}

pub fn xreadgroup(call: &mut Call, args: Args) -> Outcome {
    let request = Request::parse(args, true)?;
    ensure(request.reader.is_some(), "ERR Missing GROUP option for XREADGROUP")?;
    request.serve(call)
}

/// How long either command may wait. One that asks for a consumer's history never does.
pub fn timeout(args: Args) -> Option<Duration> {
    let Request { reader, ids, timeout, .. } = Request::parse(args, true).ok()?;
    timeout.filter(|_| reader.is_none() || ids.iter().all(|id| before_nul(id) == b">"))
}

pub fn group(args: Args<'_>) -> Option<&[u8]> {
    Request::parse(args, true).ok()?.reader.map(|(group, _)| group)
}

/// What a request that has a [`timeout`] waits for.
pub fn needs(call: &mut Call, args: Args) -> Outcome<Vec<Need>> {
    let Ok(request) = Request::parse(args, true) else { return Ok(Vec::new()) };
    call.limits.charge(request.keys.len() * request.name_bytes())?;
    let group = request.reader.map(|(group, _)| Arc::from(group));
    let need = |(key, id): (&[u8], _)| {
        let want = match &group {
            Some(group) => Want::Undelivered(Arc::clone(group)),
            None => Want::EntryAfter(last_seen(read(call.txn, key).ok(), id).ok()?),
        };
        Some(Need { key: key.into(), want })
    };
    Ok(request.keys.iter().zip(request.ids.iter()).filter_map(need).collect())
}

/// The request with each `$` replaced by the id that it means now, if it has any.
pub fn with_fixed_ids(args: Args, needs: &[Need]) -> Option<ArgsBuf> {
    let first_id = args.len() - needs.len();
    let fix = |(word, need): (&[u8], &Need)| match need.want {
        Want::EntryAfter(id) if before_nul(word) == b"$" => Some(id.to_string()),
        _ => None,
    };
    let ids = args.skip(first_id).iter().zip(needs);
    ids.clone().find_map(fix)?;
    let mut fixed = ArgsBuf::from_iter(args.take(first_id).iter());
    ids.for_each(|it| fixed.push(fix(it).as_ref().map_or(it.0, String::as_bytes)));
    Some(fixed)
}

/// The id after which `XREAD` starts.
fn last_seen(stream: Option<Stream>, word: &[u8]) -> Outcome<Id> {
    let last_id = || stream.and_then(Stream::state).unwrap_or_default().last_id;
    match before_nul(word) {
        b"$" => Ok(last_id()),
        b"+" => Ok(last_id().previous().unwrap_or_default()),
        _ => exact_id(word),
    }
}

impl<'a> Request<'a> {
    /// It must find the same keys as [`Keys::Streams`](crate::commands::Keys::Streams).
    fn parse(mut words: Args<'a>, is_for_group: bool) -> Outcome<Self> {
        let (mut most, mut reader, mut needs_ack, mut timeout) = (0, None, true, None);
        let ensure_for_group = |option: &str| {
            let ending = "option is only supported by XREADGROUP. You called XREAD instead.";
            is_for_group.then_some(()).ok_or_else(|| error(format!("The {option} {ending}")))
        };
        while words.len() < 2 || !is_option(&words[0], "streams") {
            let is = |option, values| words.len() > values && is_option(&words[0], option);
            if is("block", 1) {
                (timeout, words) = (Some(blocking::milliseconds(&words[1])?), words.skip(2));
            } else if is("count", 1) {
                (most, words) = (count(&words[1])?, words.skip(2));
            } else if is("group", 2) {
                ensure_for_group("GROUP")?;
                (reader, words) = (words.get(1).zip(words.get(2)), words.skip(3));
            } else if is("noack", 0) {
                ensure_for_group("NOACK")?;
                (needs_ack, words) = (false, words.skip(1));
            } else {
                return Err(SYNTAX);
            }
        }
        let lists = words.skip(1);
        if !lists.len().is_multiple_of(2) {
            let (command, id) = if is_for_group { ("xreadgroup", '>') } else { ("xread", '$') };
            return Err(error(format!(
                "Unbalanced '{command}' list of streams: for each stream key an ID or '{id}' must \
                 be specified."
            )));
        }
        let (keys, ids) = (lists.take(lists.len() / 2), lists.skip(lists.len() / 2));
        Ok(Self { keys, ids, most: or_all(most), reader, needs_ack, timeout })
    }

    /// Each key's lookups copy the names of the group and the consumer.
    fn name_bytes(&self) -> usize {
        self.reader.map_or(0, |(group, consumer)| group.len() + consumer.len())
    }

    fn wanted(&self, stream: Stream, key: &[u8], word: &[u8]) -> Outcome<Wanted> {
        let word = before_nul(word);
        let seen = match (word, self.reader) {
            (_, Some((group, _))) if stream.group(group).is_none() => {
                return Err(no_key_or_group(key, group, " in XREADGROUP with GROUP option"));
            }
            (b">", Some(_)) => return Ok(Wanted::Undelivered),
            (b">", None) => return Err(UNDELIVERED_WITHOUT_GROUP),
            (b"$" | b"+", Some(_)) => return Err(meaningless(&quoted(word))),
            _ => last_seen(Some(stream), word)?,
        };
        Ok(Wanted::After(seen))
    }

    fn serve(&self, call: &mut Call) -> Outcome {
        call.limits.charge(self.keys.len() * (2 * LOOKUP_WORK + self.name_bytes()))?;
        let wanted = |(key, id)| Ok((key, self.wanted(read(call.txn, key)?, key, id)?));
        let all = self.keys.iter().zip(self.ids.iter()).map(wanted).collect::<Outcome<Vec<_>>>()?;
        let (start, mut served) = (call.out.len(), 0);
        for (key, wanted) in all {
            let mark = call.out.len();
            if call.protocol == Protocol::Resp2 {
                write::array(call.out, 2);
            }
            write::bulk(call.out, Database::name_of(key));
            match self.serve_one(call, key, wanted)? {
                true => served += 1,
                false => call.out.truncate(mark),
            }
        }
        let end = call.out.len();
        match call.protocol {
            _ if served == 0 => write::null_array(call.out, call.protocol),
            Protocol::Resp2 => write::array(call.out, served),
            Protocol::Resp3 => write::map(call.out, call.protocol, served),
        }
        // The header could be written only now.
        call.out[start..].rotate_left(end - start);
        Ok(())
    }

    /// Writes a stream's entries, and returns whether it belongs in the reply.
    fn serve_one(&self, call: &mut Call, key: &[u8], wanted: Wanted) -> Outcome<bool> {
        let member = self.reader.map(|(group, consumer)| Member { key, group, consumer });
        let (txn, mut reply) = call.split();
        let stream = read(txn, key)?;
        match (wanted, member) {
            (Wanted::After(id), None) => {
                let rows = stream.entries(id.later());
                reply.entries(&rows, self.most, false).map(|()| !rows.is_empty())
            }
            (Wanted::After(id), Some(member)) => {
                self.deliver_again(call, member, id.later()).map(|()| true)
            }
            (_, Some(member)) if let Some(group) = stream.group(member.group) => {
                self.deliver(call, member, group)
            }
            _ => Ok(false),
        }
    }

    /// Returns whether there was anything to deliver.
    fn deliver(&self, call: &mut Call, member: Member, group: Group) -> Outcome<bool> {
        let (txn, mut reply) = call.split();
        let (time, stream) = (txn.time().label_time(), read(txn, member.key)?);
        let rows = stream.entries(group.last_delivered_id.later());
        if !rows.is_empty() {
            reply.entries(&rows, self.most, false)?;
        }
        let ids = Vec::from_iter(rows.slice(0..self.most, false).map(Id::of));
        if !ids.is_empty() {
            let progress = Progress::of(stream);
            let group = ids.iter().fold(group, |group, &id| progress.advance(group, id));
            put(call, member.key, Name::Group(member.group), group.encode())?;
        }
        for &id in ids.iter().filter(|_| self.needs_ack) {
            member.hold(call, id, time, 1)?;
        }
        member.note_request(call, !ids.is_empty() && self.needs_ack).map(|()| !ids.is_empty())
    }

    fn deliver_again(&self, call: &mut Call, member: Member, ids: RangeInclusive<Id>) -> Outcome {
        let (Member { key, group, consumer }, (txn, mut reply)) = (member, call.split());
        let (time, stream) = (txn.time().label_time(), read(txn, key)?);
        let ids = first_ids(&mut reply, &stream.pending(group, Some(consumer), ids), self.most)?;
        reply.limits.charge(ids.len() * group.len())?;
        reply.array(ids.len())?;
        let mut counts = Vec::new();
        for id in ids {
            let fields = stream.get(Name::Entry(id));
            reply.entry(id, fields)?;
            counts.extend(fields.and(stream.delivery(group, id)).map(|it| (id, it.count)));
        }
        for (id, count) in counts {
            member.hold(call, id, time, count.saturating_add(1))?;
        }
        member.note_request(call, false)
    }
}

impl Member<'_> {
    /// Makes an entry pending with this consumer.
    pub(super) fn hold(self, call: &mut Call, id: Id, time: u64, count: u64) -> Outcome {
        call.limits.charge(self.key.len())?;
        let delivery = Delivery { time, count, consumer: self.consumer };
        put(call, self.key, Name::Pending(self.group, id), delivery.encode())
    }
}

fn error(text: String) -> Failure {
    Failure::of(format!("ERR {text}"))
}

fn meaningless(id: &str) -> Failure {
    error(format!(
        "The {id} ID is meaningless in the context of XREADGROUP: you want to read the history of \
         this consumer by specifying a proper ID, or use the > ID to get new messages. The {id} ID \
         would just return an empty result set."
    ))
}

const UNDELIVERED_WITHOUT_GROUP: Failure = Failure::text(
    "ERR The > ID can be specified only when calling XREADGROUP using the GROUP <group> \
     <consumer> option.",
);
