//! Commands about the node.

use braidstream_runtime::SLOW_REQUEST;

use crate::acl::Denial;
use crate::commands::{Route, encode};
use crate::resp::{Args, MAX_VALUE_BYTES, parse_integer, write};
use crate::table::standby::{self, Request};

use super::slow_log::SLOW_LOG_ENTRIES;
use super::{Failure, Session, Subcommand};
use crate::gateway::relay::Caller;
use crate::gateway::{GREETING, OLD_GREETING};
use crate::port::dispatch::{Dispatch, Sink};

/// The Redis version that clients should assume, as Valkey also reports it.
pub(super) const COMPATIBLE_VERSION: &str = "7.2.4";
const KEY_EVENTS_SETTING: &str = "notify-keyspace-events";

pub(super) fn integer(word: &[u8]) -> Result<i64, Failure> {
    Ok(parse_integer(word).ok_or("ERR value is not an integer or out of range")?)
}

pub(super) fn admin(session: &mut Session, args: Args, sink: &mut Sink) -> Result<(), Failure> {
    let is_old = &args[1] == OLD_GREETING.as_bytes();
    if (is_old || &args[1] == GREETING.as_bytes()) && !sink.dispatch.shared.is_gateway() {
        // A gateway checks its clients' rights itself, and learns the passwords.
        if !session.has_admin_password(&sink.dispatch.shared) {
            session.note_denial("braid", Denial::Command("braid"), sink.dispatch);
            return Err("NOPERM a gateway needs the admin password".into());
        }
        session.gateway_login = session.login.clone().map(|login| Caller { login, is_old });
        return Ok(());
    }
    sink.submit_admin(&args[1], session.asker().ok_or(super::NO_AUTH)?);
    Ok(())
}

pub(super) fn time(session: &mut Session, _: Args, sink: &mut Sink) -> Result<(), Failure> {
    if session.is_queueing {
        session.transaction.queue_time()?;
        session.mark_queued(1, sink);
        return Ok(());
    }
    if sink.dispatch.shared.is_gateway() {
        encode::time(&mut sink.dispatch.program);
        session.submit(Route { slot: None, writes: false }, sink);
        return Ok(());
    }
    if sink.dispatch.shared.gateway.unix_time() == 0 {
        return Err("LOADING the node has not learnt the cluster's time yet".into());
    }
    let send = sink.defer();
    sink.dispatch.shared.gateway.ask_time(Box::new(|outcome| {
        let mut reply = Vec::new();
        match outcome {
            Ok(now) => write::time(&mut reply, now),
            Err(refusal) => write::error(&mut reply, refusal.message()),
        }
        send(reply);
    }));
    Ok(())
}

/// The reply follows those of earlier writes, and an answered write is synced on a majority. So
/// there is nothing to wait for, and the count is the least that is certain.
pub(super) fn wait(
    _: &mut Session,
    args: Args,
    dispatch: &mut Dispatch,
    out: &mut Vec<u8>,
) -> Result<(), Failure> {
    check_wait(&args[1], &args[2])?;
    write::integer(out, dispatch.shared.view().certainly_synced.replicas.into());
    Ok(())
}

pub(super) fn wait_aof(
    _: &mut Session,
    args: Args,
    dispatch: &mut Dispatch,
    out: &mut Vec<u8>,
) -> Result<(), Failure> {
    if !(0..=1).contains(&integer(&args[1])?) {
        return Err("ERR value is out of range, value must between 0 and 1".into());
    }
    check_wait(&args[2], &args[3])?;
    let synced = dispatch.shared.view().certainly_synced;
    write::array(out, 2);
    write::integer(out, synced.active.into());
    write::integer(out, synced.replicas.into());
    Ok(())
}

fn check_wait(replicas: &[u8], timeout: &[u8]) -> Result<(), Failure> {
    integer(replicas)?;
    match parse_integer(timeout) {
        Some(0..) => Ok(()),
        Some(_) => Err("ERR timeout is negative".into()),
        None => Err("ERR timeout is not an integer or out of range".into()),
    }
}

pub(super) fn config(
    session: &mut Session,
    args: Args,
    dispatch: &mut Dispatch,
    out: &mut Vec<u8>,
) -> Result<(), Failure> {
    let subcommand = Subcommand::of(args);
    match (subcommand.name(), args.len()) {
        ("get", 3..) => {}
        // Libraries ask for the events that they need. All are sent anyway.
        ("set", 4) if args[2].eq_ignore_ascii_case(KEY_EVENTS_SETTING.as_bytes()) => {
            write::ok(out);
            return Ok(());
        }
        ("get", _) => return Err(subcommand.wrong_arity()),
        _ => return Err(subcommand.unknown()),
    }
    let max_connections = dispatch.shared.config.max_connections.to_string();
    let max_value_bytes = MAX_VALUE_BYTES.to_string();
    let (slow_entries, slow_micros) =
        (SLOW_LOG_ENTRIES.to_string(), SLOW_REQUEST.as_micros().to_string());
    let mut settings = vec![
        ("appendfsync", "always"),
        ("appendonly", "yes"),
        ("cluster-enabled", if dispatch.shared.is_cluster() { "yes" } else { "no" }),
        ("cluster-require-full-coverage", "no"),
        ("databases", if dispatch.shared.is_gateway() { "16" } else { "1" }),
        ("maxclients", &max_connections),
        ("maxmemory-policy", "noeviction"),
        (KEY_EVENTS_SETTING, "g$hxKE"),
        ("proto-max-bulk-len", &max_value_bytes),
        ("save", ""),
        ("slowlog-log-slower-than", &slow_micros),
        ("slowlog-max-len", &slow_entries),
        ("timeout", "0"),
    ];
    settings.retain(|(name, _)| args.skip(2).iter().any(|pattern| names(pattern, name)));
    write::map(out, session.protocol, settings.len());
    for (name, value) in settings {
        write::bulk(out, name);
        write::bulk(out, value);
    }
    Ok(())
}

/// Whether `pattern` is the setting's name, or the start of it and `*`.
fn names(pattern: &[u8], name: &str) -> bool {
    match pattern.strip_suffix(b"*") {
        Some(start) => {
            name.as_bytes().get(..start.len()).is_some_and(|it| it.eq_ignore_ascii_case(start))
        }
        None => name.as_bytes().eq_ignore_ascii_case(pattern),
    }
}

/// `BULKFOLLOW slot request entries...` is what the `standby` commands send to that slot's partition.
/// With `-` for the slot, any partition of this node answers.
pub(super) fn follow(session: &mut Session, args: Args, sink: &mut Sink) -> Result<(), Failure> {
    session.require_admin("bulkfollow", sink.dispatch)?;
    let slot = str::from_utf8(&args[1]).ok().and_then(|it| it.parse().ok());
    let slot = slot.filter(|&slot: &u16| usize::from(slot) < crate::resp::SLOT_COUNT);
    let is_time = matches!(standby::decode(&args[2]), Ok(Request::TimePassed | Request::TimeAhead));
    if slot.is_none() && !is_time {
        return Err("ERR Invalid or out of range slot".into());
    }
    standby::put_program(args.skip(2).iter(), &mut sink.dispatch.program);
    session.submit(Route { slot, writes: true }, sink);
    Ok(())
}

/// Replicas belong to partitions. No node is the replica of another.
pub(super) fn role(
    _: &mut Session,
    _: Args,
    _: &mut Dispatch,
    out: &mut Vec<u8>,
) -> Result<(), Failure> {
    write::array(out, 3);
    write::bulk(out, "master");
    write::integer(out, 0);
    write::array(out, 0);
    Ok(())
}
