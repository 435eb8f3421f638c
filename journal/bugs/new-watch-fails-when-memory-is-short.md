# A watch of an absent key fails with no change while memory or disk is short

Rank 2. Fixed.

If another key of its partition is deleted, the watch can fail a second or two later. arq takes that nil for a duplicate, and drops the job.

**Found by** the engineer who fixed [Y34](y34-watches-fail-with-no-change.md), a model, from reading.

**Cause.** A node that is short purges even young tombstones. The table then cannot tell that the watched key was not set and deleted, so it fails the watch.

**Fix.** If a shortage has purged the tombstones that a young watch needs, `EXEC` gives `EXECABORT`, and not the nil that means another client's write. arq then raises an error. A filter of purged keys would only have made the wrong nil rarer, and takes memory where there is none.

**Test.** `a_watch_that_a_shortage_has_left_in_doubt_is_refused_and_not_failed`. It purges a table as such a node does, and runs no node.

**Cost.** A loop that starts again at nil now meets an error there. A watch of over 30 s still gets nil, as the manual says.
