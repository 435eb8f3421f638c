# Workers: one loop that spreads over the cores

[docs/architecture.md](#threads) describes the result.

## The problem

A node with one core ran [one loop](one-loop.md). Any other had a thread for the links, some for the port and some for the tables. Eight nodes took no more on 16 cores than on 8, in some runs.
In [the whole sale](whole-sale.md) the one table thread of a three-core node was full while other cores idled, and the threads woke each other for a few writes at a time.

The aims were 1.6 times the rate of 8 cores on 16, and 2.1 times on 24. **Both are missed: it is 1.44 and 1.8.** The threads gave 1.16 and 1.4.

## The limit

A cache line takes 50 ns from one of this machine's cores to a neighbour, and **240 ns to most others** (two threads that pass a counter, 14 pairs). So whatever changes cores is as cold as memory.
The busiest of eight nodes starts with 1.3 times the mean load. And cores are not independent: 24 nodes of one core, which share nothing, took 2.1 times the rate of 8 in an earlier measurement. So the aim for 24 was the limit itself.

## The designs

All cut a node's work into stages: the links, the port's loops and the shards.

| Design | Commit | Who takes a stage's turn |
|---|---|---|
| Threads | `69e602a9` | Its own thread, woken by any input. |
| Overdue | `f49b174f` | A leader takes all in a cycle. Sleeping helpers take any that has had none for 0.7 ms. |
| **Owners** | `437d01b0` | One worker has all at first. A worker that is over 80% busy gives one away, for good, until the load falls. Under load, cycles are spaced by up to 0.4 ms. |

The last two have two thirds as many shards as cores, and half as many port loops. The threads had a half and a quarter.
A replicator for each core was not built again. `5cb1b32` gained nothing by it, and the links are not the limit below six cores.

## Measurements

`scripts/sale --shape minute --faults none --duration 6`, with release builds that differ only in this, on an otherwise idle machine of 32 cores. The files were in memory.
Each figure is one run, and a cell has all the runs. They are too short for expiry. No answer was wrong or refused.

| Flat out, thousand writes/s | Threads | Overdue | Owners |
|---|---|---|---|
| 8 nodes, 8 cores | 942 | | 965, 893 |
| 8 nodes, 16 cores | 1,096 | 1,450, 1,308 | 1,418, 1,257 |
| 8 nodes, 24 cores | 1,325, 1,304 | 1,609, 1,733 | 1,681, 1,650*, 1,663* |
| 3 nodes, 12 cores | 893 | | 984* |
| 3 nodes, 18 cores | | | 1,173* |
| 3 nodes, 24 cores | 1,253 | | 1,257* |
| Lua, 3 nodes, 12 cores, 3 s | 505 | | 626 |
| 32 unpipelined clients a node, the same | 89 | | 88* |
| 128 of them | 183 | | 191* |

A star marks loads that were smoothed over four reviews. A lone write's median was 1.0 ms with threads and with owners.

| 700,000 writes/s, 8 nodes, 24 cores | CPU a write, µs | p50 / p99, ms | Syncs a write |
|---|---|---|---|
| Threads | 24.9, 25.0 | 2.5 / 8.7, 2.7 / 10.0 | 0.078, 0.069 |
| Overdue | 16.3 | 5.3 / 9.3 | 0.034 |
| Owners, as in `437d01b0`, whose spacing reached only about 0.2 ms | 25.2 | 3.2 / 10.9 | 0.055 |
| Owners, with 0.6 ms* | 14.2 | 6.8 / 15.0 | 0.016 |

### Why owners

Flat out the two tie, and at this rate overdue turns did well. They lost in two other cases.

- **Clients that await their replies.** With 32 a node, the leader's cycle takes about 0.2 ms, so nothing is ever overdue, and the node has one full core. That took 51,000 writes/s against the threads' 79,000, and on another machine 42,000 against 61,000.
  A patience of 50 µs gave only 46,000, for half as much CPU again, and one of 10 µs 48,000. Owners took 70,000 there.
- **A slower machine,** whose other cores were compiling, at 350,000 writes/s on 4 nodes and 12 cores. Overdue turns had a median of 8.4 and 9.0 ms, and owners 4.1, for the same CPU.

On that machine owners lost one run: flat out on two cores a node, 450,000 against 545,000. On the idle one they were 2 and 4% behind.

### The spacing by itself

On that slower machine, at 350,000 writes/s, in single runs of 5 s:

| Longest spacing | CPU a write, µs | Of that, the links | Writes in a turn of the links | p50 / p99, ms |
|---|---|---|---|---|
| None | 27.2 | 10 | 8 | 2.6 / 35 |
| **0.4 ms** | 21.6 | 6.6 | 21 | 4.1 / 15 |
| 0.4 ms, and sockets hold nothing back | 22.3 | 6.6 | 26 | 5.3 / 18 |
| 0.7 ms, the same | 18.4 | 5.4 | 62 | 9.1 / 21 |

The spacing grows with the replies that wait for commits, so a few clients that await theirs are not slowed, as [a pace by rate](pacing.md) slowed them. But it lengthens that very wait, by about 2.5 spacings.
With 3 µs for each reply, the feedback settled at 0.2 ms on the quick machine, and saved nothing against the threads. With 5 µs it ran up to its bound, as it should at 87,500 writes/s a node.
So it is now 6 µs for each reply past 24. It is also bounded by the rate, since on a slow network many replies wait at rates that need no saving.
These last settings were chosen from that model, and were not timed on the idle machine. On the slower one, where both reach the bound, they showed no change:
20.9 against 19.7 µs a write at 350,000, and 125,000 and 126,000 against 129,000 and 86,000 for 128 unpipelined clients a node. The median there was 8 ms with either, in a busier hour.

## What else was tried

With overdue turns, on a machine whose host withheld a fifth of the time, in single runs. Two like runs flat out gave 745,000 and 1,060,000, so only large differences would show.

| Change | Result |
|---|---|
| A patience of 0.35, 0.7 or 1.2 ms, at 700,000 | 22.2, 21.2 and 20.0 µs a write |
| One worker on each node of three cores, the same | 13.5 µs, but it fell behind |
| One journal batch in a cycle, and not two | 20.9 µs |
| Flat out: a third shard, one port loop, turns of 1 ms at most, or no compression | 1,029,000 to 1,121,000 |

With owners:

- **Smoothing the loads** cut the moves flat out from 240 to 30 in 6 s, and gained no rate. At 700,000 the p99 was 19.7 ms twice, against 10.9. We infer that the stages spread too late at the start. It was not kept.
  They also spread late because a worker that had just been given a stage reported no load, and was given the next too. That was fixed afterwards, and not timed.
- **A third shard on two cores** gave 1,232,000, against 1,277,000.
- **A shard for each core** was the first default. Slow scripts can then have a thread on every core, against rule P4. Three tests of noisy clients failed with it, on a machine that was far overloaded, and passed after this and two other changes, on a somewhat quieter one.
  One of those was a real fault: a thread that replaced a slow one began the cycle anew, so slow jobs in an early stage could starve the later ones.

## Wrong guesses

- **That it does not matter which core takes a turn,** since the tables are cold anyway. It hardly does flat out. With small batches, more help made each stage dearer: the tables went from 17 to 26 µs a write.
- **That batches would grow by themselves once stages have their own cores.** A loop that never waits fills its core at any rate.

## What stands in the way

- **A write costs more on more cores, even in large batches:** 8.4 µs on 8 cores, 11 on 16 and 13 on 24. The links go from 2.8 to 3.7 µs, the port from 1.5 to 2.4, and the tables from 4.0 to 6.4.
  How much of that is messages that cross cores, and how much is cores that share their hardware, was not separated.
- **From six cores a node, the links are the limit.** They take 2.2 µs a write over three copies, so a node tops out near 420,000 writes/s. That is almost five times the sale's rate.
  Their own code was not changed. The profile is flat, except for copying, which is 6 to 8% of the workers' time.
- **Not measured:** five or seven cores, separate servers, real disks, TLS, reads, and one hot key. Whole sales were not compared.

## An outside reading

After the lost wake-up of `98330402`, we looked for others, in bells, hand-overs, dismissals and vacancies, and found none. That is by reading, and no proof.

- **A worker woke too soon.** One that had a shard rounded its wait down to a whole millisecond, and then polled without sleeping until its loop's deadline. It now rounds up.
  In debug builds on a busy machine, at 20 writes/s, 856 and 661 polls in 2 s found nothing, and now 571 and 572. At 1,500 writes/s there was no difference, and none in CPU at either rate.
- **Left as it is:** a replaced thread becomes a spare only once its successor takes a turn. If that worker has given all its stages away, the thread and its buffers wait until it gets one.

## In detail

This describes commit `121f299e`.

### Threads

| Name | How many | Job |
|---|---|---|
| `worker` | One for each core or stage, and spares | Takes the turns of its stages, which are below. |
| `link`, `port-N` | 1, and `client_threads` | Only wait for their stages to end. |
| `watchdog` | 1 | Gives a worker another thread if its job is [slow](scheduler.md#sharing-a-node). |
| `log` | 1 | Compresses, writes and syncs journal batches. |
| `checkpoint` | 1 | Encodes and writes images, and reclaims the log. |
| `encode` | One for each 4 cores, up to 2 | Encodes images for it while the brake is on. |
| `scrub` | 1 | Reads the stored data in turn, to find bad blocks. |
| `merge` | 1 | Merges runs. |
| `intake` | 4 | Checks the runs that peers send, and writes them to files. |
| `read` | Up to 32 | Reads the blocks that tables lack, and the records that wait on disk. |
| `send` | Up to 4 | Encodes snapshots of keys on disk, at the pace of upkeep. A `read` thread does if commits or an observer wait. |
| `control` | 2, and some for blocking calls | Raft, heartbeats, dialing, admin requests, HTTP, and passing on `PUBLISH`. Never on a write's way. |
| `digest` | 1 | Reads whole copies for `verify`, one at a time. |
| `relay` | 1 | Passes gateways' requests to the shards. |
| `door` | 1 | Accepts clients. |
| `handshakes` | As many as client threads | Runs clients' TLS handshakes, newest first. |
| `lookup` | One for each name being resolved | Name lookups. |
| `logger` | 1 | Writes log lines, so that no other thread waits for standard error. |
| `courier` | 1, once somebody has subscribed | Matches [messages and keyspace events](../docs/clients.md#messages-and-events) with subscribers. |
| `script-ticker` | 1 | Marks time for running scripts. |
| `free` | 1, once needed | Frees the rows of a large collection that was deleted. |
| `memory`, `headroom` | 1 each | [Measures and returns memory](../docs/operations.md#memory-and-disk), and [takes page faults in advance](../docs/configuration.md#environment). |
| `load` | 4 for each shard and some more, at a start | Replays images and the log. |

A request's work is cut into **stages**. Each belongs to one worker at a time (`crates/runtime/src/workers`).

| Stage | How many | Job |
|---|---|---|
| port | `client_threads` | Reads, parses and answers its share of the clients. |
| table | `table_threads` shards | Evaluates requests, applies changes, expires keys, and encodes and absorbs snapshots. |
| link | 1 | Owns every partition's log and all the links, and decides when a reply may leave. |

At first one worker has them all. In each cycle it reads the links, serves the port, runs jobs for up to 3 ms, and sends on the links. So a request involves only that thread and the log's.
A worker that is over 80% busy gives a stage to the idlest one, and two that are under 55% together for half a second merge. So a node uses a further core only when it needs one.
On up to four cores, the workers that have stages keep off each other's cores.

Where threads share a core, the log goes first, and checkpoints and merges last (`crates/log/src/priority.rs`).
