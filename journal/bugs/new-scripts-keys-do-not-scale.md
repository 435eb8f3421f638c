# A script's `KEYS` fails beside many keys, in memory or on disk

Rank 1. Fixed. A tester, a model, found both in the fix of [Y36](y36-scripts-lack-keys.md).

**In memory.** Beside 1.3 million sessions, Dramatiq never took back a dead worker's jobs. A script's second `KEYS` sorted all of its database's keys, and was charged 1 KiB for each.
A script now keeps only the keys that start like all its patterns so far, and goes through the table again if a pattern starts otherwise. For Dramatiq that is two or three times.

**On disk.** `KEYS cache:*` over 50,000 values of 1 KB never ended. The search stopped at the first step of 256 keys that lacked a block, and the script then started again.
It now asks for all of the prefix's blocks at once, but not for those inside a collection.

**Cost.** Each pass through the table still takes time in proportion to the partition's keys in memory, within the script's limit. The blocks must fit in a request's 128 MiB.

**Tests.** `a_search_for_dead_workers_sorts_no_other_keys` and `a_script_lists_many_keys_on_disk_in_a_few_attempts`.
