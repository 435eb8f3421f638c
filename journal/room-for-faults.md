# Room for faults

[Node health](#changes-under-load) says what was built.

## The problem

All of [the whole sale's](whole-sale.md) lost seconds came from its faults. `scripts/by-node` showed one run of `efac1a78` on a quiet machine, second by second. It lost 13.9 s.
In nearly every late second, one or two nodes had both shards full and 2.9 of their 3 cores busy, **while another had room**. A node carried about 135,000 writes/s, or 100,000 while it evicted.

| Step | Lost, s | What the nodes did |
|---|---|---|
| Moves | 2.1 | Each node spent a third of a core on them: 7% in sending, 9% in receiving, 7 to 17% in control, and the rest in the workers. They went on while requests waited 200 ms. |
| Kill | 2.9 | The actives were shared by count, so the survivors had 109, 135 and 105 thousand writes/s. |
| Return | 2.9 | Catching up tipped the busiest sender over. The node then got all its actives in one second, with its checkpoints behind and its brake on. Its requests waited 2 s, its weight fell to 34%, and that overloaded two others. |
| Drain | 5.2 | Ties went to the highest weight, so the node with 94% got **none** of the actives. Another had 150,000 writes/s. Its weight then fell to 55%, which overloaded both of its peers for the rest of the run. |

**The limit** is an even load: 117,000 writes/s on each of three nodes. Elections cost nothing that shows.

## What was built

| Change | Why | By itself |
|---|---|---|
| **Heirs.** When a node dies or is drained, its partitions are shared out by load, in runs of neighbours. Elections and handovers take that as a tie-break. | Nearly all elections are ties, so a plan is followed. | In the model the busiest survivor has under 1.04 times the mean. A small sale's had 21, 22 and 21 thousand writes/s. |
| **Evening out** after 1 s of waits, towards any one peer with room, at the same weight | It cannot overshoot. A fall of the weight did. | Not timed alone |
| **A pace** for returns, drains and moves, by each node's waits and its checkpoints' debt | A node that has just caught up has no requests, so only its debt shows that it is full. | On the quiet machine, the returned node's mean wait stayed under 35 ms. It had been 370 ms. |
| **Catch-ups yield** at the sender, for up to 4 s | On nodes of one core, a return lost 1.7 s while its senders queued. | Not timed alone |
| Under load, steps are gathered for 80 ms, and not 20 | Control took 31% of all CPU in a small sale's moves, with a flat profile. Its cost is for each Raft commit. | Not timed alone |
| **Weights that settle**, below | | |

| One run each | Lost | Moves | Kill | Return | Drain |
|---|---|---|---|---|---|
| A small sale, on four nodes of one core, before | 13.8 | 1.0 | 1.1 | 3.5 | 8.2 |
| With heirs, the pace and the weights | 6.1 | 0.01 | 0.2 | 1.7 | 4.2 |
| The whole sale, before | 13.9 | 2.1 | 2.9 | 2.9 | 5.2 |
| With the same three | **31.0** | 2.3 | 5.2 | 4.1 | 18.9 |
| With all of the above, and that day's cuts in the CPU of a write, for 165 s | **0.08** | 0 | 0.08 | 0 | 0 |

The small sale was `--nodes 4 --cores 4 --partitions 512 --rate 65000`, on a busy machine, and its first row was a release build against one without LTO.
**So these changes alone did not help the whole sale**, whose earlier runs lost 11 to 34 s. In that run the drain left the load even, and three nodes still could not carry it. How much of the last row is theirs was not measured.
On a crowded machine, where a write cost 40 µs, these changes lost 60 s of 150 at 270,000 writes/s. No placement helps once every node is short of cores.

## Weights that settle

On [eight servers](where-the-time-goes.md), hundreds of actives went to and fro. The controller's model had not shown that, since its waits followed the load at once.
It now also has servers with a backlog, a speed that varies by a tenth, and a checkpoint that takes a quarter of the cores for 2.5 s in every 11.
That showed something worse: **in 9 of 12 runs, all the weights sank to about 0 and stayed there.** Each node in turn had a queue while its peers had none, and each fall started from the last.

| Capacities, % of the mean load; 3 seeds of 300 s | Handovers, before | After | Late seconds in the last minute, before | After |
|---|---|---|---|---|
| 130 on each of four | 25 to 702 | 7 to 15 | 19 to 29 | 4 to 9 |
| 70, 150, 150, 150 | 552 to 1,036 | 63 to 88 | 29 to 38 | 2 to 6 |
| Eight, from 30 to 190 | 789 to 1,979 | 335 to 501 | 29 to 37 | 1 to 4 |
| Eight, from 30 to 160, which is too little | 150 to 686 | 132 to 158 | 21 to 46 | **35 to 42** |

The earlier runs stepped the servers every 5 ms, and the later every 50. In the last row most nodes are overloaded, so nothing moves any more, wherever the actives then are.

- A node is weak only if it waits twice as long as its peers did **at their worst** in 15 s. That alone still let 4 runs of 12 sink.
- A fall starts from what the node carries beside the busiest one, and not from its last weight. Without that, 3 seeds of 8 still sank below 40%.
- A rise must outlast a checkpoint before the next, and rises that fail become rarer.

This has run on real servers once, and was not judged there: [slow verdicts](#what-stands-in-the-way) moved far more.

## An overload still moves nothing

`chaos sick overload` ran for 90 s on 4 nodes and 5 cores, once before these changes and once after. Neither run had an election.
The exception for a much slower node therefore stays. It cost nothing there, and without it a slow machine is never relieved while its peers queue for 5 ms. That gain was shown only in the model, and [the rule has since changed](uneven-servers.md#an-overload).

## 48 nodes

`--shape minute` ran at 100,000 writes/s on 12 crowded cores, once. Eight nodes lost 0.15 s, at 102 µs a write. **48 nodes lost 15.6 s**, at 125 µs, with no wrong answer.
They had a quarter of a core each, and were overloaded before any fault. `rebalance` ended with an error that we did not keep, and the killed node was not healthy 10 s after its start. So that run shows neither the faults' cost nor the CPU's.

At 25,000 writes/s on 14 cores, every step ended, within 6 s, and no answer was wrong. It lost 1.1 s, of which 0.8 in the moves. The median request took 41 ms.
All the cores were full at that rate too, mostly in link turns that carried one write each. So on shared cores, a write's CPU says little about 48 nodes. The minute on 16 cores was not run.

## Wrong guesses

- **That heirs are enough.** The sale's hot sections change in the very second of its kill, so they were chosen for the wrong load: 130, 134 and 88 thousand writes/s. Nothing then moved for 20 s, since a node was compared with its *typical* peer, which was overloaded too.
- That the balancer's greedy shedding could plan the heirs. It filled two nodes from the blocks that a third could have taken, and left 104, 147 and 148%. Sharing each block out in a few passes is simpler and exact.
- That evening out needs no memory. A home took its actives back at 1.17 times its share, and shed them again every few seconds.
- That larger batches cost nothing. A node that had been slow got four actives in each, or about 35 a second. It also counted as having no room beside peers that were far worse off.
- [Earlier](warm-replicas.md#pacing-handovers-dropped), that a return needs no pace. That sale was too small to leave the node with a debt.

## What stands in the way

- **A slow verdict takes all of a node's actives**, for 9 to 39 s, whether or not its peers have room. On eight servers with a quarter of their time stolen, late syncs and checkpoints brought such verdicts again and again, and four nodes ended up with all the load.
  Under load, a disk that is only late should lower a weight instead. That changes a promise, and was not built. Those syncs [turned out to be the brake](uneven-servers.md#the-causes).
- **A lasting overload feeds itself.** Nodes with full shards took as few as 1,400 writes/s, and refused the rest. The profile was flat, and we did not find the cause.
- Moves between nodes with no room are slow: 150 took 32 s, and on those servers 300 took 125 s.
- A snapshot is still merged by its sender and indexed by its receiver, for 16% of a core at 20 MB/s. Sending the runs as files was not built, since the pace hides that cost.
- Replicas evict their holds first, so new actives read 5,000 to 9,000 blocks a second, against 1,000.

## In detail

This describes commit `121f299e`.

### Changes under load

Once the mean node has a load of 20%, the cluster [spares its busy nodes](room-for-faults.md):

- The actives of a node that dies or is drained are shared out so that the others' load is even.
- A node takes actives in steps of an eighth of the mean load, twice a second. So a drain takes about 2 s, and a return 4 s.
- A node has **no room** while its requests queue, or its [checkpoints' debt](one-pace.md#the-pace-of-upkeep) is 100%. It then begins one move a second, and its steps are twelve times smaller, unless they relieve an overloaded node.

Failovers, stops and the rebuilding of lost copies wait for nothing.
