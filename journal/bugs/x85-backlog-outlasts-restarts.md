# X85: a backlog outlasts the restarts that caused it

Rank 2, open. A tester, a model, found it.

**How it showed.** Three nodes with a limit of 128 MiB, and several times as much data, shared three cores with an on-sale that they could hold. All were restarted four times. The backlog was still growing 40 s later.

**Cause.** We counted what each refused request had waited for. It was mostly the write budget, which only applying a change frees, and up to 19,000 such tasks were queued in a shard. Four things kept them there.

| Cause | Fix | Writes/s in the 40 s after the restarts |
|---|---|---|
| | None | 23,000, 19,000 |
| A table did one task a turn however far behind it was, and each waited for its own blocks. | It joins up to 16 KiB of changes in one job. | Not run alone |
| While a task waited for blocks, so did its partition's requests. | They wait only for tasks from before their gate. | 26,000, 25,000 |
| Thousands of waiting writes were tried again at no charge to their lane, so they all went before each job of upkeep. | Such a turn is charged, and prefetches no keys. | 28,000 |
| Each time a block was due, the search for overdue keys looked up all its confirmed holds again. | It skips those that it has found replaced. | 33,000 |

Each row has the fixes above it. The load was 32,000 writes/s on tmpfs. Other work took a changing part of the cores, so the figures are rough.

**What is left.** The last run still ended with a backlog of 155,000. In one pair of runs at 36,000 writes/s, it was 372,000 with all four fixes, and 249,000 on 0.6.0.
Late buyers' holds are evicted and then expire. So there were three times as many expiries as before the restarts, and ten times as many block reads, and the cores stayed full.
Each copy reads the block of a key that it deletes, for [its size](x42-holds-shrink-the-counted-size.md). Leaving that out while a table is behind has not been tried.

It needs no restart. On 0.7.0, three nodes with a limit of 768 MiB carried 32,000 writes/s of long holds, which took 1.7 times that limit. They collapsed 29 s and 91 s after the first holds came due, in two clusters, and neither recovered.
Block reads rose from 0.3 or 0.5 a write to over 1.3. These are single runs on a crowded host.

With expiry from lists and no reads for sizes (`ea633cf3`), one run at 44,000 writes/s still took only 19,000, and ended with a backlog of 472,000. A node read at most 3,800 blocks a second. Builds were using the same physical cores, and we did not profile it.

With [even rounds](../even-rounds.md) and paced actives (`4f36a163`), two runs took 28,000 and 25,000, and ended with backlogs of 325,000 and 373,000. The brake was off after the first 10 s, and the node that we watched mostly read under 1,500 blocks a second.
The cores were 90% busy, two thirds of that in the workers, with no function over 5%. A write cost about 100 µs, while 10,000 to 20,000 requests a second were refused. One node had no actives for 15 s. Builds again shared the physical cores.

**Why it does not clear.** We counted each node's work in three further runs, of `121f299e` and of the same with [help between workers](../backlogs.md). They took 32,000, 17,000 and 30,000 writes/s, the second on crowded cores.
For the first 5 to 15 s the quieter two took 50,000 to 70,000 a second, until the holds of that time left memory. From then on the backlog stayed near 5 to 7 s of the load, for two reasons.

- **A buyer who is that late has lost the hold**, which lasts 5 to 10 s. The confirmation is rightly refused, and counts as no write. So 25,000 writes/s, or 4/7 of the load, can mean that every request is answered.
- **Each request is then dearer.** No hold ends early, so by arithmetic they need about all of the 128 MiB, and are evicted. Late nodes read 0.5 to 0.9 blocks for a write and expired 1.1 to 2.8 keys, where their calm peer read 0.02 and expired 0.13.
  With the same CPU, that peer took 17,500 writes/s, and they took 5,700. Their profiles differ only by those lookups.

So the load has two stable states, and these cores can carry only the cheap one. We expect no order of jobs to change that. It takes far cheaper lookups, memory for whole holds, or a client that drops what is stale.

**What failed.** We expected the fixes of [X84](x84-overload-gives-oom.md) to end it. At 44,000 writes/s the backlog was 443,000 to 558,000 with them (`8df7b4b2`), and 189,000 to 447,000 on 0.6.0, in three runs each.

**Tests.** Those in `crates/node/src/shard/job/tests/backlogs.rs`, and `the_search_for_overdue_keys_looks_up_a_confirmed_hold_only_once`.
Expected to fail: `a_replica_reads_no_block_to_apply_the_expiry_of_holds`. It counts the reads for sizes. The backlog itself shows only near a machine's own limit.

The new order of jobs failed `writes_resume_within_two_seconds_of_a_silent_failure`, which demanded that a pause make some request fail. Nothing promises that: a node that has the map in time redirects them all.
The test now demands that 80 or more of the paused node's 90 requests are refused or redirected, and that one has waited over 5 s.
