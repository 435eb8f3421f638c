# An import's rehearsal passes a source that does not fit

Rank 3. Fixed.

`import --dry-run` passed 60 MB for nodes with a limit of 30 MiB. The real import, after the applications had been stopped, failed halfway with `OOM`.

**Found by** an independent tester of the operator's tools (a model).

**Cause.** The first scan read every key's size, and compared none with the cluster's room.

**Fix.** It adds the sizes up by slot, and fails if the partitions of any node come to more than its `memory_limit`. The sum is a lower bound, so nothing that fits is refused.
It leaves out a large hash's index and the keys that the cluster has already, so a close fit can still end in `OOM`.

**Test.** `a_valkey_that_does_not_fit_is_refused_in_the_rehearsal` in `tests/import/refusals.rs`, which fails with the program of `9a762b6`.
