# `restore` and `import` ran out of open files

Rank 3. Fixed.

Each of their threads connects to every node. With the usual soft limit of 1,024 files, 32 threads and over 30 nodes, they could fail for want of descriptors, at every attempt.

**Found by** a developer, a model, as a lead. Another reproduced it with a lower limit.

**Cause.** Only `node` and `bench` raised their soft limit.

**Fix.** Every command raises it to the hard limit.

**Test.** `a_low_soft_limit_of_open_files_stops_no_restore` in `tests/backup/refusals.rs`.
