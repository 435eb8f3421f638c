# Where the slowest 1% waited

## The problem

In [the whole sale](whole-sale.md) the median write took 7 ms, but only about half of the calm seconds had a p99 within 20 ms. The aim was 95%.
A write meets about five cycles of 0.5 ms and a sync, so pacing alone allows a p99 of about 6 ms.

## Method

Two sales differ by more than most changes gain. So a trial build read its settings from a file as it ran, and `scripts/trial` changed them every 2 s of one sale, and counted the second of each two.
The build also noted every turn and job over 1.5 ms, by the clock and in CPU time, and how long late replies had waited before and after their evaluation. `ae17d624` is its last form.
The sales ran alone on an idle machine of 32 cores, with 4 nodes of 3 cores. Each row is ten seconds of one sale. A setting inherits some backlog from the one before, and medians of like settings differ by up to 0.7 ms.

## What we found

- **Late replies waited before their evaluation:** 49 ms there, and 5 ms for their commit.
- **Long turns had mostly lost their core.** Batches over 1.5 ms took 129 ms a second, and 27 ms of CPU.
- **Workers queued behind each other.** In 1.5 s of `perf sched` on a busier machine, workers waited over 1 ms for a core 989 times: 796 ms behind checkpoints, and 551 ms behind another worker.
- **The lanes made each pause last.** Committed changes had four shares of a shard to the requests' one. Requests need about a fifth of its time, so after a pause their queue shrank no faster than that of the changes, which nobody awaits.

## Each change by itself

At 300,000 writes/s, with 20 million sold seats. Each row adds to the one above, unless it says otherwise.

| | p50, ms | A second's p99: median / worst | Seconds within 20 ms | CPU a write, µs | Kept |
|---|---|---|---|---|---|
| As it was | 6.5 | 29 / 272 | 2 | 33.7 | |
| Fewer hops | 6.3 | 29 / 259 | 3 | 34.0 | No |
| **A shard's upkeep yields to requests** (`c4e3d67c`) | 5.7 | 16 / 44 | 8 | 32.5 | Yes |
| Stages stay where they are: links and port, shard, shard (`338ec5ae`, written again for later code) | 4.9 | 16 / 116 | 6 | 31.9 | No |
| **Each worker on a core of its own** (`6032af37`) | 4.1 | 11 / 17 | 10 | 30.3 | Yes |
| In place of that, checkpoints and merges in `SCHED_IDLE` | 4.3 | 11 / 146 | 9 | 30.9 | No |
| In place of that, cycles 0.8 ms apart, and not 0.4 | 7.0 | 15 / 27 | 7 | 31.2 | No |

A second sale had three shards, and stages that move. Cores of their own took its median p99 from 15 ms to 9, and the CPU from 31.3 to 29.8 µs. So moving stages lose nothing, and a third shard gains little. The default stays two, for rule P4.

- **Yielding.** Upkeep's time counts eight times, until it has had work for 200 ms without a break. After that the old shares hold, which [overload needs](admission.md). Flat out on a busy machine it cost nothing: 164,000 and 154,000 writes/s, against 167,000 and 154,000.
- **Cores of their own.** The workers that have stages divide the cores, so a node with one busy worker is not confined at all. A thread in a slow job is set free.
  Three nodes that shared four cores, with and without a neighbour that filled one, showed no harm, but on a machine so noisy that only a large one would show.
  **It applies only up to four cores.** On [eight-core servers](where-the-time-goes.md) it left each of eight workers one core, where they queued for a third of their time while up to three cores idled. Threads had queued about as much there before, so harm is not proven, and nor is any gain.
- **`SCHED_IDLE`** gains as much, since the kernel then takes such a core for an idle one. But a process without privileges cannot leave that class when its debt grows, and those threads take locks that the links need.
- **Fewer hops** asked the time in every cycle, before any shard wanted it, held no frame back while cycles were spaced, and did not space workers that have only shards. In a later sale the median was 4.3 ms with it and 4.7 without, which is within the noise.

## The spacing stays

