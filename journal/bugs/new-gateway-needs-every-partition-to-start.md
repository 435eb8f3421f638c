# A gateway does not start while any partition waits

Rank 2. Fixed.

Two of five nodes were down. A gateway whose `--node` spelled them otherwise than the map did not start, and said "cannot count the cluster's keys".

**Found by** a tester, a model, in [the guard against an empty site](new-gateway-reaches-only-an-empty-site.md). No release had it.

**Cause.** The guard counted all the keys, which needs every partition.

**Fix.** A key in the `INFO` of any live node shows that the store is in use. Only if none has one does the gateway need the whole count.

**Test.** `a_gateway_with_a_stale_seed_starts_while_some_partitions_wait`.

**Cost.** None. Such a gateway still waits if all the keys are in partitions that wait.
