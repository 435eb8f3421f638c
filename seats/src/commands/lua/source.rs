//! Compiles a script's text.

use std::ffi::{CStr, c_char, c_void};
use std::time::Duration;

use mlua::ffi::{self, lua_State};
use mlua::{Function, Lua, LuaOptions, RegistryKey, StdLib, Table};

use super::sandbox::root_cause;
use crate::commands::Refusal;
use crate::cpu_timer::CpuTimer;

const C_CHUNK_NAME: &CStr = c"@user_script";
pub(super) const CHUNK_NAME: &str = "@user_script";
/// The compiler is given this much text at a time. Some expressions take it quadratic time.
const PIECE_BYTES: usize = 128;
/// How long [`check`] looks for an error. An ordinary script of the longest size takes less.
const MAX_CHECK_TIME: Duration = Duration::from_millis(5);

pub(super) struct Compiled {
    pub function: RegistryKey,
    /// False after `#!lua flags=no-writes`.
    pub may_write: bool,
}

/// Looks for a compile error, on a thread that has no interpreter and cannot wait long. An error
/// that it has no time to find is reported when the script runs.
pub(crate) fn check(body: &[u8]) -> Result<(), Refusal> {
    let lua = Lua::new_with(StdLib::NONE, LuaOptions::new()).map_err(compile_error)?;
    let timer = CpuTimer::start();
    let has_time = || timer.elapsed() < MAX_CHECK_TIME;
    let outcome = compile(&lua, &lua.globals(), body, &has_time).map(drop);
    if has_time() { outcome } else { Ok(()) }
}

/// Once `has_time` has said no, the text ends there for the compiler: do not use the result.
pub(super) fn compile(
    lua: &Lua,
    environment: &Table,
    body: &[u8],
    has_time: &dyn Fn() -> bool,
) -> Result<Compiled, Refusal> {
    let (may_write, code) = match body.strip_prefix(b"#!") {
        None => (true, body),
        Some(rest) => {
            let (shebang, code) = rest.split_at(memchr::memchr(b'\n', rest).unwrap_or(rest.len()));
            (shebang_allows_writes(&String::from_utf8_lossy(shebang))?, code)
        }
    };
    let text = [b" ", code].concat();
    let function = load(lua, Reader { pieces: text.chunks(PIECE_BYTES), has_time });
    let function = function.and_then(|function| {
        function.set_environment(environment.clone())?;
        lua.create_registry_value(function)
    });
    Ok(Compiled { function: function.map_err(compile_error)?, may_write })
}

struct Reader<'a> {
    pieces: std::slice::Chunks<'a, u8>,
    has_time: &'a dyn Fn() -> bool,
}

/// The text starts with a space, so Lua cannot take it for bytecode.
fn load(lua: &Lua, mut reader: Reader) -> mlua::Result<Function> {
    unsafe extern "C-unwind" fn read(
        _: *mut lua_State,
        reader: *mut c_void,
        length: *mut usize,
    ) -> *const c_char {
        // SAFETY: Lua passes the reader that it was given below, and a place for the length.
        let (reader, length) = unsafe { (&mut *reader.cast::<Reader>(), &mut *length) };
        let piece = reader.pieces.next().filter(|_| (reader.has_time)()).unwrap_or_default();
        *length = piece.len();
        piece.as_ptr().cast()
    }
    // SAFETY: the reader outlives the call, which catches errors and leaves one value.
    let loaded = unsafe {
        lua.exec_raw((), |state| {
            ffi::lua_load(state, read, (&raw mut reader).cast(), C_CHUNK_NAME.as_ptr());
        })?
    };
    match loaded {
        mlua::Value::Function(function) => Ok(function),
        error => Err(mlua::Error::runtime(error.to_string()?)),
    }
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
