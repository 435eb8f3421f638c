# What limits a node that is behind

## The problem

Eight nodes of two cores lost about a second of `scripts/sale --shape minute --cores 16`. On [eight-core servers](where-the-time-goes.md), the survivors of a kill stayed overloaded while a quarter of their cores idled.
A backlog should make batches larger, and a write cheaper. In both cases it did not, for different reasons.

## Method

Two sales differ by more than a change gains. So a trial build read its settings from a file, which changed every 2 s of one sale, and the second of each two seconds counted.
A setting inherits some backlog from the one before it. Unless it says otherwise, a figure is of a build without LTO, on pinned cores of a machine that was busy with builds.

## Two cores: one worker was full, and the other only looked it

`scripts/by-node` showed the same in nearly every late second. **One node was late, and its table stage took 97 to 99% of the time.** One worker had both shards, and shared its core with the checkpoint.
The other had the links and the port. It spent 75 to 95% of its core on small batches, even while requests waited 100 ms, since a loop fills its core at any rate. Moving a shard there looked worse to the placement, so nothing moved.

**The limit** is the rate flat out, where all batches are large: 140,000 writes/s or more on such a node. It fell behind at about 100,000.

Now a worker that has no backlog takes turns of a shard whose own worker has had no break for 8 ms. Its loops then have fewer turns, as on [one core](one-loop.md).
A shard that has lately run a request of 1 ms gets no help, since the next could hold up the helper's links.

| Six nodes on 12 cores, no faults: a second's median p99, ms | 480,000 writes/s | 490,000 | 500,000 |
|---|---|---|---|
| As it was | 107 | 85 | 132 |
| **Help**, after 2 ms | 49 | 40 | 60 |
| Help, after 1 ms | 43 | | |
| Help, in turns of half the length | 102 | | |
| No help, and cycles 0.8 ms apart, not 0.4 | 74 | | |
| No help, and cycles an eighth of the requests' wait apart, up to 2 ms | | 62 | |
| Help, and that spacing | | 36 | |
| Help, and no compression of a log in memory | | | 34 |
| All three | | | 33 |

Each column is one sale, with 7 or 8 seconds for each cell. Like seconds differ tenfold, so only the first two rows, which agree three times, show much. CPU for a write hardly changed.

