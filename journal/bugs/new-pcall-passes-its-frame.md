# `pcall` wrote one slot past its frame

Rank 3. Fixed.

**Found by** the seeded test of random scripts, with its first seed.

**How it showed.** `EVAL "return pcall(unpack, {}, 1, 100)" 0` failed one of Lua's API checks, which ends a debug build. Release builds have no such checks. By Lua's source, the slot lies within the spare room of its stack, so they took no harm.

**Cause.** Lua 5.1's `pcall` pushes its status above the results, and does not make room for it.

**Fix.** `patches.h` makes that room.

**Cost.** A `pcall` with 8,000 results or more now raises an error, as `unpack` does.

**Test.** `pcall_makes_room_for_its_status_above_many_results`.
