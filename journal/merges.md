# Merging runs on disk

## The problem

A stack of [runs](sorted-runs.md) was shortened by asking its table for a whole image, so the table had to have everything in memory. A start read every block, which was also the only check on them.
And a full disk stopped the node, which was bearable only while memory filled first.

## The design

[storage.md](../docs/storage.md#merges) has the rules. The numbers in this table are calculated, not measured: 200 GB in 1,536 copies, and about 360 KB a copy from each round.

| Which runs to merge | Runs a lookup probes | Times a byte is rewritten | Verdict |
|---|---|---|---|
| All, whenever there are 8 | About 4 | About 25 | Not built. |
| Levels, each ten times the last | About 4 | About 13 | Not built. The on-sale is already over its budget of disk bytes. |
| **Six of one size at a time** | About 8 | About 3 | Kept, until [levels](upkeep.md#merges) replaced sizes. |
| None during a peak, with one index over 64 young runs | About 5, plus that index | About 2 | Not built. It is a second index of up to 4 GB, and needs a notion of a quiet node. |

- **Merges go in bounded steps**, so the fake disk can cut the power between any two operations. They shared the checkpoint thread [at first](#a-fill-of-30-gb).
- **There are two lanes.** With one, a merge of 20 GB would let all other stacks deepen for minutes.
- **Garbage is sampled.** A replica overwrites cold keys without reading them, so no table knows how much of its runs is dead. The index has each block's first key, and the newer filters say whether that is hidden.
  Merging whole at every doubling needs no estimate, but rewrites sold seats for nothing, and misses the deletion of a large hash.
- **A file is opened for each read.** A cache of handles would need a bound and invalidation, to save one system call beside a read from the disk.
- **The filter's probe is written out**, and a test pins a stored filter. The `xorf` crate only builds them.
- **The cache is `quick_cache`**, because it can keep the entries that somebody holds, and has no thread of its own, which the simulator could not step.

## What went wrong

All three were about a full disk, and the design on paper missed each.

1. **The samples came too late.** On the fake disk, overwrites used up the room for a merge before any sample showed them. A full disk now presumes garbage wherever there are newer runs.
2. **A real disk wedged, with every test passing.** One node with 64 partitions filled 1 GiB with values of 4,000 bytes. A file is freed only when every partition has left it, and merges had used the last space before any file was.
   The fake disk's test had three partitions in files of their own. Data that only the log had was not counted either. `9f8e0c01` keeps room to move one file's runs out, and starts a round before the log outweighs the room.

   | | Checkpoint files when full | Of 80,000 deletions | Afterwards |
   |---|---|---|---|
   | Before | 770 MiB | 29,585 succeeded | `TRYAGAIN` for good |
   | After | 643 MiB | All succeeded | Writes resumed |

   Punching holes in files would free each run by itself. It was not tried: not every file system can, and freeing blocks [stalls the log's syncs](store-io.md).
3. **A round can be far larger than its log**, since a new expiry rewrites the whole value. A round now waits for running merges when space is short. No test aims at that.

## A fill of 30 GB

It did not end in 270 s, though a tenth took 10 s. We feared a wedge. The node's metrics showed that it was only slow: from the 40th second on, the log took exactly its slowest rate of 16 MiB/s, while merges wrote 32 MB/s.

Rounds and merges drew on one allowance, which grew with the *compressed* log. That was enough when deltas were compressed too, and nothing else drew on it. Now each round took longer than the last, since
what is logged during one round is the next one's work. The rule that should have hurried them compares the folder with the data, and a log of 3 GB hardly shows beside 10 GB. So the log was slowed for the sake of a round that was being held back.

`931e248d` gives merges their own thread and allowance, and a round goes at the full pace once the log has grown by half since it began. Rounds then shrink at any size of data. We did not time these changes apart.

| One run each | Data after 60 s | After 120 s | After 270 s | Longest log seen | Refused requests |
|---|---|---|---|---|---|
| `5e9e2ae4`, on an idle machine | 9.2 GB | 11.5 GB | Stopped at 202 s, with 18.2 GB | 3.7 GB, and full for 8 s | 3,840 |
| `931e248d`, beside a second node's fill, on a host that withheld over a fifth of the CPU | 5.9 GB | 12.2 GB | 35.2 GB | 1.3 GB | None |

Data is as the node counts it, with 50 bytes a key. The machines differed too much to compare the rates. The log's length and the refusals are the result.

## What a write costs the disk

These are only hints: one run each of `scripts/costs --nodes 3 --partitions 2048 --rate 80000 --duration 45` on four shared cores, which is too short for merges. They are bytes over three copies.

| | Log | Checkpoints |
|---|---|---|
| 0.5.0 | 873 | 239 |
| `d6d54c13` | 783 | 150 |

**The aim of 650 is missed.** The log's format has not changed: at this rate commits are small, and so are padded and mostly not compressed. Each level of merges will add about as much as the checkpoints.

## Limits

- On a full disk, merges rewrite much to free little. Deleting 305 MiB in the run above rewrote over 340.
- The tombstones of a partition that is never written again stay on disk.
- A restart forgets a bad block, until a read or the scrubber finds it again. It is never served.
- Nodes that share a file system each count all of its free space as their own.
- Merges do not compress, though [that would save a fifth](sorted-runs.md#what-it-costs).
