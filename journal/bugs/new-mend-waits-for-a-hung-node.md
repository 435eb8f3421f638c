# `mend` waited an hour for a hung node

Rank 2. Partly fixed.

**Found by** an independent tester, a model. 0.8.0 had it too.

**Cause.** It asked every holder of the partition, even one that `status` called down, and never came to the sound copy.

**Fix.** It passes over a node that has not answered its status. It gives up no keys while that node's port takes connections. Our first form lacked that check, and a second tester lost two seats beside a node that was paused for 10 s.

**Test.** `mend_does_not_wait_for_a_copy_whose_node_hangs`.

**What is left.** A node that hangs while it is being asked is still awaited. Run the command again. That has no test.
