# Three sentences about a slow wall clock were false

Rank 3. Fixed.

`status` and the manual misstated what [one slow wall clock](new-slow-clock-delays-holds.md) costs, and `status` asked for more nodes when all were answering.

**Found by** a tester (a model), who tried each sentence on real nodes.

| It said | What happens, and what it now says |
|---|---|
| A cut link stops one node's holds. | A cut between the two nodes with right clocks stops the holds of both. |
| New holds, `TIME` and `PTTL` are refused. | They wait or are refused. At 0.7 s and 1.2 s behind they were served, after about that long. |
| Too few answer, and more must. | With two nodes, or two against two, all answer. More are asked for only while a member is silent. |

**Cause.** The words were written for one case: three nodes, one of them dead, and a large error.

**Fix.** Only the words, at no cost.

**Tests.** `status_asks_for_no_more_nodes_when_all_answer` and `status_says_whose_wall_clock_is_behind_and_what_that_costs`, in `crates/node/src/time/keeper/tests.rs`.
