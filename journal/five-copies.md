# Five copies

**Problem.** With three copies, two of 8 nodes that die together stop 7 to 18% of the partitions. After a power loss on all nodes, one
missing node stops 37.5%, and [no election rule can avoid that](bugs/k52-restart-after-a-death.md) while a disk may silently go back. Commits, elections and
placement already worked for any number of copies, but nobody could choose one.

## Where the number lives

| Option | Outcome |
|---|---|
| Infer it from the longest list of copies, as the code did | It cannot go down: while one partition still has five, the repair would refill all the others. |
| A command of its own, after which the repair adds copies | No dry run, and the repair does not even out placement. Not built. |
| A field of the map that a plan replaces, in the same entry as its moves | Chosen. There is no new command, and the founding's layout shows the first number. |

`rebalance --cancel` brings back the former number. Otherwise the repair would queue the cancelled moves again at once, and a
cluster with too little memory for five would have no way back. So the repair now also drops copies that are too many.

Going down builds nothing, and a majority in step would be safe. But it could trade two good copies for one that is being refilled, so
all three that stay must be in step (M4).

## The Raft voters

Copies are no use if the voters that elect them are gone. Three rules assumed that three voters are enough.

- With racks of 4, 1 and 1 nodes there were three voters, to keep each rack in the minority. Two deaths would end that group. Five copies
  cannot outlast that large rack anyway, so they keep five voters.
- A node that is being removed stayed a voter only to make up three. It now makes up the number of copies.
- A returning node served, and `status` was healthy, once there were three voters. Both now wait for as many as there are copies.

The line in `status` is computed from all three majorities: each partition's copies, the voters and the members.

## Placement

The first layouts for five copies passed every test, and were poor in two ways that only a table showed. These are for 4,096 partitions, and exact.

| Change, each on top of the one before | Copies on a node, of 48 in 3 racks | Its peers | Slot ranges with a preferred rack: 9 nodes in 3 racks | 10 in 5 |
|---|---|---|---|---|
| None | 406 to 607 | 7 to 12 | 510 | 1,639 |
| The fourth and fifth copies may go to new peers, and follow the previous partition within a block | 426 to 427 | 8 to 32 | 50 | 83 |
| No node of the team may pass 16 peers | 426 to 427 | 8 to 16 | 50 | 83 |

In three racks, the ring gives a node no peer in its own rack. Five copies need such peers, and the first that was found got all of them.
The blocks shorten the slot map, and the new peers even out the copies: with 9 or 10 nodes the rule on peers is not in force.
Blocks have a cost. Growing 9 nodes to five copies builds 8,839 copies, against 8,265 without blocks and a least possible 8,192.
Three copies with no preference are placed exactly as before.

## What five copies cost

One build, 37e1bfa, on a fresh 32-core AMD EPYC virtual machine with all 8 nodes and the on-sale load. Three and five copies ran in turn, three times each.
Its host was busy, so the waits vary. Every answer was checked, and 1% of the keys were read back. Sizes are medians, summed over the nodes.

```sh
scripts/costs --copies 5 --rate 300000 --duration 8
scripts/costs --copies 5 --rate 500000 --duration 8 --dir /dev/shm
scripts/costs --copies 5 --duration 6 --dir /dev/shm
```

| Load | Figure | 3 copies | 5 copies |
|---|---|---|---|
| 300,000 writes/s, on disk | p99 (ms) | 8.8, 15.6, 10.8 | 13.8, 12.3, 9.9 |
| | Data in memory (MiB) | 1,542 | 2,572 |
| | Peak resident size (MiB) | 5,823 | 6,787 |
| | Log and checkpoints (MiB) | 1,280 | 1,989 |
| | Link bytes a write | 397 | 781 |
| 500,000 writes/s, files in memory | p99 (ms) | 9.5, 14.1, 6.4 | 18.0, 15.7, 8.9 |
| | Data in memory (MiB) | 2,571 | 4,271 |
| | Log and checkpoints (MiB) | 2,518 | 3,072 |
| Flat out, files in memory | Thousand writes/s | 1,196, 1,295, 1,321 | 815, 844, 1,032 |
| | Nodes' CPU a write (µs) | 18.2, 17.3, 16.7 | 24.8, 24.8, 22.7 |
| | `TRYAGAIN` replies | 4, 0, 0 | 844, 152, 0 |

Five copies cost about a third of the peak rate. Memory and traffic rise as the arithmetic says, by two thirds and by all.
The files grew by less, 55% and 22%, but runs this short catch them at some point between two checkpoints. The runs at a fixed rate had no errors.

## Every pair

`braidstream chaos trials --pairs --partitions 256 --rate 6000 --seed 1` kills and then freezes each of the 28 pairs of 8 nodes, and checks the history.
It ran once, in a debug build on 4 cores of a busy machine, so the times are only hints. Its 2.4 million requests broke no promise.

| Fault | With the Raft leader | Longest gap in a partition's writes: median | Worst | Limit |
|---|---|---|---|---|
| Two kills | 9 of 28 | 242 ms | 344 ms | 1,000 ms |
| Two freezes | 10 of 28 | 1,094 ms | 1,164 ms | 2,000 ms |

## Other checks

Each ran once, the first two in that same setting.

| Check | Outcome |
|---|---|
| `rebalance --copies 3` and then `5`, on 8 nodes with 1,024 partitions, at 8,000 on-sale writes/s | 0.4 s and 3.0 s. No error and no wrong answer. The slowest answer took 217 ms. |
| `chaos --copies 5 --nodes 7 --partitions 128 --rate 4000 --faults 30 --seed 11` | No violation |
| 2,000 seeds of the control plane's simulator, from 1,000,000,000 | All passed. |
| 2,000 seeds of the data path's simulator, patched for the occasion to change the number amid its faults | All passed, with 1,112 changes proposed. |

Going down fills no copy, so the limit on moves does not pace it: all partitions hold their elections at once. That was not measured at full load.
