# After `rebuild_delay`, third copies take the room that a forced election needs

Rank 2. Fixed.

If one of two racks was lost with the nodes about two thirds full, and `force-election` came after `rebuild_delay`, the partitions that kept one copy
went on waiting for memory. Nothing was lost.

**Found by** a tester, a model: six nodes at 64% to 68% of their limit, in 5 runs of 5. Before the delay, the same command brought every partition back.

**Cause.** The partitions that kept two copies rebuilt a third. Room was held back only once an election was being forced.

**Fix.** Before a move starts, the controller works out the second copies that a forced election would make now, with the code that forces, and takes them from each node's room.
So the outcome is the same whether the operator comes before the delay or after it. It goes by the map and not by the election's answers, which a new Raft leader has yet to collect.

| Option | Verdict |
|---|---|
| No rebuild while any partition waits | Partitions would stay on two copies in a cluster with plenty of room. |
| Give third copies back when an election is forced | It needs a new way to drop a good copy, at the worst time. |
| Take the second copies from the limit, and not from 90% of it | The election would leave the nodes full, and refusing holds. Any error in the estimate would fail it. |
| Take them from the room for moves (kept) | The last tenth of the limit covers the estimate's error. |

A second copy that fits on no node holds nothing back.

Two more faults turned up beside it:

- The mean size of a node's copies counted those of queued moves, which it does not have yet. In this case that is a quarter too little, and a forced election would have overfilled the nodes. It was found by reading.
- If forced copies were filled before any move asked for room, moves started on the room reported before them. The model's nodes reached 53 copies, with memory for 48. The forcing itself now makes them wait.

**Cost.** While partitions wait with one copy, third copies may wait on nodes that are well under 90%, even if the missing nodes are going to return. In the tester's case none is built,
the survivors stay at 68%, and the forced election takes them to 91%. A rebuild that ended before the partitions began to wait has still taken its room.

A takeover's dry run says when second copies will probably not fit. It goes by the mean size of the survivors' copies, so it says nothing
if they have restarted and loaded none. `survivors_with_no_room_for_second_copies_are_not_filled_either` shows it.

**Tests.** `third_copies_leave_room_for_the_second_copies_of_partitions_that_wait` in `tests/identity/forcing.rs`, and the two tests of third copies in `crates/cluster/tests/cluster/memory.rs`.
