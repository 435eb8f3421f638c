//! `XINFO`.

use super::groups::bad_options;
use super::progress::Progress;
use super::{no_group, read, subcommand};
use crate::commands::call::{Call, Outcome, integer, is_option};
use crate::commands::handlers::collections::{LOOKUP_WORK, or_all};
use crate::commands::handlers::keys::NO_SUCH_KEY;
use crate::commands::listing::Listing;
use crate::resp::{Args, write};
use crate::table::stream::{Group, Id, Stream};
use crate::table::{Stretch, UnixMillis};

const SUBCOMMANDS: &[(&str, usize, usize)] =
    &[("stream", 2, usize::MAX), ("groups", 2, 2), ("consumers", 3, 3), ("help", 1, 1)];
const HELP: &[&str] =
    &["XINFO STREAM key [FULL [COUNT count]]", "XINFO GROUPS key", "XINFO CONSUMERS key group"];
/// The length of each list of entries in `XINFO STREAM key FULL`.
const DEFAULT_COUNT: usize = 10;

pub fn xinfo(call: &mut Call, args: Args) -> Outcome {
    let (subject, (txn, mut reply)) = (subcommand("xinfo", args, SUBCOMMANDS)?, call.split());
    if subject == "help" {
        return reply.help(HELP);
    }
    let now = (subject == "consumers").then(|| txn.time().label_time());
    let stream = read(txn, &args[1])?;
    stream.state().ok_or(NO_SUCH_KEY)?;
    let mut report = Report { reply, stream, progress: Progress::of(stream) };
    let says = |at, option| is_option(&args[at], option);
    match (now, args.len()) {
        (Some(_), _) if stream.group(&args[2]).is_none() => Err(no_group(&args[1], &args[2])),
        (Some(now), _) => report.consumers(&args[2], now),
        _ if subject == "groups" => report.groups(),
        (_, 2) => report.stream(),
        (_, 3) if says(2, "full") => report.full_stream(DEFAULT_COUNT),
        (_, 5) if says(2, "full") && says(3, "count") => {
            report.full_stream(integer(&args[4])?.try_into().map_or(DEFAULT_COUNT, or_all))
        }
        _ => Err(bad_options("XINFO", &args[0])),
    }
}

struct Report<'r, 's> {
    reply: Listing<'r>,
    stream: Stream<'s>,
    progress: Progress,
}

impl<'r, 's> Report<'r, 's> {
    fn stream(&mut self) -> Outcome {
        self.start_stream(3)?;
        let ((groups, _), entries) = (self.stream.groups(), self.stream.0.counted());
        self.field("groups").number(groups);
        for (name, row) in [("first-entry", entries.first()), ("last-entry", entries.last())] {
            match row {
                Some(row) => self.field(name).entry(Id::of(row), Some(row.1))?,
                None => self.field(name).bulk_or_null(None)?,
            }
        }
        Ok(())
    }

    fn groups(&mut self) -> Outcome {
        let (count, groups) = self.stream.groups();
        self.reply.array(count)?;
        for (name, group) in groups {
            let ((consumers, _), pending) =
                (self.stream.consumers(name), self.pending(name, None)?);
            self.start_named(name, 5)?;
            self.field("consumers").number(consumers);
            self.field("pending").number(pending.len());
            self.position(group)?;
        }
        Ok(())
    }

    fn consumers(&mut self, group: &[u8], now: UnixMillis) -> Outcome {
        let (count, consumers) = self.stream.consumers(group);
        self.reply.array(count)?;
        for (name, consumer) in consumers {
            let (pending, since) = (self.pending(group, Some(name))?, |it| now.saturating_sub(it));
            self.start_named(name, 3)?;
            self.field("pending").number(pending.len());
            self.field("idle").number(since(consumer.seen_at));
            self.field("inactive").number(consumer.active_at.map_or(-1, |it| since(it) as i64));
        }
        Ok(())
    }

    fn full_stream(&mut self, most: usize) -> Outcome {
        self.start_stream(2)?;
        let ((count, groups), entries) = (self.stream.groups(), self.stream.0.counted());
        self.field("entries").entries(&entries, most, false)?;
        self.field("groups").array(count)?;
        for (group, position) in groups {
            self.start_named(group, 6)?;
            self.position(position)?;
            self.deliveries(group, None, most)?;
            let (count, consumers) = self.stream.consumers(group);
            self.field("consumers").array(count)?;
            for (name, consumer) in consumers {
                self.start_named(name, 4)?;
                self.field("seen-time").number(consumer.seen_at);
                self.field("active-time").number(consumer.active_at.map_or(-1, |it| it as i64));
                self.deliveries(group, Some(name), most)?;
            }
        }
        Ok(())
    }

    /// Starts a map that will have so many further fields.
    fn start_stream(&mut self, further: usize) -> Outcome {
        let (Progress { state, first_id, .. }, len) = (&self.progress, self.stream.0.len());
        let (state, first_id) = (*state, *first_id);
        write::map(self.reply.out, self.reply.protocol, 7 + further);
        self.field("length").number(len);
        // Clients expect these, which describe Valkey's own structure.
        self.field("radix-tree-keys").number(0);
        self.field("radix-tree-nodes").number(0);
        self.field("last-generated-id").id(state.last_id)?;
        self.field("max-deleted-entry-id").id(state.max_deleted_id)?;
        self.field("entries-added").number(state.entries_added);
        self.field("recorded-first-entry-id").id(first_id)
    }

    /// Starts the reply about a group or a consumer: its name, which `further` fields will follow.
    fn start_named(&mut self, name: &[u8], further: usize) -> Outcome {
        self.reply.limits.charge(4 * LOOKUP_WORK)?;
        write::map(self.reply.out, self.reply.protocol, 1 + further);
        self.field("name").bulk(name)
    }

    fn position(&mut self, group: Group) -> Outcome {
        self.field("last-delivered-id").id(group.last_delivered_id)?;
        let (read, lag) = (group.entries_read.map(|it| it as i64), self.progress.lag(group));
        for (name, count) in [("entries-read", read), ("lag", lag)] {
            match count {
                Some(count) => self.field(name).number(count),
                None => self.field(name).bulk_or_null(None)?,
            }
        }
        Ok(())
    }

    fn deliveries(&mut self, group: &[u8], consumer: Option<&[u8]>, most: usize) -> Outcome {
        let (stream, rows) = (self.stream, self.pending(group, consumer)?);
        self.field("pel-count").number(rows.len());
        let reply = self.field("pending");
        reply.limits.charge(rows.len().min(most) * (LOOKUP_WORK + group.len()))?;
        reply.array(rows.len().min(most))?;
        for id in rows.slice(0..most, false).map(Id::of) {
            let Some(delivery) = stream.delivery(group, id) else { continue };
            reply.array(if consumer.is_none() { 4 } else { 3 })?;
            reply.id(id)?;
            if consumer.is_none() {
                reply.bulk(delivery.consumer)?;
            }
            reply.number(delivery.time);
            reply.number(delivery.count);
        }
        Ok(())
    }

    fn pending(&mut self, group: &[u8], consumer: Option<&[u8]>) -> Outcome<Stretch<'s>> {
        self.reply.limits.charge(group.len() + consumer.map_or(0, <[u8]>::len))?;
        Ok(self.stream.pending(group, consumer, Id::ALL))
    }

    /// Writes a field's name. Its value must follow.
    fn field(&mut self, name: &str) -> &mut Listing<'r> {
        write::bulk(self.reply.out, name);
        &mut self.reply
    }
}
