# A survivor with an empty disk let the old site go on

Rank 1. Fixed.

A replaced survivor restarted with an empty folder, and the old site took it in. Both sides went on, and 64 of 64 seats were granted again. No release had this bug.

**Found by** the tester (a model) who tried to break the fix for [a forced copy](new-forced-copy-stops-cluster.md), which caused it: the blank node passed for an original.

**Fix.** That fix is undone. The tester's case passes again.

**Test.** `given_up_nodes_stop_although_a_survivor_has_returned_to_them_blank` in `tests/identity/lost_site.rs`.
