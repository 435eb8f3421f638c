# A loader's write was admitted too late to commit

Rank 2. Fixed.

Beside full links, a write that had waited for room was now and then answered `AMBIGUOUS` in place of `TRYAGAIN`. No release had the pace that this belongs to.

**Found by** CI, in `a_loader_that_outruns_the_links_delays_only_itself`. It failed 3 to 7 runs of 100. We first blamed the machine's load, and then the longer pace for disks, but the build before that failed as often.

**Cause.** Such a write [runs only if three recent commit times fit](../write-pace.md) in what is left of its 1.5 s. Each shard measured those by itself. A trace showed one that had had no turn lately
believing in 7 ms, where the others measured 200 to 330. It admitted a write that was about 1.5 s old, with 250 ms left. The more shards a node has, the likelier that is.

**Fix.** The shards share the measure, as they share the links and the budget.

**Cost.** A write that is given up in one partition now shortens, for a few seconds, how long held-back writes wait in all shards, and not only in its own.

**Tests.** That one, and `a_shard_with_no_commit_of_its_own_goes_by_the_others` in the node crate.
