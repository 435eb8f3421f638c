# What leaves memory first

## The problem

Eviction knew only whether a key had a deadline. So a sale's sold seats pushed a busy waiting room to disk, where it never returned from, and answered about 20 times slower.
And from 5/8 of the limit everything went, holds included. A busy node passes 5/8 before each checkpoint, since unwritten changes count too. So an active lost its live holds in every round, and read them back to sell them.

The aim: a waiting room keeps half of its speed while three times the memory is sold beside it.

## The design

[The table below](#what-stays-in-memory) has the rules. There are three parts.

- **A table remembers uses**, in two sets of bits that a key's hash chooses, for 30 to 60 s. They take at most 2 bytes for each key in memory, and none until the first use.
  Reading a string that has a deadline is no use. Otherwise every sold seat would pass for a hot key, since its sale reads the hold.
- **A shard goes through stages**, each over all its tables: unused keys with no deadline, replicas' unused keys, actives' unused keys, and then the keys in use, first on replicas.
  A replica keeps a collection that is being written, so that it is warm after a failover.
- **The node allows the costly stages only when written keys take half of the limit**, and no shard has a cheap stage left. Unwritten changes are a checkpoint's business.

| Option | Why not |
|---|---|
| A bit in each slot, as in CLOCK | Snapshots share the slots, and a request has only a shared reference to its table. |
| Bits in a page's header, which a lookup loads anyway | It has 8 bytes to spare, for 128 items and two periods. |
| Forget uses at each checkpoint | Rounds come every few seconds in a sale. A room that paused that long would go to disk for good. |
| Bring a key back into memory when it is read | Right for strings, which the block cache serves meanwhile. A collection's rows would need a loader. Not built. |

## Measured

Three nodes and the load shared 5 cores, with 256 partitions and 256 MiB each. The room was a sorted set of 625,000 members, which took 41 MiB.
Then 3.6 million seats were sold flat out, about three times the limit, and an on-sale ran at 20,000 writes/s. The room had a `ZADD` and a `ZRANK` twice a second throughout.
One `valkey-benchmark` connection sent `ZRANK` of random members, 64 at a time. These are single runs on a busy machine, in thousands a second, with three samples beside the sale.

| | Alone | Beside the sale | Once the sale has ended |
|---|---|---|---|
| Before | 58 | 3.1, 3.6, 3.1 | 3.9 |
| First version | 85 | 3.5 | 4.2, 4.7 |
| Now | 118 | 29, 23, 27 | 83 |
| Now, with 4 GiB, so that nothing is evicted | 99 | 38, 41, 38 | 91 |

So the room stays in memory. Beside the sale it has two thirds of the speed that it has with unlimited memory, where it had 8%.
**Against its speed alone, that is only a quarter, so the aim is missed on these cores.** The last row shows that most of the rest is lost to sharing them with the sale. The full size, of 5 million members, was not run.

## Wrong guesses

- **That everything should go at 15/16 of the limit, as a last resort.** That was the first version, and it gained nothing: a bulk load reaches the limit before its checkpoint ends, and one moment there loses the room for good.
  The last resort is now memory that stays crowded for half a second after a whole round.
- **That a table which takes no change needs no room.** Only a change aged its uses, and only a new run made its shard ask it again. But the memory is the node's.
  So the keys of a sale that had ended stayed in use for good, and the live holds of the next sale were evicted before them. An active that became a replica kept its holds too, until its next run.
  Now an eviction ages the uses as well, and while memory is short, every table begins the stages anew each 10 s. We found it by asking why a test's collections stayed through a minute without use. Its cost to a sale was not measured.
- **That ballast in use pushes out other keys in use.** It does not if it is a string in another partition. Its replicas never see the reads, so two of three nodes drop it cheaply, and the third first empties its replicas.
  The ballast must be a collection that is being written, in the same partition.

## Limits

- A table that takes no change ages its uses only while memory is short. So its old uses still count for the first 30 to 40 s of a shortage.
- Evicted rows never return, so one shortage, or a minute without use, leaves a collection on disk until it is made anew. So does a restart.
- The last stage takes keys in the order of their hashes, however hot. So does the one that takes holds, however young.
- A string with a deadline is never in use, so a hot cache entry goes with the holds.
- Written memory is computed from the unwritten records' length, without what arranges them. With tiny keys it is overstated, and the costly stages come early.
- The three parts were not measured apart, nor was the number of holds that a whole sale now reads back.

## In detail

This describes commit `121f299e`.

### What stays in memory

A [checkpoint](one-pace.md#checkpoints) writes changed keys to sorted files, called **runs**. Two things cannot be evicted: changes that no checkpoint has written yet, and the runs' indexes and filters. Other keys stay while there is room.
A key is **in use** for about a minute after a request has found it in memory, unless it is a string with an expiry, such as a hold. A collection that is being written is in use on its replicas too. An evicted key does not return when it is read.

| When memory in use reaches this much of the limit | The node |
|---|---|
| 1/2 | Evicts unused keys that have no expiry, and then replicas' unused keys. That takes at most 5% of a table thread's time here, and more as memory fills. |
| 5/8 | If keys that are already written take half of the limit: evicts actives' other unused keys, and last the keys in use. It also does so if a whole checkpoint leaves 13/16 in use. |
| 11/16 | Starts a checkpoint, so that more can be evicted, unless those keys are still leaving. |
| 13/16 | Evicts and writes it at full speed, and [slows writers](one-pace.md#the-pace-of-upkeep). It accepts no new [snapshot](memory-limit.md#snapshots) from a peer, until a whole checkpoint has been written and 5 s have passed. |
| All | Makes writes wait for the checkpoint, or get `TRYAGAIN`. If there is no room 5 s after a whole checkpoint that had little to write, the node is [full](memory-limit.md#at-the-limit). |
| All, and 32 MiB | Takes nothing more from its peers, and falls behind. |

Only the node's own actives wait for its checkpoint, and partitions that cannot commit without it. If that takes over a second and its peers are well, it is [slow](sick-nodes.md#when-a-node-is-slow), and gives up its actives.

A cache of recently read disk blocks takes what is left of 3/4 of the limit, and at least a sixteenth of it. After a restart, only the keys that were in the log are in memory.
