# Tables: shared items in copy-on-write pages

A node has about 1,500 tables, touched at random, and the hottest holds millions of items. The data
thread must not stall, yet checkpoints, catch-up and `verify` all need a frozen table.

Figures come from `cargo run --release -p braidstream-seats --example measure -- SCENARIO`, on a
32-core EPYC virtual machine that was busy with other work (load 10 to 30). Rivals ran at the same
time, three times; ranges cover all three runs. A turn is 500 requests. Commit `c6ed2e4` has the
rival layout and the allocator switches.

## The shape

Pages of about 128 items, split one at a time by linear hashing. Unlike extendible hashing it needs
no directory, so a lookup has one miss less, and it shrinks by undoing its last split. A page knows
its newest seqno and earliest expiry, so a delta skips clean pages, and expiry needs no timer per
key: a million keys that expired together went in steps of at most 0.3 ms (one run).

An item's bytes in memory are its bytes in a snapshot. Eight threads absorbed 3.2 to 3.7 GB/s.

## Items inline in the page, or each in its own counted allocation

| | Counted (kept) | Inline arena |
|---|---|---|
| Apply an on-sale change, no prefetching | 0.88–1.22 µs | 1.45–1.73 µs |
| Memory after 6 million on-sale requests | 1,054–1,056 MiB | 1,282–1,314 MiB |
| Overwrite in a table of 3 million, snapshot held | 0.43–0.53 µs | 1.06–1.32 µs |
| Memory that those 100,000 writes cost | 14–22 MiB | 160–288 MiB |
| Read that snapshot out | 147–202 ms | 94–100 ms |

The arena reads faster, but that is off the data thread. It pays for slack at the end of every
page, and for copying the page whenever the slack runs out. It was a prototype and was not tuned.

## Writes beside a shared page

At first a write under a snapshot copied its page, which touches every item's count (`cd98117`).
Now up to 48 writes wait in a list beside the page. Overwrites under a snapshot went from
0.66–1.52 µs and 64 MiB to 0.21–0.48 µs and 20 MiB. Wrong guess: the first runs showed turns of 6 ms,
and we blamed the counts alone. In later runs the copying version's worst turn was twice near 1 ms,
so much of that was probably page faults on the copies.

## The allocator

The active's side of on-sale traffic, per request. Run 2 was disturbed for every rival.

| | Mean of each run (µs) | p99 of a turn (ms) |
|---|---|---|
| glibc | 1.70, 2.65, 2.08 | 1.5, 5.3, 1.9 |
| jemalloc | 1.86, 2.63, 1.65 | 1.8, 5.0, 1.5 |
| jemalloc, huge pages | 2.08, 1.94, 1.89 | 5.9, 5.2, 4.9 |
| mimalloc, no huge pages | 1.93, 2.00, 1.92 | 2.3, 4.8, 2.0 |
| mimalloc, huge pages | 1.84, 2.06, 1.64 | 5.1, 6.6, 4.9 |
| The same with headroom (kept) | 1.54, 1.81, 1.47 | 1.7, 9.0, 1.5 |

