//! `FUNCTION`, which shows and changes the cluster's libraries.

use std::collections::BTreeSet;

use braidstream_cluster::Users;
use braidstream_net::audit::Actor;
use braidstream_runtime::{Records, Subjects};

use super::edit::Change;
use super::gather::{Purpose, decode};
use super::{Failure, Session, Subcommand, quoted};
use crate::bulk::BULK_REPLACE;
use crate::commands::glob::Matcher;
use crate::commands::{MAX_SCRIPT_BYTES, encode, lookup};
use crate::functions::{Library, is_record, record_name};
use crate::port::dispatch::Sink;
use crate::port::limits::NAME_BYTES;
use crate::resp::{Args, Protocol, write};

const NO_FUNCTIONS_YET: &str = "LOADING the node has not learnt the cluster's functions yet";
const NOT_FOUND: &str = "Library not found";
const MATCH_WORK: usize = 1 << 20;

enum Request {
    Load { library: Library, replaces: bool },
    Delete(String),
    Flush,
}

pub(super) struct LibraryChange {
    request: Request,
    /// For [`BULK_REPLACE`]: the revision that the connection has last listed, if any.
    condition: Option<Option<u64>>,
    /// A cluster client sends the change to every node, so a node takes one that was just made. A
    /// gateway's clients expect Valkey's errors for that.
    may_be_repeated: bool,
}

fn error(text: impl std::fmt::Display) -> Failure {
    Failure(format!("ERR {text}"))
}

pub(super) fn function(session: &mut Session, args: Args, sink: &mut Sink) -> Result<(), Failure> {
    let (subcommand, shared) = (Subcommand::of(args), sink.dispatch.shared.clone());
    let loaded = shared.functions.loaded();
    loaded.revision.ok_or(NO_FUNCTIONS_YET)?;
    let is = |at: usize, word: &str| args[at].eq_ignore_ascii_case(word.as_bytes());
    let request = match (subcommand.name(), args.len()) {
        ("list", _) => {
            session.confirmation.listed_revision = loaded.revision;
            let mut reply = Vec::new();
            list(&loaded.libraries, args.skip(2), session.protocol, &mut reply)?;
            sink.output.push(&reply);
            return Ok(());
        }
        ("kill", 2) => return Err("NOTBUSY No scripts in execution right now.".into()),
        ("load", 4..) if args.len() > 4 || !(is(2, "replace") || is(2, BULK_REPLACE)) => {
            return Err(error(format!("Unknown option given: {}", quoted(&args[args.len() - 2]))));
        }
        ("load", words @ 3..) => Request::Load {
            library: Library::new(&args[words - 1]).map_err(error)?,
            replaces: words == 4,
        },
        ("delete", 3) if args[2].len() > MAX_SCRIPT_BYTES => return Err(error(NOT_FOUND)),
        ("delete", 3) => Request::Delete(String::from_utf8_lossy(&args[2]).into()),
        ("flush", 3) if !is(2, "sync") && !is(2, "async") => {
            return Err("ERR FUNCTION FLUSH only supports SYNC|ASYNC option".into());
        }
        ("flush", 2 | 3) => Request::Flush,
        ("load" | "delete" | "flush" | "kill", _) => return Err(subcommand.wrong_arity()),
        _ => return Err(subcommand.unknown()),
    };
    let is_conditional = args.len() == 4 && is(2, BULK_REPLACE);
    let condition = is_conditional.then_some(session.confirmation.listed_revision);
    let change = LibraryChange { request, condition, may_be_repeated: !shared.is_gateway() };
    if let Request::Load { library, .. } = &change.request {
        // Only running it shows its functions, and a table thread can bound that.
        let words = Library::listing_command(is_conditional);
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
        session.edit(change, sink);
    }
    Ok(())
}

impl LibraryChange {
    /// Takes the reply of the library's trial run.
    pub fn go_on(mut self, listing: &[u8], session: &mut Session, sink: &mut Sink) {
        let Request::Load { library, .. } = &mut self.request else { return };
        match decode(listing)
            .and_then(|it| library.take_listing(&it, self.condition.is_some()).map_err(error))
        {
            Ok(()) => session.edit(self, sink),
            Err(Failure(text)) => sink.fail(text),
        }
    }
}

impl Change for LibraryChange {
    fn words(&self) -> [&'static str; 2] {
        match self.request {
            Request::Load { .. } => ["function", "load"],
            Request::Delete(_) => ["function", "delete"],
            Request::Flush => ["function", "flush"],
        }
    }

    fn needs_admin(&self) -> bool {
        false
    }

    fn bytes(&self) -> usize {
        match &self.request {
            Request::Load { library, .. } => library.record().iter().map(String::len).sum(),
            Request::Delete(name) => name.len(),
            Request::Flush => 0,
        }
    }

    fn subjects(&self) -> Subjects {
        Subjects::of([Users::LIBRARY_PREFIX])
    }

    fn records(&mut self, users: &Users) -> Result<Records, String> {
        if self.condition.is_some_and(|listed| listed != Some(users.revision)) {
            return Err("users or functions have changed since they were listed".into());
        }
        Ok(match &self.request {
            Request::Load { library, replaces } => {
                let mut names = BTreeSet::new();
                for other in Library::all_in(users) {
                    if other.name != library.name {
                        names.extend(other.functions.iter().map(|it| it.name.to_lowercase()));
                    } else if !(*replaces || self.may_be_repeated && other.code == library.code) {
                        return Err(format!("Library '{}' already exists", library.name));
                    }
                }
                let mut own = library.functions.iter().map(|it| &it.name);
                if let Some(name) = own.find(|it| !names.insert(it.to_lowercase())) {
                    return Err(format!("Function {name} already exists"));
                }
                [(record_name(&library.name), Some(library.record()))].into()
            }
            Request::Delete(name) => {
                let record = record_name(name);
                if !self.may_be_repeated && !users.by_name.contains_key(&record) {
                    return Err(NOT_FOUND.into());
                }
                [(record, None)].into()
            }
            Request::Flush => {
                let names = users.by_name.keys().filter(|name| is_record(name));
                names.map(|name| (name.clone(), None)).collect()
            }
        })
    }

    fn confirm(&self, actor: &Actor, reply: &mut Vec<u8>) {
        actor.changed(&match &self.request {
            Request::Load { library, .. } => format!("FUNCTION LOAD {}", library.name),
            Request::Delete(name) => format!("FUNCTION DELETE {name}"),
            Request::Flush => "FUNCTION FLUSH".into(),
        });
        match &self.request {
            Request::Load { library, .. } => write::bulk(reply, &library.name),
            _ => write::ok(reply),
        }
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
