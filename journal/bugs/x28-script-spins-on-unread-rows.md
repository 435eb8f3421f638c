# A script that took jobs until none was left failed on disk

Rank 2. Fixed.

**Found by** a tester of repeated attempts, a model.

**Cause.** A `ZREM` that lacked its block removed nothing, so the script met the same job again. Each attempt spun for its whole 50 ms, and found one block.

**Fix.** A script that lacks blocks is stopped once 256 commands in a row have asked for no new one. The number is a guess: small enough to cost a few milliseconds, and large enough for a script to get through one block of small keys.

**Cost.** Each such stop makes a new interpreter. A script with over 256 commands between its missing blocks needs an attempt for each.

**Test.** `a_script_that_lacks_a_block_does_not_spin_until_its_time_is_up`.
