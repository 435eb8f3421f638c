# Balance by room

The balancer of [weights](weights.md) and [uneven servers](uneven-servers.md) saw only waits. Its `weights.rs` had 27 named constants, and told a weak node from an overload by comparing waits in six ways.
So the busiest survivor of a lost rack shed nothing while others had room, a node whose port was full looked unused, and a slow verdict took all of a node's actives whatever its peers could carry.

## The rules

Each node reports the idle part of its cores twice a second. That is the least of three: what the kernel counts as idle, so that stolen time and other programs are no room; what is left of its quota; and what its busiest stage had left, such as a port or a shard.

1. **A node sheds once its requests have waited for a while, and it is short of CPU or network.**
2. **It sheds only what its peers have room for.** If it has under two thirds of their idle time, it sheds until they are equally idle. If it waits several times as long as they do, it sheds a part that grows with its wait, and their quick answers count as room too.
3. **Its actives return in steps**, after a rest, while it is as quick and as idle as its peers.

A weight is now only a record of what a node was left with, from which its return starts. `testing/mutations/cluster.toml` names a scenario that fails without each rule.

## What real nodes showed

```sh
scripts/sale BINARY --shape minute --cores 8 --memory-limit '600 MiB' --rate 220000 --duration 50 \
  --faults rack --at rack_loss=12,rack_return=27
```

Eight nodes of one core, in racks of 3, 3 and 2, took about 360,000 writes/s at best. The rack's nodes were killed. The machine was crowded, and each figure is one run.

**Idle time is a poor measure of how much room there is, and a good one of who has it.** At 60% of their best rate the nodes were 90 to 97% busy, and answered in 3 ms, since batches shrink to fill the time.
With the rack gone, the small rack's busier node had 0 to 2% idle and the large rack's had 10 to 12%, while all waited 15 to 30 ms: each waits for the others' replicas.

| Balancer | Offered | Lost seconds: loss, return |
|---|---|---|
| The old one | 250,000 | 0.7, 4.9 |
| "Balance by waits, with idle time as the takers' limit" | 250,000 | **3.2, 12.0** |
| The old one | 220,000 | 0.6, 5.3 and 2.5, 3.9 |
| These rules, before their last corrections | 220,000 | 0.3, 0.9 |

The last build also had that hour's cuts in the cost of a write, so not all of its gain is the balancer's.

The first design counted only idle time beyond a quarter as room, so it waited for a backlog. **A node with a backlog served 20,000 writes/s, where it had served 57,000.** Its partitions' loads sank with that, so it passed for weak, and its takers got more than was planned.
Hence idle time is evened out before a backlog forms, and a backlog no longer lowers a node's load.

## In the controller's model

Each cell is the mean of three seeds: late seconds in the first minute and in the second, and handovers in both. Capacities are in percent of the mean load. These are from before the last corrections, too.

| Servers | Old: late | Handovers | New: late | Handovers |
|---|---|---|---|---|
| Four of 130 | 6.9, 6.9 | 14 | 6.5, 5.4 | 40 |
| Eight of 150 | 0, 0 | 11 | **0.4**, 0.1 | 12 |
| The same on busy hosts | 4.3, 4.6 | 0 | 0.7, 0.6 | 10 |
| Eight of 110, which is too little | 44, 45 | 34 | 42, 46 | **173** |
| 70, 150, 150, 150 | 10.5, 5.7 | 69 | 8.4, 6.9 | 125 |
| 80, 100 and six of 190, on busy hosts | 3.5, 0.3 | 57 | 0.6, 0.1 | 57 |
| Eight, from 40 to 220 | 1.0, 0 | 223 | **1.7, 0.6** | 227 |
| A rack of three is lost, and returns | 5.8, 0.3 | 382 | 4.2, 0.3 | 245 |

So it is better where waits mislead, and otherwise about the same.

### Near the capacity

The table's 173 handovers looked like a loss, since more requests were late. But the model also refuses what has waited a second, and nothing had counted that. These are eight equal servers on busy hosts for 120 s, with one seed each.

| Capacity | Pinned: late, refused seconds | Balanced: late, refused | Handovers |
|---|---|---|---|
| 90 | 113, 18.8 | 113, 18.8 | 0 |
| 100 | 99, 10.9 | 116, 7.4 | 18 |
| 110 | 80, 3.4 | 92, 0.2 | 33 |
| 120 | 58, 2.0 | 41, 0 | 53 |
| 130 | 34, 0.3 | 19, 0 | 24 |

So the moves use room that was idle. We tried giving nothing to a peer that had had a backlog in the last 10 s. That changed neither the handovers nor the late seconds much, and was dropped.

## Wrong guesses

- **That a peer with far shorter waits has room.** Near the limit each checkpoint leaves a queue, and actives went round with them: 525 handovers on eight servers of 110. Quick answers now count only under 20 ms, and not while checkpoints are behind.
- **That a slow verdict can wait for room.** On ordinary disks no peer seemed to have any, and [a starved node kept its actives](bugs/new-starved-node-keeps-its-actives.md). That fourth rule is gone, though the figures above were taken with it.
- That a verdict can look at the peers' latest load. Clients that await their answers all pile up at the late node, and its peers fall idle.
- That a full network needs no excuse for a loader. Two tests of real nodes showed actives moving for nothing, and that rule came back.
- That it would shrink to one rule. `weights.rs` and `room.rs` have 20 named constants, where there were 27. Networks need their own, since idle time says nothing of them.

## What stands in the way

- Most of a rack's cost is its return: the survivors feed three nodes while they carry all the load, and none has room.
- Flat out, the backlog wanders from node to node, and some actives follow it for no gain.
- An heir is chosen by load, though a small rack's nodes have more replicas' work.
- Any verdict still takes all of a node's actives. [Working checkpoints](bugs/k25-080-slow-verdict-takes-all-actives.md) now seldom bring one.
- The final rules have not been timed on real nodes, nor beside `--steal` or `--slow-syncs`, nor against `pin_actives`.
