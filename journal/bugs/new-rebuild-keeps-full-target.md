# A rebuild waits for one full node while the others have room

Rank 3. Fixed.

If one node was near its `memory_limit` when another was lost or removed, the copies that were planned for it waited, and a lost node's partitions kept two copies.

**Found by** its author, who put it among the manual's limits. An auditor of [the admitted risks](../admitted-risks.md), a model, reproduced it on five real nodes. One had a limit of 68 MiB, and the
rest 1 GiB, of which they used 7%. After 25 s, 6 of 38 moves still waited. With equal limits none did.

**Cause.** `plan_repair` picked targets by their number of copies, and knew nothing of memory. Only the start of a move looked at the room, and nothing planned it again.

**Fix.** Every plan but a shuffle now gets a `Room`: each node's free bytes, each partition's size, and the declined copies. While a move lacks room, the controller reviews the repairs four times a second.
A repair changes its target only if that has no room for the copy and another node has. So a plan changes only when the room does, and a copy that is being filled stays unless it is declined.
A node that is down or loading has not said what room it has, and neither loses a move nor gains one.

- A lost copy may go to a rack that has one already, as it does when the other racks' nodes are down. `status` then names the risk. The copy of a live node that is being removed waits instead.
- After such a rebuild the full node has the fewest copies, so the next `rebalance` would have waited for it. That now leaves it out, and says so if nothing else can move.
- `rebalance --remove` accepts a repair that ended on another node than it planned.

**What failed.** At first the step that separates racks also left full nodes out. But a new home may take a leaver's place from another rack, and relies on that step to mend it.
So a removal put two copies in one rack. A test of racks caught it.

**Not done.** A plan does not add up the copies that it evens out. A small copy's size is only known as its node's largest, so the sum would rule out plans that fit. Such moves can still wait for a target that fills up.
Nor does the fresh layout that a cluster of more than 17 nodes may get look at memory.

**Tests.** `a_rebuild_goes_to_the_nodes_that_have_room` and those after it, in `crates/cluster/tests/cluster/memory.rs`. The last gives the nodes random limits, and checks that plans come to rest and that no rebuild which fits is left.
