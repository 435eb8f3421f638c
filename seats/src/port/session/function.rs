//! `FUNCTION`, which shows and changes the cluster's libraries.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use braidstream_cluster::{Map, UserChanges, Users};
use braidstream_net::audit::Actor;
use braidstream_runtime::UserEdit;
use braidstream_runtime::admin::Admin;

use super::gather::{Purpose, decode};
use super::{Failure, Session, Subcommand, quoted};
use crate::bulk;
use crate::commands::glob::Matcher;
use crate::commands::{encode, lookup};
use crate::functions::{Library, is_record, record_name};
use crate::port::dispatch::Sink;
use crate::port::limits::NAME_BYTES;
use crate::port::shared::Shared;
use crate::resp::{Args, ArgsBuf, Protocol, Value, write};

pub(super) const NO_FUNCTIONS_YET: &str =
    "LOADING the node has not learnt the cluster's functions yet";
const MATCH_WORK: usize = 1 << 20;
/// How long a gateway waits to hear of a change that a node has confirmed.
const NEWS_TIMEOUT: Duration = Duration::from_secs(2);
const NEWS_INTERVAL: Duration = Duration::from_millis(5);

pub(super) enum Change {
    Load { library: Library, replaces: bool },
    Delete(String),
    Flush,
}

fn error(text: impl std::fmt::Display) -> Failure {
    Failure(format!("ERR {text}"))
}

pub(super) fn function(session: &mut Session, args: Args, sink: &mut Sink) -> Result<(), Failure> {
    let (subcommand, shared) = (Subcommand::of(args), sink.dispatch.shared.clone());
    let loaded = shared.functions.loaded();
    loaded.revision.ok_or(NO_FUNCTIONS_YET)?;
    let is = |at: usize, word: &str| args[at].eq_ignore_ascii_case(word.as_bytes());
    let change = match (subcommand.name(), args.len()) {
        ("list", _) => {
            let mut reply = Vec::new();
            list(&loaded.libraries, args.skip(2), session.protocol, &mut reply)?;
            sink.output.push(&reply);
            return Ok(());
        }
        ("kill", 2) => return Err("NOTBUSY No scripts in execution right now.".into()),
        ("load", 4..) if args.len() > 4 || !is(2, "replace") => {
            return Err(error(format!("Unknown option given: {}", quoted(&args[args.len() - 2]))));
        }
        ("load", words @ 3..) => Change::Load {
            library: Library::new(&args[words - 1]).map_err(error)?,
            replaces: words == 4,
        },
        ("delete", 3) => Change::Delete(String::from_utf8_lossy(&args[2]).into()),
        ("flush", 3) if !is(2, "sync") && !is(2, "async") => {
            return Err("ERR FUNCTION FLUSH only supports SYNC|ASYNC option".into());
        }
        ("flush", 2 | 3) => Change::Flush,
        ("load" | "delete" | "flush" | "kill", _) => return Err(subcommand.wrong_arity()),
        _ => return Err(subcommand.unknown()),
    };
    if let Some(nodes) = shared.config.nodes.clone() {
        change.check_as_one_server(&loaded.libraries)?;
        let (request, respond) = (ArgsBuf::from_iter(args.iter()), sink.defer());
        session.await_reply(sink);
        std::thread::spawn(move || respond(pass_on(&nodes, request.args(), &change, &shared)));
    } else if shared.view().topology.cluster_version < 3 {
        return Err("ERR functions need every node to run 0.8.0 or later".into());
    } else if let Change::Load { library, .. } = &change {
        // Only running it shows its functions, and a table thread can bound that.
        let words = ArgsBuf::from_iter(["EVAL_RO", "", "0"]);
        let spec = lookup(b"eval_ro").expect("it is in the table");
        let route = encode::command(
            spec,
            words.args(),
            Some(&library.script()),
            &mut sink.dispatch.program,
        )?;
        session.submit(route, sink);
        session.await_parts(Purpose::Library(change), 1, sink);
    } else {
        change.commit(session, sink);
    }
    Ok(())
}

impl Change {
    /// Takes the reply of the library's trial run.
    pub fn go_on(mut self, listing: &[u8], session: &mut Session, sink: &mut Sink) {
        let Self::Load { library, .. } = &mut self else { return };
        match decode(listing).and_then(|it| library.take_listing(&it).map_err(error)) {
            Ok(()) => self.commit(session, sink),
            Err(Failure(text)) => sink.fail(text),
        }
    }

    fn commit(self, session: &mut Session, sink: &mut Sink) {
        let (shared, respond) = (sink.dispatch.shared.clone(), Box::new(sink.defer()));
        session.await_reply(sink);
        let (gateway, actor) = (shared.gateway.clone(), session.actor());
        gateway.edit_users(Box::new(Edit { change: self, actor, shared, respond }));
    }

    /// A cluster client sends the change to every node, so a node takes one that was just made. A
    /// gateway's clients expect Valkey's errors for that.
    fn check_as_one_server(&self, libraries: &[Library]) -> Result<(), Failure> {
        let exists = |name: &str| libraries.iter().any(|it| it.name == name);
        match self {
            Self::Load { library, replaces: false } if exists(&library.name) => {
                Err(error(exists_already(library)))
            }
            Self::Delete(name) if !exists(name) => Err("ERR Library not found".into()),
            _ => Ok(()),
        }
    }

