# A bulk loader stops buyers in other partitions

Rank 2. Open.

A client that writes faster than the links or disks carry, or that sends many values of megabytes, makes other partitions' writes wait for seconds and fail.
Limit a loader's rate, or how much it has in flight.

**Found by** independent testers (models). It still shows: beside 48 loading connections on links of 60 MB/s, 185 of buyers' 235 writes failed. Beside
8 MB values, a partition went 5.9 s without a write.

**Causes.**

1. Admission looks only at the node's own journal. Records that no peer has taken count for nothing, so seconds of them pile up.
2. A stream's turn on a link is 64 KiB or one record, whichever is more. A small write waits for a turn of every busy stream.

**What we would do.** Nothing was tried yet.

- Turns by bytes (deficit round robin) mend the 8 MB case, but not the loader's. It has about a thousand busy partitions on each node, so one round is
  still 64 MB. A stream with only a few kilobytes to send needs a queue that goes first, as in FQ-CoDel, and a reserve of the link's credit. It then waits for
  what is in flight: 8 MiB and one record.
- Count uncommitted bytes for the node, and past a few link windows hold the requests of the connections that have most of them. Closing admission for all,
  as the journal's backlog does, stops buyers too. So does the [throttle](checkpoints.md#a-partition-that-outruns-its-snapshots), for a loader that touches every partition.
  The shard's lanes know each connection's cost in time, and could know it in bytes.

**Tests.** `writes_are_admitted_no_faster_than_the_peers_take_them` and `a_small_write_does_not_wait_for_every_other_partitions_large_one`, in
`crates/replication/tests/scenarios/sharing.rs`, are expected to fail. The first must move to the node's level if the fix is made there.
