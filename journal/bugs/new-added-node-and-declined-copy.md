# Adding a node may not help a copy that lacks memory

Rank 3. Fixed.

If a returning node had no memory for one of its copies, `rebalance --add` could leave that copy where it was, and the partition stayed on two copies.

**Found by** a tester (a model), who followed the advice of `status` to add a node. It helped for two of four pairs of large partitions.

**Cause.** The plan evened out counts, and did not know which copies were [declined](k67-returning-node-and-slow-observer.md).

**Fix.** Heartbeats name the declined copies. A rebalance, with or without a new node, moves each to a node that [has room](new-rebuild-keeps-full-target.md), unless that would put more copies in one rack.
It gives the declining node no other copy. `status` again advises adding a node.

| Option | Verdict |
|---|---|
| Infer it from the sizes | Heartbeats give the sizes of large copies only. |
| Move a declined copy unasked | The controller would drop copies of a live node by itself, for a state that a deletion may end. |
| Move it in a rebalance (kept) | The dry run shows it. |

**Cost.** Heartbeats have a new field, which is left out while it is empty. A node looks at each of its replicas for it.

**Tests.** `a_rebalance_onto_a_new_node_makes_room_for_a_declined_copy` in `tests/memory/declined.rs`. `a_rebalance_moves_a_declined_copy_for_good_if_a_node_has_room` in `crates/cluster/tests/cluster/memory.rs` tries each of a node's copies.
