# A step back that takes cluster time to just before 1970 could end a hold early

Rank 1. Fixed.

If most wall clocks stepped back by about half a second more than cluster time had counted since 1970, a hold taken in the next moment could end early by the step. In practice that needed a cluster that once started with its clocks in 1970, and also a late message between two nodes.

**Found by** a tester, a model, in 7 runs of 7 with Raft's connections stalled for 0.3 s, and in 1 of 168 aimed tries without. It used the *floor* of [another fix](new-huge-step-mended-by-reboots.md), which moved this edge from 1970 to the time of any step of decades. That fix is undone. The edge at 1970 is as old as [the lower lag](new-time-before-zero.md): the same steps, in a cluster that started in 1970, sold a seat twice in 3 runs of 3 before the floor existed.

**Cause.** The leader proposes a lower lag, on the premise that cluster time stays. Before that arrives, the wall clocks less the old lag reach 1970, most nodes follow them back, and a hold starts from there.
Then the lower lag arrives. A node that went back still had answers from before its peer did. By the new lag, both clocks in those showed the later time, so it caught up, and most steady clocks jumped forward.

**First fix, now deleted.** A node caught up only by answers to questions that it asked after the lag last changed. No seat was sold twice in 18 tries. But an answer did not say which lag its sender had. One node could go back, get the lower lag, and catch up with a peer that had neither yet. If its answer from before that reached the peer only then, the peer went back and started a hold with it. We found this by reading, and showed it on the timekeepers alone.

**Fix.** It has two parts.

- Each answer carries its sender's lag. An answer with a higher lag counts for catching up only as far as its wall clock, less that lag, has come.
- A node follows the wall clocks back only once most were *read* past 1970. It used an estimate that added the link's delay, so it could go back a little early and catch up with the next answers, under the old lag. We found that while arguing that the first part was enough.

A start needs most nodes to have gone back. Under the old lag, none that followed the wall clocks catches up, since every majority has a wall clock that was read past 1970. Under the lower lag, catching up needs most nodes to have that lag and the later time. No wall clock takes those back, so most never go back, and no such hold starts. This is an argument, and no model checker has run it. It does not cover nodes that restart meanwhile.

| Option | Why not |
|---|---|
| Catch up with no answer that has a higher lag | After an ordinary step forward, a frozen node whose map is late would stay behind until the map came. |
| A node that has asked for a lower lag follows no wall clock until it comes | One node alone may ask, and then none comes. It cannot know when its request is void. |
| Follow no wall clock into the first minute of 1970 | It only makes the race need a slower Raft. |

**Cost.** `time_answer` has one more field, of one byte while there is no lag. The links' version stays 1, because observers share it and get no time messages. Nodes of 0.3.0 are kept out by the control protocol's version.

**Tests.** In the node crate, `a_lower_lag_that_reaches_the_nodes_one_by_one_ends_no_hold`, `a_node_catches_up_with_no_peer_that_still_waits_for_a_lower_lag` and `a_node_goes_back_only_once_most_wall_clocks_were_read_past_1970` fail with the first fix alone. `a_node_that_went_back_catches_up_with_no_answer_from_before_a_lower_lag` is the first fix's test, and `a_frozen_node_catches_up_before_it_hears_of_a_higher_lag` guards against the first option.
