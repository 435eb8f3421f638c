# One refused backup of the wrong cluster keeps the real one out of its place

Rank 2. Fixed.

On a place that an earlier version last wrote, one run against a diverged copy was rightly refused. Every later run of the real cluster then failed as "may be a copy".

**Found by** an independent tester of the operator's tools (a model). The [check for a copy](new-drill-backs-up-to-the-original.md) caused it, and no release has it.

**Cause.** A run put its nodes' addresses in `head` with its first write, before the streams had shown whose history it was.

**Fix.** An existing `head` takes addresses only when a run reaches a goal, by which every partition has continued the backup's history. A new place has them from the start.

**Limit.** A run of 0.3.0 drops the addresses, and the place is then unguarded until this version has added to it again.

**Test.** `a_refused_run_does_not_keep_the_real_cluster_from_a_backup_without_addresses` in `tests/backup/histories.rs`.
