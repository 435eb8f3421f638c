# A third node that starts just as it is removed never leaves

Rank 2. Open.

If a cluster of two adds a node and removes it before it has a copy, and the node starts at that moment, it can still be given its copies. The removal then never ends. Every partition serves, with three copies. Run `rebalance --cancel` to keep the node, or add another, which takes its place.

**Found by** [the control plane's simulator](control-simulation.md#the-search-on-040), in seeds 16892 and 99798. A developer (a model) traced both, and repeated it in the controller's model. It has not been shown on real nodes.

**Cause.** `plan_even_out` lets a node that never had a copy [go again](new-moves-to-a-dead-newcomer.md), though only two stay. But no node can take its place, so the plan leaves the moves to it queued. Only `plan_repair` drops them, at the controller's next review, which can be 250 ms away. A move that reaches its joint phase first goes through. The node then has a copy, and nowhere to hand it.

In seed 16892, one of the two other nodes was replaced before that review. The moves then did more than add a copy, so `plan_repair` left them alone.

**Options.** Neither was tried.

- Refuse the removal. The same request ends well if the node stays down, and the planner cannot know whether it will. So a node that never started could no longer be removed.
- Drop the moves to the node in the removal's own plan, as `plan_repair` does later. That is the likely fix. It must also cover a move that enters its joint phase between the plan and its commit.

**Tests.** `the_removal_of_a_new_third_node_ends_though_the_node_starts` is expected to fail. `a_removal_that_too_few_nodes_hold_up_ends_with_a_cancel_or_another_node` shows both ways out. They are in `crates/cluster/tests/cluster/moves.rs`.
