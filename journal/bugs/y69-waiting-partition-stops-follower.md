# One waiting partition stopped a restarted follower

Rank 2. Fixed.

It copied 0 of 48 sales in the other partitions.

**Found by** an independent tester, a model.

**Cause.** At its start it checked every place with the source's active.

**Fix.** It checks those that have one. The others' streams compare histories when they open, before anything is applied.

**Test.** `a_follower_starts_while_a_partition_of_its_source_waits`.

**Cost.** None. The first copy from a source that was once a standby still needs every partition.
