# Setting slow clocks right in a rolling restart, beside a dead node, ended holds early

Rank 1. Fixed by [the boot record](../boot-record.md), which also shows why reboots cannot be. The rest of this entry is from before that.

If most clocks are slow and one node of three is down, setting the other two right and restarting them one by one ends holds early by the clocks' error,
even with clean stops. `status` warns of it, and [the docs](../cluster-time-rules.md#clocks-that-are-apart) say how long to wait before any start.

A tester, a model, found it by doing what `status` advised. Three nodes were 300 s slow, and node 2 was dead. Node 1 was set right and restarted, then node 0.
All 20 seats were sold again, 25 s into holds of 240 s. With node 2 up, none was. 0.3.0 does the same.

## Cause

Node 1's step alone is a minority's, so the lag stays, and its new steady clock takes the step up. Once node 0 is set right, only it shows a lead:
`wall_lead` counts from the earlier half only if all peers answer. The lag is never raised, and node 0's restart drops the last steady clock with the old time.

## What changed

Only the advice. It told the operator to restart, and named no risk. It now says: before you start or restart any node, stop making holds and wait as long as the longest lasts.
Bringing the missing node back first [is not safe either](new-advice-to-bring-a-node-back-ends-holds.md): if its clock was set right, it and node 1 outvote node 0.

The test, which passes now, is `slow_clocks_that_are_set_right_in_a_rolling_restart_end_no_hold` in `tests/surroundings/clocks/doubt.rs`.

## The attempt at a fix, undone

Counting from the earlier half was added for [two halves that cannot outvote each other](../cluster-time.md#what-the-simulator-showed). When all answer, it moves
the lag only if half of the steady clocks are behind. With a member missing, one steady clock of three is enough. The attempt dropped the condition that all answer.

| Case, with node 2 dead in the first two | With the condition | Without it |
|---|---|---|
| The tester's steps | 20 of 20 sold again | 0 of 20 (1 run) |
| Only node 1 is ever wrong: it starts 300 s slow, is set right and restarts. Holds of 20 s, read after 25 s. | Over (1 run) | 295 s left (3 runs of 3) |
| The simulator's 2,500 default seeds | All pass | 9 fail: "a minority of the clocks raised the lag (T1)". The first is 602. |

So it cures this case, but lets a single wrong clock lengthen every hold by its error. For a machine that boots in 1970, that would be decades.
That breaks the promise for a minority of wrong clocks, in a likelier case, to mend one in which most clocks were wrong.

No rule on the running nodes' clocks can serve both. In each case two wall clocks and one steady clock show the later time, the other steady clock shows the earlier,
and the third node is silent. In the first the holds must stay, and in the second they must end. Which process is newer does not settle it either: the older
may have been frozen for the gap, and the newer restarted with a right clock.

Not tried: holding back the clean stop of the node with the earlier time. It would also hold back the restart that mends the second case, and would not help
with a kill, or with a node that returns set right. Also not tried: recording in the map that a minority has stepped, before that node may stop.
