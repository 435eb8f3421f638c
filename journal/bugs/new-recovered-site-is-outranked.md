# A recovered site that was promoted last is outranked

Rank 1. Fixed.

A standby's node missed two promotions, one of each site. Then both sites went down, and the standby was recovered from that node and promoted. It sold a seat. When the other site returned, `standby lost` fenced the recovered one, and the other sold that seat again.

**Found by** the engineer who wrote [the simulator of two sites](../which-site-sells.md), a model, from reading.

**Cause.** A promotion that cannot reach the other site goes to the next multiple of 100. The recovered map had generation 0, and so went to 100. The other site had 102.

**Fix.** A recovered site whose generation is a blind one ties with any other seller that has not met it since the recovery. Gateways then wait, and the commands ask the operator to promote the one to keep, as after any two blind promotions.
A blind `promote` at a site that already sells now also moves it to a blind generation. A recovery can bring back a map that sells.

We first meant to let the promotion jump ahead. But the other site may be promoted later still, and would then be outranked. Neither map knows the order, so only a tie is right. It needs no new field.

**Tests.** `a_recovered_site_that_was_promoted_last_is_not_outranked`. The simulator no longer excuses a fenced promotion after a recovery.

**Cost.** If a site that was once promoted blindly is replaced, and then recovered, gateways that list both wait for one more `standby promote`.
