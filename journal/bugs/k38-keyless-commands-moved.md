# Commands with no key were redirected by a node with no actives

Rank 2. Fixed.

At a node that was drained, new or just back, `PUBLISH`, and a script or transaction with no key, got `MOVED 0`.

**Found by** an independent tester (a model), after a `drain`.

**Cause.** Only partitions evaluate commands, so the port borrowed one of its node's, and fell back on slot 0.

| Option | Judgement |
|---|---|
| Evaluate them on a port thread | A script would hold up other clients for 50 ms |
| A thread of their own, with an empty table | It would need its own turns, time limits and memory for replies, which the shards have |
| Send them as stale reads | Those go by the node's own clock, so a script's `TIME` could be wrong. A new node has no copy to read either. |
| Mark the request as keyless | Built |

**Fix.** Every node has a table for every partition, held or not. A keyless request borrows the first, whatever its gate says, and waits only for most members to vouch for the time.

**Cost.** `Request` has a new field, `is_keyless`. A node that lacks most members refuses such a request after 1.5 s, and not at once.

**Test.** `a_node_with_no_actives_serves_commands_with_no_key` in `tests/routing/redirections.rs`, which failed before.
