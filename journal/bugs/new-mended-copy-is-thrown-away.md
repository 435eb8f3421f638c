# The only sound copy was ignored by `mend`, and then emptied itself

Rank 1, after several faults. Fixed. The emptying came with the fix of [K46](k46-080-active-dies-while-it-mends.md), and was in no release.

A node was killed just after a `mend` that lost nothing. Another copy with a bad block was elected. When the node returned, `mend` called it too old, and a restart of the active made it discard itself. Six sold seats were lost.

**Found by** a tester, a model.

**Cause.** The mending's seqno was in no other log, so its excerpt fitted none. And the guard against discarding asked whether the active had failed, which a restart forgets until the block is read again.

**Fix.** Such a copy also names the record before its mending, and its excerpt counts from there. It discards nothing: a whole snapshot replaces it in one step, and an active with a bad block cannot finish one. The guard is deleted.

**Test.** `a_mended_copy_stays_whole_until_the_new_active_has_sent_all_of_its_own`.
