# The last tuning of requests: cold connections, and one hot key

## The problem

Three things were open. One hot key seemed 30% slower than at `efac1a78`. Eight nodes flat out had fallen by a tenth. And the port and the gateway's client side had never been profiled by themselves.

## Method

The machine was compiling throughout, at a load of 70 to 160, and like runs differed by half. So a change was judged in one of two ways, in builds without LTO:

- **Side by side:** two clusters of three nodes ran at once on the same three cores.
- **By its share of a profile**, beside code that had not changed. Those shares repeat to about a tenth of their size.

## One hot key

A partition may have 4 MiB staged, and a change counts 256 bytes more than its own. So about 13,000 `INCR`s fill it, and the benchmark keeps more than that in flight.
Each connection is then set aside. A batch took no such flow, and one that never drains stays aside. From then on each request was a job.
It takes only one such moment, so a run is in batches or not by luck. Of two runs of one build, one had 11% of its samples in jobs, and the other 0.7%. We did not test whether [upkeep's yielding](slowest-requests.md) makes that moment likelier.

**Batches now take flows that were set aside**, unless the first request awaits something or has kept its time. Being aside is only a place in line.

| `counter`, flat out, % of all samples | Before | After |
|---|---|---|
| Jobs | 7.3, 7.7, 8.0 | 0.3, 0.4, 0.3 |
| The whole shard, with its clock readings | 13.2, 14.4, 14.4 | 8.7, 8.4, 8.5 |
| The port, which had not changed | 7.8, 7.4, 7.7 | 7.4, 7.8, 8.0 |

The two builds were made in different ways, and timing them on this machine showed no gain. The tests of isolation pass with the change.

## The tenth that was lost flat out

[The earlier runs](workers.md#measurements) were of `437d01b0`, whose busy replicas still put off their changes. `a5854bd9` ended that, before `efac1a78`, so that [a failover finds them warm](warm-replicas.md). A run of 6 s never paid for what it had put off.
Since `efac1a78` we find no loss: side by side, once, a write took 24 µs at `121f299e` and 31 at `efac1a78`. That is an inference from the history and one pair. The two older commits were not timed against each other.

## Cold connections

With hundreds of connections, each has left the cache by its next turn. The port then followed about ten pointers, one miss after another: the connection, its input, its parser's list, its replies, its stopwatch, its name and so on.
**It now loads 8 connections at a time, and then all their buffers**, before their turns and before their sends. It also loads the places of 32 answers at a time.

| By itself | Before | After |
|---|---|---|
| `many-connections`, side by side: CPU a write, µs | 62.4, 61.7, 79.9 | 61.5, 58.2, 76.2 |
| The port's stage in those, by the clock | 53, 53, 63 | 47, 47, 57 |
| The on-sale, side by side, once: the port's own functions, µs a write | 1.04 | 0.80 |
| A gateway with 500 unpipelined clients, in turns: µs a request outside the kernel | 8.3, 7.6, 6.8 | 5.0, 5.4, 5.8 |
| The same, in the kernel | 17.5, 18.8, 15.1 | 20.0, 20.6, 16.5 |
| A gateway with 50 pipelines of `SET`, outside the kernel | 2.19, 2.45, 2.12 | 1.80, 2.01, 2.03 |
| Of `GET` | 1.67, 1.59, 1.62 | **1.97, 2.03, 1.71** |
| The port's share of those two profiles, % | 13.2 and 13.8 | 8.2 and 10.0 |

So a node gains about 4% with unpipelined clients, and 1% in the on-sale. **An unpipelined gateway gained nothing in all**, since its kernel time rose by as much. We do not know why. The `GET`s' times and their profile disagree, and a fourth pair gave 2.18 and 1.87.

The gateway's router also missed the cache when it removed each flow from its map. It now looks up 32 of them first. Its share of the profile of pipelined `SET`s went from 24.7 and 25.9% to 21.8 and 21.2%.

## What was not taken

Eight nodes on 8 cores were profiled at 400,000 writes/s. The kernel had 27% of the samples, and no function of ours over 5.5%.

| Item | % of the samples | Why it stays |
|---|---|---|
| Storing committed items | 5.5 | Three misses in a row for each table. Overlapping them across tables [was tried twice](table-misses.md#each-change-by-itself). |
| Clearing new pages | 5.4 | The data grows. |
| Copying | 4.5 | It has over a dozen callers, and none has more than 0.5. |
| The allocator | 3.3 | Batches that outgrow their guessed size are under 1 of that. |
| Sending, the log's writes and receiving, in the kernel, on three nodes | 7, 3 and 3 | Larger batches cut them, [for 2 ms of the median](slowest-requests.md#the-spacing-stays). |

**The release is still built with thin LTO.** CI never runs `scripts/release`, so fat LTO there would cost it no time. But the program that users get would then be one that no test has run and no figure describes, for [4%](slowest-requests.md#the-build).
