# K25, in Y90: a healthy node loses all its actives

Rank 2. Partly fixed, at the second try. The tester's case is gone.

**Found by** a tester (a model), once. Three equal nodes with 128 MiB each were filled flat out. One was called slow for its late checkpoints, and had no active for 9 s. With 4 GiB, none was. The same verdict caused the `TRYAGAIN` and the lost connections of on-sales that ran flat out.

**Cause.** In an overload, the waits for checkpoints go round the nodes, and one of 750 ms that lasted half a second was a verdict. Any verdict takes all of a node's actives for at least 7 s. Each of two peers then gets half as much again. A node reported checkpoints that were outrun just as it did hung ones.

**What failed.** "Move actives towards idle time, and let a verdict wait for room" called a node slow only if its peers had room for its load. That [broke the promise of 1.5 s](new-starved-node-keeps-its-actives.md).

**Fix.** The verdict goes by evidence that the node is only busy. A node times the steps of its rounds and merges, which write a few megabytes at most.

| Its steps | A wait for checkpoints counts from |
|---|---|
| Take under 100 ms, one has just done work, and the node or half of its peers have under a quarter of their cores idle | 3 s |
| One has run for 750 ms | 100 ms |
| Anything else, or a node of 0.8.0 | 750 ms, as before |

At first idle time did not count, and a step could take 250 ms. A tester (a model) then limited one node's checkpoints to 20 MB/s, beside idle peers, and its partitions stopped for 3.7 s. That can still happen in a busy cluster, with a disk of over 40 MB/s.

Below 3 s, the balancer moves what the peers have room for. The other four causes are judged as before. [The waits themselves](new-overload-starves-the-checkpoints.md) are also far rarer.

Hung checkpoints are now called slow 650 ms sooner, which is that part of K42. The brake makes writes wait before memory is full, so the verdict mostly comes before any partition stops.

**Tests.** `a_slow_verdict_moves_no_more_than_the_other_nodes_can_carry`, which was expected to fail, `checkpoints_that_hang_or_never_catch_up_cost_a_node_its_actives_whatever_the_room`, `working_checkpoints_that_are_late_beside_idle_cores_cost_a_node_its_actives`, and those of `crates/log/src/progress.rs`.

**Cost.** One optional field in the heartbeat. If working checkpoints stay behind for 3.5 s on end, their node's partitions can wait that long, and it still loses all its actives. That [still happens](new-overload-starves-the-checkpoints.md) with 256 MiB on a crowded machine.
