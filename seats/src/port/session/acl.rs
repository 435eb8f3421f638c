//! `ACL`, which shows and changes the cluster's users.

use std::sync::Arc;

use braidstream_cluster::Users;
use braidstream_net::audit::Actor;
use braidstream_runtime::{Records, Subjects};

use super::access::DEFAULT_USER;
use super::edit::Change;
use super::login::{NO_USERS_YET, is_built_in};
use super::server::integer;
use super::{Failure, Session, Subcommand, own, quoted};
use crate::Database;
use crate::acl::{Denial, Grant, Selector, User, catalog, log};
use crate::port::dispatch::Sink;
use crate::port::limits::NAME_BYTES;
use crate::port::shared::Shared;
use crate::resp::{Args, Protocol, write};

const HELP: [&str; 11] = [
    "ACL SETUSER name [rule ...]",
    "ACL DELUSER name [name ...]",
    "ACL GETUSER name",
    "ACL LIST",
    "ACL USERS",
    "ACL WHOAMI",
    "ACL CAT [category]",
    "ACL DRYRUN name command [arg ...]",
    "ACL GENPASS [bits]",
    "ACL LOG [count | RESET]",
    "ACL HELP",
];
const DEFAULT_LOG_ENTRIES: i64 = 10;
const DEFAULT_PASSWORD_BITS: i64 = 256;
const MAX_PASSWORD_BITS: i64 = 4096;

pub(super) fn acl(session: &mut Session, args: Args, sink: &mut Sink) -> Result<(), Failure> {
    let subcommand = Subcommand::of(args);
    if matches!((subcommand.name(), args.len()), ("setuser" | "deluser", 3..)) {
        return change(session, &subcommand, sink);
    }
    if subcommand.name() == "log" {
        return show_log(session, &subcommand, sink);
    }
    let mut outcome = Ok(());
    sink.output.push_with(|out| outcome = show(session, &subcommand, &sink.dispatch.shared, out));
    outcome
}

/// A failed login's name may be a misplaced password, so this is only for admins.
fn show_log(session: &Session, subcommand: &Subcommand, sink: &mut Sink) -> Result<(), Failure> {
    let args = subcommand.args;
    session.require_admin("acl|log", sink.dispatch)?;
    if args.len() > 3 {
        return Err(subcommand.unknown());
    } else if args.get(2).is_some_and(|it| it.eq_ignore_ascii_case(b"reset")) {
        session.actor().acted("ACL LOG RESET");
        log::reset();
        sink.output.push_with(write::ok);
    } else {
        let count = args.get(2).map_or(Ok(DEFAULT_LOG_ENTRIES), integer)?.max(0) as usize;
        sink.output.push_with(|out| log::write_latest(count, session.protocol, out));
    }
    Ok(())
}

fn show(
    session: &Session,
    subcommand: &Subcommand,
    shared: &Shared,
    out: &mut Vec<u8>,
) -> Result<(), Failure> {
    let args = subcommand.args;
    let named =
        || Ok::<_, Failure>(grants(shared)?.into_iter().find(|it| *it.name.as_bytes() == args[2]));
    // A hash has no salt, so it gives a weak password away.
    let is_admin = session.is_admin(shared);
    let shown = |grant: &Grant| {
        let mut user = grant.user.clone();
        user.password_hashes.retain(|_| is_admin);
        user
    };
    match (subcommand.name(), args.len()) {
        ("whoami", 2) => write::bulk(out, session.user_name()),
        ("users", 2) => {
            write::request(out, &Vec::from_iter(grants(shared)?.iter().map(|it| &it.name)));
        }
        ("list", 2) => {
            let line =
                |it: Arc<Grant>| format!("user {} {}", it.name, shown(&it).rules().join(" "));
            write::request(out, &Vec::from_iter(grants(shared)?.into_iter().map(line)));
        }
        ("getuser", 3) => match named()? {
            Some(grant) => write_user(&shown(&grant), session.protocol, out),
            None => write::null(out, session.protocol),
        },
        ("dryrun", 4..) => {
            let missing = || Failure(format!("ERR User '{}' not found", quoted(&args[2])));
            dry_run(&*named()?.ok_or_else(missing)?, args.skip(3), session.database, out)?;
        }
        ("cat", 2) => write::request(out, &Vec::from_iter(catalog::CATEGORIES.split(' '))),
        ("cat", 3) => write::request(out, &commands_in(&args[2])?),
        ("genpass", 2 | 3) => {
            let bits = args.get(2).map_or(Ok(DEFAULT_PASSWORD_BITS), integer)?;
            write::bulk(out, random_password(bits)?);
        }
        ("help", 2) => {
            write::array(out, HELP.len());
            HELP.iter().for_each(|line| write::simple(out, line));
        }
        (
            "setuser" | "deluser" | "whoami" | "users" | "list" | "getuser" | "dryrun" | "cat"
            | "genpass" | "help",
            _,
        ) => return Err(subcommand.wrong_arity()),
        _ => return Err(subcommand.unknown()),
    }
    Ok(())
}

