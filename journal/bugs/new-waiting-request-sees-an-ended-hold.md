# A request that has waited can find a hold beside a write from after its end

Rank 2. Fixed.

A request that was sent just before a hold ended, and then waited, for example behind a new hold while a clock was in doubt, still found that hold and could confirm it. It also saw other keys' writes from while it waited, so it could show a state that no single moment had. `PTTL` and a script's `TIME` were as old. No seat was sold twice.

**Found by** the tester (a model) who made the last promise check: once in 131,718 requests under clock faults, and then in 10 of 10 with one node of three dead and one clock 0.7 s slow. With right clocks, 0 of 10. 0.4.0 does the same.

**Cause.** A request took a hold to be alive by the upper bound of the [questions asked when it came](../ask-first.md), and ran on the data as they were when its turn came. With right clocks the lower bound has by then passed every request that ran first, which hid the fault.

**Fix.** A shard keeps, for each partition, the latest time that a result has gone by: a write's, a read's or the search's for overdue keys. For the next request, a key whose deadline lies between the lower bound and that time is in doubt. That covers every command, script and `WATCH`, since all read keys in one place. `PTTL` and `TIME` are in doubt unless they can follow that time. The kept time never exceeds the newest round's upper bound, so it goes back when cluster time does.

The first 40 ms are not counted. Right clocks may differ by that much anyway, and without it a healthy cluster would keep rivals for a very short hold in doubt.

**Options.**

- Asking again when overtaken, or going wholly by the newest round. On a busy partition a request that waits for a slow clock is always overtaken, so no new hold would ever start. A hold counts from when it was sent, so its start may stay.
- Counting only the writes that a request reads. A pipeline could then read the later write with one command, and the hold with the next.
- Keeping later requests behind one that is in doubt. One slow clock would then delay every request of the partition.

**Cost.** None while most answers lie within 40 ms. Otherwise a request that was overtaken and meets a hold near its end waits for that end, or gets `TRYAGAIN`. If they stay over 100 ms apart, `PTTL`, and `TIME` in a script or transaction, get `TRYAGAIN` for as long as the partition is busy, where they used to wait and tell an old time. So can [a request that reads many keys](new-reads-of-a-row-starve.md) which keep expiring. That takes a slow clock that only a slow link can outvote, or none can. With right clocks it takes four nodes or more, of which the nearest majority has links that differ by over 100 ms each way.

**Tests.** In `tests/surroundings/clocks/doubt.rs`, `a_read_that_has_waited_shows_no_hold_beside_a_write_from_after_its_end` showed a wrong read, confirmation and `PTTL` without the fix. `a_short_hold_that_waits_for_a_slow_clock_is_granted_on_a_busy_partition` guards against the first option, and `a_request_that_is_overtaken_starts_a_hold_but_tells_no_old_time` tests the rule alone. The simulator had judged a request only by when it was sent. It now counts from the latest write before it too, and seed 4,765 fails that without the fix.

A new tester (a model) found no wrong answer in 166,184 requests under faults, of which 1,372 were overtaken. Its checker found 178 in two runs without the fix.
