//! Reads and loads whole libraries of functions, for the tools that copy a cluster.

use anyhow::{Context, Result, bail};
use braidstream_runtime::admin::Admin;

use super::{call_any_node, retry};
use crate::resp::{OwnedReply, Value};

pub const LIST_LIBRARIES: [&[u8]; 3] = [b"FUNCTION", b"LIST", b"WITHCODE"];

/// Each library's text, from a reply to [`LIST_LIBRARIES`]. A server too old for functions has none.
pub fn libraries_in(reply: &OwnedReply) -> Result<Vec<String>> {
    match reply {
        Value::Error(text) if text.starts_with(b"ERR unknown command") => return Ok(Vec::new()),
        Value::Error(text) => bail!("cannot list the functions: {}", text.escape_ascii()),
        _ => {}
    }
    let code = |library: &OwnedReply| Some(library.as_array()?.last()?.as_str()?.into());
    let all = reply.as_array().and_then(|all| all.iter().map(code).collect());
    all.context("a library of functions is not UTF-8")
}

pub fn libraries(admin: &Admin) -> Result<Vec<String>> {
    libraries_in(&call_any_node(admin, &LIST_LIBRARIES)?)
}

/// Replaces any with the same names.
pub fn load_libraries(admin: &Admin, libraries: &[String]) -> Result<()> {
    libraries.iter().try_for_each(|code| {
        retry(|| {
            match call_any_node(admin, &[b"FUNCTION", b"LOAD", b"REPLACE", code.as_bytes()])? {
                Value::Error(text) => {
                    let line = code.lines().next().unwrap_or_default();
                    bail!("cannot load the library \"{line}\": {}", String::from_utf8_lossy(&text))
                }
                _ => Ok(()),
            }
        })
    })
}
