# X7: one bad block cost every write that only its copy had

Rank 1. Fixed, except for a run's footer. Found by reading, and shown by a tester, a model.

**How it showed.** One bad byte, a dead second copy and [the runbook](../../docs/monitoring.md#after-a-bad-block) lost 3,000 sales, where the block held about 20.
Two copies with different bad blocks both failed, and neither could rebuild the other.

**Cause.** A snapshot could not leave a block out, so the only way on was to give up the whole copy.

**Fix.** `braidstream mend` fetches the block's keys from another copy. With `--accept-data-loss` it gives up only those. [The design](../bad-blocks.md) has the options that lost, and what is left.

**Cost.** It takes an operator, and a whole snapshot for each other copy.

**Tests.** `a_bad_block_costs_only_its_own_keys`, `two_copies_with_different_bad_blocks_mend_each_other` and the others in `tests/memory/bad_blocks.rs`. `a_bad_footer_costs_no_key` is expected to fail.
