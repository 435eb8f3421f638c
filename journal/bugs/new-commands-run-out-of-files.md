# `restore` and `import` ran out of open files

Rank 3. Fixed.

Each of their threads connects to every node. Past the soft limit, which is often 1,024, threads waited for each other's descriptors, and a run could fail.

**Found by** a developer, a model, as a lead. Another reproduced it with a lower limit: on three nodes a restore still got through with 8 files, and failed with 5.

**Cause.** Only `node` and `bench` raised their soft limit.

**Fix.** Every command raises it to the hard limit.

**Test.** `a_low_soft_limit_of_open_files_stops_no_restore` in `tests/backup/refusals.rs`.