An early run had 14 µs a write at 0.6 ms, against 25, so we expected much of it. **It buys 1 to 2 µs, for 2 ms of the median.** The links go from 6.3 to 5.5 µs and the port from 3.9 to 3.4, since most of their time is cache misses for each write, and not system calls.
On eight nodes of one core at 600,000 writes/s, 1 ms gave 12.5 µs for 13.0. By our model it would also cost clients with a few hundred requests in flight up to a third of their rate.
Adding up to 0.6 ms only while the node's cores are over 75% busy changed nothing in a calm sale: 25.4 µs for 25.5. It was not tried through a fault.
Nor did it help for checkpoints to call `sched_yield` after each step, or to have slices of 0.5 ms.

## Huge pages

A node in the sale sat right at the size from which it gives free memory back, and defragments. Each release splits huge pages, and the kernel makes only 16 MiB whole in 10 s.
In one sale the part of a node's 2.2 GiB that lay in huge pages fell from all to 45%, and in another to 33%.
Random reads of 1 GiB take 18 ns each with them and 45 to 54 without, if they overlap. With none at all, a small cluster flat out took 13.6 and 15.4 µs a write, against 12.9 and 12.7.

So a node that logs over 5 MiB a second may now hold a sixth of its limit more (`85ca0df9`). The ceiling is unchanged, and so is what a quiet node holds.
In the next sale the huge pages grew, from 1.2 to 1.4 GiB, and the node took 50,000 page faults where it had taken 150,000 to 185,000. It peaked at 2.5 GiB, for 2.4. **Its own gain in time was not measured.**
Nearly half had been split before that sale began, in the fill or the rest after it. `MADV_COLLAPSE` on regions that have filled again would mend those, and was not tried.

## Together

With these, [room for faults](room-for-faults.md), and the tables' and checkpoints' savings of the same days, one whole sale of 165 s took all 350,000 writes/s through its faults, at a p50 of 4.5 ms and a p99 of 12.4.
156 of its seconds were within 20 ms, and it lost 0.08 s. In a sale without faults, the ten seconds at these settings had a p99 of 11 ms, and 15 at worst.

| That build, in single runs | Aim | Measured |
|---|---|---|
| 8 nodes on 8 cores, at a p99 of 20 ms | 700,000 writes/s | **Missed.** At 600,000 they keep up, at 12.7 µs a write, but with a p99 of 30 to 340 ms. |
| Flat out for 6 s on 8, 16 and 24 cores | 1, 1.6 and 2.1 times | **Missed:** 837,000, 1,149,000 and 1,686,000, or 1.37 and 2.01 times. |

The first two are a tenth below [earlier runs](workers.md), on another machine of the same kind. No pair was run to say why, but [those runs' replicas put off their changes](cold-connections.md#the-tenth-that-was-lost-flat-out).

## Overload

On 3 nodes of one core and a busy machine, one client sent 50,000 writes/s, and another offered 500,000 for 15 s. Flat out they took about 160,000. Each build ran once.
They took 144,000 on average, both before and after these changes, with worst seconds of 87,000 and 109,000. The steady client's p99 was up to 1.3 s meanwhile, and under 20 ms again within 2 s.
In a run where the second client went on sending its backlog, that took 11 s, which may explain [the earlier 8 s](admission.md). Admission and the write budget were not changed.

## The build

Fat LTO with one code generation unit **gains 4%**. Two clusters of `efac1a78` shared three cores flat out, one of each build, on a busy machine. In three such pairs it took 1.042, 1.036 and 1.038 times the writes of thin LTO.
Two pairs in turns had shown 14%, but the machine was growing quieter. The build took 30 minutes of CPU, so the release profile is unchanged.
Set `CARGO_PROFILE_RELEASE_LTO=fat` and `CARGO_PROFILE_RELEASE_CODEGEN_UNITS=1` to have it.

## Wrong guesses

- **That hops made the tail.** They make the median. The tail was a queue that a lost core began and the lanes kept.
- **That two sales fit on one machine of 32 cores.** Both collapsed, at 35 µs a write, and that trial showed nothing.

## What stands in the way

- **The links take 5 µs a write and the port 3**, and their own code is unchanged. Over a quarter of that is the kernel. The rest is flat: copying is 7% of it, waiting for prefetches 5%, and no other function over 4%.
- **Eight cores allow 11.4 µs a write at 700,000**, and the busiest node needs slack. A write takes 12.7, of which the tables have 6.5.
- **On a host that withholds time, stages spread too far.** Loads are measured by the clock, so eight workers each had a quarter of a core's work, in small batches. Two merge only after 25 light reviews in a row.
