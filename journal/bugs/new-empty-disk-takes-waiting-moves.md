# A node that returns with an empty disk is given waiting moves, and passes its limit

Rank 2. Fixed.

The fix is [sizes in the map](../sizes-in-the-map.md). The rest of this page is about the estimates that came before.

If a node returns with an empty disk while moves wait for memory, and the other two copies of its partitions are down or loading, room is kept for copies of the mean size. If those partitions are much larger, it can be given the moves and pass its limit. So can a node whose disk is intact but lacks most of the data, also by rebuilds. Writes then get `OOM` until keys are deleted or the limit is raised.

At first it was enough that it returned with an empty disk: it got those copies as well as its own. With few partitions it could pass its limit, and most writes then got `OOM` until keys were deleted or the limit was raised.

**Found by** a tester (a model), on real nodes. Five nodes were at 85%, with moves waiting, and one was restarted without its `data`. No loss was seen. A node that kept its disk took nothing. 0.3.0 has the fault too (1 run).

| Partitions | The node's use | Runs |
|---|---|---|
| 64 | 107 to 119%; 141 to 162 of 200 holds got `OOM` | 5 |
| 256 | 108% | 1 |
| 1,024 | 97% | Not recorded |
| 4,096 (the default) | 90 to 91%, and no `OOM` | 3 |

**Cause.** The controller went by what a node held. Only moves had reservations, and a refill is no move. So the empty node rightly reported 90% of room, the moves started, and its own copies arrived beside them.

**Fix.** The copies that are not in step, or were not a second ago, are taken from their node's room (`crates/cluster/src/controller/refills.rs`). The amount is capped by how much less the node reports than all its copies take elsewhere. So a copy that is only a little behind, as after each election, does not count twice.

| Option | Judgement |
|---|---|
| Look for such copies only when a move asks for room | Tried. It failed 1 run of 6 on real nodes, probably since a small copy was in step before the first look, and not yet reported. |
| Start no move to a node that is catching up | Simpler, but one copy that stays behind would keep every move off that node. |

**Cost.** Copies under 1/128 of the limit count at their nodes' mean size. If their sizes differ much, a node that is behind can seem somewhat fuller or emptier than it will be. The Raft leader's version decides, so one of 0.4.0 still has the fault.

**With the other copies down.** A second tester (a model) stopped two other nodes of eight meanwhile. The emptied node then passed its limit in 3 runs of 3 at 88%, as on 0.4.0. A partition's size was taken from its loaded copies, and the only one was the empty one.

Now the mean size on the other nodes stands in, until a loaded copy is the active or answers the election with a branch. The mean leaves out the partition's own nodes, since the emptied one would pull it down.
A developer (a model) repeated the case on real nodes at 87%. The node ended at 102% without this change and at 87% with it, in 2 runs each.

That takes room only from the node with the empty copy, so other moves and rebuilds go on. To hold back all moves while a size is unknown [was tried, and undone](new-restart-frees-kept-room.md).

**What remains.** No running node knows the size of such a partition, so too little is kept for one that is larger than the mean. A copy that came back old or partly filled counts at its own size.
The first has been shown only in the controller's model, where `a_node_with_an_empty_disk_keeps_the_room_for_a_large_copy_while_the_others_load` failed. A third tester (a model) showed the second on real nodes: 100 to 104% in 3 runs of 3, with a node that had been down during the load, and the same before this change.
To keep the mean for every lone copy was not tried. After the loss of a site every copy is one, and we feared for the room that `force-election` needs. That case has no test of its own.

The same tester saw the mean's cost. If the unknown partitions are tiny, rebuilds onto the emptied node wait until their nodes return, or an election is forced.

**Tests.** `a_node_that_returns_with_an_empty_disk_stays_within_its_limit` in `tests/memory/moves.rs` runs real nodes, and 0.4.0 reaches 108% in it. In `crates/cluster/tests/cluster/memory.rs`, `a_node_with_an_empty_disk_keeps_the_room_for_its_own_copies` fails without the fix, and `a_node_that_is_behind_is_given_the_moves_that_fit_beside_its_own_copies` shows that moves go on.
`a_node_with_an_empty_disk_keeps_its_room_while_the_other_copies_load` fails without the mean, and `rebuilds_go_on_beside_an_empty_copy_whose_size_no_node_knows` shows that it stops no rebuild that fits.
