# A rebuild waits for one full node while the others have room

Rank 3. Open.

If one node is near its `memory_limit` when another is lost, the copies that were planned for it wait, and their partitions keep two copies. `status` names the node. Raise its limit, delete keys, or add a node.

**Found by** its author, who put it among the manual's limits. An auditor of [the admitted risks](admitted-risks.md), a model, reproduced it on five real nodes. One had a limit of 68 MiB, and the
rest 1 GiB, of which they used 7%. After 25 s, 6 of 38 moves still waited. With equal limits none did.

**Cause.** `plan_repair` picks targets by their number of copies, and knows nothing of memory. Only the start of a move looks at the room, and nothing plans it again.

**What would end it.** Give `plan_repair` the `is_full` that `plan_share` has, and plan again the queued moves whose target is in `Reservations::lacking_room`. Not tried.

**Test.** `a_rebuild_goes_to_the_nodes_that_have_room` in `crates/cluster/tests/cluster/moves.rs` is expected to fail.
