//! The table of the commands that the port handles itself, and `COMMAND`, which describes it.

use crate::commands::{self, COMMANDS, CommandInfo, Keys};
use crate::resp::{Args, write};

use super::{
    Failure, Session, Subcommand, acl, channels, client, cluster, data, function, gather, info,
    keyspace, login, scan, script, server, slow_log, subscriptions,
};
use crate::port::dispatch::{Dispatch, Sink};

pub(super) type Reply = fn(&mut Session, Args, &mut Dispatch, &mut Vec<u8>) -> Result<(), Failure>;
type Control = fn(&mut Session, Args, &mut Sink) -> Result<(), Failure>;

pub(super) enum Action {
    /// Appends its reply, or nothing if it fails. In a transaction, that reply is queued.
    Reply(Reply),
    /// Needs other threads, or steers the transaction.
    Control(Control),
    Quit,
}

pub(super) struct Own {
    pub info: CommandInfo,
    pub action: Action,
}

impl Own {
    /// Its position in [`all`].
    pub fn number(&self) -> usize {
        COMMANDS.len() + OWN.element_offset(self).expect("it is in the table")
    }

    pub fn subscribes(&self) -> bool {
        matches!(self.info.name, "subscribe" | "psubscribe" | "ssubscribe")
    }

    pub fn has_flag(&self, flag: &str) -> bool {
        self.info.flags.contains(&flag)
    }

    pub fn is_for_clusters(&self) -> bool {
        matches!(self.info.name, "cluster" | "asking" | "clusterscan")
    }

    pub fn changes_connection(&self) -> bool {
        matches!(
            self.info.name,
            "client" | "select" | "auth" | "hello" | "reset" | "readonly" | "readwrite"
        ) || self.has_flag("pubsub")
    }
}

type Flags = &'static [&'static str];

const ANYWHERE: Flags = &[];
/// For what changes the connection or the node, which a queued command must not yet do.
const NO_MULTI: Flags = &["no_multi"];
const NO_AUTH: Flags = &["no_auth"];
const LOGIN: Flags = &["no_auth", "no_multi"];
const PUBSUB: Flags = &["pubsub", "no_multi"];
const KEYSPACE: Flags = &["readonly", "no_multi"];
const FLUSH: Flags = &["write", "admin", "no_multi"];

const fn own(name: &'static str, arity: i8, flags: Flags, action: Action) -> Own {
    Own { info: CommandInfo { name, arity, flags, keys: Keys::None }, action }
}

/// A command that clients must route by some of its words.
const fn keyed(name: &'static str, arity: i8, flags: Flags, keys: Keys, control: Control) -> Own {
    Own { info: CommandInfo { name, arity, flags, keys }, action: Action::Control(control) }
}

