# Y36: Dramatiq never recovers a dead worker's jobs

Rank 1. Fixed.

Dramatiq's upkeep script takes back a dead worker's jobs, and then calls `KEYS`. Scripts had no such command, so the script was undone. 8 of 8 jobs were stranded, and one `send` in a thousand raised.

**Found by** an independent tester who used stock job queues (a model).

**Fix.** A script may call `KEYS` in databases 1 to 15, each of which is in one table. It sees the script's own writes, and only keys that its user may read. In database 0 it could list only one partition, so it is still refused there.

Dramatiq calls it once for each process that has died, producers included, and the table also has a share of database 0's keys. So a script goes through the keys in memory [a few times](new-scripts-keys-do-not-scale.md), and its later calls search a sorted list. On disk a call reads only the keys that start like its pattern. Running `SCAN`'s steps was the simpler way, but it would go through the whole table for each call, and start again for each block that it lacks.

**Cost.** The first call takes time in proportion to the partition's keys in memory, within the script's limits. A node of 0.8.0 still refuses it.

**Tests.** `a_script_lists_its_databases_keys_wherever_they_are` and `a_script_searches_for_each_of_many_dead_workers`, in `seats/tests/commands/backlogs.rs`.
