# The advice to bring a node back first could sell a seat twice

Rank 2. Fixed.

Where clocks were apart, `status` and the manual said to bring a missing node back first, with its clock as it was. If that clock had been set right before the node died, its return ended holds early.

**Found by** a tester (a model), in 3 runs of 3. All three clocks were 300 s slow. Node 2 was set right and died, and node 1 was set right and restarted. Node 2 was then started, and a seat was sold again 14 s into a hold of 200 s.

**Cause.** The advice assumed that the missing node had the earlier time. The nodes that run cannot know that.

**Fix.** One rule, with no exception: before you start or restart any node, stop making holds and wait as long as the longest lasts. Advice that depends on the missing node's clock was rejected, since it is easy to get wrong.
No rule of time has changed, so a start without that wait [still ends holds early](new-restarts-beside-a-dead-node-end-holds.md).

**Cost.** The operator also waits where a start would have been harmless.

**Test.** `a_node_that_is_started_as_status_advises_ends_no_hold_early`, in `tests/surroundings/clocks/doubt.rs`.
