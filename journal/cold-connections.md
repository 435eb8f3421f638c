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

`633d3282` let batches take such flows. **It gained no rate, and is reverted.**

| `counter`, flat out | Without | With |
|---|---|---|
| Jobs, % of all samples | 7.3, 7.7, 8.0 | 0.3, 0.4, 0.3 |
| The whole shard, with its clock readings | 13.2, 14.4, 14.4 | 8.7, 8.4, 8.5 |
| The port, which had not changed | 7.8, 7.4, 7.7 | 7.4, 7.8, 8.0 |
| Thousand writes/s, in turns, by a switch in one release build | 431, 384, 514, 650, 575, 438 | 434, 452, 469, 567, 554, 423 |

The profiles are of two builds that were made in different ways. They say that jobs cost at most 6% of the cluster's CPU, which is less than like runs differ by. The last row is from [the second call below](#eight-cores-for-60-seconds), and we do not know which of its runs were set aside.
The tests of isolation passed with the change, so their earlier failures were not reproduced.

**So the loss of 30% is not confirmed.** [That figure](table-misses.md#all-together) was one pair, of which only the older build had LTO. Release builds of `efac1a78` and `121f299e` took 478,000 and 473,000 writes/s, then 723,000 and 581,000, and side by side 78,000 and 84,000.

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

## Beside 0.7.0

Release builds took turns on a separate machine of 32 cores, with `scripts/sale --shape minute --faults none`, and a core for each node. Four clusters ran at once, on cores of their own. The new one is `121f299e` with `633d3282` and `47dc46aa`.
**The host withheld 30 to 240 s of CPU in four of the six runs.** Bold ones were quiet. These are thousands of writes a second, flat out for 4 s. No answer was wrong.

| | 8 nodes: 0.7.0 | New | 3 nodes: 0.7.0 | New |
|---|---|---|---|---|
| `on-sale` | 258, 513, **824** | 565, **669**, 688 | 147, 259, **355** | 257, **334**, 304 |
| `varied-sale` | 420, 498, **805** | 523, **681**, 542 | 204, 221, **356** | 237, **325**, 274 |
| `plain` | 883, 962, **1,281** | 1,027, **1,364**, 1,174 | 481, 517, **701** | 475, **556**, 544 |
| `hot-partitions` | 356, 552, **650** | 388, **598**, 527 | 213, 324, **371** | 220, **341**, 344 |
| `counter` | 400, 585, **699** | 412, **601**, 534 | 390, 715, **737** | 479, **662**, 595 |
| `large-values` | 355, 634, **703** | 508, **694**, 705 | 168, 316, **365** | 248, **334**, 323 |
| `mostly-reads` | 200, 215, **247** | 148, **196**, 164 | 100, 97, **126** | 83, **122**, 80 |
| `lua` | 543, 572, **485** | 350, **561**, 397 | 270, 273, **285** | 149, **280**, 173 |
| `many-connections` | 214, 286, **252** | 205, **287**, 242 | 85, 126, **125** | 81, **122**, 98 |
| `crowd`, 2,400 connections a node | | | 50, 63, **100** | 64, **92**, 83 |
| `idle`, median in ms, on 3 cores | 2.98, 3.02, **0.97** | 2.65, **1.09**, 1.18 | 1.81, 1.77, **0.74** | 1.66, **0.81**, 1.24 |
| `jump` to 150,000, p99 in ms | | | 153, 9.7, **8.0** | 56, **4.6**, 8.8 |
| `mass-expiry` at 150,000, p99 in ms | | | 2,294, 41, **24** | 135, **27**, 25 |

The second call ran four of them again on three nodes, each pair back to back, with no time withheld. `long-holds` was not run.

| | 0.7.0 | New |
|---|---|---|
| `counter`, without `633d3282` | 495, 555, 588 | 431, 514, 575 |
| `lua` | 114, 202, 170 | 105, 188, 234 |
| `mostly-reads` | 52, 93, 82 | 117, 131, 128 |
| `idle`, median in ms | 0.89, 0.91, 0.79 | 1.17, 0.98, 1.00 |

**The aim, that none is over 5% slower, is missed.** In the quiet pair most of these bursts are slower, by up to a fifth, though the noise is as large. Two losses repeat in every quiet pair:

- **One hot key is 2 to 14% slower.** Its profile has new work for each change's note of sizes, and for freeing into slabs. Neither was timed alone.
- **A write on an idle cluster takes 0.07 to 0.3 ms longer.** That is not traced. We guess at the workers, which poll once more for each wake-up.

In the other bursts, 0.7.0's replicas put off their changes, and a run of 4 s ends before they pay. Side by side, its tables' own functions took 2.1 µs a write, against 3.7. In an on-sale of 60 s the new build is well ahead.

## Eight cores for 60 seconds

`scripts/sale PROGRAM --shape minute --cores 8 --faults none --rest 1 --rate RATE`, with release builds in turns. The new one is `ebe56724`, with the switch above.
To fit a search into the time, **two such clusters and a small third one shared the machine**, on cores of their own. That was probably a mistake: 0.6.0 [held about 400,000](earlier-performance.md) with a machine to itself. It ran by `scripts/yardstick`, whose nodes share their cores, which may matter too. Take these as lower bounds.

| Offered | 0.7.0: p99, ms | New |
|---|---|---|
| 150,000 | 5.6 | |
| 200,000 | 8.6 | |
| 250,000 | **28.5** | |
| 300,000 | **700** | 10.6 |
| 350,000 | **7,400**, and it took 335,000 | 15.0, **20.2** |
| 400,000 | | **297**, **25.2** |
| 450,000 | **Timeouts**, and it took 393,000 | |
| 500,000 | | **4,000**, and it took 483,000 |

Each figure is one run. So the new build held 300,000 to 350,000 where 0.7.0 held 200,000, which is 1.5 to 1.75 times as much. **700,000 is missed.** No answer was wrong.

One gateway thread ran beside those of 0.7.0, with `valkey-benchmark` and three nodes of the new build:

| | Its CPU a request, µs | Of that, the kernel | So a core passes | The runs reached | Aim |
|---|---|---|---|---|---|
| 500 unpipelined clients, `SET` | 22.3, 20.8, 16.6 | 17.7, 16.9, 13.5 | 45,000 to 60,000 | 38,000 to 50,000 | 80,000: **missed** |
| 50 pipelines of 64 `SET` | 2.50, 2.32, 2.20 | 0.80, 0.85, 0.70 | 400,000 to 455,000 | 224,000 to 325,000, with the nodes nearly full | 400,000 |
| Of `GET` | 1.48, 1.58, 1.11 | 0.40, 0.40, 0.28 | 630,000 to 900,000 | 618,000 to 864,000 | The same |

The kernel alone takes more than the 12.5 µs that the first aim allows.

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
