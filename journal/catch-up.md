# Catching up

Snapshots are now the fallback: a short absence [is sent its records](short-absences.md).

A copy that was away must be sent what it missed, not its whole partition (rule S10). The target:
after 60 s down, under 700,000 writes/s, a node receives at most 1.5 times the log bytes that it
missed, whatever its data's size, and is in step within 15 s of loading.

All figures come from `scripts/outage`, with real processes on one 32-core machine. **The machine
and its disk were shared with other builds and load runs**, at load averages from 25 to 150. Byte
counts repeat well. Times and latencies do not.

## Two candidates

- **Snapshot** (kept). The active freezes the table, copy-on-write, and sends the items and
  tombstones that are newer than the consumer's commit point.
- **Log replay** (commit `7cb9762`, merged without its tree). A thread reads the shared log back, in
  one pass for all lagging streams, from the segment before the one in which a copy went missing.
  The committed records go out as ordinary batches. Up to 8 GiB of log is kept for an absent copy,
  and a snapshot is the fallback. It keeps no tombstones for absent copies.

They ran side by side, with the same seed, before the fixes below: 4 nodes, 4,096 partitions, on-sale
traffic at 20,000 writes/s. Eight nodes' logs would not have fitted the disk for 10 minutes. Each
cell lists every run. What replay receives is the log that was missed.

| Outage | | Received, MB | Loaded to in step, s | Worst second's p99, ms | Usual p99, ms |
|---|---|---|---|---|---|
| 5 s | snapshot | 18.1, 19.3, 18.4 | 0.2, 0.9, 1.1 | 51, 131, 281 | 18, 60, 80 |
| | replay | 15.7, 14.6, 18.1 | 0.6, 1.2, 2.5 | 69, 224, 422 | 19, 60, 96 |
| 1 min | snapshot | 107, 107, 107 | 2.7, 2.8, 10.5 | 203, 217, 791 | 21, 52, 29 |
| | replay | 161, 163, 169 | 4.9, 7.6, 16.1 | 553, 489, 426 | 22, 47, 40 |
| 10 min | snapshot | 951 | 6.4 | 34 | 13 |
| | replay | 1,573 | 15.9 | 101 | 17 |

| Outage | | A survivor's disk at the return, MB | Its tables, MB | Memory that it gained while sending, MB |
|---|---|---|---|---|
| 5 s | snapshot | 90, 68, 62 | 43 | 0, 0, 0 |
| | replay | 87, 63, 60 | 42 | 34, 45, 67 |
| 1 min | snapshot | 454, 412, 281 | 147 | 33, 22, 22 |
| | replay | 436, 397, 354 | 146 | 165, 201, 170 |
| 10 min | snapshot | 2,380 | 1,170 | 0 |
| | replay | 3,839 | 1,168 | 145 |

The snapshot was in step sooner in all seven pairs, and from a minute on it sent a third less. A
dead replica pins no log, so disk use follows the data and not the outage. Replay also needs the
snapshot as its fallback, so it is 400 more lines, not other lines.

Replay sends less after a short outage. A hold logs its value once for up to four seats, while a
snapshot repeats it for each, and few holds have been overwritten yet. We expected kept tombstones
to be the snapshot's price, but on this traffic they made under 1% of difference to the tables.

## Three faults that the target's corners showed

**Idle partitions were sent whole.** A commit point reached the journal only with the next records.
So a copy of an idle partition restarted one record behind, and once the active's purge point had
passed that record, it got a full image. At 20 writes/s over 256 partitions, a 10 s outage cost
1.76 MB for 0.03 MB missed. The sweep now journals an idle commit point, and the same run cost 0.03 MB.

