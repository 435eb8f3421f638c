# Reads from disk

## The problem

Every key was in memory, so last year's sales made tonight's holds get `OOM`, and a restart loaded everything. [Sorted runs](sorted-runs.md) made checkpoints readable in
pieces. This step makes the table lie over them (`a93b502`).

Unless an option below has a figure or a commit, it was weighed on paper and not built.

## The design

One invariant carries it: **memory has the newest version of every key that it has at all, and every key that changed since the newest run.** So an item is evictable exactly if its
seqno is not above that run's, and needs no dirty bit. A table that has evicted nothing never looks at its runs.

### A missing block

| Option | Verdict |
|---|---|
| Read it on the table's thread, and let a spare thread take over | It stops the whole partition for each read, and the other partitions for 5 ms. Kept only for loading, and for upkeep that finds no room to pin its blocks. |
| Make every read return a `Result`, or be `async` | It changes every command, and Lua cannot be suspended across a call. |
| **Answer "nothing", note the block, and repeat the job** | Kept. No command changed, and an `MGET` finds all its missing blocks in one attempt. |

The price is that an evaluation must do the same when it is repeated. We checked that for the time, and forgot randomness: see below.

### Applying without reading

A change says whether each key existed, so the number of keys stays exact with no read. Only a new expiry and an edit of a hash or collection read the old value or head.
A partial snapshot says nothing of the kind, so its receiver reads the keys that it replaces.

Nothing says how large the old value was. We took it to have had the mean size, and guessed that merges would correct that soon enough. A simulator seed then deleted two large values among
small ones, and the node stayed full for ever. A node with a `data_limit` now reads each replaced key (`6e1b0dd`). Without one, the real disk decides when a node is full, and the estimate only guides moves.

### Rows

A rank is a sum over layers, and each row says whether it hides a live one below. A row that is written both before and after a checkpoint would need two such flags while that
checkpoint is on its way. So a collection that is on disk starts a new tree after each image, and drops whole trees. One that is all in memory stays one tree, and is as quick as before.

Evicting a collection by copying out its unwritten rows would take seconds for the hot ones that matter. Starting a new tree takes no time.

### Eviction

There is no LRU among items: a hand goes round the pages and drops whatever is written, holds last. Keys that are read often stay in the block cache.
Marking items on each read would have made reads write to pages that snapshots share.

### Expiry and scans

The search for overdue keys reads a run's blocks only if a key with a deadline has been evicted from it. So an on-sale whose holds fit reads none.

`SCAN` goes through memory in hash order, and then through the runs in key order. A cursor that names a block would need no state, but each merge would restart it, and a slow scan of a busy
partition might never end. So the table remembers the key.

## What it costs

`scripts/costs --dir /dev/shm --rate 700000 --duration 22` ran 8 nodes on an idle 32-core AMD EPYC, in turns. All the data fits in memory there. No run had an error.

| | CPU a write, µs | p99, ms |
|---|---|---|
| Before (`91ac686`) | 32.1, 30.4, 30.1 | 10.4, 7.3, 7.7 |
| After (`dad1959`) | 30.2, 30.3, 29.6 | 7.1, 7.4, 9.3 |

