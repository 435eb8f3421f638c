# Placement and moves

## Layout

Nodes stand on a ring, with racks alternating. Each has one run of actives, cut into a block per
peer. All three copies of a partition are within 4 places of each other, so a node has 8 peers.
Each peer is the first replica of one block, and ties in an election go to the first replica. That
spreads a failover evenly with no counting, and keeps the blocks contiguous.

With racks of unequal size the ring is uneven: eight nodes in three racks held 1,160 to 2,150 of 12,288 copies, and five
already wanted 545 moves. So a first layout is the ring after the planner has evened it out, first among peers only, until
it finds nothing more: 1,365 to 2,048. The founding entry carries that layout. Changing the ring itself would have
replayed every stored log into another map.

## Voters

All founders derive the Raft group's first entry from their configs, and an emptied one must derive the same entry years
later. So the first voters stay the five lowest ids, and the leader spreads them once the nodes are up. Five voters on
`a,a,a,b,c` cannot outlast rack a, nor can four, so there are three. We took that over outlasting two nodes at once, which
the partitions do not either. No live voter is dropped while another is dead, since the new group might have no majority.

## Changing it

Recomputing the ring for a new size shifts every run. The planner edits the present layout instead:
nodes over their share give away their shortest runs or the end of one, and replicas move where they
even out their home's spread the most.

| Change | Partitions | Copies built | Least possible | Runs of actives | Most peers |
|---|---|---|---|---|---|
| 8 to 12 nodes | 4,096 | 4,153 | 4,096 | 19 | 11 |
| and back to 8 | 4,096 | 4,097 | 4,096 | 8 | 7 |
| 48 to 49, exact balance | 16,384 | 1,006 | 1,003 | 96 | 48 |
| 48 to 47, exact balance | 16,384 | 1,031 | 1,024 | 93 | 28 |
| 48 to 49, few peers (kept) | 16,384 | 1,371 | 1,003 | 138 | 16 |
| and one removed again | 16,384 | 2,092 | about 1,000 | 342 | 16 |

An exact balance with few moves means that a new node takes a little from everyone, and so streams
with everyone (`d3dbacf`). Packets were what limited [separate machines](pacing.md). So when a
cluster of over 17 nodes changes by at most an eighth, only new nodes gain peers, 16 at most, and
load is passed along between nodes that are peers already. A dead node's copies are likewise rebuilt
on its neighbours. Larger changes are planned exactly, or get a fresh ring if the mean would pass 16
peers, as in growing from 8 to 48.

Passing load along until all counts were equal built 3,980 copies for 48 to 49, and five small
changes left 1,126 runs. Letting peers differ by a 24th built 1,117, but after the removal two nodes
were 13% apart in copies. We kept a 40th: 6 to 8% apart, and up to 21% with three racks of unequal
size. Runs still pile up, to 872 after five changes, and nothing merges them yet.

Planning took 7 ms at 8 nodes and up to 88 ms for the exact plans at 48 nodes with 16,384 partitions (release build,
one run each).

## Moves

Only the steps that clients wait for are proposed at once: the new epoch after a drained handover,
and its publication. All others wait for a wave, every 20 ms. Shuffling 300 of 4,096 partitions took
14 map changes in the model, and 0.2 s on 8 real nodes under 40,000 writes/s.

The joint phase ends only when every new copy is in step, which is more than M1 asks. Otherwise the
two copies that stay would be a majority of the new set, and a good copy would be dropped for an
unfinished one. If a new copy dies, the move goes back to the old copies and is queued again.
Cancelling mirrors finishing: the active is handed back, and the new copy is dropped only when a
majority of the old ones is in step.

## The map's cost

Every applied command hands a new map to other threads. Copying all 16,384 entries took 602 µs.
Sharing them between versions in chunks of 64 takes 3 µs, and lets a comparison skip shared chunks.
An idle poll of the coordinator takes under 1 µs at 48 nodes, because it looks at no partition.
