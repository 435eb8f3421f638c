# Backup

The problem: go back to the second before a bad deploy, on a cluster of another size, without making writes slower.

## A time in every change

Every write pays for its time three times over, in the log and on the wire.

| Option | A hold | Any other change | Why not |
|---|---|---|---|
| A tag and a varint | +7 bytes | +7 | |
| The low 31 bits | +4 | +4 | A reader must guess the rest, and an expiry cannot build on it. |
| A time for each batch | +0 | +0 | Lost in the log, and so in a failover. A batch has about one record for each stream anyway. |
| **6 fixed bytes, and expiries as distances from them** | +2 or +3 | +6 | Chosen. It is one load to read. |

The version bit of an effect's tag became free, and now says that the key had expired. A plain `SET` did not read its key,
and now does one lookup to learn that.

## Knowing what the backup has

A partition that sends nothing may be idle or cut off, so the streams cannot say that a moment is complete. A heartbeat
change in each partition would cost 4,096 writes a second for ever. Instead the backup asks for the time, then for every
commit point, and waits until it has reached them. The nodes needed no change.

A wrong guess: that a replay can simply stop each partition at its first later change. One change from a node whose clock
leapt an hour would then hide that partition's next hour. Each segment now carries bounds that come from several nodes,
and a change's own time counts only within them. The upper bound was a second wrong guess, and [is gone](bugs/k19-frozen-follower.md).

A follower acknowledges changes before they are stored. Waiting would cap a link at its 8 MiB of credit for each upload. The price is
that a crash costs a snapshot, and so a gap of a few seconds.

The lag once reached 2.5 s through a rebalance. A goal was set once a second, and needed one answer in which every partition had an
active. Now it is set twice a second, and keeps each commit point from the first answer that has it. Nodes that the map calls dead are
not asked, or a machine that is gone would add its timeout to every goal. One that has only just fallen silent still adds up to two.

## A node's crash

A crash left a gap whenever the follower was behind that node at all. Replicas dropped each record once they had applied it, so the
new active could only send a snapshot. They now keep records while the node expects an observer.

| Option | Why not |
|---|---|
| The active tells its replicas how far observers have got | It would keep far less, but adds to the protocol. |
| Read the records back from the log | It would need an index by partition, and checkpoints reclaim the log. |
| Trim the largest replicas first, as with actives | The busiest partition would keep the least time, and one snapshot breaks the whole stretch. |
| **Two generations, which the replicas drop in turn** | Chosen. It takes one seqno for each copy. |

A copy that has lost its active leaves the generations, or the other partitions' writes would push its records out during the election.

`scripts/costs --faults` does not show the fault on a machine with cores to spare, since the follower is then not behind. Pausing
the follower for 0.5 s before the kill does: at 400,000 writes/s, three of three runs had a gap before the change, and none of three after.
The buffers then stay near 100 MiB a node, where they were 7 to 34 MiB.

## Restoring as a client

Writing the nodes' folders would be faster, but would tie the backup to the storage format, the placement and the
partition count. Replaying every change through the cluster would take as long as the history. So the history is replayed
into tables in memory, and only the result is written, with `MSET` for keys that share a slot.

The first version wrote partitions in order. Neighbours share their active's node, so all 32 writers met at one node at a
time. They are now shuffled. The machine was too busy to say how much that gained.

Dropping the past uses the same replay. The rival, a new full backup every day, loads the cluster and leaves a gap.

### Its speed

The aim was 500 MB/s. The first figures, 170 to 340, were those of a busy machine: on an idle one the same code gave 430 to 471 on disk,
and 512 to 529 in memory. The nodes take about 33 ns a byte. A quarter to a half of that is the first touch of new memory in a virtual
machine, a third or less the tables, and a fifth the log, mostly its compression.

Three attacks, each on 2 GB with 100-byte values, on one idle 32-core machine and its disk:

| Attack | MB/s in three runs | The command's ns a byte | Verdict |
|---|---|---|---|
| None | 441, 449, 451 | 11.6 | |
| **Build each table just before it is written** | 477, 490, 458 | 9.3 | Kept. The table stays in the cache, and the nodes start sooner. The command's memory fell by a quarter. |
| That, and each writer takes turns among 8 partitions | 481, 502, 454 | 10.3 | Dropped. It was to keep the nodes' buffers small, and their memory did not change. |
| That, and batches of 4 MiB in place of 1 | 473, 500, 451 | 8.6 | Dropped. 256 KiB gave 390, 455 and 422. |

The nodes now write about as fast as that disk takes bytes, so more must come from writing fewer: an image for each copy, and no log.
That needs a way to hand a node a snapshot from outside, which we did not build. Nor did we stream untouched keys past the tables. It would
save perhaps 4 ns of the 42, and read the backup twice.

## The lag of cluster time

