# Overload: the queue belongs in the port

**The problem.** Under a backlog that clients resend, a node [refused nearly everything](bugs/y88-port-refuses-beside-idle-tables.md). [The earlier work](admission.md) had kept the 2 s of an answer at any price, and that price was the rate.

**The limit.** With N requests waiting at a node that serves R a second, an answer within 1.5 s takes N/1.5 − R refusals a second. One costs 1.5 to 2.5 µs, and a write 10 to 18. So a core that refuses a backlog of 800,000 in time has nothing left. A node must choose, and it now chooses the rate.

## Three loops

| Loop | How it showed | Change |
|---|---|---|
| Refusing took so long that all behind was late too | 386,000 refusals a second, and 14,000 writes | A wait for a turn counts for 250 ms at most, while the node answers that connection. |
| [The write budget's line never ended](bugs/k28-080-the-budgets-line-never-ends.md) | 7,000 writes/s, with a fifth of the budget in use | The line keeps only the room that it waits for. |
| The shards held 40,000 requests, a second's work. Each that they refused took its chain along. | 5,000 refusals a second there, and 25,000 in all. Turns were short, since each waited for room. | Backlogs rest in the port while half of the shards have 4,096 cheap, pipelined requests ready. |

Only while backlogs rest, or the thread has its 32,768 at the node, does the port refuse what has waited 1.5 s. It spends at most 0.5 ms of a round on that, and while backlogs rest an eighth of its time.
So answers stay within 2 s as far as the cores allow, and no refusal takes time that idle shards need.

## Each step

Three nodes of one core, and the on-sale with holds of 300 to 600 s. A million requests are in flight on 200 connections a node, and are resent when refused. Each row is one run of 18 to 24 s, on a crowded machine.
With 32,768 in flight, that machine took 150,000 to 182,000 writes/s, so differences of a fifth mean nothing. The refusals do.

| Build | Thousand writes/s | In the second half | Refusals a second, at the worst node's shards |
|---|---|---|---|
| Before | 123 | 88 | 12,000 |
| A wait for a turn counts for 1 s | 129 | 105 | 17,000 |
| For 250 ms ("Let no wait for a turn make a request late") | **95** | 78 | 8,000 |
| "Let writes pass the budget's line where room is left" | 125 | 131 | 8,000 |
| "Keep backlogs in the port while the shards have enough" | 148, and 171 | 136, and 138 | 1,600, and 0 |
| "Refuse what is overdue only while the node has enough to do" | 168 | 152 | 3 |

The fifth row refuses nothing at the port, and so answers after 6 to 10 s. Clients with a timeout would then get nothing from all that work. The last costs about 5% of a core more, and ran right before the 171.

With plain `SET`s, the tester's script gave 1.03 of the rate with 32,768 in flight. It had given 0.18 to 0.80.

## The benchmark

```sh
scripts/sale BINARY --nodes 3 --cores 3 --partitions 1024 --memory-limit '2 GiB' --sold-seats 0 --rest 1 \
    --rate 4000 --hold-seconds 300..600 --faults none --duration 47 --overload triple    # or resent
```

The machine was crowded, and the best rate before an overload was up to 1.5 times that after it. The share is of their mean. The light client is the sale itself. No answer was wrong.

| Overload | Before, % of the best rate | After | The light client's longest gap in a slot, s | Its p99 is within 20 ms after, s |
|---|---|---|---|---|
| Three times the rate | 60 | 89, 94, 82 | 0.2, 0.2, 0.2 | 1, 2, 2 |
| A million resent requests | 75 | 93, 85, **72** | 0.8, 1.1, 1.7 | 1, 2, 1 |
| Three times, with holds of 5 to 10 s, which expire mostly in the overload | 57 | **76** | 0.2 | 1 |
| The same with a "light" client of 20,000 writes/s, which is over its share | | **60** | **6.7** | 2 |
| Three times, with 256 MiB and holds of 20 to 30 s | | **60** | **4.2** | 1 |

These builds lacked that day's changes to reads, holds and the balancer.

## Wrong guesses

- **That the port was the whole story.** With plain `SET`s the first change was enough. The on-sale got worse with it, since more requests reached the budget's line.
- That the budget's pace had sunk because commits were slow. Printing its state showed room to spare.

## The checkpoints

Nodes of two cores then kept only [52 to 60%](real-holds.md#other-loads). The command above, with `--cores 6 --duration 60`, showed why, node by node and second by second. For the first three seconds of an overload they took *more* than their best rate. Then memory was full.

| At 350,000 writes/s, on each node | |
|---|---|
| Memory grows by | 150 MB/s |
| To free that, rounds must write | 60 MB/s, which takes 0.45 cores |
| At a low priority, beside two to four workers, they got | 0.25 cores |
| From the brake's start to the limit | 384 MiB, or under 3 s |

One node reached its limit, and took no write for 6 s, while its workers and its port used 1.5 cores on requests that could only wait or be refused. The run that finds the "best rate" is over before its first round, so it pays for no checkpoint and no eviction. **Those take a third of the CPU in a lasting overload**, and 80% is near what can be had.

Each row is one run, and adds to the one above. The machine was so crowded that the best rate before the overload went from 350,000 to 450,000. So trust the last three columns.

| Change | Overload | Thousand writes/s | % of the best | A slot's longest gap, s | Refused for memory | Verdicts for checkpoints |
|---|---|---|---|---|---|---|
| None | Triple | 201 | 54 | 9.7 | 40,736 | 2 |
| From a debt of 70%, a thread with the priority of requests takes over. Working checkpoints get 3 s. | Triple | 232, 252 | 67, 74 | 3.8, 5.8 | 65,222, 61,476 | 2, 0 |
| Under the brake, the lane of pipelines rests for up to 16 times as long as it runs | Triple, resent | 266, 230 | 72, 64 | 0.6, 0.4 | About 1,000, 0 | 0 |
| From the brake's start, actives' unused holds are evicted. Refusals get an eighth of the port's time. | Resent | 231 | 69 | 1.6 | 0 | 0, but the host stalled a node, which lost its actives for 10 s |
| Small nodes get an `encode` thread too. Rounds never give way. | Resent | 287 | 94 | 0.5 | 0 | 0 |

Rounds that never give way were not kept, since that is for the seconds after a failover, and was not timed apart.

- **A priority alone is not enough.** Equal threads share equally, so the round got half a core, and a node that was behind stayed behind.
- **The rests alone left one node 15 s behind as a replica.** It was always node 1, and then node 2. A round takes the partitions in order, and while it wrote a node's actives, nothing that it wrote could be evicted. With that changed, memory stays within 7% of the brake's start.
- **We had blamed the port**, and the requests that the shards held. Those only made a full node worse.

**With 64 MiB a node still stopped for seconds**, holding 112 MiB of which 4 were unwritten. It had a round every 300 ms, and each sent all its tables back to the first stage of eviction, which frees no hold. Eviction had one turn of upkeep in two, so it never got further.
It now takes up to 16 steps before each turn while memory is short. Three such nodes on two cores, in a debug build, then took 1.2 million writes in 34 s with no verdict, against 57 s with two. At first those steps also went before a checkpoint's own tasks, which an existing test caught.
**That is not the whole cure.** With 256 MiB, on a machine at a load average of 160 to 300, most later runs had such a stop of 3 to 4 s, with little unwritten. Each came while the process held enough to begin a compaction, whose steps alternate with eviction's. That is a guess at the cause.

| Option | Why not |
|---|---|
| Rest pipelines before the brake, from a debt of 75% | Some debts stand at 100% for long, as on a tight disk. And a node with spare cores would lose a rate that its rounds can keep up with. |
| An active obeys its replicas' brakes | One sick disk would slow the whole cluster until its verdict. It also needs a new message. |
| Rounds always at the priority of requests | [The low one](one-loop.md) cut the p99 under an ordinary load. |

### On a quiet machine

A 32-core AMD EPYC ran that command with 0.8.0 and `ee214de6` in turns, three times. That commit lacks the extra steps of eviction.

| | Triple: 0.8.0 | `ee214de6` | Resent: 0.8.0 | `ee214de6` |
|---|---|---|---|---|
| % of the best rate | 65, 48, 41 | **83, 83, 88** | 58, 53, 47 | **83, 85, 83** |
| A slot's longest gap, s | 3.8, 1.2, 3.3 | 0.23, 0.18, 0.13 | 1.5, 2.4, 3.9 | 0.26, 0.30, 0.21 |
| The light client's errors | 3,782, 2,692, 22,048 | 0 | 21,249, 2,680, 8,789 | 0 |
| Its p99 is within 20 ms after, s | 0, 0, 0 | 1, 1, 2 | 1, 1, 2 | 1, 1, 0 |

The best rate is the mean of a run before and one after. Offered three times as much, the new build took 329,000 to 354,000 writes/s, which is **65 to 68% of the run before alone**. That run pays for no checkpoint.

The ordinary sale did not suffer. With real holds at 270,000 writes/s, through moves, a kill and a drain, it lost 0.03 s in each of three runs, at a p99 of 11 to 15 ms and 27 to 29 µs a write.

Eight empty nodes on 12 cores lost a rack of three at 150,000 writes/s, and got it back. That cost 0.03 s, where 0.8.0 lost 0.003, and about 5,000 requests lost their connection, against 450. We guess that a killed process now closes its sockets later, since the kernel first ends its asynchronous reads. That is not traced.

## Not built

| Option | Why not |
|---|---|
| A window from the measured rate, or from each connection's latency | A slow disk looks like a queue, and the window would close. Only the shards know what waits for CPU. |
| Stop a request's clock while the port is behind, and nothing else | All reach their deadline together, and the shards idle while the port refuses them. |
| Count every request that a shard holds | A stuck partition or a crowd of slow scripts would then hold up every loader. |

## What is left

- One core refuses about 30,000 requests a second. With more than about 100,000 waiting at it, answers take over 2 s.
- Connections share equally. One that wants more than its share waits with those who overload the node, for seconds if they are hundreds.
- Requests that wait for blocks, memory or the write budget are not counted as enough, so the shards can still hold 32,768 of those for each port thread. That is the likely cause of the last row: most of its refusals were of writes that would have committed late.
- A connection counts as a backlog whenever its turn leaves input, even a few commands behind a `WATCH`. By reading, it then waits among the deep pipelines.
- A gateway's own port never rests, since it cannot see the nodes' shards.
