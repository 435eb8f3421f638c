# Small changes to large values on disk take a lagging replica past its memory bound

Rank 3, open. It would be worse where a cgroup kills the node. A tester, a model, found it on real nodes.

**How it showed.** Values of 2 or 4 MB each got an `EXPIRE`, while a replica was paused or read slowly. It reached 851 to 2,373 MiB, with a bound of 678.

**Cause.** A run has whole values, so a new expiry loads its value, which then counts as unwritten. Credit and backlogs weigh only the change's 30 bytes. A node that is over its limit withholds credit, but applies what it has.

**Done.** One job also kept the blocks of all its values, and so held each twice. It now releases those that it has not pinned as it goes.

**Not tried.** Holding changes back is not enough, since a checkpoint's image queues behind them. The node must hand a table fewer changes at a time, or a change must carry the size that it loads.

**Test.** `a_replica_stops_loading_values_near_its_limit` is expected to fail.
