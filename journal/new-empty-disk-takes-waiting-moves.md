# A node that returns with an empty disk is given waiting moves, and passes its limit

Rank 2. Open.

If a node returns with an empty disk while a rebuild or a removal waits for memory, it gets those copies as well as its own. With few partitions it can pass its limit, and most writes then get `OOM` until keys are deleted or the limit is raised.

**Found by** a tester (a model), on real nodes. Five nodes were at 85%, with moves waiting, and one was restarted without its `data`. No loss was seen. A node that kept its disk took nothing. 0.3.0 has the fault too (1 run).

| Partitions | The node's use | Runs |
|---|---|---|
| 64 | 107 to 119%; 141 to 162 of 200 holds got `OOM` | 5 |
| 256 | 108% | 1 |
| 1,024 | 97% | Not recorded |
| 4,096 (the default) | 90 to 91%, and no `OOM` | 3 |

**Cause.** `room_for_copies` in `crates/node/src/memory.rs` and `free_bytes` in `crates/cluster/src/controller/reservations.rs` go by what a node holds now. Only moves have reservations, and a refill is no move. So the empty node rightly reports 90% of room, the moves start, and its own copies arrive beside them.

**No fix has been tried.** It was found too late for a tester to try one, and a change to reservations can stop rebuilds.

| Option | Judgement, from the code alone |
|---|---|
| In `free_bytes`, take from a node's room the sizes of its copies that are not in step (likeliest) | It counts what is missing. A copy that is only a little behind would count twice until it is in step, which delays moves. A copy just refilled must count until the node reports it, as a moved one does. |
| Start no move to a node that is catching up | Simpler, but one copy that stays behind would keep every move off that node. |

**Test.** `a_node_with_an_empty_disk_keeps_the_room_for_its_own_copies` in `crates/cluster/tests/cluster/memory.rs` is expected to fail. It runs the real controller on modelled nodes, with a removal waiting. A node with memory for 27 copies stays at its 24 if it keeps its disk, and ends with 34 if it does not.