The first touch of a huge page takes 4 to 5 ms here. So a thread in `crates/memory` finds the heap's
end by allocating a large block, and maps the memory around it. Its first form
[missed many faults](slow-requests.md#headroom-that-missed). Probing with 2 MiB blocks failed, because mimalloc keeps
each 32 MiB chunk for one kind of block. Populating only the probe's own range left about 140 faults,
in gaps that the probe skipped. The price was that freed memory was never returned; [now it is](memory-limit.md).

Under churn of ever new keys, with snapshots read on another thread, the MiB resident after each
3 million holds were (one run): 482 612 612 612 612 612 612 612 612 612.

## Bytes per item

Resident bytes beyond key and value, with 16-byte keys, at 1, 2 and 3 million items:

| Value | No expiry | With expiry |
|---|---|---|
| 8 bytes | 26–32 | 47–51 |
| 50 | 38–42 | 38–43 |
| 100 | 36–42 | 67–73 |
| 140 | 60–66 | 59–65 |
| 250 | 79–85 | 79–86 |
| 50 to 250 in steps of 20: mean (worst) | 52 (86) | 59 (105) |

The goal of 64 holds on average, but not at every size. The table's own share is about 30 bytes,
and 6 more with an expiry. The rest is the allocator's rounding, up to 31 bytes below 256 and 63
above. jemalloc's was much the same. Slabs with finer classes would fix it, but would strand memory
when sizes shift. They were [built later](table-misses.md), for their speed.

## Large values

A hash was one packed value, and an expiry was part of its item. So one `HSET` copied the hash three
times on the active, once on each replica, and again in replay.

A hash of over 2 KiB is now a log of edits with an index by field. The same type, laid on top, holds
the pending edits and a transaction's, so only a commit changes the stored hash, and in place. If a
snapshot shares it, the first commit copies it once, which is less than reading it out costs. A log
is rewritten when it has outgrown its fields by half. A long string whose expiry changes gets a new
head that points to its old item. Changes and snapshots keep their bytes.

Nanoseconds, from `cargo bench -p braidstream-seats --bench large_values` (one run each, busy machine):

| | Evaluate | Stage | Apply | Replay |
|---|---|---|---|---|
| `HSET`, 10 fields, before | 530 | 244 | 50 | 239 |
| Now | 330 | 138 | 55 | 147 |
| `HSET`, 100,000 fields, before | 2,350,406 | 1,170,537 | 1,094 | 1,161,564 |
| Now | 759 | 153 | 165 | 560 |
| `HGET`, 10 fields, before and now | 107, 124 | | | |
| `HGET`, 100,000 fields, before and now | 213,987, 556 | | | |
| `PEXPIRE`, 100 bytes, before | 126 | 61 | 44 | 69 |
| Now | 152 | 68 | 58 | 81 |
| `PEXPIRE`, 8 MiB, before | 1,488 | 479,511 | 2,330 | 407,978 |
| Now | 221 | 153 | 93 | 200 |

The benchmark goes round 16 large hashes, so a lookup has three cache misses. That leaves `HGET` at
4.5 times and replay at 3.8 times their cost on 10 fields. With one hash and its replica they were
2.7 and 2.3 times, and 3.3 for replaying values of changing length, which includes the rewrites.
Those runs count 30 ns for reading the clock on both sides.

We did not build a persistent tree. It needs no layers, but every change would copy a path twice, and
we estimated that at over 1 µs. At first a hash of over 128 fields was also indexed. Counting them
made `PEXPIRE` on 100 fields five times slower, so only bytes decide. Of four faults planted in the
layers, the model test missed two. One only keeps memory for longer, and the other has a test now.

### Not built: sending only the changed fields

A catch-up or a checkpoint still copies a changed hash whole, because a snapshot's item is a whole
value. Sending less needs a second version of the chunk:

- A stored log notes the seqno at a few of its offsets, and overwrites in place only after the last
  note. It also keeps the seqno of its last rewrite.
- A snapshot since that rewrite or later sends a new kind of item: key, seqno, expiry, and the edits
  from the note before its start. A hash that was rewritten since goes whole, which its edits have
  paid for. A string whose only changes were to its expiry is such an item with no edits.
- The receiver may already have some of those edits, and making them twice could reorder fields. So
  the item gives each edit's seqno, and the receiver skips those up to its own item's.
- Chunks can then no longer be absorbed without their base, which delta checkpoints must respect.

## The cost of an on-sale write

`cargo bench -p braidstream-seats --bench on_sale -- 60` runs one shard's share of 2.1 million writes
a second: 384 tables, real requests, expiry and purging, ending at 7.3 million keys. Figures are a
thread's CPU nanoseconds for a write. Old and new ran at the same time, three times, at a load of 35
to 85. The old is the parent of "Benchmark one shard's share of an on-sale", with this benchmark.

| | Old | New |
|---|---|---|
| Evaluate and stage | 1,973, 1,701, 1,747 | 1,609, 1,290, 1,238 |
| Expiry and purging | 163, 143, 146 | 134, 113, 110 |
| Apply on the active | 923, 795, 825 | 591, 485, 466 |
| Apply on two replicas | 1,927, 1,694, 1,758 | 1,322, 1,080, 1,048 |
| **All of a table thread's work** | 4,987, 4,335, 4,476 | 3,658, 2,970, 2,863 |
| The same with Lua holds, 10 s | 6,978, 6,683, 6,424 | 4,664, 5,455, 4,810 |
| Parse and encode on the port | 419, 351, 364 | 389, 314, 301 |
| Check the change twice | 169, 146, 152 | 134, 113, 109 |

The goal was a half, and this is a third less. Under `callgrind` (5 s, all of the above) a write went
from 19,400 instructions to 16,300, so about half of the gain is in cache misses. Memory is within
2 bytes an item of the old in `measure memory`; a page's header grew from 48 to 64 bytes. Changes that
come one to a table lose the old prefetch across tables: plain SETs then took 413 ns on a replica,
against 356, and on-sale changes 915, against 1,180 (one run).

The steps below are ranked by short runs whose noise is about 5%, so the small ones are uncertain.

| Kept | Gain |
|---|---|
| The overlay is a queue with a chained index, so a commit decodes and hashes nothing. A replica decodes once. Every key of a `MULTI` is prefetched. A page remembers that no snapshot shares it. | 15% |
| Slots are stored 64 at a time, with a short loop for each level of misses. | 7% |
| Those loops read, where they used to hint. Lines that had been hinted at still missed, so we think that hints are dropped when many are outstanding. | 5% |
| A put goes on from where its prefetch probed, and splits wait for the batch's end. | 5% |
| Blocks are prefetched before they are handed out, items are written in one go, and a transaction's first 8 writes have no index. | 3%, with the branchless probe and rebuild below |
| Checking a change joins no keys. | 25% of the check |

| Lost | Why |
|---|---|
| A ring that spreads the prefetches between other work | 7% slower than batches. The samples fell on the prefetches themselves, probably waiting for address translation, which overlaps only in a short loop. |
| Probing four slots with no branch | No gain that we could tell, for more instructions. |
| Rebuilding a page through a bitmap of free slots | Hardly a mispredicted branch, but no less time. |
| A bitmap of a page's lines that hold expiring keys | Expiry took 178 to 211 ns, against 155 to 166. Scattered lines cost more than streaming the page. |
| 256 recycled blocks of each size, for 64 | No gain. It is 128 now, since blocks are prefetched five ahead. |
| Fat LTO and one codegen unit | Within the noise for tables; parsing took 252 to 268 ns, against 289 to 374. |

Not built:

- Staging into the table itself, with an undo log. A commit on the active would only free the old
  item, which we estimate at 14% of what is left. But every snapshot and stale read would have to
  undo, and large hashes would still need the overlay.
- Tombstones or expiries written in place. A tombstone would keep its value's memory, and the
  on-sale changes no expiry without its value.
- One copy of a value for all the seats of a hold. It would cut the heap's growth by about a third.
- Lua. A scripted hold's profile is flat: no function of the interpreter's has over 2%.

## On a store that has evicted

`on_sale -- 16 2 evict` evicts sold seats after each round of 2 s. These are ns a write, in three runs of a build without LTO on a very busy machine, so use only their proportions.
The store then began empty. It now begins with 11 million seats, and has not been timed so.

| | Measured | Cache lines that it must miss, for two seats |
|---|---|---|
| Evaluate and stage | 3,090 to 3,540 | About 12. A new hold adds 6 for each run's filter. |
| Apply, on each copy | 860 to 990 | About 8, and 8 more to write the items on a replica |
| Image, on each copy | 770 to 1,060 | About 8 |
| Evict | 270 to 330 | About 3 |

At about 15 ns for a miss that overlaps others, and with six runs, that arithmetic gives about 1.5 µs over three copies. The measured sum is about 9.
The profile is flat. The filters had 5.3% of the benchmark, storing slots 3.3%, and allocation about 7%. In a small cluster on two cores, the table's own functions had 18% of all samples, allocation 6%, and the kernel 25%. None of the table's had over 1.6%.

| Tried | Gain, relative to the images' time in the same run | |
|---|---|---|
| An active does not decode a staged change again to look for blocks | About 10% of its applying, in each of three pairs | Kept |
| Prefetch each run's three filter lines, for a key that has no item | 1, 3 and 10% of evaluating, which is within the noise | Left out. Those filters took 3 MB. Try it again on the aged store. |

What is left, largest first: images, which cost as much as applying; a cold replica decodes each change three times; a new hold asks the filters two or three times; and pages regrow in steps of a quarter after each eviction.

## Smaller choices

- A transaction emits one effect per key.
- The overlay keeps only a key's newest pending state, in the very allocation that commit installs.
- `WATCH` asks whether a key changed after a seqno. With a version per key, every purge of
  tombstones would have failed all watches on absent keys.
- Five faults planted on purpose, in deferred writes, the purge point, the overlay, `WATCH` and
  expiry, each failed the model test.
