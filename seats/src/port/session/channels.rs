//! `PUBSUB`, which describes this node's subscribers, as it does in a Valkey cluster.

use std::sync::Arc;

use super::{Failure, Session, Subcommand};
use crate::commands::{Route, encode};
use crate::port::dispatch::{Dispatch, Sink};
use crate::pubsub::Kind;
use crate::pubsub::lister::{self, Question};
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
    if sink.dispatch.shared.is_gateway()
        && let Some(question) = question_of(&subcommand)?
    {
        return ask_node(session, args, question, sink);
    }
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
    let (subcommand, grant) = (Subcommand::of(args), session.grant());
    let Some(question) = question_of(&subcommand)? else {
        write::array(out, HELP.len());
        HELP.iter().for_each(|line| write::simple(out, line));
        return Ok(());
    };
    let caller = grant.as_ref().map(|grant| (grant.name.as_bytes(), grant.permissions()));
    lister::answer((question, kind_of(&subcommand)), caller, args.skip(2), out).map_err(Failure)
}

/// `None` for `HELP`.
fn question_of(subcommand: &Subcommand) -> Result<Option<Question>, Failure> {
    Ok(Some(match (subcommand.name(), subcommand.args.len()) {
        ("channels" | "shardchannels", 2 | 3) => Question::Channels,
        ("numsub" | "shardnumsub", _) => Question::Subscribers,
        ("numpat", 2) => Question::Patterns,
        ("help", 2) => return Ok(None),
        ("channels" | "shardchannels" | "numpat" | "help", _) => {
            return Err(subcommand.wrong_arity());
        }
        _ => return Err(subcommand.unknown()),
    }))
}

/// Any node knows the subscribers of all gateways.
fn ask_node(
    session: &mut Session,
    args: Args,
    question: Question,
    sink: &mut Sink,
) -> Result<(), Failure> {
    let grant = session.grant();
    if session.is_queueing {
        return Err("ERR a gateway cannot describe subscribers inside a transaction".into());
    } else if grant.is_some() && question == Question::Channels {
        return Err("ERR a gateway cannot list channels for a named user".into());
    }
    let question = (question, kind_of(&Subcommand::of(args)));
    encode::census(question, grant.as_deref(), args.skip(2), &mut sink.dispatch.program);
    session.submit(Route { slot: None, writes: false }, sink);
    Ok(())
}
