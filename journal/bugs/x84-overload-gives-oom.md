# X84: an overloaded node stops for seconds, and answers OOM with room to spare

Rank 2, fixed. A tester, a model, found it.

**How it showed.** Three nodes with a limit of 128 MiB shared three cores with an on-sale of 200,000 writes/s. A node's rate fell to 0 for 12 s, its checkpoint thread was idle, and small writes got `OOM`.

**Cause.** There were four. Each row is one or two runs of that load on a busy machine, with the fixes above it.

| Cause | Fix | Longest gap | `OOM` |
|---|---|---|---|
| | None | 9.4 s | 32 |
| A round asks for three images at a time. Each waited for a turn of every other table, and eviction waited for all searches for overdue keys. | Tables that a checkpoint awaits, and eviction, each get every fourth turn of upkeep. | 9.9 s, 10.7 s | 0 |
| The searches' reads shared one line with the requests'. | They have their own line. | 19 s | 0 |
| Staged expiries count against the write budget, but never wait for it. Each of 341 tables could stage 2 MiB, so no write was let in. | A shard stages 4,096, plus about as many as it has new keys in flight. | 1.8 s | 0 |
| A node was full after 5 s at its limit, whether or not a checkpoint had been written. | It is full 5 s after a whole round that began at the limit. | | |

On a quiet machine, in three runs each, the longest gap was 14.6, 8.8 and 10.3 s on 0.6.0, and 0.29, 0.15 and 0.26 s with all four fixes. The rate past the limit still falls: see [X85](x85-backlog-outlasts-restarts.md).

**Wrong guesses.** We took the first for the whole cause. It freed the memory, and the gap stayed. We then blamed the line of reads, by arithmetic alone, and that fix gained nothing here. It is kept because a thousand searches can queue 12,000 blocks. Printing what each refused request had waited for showed the budget at once.

**Cost.** A node whose checkpoint hangs answers `TRYAGAIN` to all writes, deletions too, for as long as that lasts. With commits of 100 ms and no new keys, a shard deletes at most 40,000 overdue keys a second.

**Tests.** `a_checkpoint_waits_only_for_its_own_tables_tasks`, `eviction_does_not_wait_for_the_search_for_overdue_keys`, `neither_line_waits_for_all_of_the_other`, `deletions_that_are_not_applied_stop_the_search`, and `a_late_checkpoint_gives_no_oom` on a real node.
