# A switchover moves an expiry by the link's delay

Rank 1. Fixed for sites up to 20 ms apart, and open beyond.

`PEXPIRETIME` differed by 1 to 4 ms between the sites.

**Found by** the [promise check](../promise-check.md#the-repeat), by a model.

**Cause.** The difference between the sites' clocks is measured over the link, and rounded so that no hold ends early.

**Fix.** If the measurement is within 20 ms of the difference that keeps the Unix time, the follower takes that one.

| Option | Verdict |
|---|---|
| Keep the Unix time whenever the measurement allows that the clocks agree | A delay of *d* on the way to the standby reads exactly as a lead of *d* there. Holds would then end up to *d* early, with no bound. |
| Give each key two times, the stated one and the one that counts | It changes every format that has an expiry, and `TIME` would pass a live key's `PEXPIRETIME`. Not built. |
| **Keep it within a margin** | Chosen. A hold may end 100 ms early, of which right clocks use 60. |

**What is left.** Between sites that are further apart, expiries are later by the delay. So is that of a batch whose reading was slow.

**Tests.** `a_near_standby_has_the_same_expiry_to_the_millisecond`, and its twin for a far one, which is expected to fail.

**Cost.** If the standby's clocks lead by up to 20 ms, a hold that crosses a switchover is shorter by that lead. It was never shorter before.
