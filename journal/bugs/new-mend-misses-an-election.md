# `mend` reported success during an election, and mended nothing

Rank 3. Fixed. No release had it.

**Found by** CI: `no_key_is_given_up_while_another_copy_is_loading` failed once.

**Cause.** A failed active wins each new election, but meanwhile the map names no active. `mend` took that for "no active has failed".

**Fix.** It waits up to 10 s for such elections, and fails if one goes on.
It also waits for nodes that are loading. Without that, `a_change_that_needed_a_bad_block_costs_no_other_key` was once refused over a node that had finished meanwhile.

**Cost.** That wait.

**Test.** The same one, unchanged. It meets the election only in some runs.
