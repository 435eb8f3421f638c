# `verify` took nodes past their memory bound

Rank 1, since the kernel could have killed a node. Fixed.

Five idle nodes each had 1.1 to 1.6 GiB of keys, mostly on disk, and a `memory_limit` of 256 MiB. During `verify` they reached 1.0 to 1.37 GiB, against a bound of 845 MiB.

**Found by** a tester (a model), on five machines.

**Cause.** Each marked copy got a blocking thread of tokio's, and a mutex let one of them run at a time. Each freed its read buffers, but the allocator keeps some
freed memory for each thread, and tokio keeps an idle thread for 10 s. That came to about 1.3 MiB a thread below. Slower digests made `verify` mark more copies
before the first were done, so the cost grew with the data, until tokio's limit of 512 threads. Raft's disk writes use the same pool.

The first guess, that all the digests held their buffers at once, was wrong: a waiting snapshot has none.

**Fix.** One `digest` thread does them all. It takes the newest mark first, and keeps one waiting mark for each partition, so a second attempt does not wait behind the first.

| Three alternating runs each | Threads that `verify` added | Resident MiB that it added |
|---|---|---|
| Before | 230, 485, 190 | 318, 605, 261 |
| After | 0, 0, 0 | 4, 4, 0 |

These are test builds, just after a restart: three nodes on two busy cores, with 256 partitions, 305 MiB of seats each, and a limit of 64 MiB.

**Other readers** of a whole node do not start a thread for each partition, going by their code. Snapshots for `backup`, `tail` and refills go one at a time on each link, through the pool of 32 `read` threads.
`SCAN` and `KEYS` use that pool too. The scrubber has one buffer, on the `checkpoint` thread.

**Tests.** `verify_does_not_take_a_thread_for_each_partition` in `tests/memory/on_disk.rs` fails without the fix. A test in `crates/runtime/src/digests.rs` checks the order.
