# Adding a node may not help a copy that lacks memory

Rank 3. Open.

If a returning node has no memory for one of its copies, `rebalance --add` may leave that copy where it is, and the partition stays on two copies. Delete keys, or raise that node's `memory_limit`.

**Found by** a tester (a model), who followed the advice of `status` to add a node. It helped for two of four pairs of large partitions.

**Cause,** inferred from the moves. The plan evens out counts, and does not know which copies are [declined](k67-returning-node-and-slow-observer.md).

**Tried.** No fix was tried, for want of time. The planner would need each node's declined partitions, which no heartbeat carries. The manual no longer advises adding a node.

**Test.** `a_rebalance_onto_a_new_node_makes_room_for_a_declined_copy` in `tests/memory/declined.rs` is expected to fail.
