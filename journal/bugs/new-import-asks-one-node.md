# `import` failed if the first node died as it started

Rank 3. Fixed.

It ended with "Nothing was imported: Connection refused", which named no address. Nothing was lost, and it could be run again.

**Found by** an independent tester of the operator's tools, a model, in 4 runs of 4.

**Cause.** It chose a node before it began its run, and later asked only that one for the time, once.

**Fix.** It chooses the node when it asks, and tries again for 10 s, as it does when it counts keys. All three readings are repeated together, since a failover between them would hide a gap between the clocks.
The first form also connected to the source again, which retried away the refusal of a load balancer; that one's test caught it.

A second tester (a model) made the node fall silent instead, and the first attempt used up the 10 s, in 3 runs of 3. They now count from its end. `an_attempt_that_times_out_is_not_the_last` fails without that.

**Cost.** Beside a cluster that refuses `TIME`, the error comes 10 s later.

**Test.** `an_import_from_valkey_outlasts_the_first_node_before_the_clocks_are_compared`, in `tests/import/copying.rs`, fails without the fix.