    fn shows_in(&self, libraries: &[Library]) -> bool {
        match self {
            Self::Load { library, .. } => libraries.iter().any(|it| it.code == library.code),
            Self::Delete(name) => libraries.iter().all(|it| it.name != *name),
            Self::Flush => libraries.is_empty(),
        }
    }
}

fn exists_already(library: &Library) -> String {
    format!("Library '{}' already exists", library.name)
}

/// Has a node make a gateway's change, and gives the reply once the gateway's next call would see it.
fn pass_on(nodes: &Admin, request: Args, change: &Change, shared: &Shared) -> Vec<u8> {
    let mut reply = Vec::new();
    match bulk::call_any_node(nodes, &Vec::from_iter(request.iter())) {
        Err(cause) => {
            write::error(&mut reply, format!("AMBIGUOUS no node has answered: {cause:#}"))
        }
        Ok(Value::Error(text)) => write::error(&mut reply, text),
        Ok(answer) => {
            let deadline = Instant::now() + NEWS_TIMEOUT;
            while !change.shows_in(&shared.functions.loaded().libraries) {
                if Instant::now() > deadline {
                    write::error(
                        &mut reply,
                        "AMBIGUOUS the change was made, but this gateway does not see it",
                    );
                    return reply;
                }
                std::thread::sleep(NEWS_INTERVAL);
            }
            match answer {
                Value::Bulk(name) => write::bulk(&mut reply, name),
                _ => write::ok(&mut reply),
            }
        }
    }
    reply
}

struct Edit {
    change: Change,
    actor: Actor,
    shared: Arc<Shared>,
    respond: Box<dyn FnOnce(Vec<u8>) + Send>,
}

impl UserEdit for Edit {
    fn changes(&mut self, users: &Users) -> Result<UserChanges, String> {
        let rules = match &self.change {
            Change::Load { library, replaces } => {
                let mut names = BTreeSet::new();
                for other in Library::all_in(users) {
                    if other.name != library.name {
                        names.extend(other.functions.iter().map(|it| it.name.to_lowercase()));
                    } else if !replaces && other.code != library.code {
                        return Err(exists_already(library));
                    }
                }
                let mut own = library.functions.iter().map(|it| &it.name);
                if let Some(name) = own.find(|it| !names.insert(it.to_lowercase())) {
                    return Err(format!("Function {name} already exists"));
                }
                BTreeMap::from([(record_name(&library.name), Some(library.record()))])
            }
            Change::Delete(name) => BTreeMap::from([(record_name(name), None)]),
            Change::Flush => {
                let names = users.by_name.keys().filter(|name| is_record(name));
                names.map(|name| (name.clone(), None)).collect()
            }
        };
        Ok(UserChanges { revision: users.revision, rules })
    }

    fn finish(self: Box<Self>, outcome: Result<Map, String>) {
        let mut reply = Vec::new();
        match outcome.map(|map| self.shared.functions.follow(map.users())) {
            Ok(()) => {
                self.actor.changed(&match &self.change {
                    Change::Load { library, .. } => format!("FUNCTION LOAD {}", library.name),
                    Change::Delete(name) => format!("FUNCTION DELETE {name}"),
                    Change::Flush => "FUNCTION FLUSH".into(),
                });
                match &self.change {
                    Change::Load { library, .. } => write::bulk(&mut reply, &library.name),
                    _ => write::ok(&mut reply),
                }
            }
            Err(problem) => write::error(&mut reply, format!("ERR {problem}")),
        }
        (self.respond)(reply);
    }
}

fn list(
    all: &[Library],
    options: Args,
    protocol: Protocol,
    out: &mut Vec<u8>,
) -> Result<(), Failure> {
    let (mut words, mut with_code, mut pattern) = (options.iter(), false, &b"*"[..]);
    while let Some(word) = words.next() {
        if word.eq_ignore_ascii_case(b"withcode") {
            with_code = true;
        } else if word.eq_ignore_ascii_case(b"libraryname") {
            let given = words.next().filter(|it| it.len() <= NAME_BYTES);
            pattern = given.ok_or("ERR library name argument was not given")?;
        } else {
            return Err(error(format!("Unknown argument {}", quoted(word))));
        }
    }
    let mut matcher = Matcher::new(MATCH_WORK);
    let wanted =
        Vec::from_iter(all.iter().filter(|it| matcher.is_match(pattern, it.name.as_bytes())));
    if matcher.is_spent {
        return Err("ERR the pattern takes too long to match".into());
    }
    let put = |out: &mut Vec<u8>, words: &[&str]| words.iter().for_each(|it| write::bulk(out, it));
    write::array(out, wanted.len());
    for library in wanted {
        write::map(out, protocol, 3 + usize::from(with_code));
        put(out, &["library_name", &library.name, "engine", "LUA", "functions"]);
        write::array(out, library.functions.len());
        for function in &library.functions {
            write::map(out, protocol, 3);
            put(out, &["name", &function.name, "description"]);
            write::bulk_or_null(out, protocol, function.description.as_deref().map(str::as_bytes));
            put(out, &["flags"]);
            write::set(out, protocol, function.flags.len());
            function.flags.iter().for_each(|flag| write::simple(out, flag));
        }
        if with_code {
            put(out, &["library_code", &library.code]);
        }
    }
    Ok(())
}
