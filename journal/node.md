# The node: one owner for each table

## The problem

One client could stop a node. A pipeline of 8 ms scripts left other partitions without a write for 9 to 14 s, and three
healthy nodes were declared down in turn ([noisy-clients](noisy-clients.md)). The replicator owned each table and lent it
to a worker behind a proxy, so the thread that carried 2,048 streams waited for, or ran, that client's Lua. Step counts and
hand-backs patched single cases. The simulator had its own copy of the turn, and the wrong answers so far were all outside it.

On separate machines the [pacer](pacing.md) slept between whole turns, which was 10 ms of a 17 ms median.

## Who evaluates, and who waits

| Option | Verdict |
|---|---|
| The link thread admits each request, and passes it to a worker | One more hop, and the serial thread handles every request twice. Not built. |
| Port threads feed the shard, which is told each partition's gate | Chosen. A result can be stale, so it names its term, and is redone. |
| The shard keeps the replies too, and releases them on a commit notice | Least work on the link thread, but a reply would wait behind the shard's applies and slow jobs. Not built. |

A term opens only when the whole log is committed. That costs one round trip after a withdrawn handover, and in return a
table never has to rebuild what is staged. The shard confirms each close, because otherwise a request evaluated in the new
term could pass an earlier one that is on its way back.

## A job that turns out to be slow

Fair queueing cannot help once a 5 s call has begun. The options were to make every native function interruptible, which is
a list that has to be kept right; a pool in which any thread takes any partition, which loses the cache and the prefetching
across partitions; or to let the job take its table along and have a spare thread go on. We built the last. No thread
watches the clock: whoever sends to the shard checks how old its job is.

Wrong guesses:

- **Takeover after 3 ms, with spares that exit.** Virtual machines stall for that long all the time, so under load threads
  kept starting and ending. It is now 5 ms, and spares stay.
- **A table is stuck after 100 ms, then 200.** A script is limited by CPU time, and on 2 busy cores one took 200 to 280 ms
  of wall time, so polite requests to its partition were refused. It is now 750 ms.
- **A stale read may run on an open active if nothing is staged.** The simulator found one that passed its own
  connection's redone `SET NX`.
- **The port's limits bound a crowd.** 100 connections of 2,000 endless scripts filled the port's quota with requests that
  only waited to be refused. A connection's window now narrows with each such refusal.
- **A refused chunk carries its snapshot's generation, so it cannot hit another.** But the node hears that a snapshot was
  abandoned only when it drains the replicator's events. Seed 495,929, alone in a million, had a new map end one stream and
  open the next in the turn that brought the refusal, which then closed the sound stream. The replicator now checks for itself.

## Reply memory

A reply's size is not known until it is computed. But evaluating changes nothing until it is staged, so a reply that finds
no room is dropped, and redone later. Only a connection's *earlier* replies count against a request. With a plain total,
later replies, which cannot leave first, would have starved the one that they wait for.

## Holding sends back

The period is a fraction of the time that replies wait for the other copies, so a client that waits for each reply is never
slowed, and no constant stands for the network.

700,000 on-sale writes/s on 8 separate 8-core machines, p50 / p99 in ms, single runs of 6 to 10 s, one of four load machines:

| | First set of machines | Second set |
|---|---|---|
| `d611409` | 16.9 / 23.6 | 22.0 / 30.1 |
| A third | | 14.3 / 20.0 |
| A quarter | 8.2 / 14.9, two minutes later | |
| A quarter, and batches to the shards not held | 5.2 / 7.5 | |
| An eighth | 5.4 / 8.2 | 12.5 / 19.2, 12.8 / 18.6, 14.3 / 26.0 |
| An eighth, and batches to the shards not held | | 13.3 / 20.5 |

On one 32-core machine at 700,000, an eighth had a p50 of 4.4 to 4.8 ms and a quarter 5.3 to 5.5, for 7% more CPU. A half
saved no CPU at 1,000,000. Not holding the shards' batches about doubled the table threads' wake-ups. So: an eighth, and held.

The second set's runs of this node had a bug that we found later: the memory thread gave back the pages that had been
touched in advance. A third set, on `1493f1c`, took turns with `d611409` for 15 s each; [earlier-scale](earlier-scale.md#the-on-sale)
has it. Those machines were as slow as the second set's, and the fix changed little.

At 1,400,000 on the second set, `d611409` had 32 / 71 and this node 21 / 104 and 23 / 455. At 2,000,000 neither held on
either set: p99 was 0.7 to 1.6 s. First touches of memory then took half a core on each server, and without taking them in
advance the run did not finish.

## What it costs

The first version took 3 to 7% more CPU a write than `d611409` on one machine. Each job has a lock, a clock reading and a
reference count, and we suspect that each of those waits for the job's stores. Monitoring, and checkpoints that really run,
then added more.

In the end p99 on one machine was two to six times that of `d611409`, and the cause
is not found. The first suspect is checkpoints, which now finish rounds during a run on the disk that all 8 nodes share: in
22 s runs they took p99 from 8.2, 8.7 and 24 ms to 10.1, 11.9 and 12.6. The next experiment is the same 60 s with no rounds,
and then on a memory file system. [one-machine](one-machine.md) has what followed.

Three nodes on one 8-core machine at 250,000 writes/s, µs of CPU a write, single runs. This node's rows have the bug with
pages touched in advance:

| | Link | Log | Port | Tables | All | Log bytes |
|---|---|---|---|---|---|---|
| `d611409` | 5.0 | 2.4 | 1.4 | 4.6 | 14.5 | 396 |
| With prefetching and sorted applies | 4.9 | 2.7 | 2.0 | 6.1 | 16.9 | 397 |
| zstd searching every 4th byte | 5.0 | 2.4 | 2.0 | 6.3 | 17.2 | 408 |
| every 16th | 5.0 | 2.0 | 2.0 | 6.1 | 16.5 | 434 |
| every 32nd (chosen; a later run) | 4.5 | 1.8 | 1.8 | 5.4 | 15.0 | 444 |
| every 64th | 4.9 | 1.8 | 2.0 | 5.9 | 15.9 | 450 |
| A smaller hash table for zstd | 5.0 | 2.5 | 2.0 | 6.0 | 16.8 | 411 |

- **Prefetching a frame's partitions** in groups of 16 about halved the time in `handle_bytes`.
- **Sorting applies by partition** was meant to share a job among them. It cost a twentieth of the table threads, and
  gathering for 5, 10 or 20 ms instead of 2 saved nothing that we could measure. It is in the commit "Prefetch partitions in
  groups, apply changes in runs, and compress faster", and the next one removes it.
- **Four codegen units** instead of 16 changed nothing.

Still to try: one job for applies to several tables, with a way to take back the tables that it has not reached; changes
that go to the shard without being copied out of the tail; and not decoding a change three times on a replica.

## Where rule I1 is not kept to the letter

The link thread checks that a peer's change decodes. Doing that on the shard would either put the tables on every
acknowledgement's way, or acknowledge and journal a record that then cannot be applied. It also copies a change whole.
