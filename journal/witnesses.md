# Asking fewer members for the time (rules W6 and T4)

Changes 1 and 2 are in the product. Change 3, the witnesses, [sold seats twice](bugs/x18-five-clocks-outvote-seven.md) and is deleted. `b7778e03` (0.6.0) is the last commit to build it from. Models did all of this work.

## The problem

Every round of questions went to all members, so a timer kept rounds 2 ms apart for every 8 of them. One client's `GET` of one key took 1 ms on 8 nodes and 10 ms on 48.
A read then waited for a second round trip, a ping, which also went to every peer. In an on-sale most requests are reads or refused holds.

## The three changes

1. **The answers about the time confirm a read** (`b75d807`). A replica closes its stream before it promises a newer epoch, so its answer on an open stream shows that
   no other active had committed when the request came. Only the partition's copies that were not asked are pinged.
2. **A round goes to a bare majority and a spare** (`b16a889`), with no timer. Doubt or a late answer brings a round to all.
3. **From ten members on, five witnesses do** (`6915bfb`), within a lease from most members.

## Choices

The options that lost were reasoned about, and not built.

| Question | Chosen | Rejected |
|---|---|---|
| Which replies still need a ping? | Those that say that a time has come: `PTTL`, `TIME`, and a key found overdue by a request that logs nothing. | None: that time may have been read after a failover. |
| How do questions ride on other frames? | Links that are sending anyway are preferred. | Adding the question to every frame: each answer is a packet, and takes the send period's turn from an acknowledgement. Letting answers wait too would widen the readings that steer the clocks. |
| Who is asked first? | The nearest, in steps of 4 ms. Then the copies of the first two partitions that wait. | Any members: on 48 nodes, four reads in five would need the ping after all. |
| What spaces the rounds? | The next waits for the last one's answers, but at most 2 ms. A quiet client has no round under way. | One round at a time: between regions that adds half a round trip. |
| What bounds do witnesses give? | They span all five clocks, so one right clock is enough. | Three of five: three wrong machines would then do. |
| A witness disagrees, and the spare agrees | The lease ends. | Going by the other five: that one may have the only right clock. |
| When does a lease begin? | At the last time that was witnessed before its question. After it has ended, it thus takes two rounds to all. | The node's own clock at the question: a leap and then a freeze would lengthen it. |
| How long is it? | 3 s, which a busy node's routine rounds renew up to 120 members. | Growing with the cluster: `recover` would depend on the old side's map. |
| Routine rounds | Unchanged: 40 questions a second for each node, at any size. | Spreading them over the pause: no majority would answer any one round. |

## What it costs

- Five machines that go wrong alike can break the promise about holds until a routine round notices.
- Five that are cut off together can serve for one lease. At first only `recover` waited for that. [Every forced election now does](forced-leases.md).
- An absolute expiry on a large cluster is evaluated twice, since only the first evaluation shows that it needs most members.

## Measurements

0.5.0 and `f3bbf88` took turns on one virtual machine of 32 cores, three runs each, with files in memory. Each node had one table thread and one client thread.
Unpipelined clients read 4,096 new keys with Zipf's distribution from the other cores, and checked every answer. `f3bbf88` also has the other changes since 0.5.0.
The host was busy, most of all in the first new run.

| Nodes, and their cores | Figure | 0.5.0 | Changes 1 and 2 | All three |
|---|---|---|---|---|
| 8 on 8 | One client's median, ms | 0.67, 0.64, 0.69 | | 0.66, 0.60, 0.56 |
| | Packets for each of its `GET`s | 34 | | 15 |
| | 64 clients, `GET`s/s | 41,500, 42,900, 44,400 | | 41,300, 31,000, 42,100 |
| | p99 at 20,000/s, ms | 3.4, 3.4, 3.6 | | 7.2, 5.3, 3.1 |
| | On-sale flat out for 6 s, writes/s | 446,000, 499,000, 514,000 | | 351,000, 626,000, 427,000 |
| 8 on 24 | One client's median, ms | | | 0.72, 0.53, 0.51 |
| | p99 at 20,000/s, ms | | | 552, 1.7, 9.1 |
| 48 on 24 | One client's median, ms | 2.09, 1.96, 2.13 | 1.84, 1.37, 1.59 | 0.96, 0.72, 0.79 |
| | 64 clients, `GET`s/s | 7,800, 9,400, 7,500 | 4,100, 9,500, 7,500 | 15,900, 43,800, 39,800 |
| | p99 at 20,000/s, ms | 791, 646, 1,107 | 2,005, 1,004, 1,278 | 105, 3.0, 4.4 |
| 96 on 32 | Outage after a kill, s | 0.60, 0.36, 0.39 | | 0.44, 0.34, 0.42 |

- **A bare majority gains nothing under load on 48 nodes.** The witnesses give the whole gain there. Changes 1 and 2 were not timed apart.
- **We expected three times the reads on 8 nodes, and got none of it.** With 64 clients, packets fell only from 8.5 to 5.2 a read, since 0.5.0 already shared them.
  We suspect the wake-ups, since a read still crosses its node's threads five times, and the wait for the round under way. Reads that are confirmed at once also
  shorten the send period, so less is batched. None of that was profiled. The next things to try are to have the port ask for the round, so that a shard is
  woken only by the answer, and to derive the send period from the round's time.
- **Idle packets do not lengthen the outage when cores are free.** 96 nodes still send about 190,000 a second. An earlier run of 0.5.0 on 12 cores had an outage of 4.8 s, and was not repeated.

## Checks

The simulator noticed a read that is confirmed by the round of questions before it at seed 660. It noticed four witnesses, and witnesses of the round before, at the first large seed.
**It did not notice a missing lease in 300 large seeds.** That took a fault which cuts off five nodes together, with a partition's copies.
Only unit tests guard the racks and the tenure's round. Each fails under its mutation in `testing/mutations/witnesses.toml`.

Of 1,500 seeds with 10 to 16 members, two failed. In one, a bad block was never mended, which was not traced. In the other, [freezes in turn](bugs/new-freezes-lose-time.md) raised the lag.
With 11 members and clocks 382 ms apart, that happened in 2 of 300 seeds before change 2, and in 1 after change 3.
