# A returning node passes its memory bound, and a slow `tail` makes writers get `OOM`

Rank 2. Open.

A node that was down while its partitions grew takes all that they gained, past its limit and its bound, at every start. And while a slow `tail` or backup reads the snapshot of a
large partition that is being rewritten, writes get `OOM` far below the limit.

**Found by** an independent tester under stress (a model). They are two faults.

## The returning node

**Cause.** It is data, and no leak. In the tester's case the node had 1,350 MiB of data at a limit of 512, and held 1,630 MiB at most. Only a node with a link can say that it is full, so one that is
down holds no write back. When it returns, its copies are in the map already, and only moves ask for room (`room_for_copies`). It has written them to its disk, so each later start loads them again.
It takes partitions that meet on that node alone, or other nodes with higher limits: otherwise they would be full first.

**Options, none built.**

| Option | Against it |
|---|---|
| Keep charging a node that is down for its partitions, and refuse their writes at its limit | The controller would need every large partition's size and each absent node's limit. A dead node would cause `OOM` until it is replaced. |
| Let a full node put off snapshots | The copy stays behind, and its partition has two copies. If another then fails, no write commits until the snapshot is taken, not even the deletion that would make room. So a snapshot that a majority needs must still be taken. |
| Have the controller turn a copy that is far behind into a move | Moves already wait for room, and `status` already says so. It needs a new rule for dropping a copy of a live node. |

The last is the one to build.

## The slow observer

**Cause.** A snapshot shares the table's pages, and keeps every value that is overwritten until it has sent that page. It is given up only if it makes no progress for 10 s. So each slow observer
can keep one more whole copy of the partition, for as long as it reads. In the test below each observer adds the 64 MiB of the partition, and the sixth takes the process to its ceiling. The node is then
full, and compaction frees nothing. The process keeps its bound.

**Options, none built.** Ending observers' snapshots at the ceiling is simple, but an observer that is slower than the rewriting would never finish. It is better to move the unread rest to a file, as
`WeakFrozen::spool` does for a checkpoint when a table is replaced. That function knows only the latest snapshot, keeps the table until all is written, and stops the node if the disk is full. It
would have to take every snapshot, work in steps, and end only the stream on an error.

**Tests.** `a_node_that_returns_takes_no_more_than_it_has_room_for` and `slow_observers_cost_no_writes` in `tests/memory/uncounted.rs` are expected to fail.
