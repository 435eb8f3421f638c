# Holds that are decided with no read

## The problem

With holds of 5 to 10 minutes, whose buyers take 12 to 120 s, the sale collapsed after about a minute. Most decisions found their hold on disk, and read a block: 0.4 blocks a write once the sale was two minutes old.

**The live holds do not fit.** At 350,000 writes/s a node's actives take 100,000 seats a second, at 226 bytes each. After 150 s they hold 10 million, or 2.3 GB, beside a limit of 2 GiB.
The plan was to keep holds longest, at the cost of sold seats and replicas. [Eviction](eviction.md) already does that, so we first worked out what any order of eviction could give.

| Option, by arithmetic | Decisions that need a read | Why not |
|---|---|---|
| The youngest holds stay, in 1.1 GB | 65% | A buyer is no likelier to decide soon than late. |
| A random share stays for 120 s, and the others go at once | 45% | It is the best order there is, and must know when buyers decide. |
| Replicas keep theirs too, to be warm | Over 85% | |
| Runs have blocks of fingerprints, which the block cache keeps | About 1%, after a failover too | All three copies hash every hold, in each merge again, and runs grow by 9%. With the search of filters and an index it comes to about 1.8 µs a write, and a new format. Not built. |
| A run has fingerprints in memory, made by reading it | About 1% | Each merge makes them anew, and dead holds stay until then. Not built, but [a new active](#a-new-active-takes-them-from-its-runs) does much the same once. |
| **The active keeps a fingerprint of each hold that it evicts** | About 1% while it stays the active | Kept. About 0.6 µs a write, and no format changes. |

## The design

`SET IFEQ` and `DELIFEQ` bring the value that they expect. So memory need only prove that the key has that value, and know its deadline.
A fingerprint has 20 bytes: the key's place in the table, the low bits of its deadline, its age, and 88 bits of SipHash-1-3 over the key, value and deadline. The hash's key is a secret of the process. With empty slots that is about 28 bytes, for 226.

- **Only a match is believed.** Anything else reads the runs, as before. So losing one costs a read, and only a collision could give a wrong answer. That takes a wrong value and a chance of 1 in 2⁸⁸. A bad block passes its checksum with 1 in 2³².
- **It counts only while memory lacks the key**, and goes whenever an item with its hash is replaced or leaves memory. That is one line, where the table counts an item out, and rule D7. An expiry's tombstone frees it in the same way.
- **A table takes them only if a request has compared a value in the last minute.** So a replica takes none, nor does a cache that is only read. An active that has handed over keeps its own for that minute.
- **They go oldest first**, once written keys and indexes take 5/8 of the limit, and before the keys in use. At half of the limit, a long sale's indexes had pushed them out.
- They lie in ordered hash tables, in which a search for an absent key ends early although 2/3 to 7/8 of the slots are full. A request prefetches its key's slot, and if there is one, it prefetches no run's filter.

## Measured

A quarter of the sale ran once with each build, without LTO, on a crowded machine:
`scripts/sale --cores 4 --partitions 512 --memory-limit '512 MiB' --sold-seats 2500000 --rest 2 --rate 87500 --hold-seconds 300..600 --faults none --duration 130`.

| | Before | After |
|---|---|---|
| Blocks a write, at 60 s and at 100 s | 0.18, 0.36 | 0.008, 0.006 |
| `read` threads, µs a write | 6.2 | 0.7 |
| Lost seconds | 69 | 11 |
| The rate held until | 50 s | 100 s |

No answer was wrong. Each node had one core, which was full from the start, and that is what lost the last 30 s.

**At full size** a quiet machine ran real holds for 130 s with no fault, three times in turns with the commit before. They lost 0.012, 0.000 and 0.23 s, for 92, 68 and 65. The p99 was 13, 11 and 16 ms, and a write read 0.01 blocks.

**Until the holds end**, we ran only a model with a third of the time and a sixteenth of the memory, once with each build:
`--partitions 128 --memory-limit '128 MiB' --sold-seats 600000 --rate 60000 --hold-seconds 100..200 --shift-every 7 --duration 220`. Its indexes grow to 40% of the limit.

| | Blocks a write at 110, 155 and 215 s | Lost seconds |
|---|---|---|
| Fingerprints go from half of the limit | 0.07, 0.51, 0.56 | 78 |
| From 5/8 | 0.09, 0.12, 0.19 | 0 |

The second build also has lookups and all other work of that day, so only the blocks are this change's. We did not trace what the remaining ones are read for.

## Replicas' fingerprints: dropped

"Give replicas fingerprints too" had every copy take them while over 100 requests a second compared evicted keys on its node, so that a sale whose holds fit would pay nothing.
It ran beside the build without it, once, at 60,000 writes/s with 352 MiB. Both had [lookups](lookups.md).

| | Only actives | All copies |
|---|---|---|
| Blocks a write before the kill, in it, after the return, and in the drain | 0.01, 0.13, 0.14, 0.29 | 0.05, 0.12, 0.19, 0.27 |
| Table stage, µs a write | 23 | 27 |
| Lost seconds | 0.07 | 0.41 |

Its signal came too late for the holds of the first 25 s, and that could be mended. What it added in a fault fell by 40%. But replicas pay about 0.6 µs a write all the time, to save 1 µs in a fault, and they need twice the actives' memory.
And the node that suffers most is the one that has restarted, which has none either way.

## A new active takes them from its runs

With lookups a block still costs about 8 µs in memory, and 15 to 40 on a disk. A node that had returned read half a block a write for two minutes, and was the first to be overloaded by the next drain.
Each decision reads 4 KiB for two entries. Reading the same runs through once gives all their holds' fingerprints.

- **A table asks when its comparisons miss.** Each miss of the last second pays for 128 KiB of its newest runs, which is about what a minute of such misses costs. Older runs whose deadlines have all passed are left out. It asks again only for twice as much, until a minute passes with no comparison.
- **One thread reads for the node**, for a quarter of the time and behind requests. It merges the runs, so it sees only newest versions. It leaves out runs with gaps, since reading one would fail the copy.
- **Meanwhile the table notes the hash of each item that it forgets**, and removes those from the result. So rule D7 holds though a key changes, is written and is evicted before the result comes.

Two clusters with nodes of one core took 74,000 writes/s side by side, once, with a kill at 60 s, the return at 70 s and a drain at 100 s.

| | Without | With |
|---|---|---|
| Blocks a write, 5 to 10 s after the kill | 0.095 | 0.010 |
| 15 to 30 s after the return | 0.11 | 0.009 |
| 10 to 20 s after the drain | 0.27 | 0.010 |
| The thread's CPU for a returned node, s | | 1.3 |
| Lost seconds in the kill, the return and the drain | 0.44, 0.14, 12.8 | 0.05, 0.00, 2.2 |

We had expected it to pay back only after 10 to 20 s, and nearly did not build it. The returned node's workers went from 0.67 of a core to 0.59.

## Limits

- The runs' indexes take about 4.4 bytes an entry on all three copies. In a sale of over ten minutes they still push the fingerprints out.
- One `DELIFEQ` a minute in a partition, as for a lock, makes it keep fingerprints of a cache's evicted keys too. They then take the place of some whole ones.
- A new active still reads a block for each decision during its first 5 to 15 s. Taking the thread's result holds up its shard for as long as it takes to add the table's own, which was not timed.
- A script that confirms by `GET`, an extension by `PEXPIRE`, and a rival's `NX` still read an evicted hold. So do values of over 1 KiB.
