# X30: an expiry keeps its blocks after a move

Rank 2, fixed. A tester, a model, found it.

**How it showed.** An active moved while it read blocks to expire a large hash's fields. The old node then refused larger reads until it restarted.

**Cause.** Only the search's next attempt let go of its blocks, and a replica makes none.

**Fix.** The end of a tenure lets go of them.

**Test.** `an_expiry_lets_go_of_its_blocks_when_its_active_moves`, which was an expected failure.
