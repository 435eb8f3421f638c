# Short absences: send the records, and queue what waits

## The problem

A node that was killed for 5 s needed a snapshot of every partition, and once took 67 s to be in step with no load. In [the whole sale](whole-sale.md), one that was away for 10 s never was.
Reading the code gave five causes, and a return in a small sale showed their cost.

| Cause | Effect |
|---|---|
| A dead node is excluded at the next election, and no records were kept for excluded copies. An idle copy also dropped its records during that election. | Not even the 32 MiB in memory were used. Every absence cost one snapshot a partition. |
| A snapshot has whole items, and a hold's seats share one value in a record. | It was larger than what it stood for. |
| The receiver forked each table, and read the keys that the items replaced. | 22,000 block reads for 112 MB |
| All of a link's streams were offered at once, each at its partition's whole size, though a link sent one at a time. | The room went to streams that were not being sent. The rest closed, and opened again every 256 ms. |
| Each snapshot was frozen only when the last had been sent. | Several trips between threads for each partition, in turn |

## The limit

In the whole sale a node takes 260,000 changes a second, or 50 MB. So 5 s away, and the time to load, miss 300 to 400 MB.
The senders need only copy those bytes, which takes each of the three well under a second of one core. The receiver must log and apply them, at an estimated 2 to 3 µs a change. That is 4 to 6 core-seconds, so **about 2 s on its three cores**, and the senders' buyers need not notice.

Loading comes first, and replays up to a GB of log at the same cost a change. So the least for the whole return is about 5 s.

## The designs

| | Sender | Receiver | Bytes | Verdict |
|---|---|---|---|---|
| Items newer than a seqno, as in 0.7.0 | Visits every item in memory, and merges the newer runs | Forks, absorbs, and logs them | 112 MB, where another run's records were 94 | Kept for when the records outweigh the partition |
| The newer runs as files | Writes out its memory first, or merges it in | Writes out and drops its own memory, so it is cold | The same, or whole runs of 10 s each | Not built. It suits absences of many minutes. |
| Reading the sender's log back | Reads and decompresses all three roles' records to find a quarter of them, and must keep its log | The live path | The records | [Tried before](catch-up.md). No partition may hold back the log. |
| **Records that overflow to files of their own** | One copy to a file, and one back | The live path | The records | **Chosen.** The mechanism existed for [snapshots that are outrun](copies-as-files.md). |

Only the first and the last were run. [The earlier comparison](catch-up.md) chose snapshots, with short holds and all data in memory, and saw even then that records are fewer bytes after a short absence.
Its objections were the disk and the second mechanism. Now a partition's records are given up once they outweigh it, which also covers a few keys that are overwritten again and again.

## What was built

- **Records for a copy without a stream.** They outlast elections, and the next stream takes them from wherever it stands. A stream that is merely slow overflows too, from its last acknowledgement on.
- **Shared files.** A file for each queue would be thousands. A queue reads ahead only once it is read, by as much as was taken: at the old 2 MiB each, 400 queues would hold 800.
- **A queue.** A link offers up to 16 streams, or 4 MiB, and each waits for its `take`. Small snapshots among them are frozen and read together. A partial one is expected at three times its records, and counts as what has come if that is more.
- **The receiver sets the pace of records.** It takes no offer while its tables are 4 MiB behind, but for every half second. Otherwise a copy was in step, and got its partition back, with its changes still queued.
- **The sender sets the pace of snapshots**, on threads that rest like [other upkeep](upkeep.md). It gives moves an eighth of a core, and a partition that is short of a copy about half. An idle node gives four, and a snapshot that commits wait for has no limit.

We first meant to do without `take`, and only to offer late. But a consumer without room can then only close, and the producer would freeze and send the next snapshot for nothing.

## What it gains

The small sale has 4 nodes of one core, 1,024 partitions, a limit of 448 MiB, 3 or 4 million sold seats, and 60,000 writes/s with holds of 10 to 20 s. Each row is one run, of a build without LTO, on a machine that was busy with builds.
The later builds also have other changes, among them expiry from lists and exact sizes, so only the second row is near to this change by itself. Lost seconds are those from the return on, and include the handover of the node's actives.

| Build | Away, s | From its start to healthy, s | Snapshots | Lost seconds |
|---|---|---|---|---|
| Before | 10 | 7.8 | Not counted | 3.8 |
| Records and the queue, with no pacing | 10 | 2.9, of which 1.7 to load | 0 | 1.5 |
| `ea633cf3` | 7 | 4.5, 5.0 | 124, 62 | 0.03, 0.18 |
| Before, after 75 moves | 5 | Over 15 | 407 by then | 10.2, but it was overloaded from the moves on |
| `ea633cf3`, after 75 moves | 5 | 5.3, 7.2, 10.5 | 0, 0, 153 | 0.24, 1.7, 2.1 |

The 75 moves took 3.9 s before, and the time from them to the kill lost 12.5 s. They now took 1.5, 2.2 and 4.4 s, and it lost 0.03, 0.54 and 0.84. Their worst second's p99 was over 100 ms even in the best run, so **the aim of 20 ms is missed** on nodes of one core.
What the pacing gains by itself was not measured, on either side.

