//! `PUBSUB`, which describes this node's subscribers, as it does in a Valkey cluster.

use super::{Failure, Session, Subcommand};
use crate::acl::Denial;
use crate::commands::{MAX_REPLY_BYTES, glob};
use crate::port::dispatch::Dispatch;
use crate::pubsub::key_events::key_in;
use crate::pubsub::{Kind, board};
use crate::resp::{Args, write};

const HELP: [&str; 5] = [
    "PUBSUB CHANNELS [pattern]",
    "PUBSUB NUMPAT",
    "PUBSUB NUMSUB [channel ...]",
    "PUBSUB SHARDCHANNELS [pattern]",
    "PUBSUB SHARDNUMSUB [channel ...]",
];

pub(super) fn pubsub(
    session: &mut Session,
    args: Args,
    _: &mut Dispatch,
    out: &mut Vec<u8>,
) -> Result<(), Failure> {
    let subcommand = Subcommand::of(args);
    let kind = if subcommand.name().starts_with("shard") { Kind::Shard } else { Kind::Channel };
    let (grant, start) = (session.grant(), out.len());
    let mut checks = grant.as_ref().map(|grant| grant.permissions().name_checks());
    // A channel's name may hold a key's.
    let mut may_know = |name: &[u8]| {
        checks.as_mut().is_none_or(|it| {
            it.may_subscribe(kind, name) && key_in(name, None).is_none_or(|key| it.may_read(key))
        })
    };
    match (subcommand.name(), args.len()) {
        ("channels" | "shardchannels", 2 | 3) => {
            let topics = board::topics_of(kind);
            let names = topics.iter().map(|topic| &topic.name[..]).filter(|name| may_know(name));
            let names = glob::filter(args.get(2).unwrap_or(b"*"), names)
                .filter(|names| names.iter().map(|it| it.len()).sum::<usize>() <= MAX_REPLY_BYTES);
            write::request(out, &names.ok_or("ERR there are too many channels to list")?);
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
