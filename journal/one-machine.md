# Eight nodes on one machine

The goal was twice `3d89793`'s on-sale rate at a p99 of 20 ms, 6 times Valkey's, and no workload slower than on `d611409`.
All three are missed. [earlier-figures.md](earlier-figures.md) has the method. Cells are single runs, and each table is from
another machine unless it says otherwise.

## The result

`679ad22`, in turns with the older builds on one machine. p99 in ms.

| On-sale for 60 s | `679ad22` | `3d89793` |
|---|---|---|
| 700,000 writes/s | 11, 55, 50 | 8.8, 21, 4,900 (busy host) |
| 800,000 | 4,800, 2,200 (busy host), 156 | 244, 20.5, 39 |
| CPU a write at 700,000 (µs) | 27 to 29 | 26 to 29 |

So the new build was worse in five pairs of six. We did not find out why. The two changes below are among the suspects: each
was chosen on a few noisy runs, and neither was tried against its absence at these rates for 60 s.

| For 8 s, at the rates of [earlier-figures.md](earlier-figures.md) | Busy host: `679ad22` | `d611409` | Quiet host: `679ad22` | `d611409` |
|---|---|---|---|---|
| `hot-partitions` | 8.6 | 7.1 | 5.2 | 5.7 |
| `counter` | 692 | 6.3 | 44 | 5.6 |
| `many-connections` | 255 | 1,417 | 64 | 9.6 |
| `large-values` | 40 | 11 | 7.7 | 6.7 |
| `jump` | 23 | 70 | | |
| `mostly-reads` | 62 | 10 | | |
| `lua` | 77 | 56 | | |
| `mass-expiry` | 129 | 44 | | |
| `idle`, p50 / p99 | 1.7 / 2.8 | 1.7 / 2.4 | 1.4 / 2.2 (`7073356`, another machine) | 1.5 / 4.5 |

`counter` is a real loss: it takes 3.5 to 3.7 µs a write where it took 2.6 to 3.0, and one key's work cannot be divided.
With 20 writes a second the nodes take 1.8 times `d611409`'s CPU.

### Two shards again

A later run on another machine took turns among three, at 700,000 writes/s for 60 s. The new build was `b638d7d`.

| | p50 (ms) | p99 (ms) | CPU a write (µs) |
|---|---|---|---|
| `3d89793` | 7.4, 5.2, 4.2 | 27, 13, 9.2 | 26.8, 28.7, 28.8 |
| Two shards a node | 4.5, 4.3, 3.8 | 10, 9.2, 8.2 | 27.7, 28.2, 28.4 |
| Four | 5.5, 4.8, 4.9 | 12, 10, 11 | 29.0, 29.2, 29.0 |

Two won every turn, so the doubling was taken back. Higher rates were not run again.

## The workloads again

