# Replicas stay warm

Replicas now apply every change, and [folding](folding.md) is deleted. This entry also has three ideas about faults that were tried and dropped, and what changed in lending.

## The problem

An election takes some tens of milliseconds, yet a kill or a drain stopped the sale for about a second.
A drain showed it best: all its handovers were over in 0.3 s, and the next second had 11,658 writes of 60,000. The new actives were applying what they had deferred as replicas.

**The limit** is the election: detection, two Raft commits and two syncs, or about 20 ms on one machine. A request is late after 100 ms, so a fault need lose only the requests whose connection broke: 0.003 s.

## Method

The *small sale* is `scripts/sale --nodes 4 --cores 4 --partitions 1024 --memory-limit '512 MiB' --sold-seats 1000000 --rate 60000 --hold-seconds 10..20 --moves 75 --duration 75`.
Its steps were edited to come sooner: moves at 20 s, a kill at 35 s, the return at 45 s and a drain at 65 s. Actives were pinned unless a row says otherwise.
The builds had no LTO, and the machine was compiling meanwhile, so its cores' speed varied by half. Each row is one run. `2e0cc5dd` has the switches.

## Deferring against applying

| Build | Replicas | Lost seconds | Moves | Kill | Return | Drain | p99, ms |
|---|---|---|---|---|---|---|---|
| Before the speed work | Defer | 2.96 | 0.29 | 0.95 | 0.65 | 1.08 | 774 |
| With batches (`69e602a9`) | Defer | 2.44 | 0.26 | 0.85 | 0.56 | 0.77 | 696 |
| | Apply | 0.66 | 0.11 | **0.02** | 0.14 | 0.38 | 84 |
| With workers, lists and sizes (`fed7ea12`) | Defer | 0.77 | 0.00 | 0.24 | 0.29 | 0.24 | 105 |
| | Apply, on quieter cores | 0.003 | 0.00 | **0.003** | 0.00 | 0.00 | 10 |
| As kept (`6a39ba14`), with lending on | Apply | 0.026 | 0.02 | **0.003** | 0.00 | 0.00 | 28 |
| | Apply | 0.26 | 0.01 | **0.005** | 0.05 | 0.20 | 33 |

In eight more runs of applying replicas, the kill lost 0.002 to 0.013 s in six, and 0.09 and 0.18 s in two that also lost time with no fault.

What does deferring save? Two clusters of three nodes ran flat out at once on the same three cores, for 36 s, so that noise hit both alike.

| Replicas | CPU a write, µs | Applying, beside it |
|---|---|---|
| Defer | 35.1 and 32.8 | 34.6 and 32.1 |
| Only journal: they drop their changes, and write no runs | 22.6 | 34.4 |

So at that size it saves nothing. **One pair of larger runs disagrees.** They had 4 nodes on 12 cores, 2 GiB each, 300,000 writes/s and holds of 30 to 60 s, ten minutes apart:

| Replicas | CPU a write, µs | Lost before the kill at 62 s | Lost in all 106 s | Seconds in which the load generator fell behind |
|---|---|---|---|---|
| Defer | 34.9 | 0.1 | 39 | 4 |
| Apply | 39.6 | **11.7** | 53 | 36 |

The second had the noisier machine: its port stage, which does the same work in both, was 13% dearer too. Its table stage was 25% dearer.
Three nodes could not carry that rate in either run, so neither recovered from the kill. The earlier estimate of [5 to 13%](folding.md#in-a-cluster) still seems right for large tables.

**We chose applying.** A p99 over 180 s allows 1.8 bad seconds. A stall of 1 s leaves a backlog that takes `u / (1 - u)` seconds to clear at a utilisation of `u`.
So deferring holds that p99 through a crash only while the survivors are under half busy, which costs far more than a tenth of the CPU.

| Other option | Why not |
|---|---|
| Replicas only journal | It saves a third at most, and a real one must still get runs from its active. Its failover replays a whole round. |
| Only the likely successor applies | An election goes to the longest log, and that differs most often in the hot partitions. It keeps all of the code for half of the saving. Not built. |
| A new active applies its hot partitions first | Replies keep their order, so a pipelined connection waits for its coldest partition. Not built. |
| It serves without applying | That needs an index of the deferred keys, which is half of applying them. Not built. |
| Warm the successor before a handover | It helps no crash. With replicas that apply, there is nothing to warm. |

## A replica's death without an election: dropped

A replica's death raises the epoch of each of its partitions, so three times as many pause as lost their active.
To bound the gain, `2e0cc5dd` can exclude the dead copy within the epoch. That is unsafe, since rule F7's witnesses would need the active's word that the exclusion has taken effect.

The kill lost 0.003 s either way, and its second had a p99 of 52 ms in both runs. The elections share their Raft commits and syncs, and a client's connection waits for the slowest anyway. So F7 stays as it is.
This was four nodes on one machine. With many nodes, most connections would be spared the pause.

## Pacing handovers: dropped

`e2061315` gave a node four actives in its first 100 ms, four more in each round in which no request waited 40 ms, and half as many otherwise. We guessed that a returning node, whose keys are on disk, needs that.

| Lost seconds in the return and the drain | Runs | A drain took |
|---|---|---|
| 32 handovers at a time, as before | 0.35, 0.001, 0.007, and alone 0.000 | 0.3 to 0.4 s |
| Paced | 0.05, 0.002, 0.52, and alone 0.64 | 0.8 to 2.3 s |

The first three of each row ran at the same time as the other row's. A handover's cost is mostly its Raft commits: while actives move, the control threads take 0.5 to 0.7 of a core in all, against 0.05.
Their profile is flat. Small batches make more commits, and the leader's node falls behind. The files were in memory, so a slow disk may yet favour a slow return.

## Lending

At 70,000 writes/s the small sale lost 31 s before this work, and never recovered. Four weights fell in turn, each for a wait of 350 to 1,050 ms.
From 400 ms a weight could fall to 0, so a node that was a little short of CPU could give away all its actives, and overload the next.

| Change | Why |
|---|---|
| For lack of CPU, a weight keeps 55% or more | A long queue does not say how much is missing. 70% and 60% took over 5 s to relieve a node with half the CPU, in the controller's model. |
| It does not fall while the wait shrinks | That node is working off a backlog. |
| A wait under 50 ms must last 10 s | In one run a wait of 20 ms cost a node a part of its weight. The drain then overloaded its borrower, and lost 1.4 s. |
| A node that waits 100 ms takes nothing | |
| Beside peers that wait too, five times their wait is enough, not ten | On [eight servers](where-the-time-goes.md), the slow ones waited 400 to 600 ms against 45 to 130. |
| While most nodes are overloaded, one is relieved after 10 s, if it carries under 80% of its share | Nothing moved then. The busiest node is left alone, since a closed loop's queue always forms there. |

That sale now loses 0.16 s, with a p99 of 39 ms, in one run that has all the other speed work too.
These changes have tests in the controller's model, and pass the simulator's scenarios. **Their own gains are not measured on real nodes**, nor tried again on those servers.

## What stands in the way

- **Capacity.** Three nodes of four must carry the whole sale while one is dead, and then fill it.
- **The control threads share the leader's cores** with its requests.
- Load is still evened out only above 1.25 times a node's share. The busiest of the eight servers had 1.2 times the mean, and no run has shown that a lower bar pays.
