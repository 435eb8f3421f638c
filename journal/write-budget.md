# One budget for a node's writes

Each table could stage 4 MiB and one change more, and nothing added the tables up. A change is also copied about eight times on its way to the disks.
So [short requests](bugs/k65-small-requests-take-much.md) and [long ones](bugs/k66-large-requests-and-tls.md) could both take a node past its bound.

| Option | Verdict |
|---|---|
| Make all of a shard's writes wait while it has too much staged | A few partitions with slow replicas would stop the rest. |
| Count staged items toward fullness | That goes round by the link thread, which is busy with those very changes. |
| Reserve only for large changes | A port thread has 65,536 requests open. Any threshold worth having, times that, is over the bound. |
| Charge every change to its connection | A lock and a lookup for each write, also when memory is plentiful. |
| One total, and a reserve that is shared out by connection (kept) | While the total is under its limit, a small write only reads it. |

**How it works.** The shards share a count of what their tables have staged, and tell each other in steps of 64 KiB. A write asks for its request's length before it is evaluated, and
for more if its change turns out to stage more (`Table::bytes_to_stage`). With no room its result is dropped, and it is set aside like a request whose reply has no room. A change may
start while any of the budget is left, so the largest gets its turn.

Once the budget is spent there is a reserve, of which a connection may hold a share of what is left. It has its own count, or one change of 16 MiB would use it up. Sharing it by
partition was rejected: a loader has thousands.

The budget is never more than the room under `memory_limit` and 4 MiB, by the shards' own count of the data. That does not apply once the partition is full, or deletions would wait for
room that only they can make. A prepare that was given up stays charged at a quarter, since its log keeps it. In full, a few partitions with no majority would stop all large writes.

The same budget holds back [a loader](bugs/k63-loader-stops-buyers.md), for which it follows the rate of commits.

**Cost.** A change that finds no room after it was evaluated is evaluated again. A change over 256 bytes is decoded once more. The on-sale was not timed.

**Not counted.** What one evaluation takes before its size is known: up to 48 MiB for each table thread that is running.

**The full-size tests** of `tests/memory` ran once each in a release build, on four cores of a machine with a load of about 90. Seven of the eight passed. `expiry_keeps_up_with_holds_of_many_seats`
stored 857,962 keys in its one partition, where 720,000 are allowed. To compare, we ran it once more on each version: 0.3.0 stored 644,750, and this one 418,837. We suspect the load, and have not shown it.
