# `status` advised a rebalance that could move nothing

Rank 3. Fixed.

After a rebuild had put two copies in one rack for lack of memory, `status` said that `rebalance` mends that. It moved nothing.

**Found by** a tester (a model), with three racks of two nodes at 68%, one of which was lost and removed.

**Cause.** The advice came from the map alone.

**Fix.** The Raft leader checks whether any such copy fits in a rack that lacks one, by the planner's own test. If none does, `status` names the racks that need a node or memory. `status --json` has them as `full_racks` in each of the `rack_risks`.

**Cost.** `status` asks the leader one more question while such a risk lasts.

**Test.** `a_rack_is_called_full_while_a_rebalance_can_give_it_no_copy` in `crates/cluster/tests/cluster/memory.rs`.
