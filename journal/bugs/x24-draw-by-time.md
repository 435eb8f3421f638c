# A draw that was seeded from `TIME` favoured the keys in memory

Rank 1, fixed.

Half of the tickets won 90% of the draws. After the first fix, reads of 60 ms still did that: the keys on disk won 30 of 400.

**Found by** a tester of repeated attempts, a model.

**Cause.** Each attempt got a later time, so the script drew again until it met a key in memory. The first fix kept the time for only 40 ms, since [the manual](../../docs/guarantees.md#time) promises that `TIME` is within 40 ms of the requests that ran before it on the partition.

**Fix.** A request that has read `TIME` keeps that time, whatever it waits for. The partition's requests that are over 40 ms later wait for it, so the promise holds.
Expiry does not wait: it goes by that limit, or a stream of such scripts would starve it. The request gets a new time only in another tenure, or after a step of the clocks.

| Option | Verdict |
|---|---|
| Keep the time, and let others pass | A script would find a hold gone at a time at which it had not ended. |
| Refuse the request | Its resend is the same second draw. |
| Keep the time while no other request has run | It helps only on idle partitions. |
| Make others wait for any request that tells a time | `PTTL` and `XADD` pick no keys by it, and would stall their partitions for nothing. |
| **Make others wait only for `TIME`, and only after 40 ms** | Kept. We had rejected waiting because it [holds the table](../reads-from-disk.md#a-missing-block). This does not: commits, stale reads and other partitions go on. |

We feared that a stream of such scripts would fall ever further behind, as each 60 ms of reading admits only 40 ms of arrivals. But a request that has waited starts at the present time, not at that of its arrival, so all that waited run together.

With reads of 60 ms, the keys on disk now won 176 of 400 draws, in one run.

**Cost.** While a disk takes over 40 ms, a script that reads `TIME` and a cold key stalls its partition for the rest of the read, and at most 1.5 s.

**The other ways to draw again.** A second draw is harmless only if what was drawn had no part in causing it. We went through every place that drops a result:

| Why it was dropped | It favoured | Now |
|---|---|---|
| No room for the reply, or for the change | Small keys | It keeps its time, and later requests wait. |
| No room for a write that had already waited for its blocks | Keys in memory | The same |
| Whether a hold had ended was in doubt | Keys that were not about to expire | It keeps its time, until most members have reached that. |
| A later answer lowered the bound on when it came | Keys in memory | It keeps a time that is up to 60 ms ahead, as any request may. |
| The time itself was in doubt | None | It gets a new one. |

Waiting brought two new hazards, which we found by reading.

- A client that does not read its replies would stall the partition. So while it is behind, such a script is dropped with its time, even if its reply is small. Only a reply of over 32 MiB, or a node that is out of reply memory, still makes others wait.
- The write budget has a line, and the writer at its head may be waiting for the script. So the script does not join the line again.

Letting such a script overdraw the budgets would stall nobody. But any number can be waiting for blocks at once, so the overdraft would have no bound. That was not built.
These waits were tested in one shard with set clocks. No share of draws was measured for them.
With reads of 2 ms and a hashed seed, the keys on disk won 1,009 of 2,000 draws on real nodes. With the bare time as the seed they won 162 of 400, which another tester traced to that seed's repeating in step with the test's pause.

**Tests.** `a_request_keeps_its_time_through_a_slow_read`, and those in `crates/node/src/shard/job/tests/kept_times.rs`.
