# ioredis reorders commands that are not awaited

Rank 1. A quirk.

Six workers each sent twelve `RPUSH`es in one tick, with no `pipeline()`. In three kills, a key's commands took effect out of order 14 times, with no error. On 0.7.0 that was 14 too.
Freezes, cuts and clean restarts do the same. node-redis never did it.

**Found by** a tester of the clients, a model.

**Cause.** ioredis drops a node whose connection has closed. Until it has a new slot map, it picks a random node for each command of that node's slots.
Those that happen to reach the new active run at once, and the rest after a `MOVED`.

**Options.** None works in a node. The commands come on different connections, and the active cannot know that others were sent before them. So the manual says to await each one, or to use a transaction.

**Test.** `expect_unawaited_commands_to_change_order` in `tests/clients/redirections.py`.
