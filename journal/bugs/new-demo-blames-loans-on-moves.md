# `demo` blamed the balancer's handovers on its rebalance

Rank 3. Fixed. No data or answer was wrong.

Near its machine's limit, `demo` failed with about 20 kB of "catch-up data for unmoved partitions".

**Found by** two of five runs on 32 cores, at 620,000 writes a second. We did not trace those two runs.

**Cause.** The cluster [hands over actives](../../docs/operations.md#slow-and-busy-nodes) of busy or slow nodes, with or without a rebalance. Each handover opens new streams,
and whatever the new active has logged by then counts as catch-up. The demo took all such bytes for the work of its moves.
We traced each copy in two runs that had such bytes, on 12 cores of a crowded machine:

| Run | Unmoved copies with catch-up data | Their partitions |
|---|---|---|
| 300,000 writes a second, with no fault | 2, with 24 bytes each | One, which was lent and had a new epoch |
| 60,000, while one node stuttered for 2 s | 1,422, most with under 50 bytes | All were lent or at home on the slow node |

By reading, we found the same mistake in the count of moved actives. It missed one that its new home had lent to an old copy.

**Fix.** The demo notes which partitions the map shows as lent, or with a slow home. If one also has new streams, each copy may receive 400 bytes for each change that it lacked.
Any other byte still fails the demo. A new line says how many actives were handed over. The load, its calibration and the waits are unchanged.

**Cost.** On those partitions, resent data goes unnoticed if it fits in that allowance, which grows with the length of the rebalance.

**What is left.** Moves slow down as lag grows, and the demo waits until no node is overloaded. So a rebalance can last as long as an overload, and any client error in that time fails the demo.

**Tests.** `relief_accounts_only_for_the_changes_that_a_handed_over_copy_lacked`, `only_a_loan_or_a_slow_home_is_relief` and `an_active_that_is_not_at_its_new_home_has_moved_only_if_it_is_lent`.
