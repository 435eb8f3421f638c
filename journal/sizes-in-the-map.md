# Sizes and capacities in the map

**The problem.** The controller knew a partition's size only from the heartbeats of running nodes, and a node's room only as its capacity less what it held just then.
Both vanished when a node restarted or the leader changed. Three modules and `recover` each estimated the missing sizes in their own way, from means. Three more
mechanisms kept room for copies that were on their way, each with a timer. Four known issues came from that:
[an emptied disk](bugs/new-empty-disk-takes-waiting-moves.md), [a survivor's restart](bugs/new-restart-frees-kept-room.md), [an added node](bugs/new-rebalance-waits-for-added-node.md) and
[a passing stall](bugs/new-passing-stall-fills-node.md).

**The design.** The map has each partition's size and each node's capacity. A node's use is the sum of the copies that the map gives it, so an empty, loading or dead
node counts as it will once it has caught up. Nothing is reserved, and no timer says when a copy has been reported. `Room` is a function of the map, and `Map::apply` itself skips a move that does not fit.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| Whose size counts? | The largest of the copies in step, once most have reported. | The active's. A copy that has just been filled becomes the active before it reports. |
| When is it recorded? | When all sizes together are wrong by 1% of the smallest capacity. | By 1% of each node's own. A small node would be planned with a large one's error. |
| And a disk's room? | When it is wrong by a quarter of what is free, or by 1% while a move or a stopped partition needs it. | Always at 1%. Other programs on the disk would keep changing the map. |
| Does a dead node hold writes back? | Its `data_limit` does, until `rebuild_delay`. | Its disk's room too. A node that died of a full disk would then stop growth in all its partitions: one fault, and an outage. For good: three nodes could never outgrow a dead one. |
| Does a plan add up its copies? | No. Each must fit alone, and a move that only evens out is dropped after 5 s without room. | Yes. Sizes are uncompressed and disks hold compressed data, so a disk seems to grow as it fills, and plans that fit would be cut short. |
| When is a running move stopped? | When the target's copies pass its limit, or pass its capacity and it declines one. | At 90% of the capacity. An arriving file takes the disk's room before it counts as data, so moves would start and stop in turn. |

These were judged on paper. Only the chosen ones were built.

## Wrong guesses

- We expected to delete the protocol by which a node declines a copy. It stays, since a node can still return with a smaller disk. A declined copy is now rebuilt elsewhere with no command.
- We expected exact sizes to end the survivor's issue. A restart still let 1 third copy be built, where it had let 6. The second copies were shared out among the nodes that were up, so a restart moved their room.
  Room is now kept for both cases: that the nodes which are down return, and that they do not.
- We first took any node with a copy that does not count for one that is away. The simulator found a live node that had missed a handover's election by 20 ms, while the map's sizes were too high: `OOM` with no cause.
  The map now records who has died and not caught up since.
- Looking at the sizes every 250 ms let a whole rebuild of 120 small copies run onto nodes that had just filled. A jump in a node's capacity now has the leader look at once.

## `rebalance` always ends

It used to give up only if no move was running, and a move whose target had filled counted as running for good. Such a move is now stopped.
Whatever else holds the moves up, the command exits with that reason once none has started, ended or received a byte for 60 s.

## What is left

- The map is about half a second behind. What is written in that time can pass an absent node's limit.
- A node that returns with too little room still takes a copy that its partition needs, and is then full. The other choice is a partition that cannot even commit deletions.

**Tests.** `crates/cluster/tests/cluster/memory.rs` runs the real controller on modelled nodes, and `tests/memory` runs real ones.
