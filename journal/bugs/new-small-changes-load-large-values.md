# Small changes to large values on disk took a lagging replica past its memory bound

Rank 3, fixed. It would have been worse where a cgroup kills the node. A tester, a model, found it on real nodes.

**How it showed.** Values of 2 or 4 MB each got an `EXPIRE`, while a replica was paused or read slowly. It reached 851 to 2,373 MiB, with a bound of 678.

**Cause.** A run has whole values, so a new expiry loads its value, which then counts as unwritten. Credit and backlogs weighed only the change's 30 bytes. A node that is over its limit withholds credit, but applied what it had.
One value for many keys expands in the same way.

**Fix.** A change has a note if the values that it leaves take over 16 times its length. A replica takes such changes into its log a MiB of values at a time, and only while it is not overrun and its tables' backlog, which now counts those values, is short.
A batch is checked whole before it is cut, and no piece commits what a later one aborts.

| Option | Why not |
|---|---|
| Hold the changes back at the table | A checkpoint's image queues behind them, and only a checkpoint frees the memory. |
| Let the image pass them | It would be of an earlier seqno than the log asked for, and a restart would load them all. |
| Log the whole value | `tail` and keyspace events would show another effect, and an `EXPIRE` would cost the links megabytes. |
| Weigh each such change by the partition's largest block | One large value would slow every `EXPIRE` there. |

**What is left.** Changes that expand up to 16 times have no note, so the 8 MiB of credit on a link can still become 128. Nor has any change before cluster version 3.

**Tests.** `a_replica_stops_loading_values_near_its_limit`, the scenarios `expansion`, and the simulator, in which a fifth of the changes claim to expand.
