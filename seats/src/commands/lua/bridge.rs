//! Calls into a script, and from it back to the commands, through Lua's C API.
//!
//! This is the hot path of every script. A Lua error is a
//! `longjmp`, so no function that Lua calls here may hold a value with a destructor.

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::mem::ManuallyDrop;
use std::ptr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use crate::resp::{Args, ArgsBuf, MAX_REPLY_DEPTH, Reply, parse_integer, parse_reply, write};
use mlua::ffi::{self, lua_State};
use mlua::{Function, Lua, RegistryKey, Result, Table, Value};

use super::{Exhausted, Host, Invocation, MAX_HEAP_BYTES, Shared};
use crate::commands::float;

/// Buffers that a command has grown beyond this are not kept for the next script.
const MAX_KEPT_BYTES: usize = 64 << 10;

/// Lua makes this string after it has left protected mode, where a failed allocation ends the
/// process. Strings are interned, so while the bridge holds it, making it allocates nothing.
const HANDLER_FAILURE: &str = "error in error handling";

/// An array, or a table with one key and its value.
const SLOTS_PER_REPLY_LEVEL: c_int = 3;
/// The least that a value takes in a reply.
const MIN_VALUE_BYTES: usize = "_\r\n".len();

/// The address of the [`Run`] in progress, or null.
#[derive(Default)]
pub(super) struct CurrentRun(Cell<*mut c_void>);

/// The command that a script is calling, and its reply.
#[derive(Default)]
pub(super) struct Buffers {
    args: ArgsBuf,
    reply: Vec<u8>,
    are_large: bool,
}

impl Buffers {
    pub fn trim(&mut self) {
        if self.are_large {
            *self = Self::default();
        }
    }
}

pub(super) struct Run<'a> {
    pub script: &'a RegistryKey,
    /// The table behind the script's read-only globals.
    pub globals: &'a RegistryKey,
    pub invocation: &'a Invocation<'a>,
    pub may_write: bool,
    pub host: &'a mut dyn Host,
    pub buffers: &'a mut Buffers,
}

pub(super) struct Bridge {
    enter: RegistryKey,
    error_handler: RegistryKey,
    _handler_failure: RegistryKey,
}

impl Bridge {
    /// Adds `call` and `pcall` to `native`.
    ///
    /// # Safety
    ///
    /// `shared` must stay where it is while `lua` runs code.
    pub unsafe fn new(
        lua: &Lua,
        shared: &Shared,
        native: &Table,
        handler: Function,
    ) -> Result<Self> {
        let closure = |function: ffi::lua_CFunction| -> Result<Function> {
            // SAFETY: `exec_raw` catches errors, and leaves room for three values.
            unsafe { lua.exec_raw((), |state| ffi::lua_pushcfunction(state, function)) }
        };
        native.raw_set("call", closure(command::<true>)?)?;
        native.raw_set("pcall", closure(command::<false>)?)?;
        let flag = Arc::as_ptr(&shared.budget.is_check_due);
        // SAFETY: `patches.h` makes room for both addresses, and `shared` keeps the flag.
        lua.exec_raw_lua(|raw| unsafe {
            shared_slot(raw.state()).write(shared);
            due_flag(raw.state()).write(flag);
        });
        Ok(Self {
            enter: lua.create_registry_value(closure(enter)?)?,
            error_handler: lua.create_registry_value(handler)?,
            _handler_failure: lua.create_registry_value(HANDLER_FAILURE)?,
        })
    }

    /// Gives the status of `lua_pcall`, and what the script returned or its error.
    ///
    /// # Safety
    ///
    /// `lua` and `shared` must be the ones given to [`Self::new`], and `lua` must be idle.
    #[inline]
    pub unsafe fn run(&self, lua: &Lua, shared: &Shared, mut run: Run) -> (c_int, Value) {
        shared.run.0.set((&raw mut run).cast());
        // SAFETY: an idle state has room for two values. Nothing allocates outside protected mode
        // (see `HANDLER_FAILURE`), and the stack is left as it was.
        let outcome = lua.exec_raw_lua(|raw| unsafe {
            let state = raw.state();
            ffi::lua_rawgeti_(state, ffi::LUA_REGISTRYINDEX, self.error_handler.id());
            ffi::lua_rawgeti_(state, ffi::LUA_REGISTRYINDEX, self.enter.id());
            let status = ffi::lua_pcall(state, 0, 1, -2);
            let value = raw.pop_value();
            ffi::lua_pop(state, 1);
            (status, value)
        });
        shared.run.0.set(ptr::null_mut());
        outcome
    }
}

