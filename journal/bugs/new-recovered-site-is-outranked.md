# A recovered site that was promoted last is outranked

Rank 1. Open.

A standby's node missed two promotions, one of each site. Then both sites went down, and the standby was recovered from that node and promoted. It sold a seat. When the other site returned, `standby lost` fenced the recovered one, and the other sold that seat again.

**Found by** the engineer who wrote [the simulator of two sites](../which-site-sells.md), a model, from reading.

**Cause.** A promotion that cannot reach the other site goes to the next multiple of 100. The recovered map had generation 0, and so went to 100. The other site had 102.

**Not tried.** A recovery could jump the generation, like the map's other counters. But a recovered site that had been replaced would then outrank its successor, so only a promotion may use the jump. That needs a new field of the map.

**Test.** `a_recovered_site_that_was_promoted_last_is_not_outranked` is expected to fail.
