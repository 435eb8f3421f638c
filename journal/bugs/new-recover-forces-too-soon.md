# `recover` gave up on its forced elections while the nodes settled

Rank 3. Fixed, by our reading.

**Found by** CI, once, on a machine with nine times its load.

**Cause.** Both attempts came within 150 ms, as the survivors were linking again. Each time the list of losses changed between its dry run and its order. We guess that other partitions' elections made it undecided.

**Fix.** Four attempts, a second apart.

**Test.** None forces it. `the_survivors_of_a_site_are_not_filled_past_their_memory_limit` met it.
