//! Commands about the connection itself.

use std::sync::Arc;

use crate::Database;
use crate::commands::Refusal;
use crate::resp::{Args, Protocol, parse_integer, write};

use super::login::log_in;
use super::pipelines::REDIS_RB;
use super::server::{COMPATIBLE_VERSION, integer};
use super::{Failure, Session, Subcommand, client_list, quoted};
use crate::port::dispatch::{Dispatch, Sink};
use crate::port::limits::NAME_BYTES;
use crate::port::shared::Shared;

/// It has no way to name itself but to log in as this. It is still the default user.
pub(super) const PHPREDIS: &str = "phpredis";

/// What a client has said about itself.
#[derive(Clone, Default)]
pub(super) struct Identity {
    pub name: String,
    pub library: String,
    pub library_version: String,
}

pub(super) fn ping(
    session: &mut Session,
    args: Args,
    _: &mut Dispatch,
    out: &mut Vec<u8>,
) -> Result<(), Failure> {
    match args.len() {
        1 | 2 if session.only_listens() => {
            write::request(out, &[b"pong", args.get(1).unwrap_or_default()])
        }
        1 => write::simple(out, "PONG"),
        2 => write::bulk(out, &args[1]),
        _ => return Err(Refusal::Arity("ping").into()),
    }
    Ok(())
}

pub(super) fn echo(
    _: &mut Session,
    args: Args,
    _: &mut Dispatch,
    out: &mut Vec<u8>,
) -> Result<(), Failure> {
    write::bulk(out, &args[1]);
    Ok(())
}

pub(super) fn select(session: &mut Session, args: Args, sink: &mut Sink) -> Result<(), Failure> {
    let is_other = database_in(args, &sink.dispatch.shared).is_ok_and(|it| it != session.database);
    if is_other && session.is_queueing {
        // This also ends the transaction, whose further commands are meant for that database.
        return Err("ERR a transaction cannot change its database".into());
    }
    session.reply(change_database, args, sink)
}

fn change_database(
    session: &mut Session,
    args: Args,
    dispatch: &mut Dispatch,
    out: &mut Vec<u8>,
) -> Result<(), Failure> {
    session.database = database_in(args, &dispatch.shared)?;
    write::ok(out);
    Ok(())
}

fn database_in(args: Args, shared: &Shared) -> Result<Database, Failure> {
    let database = Database::new(integer(&args[1])?).ok_or("ERR DB index is out of range")?;
    if !database.is_zero() && !shared.is_gateway() {
        return Err("ERR DB index is out of range; databases 1 to 15 need a gateway".into());
    }
    Ok(database)
}

/// A partition moves whole, so no client is ever sent `ASK`.
pub(super) fn asking(
    session: &mut Session,
    _: Args,
    _: &mut Dispatch,
    out: &mut Vec<u8>,
) -> Result<(), Failure> {
    session.is_asking = true;
    write::ok(out);
    Ok(())
}

/// Plain `READONLY` changes nothing, because clients send it to primaries too.
pub(super) fn read_only(
    session: &mut Session,
    args: Args,
    _: &mut Dispatch,
    out: &mut Vec<u8>,
) -> Result<(), Failure> {
    match args.len() {
        1 => {}
        // Spreads reads over the replicas; the gain was not measured. Off, since such a read may be
        // of any age. Use it for a seat map, never to decide a sale. See journal/switches.md.
        2 if args[1].eq_ignore_ascii_case(b"stale") => session.reads_stale = true,
        _ => return Err("ERR syntax error".into()),
    }
    write::ok(out);
    Ok(())
}

pub(super) fn read_write(
    session: &mut Session,
    _: Args,
    _: &mut Dispatch,
    out: &mut Vec<u8>,
) -> Result<(), Failure> {
    session.reads_stale = false;
    write::ok(out);
    Ok(())
}

pub(super) fn reset(session: &mut Session, _: Args, sink: &mut Sink) -> Result<(), Failure> {
    session.end_transaction();
    session.unsubscribe_all();
    Arc::make_mut(&mut session.identity).name.clear();
    session.protocol = Protocol::default();
    session.reads_stale = false;
    session.database = sink.dispatch.shared.config.database;
    session.reset_login(&sink.dispatch.shared);
    sink.output.push_with(|out| write::simple(out, "RESET"));
    Ok(())
}

