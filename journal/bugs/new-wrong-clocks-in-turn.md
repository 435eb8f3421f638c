# Wrong clocks that were outvoted one at a time spoiled a backup

Rank 1. Fixed.

After a rolling reboot in which each machine came up with its clock 8 days behind, a backup refused the last 8 days' moments as having come twice, and
`--drop-older-than 7d` deleted one that was 12 s old. Leaps of two nodes' monotonic clocks, at different times, did the like.

**Found by** a tester, a model, who tried to break [the fix for unnoticed steps](new-unnoticed-step-back.md). That fix caused it, so 0.3.0 does not have it.

**Cause.** A node's turn ran from the first to the last time that its own clock had shown, also before that clock was corrected. The backup took the median of the
nodes' accounts. That outvotes a minority of accounts, but an account outlives its fault, so nodes that were wrong at different times made a majority.

**Fix.** A turn holds only what most members bore out at the time. A process's first turn begins when most have answered, and no earlier than their clocks say. A turn ends
at the latest time that most had reached, or by the node's own clock if that is at most the time between two rounds of answers later. The backup no longer stretches
a node's present turn up to the goal.

| Option | Why not |
|---|---|
| The backup takes the times that most accounts share | Two nodes that booted 8 days behind share those days. |
| End a turn at the node's own time when answers last agreed | A leap between a question and its answers goes unseen for a round, and would be in the turn. |
| Never believe the node's own clock | The last 200 ms before a true step back would come twice and not be refused. |

**Cost.** Two more selections among the readings in each review. No format changes.

**Limit.** A leap of less than the allowed silence, 1 s in a cluster of up to 8 nodes, is believed. If most nodes have one between two goals, that much may be refused,
and counts as age, for each such leap.

**Tests.** `nodes_that_boot_days_behind_one_by_one_cost_no_moment` and `nodes_that_leap_days_ahead_one_by_one_cost_no_moment` in `tests/backup/clocks.rs`. Both fail without the fix.
