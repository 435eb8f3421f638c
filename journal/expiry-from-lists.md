# Expiry from lists, and a second filter

## The problem

The [whole sale](whole-sale.md) collapsed once holds that had left memory came due. A run's blocks are in order of key, so 0.7.0 read a block again each time that one of its holds was due, and then looked each hold up in the newer runs.

We suspected the search of memory too, and the cost of each deletion. A profile of a small sale that had collapsed cleared both:

| Of all the nodes' CPU | % |
|---|---|
| The `read` threads | 19 |
| The table threads, in filters, blocks and the cache | 9 |
| The table threads, in the kernel | 7 |
| Both searches' own code | 0.3 |

So the cost is the reads: each wakes a thread, decodes a block, and has a job done twice. They came from the search, and from every copy's learning the size of each key that was replaced. This page is about the first.

## The limit

A hold that has left memory must be named once when it is due: about 30 bytes, in sequence. Three holds in four have been sold or released by then, and that must be told with no read.
With 128 to a block, and 1.14 holds a write, that is at most **0.009 blocks a write**.

## Options

Only the last was built. The others were weighed on paper.

| How to tell that a listed hold was replaced | Cost | Verdict |
|---|---|---|
| Don't: log one time, and let merges drop the keys | No reads | `expired` events come minutes late, and `DBSIZE` is wrong until then. |
| Look it up if a newer run's filter admits it | A block for each sold hold | Most of the problem stays. |
| Trust that filter | No reads | One abandoned hold in 65,000 stays, for each newer run. |
| The same, and check those later at a slow pace | A second cursor, and reads that never end | Those holds' events are late just when the sale is busy. |
| Lists of cancellations, as [first agreed](formats-of-0.8.0.md) | Each change carries the deadline that it replaces, each item remembers it, and merges carry it along | Changes of 0.7.0, snapshots and `mend` give none, and fall back to lookups. |
| **A second filter, of the keys that an older run with deadlines may have** | 2.3 to 3 bytes of memory for each replaced hold, until a merge joins the two runs | Kept. |

A cancellation was only ever there to tell a filter's true yes from a false one, and 16 more bits do that too. The run's writer finds those keys in the filters below it, so changes, items and folds know nothing of it.
Both filters err together for one key in 2³², as often as a checksum does. That leaves a dead key, which no request sees. **No error of either can delete a key**: that takes a filter's no, or a lookup.

The second filter could stay on disk, and go through the cache. But a large partition has hundreds, which are probed at random, and each is 20 times the block that it would spare.

## Progress

An entry is **settled** once a committed change has replaced it, which is for good. So nothing is taken back after an abort, and there are no cursors: a heap has each block by its first unsettled deadline, with a bit for each entry.
The data blocks of an old run go in the same heap, so there is one search.

The draft had a swept time that every copy lowers when a change stores an earlier deadline. A pair needs no such rule: "at this seqno, nothing was due before that time" stays true. It covers a block whose newest seqno is no later.

## Memory

Each page has its first deadline, so the search reads about one page for each hold that is or was due. It now reads that page once where it did twice, overlaps the misses of eight pages, and shares one change with the search of the runs.
That was not measured by itself, and the profile leaves it almost nothing to gain. So we built no timing wheel, which would cost every copy something for each hold.

## Results

`scripts/sale` ran 3 nodes of one core, with 96 MiB each and a million sold seats, at 20,000 writes/s for 100 s. These are single runs on a shared machine, without LTO.

| | Writes/s | Lost seconds | Blocks a write |
|---|---|---|---|
| Before | 14,925, and 13,550 on quiet cores | 41, 50 | 0.62, 0.72 |
| The lists alone | 16,767 | 34 | 0.42 |
| With sizes that need no reads | 19,994 | 0 | 0.13 |

The last row has all else that had changed by then, such as the workers and the pacing of upkeep. The first two ran side by side while compilers took some of their cores.

A private counter showed what is left in the last row. The search read 33,000 blocks of lists, which is **0.017 a write**, and 0.024 once holds were due. It judged 974,000 listed holds, and looked up 25. Its code took 0.7% of the CPU.

