# One loop for a node with one core

Every node now starts out this way, and [spreads over its cores](workers.md) when it must. Models did all of this work.

## The problem

The goal is 700,000 on-sale writes/s at a p99 of 20 ms, with 8 nodes on 8 cores. 0.5.0 holds about 375,000, and [a pace](one-pace.md) did not raise that.
Each node had four busy threads. At 500,000 writes/s the link thread ran for 27% of the time and waited for a core for 66%, the port's for 18% and 53%, and the table's for 32% and 55%.
A write meets those waits a dozen times. The kernel also shares cores evenly among threads, so the busiest node's table thread gets no more than an idler node's port.

**The goal is still missed.** One loop comes near the bound at 500,000.

## The design

The table thread reads the links, takes the port's turn, runs jobs, and then sends on the links (`63c5214d`). The options that lost here were reasoned about, unless a commit is named.

| Question | Chosen | Rejected |
|---|---|---|
| When is there one loop? | Always, with `table_threads = 0`. | Only while a pace runs, as in the first trial: that needs the pace's guess at the load, and does nothing for reads. |
| What makes batches? | A turn takes what has gathered. Jobs get twice the time of the rest of the turn, from 0.3 to 3 ms, so a backlog lengthens the turns. | The pace, which is deleted. A rest between turns (`71e7a29d`). |
| When do frames leave? | Once in a turn, after the jobs. Changes, acknowledgements and the question about the time share a packet. | A whole step before the jobs too: its send would use up the link's send period. |
| Who notices a slow job? | A watchdog, whose timer the loop keeps putting off (`097a8f77`). A spare table thread then takes over the whole loop. | Waking the watchdog for each burst of jobs (`63c5214d`), which is a wake-up on a quiet request's way. The two were not timed apart. |
| Who notes a batch's round? | The gateway, as the port hands it over. In one loop the question leaves in the same turn, and no shard is woken. | Asking while a batch is held, on larger nodes: a batch needs a round from after its last request, and a busy port has always just read one. |

The log thread has a time slice of 0.1 ms, so that it takes a core at once. The others have 1 ms, and checkpoints and merges run at nice 5.

## Each change by itself

Single runs of `fcbe6233`'s design, which took its settings from the environment, before replicas folded. The load's own CPU shows how quick the host was. No answer was wrong.

| Offered | Setting | Writes/s | p50 / p99 (ms) | CPU a write (µs) | The load's |
|---|---|---|---|---|---|
| 500,000, 12 s | Four threads, no pace | | 19 / 688, with refusals | 15.5 | 2.8 |
| | One loop | | 6.9 / 33 | 15.6 | 2.9 |
| | **With slices, and checkpoints at nice 10** | | 6.3 / 25 | 15.6 | 2.9 |
| | With slices of 0.3 ms | | 13 / 81 | 14.0 | 2.5 |
| | The same, each node pinned to a core | | 7.3 / 28 | 15.6 | 3.2 |
| | Slices of 0.3 ms, and turns 0.7 ms apart | | 17 / 80 | 13.9 | 2.7 |
| Flat out, 8 s | Four threads | 623,000 | 37 / 185 | 12.7 | 3.1 |
| | One loop | 757,000 | 32 / 135 | 10.5 | 2.4 |
| The same, unpipelined, 5 s | Four threads | 264,000 | 16 / 721 | 29.1 | 15.5 |
| | One loop | 322,000 | 13 / 516 | 24.3 | 15.6 |

Nice 5 was kept and not 10, since checkpoints took 12% of a core flat out, and nice 10 leaves them a tenth of a busy one.
With slices of 0.3 ms the nodes used just seven of their eight cores, unless they were pinned. We infer that the kernel would not move either of two loops off one core, since both had always just run.

## What makes the slowest 1%

That build recorded every part of a turn that took over 3 ms, by the clock and in CPU time. These are 10 s of all 8 nodes at 500,000 writes/s.

| Part | Share of a core | Times over 3 ms | Their length, and their CPU (ms) | The same with slices and nice |
|---|---|---|---|---|
| Jobs | 32% | 415 | 1,546, 564 | 339: 1,227, 533 |
| Sending on links | 17% | 67 | 258, 25 | 21: 76, 5 |
| Reading links | 14% | 55 | 212, 17 | 25: 100, 4 |
| Port | 16% | 73 | 271, 36 | 8: 30, 4 |

- **No single step is long.** The longest took 10 ms, and most of the long ones' time was spent without a core.
- **The tail is a queue of jobs.** The p99 of a second is 9 to 15 ms until about the ninth second, when holds expire and a checkpoint has begun, and then up to 50.
  Flat out, jobs used up their 3 ms in as much time as two or three of the eight nodes have. So the busiest nodes set the limit, while the others spend their cores on small batches.
- **Syncs waited for a core.** The log thread did so for 16% of the time, and for 4% with its short slice.

## What did not help

Single runs of `71e7a29d` for 12 s, with replicas that fold, on a slower host. The run without any setting met a busy host and untouched memory, and shed load, so these have no fair baseline.
One with the kernel's own slices and niceness, also on the busy host, took 595,000 writes/s at a p99 of 1.8 s.

| Offered, cores | Setting | p50 / p99 (ms) | CPU a write (µs) |
|---|---|---|---|
| 650,000, 8 | One journal batch in a turn, and not two | 18 / 279 | 12.0 |
| | Port turns 1.5 ms apart | 19 / 293 | 12.0 |
| | The same, and turns 0.7 ms apart | 33 / 733 | 12.1 |
| 700,000, 16 | One loop | 17 / 623 | 13.5 |
| | Four threads, for 7 s | 15 / 494 | 20.6 |

None came near the bound, so none was kept. With two cores a node, each loop had 99% of a core and still fell behind. So nodes with two cores keep their threads.

## Against 0.5.0

Single runs on that slower host, in the same session.

| | 0.5.0 | `71e7a29d` | Ratio | Aim |
|---|---|---|---|---|
| Flat out for 6 s, writes/s | 531,000, with refusals | 622,000 | 1.2 | 2 |
| The same, unpipelined, for 3 s | 203,000 | 256,000 | 1.3 | 1.6 |
| `GET`s/s from 64 unpipelined clients, for 2 s | 40,700 | 72,900 | 1.8 | 3 |
| One client's `GET`, median in ms | 0.59 | 0.34 | | |
| An idle write, median of about 60, in ms | 1.11 | 1.18 | | No slower |
| p99 at 700,000 on 24 cores, for 7 s, in ms | 7.8 | 12.3 | | No worse |

On 24 cores there is no one loop. The slower seconds were the last four, and checkpoints took 17% of a core against 8%. The cause was not traced, and the pair was not repeated.
That commit's `trial/` has the harness and the load of `GET`s.

## Wrong guesses

- **That the tail was stalls.** It is the busiest node running out of its core.
- **That shorter slices are better.** Under 0.5 ms they cost a whole core.
- **That resting the idler nodes would leave room for the busiest one's checkpoint.** No run shows it.

## What to try next

Only less work on the busiest node raises the rate now: cheaper jobs, which are 45% of a core flat out, or actives that are spread more evenly.
Unpipelined, the port takes 52%, [mostly in the kernel](unpipelined-clients.md). Upkeep could run after a turn's sends and not before them.
