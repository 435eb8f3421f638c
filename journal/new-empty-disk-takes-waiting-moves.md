# A node that returns with an empty disk is given waiting moves, and passes its limit

Rank 2. Partly fixed.

If a node returns with an empty disk while moves wait for memory, and the other two copies of its partitions are down or loading, it can be given those moves and pass its limit. Writes then get `OOM` until keys are deleted or the limit is raised.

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

**What remains.** A second tester (a model) stopped two other nodes of eight meanwhile. The emptied node then passed its limit in 3 runs of 3 at 88%, as on 0.4.0. A partition's size is taken from its loaded copies, and the only one was the empty one.
To hold back moves while a size is unknown [was tried, and undone](new-restart-frees-kept-room.md). `a_node_with_an_empty_disk_keeps_its_room_while_the_other_copies_load` is expected to fail.

**Tests.** `a_node_that_returns_with_an_empty_disk_stays_within_its_limit` in `tests/memory/moves.rs` runs real nodes, and 0.4.0 reaches 108% in it. In `crates/cluster/tests/cluster/memory.rs`, `a_node_with_an_empty_disk_keeps_the_room_for_its_own_copies` fails without the fix, and `a_node_that_is_behind_is_given_the_moves_that_fit_beside_its_own_copies` shows that moves go on.
