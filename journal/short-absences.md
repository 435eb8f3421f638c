# Short absences: send the records, and queue what waits

## The problem

A node that was killed for 5 s needed a snapshot of every partition, and once took 67 s to be in step with no load. In [the whole sale](whole-sale.md), one that was away for 10 s never was.
Reading the code gave five causes, and a return in a small sale showed their cost.

| Cause | Effect |
|---|---|
| A dead node is excluded at the next election, and no records were kept for excluded copies. An idle copy also dropped its records during that election. | Not even the 32 MiB in memory were used. Every absence cost one snapshot a partition. |
| A snapshot has whole items, and a hold's seats share one value in a record. | It was larger than what it stood for. |
| The receiver forked each table, and read the keys that the items replaced. | 22,000 block reads for 119 MB |
| All of a link's streams were offered at once, each at its partition's whole size, though a link sent one at a time. | The room went to streams that were not being sent. The rest closed, and opened again every 256 ms. |
| Each snapshot was frozen only when the last had been sent. | Several trips between threads for each partition, in turn |

## The limit

In the whole sale a node takes 260,000 changes a second, or 50 MB. So 5 s away, and the time to load, miss 300 to 400 MB.
The senders need only copy those bytes, which takes each of the three well under a second of one core. The receiver must log and apply them, at 2 to 3 µs a change. That is 4 to 6 core-seconds, so **about 2 s on its three cores**, and the senders' buyers need not notice.

Loading comes first, and replays up to a GB of log at the same cost a change. So the least for the whole return is about 5 s.

## The designs

| | Sender | Receiver | Bytes | Verdict |
|---|---|---|---|---|
| Items newer than a seqno, as in 0.7.0 | Visits every item in memory, and merges the newer runs | Forks, absorbs, and logs them | About 1.3 times the records, for 10 s of this sale | Kept for when the records outweigh the partition |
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

RESULTS
