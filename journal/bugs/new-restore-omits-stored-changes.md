# A restore left out what a restarted follower had stored

Rank 1. Fixed.

While some partition had no active, a restarted `backup --follow` stored the other partitions' sales. A restore without `--until` lacked them all, though the manual says that they count.

**Found by** a model, who listed it as a known issue. The first test below shows it on real processes.

**Cause.** After any snapshot, the newest state ended at the last goal, and no goal is reached while a partition waits. That rule guarded against one case:
after a forced election a partition is emptied and filled again, and only a goal shows when it is whole.

**Fix.** The newest state has every segment. The guard now applies only to a partition that was emptied after the last goal: it keeps its earlier keys, unless a whole image has followed.

**Cost.** None. The marker of an unfinished restore has one more field.

**Tests.** `what_a_restarted_follower_stores_while_a_partition_waits_is_in_the_newest_state` in `tests/backup/outages.rs`, and
`a_partition_that_was_emptied_after_the_last_goal_keeps_its_keys_until_it_is_whole_again` in `seats/backup/src/replay.rs`.
