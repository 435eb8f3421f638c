# Stopped partitions stall nobody else

**The problem.** Two of 8 nodes died, so a few partitions had no majority. A write to a healthy partition, pipelined behind one to a
stopped partition, waited 1,751 ms. When one node returned it waited 1,500 ms again.

There were two causes. A write that was logged before the deaths waited out its whole limit. And a node held requests whenever
most copies had links, guessing that an election was on its way. An unproven copy has links, and cannot end the election.

| Option | Judgement |
|---|---|
| Shorter limits | Ordinary failovers and handovers would show errors. Not built. |
| Each node works out rule F4 itself | It lacks the other copies' answers, and the rule would be written twice. Not built. |
| Give up waiting replies once most copies' links are down | Another guess: a short cut would turn successes into `AMBIGUOUS`. Not built. |
| The controller marks the partition in the map | Built. The waits were 47 and 20 ms, in one run on a busy machine. |

The mark is set when the answers are not decisive, and no live, loaded copy can add enough. Only publishing an active clears it.
If a new epoch cleared it, each return of a node would start another hold.

**Costs.** While a whole cluster restarts, requests are refused until the election ends, where some were held before.
With no Raft majority nobody can set the mark, so writes that were in flight still wait 1.75 s, once.

**Found on the way.** The extra map entries shifted the simulator's seeds, and seed 719 failed. A node was removed and added again,
a late copy of its registration applied, and its process ran on under the old incarnation. It now exits.

**Test.** The scenario `no_request_waits_for_an_election_that_cannot_succeed`.