`0e9b826` took turns with `d611409`, twice, at the rates of [earlier-figures.md](earlier-figures.md). It has
[a flow for each connection](scheduler.md#a-connections-order-and-starved-threads), and the changes below.

| | p50 (ms) | `d611409` | p99 (ms) | `d611409` | CPU, over `d611409`'s |
|---|---|---|---|---|---|
| `hot-partitions` | 3.5, 3.0 | 4.1, 4.2 | 8.1, 6.0 | 6.3, 6.1 | 1.26 |
| `counter` | 97, 2.1 | 3.9, 3.7 | 167, 79 | 6.2, 5.9 | 1.26 |
| `many-connections` | 7.7, 16 | 8.8, 9.4 | 313, 1,376 | 399, 313 | 1.02 |
| `large-values` | 4.7, 4.0 | 4.5, 4.3 | 9.2, 9.0 | 7.7, 7.5 | 1.17 |
| `jump` | 4.4, 5.3 | 5.6, 6.1 | 7.9, 10 | 8.3, 9.4 | 1.11 |
| `mostly-reads` | 4.5, 5.8 | 5.2, 7.4 | 12, 13 | 7.8, 18 | 1.43 |
| `lua` | 3.7, 4.1 | 4.2, 4.2 | 6.3, 7.2 | 6.6, 6.2 | 1.19 |
| `mass-expiry` | 5.0, 6.2 | 4.9, 5.9 | 8.7, 12 | 7.5, 11 | 1.12 |
| `idle` | 1.1, 1.2 | 1.3, 1.3 | 1.9, 1.9 | 2.1, 1.9 | 1.33 |

The goal is still missed. `counter` is far slower, and `large-values` and `mass-expiry` have a p99 that is 1 to 1.5 ms higher in both
runs. The rest cannot be told apart in two runs. Much of the extra CPU buys the lower medians: sends are held back for a
shorter time, so the threads wake more often, for smaller batches.

`counter` is bound by its one table thread. At 900,000 writes/s, on a busy machine, that took 85% of a core before, and takes 71%.
In `d611409` it takes 44%. The port takes 48%, 43% and 28%.

| Tried | Result | Kept |
|---|---|---|
| No flow is made for each partition, a job is not copied between its steps, and a batch has room to spare | Together with the next two, the 14 points above | Yes |
| Of a run of changes to one key, a table stores the last | A replica's table thread fell from 9.9% to 8.5% | Yes |
| A request joins those that are set aside at once | Not measured alone. Moving them took about 5% of the thread under a backlog. | Yes |
| Waiting reads are looked at once a step, not twice | Not measured alone. Looking took about a sixth of the link thread in `mostly-reads`. | Yes |
| Memory is read ten times less often far from the limit | On three idle nodes that thread fell from 1.2% of a core to 0.2% | Yes |
| No search for overdue replies until one can be overdue | It was 12% of an idle cluster's CPU, and in a lone write's way | Yes |
| A request is judged only at its turn | [Breaks rule H3](scheduler.md#a-connections-order-and-starved-threads) | No |

The rest of the gap is flat. About two fifths of the table thread go into making each request a job: queueing it, judging it twice, a lock,
a clock reading and the accounts. Next, one job could take a run of requests to one table. That needs deadlines, redoing and the slow
log for part of a job, and was not built. In an idle cluster the largest cost is now the replicator's sweep of all its partitions.

### The release

`39d09c9` took turns with `3d89793` for 60 s, on a machine whose host took up to 5% of its cores. p99 in ms:

| Writes/s | `39d09c9` | `3d89793` |
|---|---|---|
| 700,000 | 43, 209, 36 | shed load, 102, 110 |
| 900,000 | 2,245 (shed some), shed load, 446 | 2,687 (shed some), 1,786, 1,229 |
| CPU a write at 700,000 (µs) | 25.7, 26.3, 25.3 | 24.0, 26.4, 28.4 |

It won four pairs of six. The disk decided all twelve runs.

## The disk sets the limit

Eight `dd` writers with direct, synced writes got 1,390, 1,420, 1,420, 480 and 390 MB/s for successive 4 GiB. Overwriting
the same 24 GiB slowed down at the same point. The log alone writes 440 MB/s at 850,000 writes/s, and checkpoints add half
as much again or more. Twice 700,000 needs 620 MB/s for the log alone, so no tuning reaches it here.

| For 40 to 45 s, on three machines | Writes/s | p99 (ms) |
|---|---|---|
| Rounds pause while commits take over 2 ms, as they did | 750,000; 850,000; 900,000 | 39; shed load; shed load |
| The same, pausing for 500 ms each time | 900,000 | shed load |
| The same, with 32 images in flight instead of 3, and four shards | 900,000 | 59 |
| No checkpoints | 850,000 | 13 |
| Pauses so long that no round ended | 900,000 | 20, 12 |
| The same, compressing only commits of 256 KiB | 900,000 | 606 |
| **Rounds never pause**, and four shards | 850,000; 900,000 | 16; 176 |
| The same, with 32 images in flight | 750,000; 900,000 | 14; 201 |

A paused round fell behind data that grew: in one run the first had not ended after 48 s. The log reused no segments, the
folder passed its bound, and the round went to full pace on a disk that was still busy. So the pause is gone. The final
runs show that the cluster can still fall behind without it. Putting checkpoints off gives the best figures, but gives up the
bounds on disk use and restart time. More images in flight deserves another try.

## Short runs: waiting for cores

At 1,200,000 writes/s, threads waited for a core for a third as long as they ran, while 9 cores were idle. This virtual machine's
kernel seems to pack threads onto few cores, so we did not tune for it. Runs of 9 s without checkpoints, on one machine:

| Changed | p50 / p99 (ms) |
|---|---|
| Nothing | 18 / 140, 13 / 93, 14 / 99 |
| Time slices of 0.3 ms for link, log and port; for all threads | 15 / 88; 17 / 100 |
| Table threads at nice 10 | 15 / 74 |
| Each node pinned to 4 cores; each pair to 7; each link thread to its own | 9.7 / 72; 9.3 / 42; 10 / 174 |
| Takeover after 50 ms | 13 / 104 |
| Applies gathered for 10 ms, not 50 | 15 / 60 |
| Sends held for at least 1 ms | 23 / 95 |
| Four load threads that send every 1 ms; also sends held for 2 ms | 16 / 153; 14 / 39 |
| Batches to the shards not held | 14 / 55 |
| Four shards, not two | 15 / 43 |
| No compression | 8.1 / 22 |

The best of those, with checkpoints, twice each:

| Shards | Compression from | Also | p99 (ms) |
|---|---|---|---|
| 2 | 16 KiB | | 52, 24 |
| 2 | 96 KiB | | 33, 21 |
| 2 | 256 KiB | | 33, 112 |
| 2 | 256 KiB | Batches to the shards not held | 26, 26 |
| 3 | 256 KiB | | 24, 26 |
| 4 | 256 KiB | | 25, 20 |
| 4 | 256 KiB | A send period of a quarter | 25, 17 |
| **4** | **16 KiB** | | 26, 21 |

Nodes that share a machine were given twice their cores' shards, [until it lost](#two-shards-again). That doubles the table threads' wake-ups at 700,000. Compression
stays as it was: its gain in short runs did not repeat, and the long ones need it. The send period stays, because a quarter was
[slower between machines](node.md#holding-sends-back).
