# Preferred racks

**Problem.** With a rack in each of three regions, two thirds of the actives are far from the application. Such a write crosses
regions twice: to its active, and from there to a replica.

**Design.** `Policy::tier` gives each node the place of its rack in the operator's list. Nothing else reads the list.

| Who | What it does with the tier |
|---|---|
| Placement | Puts a copy in each preferred rack, and shares the homes among the best tier's nodes. |
| An election | Breaks its last tie. The longest log still wins. |
| A handover | Chooses the successor, if the home cannot take over. |
| The controller | Hands an active that is away from home to a stable copy in a better tier. |

| Option | Judgement |
|---|---|
| Leave the homes alone, and steer only in the controller | Nothing would balance the preferred rack's nodes, and with more racks than copies a partition may have no copy there. `status` would count most actives as away from home. Not built. |
| Move only the homes | After the first rack's loss, an active stays wherever the longest log was. A model test shows all of them in the third rack. |
| Both | Chosen. |

An active that is at home never leaves for a better tier. After a forced election or a change of a node's rack, the home can be in a worse tier
than another copy, and the two rules would pass the active back and forth. `rebalance` mends the home.

With no preference every tier is 0, so the code has no separate path for it.

## What a change moves

These are plans for 4,096 partitions that prefer two racks.

| Nodes | Copies | Copies built | Actives on a node of the first rack | Slot ranges | After clearing it |
|---|---|---|---|---|---|
| 9 in 3 racks | 3 | 0 | 1,365 to 1,366 | 22 | 46 |
| 9 in 3 racks | 5 | 0 | 1,365 to 1,366 | 50 | 91 |
| 48 in 3 racks | 3 | 0 | 256 | 113 | 191 |
| 48 in 3 racks | 5 | 0 | 251 to 262 | 141 | 241 |
| 10 in 5 racks | 3 | 3,439 | 2,048 | 83 | 119 |
| 12 in 4 racks | 3 | 2,632 | 1,365 to 1,366 | 62 | 114 |
| 14 in 7 racks | 5 | 2,718 | 2,048 | 73 | 148 |
| 48 in 6 racks | 3 | 4,365 | 502 to 522 | 117 | 411 |

A plan first trades homes among the copies that exist. That builds nothing when every partition has a copy in each rack, and costs a longer
slot map than the one range a node of a new cluster.

With more racks than copies, the maps for 10, 12 and 14 nodes at first had 841, 703 and 624 ranges. The preferred racks' nodes were all over their share, so each new copy
went to whichever had one fewer. Now they take turns by the block. For 48 nodes that gave 104 ranges, but 456 to 552 actives a node, so large clusters do without it.

With five copies, a partition may have only one in the first rack. If that node dies, its active goes to the second rack.
Two there would cost that rack's nodes a fifth more memory, so the balance decides.
