//! The Rust functions that `prelude.lua` builds on, and the wording of scripts' errors.

use std::rc::Rc;

use mlua::{Error, FromLuaMulti, Function, IntoLuaMulti, Lua, LuaString, Result, Table, Value};

use super::budget::Exhausted;
use super::source::CHUNK_NAME;
use super::{Shared, bit, json, msgpack, pattern, structs};

const DIGEST_PIECE_BYTES: usize = 64 << 10;
/// How many frames to search for the script's own, from the one that failed.
const MAX_LIBRARY_FRAMES: usize = 16;

pub(super) fn native_functions(lua: &Lua, shared: &Rc<Shared>) -> Result<Table> {
    let native = Natives { lua, shared, table: lua.create_table()? };
    native.add("find", |lua, shared, args| pattern::find(lua, &shared.budget, args))?;
    native.add("encode", |lua, shared, (value, extra)| {
        refuse_extra("encode", &extra)?;
        json::encode(lua, &shared.budget, value)
    })?;
    native.add("decode", |lua, shared, (text, extra)| {
        refuse_extra("decode", &extra)?;
        json::decode(lua, &shared.budget, text)
    })?;
    native
        .add("pack_messages", |lua, shared, values| msgpack::pack(lua, &shared.budget, values))?;
    native.add("unpack_limit", |lua, shared, args| {
        msgpack::unpack_limit(lua, &shared.budget, args)
    })?;
    native.add("pack_struct", |lua, shared, args| structs::pack(lua, &shared.budget, args))?;
    native.add("unpack", |lua, shared, args| structs::unpack(lua, &shared.budget, args))?;
    native.add("size", |_, shared, format| structs::size(&shared.budget, format))?;
    bit::add_to(&native)?;
    native.add("sha1hex", |_, shared, text: LuaString| {
        let mut digest = sha1_smol::Sha1::new();
        for piece in text.as_bytes().chunks(DIGEST_PIECE_BYTES) {
            shared.budget.check()?;
            digest.update(piece);
        }
        Ok(digest.digest().to_string())
    })?;
    native.add("random", |_, shared, ()| Ok(shared.random.fraction()))?;
    native.add("c_int", |_, _, number: f64| Ok(super::random::c_int(number)))?;
    native.add("randomseed", |_, shared, seed: f64| {
        shared.random.seed(seed);
        Ok(())
    })?;
    native.add("describe", |lua, _, error| describe(lua, error))?;
    native.table.raw_set("null", Value::NULL)?;
    Ok(native.table)
}

fn refuse_extra(name: &str, extra: &Value) -> Result<()> {
    let text = || format!("bad argument #1 to '{name}' (expected 1 argument)");
    if extra.is_nil() { Ok(()) } else { Err(mlua::Error::runtime(text())) }
}

pub(super) struct Natives<'a> {
    lua: &'a Lua,
    shared: &'a Rc<Shared>,
    table: Table,
}

impl Natives<'_> {
    pub fn add<A: FromLuaMulti, R: IntoLuaMulti>(
        &self,
        name: &str,
        function: impl Fn(&Lua, &Shared, A) -> Result<R> + 'static,
    ) -> Result<()> {
        let shared = Rc::clone(self.shared);
        let function = self.lua.create_function(move |lua, args| {
            shared.hold_back_panic(|| function(lua, &shared, args)).ok_or(Exhausted::Abandoned)?
        })?;
        self.table.raw_set(name, function)
    }
}

/// An error as a script's `pcall` returns it: a command's or a library's becomes its text.
fn describe(lua: &Lua, error: Value) -> Result<Value> {
    match &error {
        Value::Error(error) => lua.pack(root_cause(error)),
        Value::Table(table) => match table.raw_get("err")? {
            text @ (Value::String(_) | Value::Integer(_) | Value::Number(_)) => Ok(text),
            _ => Ok(error),
        },
        _ => Ok(error),
    }
}

pub(super) fn root_cause(error: &Error) -> String {
    match error {
        Error::CallbackError { cause, .. } => root_cause(cause),
        Error::RuntimeError(text) | Error::MemoryError(text) => text.clone(),
        Error::SyntaxError { message, .. } => message.clone(),
        other => other.to_string(),
    }
}

/// The function that turns an uncaught error into the text of the reply, with the script's line.
pub(super) fn error_handler(lua: &Lua) -> Result<Function> {
    lua.create_function(|lua, error: Value| {
        let line = script_line(lua);
        let mut text = match error {
            Value::Table(table) => match table.raw_get("err")? {
                Value::String(text) => text.as_bytes().to_vec(),
                _ => b"ERR unknown error".to_vec(),
            },
            Value::String(text) => [b"ERR ", &*text.as_bytes()].concat(),
            Value::Error(error) => format!("ERR user_script:{line}: {}", root_cause(&error)).into(),
            other => format!("ERR {}", other.to_string()?).into(),
        };
        text.extend(format!(" script: on {CHUNK_NAME}:{line}.").bytes());
        lua.create_string(text)
    })
}

fn script_line(lua: &Lua) -> usize {
    let line_at = |level| {
        lua.inspect_stack(level, |frame| {
            frame.current_line().filter(|_| frame.source().source.as_deref() == Some(CHUNK_NAME))
        })
    };
    (0..MAX_LIBRARY_FRAMES).map_while(line_at).flatten().next().unwrap_or(0)
}
