# A third node that starts just as it is removed never leaves

Rank 2. Fixed.

If a cluster of two added a node and removed it before it had a copy, and the node started at that moment, it could still be given its copies. The removal then never ended. Every partition served, with three copies.

**Found by** [the control plane's simulator](../control-simulation.md#the-search-on-040), in seeds 16892 and 99798. A developer (a model) traced both, and repeated it in the controller's model. It has not been shown on real nodes.

**Cause.** `plan_even_out` lets a node that never had a copy [go again](new-moves-to-a-dead-newcomer.md), though only two stay. But no node could take its place, so the plan left the moves to it queued. Only `plan_repair` dropped them, at the controller's next review, which can be 250 ms away. A move that reached its joint phase first went through. The node then had a copy, and nowhere to hand it.

In seed 16892, one of the two other nodes was replaced before that review. The moves then did more than add a copy, so `plan_repair` left them alone.

**Fix.** If fewer than three nodes stay, the removal's plan starts from where the partitions are, and not from the moves to that node. So it replaces each of those moves.
A move can still get further between the plan and its commit. In its joint phase it makes the plan stale, and the removal is refused. If it has ended, the plan takes the copy off again.

**Options.** To refuse the removal was not tried. The planner cannot know whether the node will stay down, so one that never started could no longer be removed.

**Cost.** The removal lists moves that copy nothing, and another rebalance waits until they end. The Raft leader's version decides, so one of 0.4.0 still has the fault. Then run `rebalance --cancel` to keep the node, or add another.

**Tests.** The three tests named `the_removal_of_a_new_third_node_…` in `crates/cluster/tests/cluster/moves.rs` fail without the fix. `a_removal_that_too_few_nodes_hold_up_ends_with_a_cancel_or_another_node` shows both ways out of 0.4.0's plan.

A tester (a model) raced 23 removals on real nodes, and none stuck, but the old build's hang did not show either. A node that first starts after its removal logs that it was removed, and waits to be added, as any new node does.