/// Where `patches.h` keeps the address of the flag that a tick sets. It is never null.
#[inline]
fn due_flag(state: *mut lua_State) -> *mut *const AtomicBool {
    state.cast::<*const AtomicBool>().wrapping_sub(1)
}

/// Where `patches.h` keeps the address of [`Shared`]. It is null in a state with no bridge.
#[inline]
fn shared_slot(state: *mut lua_State) -> *mut *const Shared {
    state.cast::<*const Shared>().wrapping_sub(2)
}

/// For a state that was given to [`Bridge::new`].
#[inline]
unsafe fn shared_of<'a>(state: *mut lua_State) -> &'a Shared {
    // SAFETY: this is the address that `Bridge::new` was promised to stay valid.
    unsafe { &**shared_slot(state) }
}

/// Stops the state's script, if it can have one. It does not touch Lua's stack.
pub(super) unsafe fn note_out_of_memory(state: *mut lua_State) {
    // SAFETY: the address is null, or the one that `Bridge::new` was promised to stay valid.
    if let Some(shared) = unsafe { (*shared_slot(state)).as_ref() } {
        shared.budget.exhaust(Exhausted::Memory);
    }
}

/// Sets `KEYS` and `ARGV`, and calls the script. Building them can fail, so it is done under `pcall`.
unsafe extern "C-unwind" fn enter(state: *mut lua_State) -> c_int {
    // SAFETY: the run outlives this call, and nothing else uses it until the script starts. A C
    // function has room for 20 values.
    unsafe {
        let run = shared_of(state).run.0.get().cast::<Run>();
        ffi::lua_rawgeti_(state, ffi::LUA_REGISTRYINDEX, (*run).globals.id());
        for (name, words) in [(b"KEYS", (*run).invocation.keys), (b"ARGV", (*run).invocation.args)]
        {
            push_bytes(state, name);
            push_list(state, words);
            ffi::lua_rawset(state, -3);
        }
        ffi::lua_rawgeti_(state, ffi::LUA_REGISTRYINDEX, (*run).script.id());
        ffi::lua_call(state, 0, 1);
    }
    1
}

/// Set after a tick, to run before the next instruction. It removes itself unless the time is up.
/// From then on every instruction fails, so `pcall` cannot help the script.
#[cold]
pub(super) unsafe extern "C-unwind" fn hook(state: *mut lua_State, _: *mut ffi::lua_Debug) {
    // SAFETY: `Bridge::new` stored the address. The caller was called by Lua, has room for a value
    // and holds nothing to drop.
    unsafe {
        if shared_of(state).budget.read_clock().is_err() {
            ffi::lua_pushnil(state);
            ffi::lua_error(state);
        }
        ffi::lua_sethook(state, None, 0, 0);
    }
}

/// Runs the hook after a tick, for loops that execute no instruction. It may raise an error.
#[inline]
pub(super) unsafe fn check_time(state: *mut lua_State) {
    // SAFETY: the caller promises what the hook needs.
    unsafe {
        if (**due_flag(state)).load(Ordering::Relaxed) {
            hook(state, ptr::null_mut());
        }
    }
}

/// `redis.call`, which raises a command's error, and `redis.pcall`, which returns it.
unsafe extern "C-unwind" fn command<const RAISES: bool>(state: *mut lua_State) -> c_int {
    // SAFETY: no Lua code runs within this function, so it has the only reference to the run.
    unsafe {
        let shared = shared_of(state);
        let run = shared.run.0.get().cast::<Run>();
        let Run { buffers: Buffers { args, reply, are_large }, host, may_write, .. } = &mut *run;
        reply.clear();
        match read_arguments(state, args, are_large) {
            Ok(()) => {
                if shared.hold_back_panic(|| host.call(args.args(), *may_write, reply)).is_none() {
                    reply.clear();
                }
            }
            Err(text) => write::error(reply, text),
        }
        // Thousands of arguments could leave no room for the reply.
        ffi::lua_settop(state, 0);
        *are_large |= reply.len() > MAX_KEPT_BYTES;
        push_reply(state, &mut &reply[..], 0);
        if RAISES && reply.starts_with(b"-") {
            ffi::lua_error(state);
        }
    }
    1
}

