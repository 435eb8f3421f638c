# What a record costs on the links

## The problem

Replication took 21% of a node's CPU for an on-sale write, about 2.5 µs, where [the roofline](one-pace.md#the-roofline) allows 0.7.
A stream has about one record in a frame, so each record has its own header, acknowledgement and journal entry. The plan was to pay those once for a frame.

A profile by source line showed something else. The hottest lines were reads that the prefetches had left out: a copy's flags, its gate,
a stream whose turn had come, and a group of changes that was due. Next came the outbox's lock, and moves of values that had just been put together in memory.
We think that those two wait for earlier stores, which were missing the cache. No hardware counter was read to confirm that.

## Each change by itself

`cargo bench -p braidstream-replication` runs eight replicators with no sockets, disks or tables. On a busy machine its figure moved by a factor of three.
So the builds that were compared ran at once on one core, and we took each one's user time. Their ratios then agreed within about 2% on four cores, and 5% in the first row.
About a third of that time is the benchmark's own work. **These are hints**, from builds without link-time optimisation.

| Change | Commit | User time, over that before it | Kept |
|---|---|---|---|
| Hot fields together, and every loop fetches ahead | `bf2f0101` | 0.84 | Yes |
| A table's room is asked once for a group of changes | `425bff41` | Not in the benchmark. It was 1.3 to 1.6% of a node's profile. | Yes |
| Integers and majorities of three without branches | `27a3f80f` | 0.97 | Yes |
| Commit notices only for quiet streams, found by two sets of bits | `aec8839f` | 1.03 | No |
| A path of their own for changes, inlined, and journaled as they came | `1e53fdb5` | 0.87 | Yes |
| Prefetch the next lines of a batch and of a frame | `ae15ab56` | 0.98 | Yes |
| Decode integers without branches | `fc0aea38` | 0.99 | No |
| **One acknowledgement for a frame** | `84f65118` | 0.97 | No |
| Find an active's streams without branches | `1475bd9c` | 1.01 | No |
| Find links by a binary search, in place of a tree | `f0f9e2fe` | 0.98 to 0.99 | No: too little for a container of our own |
| Keep the ends of 12 records in the copy itself | `8cfb4968` | 1.08 | No |

## Together

Two clusters of 8 nodes ran side by side on an otherwise idle machine of 32 cores, each on 8 cores, flat out for 10 s. They changed cores after each pair.
Both were `808861a4`, one with all the kept changes and one with none. No run reported a wrong answer or a refusal.

| Pair | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Without, writes/s | 497,000 | 519,000 | 529,000 | 551,000 |
| With | 557,000 | 549,000 | 543,000 | 562,000 |
| Without, CPU a write (µs) | 15.9 | 15.2 | 14.9 | 14.4 |
| With | 14.2 | 14.4 | 14.5 | 14.1 |

So the gain is about 4%, or 0.6 µs, where we had hoped for 1.5 to 2. Every pair shows it, but the two ranges overlap.
The clusters share the caches and the memory, so these rates cannot be compared with those of one alone.

## Acknowledging frames

The producer marked the small changes of a stream that was in step, and noted where each ended in the link's data. The consumer named how much of that it had synced.
A close went before that message, as did a note for each part that had to wait for its table. A stream's credit came back in an ordinary acknowledgement, once an eighth was used.

It saved a visit to the copy on each replica, and 9 of a write's 383 bytes on the wire. The active still visits the partition for each acknowledgement, and that is the dear part.
That is about 0.4% of a node's CPU, for three more messages and a second way to meet rule W1. The prototype ran only in the benchmark: the tests and the simulator do not know its messages.

## The build

With one code generation unit, four such pairs gave 1.00, 0.98, 1.04 and 1.03 times the rate, and the build took 352 s where it takes 180. It was not kept.
Whole-program and profile-guided optimisation [had gained nothing before](speed.md#what-was-tried), and were not tried again. The allocator already uses huge pages.

## Wrong guesses

- **That messages were the cost.** Visits to a partition's state are, and fewer messages remove few of those.
- **That commit notices were worth avoiding.** Sparing busy streams theirs saved one byte a write, and keeping the bits cost each record more than that.
- **That mispredicted branches were what was left.** Four attempts to remove them gained 3% at best.

## Not built

- **One buffer for all of a replica's new records.** Each still goes to its partition's own, which is cold, and is read from there, cold again, when it is applied.
- **Fewer packets.** Acknowledgements and answers about the time already leave in a link's one frame of a turn, and a busy node has records for every peer in each.
