# Five copies

**Problem.** With three copies, two of 8 nodes that die together stop 7 to 18% of the partitions. After a power loss on all nodes, one
missing node stops 37.5%, and [no election rule can avoid that](k52-restart-after-a-death.md) while a disk may silently go back. Commits, elections and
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
