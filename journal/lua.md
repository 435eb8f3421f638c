# Running Lua inside the node

Existing seat-hold applications hold several seats with a script. A node has one data thread, so a
script's cost comes straight out of the node's write rate, and a script that runs long stops all the
node's partitions.

Figures are from `cargo bench -p braidstream-seats` on a 32-core AMD EPYC that was busy with
builds. The script checks each seat with `EXISTS`, then sets each with `SET .. PX`. The table is empty,
so they leave out cache misses.

## The call path

Both versions were built, and run alternately three times. Nanoseconds to evaluate one request:

| | mlua's safe API (e66f2ba) | Lua's C API (d6fcea4) |
|---|---|---|
| `return 1` | 2,001, 1,965, 1,238 | 232, 183, 207 |
| Hold 1 seat | 4,400, 6,657, 4,577 | 1,373, 1,072, 1,199 |
| Hold 3 seats | 8,826, 9,637, 8,479 | 2,404, 2,058, 2,527 |

I had guessed that the safe API would cost about twice as much. It cost about four times. That
version made a scoped callback for each script and a registered reference for each argument; it was
not tuned further. The C API is used only to enter a script and for `redis.call`, in
`lua/bridge.rs`. Everything else stays in safe code or in Lua.

For scale, Valkey 9.1's `INFO commandstats` gave 2.7 to 3.7 us for one seat and 7.8 to 8.5 us for three
(three runs, the same logic). That includes real insertions, about 0.9 us a seat, so it is not a
like-for-like ratio. `MSETEX .. NX` holds three seats in about 190 ns, a twelfth of the script.

The profile is now flat: no function takes more than 6%. Raising the collector's pause from 200 to 500
was no help (three seats: 2,611, 2,697, 2,572 ns against 2,326, 2,349, 2,314), and was dropped.

## Bounding the time

The first release counted steps: one for each instruction, and a charge by size for each library
function. A look at the CPU clock every 50 instructions stood behind that. It missed whatever was
slow inside one step, or charged wrongly. CPU milliseconds of one request, from the cases in
`seats/tests/commands/time_limit.rs` (release builds, one run each on a busy machine):

| Case | Counting steps | Now |
|---|---|---|
| `string.rep('', -2^31-1)`, whose charge was negative | 19,990 | 68 |
| 60,000 arguments that differ only in bytes which Lua's hash skips | 8,795 | 59 |
| Comparing 16 MiB of zero bytes, in a loop | 3,701 | 74 |
| `HKEYS` of 30,000 such fields | 2,136 | 53 |
| Arithmetic on 8 MiB of digits, in a loop | 587 | 69 |
| `table.concat` of 300,000 numbers, in a loop | 332 | 66 |
| 16,385 numeric keys that collide once their table grows | 324 | 4 |
| Compiling a 64 KiB chain of `or` | 246 | 59 |
| The worst of the 38 cases | 19,990 | 85 |

Now only time counts. A ticker thread raises a flag every 2 ms while scripts run. The interpreter then
[sets its own hook](unsafe-code.md), which reads the thread's CPU clock and removes itself. Wall time would fail harmless scripts on a paused
process. Once the time is up, the hook fails every further instruction, so `pcall` gains nothing.
`xpcall` is rewritten, because Lua runs its handler inside the hook, where hooks are off.

Code that runs no instruction polls for the tick:

- Our loops: arguments, replies, JSON, digests, `MATCH`, and the pattern matcher. Lua's own matcher
  backtracks and cannot be interrupted, and refusing patterns by their worst case would refuse
  `(%w+):(%w+):(%w+):(%d+)`. So it is rewritten, and compared with Valkey's on 20,000 random patterns.
- The compiler, which is given its text 128 bytes at a time. A client thread looks for syntax errors
  for 5 ms at most.
- Lua's string buffers, through `patches.h`. `table.insert`, `remove` and `sort` loop in Lua.

Two operations cannot be left halfway, so `patches.h` makes them quick: comparing strings, and
growing a table of numeric keys, which are now hashed with a secret in tables of over 1,024.

Options that we weighed and did not build:

| Option | Why not |
|---|---|
| The hook after every instruction, or after fewer as the heap grows | Scripts that fit the limit today would no longer fit. |
| A timer signal that jumps out of Lua, whose heap is then thrown away | It alone is exact, but it may land inside the C library or the bindings. |
| Refusing allocations once the time is up | The bindings keep their limit on memory only with their own allocator. |
| Hashing whole strings, as Valkey does | It needs a copy of Lua's sources in the tree. Such scripts are stopped instead. |

What remains above 50 ms is the first operation before the first tick, the last one, and freeing the
heap. Each is one pass over at most 64 MiB.

Wrong guess: the hold script first measured 5% slower, which we put down to the ticker's atomic
swap. The profile showed the C library's `malloc`, which takes locks once a process has a second
thread. The benchmark now uses the node's allocator. In seven alternating runs, the medians for
one seat were 1,239 ns before and 1,203 ns now, and for three seats 2,614 and 2,371 ns.
## Read-only globals

Valkey patches Lua to get read-only tables. Stock Lua has none, and `rawset` and `table.insert` go
through a metatable's guard. Here each library is a userdata whose `__index` is the real table, and a
script cannot get at its environment. `KEYS` and `ARGV` are locals.

## A failing script

A transaction's writes are buffered until it ends, so undoing a script costs nothing, and a failed
script leaves no half of a hold. Inside `MULTI`, undoing only the script would need savepoints, and
would commit the rest of a transaction whose author expected all of it. The whole transaction is
discarded instead.
