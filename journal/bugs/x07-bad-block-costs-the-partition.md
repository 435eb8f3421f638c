# One bad block can cost every write that only its copy had

Rank 1. Open. No fix has been tried.

One bad byte, a dead second copy and [the runbook](../../docs/monitoring.md#after-a-bad-block) lost 3,000 sales, where the block held about 20.

**Found by** reading, and shown by a tester of the runbooks, a model.

**Cause.** A snapshot cannot leave a block out, so the only way on is to give up the whole copy.

**To try.** Send every readable key, and give up only the block's range, after `--accept-data-loss`.

**Test.** `a_bad_block_costs_only_its_own_keys` is expected to fail.
