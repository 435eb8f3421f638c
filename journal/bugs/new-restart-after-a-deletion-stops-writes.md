# A restart after a large deletion stopped all writes

Rank 2. Fixed. It came with [X41's fix](x41-merges-fall-behind.md), and no release had it.

**Found by** the tester of that fix, a model. It deleted 80% of 2 GB, and restarted the node 8 s later. Writes stopped for 5 s, or for 35 s if reads took 0.5 ms.

**Cause.** The brake goes by the most data since merges were last idle. A restart forgot that, so all the deleted data passed for a backlog.

**Fix.** Files that a start finds do not count, if they are mostly waste. That allowance shrinks as they are freed. Saving the old size would have changed the manifest, and 0.6.0's folders would still lack it.

**Cost.** Each restart of a node whose merges are behind lets its files grow by one more allowance. The disk's room still bounds them.

**Test.** `waste_that_was_found_at_a_start_makes_nobody_wait_unless_it_grows`, in `crates/log/src/space.rs`.
