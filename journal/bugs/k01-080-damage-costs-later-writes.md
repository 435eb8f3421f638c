# K1: damage in the only current log costs all later writes

Rank 1, after several faults. **Open.** A known issue of 0.8.0, found by a developer, a model. The partition refuses until an operator accepts the loss.

**Cause.** A copy is a state and the unbroken series of changes after it. Loading stops at the first gap, since the replication layer has no way to hold a log with a hole.

**What we weighed for 0.9.0.** This was done on paper, and nothing was built.

| Option | What stands in its way |
|---|---|
| Go on after the gap, and apply what comes | An edit of fields, rows or an expiry builds on a value that the gap may have replaced. The result would be a value that no client wrote. |
| Apply only the later changes that replace a key whole | Right for those keys. But the log also has records that never committed, and the entries that say so may be in the gap. It would need the copy's history too. |
| The same, as new writes after a forced election | The most promising. The set-aside files still have the later log, so a command could replay its committed whole writes, and list the keys whose edits it had to leave out. It needs a reader of the journal that starts in its middle. |
| Parity for the log | It moves the case to one more sector, and adds a block to every commit. |

**Test.** `two_bad_sectors_of_a_layer_without_a_run_do_not_cost_its_copy` is expected to fail.
