# Commands with no key are redirected by a node with no actives

Rank 2. Open.

At a node that is drained, new or just back, `PUBLISH`, and a script or transaction with no key, get `MOVED 0`. Send them to another node.

**Found by** an independent tester (a model), after a `drain`.

**Cause.** Only partitions evaluate commands, so the port borrows one of its node's, and falls back on slot 0.

**To try.** Evaluate them against an empty table that belongs to no partition. It must not be on a port thread, where a script would hold up other clients for 50 ms.

**Test.** `a_node_with_no_actives_serves_commands_with_no_key` in `tests/routing/redirections.rs`, expected to fail.