- **Spacing by the wait** adds nothing to help, and 4 ms to the median. It was not kept.
- **Compression may feed an overload.** A commit that takes 300 µs counts as a slow disk's, even if it was only large, or lost its core. Late nodes' log threads took 17 to 31% of a core, against 7, but [new pages](#the-loss-was-mostly-the-machines) may explain that too.
  Counting a commit as quick if its thread never slept helps only files in memory, and a test's tiny folder then passed its bound by 16 bytes. It was not kept.

### The loss was mostly the machine's

A quiet virtual machine of 32 cores then ran the minute with its faults, on 16 cores. One release build had the changes as settings, with help after 2 ms. No answer was wrong.

| Run on that machine | Help | Lost seconds | p50 / p99, ms | CPU a write, µs | Of that, `headroom` and the log |
|---|---|---|---|---|---|
| **First** | No | **4.3** | 18 / 289 | 21.2 | **1.7 and 2.3** |
| Second | Yes | 0.002 | 6.8 / 14.8 | 18.3 | 0.06 and 1.2 |
| Third, with the rule for compression | Yes | 0.003 | 7.0 / 16.8 | 18.6 | 0.07 and 1.2 |
| Fifth | No | 0.002 | 5.2 / 12.3 | 17.7 | 0.06 and 1.3 |
| Sixth | Yes | 0.002 | 6.6 / 15.2 | 17.9 | 0.07 and 1.2 |

**The aims of 0.25 s and 20 ms are met, and help is not the reason.** The first run was the first to touch the machine's memory. Its late nodes spent 40 to 70% of a core in the two threads that take new pages, for the heap and for the files.
We infer that the host had yet to back those pages. The busy machine's `headroom` took 0.5 to 1 µs in every run. Three earlier runs of `121f299e`, on another quiet machine, had lost 0.9 to 1.3 s each, and we cannot say whether that had the same cause.

**Help also cost 1.5 ms of the median and 3 of the p99 where no node was full**, against one run without. Ordinary bursts of upkeep last 2 ms. So it now waits for 8.

Two more sales on the busy machine compared those, with ten seconds for each cell. Neither filled a node for long, so they show only that 8 ms does no clear harm, and may trim the worst seconds.

| p50 / a second's median p99 / the worst, ms | No help | After 2 ms | After 8 ms |
|---|---|---|---|
| 410,000 writes/s, with a load that was often late itself | 6.7 / 26 / 68 | 6.9 / 20 / 64 | 7.4 / 20 / 95 |
| 490,000 | 7.3 / 17 / 103 | 8.4 / 20 / 32 | 7.9 / 19 / 29 |

## Eight cores: the links had half a core

The servers' samples have each stage's time, and each thread's wait for a core.

- **The link stage was busy for 87 to 99% of the time on the late servers**, even on one that had no actives left. On the one that ended 34 s behind, it had as few as 82 turns a second.
- Its thread ran for about 60% of the time, and **waited for a core for a third**, while one or two cores were idle. All eight workers waited about as long as they ran.
- So the limit is the links' own CPU time, and a core of their own could give them up to half as much again.

A thread cannot raise its priority without a privilege. So once the links have a worker to themselves, on a node of over four cores, the other workers, the log, checkpoints, merges and reads keep off the core that it is on.

One node had five or six cores, and shared them with two or three programs that each worked 150 µs in every 200 or so. Its two peers had cores of their own. Each column is one sale of 270,000 to 340,000 writes/s.

| That node's link stage, % of the time / its requests' mean wait, ms | 4 s a cell | 7 s | 10 s |
|---|---|---|---|
| As it was | 69 / 7.7 | 66 / 7.2 | 73 / 9.6 |
| Workers and reads keep off one fixed core | 66 / 6.9 | | |
| All threads do | 59 / 5.7 | 62 / 6.8 | |
| The same, and the links are pinned to it | 55 / 5.4 | 53 / 5.9 | |
| **The kept core follows the links' thread** | | | 67 / 7.9 |
| The same, but pinned for half a second at a time | | | 65 / 7.8 |
| Other workers and reads in `SCHED_BATCH` | 62 / 6.4 | | |
| Time slices of 3 ms for those, and a shorter one for the links | 63 / 5.5 | 69 / 6.8 | |

Pinning gains most, but the kernel can then not move the links away from another program, or from another node's links. One of its seconds had a p99 of 133 ms.
On a quiet machine, three nodes of eight cores with four such neighbours each took 500,000 writes/s. The figures were 61 / 4.9 as it was, 59 / 4.8 with the kept core, and 54 / 4.4 when pinned.
**The links were never full in these sales**, so they show the direction, and not what the servers gain.

### What else grew on those servers

| On server 5, which had 2,048 copies | Before the kill | At the end |
|---|---|---|
| Blocks read a second | Under 2,000 | 20,000 |
| The `read` threads' CPU, and their wait for a core, in cores | 0.1 and 0.4 | 1.5 and 7.5 |
| Indexes, of 1,650 MB in the tables | 220 | 580 |
| Resident, MB, with a ceiling of 3,087 | 2,700 | 3,070 |

Its new actives were cold, and its indexes left ever less room for holds. Near the ceiling a node also returns memory 50 times a second, and at the ceiling it evicts holds that are in use.
We did not find what the 1,250 MB beside its tables and its cache were. A larger `memory_limit` is the cure that we know.

## Three times the best rate

Three nodes of one core took a load flat out for 15 s. A fresh cluster then had a steady client at a third of that rate, a quiet one at 300 writes/s, and for 15 s one that offered the rest of three times that rate.
That last one had 16 connections a node, with 4,096 requests in flight on each, and was killed at the end. These are single runs of `121f299e`. One core has one worker, so neither change above applies.

| | Aim | `on-sale` | `plain` |
|---|---|---|---|
| Flat out, writes/s | | 206,000 | 298,000 |
| Taken in the burst | 80% | **72%**: 80% for 10 s, and then 56% | 124%, in deeper pipelines |
| Refused by the nodes | | 1.2 million | None: the client waited |
| The steady client's worst p99, and its errors | | 1.4 s, none | 1.5 s, none |
| Its p99 is under 20 ms again after | 5 s | 2 s, though 5 of the next 10 seconds had 21 to 39 | 2 s |
| The quiet client's p99, in most seconds and at worst | 100 ms | 60, and **209** | 58, and 64 |

The on-sale's last 5 s are mostly the load's own doing. Its requests had by then waited over 10 s in the client, so every confirmation was rightly refused, and counted as no write. That leaves 4/7 of the rate.

## Wrong guesses

- **That the cores were simply too few.** They were full, but a quarter of one went to batches that were smaller than they needed to be.
- **That the faults were the cause.** The lost seconds lay in calm stretches too, on whichever node was taking new pages.
- That a lock limited the large nodes. Their threads were runnable, and not asleep.
- That some one function grows with a backlog. Profiles of a calm node and of its overloaded peer differ only by the lookups in runs, and no function has over 4%.

## What stands in the way

- The busiest node of two cores has about 10% to spare through the faults. A machine that is a fifth slower loses seconds.
- The links are one thread. Every change of every copy passes through it, so a node in a small rack meets that limit first, and giving its actives away hardly helps.
- Loads are measured by the clock, so on a crowded host eight workers each have 40% of a core's work. Fewer would queue less.
