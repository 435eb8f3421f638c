# `status` did not say that a copy had writes which its active lacked

Rank 2. Fixed. A tester of 0.6.0, a model, [found it](../final-check.md#what-failed).

**How it showed.** After two old disks had lost a write, the copy that had it returned. `status` said only that it had not caught up, for ever.

**Cause.** The copy rightly refused to roll back, but told only the log.

**Fix.** The copy remembers that for the epoch, and `status` gives the cause and the way on.

**Cost.** Such a node is not ready, even if the copy is proven.

**Tests.** `committed_records_are_discarded_only_after_a_forced_election` and `any_doubt_about_one_node_makes_the_cluster_unhealthy`.
