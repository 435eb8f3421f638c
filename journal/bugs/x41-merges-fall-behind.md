# X41: merges fell behind, and nothing slowed the writers

Rank 2. Fixed. Found by a tester, a model.

**How it showed.** 78 MiB in 4,096 partitions were overwritten, on a disk whose reads take 0.5 ms. The folder passed 4 GiB. On a smaller disk, half of the overwrites got `OOM`.

**Cause.** Every brake went by the log's length, and the rounds kept that short.

**Fix.** Writes wait while merges are at work and the checkpoint files take over 2.25 times the data plus three files. A tight disk gets no such files. The data is the most since merges were last idle, so a large deletion makes nobody wait. Nor do files that only a reader holds, or that the plan finds to be mostly live.

**The margin is thin.** The first case now takes 2,128 MiB of 2,240 allowed. "Keep no spare files while merges are behind" gave 2,099, in one run each, and was taken back. What fills the rest at the peak was not traced.

**Cost.** Writes that outrun the merges stop for a whole batch of them, which can be many seconds, and get `TRYAGAIN` meanwhile.

**Test.** `overwrites_wait_for_merges_that_have_fallen_behind`.
