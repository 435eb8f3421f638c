# A memory limit that holds

In 0.1.0 a node added up its tables, tombstones included, and refused writes to its own actives at the limit. That was
neither all that it held, nor all that made it grow. `cargo test --release --test memory -- --ignored` has five ways to
show it. One run of each, at a limit of 1,536 MiB, where the bound on resident memory is 2,508:

| Case | 0.1.0 | Now | Most resident now (MiB) |
|---|---|---|---|
| Large tags with different actives and one replica | It held 237% of its limit | 100%, and other partitions took writes | 1,812 |
| Waves of 500 to 20,000-byte values up to 84%, one in 11 kept | 5,823 MiB resident, and 25,021 `OOM` | No `OOM` | 2,398 |
| Data at 71%, short holds, a node killed | Half of 4.8 million writes got `OOM` | None | 1,895 |
| 12,000 `MSETEX`/s, 240,000 keys live: most stored, in 4,096 partitions and in one | 1,590,624 and 5,436,835 | 394,240 and 455,193 | 676 |
| Four nodes at 80%, and one lost | The rebuild passed 95%, where the test stops | It waited at 89%, and ended when a node was added | 1,761 |

## Two limits

Refusing by resident memory alone would fail writes for buffers and rounding that the user cannot see or plan for.
Refusing by data alone is no bound. So the limit is on live data, the process has a ceiling above it, and the node's job
is to keep the first from reaching the second. Retained records have a fixed budget of 32 MiB, which is inside that gap.

## Stranded pages

mimalloc gives each 64 KiB page one size of block, so keeping a tenth of a wave keeps nearly all its pages.

It has a call that says whether a block's page is sparse, but that says no for any page that no thread owns, and is not
safe for another thread's. Slabs of our own would need much unsafe code. We built neither. Instead every key is copied
blindly: the allocator fills one page after another, so the others empty. The cost is a whole pass, which is why one
starts only when waste has grown by a sixteenth of the process since the last.

That first gave peaks of 780 to 932 MiB in the short test, whose bound is 844. We suspected huge pages:

| Two runs each | Peak (MiB) |
|---|---|
| As it was | 784, 832 |
| No huge pages | 804, 824 |
| A thread keeps 4 partly used pages of each size (kept) | 763, 649 |
| Both | 702, 743 |

Only a page's owner can fill or free it, and a table thread that has been replaced sleeps. Even so, one run in six reached
846: a process can grow by 70 MiB between two readings. With a ceiling 64 MiB lower, a reading every 20 ms, and free
memory released throughout at the ceiling, eight runs peaked at 681 to 744.

## Waiting before refusing

Hurrying expiry near the limit was not enough: the short waves still got 138,046 `OOM`, since a writer fills the last
sixteenth before expired keys are found. So writes now wait for up to 750 ms. They do so once, until the node has had room
again. Otherwise a node that is really full, with a trickle of expiries, would delay every write instead of refusing it.

## Expiry

Its pace was earned by bytes written, and capped at 512 keys. A burst of writes lost nearly all that it earned, and a busy
table lost its turn for a second. Now each new key earns four deletions, spread over half a second, and a busy table keeps
its place.

## Replicas

A replica cannot refuse a committed change. Withholding its credit would only make it lag, since the other two commit
without it. Marking it in the map would take a Raft round, and stop working without a leader. So it tells its peers on the
link. What it said ends with the link, so that a dead node holds no write back. The price is that a returning node can
pass its limit.

## Prefaulting, and a purge that we missed

Prefaulting needs mimalloc to keep what is free, so in 0.1.0 it never purged. It now has a delay of years instead, so
that it notes what is free and can give it back on demand. The on-sale's tail then looked longer, on a machine too noisy
to be sure. Counting page faults by thread settled it: table threads took 2,000 to 3,000 in 8 s, against under 300 before.
What was freed before the option was set had already scheduled a purge. One purge at the start cancels it, and the count
is back under 300 (one run).

