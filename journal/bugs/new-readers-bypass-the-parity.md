# Carrying a layer over, and merging a run, did not use a restored sector

Rank 1, fixed. A model found the first in reading the code, and another found the second in looking for more. 0.6.0 has no parity.

**How it showed.** Both were shown on the store with a fake disk, not on real nodes. Each began with one bad sector, which a start had worked out from the parity.

- A copy that was too busy to give an image could never leave that layer behind. A second bad sector in it would then have cost the copy.
- A merge failed on that sector and marked the run as damaged, though it could have written a sound one.

**Cause.** Both opened the file on the disk, and restored sectors are in memory. So did the rebuilding of an index.

**Fix.** All three open it through `Files::open`. Only the scrubber still reads the bad sector, in order to report it.

**Cost.** None.

**Tests.** `a_layer_that_is_carried_over_has_its_restored_sector` and `a_run_that_is_merged_has_its_restored_sector`.
