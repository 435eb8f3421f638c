# One weight for each node

[Node health](#load-and-weight) says what was built. This entry says why. [Balance by room](balance-by-room.md) has since replaced most of these rules.

## The problem

Actives were spread by count, though the busiest node sets every client's p99. And a node had all its actives or none.
A wrong verdict was therefore dear, so the controller had to tell a narrow network from one that its load fills. It tried that with byte counts,
probes of each link's width, and seven heartbeat fields. Each rule broke the opposite case. Five such bugs were open:

| Known issue | Now | Test |
|---|---|---|
| [Not named when clients wait](bugs/new-narrow-uplink-not-named.md) | Waits decide, not bytes | `a_narrow_line_with_more_of_a_pools_writes_is_always_named`, `a_node_with_a_narrow_uplink_always_gives_up_its_actives` |
| [Named late under large writes](bugs/new-narrow-uplink-named-late.md) | The same | `a_narrow_node_is_relieved_whether_it_has_less_load_than_its_peers_or_more` |
| [Hidden by retries](bugs/new-retries-hide-a-narrow-uplink.md) | Received bytes excuse nothing | `a_narrow_uplink_is_relieved_though_its_clients_never_slow_down` |
| [Hot reads called slow](bugs/new-hot-reads-called-slow.md) | A queue makes no node slow. The hot partition stays. | `a_hot_partition_stays_and_its_neighbours_leave_once` |
| [Equal full networks called slow](bugs/new-overload-on-equal-lines-called-slow.md) | The same | `uplinks_that_are_all_full_move_nothing` |

A narrow node and a busy one need the same remedy: less to do, while others have room. So nothing tells them apart any more.
The verdict "slow" stays for late probes of the process, disk, tables and pings, since falling step by step could not keep a gap under 1.5 s.

## Choices

Only the last of each was built.

| Question | Options |
|---|---|
| What is load? | CPU use grows far less than the rate, since batches grow: 20,000 reads a second already take most of 8 cores. Shares of the cluster's total cannot say that there is room to spare. **Table time plus a fixed cost for each request and byte** is absolute, and adds up. |
| What lowers a weight? | A rule for each queue would be the old detectors again. **The time until the answer** shows every queue. It is the median over partitions, and then over five samples, so one costly partition or one stall does not show. |
| Where is the decision kept? | In the leader's memory, each change of leader would send everything home. Changing the home would mix with the planner, and forget the short slot map. **A loan beside the home**, in the map, does neither. |
| What stops a hot key from circling? | A timer for each partition only slows the circle. **A hot partition is never lent, and a node that has shed takes nothing for a while.** |

## What the simulator corrected

We ran 26 scenarios, four seeds each, on the first version, and the ones below again after each change.
They have 3 nodes, and node 0's uplink narrows. The figures are the worst seed's.

| Version | 16 kB writes, ten times what it carries | Twice what it carries | A pool of 24 waiting writers |
|---|---|---|---|
| Ordinary handovers, withdrawn after 300 ms | Gap 6.5 s. No active left. | 548 errors. 15 of 16 actives stayed. | Gap 2.5 s |
| They get 800 ms, and then an election ends them | Gap 2.6 s | 122 errors | Gap 1.5 s |
| From a wait of 400 ms the weight goes to 0, with an election after 300 ms. Other handovers get 1 s, and no election. | Gap 1.7 s | 128 errors, and 39 in the others | Gap 2.0 s |

- **We guessed that a handover from a narrow node is like any other.** But its last changes wait in the very queue that it should shorten.
- **An election for every late handover was quickest, and we dropped it.** It gives `AMBIGUOUS` to a loader on a cluster with no fault.
- **One replica can be seconds behind.** Commits need only the other, and one link may take most of the uplink. A handover to it never ended, and each try paused the partition: p99 stayed at 615 ms in one seed of four.
  Reports now have each link's lag, and such a replica is passed over.
- **A fall outran its own evidence.** Falling every half second, a node with 40% of its peers' CPU lost all 16 actives. A fall now waits for a report from after the handovers.
- **On equal full uplinks, a pool of writers piles up at one node by chance.** Actives moved in 3 seeds of 4. None do since the ratio is 10 beside peers that wait too.
- **A rise outran its evidence too.** In the controller's model a weak node relapsed twice in 30 s. A weight now rises every other round, and only after a run of short waits.

## What real nodes corrected

We logged the balancer's commands through 157 tests of real nodes, five at a time on four cores of a busy machine.
It acted in five, each of which overloads one node on purpose. None of the lightly loaded clusters moved anything.

- With all load on one node, and waits of 878 ms, the weight went to 0 and all 1,366 actives left. A node with twice its share now falls gently at first.
- Three tests measure one overloaded node, with clients that ignore `MOVED`. They need `pin_actives`.
- A loader on equal networks got two `AMBIGUOUS` in one run. We did not trace it, but a fall to 0 allows an election. Any node that carries more than its peers now falls gently, and six runs then passed.
  That relieved a narrow node with 1.8 times its share too late in the model, so below twice its share the first fall may take 70%.
- Flat out, the long queues wander from node to node, so few nodes look overloaded at any one moment. That cost 2 elections in 12 s on 8 nodes, and 121 in 30 s on 4 starved ones.
  A wait of 100 ms now counts as an overload for 10 s, and 20 s on 8 nodes had none.

These are single runs of a test build on a busy machine. Three nodes had a network namespace each, and 64 writers waited for their answers.

| One node's network | Longest gap | Errors | Its actives, of 21 or 22 |
|---|---|---|---|
| Uplink of 8 Mbit/s, 16 kB values | 1.2 s | 7 `AMBIGUOUS` | 0, and later 7 |
| Uplink of 40 Mbit/s | 0.4 s | None | 14 |
| The same, beside two other clusters on its four cores | 0.5 s | None | All stayed |
| Downlink of 20 Mbit/s | 1.3 s | None | 8 |
| 2% loss, small values | 0.2 s | None | All stayed |

## A weak node, and a venue

`scripts/balance` gave 8 nodes two cores each of a 32-core virtual machine. Each row is one run. Its p99 is the median second's, from 15 s after node 0 lost a core.

| `weak 425000` | p99 | Seconds over 20 ms | Node 0's actives | The cores waited for their host |
|---|---|---|---|---|
| `--pin-actives` | 4,030 ms, and growing | 10 of 10 | 512 | 4% |
| Balanced | 6.2 ms | 1 of 15 | 181 | 2% |
| Balanced | **41 ms** | 33 of 35 | 222 | 7% |

Relief came after 4 to 5 s, with no error. The worse run had 22 ms before the fault.
An earlier build on another machine held 500,000 with equal nodes, and missed 700,000 before this change. This machine missed 600,000. So 425,000 is at most 85% of the equal rate, and one run of two held it.
In both runs actives moved again about 20 s after the relief. No run lasted long enough to show that this ends: only the controller's model does.

The first version wanted three times the peers' wait at any load. It never noticed the weak node, while 12 seconds of 30 were over 20 ms. Hence the ratio of 1.6 for a busy node.
Its own gain is not measured, since the later runs were far past either ratio.

| `venue 175000` | Busiest node's writes over the mean, after 10 s | Other events' p99 before, and after | Errors |
|---|---|---|---|
| Without the balancer | 2.21 | 3.4 and 6.7 ms | None |
| With it | 1.19 | 3.4 and 7.5 ms | None |
| A later build, on the second machine | 1.12 | 2.7 and 4.2 ms | None |

So the load evens out in 4 s, but at this rate that does not improve the other events' p99. The plain on-sale is itself uneven, by 1.2 to 1.35, and a few dozen actives may move once for that.

## Scans

The balancer broke exports that worked on 0.5.0. On 3 idle nodes with 3.2 million keys, one Python connection ran `SCAN` and a pipelined `GET` of each page.
That was a load of 21 to 23%, so after 3 s the node lent 20 of its 21 actives, and 5 scans of 6 got `ERR partitions have moved`.
The loans relieved nothing, since a scan's load is on other partitions by the time that they take effect.

| Option | Outcome |
|---|---|
| A higher bar for "busy" | Not built. One scanner that read each 8 kB value 40 times reached 464%, so no bar is high enough. |
| Count only load that stays on a partition for two reports | Written in fabad5ba, but not run. A node whose other clients already make 20% would still lend when a scanner tips it over its share. |
| No lending at all during a scan | Not built. A job that scans all day would leave a weak node, or a venue, with no relief. |
| **The port says that a scan is under way, and then only waits make a node lend** | All 6 scans finished, at loads of 28 to 40%. So did 6 with the 8 kB values, up to three at once, at up to 735%. |

A scanner's own long pipelines wait too. So waits count only if most of the node's partitions have requests, or its network is full.
Uneven load that followed the last scan was lent after 13.4 s: the 10 s of a pause, and the usual 3.
These are single runs of a test build, on two cores of a busy machine.

The price is that a venue which opens during a scan is spread only once its requests wait for 8 ms. The scan then fails, as it does in a failover.

## What repeated runs corrected

The loader's test failed in CI: a weight fell on equal networks, and a write got `AMBIGUOUS`. We then repeated the tests of real nodes, two to six at a time,
on eight cores that also compiled. So these figures are from a test build on a crowded machine.

**The fall.** The loader's node had all the load, and waited 25 ms against 8 ms. That shows no weakness, so a node with 1.5 times its share is now excused up to 100 ms.
No weight fell in 20 runs of each loader test. The price is that such a loader is spread less often, and that a hot partition's light neighbours may wait 100 ms.

**The error.** We guessed at an election, but it was a timeout. A paused partition gave its uncommitted bytes back to the [write pace](write-credit.md) while they were still on the links.
Each pause let more writes in behind them, and commits went from 250 to 1,200 ms. With the fall forced, in 20 runs each:

| Version | Runs with a write over 1.4 s | Slowest write |
|---|---|---|
| Before | 8 | 1,781 ms, `AMBIGUOUS` |
| A handover's last changes stay in the pace | 3 | 1,480 ms |
| Also, a held-back write needs time for five commits, not three | 0 | 1,274 ms |

We chose four commits. With five, a loader at the usual pace of 250 ms would be refused after only 250 ms. In 24 seeds of the simulator's loader, the slowest write averaged 1,283, 1,143 and 1,050 ms with three, four and five.

Two causes of `AMBIGUOUS` remain in simulation. With four, one of those seeds still had one. In the case that we traced, a lagging link seemed to take the shared uplink from the link that commits used.
And on equal uplinks of 24 Mbit/s, a loader of 100 kB values got 3 to 8, from elections after a fall to 0. We left that, since the same elections relieve a narrow node.

**Small writes.** They were refused as early as large ones, though they pass those on the links. Beside large transactions, bystanders got `TRYAGAIN` in 1 run of 20 with three commits, and 4 of 32 with four.
They now wait at least 750 ms. One run of 30 still had three refusals, while four simulators shared the cores.

**A narrow network hid behind its small writes.** With large writes on 4 partitions of 11, the median wait was that of a small write behind one burst: 35 ms. Peers on a slow machine took 11 to 20 ms, so the ratio of 3 was met only by luck.
The two tests took up to 32 and 54 s. With a ratio of 1.2 for a node that has queues on most links and less load than most peers, 40 runs took 6 s at most.
A median weighted by cost would have shown it too, but would also blame every loader's node. We did not build it.

**What the tests still allow.**

| Stricter form | Result |
|---|---|
| A narrow node keeps no active at all | 1 run of 24 failed. It may keep what it can carry. |
| The pool's narrow node is relieved in 6 s on real nodes | 1 run of 19 failed, and we did not find why. A scenario has that bound, and the real test has 30 s. |
| The tests of noisy clients and dead nodes run with the balancer | Adopted. No weight fell in 264 runs. |
| So do the tests of overload | 2 of 5 failed. Lending to idle peers is the balancer's job, and leaves no overload to measure. |

## Lost links

A node whose links kept failing got its actives back at once each time, and each cut cost 1.4 s. Counting every change of links would
punish each start, when they come up one by one. So a relapse is counted when the controller takes an active from a node for lack of links.

## In detail

This describes commit `121f299e`.

### Load and weight

`status` and `top` show each node's `load` and `weight`, and a note says what has moved and why:

```text
node 3 has a weight of 42%, and has lent 271 actives to other nodes: its network was full, and its requests waited for 71 ms, against 4 ms on its peers
```

The cluster is still `healthy` then. The JSON has `load_percent`, `typical_wait_ms`, `weight_percent` and `low_weight` for each node, and `lent` for the cluster.

**Load** is the work of a node's actives: their requests' time in the tables, 2 µs more for each request, and the time that their changes and
replies would take at 1 Gbit/s. So 100% is one busy thread or one full gigabit, and a large server can carry more.
A node's **share** is the total load times its part of all the weights.

Twice a second, the Raft leader looks for nodes that should shed load:

| The node | When | For | Its weight |
|---|---|---|---|
| Has a full network | Its requests wait, and changes queue on half of its links or more | 1 s | Falls by 30%, and up to all from a wait of 400 ms |
| Cannot keep up otherwise, as for lack of CPU | Its requests wait, and that wait is not shrinking | 3 to 10 s | Falls by 30 to 45% a second |
| Has a little too much | Its requests wait 15 ms, while a peer with less load has room | 1 s | Stays |
| Is busy | It has 1.25 times its share, and a load of 20% or more apart from a hot partition | 3 s | Stays |

Requests **wait** if those of most of the node's partitions take 8 ms, and several times as long as on a typical peer: 1.2 to 5 times, by how loaded they all are.
If the peers' requests have lately waited 15 ms too, the cluster is **tight**. A weight then falls only for twice their worst wait, and adds at most 5% to their load.
While most nodes are overloaded, only one that has waited for 10 s with under 80% of its share sheds load.

The node then **lends** what it has beyond its share to other copies:

- It picks heavy partitions and runs of neighbours, so that few actives move and clients' slot maps stay small.
- Each is an ordinary handover: requests wait, get `MOVED`, and see no error. Only on a full network does an election end a late handover: after 1 s, or after 300 ms if requests already wait 400 ms.
- A **hot** partition stays, and its neighbours leave. That is one with over half of its node's load, and more than the mean node's.
- A busy node lends only within the [preferred racks](../docs/operations.md#copies-and-racks). One with a low weight may go beyond them.
- A node whose own requests wait 100 ms takes nothing.
- With even load, or with room to spare, nothing moves. [`pin_actives`](../docs/configuration.md) turns lending off.

After 9 s without shedding, the node may take load again. Each relapse within 30 minutes lengthens that, up to 39 s, or up to 4 minutes for a node that is only busy.
Its weight then rises by 5 points a second, but only once its requests have been nearly as quick as its peers' for 4 s, or up to 32 s after relapses. In a tight cluster it rises once in 15 s, or in 4 minutes after rises that failed.
Lent actives come home as they fit in its share, and all do once its weight is 100% and the load is even or light.

#### While a client scans

A move [ends a `SCAN`](../docs/commands.md#listing-and-deleting-all-keys) with an error, and `KEYS` and the flushes too. So for 10 s after each step of one, on any node, a node of full weight:

- lends only if its requests wait, and either its network is full or most of its partitions have requests;
- does not get back what it has lent.

A program that scans without a break therefore leaves load uneven until requests wait. `CLUSTERSCAN` survives moves, and delays none.
