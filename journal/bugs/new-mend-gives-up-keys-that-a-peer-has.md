# One block that no peer had made `mend` give up the keys of all the others

Rank 2. Fixed.

The only current copy had two bad blocks, and a stale copy had the keys of the older one. `mend --accept-data-loss` gave up both blocks' keys, and the stale copy was then overwritten.

**Found by** a tester, a model.

**Cause.** An excerpt was used for all bad blocks or for none, and only one copy's was.

**Fix.** Each key is judged by itself, against the blocks that may hold it, and comes from any copy. [K2](k02-080-mend-takes-collections-whole.md) has the rest.

**Tests.** `a_bad_block_that_is_newer_than_the_other_copy_costs_no_older_blocks_keys` and `three_damaged_copies_lose_only_what_none_of_them_can_supply`.
