# A draw that was seeded from `TIME` favoured the keys in memory

Rank 1. Fixed for requests that wait up to 40 ms for the disk.

Half of the tickets won 90% of the draws.

**Found by** a tester of repeated attempts, a model.

**Cause.** Each attempt got a later time, so the script drew again until it met a key in memory.

**Fix.** A request that is put off keeps the time that it was told. It gets a new one in another tenure, after a step of the clocks, when a hold's end is in doubt, or once the old one is over 40 ms behind.

**What is left.** [time.md](../../docs/time.md) promises that `TIME` is within 40 ms of the requests that ran before it on the partition. So after a longer wait the draw is made again.

| Option, weighed on paper | Verdict |
|---|---|
| Keep the time for as long as it takes | A script would find a hold gone at a time at which it had not ended. |
| Refuse the request | Its resend is the same second draw. |
| Keep later requests behind it | That waits for the disk while holding the table, which [has failed](../reads-from-disk.md#a-missing-block). |
| Keep the time while no other request has run | It helps only on idle partitions. Not tried. |

**Cost.** A script that reads from disk can see a `TIME` up to 40 ms before that of a script which overtook it. Each queued request takes 8 bytes more.

**Tests.** `a_request_keeps_its_time_while_its_blocks_are_read`. `a_request_keeps_its_time_through_a_slow_read` is expected to fail.
