# The scheduler

A shard must keep a costly client from slowing the others (rule I3), and must not get slower as its queue grows (P3).
The scheduler of `3d89793` met only the first. It ranked every waiting flow again each 10 ms, so with 10,000 of them
ranking took the thread, the queue never shrank, and refused clients kept it full.

## Options

| Option | Verdict |
|---|---|
| Fair queueing of flows, by the greater of their partition's and their connection's use | Rejected on paper. Each job changes the rank of every flow of a hot partition. |
| Deficit round robin in two stages, connections and then partitions | Rejected on paper. A noisy connection escapes its account by parking requests in partitions. |
| A few lanes by a connection's cost, shared by time, with plain turns inside each | Chosen. Requests in a lane are alike enough to take turns by count, so nothing is ranked. [The manual](#sharing-a-node) has the lanes. |

## What crowds changed

| Seen | Cause | Change |
|---|---|---|
| On two shared cores, cheap clients waited 12 s beside 1,000 slow scripts | One job that lost its core put its connection in the costly lane, behind the crowd | A lane follows the mean of 32 jobs, and a lane lies between middling and costly. The longest wait became 42 ms. |
| Eight unpipelined clients got 50 to 110 writes/s beside 256 deep pipelines | They waited behind some 60,000 flows of their own lane | Pipelines have a lane |
| At three times its capacity a node kept 65 to 69% of its rate, and refused 14 million requests | The port dated all input by the start of its backlog. A client that replaces each refused request never lets that end. | The port reads ahead, and dates input by its read |
| With deep pipelines, about half of the table thread's time was in the scheduler | Cache misses on the way from a flow to its request, in each turn and in each sweep | Turns fetch each step for 32 flows at once, and a sweep skips young flows |

Holding a backlog's refusals until its input ran dry also cut them ninefold. It still refused requests that were not old,
so it went. Reading 1 MiB ahead would cover deeper pipelines than the 96 KiB that it is, but the port's tests bound what it
reads from a client that has to wait at 200 KB.

## Figures

Release builds, three nodes with one table thread each, and data in memory. Other work kept the machine's 32 cores at a load
of 35 to 105, so the best rate itself varied by a third or more between runs. Each cell is the best rate and then the rate
in the overload, in requests a second, from one run unless it lists several.

```sh
cargo test --release --test isolation -- --ignored --nocapture overload    # PROGRAM=... for another build
```

| Load | `3d89793` | The first lanes | The lanes, mended |
|---|---|---|---|
| 10,000 connections send a 0.4 ms script to one section at once | 1,940; **41**, and 21 a minute later | 2,612; 3,198 | 3,036; 2,445 |
| 10,000 connections of Lua holds, after a pause of 0.6 s | 83,204 with 1,000 connections; **19,889**, and **893** in another run | 76,963; 70,245 | 45,904; 84,683 |
| 256 pipelines, from 100 deep to 1,000 | 211,000 to 579,000 in four runs, which is 38 to 113% of the best, with up to 3.2 million refusals | 307,006; 235,179, with 4.9 million refusals | 486,088; 392,457, with none |
| 1,000 connections, a 20 ms script on 400 partitions | 33; **12**. The map changed, and **other clients got no write** in 20 s | 41; 62. Others waited 12 s on two cores | 35; 58. Others' p99 was 7 ms |
| Three times the capacity for 10 s | 12,032; 10,343 | 28,761; **18,749** | 21,256; 29,360 |

In the last column nothing moved. After the first and the last load, p99 was back at or under its calm value within 3 s of the
backlog's end. The first and third rows are only just over 80%. Runs of nearly the same build at a load of 55 to 105 missed
it: 52% and 62% in the first two rows, and 64 and 74% in the third. They want repeating on a quiet machine.

`bench --workload crowd` ran flat out for 8 s, once each, as two processes with 5,000 connections a node. There were three
nodes, or three Valkey 9.1 shards of three copies with `--waitaof`, on one shared disk and at a load of 55 to 75.

| | Writes/s | p99 (ms) |
|---|---|---|
| Lanes | 136,378 | 522 |
| `3d89793` | 89,338 | 823 |
| Valkey | 42,830 | 1,417 |

## A connection's order, and starved threads

