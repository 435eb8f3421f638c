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
and a change's own time counts only within them.

A follower acknowledges changes before they are stored. Waiting would cap a link at its 8 MiB of credit for each upload. The price is
that a crash costs a snapshot, and so a gap of a few seconds.

## A node's crash

A crash left a gap whenever the follower was behind that node at all. Replicas dropped each record once they had applied it, so the
new active could only send a snapshot. They now keep records while the node expects an observer.

| Option | Why not |
|---|---|
| The active tells its replicas how far observers have got | It would keep far less, but adds to the protocol. |
| Read the records back from the log | It would need an index by partition, and checkpoints reclaim the log. |
| Trim the largest replicas first, as with actives | The busiest partition would keep the least time, and one snapshot breaks the whole stretch. |
| **Two generations, dropped by all replicas at once** | Chosen. It takes one seqno for each copy. |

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

## The lag of cluster time

A wrong guess: that an observer's map has the lag. The map's JSON leaves it out, and unit tests passed with a lag of 0 in
every real run. It now comes from the nodes' status, and a test sets a real node's clock forward.

## S3

`rusty-s3` signs and parses, and `ureq` sends. They are blocking, like the rest of the command, and have no chain of
credential sources. `object_store` would bring instance roles, at the price of an async HTTP stack. Holding `idna_adapter` at
1.0 leaves out 20 of the 53 new crates.