pub(super) fn hello(
    session: &mut Session,
    args: Args,
    dispatch: &mut Dispatch,
    out: &mut Vec<u8>,
) -> Result<(), Failure> {
    let protocol = match args.get(1).map(parse_integer) {
        None => session.protocol,
        Some(Some(2)) => Protocol::Resp2,
        Some(Some(3)) => Protocol::Resp3,
        Some(Some(_)) => return Err("NOPROTO unsupported protocol version".into()),
        Some(None) => return Err("ERR Protocol version is not an integer or out of range".into()),
    };
    if session.is_subscriber() && protocol != session.protocol {
        return Err("ERR a subscriber cannot change its protocol".into());
    }
    let (mut options, mut login, mut name) = (args.skip(2), None, None);
    while let Some(option) = options.get(0) {
        if option.eq_ignore_ascii_case(b"auth") && options.len() >= 3 {
            (login, options) = (Some(options), options.skip(3));
        } else if option.eq_ignore_ascii_case(b"setname") && options.len() >= 2 {
            (name, options) = (Some(checked_name("Client names", &options[1])?), options.skip(2));
        } else {
            return Err(Failure(format!("ERR Syntax error in HELLO option '{}'", quoted(option))));
        }
    }
    if let Some(login) = login {
        log_in(session, "HELLO", (&login[1], &login[2]), dispatch)?;
    }
    if !session.is_authenticated() {
        return Err(
            "NOAUTH HELLO must be called with the client already authenticated, otherwise \
                    the HELLO <proto> AUTH <user> <pass> option can be used to authenticate the \
                    client and select the RESP protocol version at the same time"
                .into(),
        );
    }
    if let Some(name) = name {
        Arc::make_mut(&mut session.identity).name = name;
    }
    session.protocol = protocol;
    greet(session, dispatch.shared.mode(), out);
    Ok(())
}

fn greet(session: &Session, mode: &str, out: &mut Vec<u8>) {
    write::map(out, session.protocol, 7);
    for text in ["server", "braidstream", "version", COMPATIBLE_VERSION] {
        write::bulk(out, text);
    }
    for (field, number) in [("proto", protocol_number(session.protocol)), ("id", session.id as i64)]
    {
        write::bulk(out, field);
        write::integer(out, number);
    }
    for text in ["mode", mode, "role", "master", "modules"] {
        write::bulk(out, text);
    }
    write::array(out, 0);
}

pub(super) fn client(session: &mut Session, args: Args, sink: &mut Sink) -> Result<(), Failure> {
    let (subcommand, protocol, output) =
        (Subcommand::of(args), session.protocol, &mut *sink.output);
    match (subcommand.name(), args.len()) {
        ("id", 2) => output.push_with(|out| write::integer(out, session.id as i64)),
        ("getname", 2) => {
            let name = Some(session.identity.name.as_bytes()).filter(|name| !name.is_empty());
            output.push_with(|out| write::bulk_or_null(out, protocol, name));
        }
        ("setname", 3) => {
            Arc::make_mut(&mut session.identity).name = checked_name("Client names", &args[2])?;
            if session.identity.name.starts_with(REDIS_RB) {
                Arc::make_mut(&mut session.identity).library = REDIS_RB.into();
            }
            output.push_with(write::ok);
        }
        ("setinfo", 4) => {
            let (attribute, identity) = (quoted(&args[2]), Arc::make_mut(&mut session.identity));
            let field = match attribute.to_ascii_lowercase().as_str() {
                "lib-name" => &mut identity.library,
                "lib-ver" => &mut identity.library_version,
                _ => return Err(Failure(format!("ERR Unrecognized option '{attribute}'"))),
            };
            *field = checked_name(&attribute, &args[3])?;
            output.push_with(write::ok);
        }
        ("info", 2) => {
            let line = session.describe(&sink.dispatch.shared.config.access, sink.dispatch.now);
            output.push_with(|out| write::verbatim(out, protocol, line));
        }
        ("tracking", 3..) => {
            session.set_tracking(args.skip(2), sink)?;
            sink.output.push_with(write::ok);
        }
        ("caching", 3) => {
            session.set_caching(&args[2])?;
            output.push_with(write::ok);
        }
        ("getredir", 2) => output.push_with(|out| write::integer(out, session.redirection())),
        ("trackinginfo", 2) => output.push_with(|out| session.write_tracking_info(out)),
        ("list", _) => return client_list::list(session, args, sink),
        ("unblock", 3 | 4) => return client_list::unblock(session, args, sink),
        ("kill", 3..) => return client_list::kill(session, args, sink),
        (
            "id" | "getname" | "setname" | "setinfo" | "info" | "kill" | "tracking" | "caching"
            | "getredir" | "trackinginfo" | "unblock",
            _,
        ) => {
            return Err(subcommand.wrong_arity());
        }
        _ => return Err(subcommand.unknown()),
    }
    Ok(())
}

pub(super) fn protocol_number(protocol: Protocol) -> i64 {
    match protocol {
        Protocol::Resp2 => 2,
        Protocol::Resp3 => 3,
    }
}

fn checked_name(what: &str, name: &[u8]) -> Result<String, Failure> {
    if name.len() > NAME_BYTES {
        return Err(Failure(format!("ERR {what} cannot be longer than {NAME_BYTES} bytes.")));
    }
    if !name.iter().all(u8::is_ascii_graphic) {
        let problem = "cannot contain spaces, newlines or special characters";
        return Err(Failure(format!("ERR {what} {problem}.")));
    }
    Ok(String::from_utf8_lossy(name).into_owned())
}
