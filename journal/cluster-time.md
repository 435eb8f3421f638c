# Cluster time

In 0.1.0 a hold expired by its active's wall clock. One node's clock, an hour ahead for 2 s, gave 994 of 3,000
ten-minute holds to a second buyer, and `status` said `healthy`. The aim: a hold lasts its time within 100 ms,
whatever one node's clock does. [docs/time.md](../docs/time.md) describes the result.

## Options

These were rejected on paper.

| Option | Why not |
|---|---|
| Stop a node whose clock is off | The holds are gone by the time it notices, and a step of most clocks stops the cluster. |
| A hybrid logical clock | It follows the fastest clock, which is the fault. |
| Store what is left of each hold, and count down | `EXPIREAT` and stored data need absolute times, and no one counts while all nodes are down. |
| The Raft leader hands out the time | Nothing corrects a node while there is no leader, and the leader's monotonic clock is trusted alone. |
| Store the offset from the wall clock, for restarts | After a power loss, the clocks are what has changed. It also leaves no way to adopt a corrected clock. |

So every node polls every member, and runs two loops: a fast one that follows the median of the members' *cluster*
times, and a slow one toward the median of their *wall* clocks. The leader only starts the time, so that
nodes that hear different sets of peers do not start different ones.

Each part was then taken out in the model (`crates/cluster/tests/cluster/time.rs`). Its random test has 24 seeds of
20 minutes, 3 to 8 nodes, good clocks within 40 ms, and one node whose clocks step, freeze and restart.

| Variant | Worst ten-minute hold, random test | In a directed test |
|---|---|---|
| As built | 53 ms | Most clocks step an hour: 60 ms in ten minutes |
| Slew by 0.05% | 61 ms | The same step: 300 ms |
| Slew by up to 100% | 71 ms | The same step, on one node: 600 s |
| No fast loop | 4.3 hours | A monotonic clock 8% fast, as chrony may make it: 8.3 s in 100 s |
| Correct to the middle of each round trip | 42 s | Answers up to 300 ms slower than questions: 325 s in ten minutes |
| Slew without a majority | 53 ms | A node that is cut off follows its own clock: 60 ms in ten minutes |

The middle of the round trip is the usual estimate, and here the worst. There is no reference clock: each node
corrects to peers that have corrected to it, so any bias adds up, ten times a second. A reading is therefore kept
as a range that surely holds the truth, and a node moves only as far as the range's edge.

## Choices

- **Most clocks step together.** It may be NTP setting them right, or a bad time server. The nodes cannot tell,
  and only following sells seats twice. So they keep their time, and report it. A restart of every node adopts
  the step. The price: an error of 2 s takes 5.6 hours to close by itself.
- **A tie between cluster times goes to the later**, since monotonic clocks stop but hardly ever leap. A tie between
  wall clocks at the start goes to the earlier, since a late end sells nothing twice.
- **`CLOCK_BOOTTIME`**, so that a laptop's cluster is right after a suspend.
- **The handle is an offset and a high-water mark**, both atomics. Reading took 40 ns on one thread and 46 ns on
  eight, in a development build on a busy machine.

## Wrong guesses

- That a restarted cluster of three could be left with two clocks to choose between. Rule F5 already makes it wait for
  all three voters, so the case arises in practice with two nodes.
- That the random test would show what the slew rate is for. With good clocks this close, one bad clock can move
  the median by at most 80 ms, so any rate passes. Only a step of most clocks tells the rates apart.
