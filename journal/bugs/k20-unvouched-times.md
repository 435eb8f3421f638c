# With a slow or frozen node, a restore had later writes

Rank 1. Fixed.

A restore to before a deletion lacked the deleted seats, if one node's clock was slow while another node was down, or if a node had been frozen for 0.6 s.

An independent tester of the backup commands, a model, found it.

**Cause.** A change carried its active's own guess at the time, and a replay believed it. The backup's goals had the same fault: of two
answers to `TIME` it took the lower, and so began a stretch 20 s too early, over moments that it already had.

**Fix.** The nodes now ask most members before they evaluate a request, and give its change a time that those vouch for, or else mark it.
The backup treats a marked change as it does a snapshot: the stretch ends, and the moments up to the next clean goal are refused.

A goal's time comes from `TIME`, which is now vouched for or refused, so one answer is enough. It may be 60 ms ahead, which would claim
writes that were still to come. So the backup asks again until `TIME` is 60 ms later, and only then reads the commit points. A plain
sleep would let the backup's own clock decide. While no node can tell the time, goals are still reached without one, so that a restore
without `--until` keeps getting the newest writes.

| Option for a marked change | Why not |
|---|---|
| Place it between its neighbours' times | Times in a partition need not rise, and an idle partition has no neighbours. |
| Refuse in the replay, when one is met | `--list` would show moments that cannot be restored. |
| **End the stretch** | Chosen. It is the rule for snapshots, and adds nothing to the format. |

**Cost.** No moment is added while too few answer to outvote a wrong clock, and a first backup cannot finish then. Each goal takes 60 to 120 ms longer.

**Tests.** In `tests/backup/clocks.rs`: `a_slow_clock_in_a_bare_majority…`, `a_frozen_node…` and `writes_whose_time_nobody_vouches_for…`.

**Under load.** Eight clients wrote for 70 s to three nodes, while the nodes and the follower were frozen, leapt and killed, and a wall clock was slow beside a
dead node. Each restore was judged against the clients' record. In two runs 183 moments were tried, mostly around the faults: none was wrong, and one, in a
killed follower's gap, was refused. Without faults none of 22 was refused. In one such run of version 0.2.0, 67 of 111 were wrong.

**A lead that was not shown.** A node whose clocks leap an hour might have hidden acknowledged writes, by stamping a change far ahead.
`a_node_whose_clocks_leap_hides_no_acknowledged_write` passes on version 0.2.0 too. A vouched time cannot be ahead, and the test stays as a guard.