[The tables below](#measured) have the runs of `scripts/on-disk` at `2c11b37`, on that machine. With 5 GB on each node, the on-sale kept 91% of its rate, but over 20 s, where the aim was 5 minutes.
Each of these others is one run too:

- At `dad1959`, over 30 s, it fell from 430,000 to 365,000 writes/s, with 6 million `OOM` replies. Writes have waited for checkpoints since, and other things changed too.
- At 100,000 writes/s for 10 s, the p99 was 22.7 ms straight after the fill, and then 5.0 ms beside 10,000 cold reads a second. So the fill's aftermath outweighs the reads, and this does not show what they cost.
- Refilling an empty node took 23 s by items (`dad1959`, 5,995 MiB of files), and 19 s by files (`2c11b37`, 4,859 MiB). In the second run a node reached 3,235 MiB, far past its bound of 1,843. A smaller run showed that to be the receiver.
  Chunks that waited for its disk were bounded for each partition, but not in sum. They now count in the node's backlog. With a limit of 128 MiB and 1.3 GB in 256 partitions, a test build on a busy machine then peaked at 540 MiB, against 1,159 and 1,142 before and a bound of 678.
- **30 GB on one node was not reached.** The script was cut off after 190 s and after 270 s, with no output. A tenth of that took 10 s to fill. It was [slow, and is fixed](merges.md#a-fill-of-30-gb).

## What went wrong

- **A snapshot of a cold table first encoded its unwritten part as a run in memory**, so that one merge would serve for everything. For a partition that had just been rewritten, that
  is a second copy. With the receiver's block cache full of replaced values too, a node took 1,359 MiB against a bound of 1,177. The snapshot now merges the items themselves, and the cache shrinks for a snapshot that is arriving.
- **`math.random` was seeded anew in each attempt**, so a script drew until it met a key in memory. A fan with half the tickets won 366 of 400 draws. The seed is now part of the request (`ef21a4f`).
- **Finding a row by its rank** searched each run by itself, and stopped at the first block that any search of the request lacked. `SRANDMEMBER` of 100 among 400,000 cold members never finished in its 1.5 s.
  With shared bounds, searches that go on side by side and sums kept in each block, it took 70 to 106 ms in a test build on a busy machine. We did not time those three apart.
- **One step of the search for overdue keys** read the newer version of every key in eight blocks. With large values that passed the budget for pinned blocks each time, and the partition stopped expiring.
- **Writes that outran the checkpoints got `OOM`** after 750 ms, by a rule that was made for memory that nothing would free. They now wait.

## A bad block in the only current copy

A failed copy gave no snapshot, by a rule that was made for panics. So a partition waited for ever, though another copy lacked only one write, and the bad block held last year's sales.

| Option | Verdict |
|---|---|
| Fetch that block's keys from a peer | It would also mend two copies with different bad blocks. But it needs a new message, and proof that the peer's versions are the right ones. [Built later](bad-blocks.md). |
| Go on serving the other keys | Each command would need an answer for a key that cannot be read, and the copy could never be moved. Not built. |
| **Fail, but go on applying changes and giving snapshots** | Kept. A read harms nothing in a table. The snapshot skips blocks with nothing new, and the handover and the rebuild are the usual ones. |

A change that needed the bad block does harm the table, which then gives nothing. Blocks are skipped only between keys: a row without its head would be taken for part of the key before it.

Seed 19462 of that day showed a second cause, with five copies. An election came between a failure and its handover, and the failed copy won the tie as the last active. Three others needed snapshots, so it never had the majority
that a handover needs, though a good copy was in step. A good copy now wins such a tie, and a failed active with no majority calls an election once one is in step.

## Scripts that pop

A script of 500 `ZPOPMIN` on a cold set timed out. We took it for slow searches, and mended those first. Each pop passed up to 256 tombstones, and looked the collection's head up in every run several times.
That cured `LPOP`, and did nothing for `ZPOPMIN`. A pop whose member's block was missing removed nothing, so the next popped the same member, and each attempt asked for one more block.

These are only hints: ten scripts each, on 600,000 elements under a limit of 32 MiB, on a busy machine. The last column is of a slower test build.

| 500 times | Before | With remembered heads and ends | And pops that move on |
|---|---|---|---|
| `LPOP` | Nine passed the time limit | All done, 13 to 589 ms | All done |
| `ZPOPMIN` | All timed out after 1.5 s | The same | All done, 107 to 1,177 ms |
| `SPOP` | All passed the time limit | The same | Still none done |

Each `SPOP` bisects by rank through every run. Bounds from the indexes alone could spare most of its blocks. That was not tried. All in memory, these scripts took 26 to 81 ms there, and 4 of 30 passed the limit too.

## Limits

- A bad block is found only when something reads it. If no other copy has what is in it, or the others need a whole snapshot, the partition waits for an operator.
- Each run costs a new key one probe of a filter. In one profile of the on-sale over 14 million sold seats, that was about 3% of the node's CPU.
- Replicas still apply their changes. Folding them at a checkpoint was not tried.

## In detail

This describes commit `121f299e`.

### Keys on disk

A request for an evicted key waits for one read of about 4 KiB. Only that connection's later requests to the same partition wait with it.
A request for a key that does not exist almost never reads the disk. A replica reads a key only to edit it: a change says how much the data grows.

- A script is run again from its start whenever it needs a block from disk. Its declared keys are read together, so declare them all.
- Requests that wait for the disk may together hold 128 MiB of blocks, plus a sixteenth of the limit. Past that, those that hold over 64 KiB get `TRYAGAIN`.
- One request may hold 128 MiB plus a 32nd of the limit, and past that gets `ERR`. Split it. Each scattered key or member takes about 10 KiB, and a value is read whole even to be tested or removed.
- `DBSIZE` is exact, and so is the data's size. That is estimated only for data from before 0.8.0, after `mend`, and for a hash whose fields with deadlines were deleted while on disk.
  The partition is then [counted](store-recovery.md#reading-runs), which takes 90 s or more for each GB on the node.
- `SCAN` may give a key twice. A partition remembers the positions of up to 4,096 scans, and an older scan starts that partition again.
- A copy that meets [a bad block](../docs/recovery.md#bad-blocks) fails, and is rebuilt from its peers.

### How much memory the data needs

Indexes and filters never leave memory. They take about **2.5 bytes a key plus 1.3% of the values**, and 3 more for a hold that has been replaced, until a merge drops it, and `braidstream_index_bytes` shows them. Collections with long keys, and names that share long prefixes, take up to 4%.
Keep that under half of the limit. Beyond half, every key without an expiry is evicted, and beyond 11/16 checkpoints run without pause.

**Extrapolated** from 120 MiB for 28 million seats, 200 GB of them (1.2 billion) need 5 GiB of indexes, and so a limit of 10 GiB. A machine of 32 GB gets a default limit of about 17 GiB.

### Measured

`scripts/on-disk` sells seats with values of 50 to 250 bytes, in 1,024 partitions. These are single runs on one 32-core AMD EPYC virtual machine, whose one disk all the nodes shared.

| Nodes | Limit | Seats on each | On-sale, flat out for 20 s | Healthy after a kill of all | Most resident, of the bound |
|---|---|---|---|---|---|
| 3 | 1 GiB | None | 448,000 writes/s | 1.9 s | 1,454 of 1,843 MiB |
| 3 | 1 GiB | 28 million, 5 GB | 406,000 writes/s | 2.6 s | 1,672 of 1,843 MiB |

Flat out is an overload: both runs had a p99 of 0.6 s, and some `TRYAGAIN`.

At 100,000 writes/s on the 5 GB, the p99 was 7.4 ms over 15 s, and then 5.3 ms beside 10,000 reads a second of random sold seats. An empty node was [refilled](copies-as-files.md#what-it-gains) in 12 s under those writes.

With `--nodes 1`, each node was killed as soon as it was filled. The last ran beside the others, with `--value-bytes 4 8 --fill-seconds 630`. The page cache holds none of the data, since I/O is direct.

| Limit | Seats | Filled in | Healthy after a kill | Most resident, of the bound |
|---|---|---|---|---|
| 4 GiB | 17.7 million, 3 GB (two runs) | 11 s | 0.9 s | 3,097 of 5,837 MiB |
| 4 GiB | 177 million, 30 GB | 281 s | 1.2 s | 3,761 of 5,837 MiB |
| 8 GiB | 724 million small ones | 630 s | 1.8 s | 6,970 of 11,162 MiB |

Larger data has not been measured.

## What a block costs

On [eight servers with real holds](where-the-time-goes.md#with-2-gib-a-node-121f299e), a block took 53 µs of the read threads, 31 of them in the kernel, and late buyers needed one each. Decoding its entries takes about 3 µs, and a direct read perhaps 10.
The rest was growing and shrinking the block's buffers, opening its file, and four switches between threads.

We overloaded three nodes of one core, with their files on a disk: `scripts/sale BINARY --nodes 3 --cores 3 --partitions 64 --memory-limit '64 MiB' --sold-seats 0 --rate 42000 --duration 30 --hold-seconds 60..120 --faults none --dir .`
The machine was busy, the builds had no link-time optimisation, and the figures are the quotient of two rounded ones. So only a tenth or more means anything.

| | µs a block | Thousand writes/s | µs a block at 22,000 writes/s |
|---|---|---|---|
| Before | 68, 71 | 32.2, 31.1 | 86 |
| **Kept:** count the entries, and allocate once (`a80f888a`) | 59 | 32.9 | 83, 78 |
| And wake one thread at a time, which wakes the next (`b65e506f`) | 61, 64 | 33.8, 32.8 | 76, 79 |
| And `SCHED_BATCH`, so that a woken thread takes no worker's core (the same commit) | 54 | 34.7 | 75 |

The last may gain a tenth, but makes a read wait for a time slice on a busy core, and one run did not settle that.

**What stands in the way** is a thread for each read. One thread that hands the kernel a batch of reads would spare the switches. It needs another `Disk` interface, and the fault injection of `chaos` catches only `pread`. It was [built later](lookups.md).
