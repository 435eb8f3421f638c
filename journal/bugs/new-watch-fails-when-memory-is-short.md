# A watch of an absent key fails with no change while memory or disk is short

Rank 2. Open.

If another key of its partition is deleted, the watch can fail a second or two later. arq takes that nil for a duplicate, and drops the job.

**Found by** the engineer who fixed [Y34](y34-watches-fail-with-no-change.md), a model, from reading.

**Cause.** A node that is short purges even young tombstones. The table then cannot tell that the watched key was not set and deleted, so it fails the watch.

**Not tried.** A small filter of the purged keys' hashes would make it rare. Or `EXEC` could give an error in place of nil when it cannot tell.

**Test.** `a_young_watch_of_an_absent_key_stands_while_memory_is_short` is expected to fail. It purges a table as such a node does, and runs no node.
