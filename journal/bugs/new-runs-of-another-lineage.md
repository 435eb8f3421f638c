# An old, blank disk took the votes of a recovered cluster

Rank 3. Fixed. Found by the control simulator, in about one seed of 6,000.

**How it showed.** After a recovery, one node got back a disk from before it, which had no log yet. Other voters said that another process had claimed their vote, and no leader was elected again.

**Cause.** Such a disk forgets its lineage at a start, but kept the runs that it had heard of (rule F5). A recovery numbers runs anew, so the old ones outbid the running ones.

**Fix.** The Raft file says which log its runs are of. A blank node sends none until it has rejoined that log, and forgets them if it joins another. Within one log they stay, since a plain restart must forget nothing.

**Cost.** The Raft file has a new field, which 0.6.0 skips.

**Test.** `a_disk_that_was_blank_before_a_recovery_takes_no_vote_from_the_survivors`.