An idle node of one core was refilled with 1.1 GB in 4.7 s before snapshots were paced, and in 4.9 s after. That is 210 to 320 MB/s, with the receiver's core full: 55% in checking and indexing the run, and 26% in the link. No disk or network was the limit, since the files were in memory.

One run of the whole sale, cut to 80 s, had collapsed before its kill on that busy machine. The node was away for 5 s, **loaded for 7.8 s**, and was in step 9 s after that, with 266 MB of records and no snapshot.

## What stands in the way

- **Loading is now half of a return.** It replays the log one change at a time, across all partitions, so that no cache misses overlap. Applying them in groups is the next thing to try.
- **A sender whose core is full can tip into overload.** In three of the six runs of the new builds, one survivor's slots had no answer for about 4 s, from when the records began to flow. In the one that we traced, that node had been at 100% before, and stayed at a tenth of its rate after its last record had left.
  Senders do not pace records by their own load. These builds did not yet refuse late requests early.
- **Only the active has the records.** A handover while a copy is away costs that copy a snapshot. So does an active that died with its own log behind its replicas'. We did not trace which of these, or the bound on a partition's records, caused the 62 to 153 snapshots above.
- A long absence still sends items through the receiver's memory, and visits every item of the sender's.
- A sender that is overloaded takes about 240 ms over each turn of its queue, since a turn passes through its table's thread.

## Wrong guesses

- We expected the pace of the window to protect the receiver. It protects its log, but records are acknowledged when they are synced, and so outran its tables.
- We slowed a partition only for a copy that fell further back. But on crowded cores the same limit on a link holds both the writes and the replay, so a copy stayed 4 to 8 s behind for a minute or more.
  We first blamed the replay's window, which starts at 512 KiB. A stream that has replayed 4 MiB now gets all of it. That only raised both rates, on a machine that was also quieter. Now a copy must also gain one byte for every four that it takes.
  The test `a_hot_partition_is_moved_to_a_slow_node`, on two cores beside eight busy loops and other work, moved its copy in 76 s before, in 98 s with the window alone, and in 30 and 53 s with both. Each is one run.
  The slowed partition's longest wait rose from 0.4 s to 1.6 and 2.1 s. A node that is marked slow still slows nobody, so a move to it can go on for as long as the writes do.
- A stream that waited for a read of its records slept for good if they were given up meanwhile and no write followed. The simulator found it (seed 411).
  We had woken streams at each event that could end such a wait, and missed one. Now each sweep wakes every stream that has committed records to send, also if they are still in memory for an observer.
- A copy that caught up by records gave up its reservation while its node held catch-ups back, and nothing then woke its stream. 2,500 seeds had passed, and the simulator found it once other changes had reshuffled them (`0241a71f`).

## In detail

This describes commit `121f299e`.

### A copy that is behind

A copy that was away, or is slow, is sent the records that it missed. An active keeps 32 MiB of them in memory, over all its partitions, and the rest in files that have no name.
The same holds for what a partition logs while its snapshot is under way. **A copy that takes records a third faster than they are written slows nobody.**

| It gets a snapshot instead if | The snapshot has |
|---|---|
| Its records came to more than the partition takes, or the active's files reached 8 GiB or half of the disk's room | The items that changed. They pass through its log and its memory. |
| The active that kept them has restarted, or handed the partition over | The same |
| Those items would take over half of the active's `memory_limit`, or their tombstones are gone | A whole run |

Catch-up is [upkeep](one-pace.md#the-pace-of-upkeep), unless commits wait for it. A node begins the next partitions once it has applied the last. While requests keep a node busy, its snapshots take an eighth of a core for moves,
and about half a core for partitions that are short of a copy.

A slower copy would never get in step. So once it has fallen back by 64 MiB, or the files had no room and another snapshot must follow, the partition's writes are slowed
to a third of the rate at which the copy takes data, until it is in step. Its reads go on, and so do other partitions, though replies on one connection keep their order.

Snapshots may still not shrink: they hold whole items, and whole partitions while memory is short. From the fourth on, writes are then slowed until
those made during one snapshot come to at most 16 MiB. A partition of gigabytes then takes few writes, and may refuse some, until the copy is in step.

A copy that takes less than 8 MiB/s slows nothing, and stays behind until it recovers or the writes ease. Nor does an
observer. A snapshot whose link drops [goes on where it stopped](../docs/protocol.md#snapshots).

### Sending a copy

A copy that needs everything, as in a move or a refill, is sent one run if the active's runs take 512 KiB or more. The active merges its runs and its unwritten changes as it sends.
The receiver checks every entry and their order, builds its own index and filters, and writes a file. Neither side holds more than a few MiB of it in memory, and none of it enters the log.

Once the file is synced, one batch of the log ends the snapshot and names the file. A crash before that leaves the old copy, and the next start removes the file. The next round puts it in the manifest.
