# Placement and moves

## Layout

Nodes stand on a ring, with racks alternating. Each has one run of actives, cut into a block per
peer. All three copies of a partition are within 4 places of each other, so a node has 8 peers.
Each peer is the first replica of one block, and ties in an election go to the first replica. That
spreads a failover evenly with no counting, and keeps the blocks contiguous.

## Changing it

Recomputing the ring for a new size shifts every run. The planner edits the present layout instead:
nodes over their share give away their shortest runs or the end of one, and replicas move where they
even out their home's spread the most.

| Change | Partitions | Copies built | Least possible | Runs of actives | Most peers |
|---|---|---|---|---|---|
| 8 to 12 nodes | 4,096 | 4,153 | 4,096 | 19 | 11 |
| and back to 8 | 4,096 | 4,097 | 4,096 | 8 | 7 |
| 48 to 49 | 16,384 | 1,006 | 1,003 | 96 | 48 |
| 48 to 47 | 16,384 | 1,031 | 1,024 | 93 | 28 |

The last two rows are a known weakness. An exact balance with few moves means that a new node takes
a little from everyone, and so links to everyone. The planner falls back to a fresh ring only when
the mean passes 16 peers, as in growing from 8 to 48. Passing load along the ring would keep the
peers few at the cost of more moves; that has not been tried.

Planning took 7 ms at 8 nodes and up to 88 ms at 48 nodes with 16,384 partitions (release build,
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
