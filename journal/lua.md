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

- A count of instructions is deterministic, which the simulator needs. Once it runs out, the hook
  fails every further instruction, so `pcall` gains nothing. `xpcall` is rewritten, because Lua runs
  its handler inside the hook, where hooks are off.
- C functions are not counted. Lua's pattern matcher backtracks and cannot be interrupted. Refusing
  patterns by their worst case would refuse ordinary ones such as `(%w+):(%w+):(%w+):(%d+)`, so the
  matcher is rewritten with a budget, and compared with Valkey's on 20,000 random patterns.
  `table.insert`, `remove` and `sort` loop in Lua for the same reason.
- One instruction can still copy or compare megabytes, so there is a limit on CPU time behind the
  count. Wall time would fail harmless scripts on a paused process.

I expected that limit, checked every 100 instructions, to be enough. Timing the scripts in
`tests/behaviour/sandbox.rs` showed otherwise: `upper` on an 8 MiB string in a loop ran for 1,235 ms.
With such functions charged by size and a check every 50 instructions, it stops after 38 ms. The worst
left is arithmetic on a string of 8 Mi digits, at 195 ms; an empty endless loop took 12 ms. Compiling is
not interrupted either: a 64 KiB chain of `or` took 204 ms in Valkey's Lua 5.1, which is why scripts
may be no longer.

## Read-only globals

Valkey patches Lua to get read-only tables. Stock Lua has none, and `rawset` and `table.insert` go
through a metatable's guard. Here each library is a userdata whose `__index` is the real table, and a
script cannot get at its environment. `KEYS` and `ARGV` are locals.

## A failing script

A transaction's writes are buffered until it ends, so undoing a script costs nothing, and a failed
script leaves no half of a hold. Inside `MULTI`, undoing only the script would need savepoints, and
would commit the rest of a transaction whose author expected all of it. The whole transaction is
discarded instead.
