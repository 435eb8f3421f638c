//! The functions that `patches.h` makes Lua call.

use std::ffi::{c_char, c_int};
use std::hash::{BuildHasher, RandomState};
use std::sync::LazyLock;

use mlua::ffi::{LUA_MASKCOUNT, lua_State, lua_sethook};

use super::bridge::{check_time, hook, note_out_of_memory};

/// Lua copies into a buffer a byte at a time, so long texts are added in pieces of this size.
const PIECE_BYTES: usize = 64 << 10;

/// The start of a `luaL_Buffer`.
#[repr(C)]
struct Buffer {
    _position: *mut c_char,
    _strings_on_stack: c_int,
    state: *mut lua_State,
}

unsafe extern "C-unwind" {
    fn luaL_addlstring(buffer: *mut Buffer, bytes: *const c_char, length: usize);
    fn luaL_addvalue(buffer: *mut Buffer);
    fn luaL_prepbuffer(buffer: *mut Buffer) -> *mut c_char;
    fn luaD_throw(state: *mut lua_State, status: c_int);
}

/// A failed allocation can leave a table half grown, so the script must not catch it and go on.
#[unsafe(no_mangle)]
unsafe extern "C-unwind" fn braidstream_out_of_memory(state: *mut lua_State, status: c_int) {
    // SAFETY: Lua passes what `luaD_throw` needs, and this frame holds nothing to drop.
    unsafe {
        note_out_of_memory(state);
        luaD_throw(state, status);
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn braidstream_set_hook(state: *mut lua_State) {
    // SAFETY: Lua passes the state that this thread is running.
    unsafe { lua_sethook(state, Some(hook), LUA_MASKCOUNT, 1) };
}

#[unsafe(no_mangle)]
unsafe extern "C-unwind" fn braidstream_add_bytes(
    buffer: *mut Buffer,
    bytes: *const c_char,
    length: usize,
) {
    for start in (0..length.max(1)).step_by(PIECE_BYTES) {
        // SAFETY: a library function passes what `luaL_addlstring` needs, and expects errors.
        unsafe {
            check_time((*buffer).state);
            luaL_addlstring(buffer, bytes.add(start), PIECE_BYTES.min(length - start));
        }
    }
}

#[unsafe(no_mangle)]
unsafe extern "C-unwind" fn braidstream_add_value(buffer: *mut Buffer) {
    // SAFETY: a library function passes what `luaL_addvalue` needs, and expects errors.
    unsafe {
        check_time((*buffer).state);
        luaL_addvalue(buffer);
    }
}

#[unsafe(no_mangle)]
unsafe extern "C-unwind" fn braidstream_flush(buffer: *mut Buffer) -> *mut c_char {
    // SAFETY: a library function passes what `luaL_prepbuffer` needs, and expects errors.
    unsafe {
        check_time((*buffer).state);
        luaL_prepbuffer(buffer)
    }
}

/// Lua hashes a number by its remainder. A script could pick keys that all collide only once
/// their table has grown, and that one growth would take seconds.
#[unsafe(no_mangle)]
extern "C" fn braidstream_scramble(number: f64) -> u64 {
    static SECRET: LazyLock<RandomState> = LazyLock::new(RandomState::new);
    SECRET.hash_one(number.to_bits())
}

/// How many of their first `length` bytes two strings have in common.
#[unsafe(no_mangle)]
unsafe extern "C" fn braidstream_common_prefix(
    left: *const u8,
    right: *const u8,
    length: usize,
) -> usize {
    const BLOCK_BYTES: usize = 256;
    // SAFETY: Lua passes two strings that are at least that long.
    let [left, right] = [left, right].map(|it| unsafe { std::slice::from_raw_parts(it, length) });
    let blocks = left.chunks_exact(BLOCK_BYTES).zip(right.chunks_exact(BLOCK_BYTES));
    let skipped = BLOCK_BYTES * blocks.take_while(|(left, right)| left == right).count();
    let rest = left[skipped..].iter().zip(&right[skipped..]);
    skipped + rest.take_while(|(left, right)| left == right).count()
}