/// Copies a C function's arguments, or gives the text of an error.
#[inline]
unsafe fn read_arguments(
    state: *mut lua_State,
    args: &mut ArgsBuf,
    are_large: &mut bool,
) -> std::result::Result<(), &'static str> {
    args.clear();
    // SAFETY: the indexes are on the stack, which keeps each string alive while it is copied.
    unsafe {
        for index in 1..=ffi::lua_gettop(state) {
            match ffi::lua_type(state, index) {
                ffi::LUA_TSTRING => {
                    let mut length = 0;
                    let bytes = ffi::lua_tolstring(state, index, &mut length);
                    let total = args.byte_len() + length;
                    if total > MAX_HEAP_BYTES {
                        return Err("ERR Command exceeded its limit on memory");
                    } else if total > MAX_KEPT_BYTES {
                        *are_large = true;
                        check_time(state);
                    }
                    args.push(std::slice::from_raw_parts(bytes.cast(), length));
                }
                ffi::LUA_TNUMBER => {
                    float::with_text(ffi::lua_tonumber(state, index), |it| {
                        args.push(it.as_bytes())
                    });
                }
                _ => return Err("ERR Command arguments must be strings or integers"),
            }
        }
    }
    Ok(())
}

/// Pushes the first value of a command's reply, and moves past it. Any bytes are safe: what is not
/// a value becomes `false`.
unsafe fn push_reply(state: *mut lua_State, reply: &mut &[u8], depth: usize) {
    // SAFETY: a C function has room for the first level, and each array makes room for the next.
    unsafe {
        // Arrays are walked here, because the parser would allocate for them.
        if let [b'*', rest @ ..] = *reply {
            let (digits, items) = rest.split_at(memchr::memchr(b'\r', rest).unwrap_or(0));
            *reply = items.get(2..).unwrap_or_default();
            let possible = 0..=(reply.len() / MIN_VALUE_BYTES) as i64;
            let count = parse_integer(digits).filter(|count| possible.contains(count));
            let Some(Ok(count)) = count.filter(|_| depth < MAX_REPLY_DEPTH).map(c_int::try_from)
            else {
                return ffi::lua_pushboolean(state, 0);
            };
            ffi::lua_createtable(state, count, 0);
            ffi::luaL_checkstack(state, SLOTS_PER_REPLY_LEVEL, c"in a command's reply".as_ptr());
            for index in 1..=count {
                check_time(state);
                push_reply(state, reply, depth + 1);
                ffi::lua_rawseti_(state, -2, index);
            }
            return;
        }
        let parsed = ManuallyDrop::new(parse_reply(reply));
        let Ok(Some((value, length))) = &*parsed else { return ffi::lua_pushboolean(state, 0) };
        *reply = &reply[*length..];
        match value {
            Reply::Simple(text) => push_tagged(state, b"ok", text),
            Reply::Error(text) => push_tagged(state, b"err", text),
            Reply::Integer(number) => ffi::lua_pushnumber(state, *number as f64),
            Reply::Bulk(bytes) => push_bytes(state, bytes),
            _ => ffi::lua_pushboolean(state, 0),
        }
    }
}

/// Pushes `{[tag] = text}`.
#[inline]
unsafe fn push_tagged(state: *mut lua_State, tag: &[u8], text: &[u8]) {
    // SAFETY: the caller has room for three values.
    unsafe {
        ffi::lua_createtable(state, 0, 1);
        push_bytes(state, tag);
        push_bytes(state, text);
        ffi::lua_rawset(state, -3);
    }
}

#[inline]
unsafe fn push_list(state: *mut lua_State, words: Args) {
    // SAFETY: the caller has room for two values.
    unsafe {
        ffi::lua_createtable(state, words.len() as c_int, 0);
        for index in 0..words.len() {
            check_time(state);
            push_bytes(state, &words[index]);
            ffi::lua_rawseti_(state, -2, index as c_int + 1);
        }
    }
}

#[inline]
unsafe fn push_bytes(state: *mut lua_State, bytes: &[u8]) {
    // SAFETY: the caller has room for a value, and Lua copies the bytes.
    unsafe { ffi::lua_pushlstring_(state, bytes.as_ptr().cast(), bytes.len()) }
}
