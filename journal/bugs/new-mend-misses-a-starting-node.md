# `mend` gave up keys beside a node that had just started

Rank 1, though it takes a bad block and `--accept-data-loss`. Fixed.

A node with a sound copy started 0.5 s after the command. `mend` exited with 0, and 20 sales were gone from every copy.

**Found by** a tester, a model, on real processes.

**Cause.** It asked which nodes were loading only once, before it read every block of the partition. It also took a running node of 0.6.0, which cannot supply keys, for one that lacks them.

**Fix.** It looks again after it has asked the other copies. Each holder that runs then must be the same process that had loaded before, and must know the request.

**Cost.** One more `status` for each partition that no copy could mend.

**Test.** `no_key_is_given_up_if_another_copy_starts_loading_meanwhile` in `tests/memory/bad_blocks/absent_nodes.rs`. The refusal beside 0.6.0 has none in CI, which has no such program.
