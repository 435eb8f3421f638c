# Following changes from outside

A consumer needs what a replica needs: resuming by history, rollback of uncommitted records, credit,
and snapshots when it is far behind. So `tail` is a replicator whose state is a queue of events, and
whose "disk" is the application. The nodes have no second protocol. We did not build the alternative,
a subscription on the client port, since it would repeat all four.

## Changes, not snapshots, after a failover

Reading the library before the first run showed three ways in which an observer would have fared
badly. Each has a test in `crates/replication/tests/scenarios/observers.rs`.

- An active frees a record once every open stream has it. An observer learns of a new active by
  polling, so it would have arrived late, and been sent a snapshot, after nearly every move. Now a
  node counts its observers, and keeps records while one is missing, for up to 10 s after it leaves.
- A replica acknowledges its last record, but an observer saves only its commit point. After a
  restart it would have asked for records that it had acknowledged. It now acknowledges the commit point.
- Over its memory budget, a node dropped whole tails. A stuck observer could thus push a briefly
  slow replica into a snapshot. Now records that only observers need go first.

## The output file

The position file holds the output's length, and a start cuts the output back to it. The alternative
was to read the lines past that length and move the position forward, which would never withdraw a
line from a reader. But lines that were not synced can have holes after a power loss, and they do not
say which branch they are on. We did not build it.

The position keeps one branch for each partition, not the whole history of up to 64, because it is
rewritten with every batch. A committed branch is in every later active's history, so one is enough.

## A wrong guess

We reasoned that a full image may swallow whatever its partition had not yet delivered, since it
covers all of that. The forced-election test then failed, in 11 of 24 runs: the image also swallowed
the marker that says that seqnos start again. Each partition's queue now outlives the states that
the replicator replaces.

## What an observer costs a node

At 700,000 writes/s a stuck `tail` raised writes' p99 from 19 to 28 ms to 32 to 38, and a live one more. The figures since these
changes are in [earlier-performance](earlier-performance.md#followers). They were made together, so their shares are not known.

| Cause | Change |
|---|---|
| An observer was served like a replica: about one message and one acknowledgement for each record. | Its records go with the commit notices, every 25 ms. A handover sends them at once, since the successor may be a new copy. |
| It was pinged for every round of reads, though its answer confirms nothing. | It gets only heartbeats. |
| Over the budget, only the largest partitions lost their records. The rest then grew into the room, so a stuck observer kept 32 MiB in motion for good, and the replicas kept theirs. | It loses its place in all partitions at once, and is not counted until it returns credit. |
| All replicas dropped a generation in one sweep, which moved up to 16 MiB. | They take turns, in step with the bytes that arrive. |

Sending later has a price. With one budget, a dead node's records filled it, and trimming then took what an observer had not yet
been sent. So copies and observers now have a budget each, and a node with an observer may keep twice as much.

We did not build one node-wide ring for the replicas' old records. It would be fixed in size and written in order, but needs an
index by partition, and must follow rollbacks.

## Formatting

One thread formatted, wrote and synced, and fell behind at 700,000 writes/s in one run of three. Escaping strings is the largest
item, at 19% of the process. Batches are now cut between partitions, and formatted side by side. A JSON writer of our own would save
more CPU, but `Event` must stay `Serialize`, so the format would be written twice.

A wrong guess: that smaller parts could only help. With 256 KiB each batch took some twenty threads at once, from the nodes on
the same machine. With 2 MiB the lag is the same.

| Part | Writes' p99 with `tail` (ms) | Without it, in the same rounds |
|---|---|---|
| 256 KiB | 14.7, 8.4, 8.6 | 10.0, 4.8, 5.2 |
| 2 MiB, on another machine | 10.4, 6.3, 7.8 | 5.8, 5.3, 10.8 |

## Under chaos

`tail --output` followed `braidstream chaos --rate 10000 --partitions 512 --keep` (seed
15554472911539487980) through 30 faults, and was itself killed with SIGKILL three times. It wrote
274,454 changes, 512 full snapshots and 168 partial ones, all in order. We reopened the cluster's
data, resumed `tail`, and read every key with `SCAN`: all 17,574 matched the replayed output.
A second run, after the fix above, with seed 11962235846847811711 and five kills, matched on all
18,601 keys.

## Five minutes on separate machines

Each run had 700,000 writes/s, a kill at 50 s and 300 moves at 200 s. Both followers ran at once. p99 is that of one load machine of eight.

| Followers | Worst lag: `tail`, backup | Gaps | Writes' p99 (ms) |
|---|---|---|---|
| Both, with `tail` and its reader on 4 cores | 38 s, 18 s | 308, 1 | 38 |
| None | | | 141, from its first 12 s, which followed the freeing of 11 GB on each server; about 30 after that |
| None | | | 28 |
| Both, with `tail` on 8 cores | 1.3 s, 1.2 s | 0, 0 | 41 |

So the bound of a quarter is not shown: both together added 46% in the one clean pair, and 7% in a pair of 20 s. The hosts drift by as much as
the bound. Each follower takes 120 MB/s through the servers' tunnels, and both took the link thread from 55 to 65% of a core. The
backup's gap was probably `tail`'s doing, since a consumer that is behind takes the room in which replicas keep their newest changes.