/// Every user by name, with the default one as this node's config has it.
fn grants(shared: &Shared) -> Result<Vec<Arc<Grant>>, Failure> {
    if !shared.accounts.are_known() {
        return Err(NO_USERS_YET.into());
    }
    let password = if shared.config.access.anonymous().is_some() { "nopass" } else { "resetpass" };
    let rules = ["on", password, "~*", "&*", "alldbs", "+@all"].map(String::from);
    let mut default = User::default().with_rules(&rules).map_err(Failure)?;
    default.watch_mode = shared.watch_mode().into();
    let mut grants = shared.accounts.grants();
    grants.push(Arc::new(Grant::new(DEFAULT_USER, default)));
    grants.sort_by(|a, b| a.name.cmp(&b.name));
    Ok(grants)
}

fn write_user(user: &User, protocol: Protocol, out: &mut Vec<u8>) {
    write::map(out, protocol, 7);
    write::bulk(out, "flags");
    write::set(out, protocol, user.flags().len());
    user.flags().iter().for_each(|flag| write::bulk(out, flag));
    write::bulk(out, "passwords");
    write::request(out, &user.password_hashes);
    write_selector(&user.root, out);
    write::bulk(out, "selectors");
    write::array(out, user.selectors.len());
    for selector in &user.selectors {
        write::map(out, protocol, 4);
        write_selector(selector, out);
    }
}

fn write_selector(selector: &Selector, out: &mut Vec<u8>) {
    for (field, rules) in [
        ("commands", selector.command_rules()),
        ("keys", selector.key_rules()),
        ("channels", selector.channel_rules()),
        ("databases", vec![selector.databases.rule()]),
    ] {
        write::bulk(out, field);
        write::bulk(out, rules.join(" "));
    }
}

fn dry_run(
    grant: &Grant,
    request: Args,
    database: Database,
    out: &mut Vec<u8>,
) -> Result<(), Failure> {
    let missing = || Failure(format!("ERR Command '{}' not found", quoted(&request[0])));
    let info = own::find(&request[0]).ok_or_else(missing)?;
    info.check_arity(request.len())?;
    let no_access = |name, what| {
        format!("User {} has no permissions to access the '{}' {what}", grant.name, quoted(name))
    };
    match grant.permissions().check(info, request, database) {
        Ok(()) => write::ok(out),
        Err(Denial::Key(_, key)) => write::bulk(out, no_access(key, "key")),
        Err(Denial::Channel(_, channel)) => write::bulk(out, no_access(channel, "channel")),
        Err(denial) => write::bulk(out, denial.describe(&grant.name)),
    }
    Ok(())
}

fn commands_in(category: &[u8]) -> Result<Vec<&'static str>, Failure> {
    let name = quoted(category).to_ascii_lowercase();
    if !catalog::is_category(&name) {
        return Err(Failure(format!("ERR Unknown category '{}'", quoted(category))));
    }
    Ok(catalog::entries().iter().filter(|it| it.is_in(&name)).map(|it| it.name).collect())
}

