# Rebooted machines followed one whose steady clock was behind

Rank 1. Fixed where a peer can tell that the clock is behind. Where none can, [no rule ends it](#what-is-left).

**Found by** the data simulator, as seed 711009 at `f7790548`. A model traced it, and then showed it on real processes.

**How it showed.** The lag rose by 242 ms, though only one clock of three was wrong. On real nodes, a freeze of 2 s behind a cut link made holds 2 s late when the other two rebooted a minute later.

**Cause.** A clock went forward only by answers that it had heard itself, and it needs most members' for that. In the seed, node 2's took 400 ms, so node 1 stayed that far behind for ten seconds.
Node 0 heard both promptly and knew it, but only a clock that is ahead was ever told. Nodes 0 and 2 then rebooted, and [yielded to the one that had kept running](new-reboots-outvote-a-running-clock.md).

**Fix.** A peer that is behind is told too, by `time_passed`. That is the time by which the teller would end a hold itself, so it ends none early.
It is dropped if the clock has gone back since the question, and is not sent while the members' lags differ.

**Rejected on paper.** Calling such a clock a guess again: the rebooted ones would then outvote it, and a step would end holds early.

**Cost.** One new message, sent only to a clock that is behind. 0.6.0 skips it.

**Tests.** `reboots_lengthen_no_hold_beside_a_node_that_thawed_behind_a_cut_link`, and `keeper/tests/relay.rs`.

## What is left

Node 0 has a wrong clock, and sets it by peers whose round trips all take *d*. Those two then reboot.

| | Run 1 | Run 2 |
|---|---|---|
| Until then, messages to node 0 take | *d* | No time |
| And messages from it | No time | *d* |
| So its steady clock is | *d* behind | Right |
| The other two are off for | *t* + *d* | *t*, and their wall clocks step forward by *d* |

Every node reads the same clocks, and gets the same messages at the same readings. A rule that ends a hold on time in run 1 ends it *d* early in run 2.
The same goes for a freeze of *d* that ends too late for a running peer to see it. `reboots_with_right_wall_clocks_beside_a_slow_steady_clock_lengthen_no_hold` is expected to fail.
