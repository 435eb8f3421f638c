# An old, blank disk took the votes of a recovered cluster

Rank 3. Fixed. Found by the control simulator, in about one seed of 6,000.

**How it showed.** After a recovery, one node got back a disk from before it, which had no log yet. Other voters said that another process had claimed their vote, and no leader was elected again.

**Cause.** Such a disk forgets its lineage at a start, but kept the runs that it had heard of (rule F5). A recovery numbers runs anew, so the old ones outbid the running ones.

**Attempt.** In `9f252967` the Raft file named the log of its runs, and a blank node hid them until it had rejoined that log, or forgot them in another.
The six failing seeds passed, but a founding amid kills never ended in seed 38755, so it was reverted. Blank founders exchange runs before they have any lineage, which the attempt had overlooked.

**Fix.** A disk with no log forgets its runs at a start, as it does its lineage. It is then just an emptied disk, and it was no witness before either, so no voter has relied on its record.
That needs no name for the log, and so covers founders that have none yet. Numbering a recovery's runs beyond the old ones' reach was the other option, but a drill's runs would then outbid the real cluster's.

**The seeds** were run on `2fa49833`, where each still failed, and again with only this fix.

| Seeds | Trace | With the fix |
|---|---|---|
| 6779, 11467, 13073, 19443, 32610, 36191, 57605, 77234, 77788, 89601 | The two traces are the same up to the first claimed vote. | They pass. |
| 61318, 1000000145 | A recovery, an old disk, and a claimed vote within 0.1 s of its start | They pass, but differ from the founding on, so that shows little. |
| 79992 | Another cause. Of two voters, one is moved, and is then put back at its old address. It rightly advises no `recover`, since it could be a snapshot. The manual does, but the simulated operator only read the node's advice. | It still failed. The operator now follows the manual there, and with only that change it passes. |

With this fix and [provenance](../provenance.md), 24,000 new seeds passed: 100000 to 111999 on `e3150e6f`, and 200000 to 203999 and 300000 to 307999 on `2114b54d`.
At the old rate, about four would have failed.

**Test.** `a_disk_that_was_blank_before_a_recovery_takes_no_vote_from_the_survivors`.
