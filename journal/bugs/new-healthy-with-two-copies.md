# After a takeover, `status` says healthy while partitions have two copies

Rank 2. Fixed.

The third copies of 36 of 64 partitions waited for memory. `status --wait-healthy` passed, and the next clean stop made them refuse reads.

**Found by** an independent tester of the operator's tools (a model).

**Cause.** A takeover drops the copies of the nodes that it gives up, and `status` looked only at the copies that were left.

**Fix.** `status` is not healthy while a partition has fewer than three copies, or fewer than the nodes that could hold one.

**Cost.** A cluster that grows from two nodes to three is not healthy until the third is filled.

**Test.** `a_partition_that_lacks_a_copy_makes_the_cluster_unhealthy` in `crates/runtime/tests/cluster.rs`.
