# Y11: over 1,024 gateway threads starve a partition

Rank 3, fixed. A tester, a model, found it.

**How it showed.** 2,000 gateway threads counted in one database. With no fault, writes failed, and some waited 12 s.

**Cause.** A table kept 1,024 sessions, so each fence pushed out another thread's before it was used. A gateway that learnt of that sent its next fence at once, which made its other clients' writes on their way ambiguous.

**Fix.** Memory [bounds sessions](../session-memory.md). A table's own bound is 16,384, which its state's chunk needs, and it finds a session by binary search. A lane with nothing in doubt waits for its writes' answers before it sends a fence.

**Tests.** `a_crowd_of_gateways_pushes_out_no_session_that_is_in_use`, and `a_write_that_is_on_its_way_when_its_session_is_forgotten_gets_no_error`. The second now also passes without that wait, since a later fix lets a write await its own answer behind a fence.

We had four crowded cores. There the tester's script fails even as a control: 2,000 threads that dial at once leave the nodes no CPU. With one node, and gateways that start in turn at a lower priority, 0.8.0 failed 2,187 of 3,781 writes. The fix failed none of 96,267.

**Cost.** A lane that must renew its session holds new writes until those under way are answered.
