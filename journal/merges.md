# Merging runs on disk

## The problem

A stack of [runs](sorted-runs.md) was shortened by asking its table for a whole image, so the table had to have everything in memory. A start read every block, which was also the only check on them.
And a full disk stopped the node, which was bearable only while memory filled first.

## The design

[storage.md](#which-runs-are-merged) has the rules. The numbers in this table are calculated, not measured: 200 GB in 1,536 copies, and about 360 KB a copy from each round.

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

## In detail

This describes commit `121f299e`.

### Which runs are merged

A merge replaces consecutive runs of one partition with one. It drops older versions, the rows of deleted collections, and purged tombstones that hide nothing.

| Which runs | When |
|---|---|
| The newest runs | Six have been merged equally often. If the result would be a sixth of its kind, those five join in. Runs that a start found are grouped by size. |
| All but the oldest twelve | The stack has 24. |
| The runs in the most wasteful files | Waste is over half of the rest plus 256 MiB, or the [disk is tight](#space). A stack that is an eighth garbage is merged whole, and other runs are only moved. |
| One run that 0.6.0 wrote, to give it [parity](../docs/storage.md#formats) | No other merge is due, and the disk is not tight. |

Garbage is estimated by asking the newer runs' filters about 32 keys from the indexes. Purged tombstones count as garbage too. Those in the runs are purged, whatever their age, once they take half as much as the data.

Merges have one thread. One of over 8 MiB and one smaller can take turns on it, and each holds 256 KiB for each of its runs. Of values over 1 MiB it keeps only a few, and reads the others again when it needs them.
About 256 MiB of them share a file, and take effect together when the manifest is replaced. A restart repeats the unfinished ones. An old file stays until no snapshot reads it.

### Space

Allow **2.5 times the node's keys and values, plus 2 GiB**. Count each key as 10 bytes longer than it is. With less, merges rewrite more to keep waste low.
A copy that is being replaced by a snapshot counts up to three times. Records that [wait for a catch-up](short-absences.md#a-copy-that-is-behind) take up to 8 GiB more, if that is free.
Freed segments and up to 2 GiB of freed checkpoint files are reused. While checkpoints hang or fall far behind, the folder stops growing once the [log is full](one-pace.md#the-pace-of-upkeep).

A node's capacity is what its folder takes plus what the file system has free. Of that it keeps:

| For | Size |
|---|---|
| The log, and files being written | A quarter, from 384 MiB to 4 GiB, and never over half |
| A merge | The largest partition's runs |
| What overwrites leave until a merge | A sixteenth of the checkpoint files |

The rest is for checkpoint files, and `braidstream_disk_room_bytes` shows what is left of it.

| When | Then |
|---|---|
| The room is under a quarter of the checkpoint files | Merges free every file that is an eighth waste. |
| Unwritten changes would take half of the room, and an eighth of what is kept for the log | All writes wait for a round, as when memory is short. |
| Merges are behind: the checkpoint files take 2.25 times the data, plus 768 MiB unless the room is as small as in the first row. Waste that a start found does not count. | All writes wait for the merges, and up to 5 s more for their room. The node is [slow](../docs/operations.md#slow-and-busy-nodes) if that lasts. A replica falls behind, if its partitions have a majority without it. If a death ends that, it catches up as far as the merges can spare the space. |
| No room is left | The seat store refuses growth with `OOM`. Reads and deletions go on, and merges free all waste. Room returns some seconds after a deletion. |
| A round no longer fits, as when another program has taken its room | It gives up its file, and leaves the log room. Writes wait for 5 s, and then only growth is refused. The round goes on once deletions or more space let it fit. Only deleting keys that it has yet to write helps. Its size is an estimate, so it is also tried about every 10 s, which can refuse deletions for a moment. |
| Under 384 MiB are free, beside what the running merges need. A small disk keeps less. | The log is [full](one-pace.md#the-pace-of-upkeep), and the node goes on once there is space. |
| A write or a sync fails, as when another program takes the rest at once | The node stops with an error. Nothing that was synced is lost. Free some space and start it again. |