static OWN: &[Own] = &[
    own("multi", 1, NO_MULTI, Action::Control(data::multi)),
    own("exec", 1, ANYWHERE, Action::Control(data::exec)),
    own("discard", 1, ANYWHERE, Action::Control(data::discard)),
    keyed("watch", -2, NO_MULTI, Keys::All { step: 1 }, gather::watch),
    own("unwatch", 1, ANYWHERE, Action::Reply(data::unwatch)),
    own("wait", 3, ANYWHERE, Action::Reply(server::wait)),
    own("waitaof", 4, ANYWHERE, Action::Reply(server::wait_aof)),
    own("ping", -1, ANYWHERE, Action::Reply(client::ping)),
    own("echo", 2, ANYWHERE, Action::Reply(client::echo)),
    own("hello", -1, LOGIN, Action::Reply(client::hello)),
    own("auth", -2, LOGIN, Action::Reply(login::auth)),
    own("client", -2, NO_MULTI, Action::Control(client::client)),
    own("acl", -2, NO_MULTI, Action::Control(acl::acl)),
    own("select", 2, ANYWHERE, Action::Control(client::select)),
    own("asking", 1, ANYWHERE, Action::Reply(client::asking)),
    own("readonly", -1, NO_MULTI, Action::Reply(client::read_only)),
    own("readwrite", 1, NO_MULTI, Action::Reply(client::read_write)),
    own("reset", 1, NO_AUTH, Action::Control(client::reset)),
    own("quit", -1, NO_AUTH, Action::Quit),
    own("cluster", -2, ANYWHERE, Action::Control(cluster::cluster)),
    own("command", -1, ANYWHERE, Action::Reply(command)),
    own("info", -1, ANYWHERE, Action::Reply(info::info)),
    own("config", -2, ANYWHERE, Action::Reply(server::config)),
    own("time", 1, ANYWHERE, Action::Control(server::time)),
    own("script", -2, NO_MULTI, Action::Reply(script::script)),
    own("function", -2, NO_MULTI, Action::Control(function::function)),
    own("role", 1, ANYWHERE, Action::Reply(server::role)),
    own("randomkey", 1, KEYSPACE, Action::Control(keyspace::random_key)),
    own("slowlog", -2, NO_MULTI, Action::Reply(slow_log::slow_log)),
    own("scan", -2, KEYSPACE, Action::Control(scan::scan)),
    keyed("clusterscan", -2, KEYSPACE, Keys::One, scan::cluster_scan),
    own("dbsize", 1, KEYSPACE, Action::Control(gather::count_keys)),
    own("keys", 2, KEYSPACE, Action::Control(keyspace::keys)),
    own("flushall", -1, FLUSH, Action::Control(keyspace::flush)),
    own("flushdb", -1, FLUSH, Action::Control(keyspace::flush)),
    own("bulkflush", 5, FLUSH, Action::Control(keyspace::flush_step)),
    own("pubsub", -2, ANYWHERE, Action::Control(channels::pubsub)),
    own("subscribe", -2, PUBSUB, Action::Control(subscriptions::subscribe)),
    own("psubscribe", -2, PUBSUB, Action::Control(subscriptions::subscribe)),
    keyed("ssubscribe", -2, PUBSUB, Keys::All { step: 1 }, subscriptions::subscribe),
    own("unsubscribe", -1, PUBSUB, Action::Control(subscriptions::unsubscribe)),
    own("punsubscribe", -1, PUBSUB, Action::Control(subscriptions::unsubscribe)),
    keyed("sunsubscribe", -1, PUBSUB, Keys::All { step: 1 }, subscriptions::unsubscribe),
    own("braid", 2, &["admin", "no_multi"], Action::Control(server::admin)),
    own("bulkfollow", -3, FLUSH, Action::Control(server::follow)),
    own("bulkcount", 1, KEYSPACE, Action::Control(gather::count_keys)),
];

const _: () = assert!(COMMANDS.len() + OWN.len() <= crate::stats::COMMAND_NUMBERS);

pub(super) fn lookup(name: &[u8]) -> Option<&'static Own> {
    OWN.iter().find(|own| own.info.name.as_bytes().eq_ignore_ascii_case(name))
}

/// A position here is a command's number in [`stats`](crate::stats).
pub(super) fn all() -> impl Iterator<Item = &'static CommandInfo> {
    COMMANDS.iter().map(|spec| &spec.info).chain(OWN.iter().map(|own| &own.info))
}

pub(super) fn find(name: &[u8]) -> Option<&'static CommandInfo> {
    commands::lookup(name).map(|spec| &spec.info).or_else(|| lookup(name).map(|own| &own.info))
}

fn command(
    session: &mut Session,
    args: Args,
    _: &mut Dispatch,
    out: &mut Vec<u8>,
) -> Result<(), Failure> {
    let protocol = session.protocol;
    if args.len() == 1 || (args.len() == 2 && args[1].eq_ignore_ascii_case(b"info")) {
        write::array(out, all().count());
        all().for_each(|info| info.write(out, protocol));
        return Ok(());
    }
    let subcommand = Subcommand::of(args);
    match (subcommand.name(), args.len()) {
        ("count", 2) => write::integer(out, all().count() as i64),
        ("list", 2) => {
            write::array(out, all().count());
            all().for_each(|info| write::bulk(out, info.name));
        }
        ("info", _) => {
            write::array(out, args.len() - 2);
            for name in args.skip(2).iter() {
                match find(name) {
                    Some(info) => info.write(out, protocol),
                    None => write::null(out, protocol),
                }
            }
        }
        // No help texts are kept. An error here would make valkey-cli print a warning.
        ("docs", _) => write::map(out, protocol, 0),
        ("getkeys", 3..) => return command_keys(args.skip(2), out),
        ("count" | "list" | "getkeys", _) => return Err(subcommand.wrong_arity()),
        _ => return Err(subcommand.unknown()),
    }
    Ok(())
}

fn command_keys(args: Args, out: &mut Vec<u8>) -> Result<(), Failure> {
    let info = find(&args[0]).ok_or("ERR Invalid command specified")?;
    if info.keys == Keys::None {
        return Err("ERR The command has no key arguments".into());
    }
    info.check_arity(args.len())
        .map_err(|_| "ERR Invalid number of arguments specified for command")?;
    let keys = info.keys(args).map_err(|_| "ERR Invalid arguments specified for command")?;
    write::array(out, keys.len());
    keys.for_each(|key| write::bulk(out, key));
    Ok(())
}
