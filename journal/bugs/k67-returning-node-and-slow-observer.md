# A returning node passes its memory bound, and a slow `tail` makes writers get `OOM`

Rank 2. Fixed.

A node that was down while its partitions grew took all that they had gained, past its limit and its bound, at every start. And while a slow `tail` or backup read the snapshot of a
large partition that was being rewritten, writes got `OOM` far below the limit.

**Found by** an independent tester under stress (a model). They are two faults.

## The returning node

**Cause.** It is data, and no leak. In the tester's case the node had 1,350 MiB of data at a limit of 512, and held 1,630 MiB at most. Only a node with a link can say that it is full, so one that is
down holds no write back. When it returns, its copies are in the map already, and only moves asked for room. It takes partitions that meet on that node alone, or other nodes with
higher limits: otherwise they would be full first.

| Option | Verdict |
|---|---|
| Keep charging a node that is down for its partitions | A dead node would cause `OOM` until it is replaced. |
| Have the controller turn a copy that is far behind into a move | Our first choice. But the streams open before the controller hears of the node, and it needs a new rule for dropping a copy of a live node. |
| Send no snapshot to a node that is full | It would fill up, refuse all its partitions' writes, drop the half snapshot, and begin again. It would also never get the deletions that it missed. |
| Let the active compare its table with the node's room | Several actives would each take the same room. |
| The active says how large its table is, and the copy's node decides (kept) | To the rest of the system, a copy that declines is one whose stream is not open. |

**Fix.** When a stream needs a snapshot, its active sends an `offer`. The node reserves the growth, or closes the stream and asks again a second later. A snapshot that adds nothing needs no room.
The limit has a sixteenth and 4 MiB to spare, or an emptied node of a full cluster could not be refilled. Older nodes skip the message, so the protocol's version stays.

If the partition cannot commit without that copy, it is taken whatever the room: not even a deletion could commit otherwise. Two offers in one epoch must say so, since every copy
looks needed until another has opened its stream. That rule was too narrow: a tester stopped such a partition with a [hung disk](new-declined-copy-and-hung-disk.md), and with a
[failover after a power loss](new-declined-copy-blocks-failover.md). Both are fixed.

**Cost.** Such a partition has two copies until there is room, and its node is not ready. Each try freezes a snapshot, and may send a few chunks. If the copy becomes needed, writes wait 256 ms longer,
and the node can pass its bound as before. Records that the active still has in memory are sent without an offer.

In the tester's case the node now takes one tag of the three, and peaks at 669 MiB, and at 591 after its next start (one run of a debug build).

## The slow observer

**Cause.** A snapshot shares the table's pages, and keeps every value that is overwritten until it has sent that page. So each slow observer could keep one more whole copy of the partition,
for as long as it read. The node was then at its ceiling, and compaction freed nothing.

**Fix.** A compaction first moves the unread rest of each stream's snapshot to a file, 1 MiB a step. If the disk does not take it, the snapshot is dropped, and its stream starts another. Ending observers' snapshots at
the ceiling was rejected: one that is slower than the rewriting would never finish. A snapshot is also read ahead by at most 1 MiB and one chunk, where eight chunks could be 64 MiB.

**Cost.** Up to the partition's size on disk for each such stream, also if nothing was overwritten. The shard's other tables are compacted after that.

## Tests

In `tests/memory/uncounted.rs`, `a_node_that_returns_takes_no_more_than_it_has_room_for` and `slow_observers_cost_no_writes` fail on 0.3.0. In the second, 21 observers now take the node to 360 MiB,
where six took it to its ceiling of 544. `a_copy_that_commits_need_is_taken_whatever_the_room` shows the exception.
