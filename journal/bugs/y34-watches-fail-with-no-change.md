# Y34: a watch fails though its key has not changed, and arq drops jobs

Rank 1. Fixed.

arq watches a new job's key, and takes a nil from `EXEC` for a duplicate. Deleting a few thousand other keys cost it 6 of 661 jobs, and drains cost up to 15, with no error.

**Found by** an independent tester who used stock job queues (a model).

**Cause.** There were two.

- An absent key counted as changed once tombstones newer than the watch were purged. A table purged them as soon as they outweighed its keys, which in a small table took milliseconds.
- A watch named its table by a random number, which no other copy shared.

**Fix.** Rule W11, in `seats/src/table/watch.rs`. Tombstones are not purged for their weight for 32 to 40 s, in memory or on disk. A watch names a branch and seqno, and each tenure gives the table its history. That leaves out the branches before a forced election or recovery: the client may have read a write, after its `WATCH`, that is now lost. The site's turn is part of the watch, so a switchover ends it.

A `WATCH` that itself deleted an overdue key just after an election also guessed too low a seqno for that change, and failed.

| Other way | Against it |
|---|---|
| Keep tombstones only where a watch is open | Replicas do not know of watches, so a drain would still fail some. |
| A list of deleted keys' hashes beside the tombstones | It is a second record of the same thing, and is written at every deletion. |
| Put the history in the table's logged state | It changes a format, and the log already has it. |

These were judged on paper.

**What is left.** A node that is short of memory or disk keeps tombstones for only a second or two, so a longer watch of an absent key can fail there. A client that goes straight to the nodes cannot take its watch to another node, and gets nil. Nor does a watch pass between a node of 0.8.0 and a new one.

**Cost.** A small table with heavy churn keeps up to 40 s of tombstones while its node has room, as a large one always did. Each tenure starts with one more task. No format has changed: gateways pass the same three fields on unread.

**Tests.** `seats/tests/table/watches.rs` checks 100 seeds against a model, with failovers, rolled-back prepares, snapshots, logs that go back, and switchovers. `tests/gateway/watches.rs` has deletions, a drain, a kill and a forced election on real nodes.
