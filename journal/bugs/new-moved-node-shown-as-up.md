# A node that was moved just as it was heard again counted as up

Rank 3. Fixed from cluster version 2. It was a known issue of 0.6.0, found by a model.

**How it showed.** `status` showed the node as up at its new address, where nothing ran, until it was found dead again.

**Cause.** A move left the member's revision alone. So a heartbeat from the old address, or a proposal that rested on one, still brought it back.

**Fix.** A move raises the revision, as a death does. It costs nothing.

**Test.** `a_heartbeat_from_before_a_move_does_not_bring_the_node_back`, in `crates/cluster/tests/cluster/map.rs`.
