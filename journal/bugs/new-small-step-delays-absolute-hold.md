# An absolute hold taken just after a small step forward ended late

Rank 3. Fixed.

If most wall clocks, but not all, stepped forward by under 500 ms, a `PXAT` hold that was taken before the map had the step could end late by the step, and `TIME` was behind by it.

**Found by** the simulator, once an auditor of [the admitted risks](../admitted-risks.md), a model, stopped excusing steps forward: in 1 seed of 8,000, a step of 384 ms. A tester, a model, then saw it on real nodes: with one stepped node dead, `TIME` stayed about 297 ms behind for over 4 s.

**Cause.** A rest of [K10](k10-absolute-hold-after-a-step.md). The request goes on with the first majority that answers. If that included a clock which had not stepped, the lag was doubted only past 500 ms.
The leader raises the lag only for a step that it hears from most members, so a dead one prolonged that.

**Fix.** A Unix time is converted only once most answers show a wall clock that is at most 90 ms ahead of the lag. That is the 30 ms which the lag may lack, and 60 ms by which right clocks may differ.
While the members that answer cannot outvote a clock that is further ahead, `status` says so.

| Option | Why not |
|---|---|
| Wait for the live members, and then go by the old lag | It leaves the case that the tester saw. |
| Go by the clock that is ahead | If it alone is wrong, the hold ends early. |
| Excuse a lead that the dead member was seen to outvote | Clocks step one after another. The second may step and then die. |
| Name every clock that is 90 ms off, in a whole cluster too | It would warn before the refusals. But `status` would turn unhealthy, and stop rolling restarts, for an error that does no harm yet. |

No fix can serve both cases. With one node of three dead, "one clock is 400 ms ahead" and "two are, and one of them is dead" give the same answers, and need deadlines that are 400 ms apart.

**Cost.** While too few run to outvote a wall clock that is 90 to 500 ms ahead, `TIME` and absolute expiries get `TRYAGAIN` after 1.5 s. They were served before. In a cluster of two nodes that is so until the clock is set right.
When enough run, they wait for one more answer. Relative holds are as before, and clocks within 60 ms of each other refuse nothing.

**Tests.** `a_small_step_that_too_few_nodes_show_makes_no_absolute_hold_late` in `tests/surroundings/clocks/doubt.rs` fails without the fix, and the test after it shows that right clocks are served.
The simulator excuses no step forward any more. Without the fix it then failed 1 seed of 10,000.
