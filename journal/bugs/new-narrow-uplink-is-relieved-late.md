# A node with a narrow uplink keeps its last active for a second too long

Rank 2. Fixed.

**Found by** the scenario `a_node_with_a_narrow_uplink_always_gives_up_its_actives`, in CI. Other fixes changed what its seeds draw, and in one the node was relieved after 3.4 s, where 3 are promised. 1 of 160 more seeds had it too.

**Cause.** The node's weight fell once, and left it one active. The handovers emptied its links for a moment, so its next report named no queue. Its waits of 270 to 440 ms were then put down to its requests, and at so light a load those count as noise.

**Fix.** In the round that judges a fall, a node that fell for its network keeps that cause.

**Cost.** None that the other scenarios show.

**Test.** That scenario, unchanged.
