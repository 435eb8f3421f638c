# A step back that takes cluster time to just before 1970 can end a hold early

Rank 1. Partly fixed.

If most wall clocks step back by about half a second more than cluster time has counted since 1970, a hold taken in the next moment can end early by the step. In practice that needs a cluster that once started with its clocks in 1970, and also a late message between two nodes. Set the clocks before the first start.

**Found by** a tester, a model, in 7 runs of 7 with Raft's connections stalled for 0.3 s, and in 1 of 168 aimed tries without. It used the *floor* of [another fix](new-huge-step-mended-by-reboots.md), which moved this edge from 1970 to the time of any step of decades. That fix is undone. The edge at 1970 is as old as [the lower lag](new-time-before-zero.md): the same steps, in a cluster that started in 1970, sold a seat twice in 3 runs of 3 before the floor existed. With the fix they did in none of 18 tries.

**Cause.** The leader proposes a lower lag, on the premise that cluster time stays. Before that arrives, the wall clocks less the old lag reach 1970, most nodes follow them back, and a hold starts from there.
Then the lower lag arrives. A node that went back still had answers from before its peer did. By the new lag, both clocks in those showed the later time, so it caught up, and most steady clocks jumped forward.

**Fix.** A node catches up only by answers to questions that it asked after the lag last changed. Catching up later ends no hold early, and a new lag brings a round at once.

**Left.** An answer does not say which lag its sender has. One node can go back, get the lower lag, and catch up with a peer that has neither yet. If its answer from before that reaches the peer only then, the peer goes back and starts a hold with it. We found this by reading, and have shown it on the timekeepers alone, not on real nodes.

| Option | Why not |
|---|---|
| Put the sender's lag in each answer, and catch up with none that has a higher one | We think that this is the whole fix. It changes a released message of the links, and there was no time to test that. |
| A node that has asked for a lower lag follows no wall clock until it comes | One node alone may ask, and then none comes. It cannot know when its request is void. |
| Follow no wall clock into the first minute of 1970 | It only makes the race need a slower Raft. |

**Tests.** In the node crate, `a_node_that_went_back_catches_up_with_no_answer_from_before_a_lower_lag` fails without the fix. `a_lower_lag_that_reaches_the_nodes_one_by_one_ends_no_hold` shows what is left, and is expected to fail.
