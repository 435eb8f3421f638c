# K26, in Y90: one restart leaves a backlog

Rank 2. Open. It is traced, and one fix has failed.

**Found by** a tester (a model), once. Three nodes of one core held four times their `memory_limit`, and carried 62,000 writes/s. One was down for 10 s. From 20 to 35 s after its return, the cluster took 0.68 of that rate.
On a crowded machine it took 1.13 and 0.74 of a control's rate, but that control was overloaded too. At 45,000 writes/s the node was healthy 4.8 s after its start, and the cluster collapsed 22 s after that.

**Cause.** Two things follow each other.

1. **The survivors are overloaded until the returned node has caught up.** Two nodes cannot carry 80% of what three do. They keep all the actives until the last copy is in step, and send the missed records slowly while their own requests wait.
2. **A node that is behind with its applying stays so.** That needs no restart. At 60,000 writes/s, two nodes went on evaluating while their unapplied changes grew from 1 to 30 MB in 8 s. That is nearly the write budget, which only applying frees.
   They then took 0 to 5,000 writes/s each, of 17,000, and refused 13,000 a second as too late to commit. In a profile each gave 13% of its core to applying, 6% to compaction and eviction, 27% to taking requests in and refusing them, and 0.3% to evaluating.
   Tasks get half of upkeep's turns, and upkeep half of the shard, however full the budget is.

These runs came before the balancer's rewrite, and before nodes that evict kept their free memory.
With those, on a quieter machine, the control carried its 62,000 writes/s. After the restart the cluster took 0.82 of that, but with a p99 of 10 s and 47,000 refusals a second, so the backlog had not cleared.

Later, with [partial rounds](y04-dead-indexes-fill-the-memory.md) and [the changes for overloads](../overload.md), the tester's script passed once at 50,000 writes/s, with 0.95 of its control's rate. The backlog had gone 25 s after the start.
But the next change of hot sections then overloaded one node, which refused 10,000 requests a second, and the control's did not. At 62,000 it still fails, with 0.75 of the control's rate and 52,000 refusals a second.

**What failed.** [Handing actives back before the catch-up has ended](../returns.md#what-did-not-pay) moved the overload to the returned node.

**To try.** Give applying most of the shard while writes wait for the budget.

**Test.** Expected to fail: `a_backlog_stops_growing_soon_after_a_restart`, in the controller's model. It shows only the first cause, and is told how slow the catch-up is. The second rests on CPU time, which the simulators do not model.
