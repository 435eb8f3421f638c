# A follower reached both sites, and left both selling

Rank 1. Fixed.

A follower that started after a promotion fenced nothing, and advised `flush` for the promoted site. A running one reported a small lag while its standby, recovered from an old map, was selling.

**Found by** an independent tester, a model.

**Cause.** `join` looked for a replaced site only at `--node`, and the running follower only for a later turn.

**Fix.** Every command starts by fencing whichever site was replaced. A follower whose standby has gone back joins it again.

**Test.** [The simulator](../which-site-sells.md) failed in 2,452 of 20,000 seeds. `a_follower_that_starts_after_a_promotion_fences_its_source` runs real nodes.

**Cost.** Each command reads the partitions of a site that does not sell once more.
