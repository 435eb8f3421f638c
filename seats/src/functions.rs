//! Libraries of Lua functions. See `journal/functions.md`.
//!
//! The map keeps each as a record beside the users', so they reach every node, gateway and standby in
//! the same way. A record's words are the library's text, and then one for each function.

use std::collections::BTreeMap;
use std::sync::Arc;

use braidstream_cluster::{CommandError, MAX_USERS_BYTES, Users};
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};

use crate::commands::{MAX_SCRIPT_BYTES, Script};
use crate::resp::{ArgsBuf, Reply};

const FLAGS: [&str; 5] =
    ["no-writes", "allow-oom", "allow-stale", "no-cluster", "allow-cross-slot-keys"];

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Function {
    pub name: String,
    pub description: Option<String>,
    pub flags: Vec<String>,
}

#[derive(Clone, PartialEq)]
pub(crate) struct Library {
    pub name: String,
    pub code: String,
    pub functions: Vec<Function>,
}

pub(crate) fn is_record(name: &str) -> bool {
    name.starts_with(Users::LIBRARY_PREFIX)
}

pub(crate) fn record_name(library: &str) -> String {
    [Users::LIBRARY_PREFIX, library].concat()
}

fn checked_name(name: &str, kind: &str) -> Result<String, String> {
    if name.is_empty() || !name.bytes().all(|it| it.is_ascii_alphanumeric() || it == b'_') {
        return Err(format!(
            "{kind} names can only contain letters, numbers, or underscores(_) and must be at \
             least one character long"
        ));
    }
    Ok(name.into())
}

impl Library {
    /// Reads the first line. It has no functions until it has [been run](Self::take_listing).
    pub fn new(code: &[u8]) -> Result<Self, String> {
        if code.len() > MAX_SCRIPT_BYTES {
            return Err(format!("library is too long, the limit is {MAX_SCRIPT_BYTES} bytes"));
        }
        let code = str::from_utf8(code).or(Err("a library must be UTF-8"))?;
        let line = code.strip_prefix("#!").ok_or("Missing library metadata")?;
        let mut words =
            line.split_once('\n').ok_or("Invalid library metadata")?.0.split_whitespace();
        let (engine, mut name) = (words.next().unwrap_or_default(), None);
        for word in words {
            let given = word.strip_prefix("name=").filter(|_| name.is_none());
            name = Some(given.ok_or_else(|| format!("Invalid metadata value given: {word:.128}"))?);
        }
        let name = name.ok_or("Library name was not given")?;
        let unquoted = |quote| name.strip_prefix(quote)?.strip_suffix(quote);
        let name = checked_name(unquoted('"').or(unquoted('\'')).unwrap_or(name), "Library")?;
        if !engine.eq_ignore_ascii_case("lua") {
            return Err(format!("Engine '{engine:.128}' not found"));
        }
        Ok(Self { name, code: code.into(), functions: Vec::new() })
    }

    /// The command that has [`Self::script`] list its functions. A copy may be of a library that only
    /// an earlier release took.
    pub fn listing_command(is_copy: bool) -> ArgsBuf {
        ["EVAL_RO", "", "0"].into_iter().chain(is_copy.then_some("")).collect()
    }

    /// Given no argument, it replies with a listing. The library's lines keep their numbers.
    pub fn script(&self) -> Script {
        let lines = self.code.split_once('\n').map_or("", |it| it.1);
        let start = "local redis = {} local server = redis local function library(...)";
        let end = include_str!("commands/lua/library.lua");
        Script::unchecked(format!("{start}\n{lines}\nend\n{end}").as_bytes())
    }

    pub fn take_listing(&mut self, listing: &Reply, is_copy: bool) -> Result<(), String> {
        let text = |it: &Reply| it.as_str().map(String::from);
        let mut bytes = 0;
        for function in listing.as_array().unwrap_or_default() {
            let Some([name, description, flags]) = function.as_array() else { continue };
            bytes += [name, description]
                .map(|it| it.as_bytes().map_or(0, <[u8]>::len))
                .iter()
                .sum::<usize>();
            if bytes > MAX_USERS_BYTES {
                return Err(CommandError::UsersTooLarge.to_string());
            }
            let known = |flag| text(flag).filter(|it| FLAGS.contains(&&**it));
            let flags = flags.as_array().and_then(|all| {
                all.iter().map(known).filter(|it| it.is_some() || !is_copy).collect()
            });
            self.functions.push(Function {
                name: checked_name(name.as_str().unwrap_or_default(), "Function")?,
                description: text(description),
                flags: flags.ok_or("unknown flag given")?,
            });
        }
        if self.functions.is_empty() { Err("No functions registered".into()) } else { Ok(()) }
    }

    pub fn record(&self) -> Vec<String> {
        let json = |it| serde_json::to_string(it).expect("it has only strings");
        [self.code.clone()].into_iter().chain(self.functions.iter().map(json)).collect()
    }

    pub fn all_in(users: &Users) -> impl Iterator<Item = Self> {
        users.by_name.iter().filter_map(|(name, record)| {
            let (name, (code, rest)) =
                (name.strip_prefix(Users::LIBRARY_PREFIX)?, record.rules.split_first()?);
            let functions = rest.iter().filter_map(|it| serde_json::from_str(it).ok()).collect();
            Some(Self { name: name.into(), code: code.clone(), functions })
        })
    }
}

/// This process's copy of the libraries, which follows the map.
#[derive(Default)]
pub(crate) struct Functions(RwLock<Arc<Loaded>>);

#[derive(Default)]
pub(crate) struct Loaded {
    /// `None` until there is a map.
    pub revision: Option<u64>,
    pub libraries: Vec<Library>,
    /// By the function's name in lower case.
    scripts: BTreeMap<Vec<u8>, Arc<Script>>,
}

impl Functions {
    pub fn follow(&self, users: &Users) {
        *self.0.write() = Arc::new(Loaded::of(users));
    }

    pub fn loaded(&self) -> Arc<Loaded> {
        self.0.read().clone()
    }
}

impl Loaded {
    pub fn of(users: &Users) -> Self {
        let (libraries, mut scripts) = (Vec::from_iter(Library::all_in(users)), BTreeMap::new());
        for library in &libraries {
            let script = library.script();
            for Function { name, flags, .. } in &library.functions {
                let writes = !flags.iter().any(|flag| flag == "no-writes");
                scripts.insert(name.to_lowercase().into(), Arc::new(script.calling(name, writes)));
            }
        }
        Self { revision: Some(users.revision), libraries, scripts }
    }

    pub fn script_of(&self, function: &[u8]) -> Option<Arc<Script>> {
        self.scripts.get(&function.to_ascii_lowercase()).cloned()
    }
}
