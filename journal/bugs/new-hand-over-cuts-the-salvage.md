# A move of the active cuts the salvage short

Rank 1, after several faults. Fixed.

Of three nodes, one was down, one lost its disk, and the third had a bad byte in its log. After `force-election --accept-data-loss`, 99,384 and 97,336 of the 200,000 keys that were written after the gap were lost, with no further fault. The cluster was healthy and logged nothing. The manual had promised those keys ([K1](k01-080-damage-costs-later-writes.md)).

**Found by** a tester, a model.

**Cause.** Only the elected copy had the salvaged keys, in memory, and it wrote them 1,024 at a time. Once a peer had caught up, 60 ms later, the leader moved the active back, and the rest were freed.

**Fix.** They are logged with the branch record, and commit together with it. [K1](k01-080-damage-costs-later-writes.md) has the options and the cost.

**Tests.** `a_gap_in_the_only_current_log_of_three_costs_no_later_write` and `a_crash_at_any_moment_costs_none_of_the_salvage`.
