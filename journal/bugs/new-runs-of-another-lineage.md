# An old, blank disk took the votes of a recovered cluster

Rank 3. Open. Found by the control simulator, in about one seed of 6,000.

**How it showed.** After a recovery, one node got back a disk from before it, which had no log yet. Other voters said that another process had claimed their vote, and no leader was elected again.

**Cause.** Such a disk forgets its lineage at a start, but kept the runs that it had heard of (rule F5). A recovery numbers runs anew, so the old ones outbid the running ones.

**Attempt.** In `9f252967` the Raft file named the log of its runs, and a blank node hid them until it had rejoined that log, or forgot them in another.
The six failing seeds passed, but a founding amid kills never ended in seed 38755, so it was reverted. Blank founders exchange runs before they have any lineage, which the attempt had overlooked.

**Test.** `a_disk_that_was_blank_before_a_recovery_takes_no_vote_from_the_survivors` is expected to fail.
