//! Reads and loads whole libraries of functions, for the tools that copy a cluster.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail};
use braidstream_cluster::{UserChanges, Users};
use braidstream_runtime::admin::Admin;

use super::{Pipeline, Run, connect_to_any, retry};
use crate::commands::{Executor, encode, lookup};
use crate::functions::{Library, record_name};
use crate::resp::{OwnedReply, Protocol, Value, parse_reply};
use crate::table::{Scratch, Table};

pub const LIST_LIBRARIES: [&[u8]; 3] = [b"FUNCTION", b"LIST", b"WITHCODE"];
/// `FUNCTION LOAD` takes it in place of `REPLACE`. The load then applies only if no user or library has
/// changed since the connection's last `FUNCTION LIST`.
pub(crate) const BULK_REPLACE: &str = "bulkreplace";

/// No other node, and no later try, would answer otherwise.
#[derive(Debug, thiserror::Error)]
#[error("the user needs +function|list: {0}")]
pub struct MayNotList(String);

/// Each library's text by its name, from a reply to [`LIST_LIBRARIES`]. A server too old for functions
/// has none.
pub fn named_libraries_in(reply: &OwnedReply) -> Result<BTreeMap<String, Vec<u8>>> {
    match reply {
        Value::Error(text) if text.starts_with(b"ERR unknown command") => return Ok(<_>::default()),
        Value::Error(text) if text.starts_with(b"NOPERM") => {
            bail!(MayNotList(String::from_utf8_lossy(text).into()))
        }
        Value::Error(text) => bail!("cannot list the functions: {}", text.escape_ascii()),
        _ => {}
    }
    let named = |library: &OwnedReply| {
        let [_, name, .., code] = library.as_array()? else { return None };
        Some((name.as_str()?.into(), code.as_bytes()?.into()))
    };
    let all = reply.as_array().and_then(|all| all.iter().map(named).collect());
    all.context("the list of functions is malformed")
}

/// The texts alone, of this store's own libraries.
pub fn libraries_in(reply: &OwnedReply) -> Result<Vec<String>> {
    named_libraries_in(reply)?.into_values().map(|code| Ok(String::from_utf8(code)?)).collect()
}

pub fn library_name(code: &str) -> Result<String> {
    Ok(Library::new(code.as_bytes()).map_err(anyhow::Error::msg)?.name)
}

/// The names of its functions. It fails if a load with [`BULK_REPLACE`] would.
pub fn try_library(code: &[u8]) -> Result<Vec<String>> {
    Ok(run_library(code)?.functions.into_iter().map(|function| function.name).collect())
}

/// Runs it in this process as a node would.
fn run_library(code: &[u8]) -> Result<Library> {
    let (mut library, mut program) = (Library::new(code).map_err(anyhow::Error::msg)?, Vec::new());
    let (spec, words) =
        (lookup(b"eval_ro").expect("it is a command"), Library::listing_command(true));
    encode::command(spec, words.args(), Some(&library.script()), &mut program)
        .expect("it has no keys");
    let (table, mut scratch, mut reply) = (Table::default(), Scratch::default(), Vec::new());
    let mut executor = Executor::default();
    // Its source has run it to its end, and a busy machine must not decide.
    executor.lift_time_limit();
    executor.execute(&program, &mut table.begin(0, &mut scratch), Protocol::Resp2, &mut reply);
    match parse_reply(&reply)?.context("its reply is cut short")?.0 {
        Value::Error(text) => bail!("{}", String::from_utf8_lossy(text)),
        listing => library.take_listing(&listing, true).map_err(anyhow::Error::msg)?,
    }
    Ok(library)
}

/// Fails if together they are more than a cluster holds.
pub fn ensure_libraries_fit(libraries: &[String]) -> Result<()> {
    let record = |code: &String| {
        let library = run_library(code.as_bytes())?;
        Ok((record_name(&library.name), Some(library.record())))
    };
    let changes =
        UserChanges { revision: 0, rules: libraries.iter().map(record).collect::<Result<_>>()? };
    Ok(Users::default().edited(&changes, 1).map(drop)?)
}

pub fn libraries(admin: &Admin) -> Result<Vec<String>> {
    libraries_in(&connect_to_any(admin)?.call(&LIST_LIBRARIES)?)
}

impl Run<'_> {
    /// Replaces any with the same names. Each load rests on a listing from before the run last found
    /// its marker, so one that comes late undoes nothing that a later run or a client has done.
    pub fn load_libraries(&self, libraries: &[String]) -> Result<()> {
        let mut pipeline = Pipeline::new(self.admin);
        for code in libraries {
            let mut load = || {
                let mut node = connect_to_any(self.admin)?;
                // No library has an empty name, so the listing is short.
                node.call(&["FUNCTION", "LIST", "LIBRARYNAME", ""])?;
                if let Err(over) = self.ensure_marker(&mut pipeline) {
                    return Ok(Err(over));
                }
                match node.call(&["FUNCTION", "LOAD", BULK_REPLACE, code])? {
                    Value::Error(text) => bail!("{}", String::from_utf8_lossy(&text)),
                    _ => Ok(Ok(())),
                }
            };
            let line = code.lines().next().unwrap_or_default();
            retry(&mut load).with_context(|| format!("cannot load the library \"{line}\""))??;
        }
        Ok(())
    }
}