Prefaulting keeps its place, with a [switch](../docs/configuration.md#environment). At 400,000 writes/s, p99 was 16 and 16 ms with
it, and 89 and 41 ms without, for about 240 MiB more on each node. Those runs shared their machine, and came before that
fix. For staying off the interrupts' core we have only the [earlier figures](slow-requests.md).

## Huge pages that came back

An idle node at 80% of its limit reached its ceiling in 23 minutes. The kernel makes a huge page whole if any 4 KiB of it
is resident, and mimalloc releases nothing twice. After the short waves, with 415 MiB resident, it could add 421 MiB.

| Option | Verdict |
|---|---|
| No huge pages | The tables are slower, and each 4 KiB is a fault. |
| Turn them off at the first release | One large deletion would slow every later on-sale. |
| Release only whole huge pages | Waves keep a few blocks in nearly all of them. |
| Turn them off in the 32 MiB regions that have holes (kept) | It can then add under 1 MiB. A heap that has only grown is never looked at. |

## Clients' buffers

Each client thread could hold 1 GiB, and only replies over 4 KiB had a budget. Closing the largest connection at a lower
limit would also close clients that merely read slowly. So a connection is charged for the replies that it expects, and
is held back first. Sixty clients that do not read now take a node to 219 MiB. A half-read request cannot be held back
without risking that none ends, so those are still closed.

## A large tag

A snapshot was absorbed by a fork of the table, so a replica whose large tag had been rewritten held it twice.

| Option | Verdict |
|---|---|
| Absorb in place | Half a snapshot is no state. Stale reads would stop, a forced election would have nothing, and a restart would need a second pass. |
| Delete the copy first | It then counts as the one disk that may forget. |
| Read the chunks back from the journal | No extra disk, but loading cannot know that a snapshot has an end until it gets there. |
| Let the chunks wait in a file, and absorb them as the old table goes (kept) | The journal and the rules stay as they are, and loading uses the same code. It costs a third copy on disk, and a pause of that one table. |

Most resident on any node, in MiB, with one run of each:

| Limit, and the tag's share | Bound | `3d89793` | `558495f` | With the file |
|---|---|---|---|---|
| 512 MiB, 90% | 1,177 | 1,270 | 1,288 | 886 to 908, in three runs |
| 2,048 MiB, 75% | 3,174 | 4,152, and 606 `OOM` elsewhere | 4,101, and 7,829 `OOM` | 2,420 |
| The same, rewritten with values of another size | 3,174 | not run | not run | 3,540 at first, then 2,542 |

The last row showed stranded pages: the shard cannot compact a table that is in a job. So the job compacts, at most eight times,
and only if the process has grown past its limit.

The test's setup found another cause. Rewriting the tag got `OOM` on the nodes that had stayed, because the values compressed to nothing:
the checkpoint kept pace with a tiny log, and its image kept the old values. A large partition's image now goes by the log before
compression. With only the bytes written so far as the sign of a large one, the peak was still 1,035 MiB: the first 29 MB took a second.

## Not done

The waves reach the ceiling (three more runs peaked at 2,312 to 2,359 MiB), so they pass because a compaction takes under 750 ms at this size. On a node of 200 GB one
would take far longer, and we have not measured it: waves as fast as these could get `OOM` meanwhile.

## In detail

This describes commit `121f299e`.

### The default

A starting node takes the smallest of these, subtracts 512 MiB, and uses 60% of the rest as its limit:

- the machine's memory;
- `memory.max` and `memory.high` of its cgroup and of every one above it, or their cgroup v1 limit. These are a container's
  limit, and a unit's or slice's `MemoryMax` and `MemoryHigh`;
- its limits on address space and data: `ulimit -v` and `-d`, or `LimitAS` and `LimitDATA`.

A container with its own cgroup namespace cannot see the cgroup v2 limits above it. If only its pod has a limit, set
`memory_limit`.

### At the limit

A node's **capacity** is the data that [its disk has room for](merges.md#space), or its `data_limit` if that is less.

| When | The node |
|---|---|
| The process holds much more memory than its data needs. Under heavy writes it may hold a sixth of the limit more. | Returns free memory to the system. If that is not enough, it spills the unsent part of each snapshot to a file, and defragments its keys in the background. Fragmented parts of the heap get no new huge pages until they fill or empty. |
| Memory reaches 15/16 of the limit, or the data 15/16 of the capacity | Deletes expired keys as fast as it can, and drops tombstones, the records of deleted keys, after a second or two. Without those, a replica that was away needs a whole copy, and a `WATCH` of a missing key may fail sooner. |
| The data reaches the capacity, or the process 1.25 times the limit plus 384 MiB | Makes writes wait while it frees room: for up to 750 ms in the first case, and 5 s in the second. A write that has waited 1.5 s gets `TRYAGAIN`. |
| That wait has freed no room | Is [**full**](../docs/operations.md#slow-and-busy-nodes). Commands that may add data get `OOM`. Reads, deletions and changes of expiry go on. While the process is too large, it defragments again after each large deletion, and otherwise ever more rarely. |

The last two rows apply to every partition that has a copy on the node, wherever its active is, and to no other. Writes that
were already in flight still arrive, so the data can overshoot by some MiB, plus one large write from each active.

### Moves and rebuilds

**A copy moves to a node only if all that node's copies would then fit in 90% of its capacity.** Every copy that the cluster map assigns to the node counts in full, even if it is not filled yet, or its nodes are down.

The map records each partition's size and each node's capacity. The Raft leader updates the sizes when their errors add up to 1% of the smallest capacity, which takes about half a second.

| A move whose target has no room | What happens |
|---|---|
| Rebuilds a copy, adds one, or empties a node | It goes to a node that has room. A lost copy may then share a rack with another, and `status` says so. If no node has room, it waits, and `status` names its target. |
| Only evens out or shuffles | It is dropped once no move has run for 5 s, and `rebalance` says so. |
| Had started, but the target's copies have since grown too much | It stops, and is then treated as above. |

So losing a node does not fill the others: its partitions go on with two copies until there is room for a
third. Delete keys, or add a node with `rebalance --add`, which works while moves wait for room.
For a rebuild to finish without that, keep nodes under 90% × (N − 1)/N of their capacity: 79% with 8 nodes.

A [forced election](../docs/recovery.md#waiting-partitions) gives a second copy to each partition that has only one left, and may use all of a node's capacity for that. The room
is reserved while those partitions wait, so moves can then wait for nodes that are well under 90%.

### A node that returns

A node's partitions keep growing while it is down, and might no longer fit when it returns. To prevent that, its `data_limit` still applies while it is down or catching up: its partitions get `OOM` when they reach it, and `status` says so.
That ends once the node has been down for `rebuild_delay`, or is being removed.

The size of its disk does not apply meanwhile, since a full disk may be why it died. So a node can still return with too little room: if its disk is too small, its `data_limit` was lowered,
or it was down for longer than `rebuild_delay`. Then:

1. The node catches up the copies that fit in its capacity, plus a sixteenth and 4 MiB.
2. Its other copies are rebuilt on nodes that have room, where the racks allow.
3. Any partitions that are left stay on two copies. `status` says so, and the node is not ready. Delete keys, give the node more room, or add a node, in its rack if it has one.

If such a partition comes to need its third copy, the node takes it even without room. That happens after a power loss, and when another copy has died, been silent for about a second, or been stopping or not syncing for 3 s.
On a busy machine, a disk stall of 2.5 s has been enough. Writes may be refused for up to 5 s before the transfer begins, and then until it ends. If a disk syncs only every few seconds, that can be 10 s or more.

### Snapshots

A node takes snapshots for a quarter of its limit at a time, but at least 64 MiB and at least two. A partial one counts as its changes. The others wait, unless commits need them. No checkpoint writes a copy that is receiving one, so that copy's unwritten changes do not make the node full.

A replica that [needs a **snapshot**](short-absences.md#a-copy-that-is-behind) keeps its old keys until all of that has arrived. It takes the first 8 MiB, plus a
thirty-second of the partition's size, into memory. The rest waits in a file, and is loaded in one final step, which also drops the old
keys. So memory never holds the partition twice, even if one hash tag has most of the data.

| Limit | One tag holds | All of it changed while the replica was away | Bound | Most resident on any node |
|---|---|---|---|---|
| 2,048 MiB | 75% | To values of the same size | 3,174 MiB | 2,410 MiB |
| 2,048 MiB | 75% | To values of another size | 3,174 MiB | 2,630 MiB |

These are single runs of `cargo test --test memory hot_tag -- --ignored --nocapture`. No write to another
partition was refused.

The final step takes about as long as loading the snapshot would, and longer if it must defragment. Meanwhile the replica
is not in step, and delays or refuses stale reads of that partition.

### What it does not bound

- Scripts are slower on a collection that is on disk. One that draws hundreds of random members one by one, as with `SPOP`, can reach its time limit: draw them with one command.
- A returning node that has to take a copy it has no room for can pass its capacity.
- Defragmenting takes time in proportion to the number of keys. If values change size faster than that, writes get
  `OOM` below the limit until it is done.
- A checkpoint keeps old values in memory until it has written them. If a large partition is
  overwritten faster than the disk takes its checkpoint, writes can get `OOM` below the limit until that is done.
- A move needs room for a copy's counted size, although the copy takes less on disk. So the last few copies that would fit on a disk may not be moved there.

`cargo test --test memory` checks this page on real nodes. The [journal](memory-limit.md) has the figures.
