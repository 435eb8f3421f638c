# A `WATCH` from before a forced election overwrote a later sale

Rank 1. Fixed.

A client watched a free seat, and its node hung. After `force-election`, another client bought the seat. The node returned, and the first client's `EXEC` succeeded.

**Found by** a tester of the core, a model.

**Cause.** A watch was a bare seqno. A forced election sets seqnos back, so the sale looked older than the watch.

**Fix.** Applied changes go back only when a table is replaced. A watch now names its table, and fails on any other. Naming the forced epoch would have covered only this one way of going back.

**Cost.** A watch also fails if its node has meanwhile taken a whole snapshot of the partition.

**Test.** `a_watch_outlasts_a_catch_up_but_not_a_table_that_went_back`.
