# X83: moves never end on busy disks, and a drain fails between far racks

Rank 2, fixed. A tester, a model, found it.

**How it showed.** Four nodes with equally slow disks took writes flat out. 9 of 16 tiny moves never ended, and `rebalance` said that they were filling copies. With racks 200 ms apart, `drain` moved no active, and said that no other copy could take them.

**Cause.** There were two.

1. Every handover got 300 ms, and its pause 500 ms. It needs one commit and two round trips.
2. The controller forgot a proposal after 250 ms. If Raft was slower than that, a handover that had drained meanwhile got its election *behind* its own withdrawal. The active had taken writes again, so it won with the longest log, and those writes got `AMBIGUOUS`.

**Fix.** The map counts an epoch's withdrawn handovers, and each doubles both limits. That count replaces one that only the Raft leader had, and gives `rebalance` and `drain` the true reason. The controller allows at most 1 s plus twice the active's disk wait and shortest round trip, so a successor that lags cannot stop a partition whose commits are quick. A handover whose withdrawal has been proposed is never completed.

| Option | Verdict |
|---|---|
| Estimate the limits from the reported delays | Not built. The active and the controller would each have an estimate, and where they differ the pause ends before the election. |
| Double the limits, and nothing else | Built first. The far drain took 19 s with five `AMBIGUOUS` in one run, and failed in the next, after twelve elections that the old active won. That showed the second cause. |
| Double them, and keep to a withdrawal | Kept. The far drain took 5 s with no error. |

**Cost.** A partition pauses for up to 1 s, and not 300 ms, at each attempt to hand it to a copy that lags. If the Raft majority is lost during a fifth attempt, the pause ends by itself only after 8 s. Each partition still wastes its first attempt where 300 ms cannot be enough. A node of 0.6.0 does not lengthen its pause. At 200 ms apart, the longest gap was 1.3 s in a drain.

**Tests.** `a_node_is_drained_between_far_racks` on real nodes. In the model, `a_handover_gets_longer_each_time_while_commits_are_slow`, `a_lagging_successor_pauses_quick_commits_for_at_most_a_second` and `a_handover_that_drains_while_its_withdrawal_is_on_its_way_starts_no_election`.
