# X7: one bad block cost every write that only its copy had

Rank 1. Fixed, except for [what a gap costs](../gaps-in-runs.md#what-is-left). Found by reading, and shown by a tester, a model.

**How it showed.** One bad byte, a dead second copy and [the runbook](../../docs/recovery.md#bad-blocks) lost 3,000 sales, where the block held about 20.
Two copies with different bad blocks both failed, and neither could rebuild the other.

**Cause.** A snapshot could not leave a block out, so the only way on was to give up the whole copy.

**Fix.** `braidstream mend` fetches the block's keys from another copy. With `--accept-data-loss` it gives up only those. [The design](../bad-blocks.md) has the options that lost, and what is left.

**Cost.** It takes an operator, and a whole snapshot for each other copy.

**Tests.** `a_bad_block_costs_only_its_own_keys`, `two_copies_with_different_bad_blocks_mend_each_other` and the others in `tests/memory/bad_blocks.rs`.

## A bad footer

A start could not open a run without its footer, or place the copy without the entries around the newest run. So one bad byte there cost the whole copy.

**Fix.** Each layer with a run ends with a duplicate of those records. Its place follows from what the manifest already says, and an older layer simply has none.

| Option | Verdict |
|---|---|
| Work the footer out from the keys | The purge point and the uncommitted records after the run are in no key. |
| A copy in the manifest | Those records can take megabytes, and the manifest is rewritten often. |
| **A duplicate in the layer** | Kept. It has its own sector only from 128 KiB on, since that would double the smallest layers. |

**Cost.** A layer's uncommitted records are written twice, and one of 128 KiB or more takes a further 4 KiB.

**Tests.** `a_bad_footer_costs_no_key`, and `crates/log/tests/store/bad_layers.rs`.
