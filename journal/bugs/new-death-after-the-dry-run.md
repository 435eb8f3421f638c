# `--accept-data-loss` accepted the loss of a node that the dry run had not listed

Rank 1. Fixed.

If another node died between the dry run and the real run, the real run printed the longer list and went ahead at once.

**Found by** a tester (a model), as a lead.

**Cause.** The two runs are two processes, and the second knew only its own plan.

**Fix.** Each run has the running nodes remember which nodes it listed as dead, empty or damaged. The real run refuses if it needs more than the last list had, and shows its own. A run that
succeeds clears the list. A code to copy from one run to the other would have broken every script that gives the flag today.

**Cost.** After an old dry run, a real run with no dry run of its own is refused once. The list is in memory, so it is gone if every node restarts between the two.

**Test.** `a_node_that_dies_after_the_dry_run_is_not_left_out_unlisted` in `tests/identity/forcing.rs`.
