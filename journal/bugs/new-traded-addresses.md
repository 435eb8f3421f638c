# Nodes that came back on each other's addresses never started

Rank 2. Fixed.

Nodes that had traded addresses each exited, because the other still owned its address.

**Found by** an independent tester of the operator's tools, a model.

**Cause.** A registration is refused if the map has its address for another member, even a dead one. In a cycle nobody can go first.

**Fix.** A node that runs at a dead member's control address registers in its place, by a new command. The map gives that member the addresses that the node has left, so no member is without one,
and the last of a cycle finds its own. If most voters have traded, there is no leader. They wait for [the operator's word](../operators-word.md), which records all the addresses in one step.

**Cost.** Until the dead member registers, `status` shows it at an address where it may never have run.

**Tests.** In `tests/identity/copies.rs`, `a_cluster_whose_nodes_have_all_traded_addresses_starts_on_the_operators_word` and `two_nodes_of_five_trade_addresses`.