Two complaints had one main cause. On two contended cores `deep_pipelines` missed its rate in 5 runs of 24, and
[small servers](speed.md#small-machines) had five times `d611409`'s p99.

A flow was one connection's requests to one partition, and partitions took turns. So under a backlog a pipeline's requests
ran in no particular order, and a hot partition's ran last. Replies leave in order, so they all waited for that one. In one
run of the test the node committed 26,000 writes in 2 s, and its clients got 2,000 replies. Now a connection has one flow,
and only what a partition cannot take is set aside. A sweep's shortcut for young flows went with that.

The suspected cause was real too, but smaller. Jobs were timed by the clock, so a thread that waited 5 ms for a core was
replaced, and its successor waited as well. Jobs are now charged their CPU time, and a runnable thread is not replaced.

Three nodes had two cores each. On each core a process at nice -20 ran for half the time, in random bursts of 4 ms on average.
The four builds ran side by side on a quiet 32-core machine, with an on-sale for 7 s and data in memory. p99 in ms:

| Writes/s | `d611409` | Before | In order | And timed by CPU |
|---|---|---|---|---|
| 60,000 | 19 | 20 | 19 | 18 |
| 100,000 | 24, 24 | 27, 42 | 23, 23 | 24, 23 |
| 140,000 | 34, 36 | 328, 119 | 31, 35 | 31, 28 |
| 200,000 | 175 | 1,057, and fell behind | 342 | 139 |
| Table threads that ran, at 200,000 | 3 | 35 | 22 | 3 |

On a machine of half that speed, 200,000 was more than any could take. They answered 105,000, 93,000, 108,000 and 122,000 a second.
None of this has been repeated on separate servers.

The test had a fault of its own. Its crowd made all 256,000 requests before it sent any, and the node sat idle for up to
half of the measured time. It now sends as it goes, within the same bounds. Beside three busy loops on its two cores:

| Node | Crowd | Runs that failed |
|---|---|---|
| Before | Before | 6 of 8 |
| Before | Now | 11 of 24: 2 on the rate, and all on other clients' errors |
| Now | Before | 2 of 14 |
| Now | Now | 0 of 24. The least share of the best rate was 57%. |

Judging a request only at its turn, and not also when it arrives, would save a cache miss. The simulator rejected that in 3 seeds of 3,000: a request
that must be refused at once waited behind its connection's slow job.

## Not solved

- A new connection is unknown until it has run once. While a crowd of slow ones has its first runs, other newcomers wait
  among them, and can be refused. A cost for each script, and not each connection, would know after one run.
- With over 96 KiB of a pipeline waiting in the port, the rest is still dated by the start of its wait.
- While a connection waits in a crowded partition's line, its requests to other partitions wait too. Their replies would anyway.
- The short tests still compare rates from two moments, so a neighbour that takes two thirds of the cores in between fails them.
- The health judgement needed no change in these runs.

## In detail

This describes commit `121f299e`.

### Sharing a node

One client's slow scripts must not delay another's quick commands. So a shard schedules by measured cost (`crates/node/src/shard`):

1. It times every job or batch: by its thread's CPU time, or by elapsed time if the table is on disk.
2. A **flow** is one connection's requests to one shard, in order. The shard puts each flow in a **lane**, by the cost of the connection's last 32 requests.
3. The lane that has used the least time goes next. Upkeep's time counts eightfold until it has been behind for 200 ms.
4. Within a lane, a flow queues at the partition of its first request, and the partitions take turns. So choosing a job costs the same however many wait.

| Lane | Holds | Pauses while this many slow jobs run |
|---|---|---|
| quick | Connections whose requests average under 0.1 ms. They are run 32 at a time. | 8 |
| pipelined | The same, with 32 or more waiting. | 8 |
| middling | Under 0.8 ms. | 8 |
| slow | Under 6.4 ms. | 2 |
| costly | The rest. | 1 |
| new | Connections that have run nothing on this shard. The newest goes first, so a crowd of costly ones delays only the newcomers in its midst. | 2 |
| upkeep | Applying changes, snapshots, expiry and compaction. A table that is behind joins up to 16 KiB of changes in one job. | No limit |

- **Batches.** The two quick lanes run cheap requests, such as holds and short transactions, 32 at a time with no job for each (`shard/batch.rs`).
  Short committed changes go likewise. After a slow batch, its connections are timed request by request for a while.
- **Admission.** `crates/node/src/admission` names each reason for which a request waits, with its deadline and its refusal. None waits over 1.5 s.
  A partition that cannot take a request does not hold up the flow: the connection's requests to it are set aside.
- **Overload.** The port reads up to 2 MiB ahead on a connection, to know when requests arrive, and gives backlogs a bounded part of each round.
  Once a connection has had an overdue request, fewer of its requests reach the shard, and the port itself refuses those that have waited 1 s.
- **A slow job** blocks only its own table. After 5 ms a spare thread takes over the worker's stages, and so the shard's other tables, unless the job has only been
  waiting for a core. After 750 ms the partition refuses requests. A shard can have 32 slow jobs.
- **Replies** over 4 KiB need reserved memory: 64 MiB for a connection, and 256 MiB for the node. If there is none, the reply is dropped,
  and its request is redone when there is room. The last of that memory is kept for connections that have sent no further request. Connections that do not read are closed to make room.
- **Changes.** A table may have 4 MiB staged, or be 4 MiB behind its stream. Past that its requests, or its stream, wait. A stuck table keeps no other waiting.

All of a node's tables also share one **write budget** for staged changes, so that a small write never queues behind seconds of bulk (`crates/node/src/admission/write_budget`):

- The budget is what the node has lately committed in 250 ms, from 1 to 32 MiB. A reserve of half as much again is handed out in small shares.
- Connections that need more wait in turn. A waiting write is refused once it could hardly commit in time.
- Small changes skip that queue: one of up to 16 KiB for each connection, and any of up to 256 bytes until 4 MiB are staged.
- A disk may have high latency and still good throughput. So changes that have crossed the network, and wait only for disks, may exceed the budget: up to what was committed in 750 ms, and 8 MiB in all.
- The changes of a partition that is stuck, or has given them up for lack of a majority, count only against the 32 MiB.