fn random_password(bits: i64) -> Result<String, Failure> {
    if !(1..=MAX_PASSWORD_BITS).contains(&bits) {
        return Err(Failure(format!("ERR ACL GENPASS takes from 1 to {MAX_PASSWORD_BITS} bits")));
    }
    Ok((0..bits)
        .step_by(4)
        .filter_map(|_| char::from_digit(rand::random_range(0..16), 16))
        .collect())
}

fn change(session: &mut Session, subcommand: &Subcommand, sink: &mut Sink) -> Result<(), Failure> {
    let (shared, words) = (sink.dispatch.shared.clone(), subcommand.args.skip(2));
    if !session.is_admin(&shared) {
        let name = if subcommand.name() == "setuser" { "acl|setuser" } else { "acl|deluser" };
        session.note_denial(name, Denial::Command(name), sink.dispatch);
        return Err("NOPERM changing users needs the admin password, or role=admin".into());
    }
    let request = match subcommand.name() {
        "setuser" => {
            let rules = words.skip(1).iter().map(|rule| String::from_utf8(rule.into()));
            let rules = rules.collect::<Result<_, _>>().or(Err("ERR a rule must be UTF-8"))?;
            Request::Set(checked_name(&words[0])?, rules)
        }
        _ => Request::Delete(words.iter().map(checked_name).collect::<Result<_, _>>()?),
    };
    if !shared.accounts.are_known() {
        return Err(NO_USERS_YET.into());
    }
    if shared.is_gateway() {
        return Err("ERR this is a gateway; change the users at a node".into());
    }
    session.edit(UserChange { request, records: Records::new() }, sink);
    Ok(())
}

fn checked_name(name: &[u8]) -> Result<String, Failure> {
    if is_built_in(name) {
        let problem = "is built in, and takes its password from the config file";
        return Err(Failure(format!("ERR The '{}' user {problem}", quoted(name))));
    }
    if !(1..=NAME_BYTES).contains(&name.len()) || !name.iter().all(u8::is_ascii_graphic) {
        let wanted = "printable ASCII characters, and no spaces";
        return Err(Failure(format!("ERR A user's name has from 1 to {NAME_BYTES} {wanted}")));
    }
    Ok(String::from_utf8_lossy(name).into())
}

enum Request {
    Set(String, Vec<String>),
    Delete(Vec<String>),
}

struct UserChange {
    request: Request,
    /// Of its latest attempt.
    records: Records,
}

impl Change for UserChange {
    fn words(&self) -> [&'static str; 2] {
        ["acl", if matches!(self.request, Request::Set(..)) { "setuser" } else { "deluser" }]
    }

    fn needs_admin(&self) -> bool {
        true
    }

    fn bytes(&self) -> usize {
        let (Request::Set(_, words) | Request::Delete(words)) = &self.request;
        words.iter().map(|it| size_of::<String>() + it.len()).sum()
    }

    fn subjects(&self) -> Subjects {
        match &self.request {
            Request::Set(name, _) => Subjects::of([name.as_str()]),
            Request::Delete(names) => Subjects::of(names.iter().map(String::as_str)),
        }
    }

    fn records(&mut self, users: &Users) -> Result<Records, String> {
        self.records = match &self.request {
            Request::Set(name, rules) => {
                let old = users.by_name.get(name).map_or(&[][..], |old| &old.rules);
                let user = User::default().with_rules(old)?.with_rules(rules)?;
                [(name.clone(), Some(user.rules()))].into()
            }
            Request::Delete(names) => {
                let existing = names.iter().filter(|&name| users.by_name.contains_key(name));
                existing.map(|name| (name.clone(), None)).collect()
            }
        };
        Ok(self.records.clone())
    }

    /// It logs the rules that a user has now, but only a mark for each password.
    fn confirm(&self, actor: &Actor, reply: &mut Vec<u8>) {
        for (name, rules) in &self.records {
            let shown = rules.iter().flatten().map(|it| if it.starts_with('#') { "#" } else { it });
            actor.acted(&match rules {
                Some(_) => format!("ACL SETUSER {name} {}", Vec::from_iter(shown).join(" ")),
                None => format!("ACL DELUSER {name}"),
            });
        }
        match self.request {
            Request::Set(..) => write::ok(reply),
            Request::Delete(_) => write::integer(reply, self.records.len() as i64),
        }
    }
}
