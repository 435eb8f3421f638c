# Three regions

**The aim.** Sites are 12, 55 and 65 ms apart, with the actives at one end of the shortest. A write should wait under 30 ms, and losing that site should cost
no acknowledged write and under 10 s. We gave the simulator sites, wrote `scripts/sites` for real processes, and changed only what failed.

| What failed | Change | Its own gain |
|---|---|---|
| With one node in each region, the simulated cluster never came to rest. The far node's round trip was over the limit for a slow network. | The controller takes the distance between two racks off each round trip. | Nobody is called slow. Of nine nodes, one with late packets is named within 1.5 s, where distance had hidden it. |
| An election waited 20 ms for the far copy, and left it out. | It waits two of the longest round trips more. | No far copy is left out in a clean restart. Before, all three far nodes were, in the second seed tried. |
| A snapshot had 512 KiB in flight. | It gets as much again for each 8 ms of round trip, up to 4 MiB. | A far node with 18 MB counted again 1.0 s after losing its disk, against 2.2 s. |
| After the site's loss, clients wrote nothing until it returned. `CLUSTER SLOTS` had named only its nodes. | With preferred racks, it names each other node once, as a replica. | redis-py's gap fell from the whole outage of 10 s to 1.5 s, in one run. |

## What distance is

| Option | Judgement |
|---|---|
| A setting | Operators would get it wrong, and the links know it. Not built. |
| Each link's shortest round trip | A sick node whose links restart would look far, and so recover. Not built. |
| Compare only within a rack | A rack of one or two nodes could not be judged. Not built. |
| The shortest round trip of any link between two racks, and 0 within one | Built. A cluster with no racks is judged as before. |

## Wrong guesses

- We blamed the real outage on Raft, whose pre-votes are repeated sooner than 65 ms. The logs showed a prompt failover. The simulator's clients always know the map, so it could not show the fault.
- We expected handovers to need longer than their 300 ms. In the simulator they succeed at 90, 150 and 210 ms, so that limit stays.

## Credit follows the round trip

A link's 8 MiB allowed 129 MB a second at 65 ms, and a partition's 4 MiB half of that.

| Option | Judgement |
|---|---|
| Larger windows on all links | A stuck disk would cost more memory on every link, and near ones would gain nothing. Not built. |
| The sender overspends on a far link | It needs no new message, but the receiver could no longer check credit. Not built. |
| The receiver multiplies its windows, by up to 4 | Built. They can shrink again, since a busy start looks like distance. |

In a model with small windows, one partition's stream carried 63 KB a second at 15 ms, where nothing changes, and 65 KB at 65 ms.
No line with real delay was measured. Linux's default send buffer of 4 MiB should be the limit there until an operator raises it.

## Raft's timeouts stay fixed

We meant to add a measured round trip to the election's 150 ms and the pre-vote's 40 ms. First we gave the control plane's simulator regions, and lost the leader's.

| Longest round trip, ms | 2 | 65 | 210 | 300 |
|---|---|---|---|---|
| Until all follow a new leader, ms: median of 20 seeds | 510 | 570 | 560 | 1,100 |
| Worst | 600 | 740 | 1,050 | 1,350 |

The worst time grows by 2.5 round trips, which is what a pre-vote, a vote and an announcement must take. So there was nothing to gain. Heartbeats do not wait for each other's answers,
a late answer to one pre-vote counts for the next, and an election's time doubles when it fails. Distance alone changed no leader and no map. Those seeds are now a test.

## Results

The simulator's median is 27 ms, with a p99 of 30, on three nodes or nine. Two round trips, or 24 ms, are the floor while the time is asked first.
Losing the site while the far one is 0.6 s behind stops writes for 1.4 to 1.5 s, and losing one of three zones for 0.95 s.

[Real processes](../docs/operations.md#copies-and-racks) meet the bounds on the gaps. **Their clients' median is 31 ms, which still misses 30.** That includes four passes through Python relays.
These are medians in ms of three runs each, with nine nodes and 20,000 writes a second for 5 s. All but the first row had a 32-core AMD EPYC virtual machine to themselves.

| Each on top of the one before | Median | CPU of the whole run, s | Judgement |
|---|---|---|---|
| A machine whose cores often waited | 34, 39, 41 | | |
| A quiet one | 31.8, 31.8, 32.5 | 53, 41, 46 | Most of the gap was the machine. |
| The relays' timers no longer round up to 1 ms | 32.3, 31.4, 33.9 | 46, 45, 47 | No gain, where we had expected 2 ms. |
| Sends are not held back for distance | 31.2, 30.3, 30.9 | 47, 45, 48 | Kept. |
| Questions about the time are 1 ms apart, not 2 | 31.7, 31.2, 31.2 | 50, 49, 50 | Worse, so not kept. |

A socket holds sends back for an eighth of the time that replies wait for copies, which here was mostly distance. Now at most 2 ms of distance count, so nothing changes between zones.

About 7 ms are left above the floor, and we have not traced them. One Python process relays all nine links between two racks, and more messages made things slower, so it may be a queue of its own.

While a zone caught up, the worst second's p99 was 47, 88 and 67 ms, against a usual 47, 12 and 28 before the loss. The aim was 1.5 times, and two runs of three missed it.
Seconds before the loss reached 71 ms too, so these runs are too noisy to say why.
