//! `XGROUP`, and the record of a group's consumers.

use super::{exact_id, first_ids, id_or_end, no_group, put, read, remove, subcommand};
use crate::Event;
use crate::commands::call::{Call, Failure, Outcome, integer, is_option, quoted};
use crate::commands::handlers::collections::copied;
use crate::commands::handlers::ensure;
use crate::resp::{Args, before_nul};
use crate::table::stream::{Consumer, Group, Id, Name};

/// A consumer that polls in vain writes the time no more often than this.
const SEEN_PRECISION_MS: u64 = 1_000;

const SUBCOMMANDS: &[(&str, usize, usize)] = &[
    ("create", 4, usize::MAX),
    ("setid", 4, usize::MAX),
    ("destroy", 3, 3),
    ("createconsumer", 4, 4),
    ("delconsumer", 4, 4),
    ("help", 1, 1),
];
const HELP: &[&str] = &[
    "XGROUP CREATE key group id|$ [MKSTREAM] [ENTRIESREAD count]",
    "XGROUP SETID key group id|$ [ENTRIESREAD count]",
    "XGROUP DESTROY key group",
    "XGROUP CREATECONSUMER key group consumer",
    "XGROUP DELCONSUMER key group consumer",
];
const NO_STREAM: &str = "ERR The XGROUP subcommand requires the key to exist. Note that for CREATE \
    you may want to use the MKSTREAM option to create an empty stream automatically.";

/// Names one consumer.
#[derive(Clone, Copy)]
pub(super) struct Member<'a> {
    pub key: &'a [u8],
    pub group: &'a [u8],
    pub consumer: &'a [u8],
}

impl Member<'_> {
    fn get(self, call: &mut Call) -> Outcome<Option<Consumer>> {
        let name = Name::Consumer(self.group, self.consumer);
        Ok(read(call.txn, self.key)?.get(name).map(Consumer::decode))
    }

    /// Notes that it has asked for entries, and creates it if it is new.
    pub fn note_request(self, call: &mut Call, has_got_entries: bool) -> Outcome {
        let (old, now) = (self.get(call)?, call.txn.time().label_time());
        match old {
            None => call.txn.notify(Event::XGroupCreateConsumer, self.key),
            Some(old) if has_got_entries || old.seen_at.abs_diff(now) >= SEEN_PRECISION_MS => {}
            Some(_) => return Ok(()),
        }
        let active_at = if has_got_entries { Some(now) } else { old.and_then(|it| it.active_at) };
        let new = Consumer { seen_at: now, active_at };
        put(call, self.key, Name::Consumer(self.group, self.consumer), new.encode())
    }
}

pub fn xgroup(call: &mut Call, args: Args) -> Outcome {
    let action = subcommand("xgroup", args, SUBCOMMANDS)?;
    if action == "help" {
        return call.split().1.help(HELP);
    } else if matches!(action, "create" | "createconsumer") {
        call.check_growth()?;
    }
    let (key, name, (may_create_stream, entries_read)) = (&args[1], &args[2], options(args)?);
    let stream = read(call.txn, key)?;
    let (state, exists) = (stream.state(), stream.group(name).is_some());
    ensure(state.is_some() || may_create_stream, NO_STREAM)?;
    let state = state.unwrap_or_default();
    let group_at = |parse: fn(&[u8]) -> Outcome<Id>| {
        let last_delivered_id =
            if before_nul(&args[3]) == b"$" { state.last_id } else { parse(&args[3])? };
        Outcome::Ok(Group { last_delivered_id, entries_read }.encode())
    };
    let member = || Member { key, group: name, consumer: &args[3] };
    let (group, event) = match action {
        "create" if args.len() > 7 => return Err(bad_options("XGROUP", &args[0])),
        "create" => {
            let group = group_at(exact_id)?;
            ensure(!exists, "BUSYGROUP Consumer Group name already exists")?;
            put(call, key, Name::State, state.encode())?;
            call.txn.has_created_group = true;
            (group, Event::XGroupCreate)
        }
        "destroy" if exists => return destroy(call, key, name),
        "destroy" => return call.reply_count(0),
        _ if !exists => return Err(no_group(key, name)),
        "setid" => (group_at(|word| id_or_end(word, 0))?, Event::XGroupSetId),
        "createconsumer" => return create_consumer(call, member()),
        _ => return delete_consumer(call, member()),
    };
    put(call, key, Name::Group(name), group)?;
    call.txn.notify(event, key);
    call.reply_ok()
}

/// `MKSTREAM` and `ENTRIESREAD`
fn options(args: Args) -> Outcome<(bool, Option<u64>)> {
    let (mut words, mut may_create_stream, mut entries_read) = (args.skip(4).iter(), false, -1);
    while let Some(word) = words.next() {
        if is_option(&args[0], "create") && is_option(word, "mkstream") {
            may_create_stream = true;
        } else if let Some(count) = words.next().filter(|_| is_option(word, "entriesread")) {
            entries_read = integer(count)?;
            ensure(entries_read >= -1, "ERR value for ENTRIESREAD must be positive or -1")?;
        } else {
            return Err(bad_options("XGROUP", &args[0]));
        }
    }
    Ok((may_create_stream, entries_read.try_into().ok()))
}

pub(super) fn bad_options(command: &str, subcommand: &[u8]) -> Failure {
    let what = "unknown subcommand or wrong number of arguments";
    Failure::of(format!("ERR {what} for '{}'. Try {command} HELP.", quoted(subcommand)))
}

fn destroy(call: &mut Call, key: &[u8], group: &[u8]) -> Outcome {
    forget_pending(call, key, group, None)?;
    let (_, consumers) = read(call.txn, key)?.consumers(group);
    let consumers = copied(call.limits, consumers.map(|(name, _)| name))?;
    let names = consumers.args().iter().map(|name| Name::Consumer(group, name));
    remove(call, key, &Vec::from_iter(names.chain([Name::Group(group)])))?;
    call.txn.notify(Event::XGroupDestroy, key);
    call.reply_count(1)
}

fn create_consumer(call: &mut Call, member: Member) -> Outcome {
    let is_new = member.get(call)?.is_none();
    if is_new {
        member.note_request(call, false)?;
    }
    call.reply_integer(is_new)
}

fn delete_consumer(call: &mut Call, Member { key, group, consumer }: Member) -> Outcome {
    let pending = forget_pending(call, key, group, Some(consumer))?;
    if remove(call, key, &[Name::Consumer(group, consumer)])? > 0 {
        call.txn.notify(Event::XGroupDelConsumer, key);
    }
    call.reply_count(pending)
}

fn forget_pending(
    call: &mut Call,
    key: &[u8],
    group: &[u8],
    consumer: Option<&[u8]>,
) -> Outcome<usize> {
    let (txn, mut reply) = call.split();
    let ids =
        first_ids(&mut reply, &read(txn, key)?.pending(group, consumer, Id::ALL), usize::MAX)?;
    remove(call, key, &Vec::from_iter(ids.into_iter().map(|id| Name::Pending(group, id))))
}