**Churn purged the tombstones that an absent copy needed.** They were capped at the size of the live
items. With 37 MB of old data a node, 900,000 short-lived keys before the outage and 700,000 during
it, the node received 34.4 MB for 26 MB missed. The cap is now eight times the live items while a
copy is away and the node is under half of its memory limit. The same run received 14.2 MB, and
the survivors' tables took 94 MB against 66. We first guessed that deleting most of the data at once
would hit the cap. It made no difference: 1.35 times the log before and 1.36 after.

**A hot partition never caught up.** With `hot-partitions` offered at 700,000 writes/s to a saturated
machine, one copy was still out of step after 120 s. Snapshots had 512 KiB in flight on a link, which
came to about 6 MB/s, while the partition logged about 20 MB/s. A partition's uncommitted records are
about one round trip of its writes, so the window now adds four times their size, up to 4 MiB. The
same run then converged in 22 s, by four ever shorter snapshots. It received 2.3 times what the 15 s
outage had logged, since it also had to cover its own duration. The machine carried only 324,000
writes/s in that run.

We also tried adding the uncommitted records of every partition that waits on the link. At 350,000
writes/s and 20 s down it was in step in 0.92, 1.11 and 0.96 s, against 1.01, 1.15 and 1.07 s. That
did not pay for a walk of the queue in every frame, and it was not kept.

## Against the target

8 nodes and 4,096 partitions. Missed is the size of the records alone, without any framing.

| Traffic | Down | Writes/s carried | Missed, MB | Received, MB | Ratio | In step, s | Worst second's p99, ms | Load average |
|---|---|---|---|---|---|---|---|---|
| plain, 700,000/s | 60 s | 700,000 | 2,071 | 140 | 0.07 | 0.6 | 35 | 64 |
| the same, before the wider window | 60 s | 662,000 | 1,646 | 139 | 0.08 | 4.2 | 2,089 | 109 |
| on-sale, 700,000/s | 30 s | 700,000 | 1,262 | 1,031 | 0.82 | 7.5 | 164 | 28 |
| on-sale, 700,000/s | 20 s | 572,000 | 845 | 1,003 | 1.19 | **31** | over 10,000 | 74 |
| plain, 1,000/s, over 213 MB a node of old data | 60 s | 1,000 | 3.1 | 1.5 | 0.48 | 0.1 | 18 | 86 |

The target is met on plain writes. A 60 s outage of on-sale traffic did not fit the free disk at first,
and a machine that could not carry the load took 31 s. It was run later, once, on a quiet machine and at
`f5652e4`, and met the target too: [earlier-scale](earlier-scale.md#catching-up) has the figures.

## Interruptions

One side was killed with SIGKILL about half way, and restarted at once. 4 nodes. `verify` passed and
the load saw no wrong answer, here and in every run above that finished.

| | Uninterrupted | Consumer killed | Producer killed |
|---|---|---|---|
| Catch-up after 60 s, MB received in all | 107 | 109 | 105 |
| Removing a node, 192 copies, MB received in all | 120 | 128 | 123 |

Finished partitions are not sent again. After a kill, the one in flight on each link starts over: items go out in the order of a
hash whose seed differs in each process, and half a snapshot is no state that a restart could keep.

After a dropped link it resumes. Both processes still have their halves, so the consumer only has to say how many chunks it took.
The producer keeps one stream window of sent chunks, which is all that can be lost. Seeking by page would have needed every
application's help. A snapshot is named by where it started, and not by its seqno: two that are frozen at one seqno may be cut into
other chunks.

The simulator found one fault in this, in its first 1,000 seeds. A spoilt chunk was found bad only after the next stream had opened,
and ended that one. A stream now opens only once the chunks so far are known to be good.

## What remains

- A snapshot sends whole items. Where changes are much smaller than their items, such as one field
  of a large hash or a new expiry on a large value, it exceeds 1.5 times the log. Replay would not.
- A link sends one snapshot at a time, so small partitions can wait behind a huge one, [unless their commits wait for it](bugs/k62-failover-behind-a-move.md).
- A snapshot starts again after a cut of more than 10 s, a restart, or a change of active.
