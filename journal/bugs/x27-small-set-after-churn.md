# A set of 1,000 could not be read once millions had passed through it

Rank 2. Fixed.

`SMEMBERS` and `HGETALL` got `TRYAGAIN` after 1.5 s, on an idle node.

**Found by** a tester of the tools, a model.

**Cause.** Members are in the order of their hashes, so tombstones lay between all the live ones. The walk searched for each live row in turn, and the request started again at each missing block.

**Fix.** There are two kinds of tombstone.

- That of a member which came and went within one run hides nothing. The index already says how many rows each block creates and removes, so a walk skips the blocks that do neither.
  Such a block may also hold a row's newer value, so after a skip each live row is looked up through the filters. No format changed.
- Others hide a row in an older run, until a merge. A walk that meets 1,024 in a row goes on by searches, and one that lacks a block starts the next ones beside it.

**What failed.** Searching ahead only when a search itself lacked a block took 71 attempts for 1,000 members left of 200,000, since the short walks between the searches still missed their blocks one by one.

**Tests.** `a_small_set_is_read_in_a_few_attempts_after_many_members_have_passed_through_it` and `a_set_that_has_lost_most_of_its_members_is_read_in_few_attempts`.
`a_walk_gives_the_new_values_in_blocks_that_create_no_row` and `churn_in_stretches_of_any_density_leaves_the_same_answers_on_disk` check the answers.
