//! Compiles a script's text.

use mlua::chunk::ChunkMode;
use mlua::{Lua, LuaOptions, RegistryKey, StdLib, Table};

use super::sandbox::root_cause;
use crate::commands::Refusal;

pub(super) const CHUNK_NAME: &str = "@user_script";

/// Locals are faster than globals, and end with the call. On the first line, to keep line numbers.
const PARAMETERS: &[u8] = b"local KEYS, ARGV = ...; ";

pub(super) struct Compiled {
    pub function: RegistryKey,
    /// False after `#!lua flags=no-writes`.
    pub may_write: bool,
}

/// Whether the script compiles, for threads that have no interpreter.
pub(crate) fn check(body: &[u8]) -> Result<(), Refusal> {
    let lua = Lua::new_with(StdLib::NONE, LuaOptions::new()).map_err(compile_error)?;
    compile(&lua, lua.globals(), body).map(drop)
}

pub(super) fn compile(lua: &Lua, environment: Table, body: &[u8]) -> Result<Compiled, Refusal> {
    let (may_write, code) = match body.strip_prefix(b"#!") {
        None => (true, body),
        Some(rest) => {
            let (shebang, code) = rest.split_at(memchr::memchr(b'\n', rest).unwrap_or(rest.len()));
            (shebang_allows_writes(&String::from_utf8_lossy(shebang))?, code)
        }
    };
    let chunk = lua.load([PARAMETERS, code].concat()).set_name(CHUNK_NAME);
    let function = chunk.set_mode(ChunkMode::Text).set_environment(environment).into_function();
    let function = function.and_then(|f| lua.create_registry_value(f)).map_err(compile_error)?;
    Ok(Compiled { function, may_write })
}

fn shebang_allows_writes(shebang: &str) -> Result<bool, Refusal> {
    let mut words = shebang.split_ascii_whitespace();
    let engine = words.next().unwrap_or_default();
    if engine != "lua" {
        return Err(Refusal::Compile(format!("Could not find scripting engine '{engine}'")));
    }
    let mut may_write = true;
    for word in words {
        let unknown = || Refusal::Compile(format!("Unknown lua shebang option: {word}"));
        for flag in word.strip_prefix("flags=").ok_or_else(unknown)?.split_terminator(',') {
            match flag {
                "no-writes" => may_write = false,
                "allow-oom" | "allow-stale" | "allow-cross-slot-keys" => {}
                _ => {
                    let text = format!("Unexpected flag in script shebang: {flag}");
                    return Err(Refusal::Compile(text));
                }
            }
        }
    }
    Ok(may_write)
}

fn compile_error(error: mlua::Error) -> Refusal {
    Refusal::Compile(format!("Error compiling script (new function): {}", root_cause(&error)))
}