Three nodes with 32 MiB each read 3,783 bytes for each of 300,000 holds that ended within 30 s, and now read 490, merges included. In a folder that 0.7.0 had written, with a tenth of the holds sold, exactly the others went.

The whole sale itself, for 100 s with no faults and no rest after its fill, **still misses**: 245,000 writes/s of 350,000, and 68 lost seconds. It was behind from its first second.
All its lookups and lists together read 0.012 blocks a write, and 0.03 in its worst ten seconds. The lists were 0.004 of that, and 123 of 17 million listed holds were looked up.

## Wrong guesses

- That expiry was the larger half. The lists alone spared a third of the reads, and the sale still collapsed.
- That a test of 400,000 holds would miss the second filter. Its lookups shared so few blocks that the bound held without it. The mutations showed that, and a test that evicted nothing.
- The simulator's new check first compared deadlines with wall time, and failed a seed whose lag was 17 years.
- A first footer gave each field a length. Those 4 bytes made `purged_tombstones_that_hide_nothing_are_waste` fail, with 179% against its 160%. We dropped the lengths, which an unknown tag's being an error makes useless. Why that test is so sensitive is not traced.

## Checks by another hand

**`chaos`** failed a build that never searches its runs in 2 runs of 2, on quiet cores where the fill took 5 to 6 s. Holds of 500 bytes caught nothing more, so they stay small.

**Real nodes.** Four nodes with 2 to 64 MiB each held keys of every type, and hashes with expiring fields. Two thirds were then sold, extended, shortened, persisted, renamed or deleted, some within 3% of their deadline.
At the end every key that should stay was read back, the actives' count of keys had to be exact, and `verify` had to pass. Two more connections checked the order of pipelines that mixed cheap and costly requests.

| Faults | Runs | Keys that had to stay | Lost, wrong or left over |
|---|---|---|---|
| Kills of one or all, pauses, moves, emptied disks | 3 | 81,150 | 0 |
| The same during an upgrade from 0.7.0, with its `tail` and `backup` | 3 | 91,542 | 0 |
| Bad blocks, hung reads, steps of one wall clock or all | 1 | 15,935 | 0 |
| Returns after 215 MB of writes, one with a kill of the copy and one with a pause of an active | 1 | 50,789 | 0 |

All but the last were then restored from their backups, with the same result. These builds still folded. The build that never searches left 163 keys, and 10,810 after its restore.
Five more runs on `5734dc25`, two of them upgrades, kept all of 40,425 keys. One count was short, since it was taken while actives moved. Three outputs of `tail` were replayed, and gave the same keys.
The data's size was within 0.3% of the restored cluster's. Steps back of all clocks, and `mend`, were not tried.

## What is left

- In the whole sale a write took 31 µs before any expiry, and 57 µs later, of which the `read` threads had 2 and the workers' growth was 18. Its late buyers left 0.5 expiries a write, twice as many as planned.
  That run was not profiled, so the deletions' share of the growth is not known. Each is a write on three copies, with a tombstone in a run.
- In the small sale, lists are read about three times as often as the limit. Probably a partly due block leaves the cache between passes, and merges write such blocks anew.
- The other reads, about 0.11 a write, were not attributed. A confirmation or release of an evicted hold must read it, to compare its buyer.
- The check of abandoned holds in `chaos` needs holds that are still alive at a restart, or that memory has no room for. They last 5 to 30 s, so a slow fill can outlast them. That is probably why it first missed a build that never searched its runs.
- A hash on disk with an overdue field is still read: its head, and the rows of its deadlines.
- Runs of 0.7.0 get no lists until they are merged anyway, and cost what they did until then.
- A long key is stored twice if it expires.

## In detail

This describes commit `121f299e`.

### The walk

The active walks each run's list of deadlines, and so reads one block for about a hundred holds. For each that is overdue:

1. If memory has the key, memory decides.
2. If the filters of all newer runs deny it, it is deleted unread, unless a change to it is staged.
3. If both filters of a newer run admit it, it has been replaced. That is wrong once in 2³², and the dead key then stays until it is touched, and is never served.
4. Otherwise it is looked up.

A hash with an overdue field is read. In a run of 0.7.0, which has no list, the data blocks with due keys are read.
The deletions note how far the search has come, and a new active starts there.
