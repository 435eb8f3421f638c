# node-redis fails a few commands with no key when a drained node stops

Rank 3. Partly fixed.

node-redis sends `PUBLISH`, `TIME` and scripts with no key to any live node, also a drained one. When that stops, those that go there in the next 100 ms or so fail. Send them again, or use `SPUBLISH`.

**Found by** a tester (a model): about 25 errors for each stop, with 20 workers, and none with `SET`.

**Cause.** The library hangs up on a node that leaves its map, with commands in flight, so [we keep a node with no actives in it](new-drain-fails-node-redis.md). It then picks that node for commands with no key.

**Fix so far.** [A removed node redirects them](new-removed-node-swallows-publish.md). A removal gave about 30 errors, and now gave 0 and 2 in two runs.

| Option for the rest (reasoned, not built) | Why not |
|---|---|
| Leave the node out of the map again | Key commands fail in every drain, and one of those had been applied |
| List it as a replica | The library keeps no connection to replicas unless it reads from them |
| List it only for a moment after its last active has left | A client that fetches the map later gets the same errors, and so do commands with no key that are in flight |

**Test.** `node_redis_publishes_without_an_error_while_a_drained_node_stops` in `tests/routing/maps.rs` routes as the library does, and is expected to fail.
