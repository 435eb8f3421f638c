# Admitting writes at the pace of commits

The write budget of 32 MiB bounds memory. As a queue it is 0.8 s on disks of 125 MB/s and 25 s on a line of 20 Mbit/s. A write that is not committed 1.75 s after it came
is aborted with its partition's other pending writes, and still has to be sent. So [K63](bugs/k63-loader-stops-buyers.md) needs a bound in time.

| Part | What it does | Why |
|---|---|---|
| Pace | The budget is what was committed in 250 ms, from 1 MiB up. It falls by an eighth in a period, and only if a write waited. | It needs no model of links or disks. Halving would let a disk's hiccup throttle the next second. |
| Line | Connections get room in the order in which they began to wait, give or take 50 ms. | One write now and then never beat a loader's 3,000 waiting requests. |
| Shares | A connection's share of the reserve is larger while few hold any. | A pipeline of small writes must go on while one 8 MB value fills the budget. |
| Early refusal | A write that has waited runs only if three recent commit times fit in what is left of its 1.5 s. | Writes admitted at the last moment were `AMBIGUOUS`: 3,140 of 96,000 in one load. |
| Own disk | With the journal half full, only small changes are made. | The other copies can commit faster than this disk syncs, and a full journal holds everybody. |

Closing admission for all, or for whole partitions, stops buyers too. Going by the age of the oldest uncommitted record lets one stuck partition hold every heavy writer.

**What went wrong on the way.**

- The pace first applied to every write. On too few cores commits take over 250 ms with no shortage of bandwidth, and holding writes back cost more CPU: 8 nodes flat out on
  4 cores carried 185,000 to 216,000 writes/s, with some `TRYAGAIN`, against 203,000 to 258,000 with no pace. Changes of up to 256 bytes are now paced only from 4 MiB on.
  The price is that a flood of those on a line of about 20 Mbit/s queues for a second or more.
- Early refusal first came at a fixed 750 ms. A test with values of 2 MiB failed beside other load, when commits took twice as long.
- Two values that each took 420 ms were admitted together, since the first left the budget a few bytes. A large change now needs a quarter of it free.
- [A write that was given up](bugs/new-stuck-write-holds-budget.md) counted against the pace.
- The pace [took late commits for a lack of bandwidth](bugs/new-pace-collapses-on-slow-commits.md). Changes that wait only for disks now get 750 ms.

## What the on-sale pays

[Timed in turns with `9a762b6`](earlier-figures.md#against-020) on 32 cores, `8ead559` adds 0.9 ms to the median p50, 0.8 to 3.3 ms to p99, and 3% to the CPU a write. `e14eb82`, before the budget and
the paced links, added 0.9 ms, 1.8 ms and 3% on another day. So these runs cannot tell their cost from the noise.
