# A write gets OOM just as the merges that it waited for end

Rank 3. Fixed.

**Found by** CI. On a crowded machine, `overwrites_wait_for_merges_that_have_fallen_behind` failed 4 runs of 24, and 2 of 24 with `b84861e8`.

**Cause**, by reading. The merges' thread lowers the size of the files, and the rounds' thread measures the disk later. In between, the node saw no waste and no room, and so called itself full.

**Fix.** A node that waits for merges goes on waiting while it has no room, for up to the same 5 s as before. The test then passed 24 runs of 24.

**Test.** `a_node_is_not_full_between_a_merges_end_and_the_next_look_at_its_disk`.

**Cost.** If merges make no room, `OOM` can come 5 s later, and deletions wait that long.
