//! `PUBSUB`, which describes this node's subscribers, as it does in a Valkey cluster.

use std::sync::Arc;

use super::{Failure, Session, Subcommand};
use crate::acl::Denial;
use crate::port::dispatch::{Dispatch, Sink};
use crate::pubsub::{Kind, board, lister};
use crate::resp::{Args, write};

const HELP: [&str; 5] = [
    "PUBSUB CHANNELS [pattern]",
    "PUBSUB NUMPAT",
    "PUBSUB NUMSUB [channel ...]",
    "PUBSUB SHARDCHANNELS [pattern]",
    "PUBSUB SHARDNUMSUB [channel ...]",
];
/// A request that waits for the [`lister`] keeps its pattern, even after its connection has closed.
const MAX_WAITING_PATTERN_BYTES: usize = 1 << 10;

pub(super) fn pubsub(session: &mut Session, args: Args, sink: &mut Sink) -> Result<(), Failure> {
    let subcommand = Subcommand::of(args);
    let lists = matches!((subcommand.name(), args.len()), ("channels" | "shardchannels", 2 | 3));
    let Some(grant) = session.grant().filter(|_| lists) else {
        return session.reply(describe, args, sink);
    };
    let pattern = args.get(2).unwrap_or(b"*");
    if session.is_queueing {
        return Err("ERR a named user cannot list channels inside a transaction".into());
    } else if pattern.len() > MAX_WAITING_PATTERN_BYTES {
        return Err(Failure(format!("ERR a pattern may have {MAX_WAITING_PATTERN_BYTES} bytes")));
    }
    lister::list_for_user(lister::Request {
        grant,
        kind: kind_of(&subcommand),
        pattern: pattern.into(),
        asker: Arc::downgrade(session.asker.get_or_insert_default()),
        respond: Box::new(sink.defer()),
    });
    session.await_reply(sink);
    Ok(())
}

fn kind_of(subcommand: &Subcommand) -> Kind {
    if subcommand.name().starts_with("shard") { Kind::Shard } else { Kind::Channel }
}

fn describe(
    session: &mut Session,
    args: Args,
    _: &mut Dispatch,
    out: &mut Vec<u8>,
) -> Result<(), Failure> {
    let subcommand = Subcommand::of(args);
    let kind = kind_of(&subcommand);
    let (grant, start) = (session.grant(), out.len());
    let mut checks = grant.as_ref().map(|grant| grant.permissions().name_checks());
    let mut may_know =
        |name: &[u8]| checks.as_mut().is_none_or(|it| lister::may_know(it, kind, name));
    match (subcommand.name(), args.len()) {
        ("channels" | "shardchannels", 2 | 3) => {
            lister::list(&board::topics_of(kind), args.get(2).unwrap_or(b"*"), out)?;
        }
        ("numsub" | "shardnumsub", _) => {
            write::array(out, 2 * (args.len() - 2));
            for channel in args.skip(2).iter() {
                write::bulk(out, channel);
                let count =
                    if may_know(channel) { board::subscriber_count(kind, channel) } else { 0 };
                write::integer(out, count as i64);
            }
        }
        ("numpat", 2) => write::integer(out, board::topics_of(Kind::Pattern).len() as i64),
        ("help", 2) => {
            write::array(out, HELP.len());
            HELP.iter().for_each(|line| write::simple(out, line));
        }
        ("channels" | "shardchannels" | "numpat" | "help", _) => {
            return Err(subcommand.wrong_arity());
        }
        _ => return Err(subcommand.unknown()),
    }
    if checks.is_some_and(|it| it.is_spent()) {
        out.truncate(start);
        return Err(Failure(format!(
            "NOPERM {}",
            Denial::TooMuchWork.describe(session.user_name())
        )));
    }
    Ok(())
}
