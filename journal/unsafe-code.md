# The unsafe code, read again

A reader who had written none of it went through the table's `raw.rs`, the Lua bridge and its patches, the memory hints and
the preloaded fault library. The judgements are model-labelled.

## One data race

The script ticker called `lua_sethook` from its own thread, while the interpreter read and wrote the same four plain fields.
Lua allows that call from a signal handler, which is not another thread. No failure was seen, but a compiler may assume that
the fields do not change.

The ticker now sets only an atomic flag, and has no unsafe code. The interpreter loads the flag at each instruction, and sets
its own hook. So a script is stopped one instruction later than before. In five alternating runs of a bare Lua loop on a busy
machine, the cost was lost in the noise: 0.68 to 1.22 s before, and 0.69 to 1.15 s after.

| Other way | Why not |
|---|---|
| Make the fields atomic | No macro can add that to their declarations, so it needs a copy of Lua's sources. |
| Look at the flag only at jumps | One expression can hold thousands of slow operators and no jump. |

## What `raw.rs` rests on

Nothing unsound was found there. Two arguments are easy to break:

- `Unwritten` proves that new bytes are all written. Its closure must accept any lifetime, or two of them could be swapped.
- `SharedSlice::get_mut` writes through triomphe's `Arc::as_ptr`, which must not go through a shared reference. In 0.1.17 it does not.

## Under AddressSanitizer

```sh
RUSTFLAGS=-Zsanitizer=address cargo +nightly test --target x86_64-unknown-linux-gnu -p braidstream-seats \
  --lib --test table --test commands
```

That also needs `CFLAGS=-UMI_MALLOC_OVERRIDE`, since the sanitizer crashes at its start if mimalloc replaces `malloc`. `seats/build.rs`
then instruments Lua, and turns off the recycling of blocks, which hides a use after free. `fuzz/requests` runs [the seeded tests](seeded-checks.md) in this way.

It reported no bad access and no leak in 68 tests. One of them failed: `depth_is_bounded` met the time limit before the
limit on depth, at the sanitizer's speed.

That build has no slabs. For one run at `545fdb96` we switched them on, and poisoned each block while it was free. All 334 tests passed, with no report.
The five tests of `slabs.rs` and `raw.rs` also ran under ThreadSanitizer. Its seven reports were all in the standard library's threads and channels, which were not instrumented. Miri was not at hand, so aliasing is checked only by reading.