A wrong guess: that an observer's map has the lag. The map's JSON leaves it out, and unit tests passed with a lag of 0 in
every real run. It now comes from the nodes' status, and a test sets a real node's clock forward.

## S3

`rusty-s3` signs and parses, and `ureq` sends. They are blocking, like the rest of the command, and have no chain of
credential sources. `object_store` would bring instance roles, at the price of an async HTTP stack. Holding `idna_adapter` at
1.0 leaves out 20 of the 53 new crates.

### Servers that differ

A tester (a model) built two mocks from public reports. One matches `If-Match` only without the tag's quotes, as is reported of Ceph and DigitalOcean Spaces.
The other wants a checksum on each write, as Amazon does under Object Lock. `backup` failed on both. On the first it blamed another backup, because it took any 412 for a rival.

| For the tags | Judgement |
|---|---|
| Always leave the quotes out | Not built. HTTP requires them, and Riak CS is reported to refuse a tag without them. |
| A flag | Not built. The user would have to know the server's fault. |
| Probe at every start | Not built. Every bucket would get a `probe`, and three more writes in each run. |
| After a 412, read the file. If it is unchanged, leave the quotes out from then on | Chosen. A correct server gets no further request, and a rival is blamed only for a file that has changed. |

A server could ignore a bare tag as malformed, and then let a run overwrite its rival's `head`. So the drop's probe must pass with bare tags before the first is used.

The checksum is `Content-MD5`, on every write. A CRC would cost less CPU time, but its header is much newer, and a server may not know it. The cost was not measured.
Backups, drops and a restore also worked on a SeaweedFS bucket with Object Lock enabled, and no retention set. Neither change has met Amazon's or Ceph's own server.

## In detail

This describes commit `121f299e`.

### Moments that cannot be restored

Nodes keep changes in memory only. A backup that was away, crashed or fell behind gets
[their net result](../docs/backup.md#snapshots), and has no moment in between. So each single run adds one moment, and a follower
adds a stretch. A move, or its own clean restart within 10 s, usually does not break that. A node's crash does not, unless the follower
is further behind than [the replicas remember](../docs/backup.md#snapshots). Asked for another time,
`restore` changes nothing and names the nearest:

```text
error: the backup lacks the detail for 2027-03-01T09:59:58.000Z, because it was away or behind, or the nodes' clocks
disagreed; the nearest times that it has are 2027-03-01T09:59:41.212Z and 2027-03-01T10:00:03.870Z
```

These moments are refused in the same way:

| When | Until |
|---|---|
| The nodes that answer are too few to outvote a wrong clock | A member returns, or [that clock is right](cluster-time-rules.md#a-skewed-clock). A first backup cannot finish meanwhile. |
| Most wall clocks were set back, so a time came twice | Time passes where it was before the step. Both turns of that stretch are refused, until the first is dropped. |
| Most wall clocks were set either way, or most nodes were down at once, since the last moment | About a second later. |
| Most nodes crashed | Up to 7 s after the crash. A single run waits for that. |

Each node saves the times that it has been through. If most clocks are set back and most nodes lack those times, a time that came twice means the turn that the backup has.
They lack them if they crash within 0.2 s of a step or a start, or with hung disks, or if no backup runs until they are replaced, have started 32 times, or have seen 16 more steps.

A single run that can add no moment fails and says why, as it does if the cluster takes writes faster than it can store them, or if it gets no further for 60 s. A follower
goes on, and warns once a minute. What either has stored still counts for a restore without `--until`.

### Format

Every file is the line `braidstream backup`, the version 2 (1 byte), and a zstd frame with a checksum.

| File | Contents |
|---|---|
| `head` | JSON: which segments count, the position after them with its lineage, the moments that can be restored, and the time that has passed between them. It is replaced in one step, after those segments are durable. |
| `NUMBER-0-RUN.segment` | About 4 MiB or half a second of the streams. It never changes. RUN is random, so no run overwrites another's files. |
| `base` | JSON: which segments have been dropped, and what stands for them. |
| `NUMBER-PART-RUN.segment` | A part of the net result of the segments up to NUMBER. |

A segment is records, a byte 0, the three numbers of its name, a time by which all writes are in earlier segments, and the
number 2^64 - 1. Version 0.2.0 has a guess there at when the segment was made. A record is a kind (1 byte), a partition and bytes, [encoded](../docs/protocol.md#encoding) as
on the wire.

| Kind | Bytes |
|---|---|
| 1 | Pairs of a seqno and [a change](../docs/protocol.md#a-change) (bytes). |
| 2, 3 | None. A full or a partial snapshot starts. |
| 4 | [A snapshot chunk](../docs/protocol.md#a-snapshot-chunk). |

To copy a backup while it is written, copy `head` first, and drop nothing meanwhile.
