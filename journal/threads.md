# One event loop with helpers, or shards

## The problem

With one data thread per node, the hottest of 8 nodes saturated that thread at about 1.25M on-sale
writes/s, while half of the machine's 32 cores were idle. Cache misses in the tables dominated its
profile. The aim is 1.4M or more at a p99 of 20 ms, over one connection per pair of nodes.

## The two designs

**(a) One loop with helpers**, as of commit `7987971`. The data thread runs the engine and the link
sockets. Two apply threads apply the replicas' changes.

**(b) Shards**, in commit `7490573`, which is `7987971` plus about 560 lines. It is an ancestor of
main through a merge that kept none of its tree.

- A node has K data threads. Each has its own engine and replicator, for the partitions with
  `partition % K` equal to its index. Port threads keep one batch per shard.
- A link thread owns the sockets. It carries each shard's bytes as a lane of the one connection, in
  chunks with a 6-byte header. Lanes have bounded queues, and one lane's end closes the connection.
- The shards share one log and one checkpointer, so they share syncs, and the disk format is the same.
- Vitals, status and digests are merged. One stuck shard stops the node's heartbeats.

`BRAIDSTREAM_SHARDS` sets K, and `BRAIDSTREAM_APPLY_THREADS` the apply threads of each shard. Below,
"2+1" is two shards with one apply thread each. `braidstream demo --rate 50000` passed at 2+0 and 3+1.
Neither the simulator nor the chaos command has been run on shards.

## Measurements

8 nodes and the load ran on an otherwise idle 32-core AMD EPYC virtual machine. There were three
rounds, each of (a) and then the four shapes, on fresh clusters. The script is in the trial's commit:

    python3 trial/measure.py BINARY 2+0,2+1,3+0,3+1 idle::2,on-sale::4,lua::2,counter::2

Each step has 1 s of warm-up, and then only 2 to 4 s, so the figures are noisy. All but `idle` run
flat out, with 32,768 requests in flight: their latency is mostly queueing. CPU is that of the nodes,
without the load. Each cell has the three rounds in order.

| On-sale | Thousand writes/s | p99, ms | CPU per write, us | Hottest data thread, % |
|---|---|---|---|---|
| (a) | 749, 1192, 1102 | 430, 136, 144 | 21.4, 12.6, 13.5 | 96, 100, 99 |
| 2+0 | 1354, 1318, 1169 | 72, 67, 124 | 15.4, 15.0, 16.1 | 99, 98, 95 |
| 2+1 | 1254, 1279, 1177 | 78, 109, 113 | 15.6, 15.6, 16.5 | 83, 77, 75 |
| 3+0 | 1209, 1162, 1196 | 124, 130, 98 | 16.8, 16.6, 16.7 | 74, 71, 76 |
| 3+1 | 1261, 1203, 1346 | 80, 96, 56 | 16.4, 16.8, 15.7 | 65, 65, 65 |

| | Lua, thousand/s | Lua, CPU us | Counter, thousand/s | Lone write p50, ms | Its p99, ms |
|---|---|---|---|---|---|
| (a) | 695, 741, 696 | 21.5, 18.3, 19.5 | 1684, 1729, 1712 | 1.02, 0.97, 1.14 | 1.3, 1.4, 1.6 |
| 2+0 | 781, 823, 807 | 25.7, 23.1, 23.7 | 1252, 1389, 1827 | 1.12, 1.24, 1.18 | 1.9, 1.8, 1.6 |
| 2+1 | 954, 960, 982 | 21.5, 21.1, 21.0 | 1826, 1657, 1427 | 1.12, 1.18, 1.14 | 1.5, 1.8, 1.4 |
| 3+0 | 898, 878, 921 | 23.6, 23.2, 23.1 | 1864, 1233, 1327 | 1.16, 1.13, 1.18 | 1.5, 2.1, 1.5 |
| 3+1 | 937, 859, 928 | 23.2, 24.5, 22.5 | 1779, 1110, 1872 | 1.18, 1.15, 1.11 | 1.7, 1.5, 1.5 |

A lone write's figures rest on about 40 writes a run. The first run of (a) was also the machine's
first, which may be why it is so slow.

- On-sale medians are 9% to 20% above (a)'s, but most ranges overlap with its range. Each write
  costs about a quarter more CPU than in (a)'s two good runs. The link threads alone take 2.5 to
  3.2 cores, some of which is socket work that (a) does on its data thread.
- The guess that the rate would grow with K was wrong. At 3+1 no data thread is saturated, the nodes
  use about 21 cores, and the rate is that of 2+0. So there is a second limit near 1.25M, which these
  runs do not identify. Disk traffic and idle cores were not recorded. The machine waited for its
  host's CPUs for about 1 s per second of the shards' runs, and 0.1 to 0.4 s in (a)'s.
- Lua gains the most, 38% at 2+1, because evaluation is spread out.
- One counter is one partition, so shards cannot help it. They made it less steady.
- A lone write takes about 0.15 ms longer. It crosses a link thread four times.

Not measured: p99 at fixed rates (700k to 1.6M), runs long enough for steady checkpoints and expiry,
and a node with a machine to itself, where shards should do best. Design (a) went on to move
evaluation to its helpers too, and these figures are from before that.

## What adopting shards would cost

| Area | Cost |
|---|---|
| Wire format | A new version, with a lane layer under the frames. Hellos, pings and credit run once per lane, so a link's window is K times as large unless divided. A full lane stops the reading of all lanes. |
| `tail` and embedders | They speak no lanes, so they cannot connect to the trial. They would need K replicators and the lane codec, or a plain connection for each shard. |
| Simulator | It drives one engine per node. The lanes, the shared log's tokens and the merged vitals would be outside it until rewritten without I/O. Shards also see a new map at different times. |
| Mixed core counts | K must be the same on all nodes, and the trial closes a link otherwise. So K suits the smallest node, and changing it stops the cluster. Lifting that means routing each message by partition, with link credit and read confirmations shared between threads. |
| Limits | The memory limit and the retained records are divided by K, so a hot shard reaches its share early. |

## A third step for (a): evaluate on the helpers too

The first guess was that one loop would do, since a bare data path of this shape reaches 2 million
plain writes/s. But an on-sale write touches two keys on average, in three copies, and on this machine
each touch is several cache misses. At 1.4 million offered for 14 s, three runs each, the steps held:

| Step | Commit | Thousand writes/s |
|---|---|---|
| One thread does everything | `5f271a0` | 700, 854, 809 |
| Commits applied in prefetched groups, and mimalloc with huge pages | `9611152` | 977, 1006, 1020 |

Moving replicas' changes to helpers (`6eb316f`) gave 1099 and 1127 flat out, and 565 while the host was
contended. Prefetching pending items and reusing just-freed blocks (`231f6e7`) gave 1164, 1210 and 1235.
The data thread was still full, and two thirds of it was still the active's table work.

So the helpers now evaluate requests as well (`2cc232b`). A helper stages a change at the seqno that
it will get, and the data thread proposes it later. That is safe because whatever stops a partition
from admitting requests first collects the helpers' results. Tasks run on whichever thread needs them,
so the simulator runs the same code with no threads. An audit later found a lost wake-up in it, which
is the kind of fault that the simulator cannot see.

Against the best shape of (b), alternately, in steps of 4 to 8 s on a host that was somewhat contended:

| | (a), `67fba4e` | (b), 2+0 |
|---|---|---|
| p99 at 700,000/s, ms | 11, 14, 11 | 35, 37, 25 |
| p99 at 1,200,000/s, ms | 199, 28, 35 | 528, 922, 573 |
| Flat out, thousand/s | 1179, 1366, 1423 | 1142, 1053, 1035 |
| CPU per write flat out, us | 14.8, 14.0, 13.6 | 17.0, 17.9, 17.7 |
| Lua flat out, thousand/s | 919, 1000, 965 | 854, 731, 779 |

## Decision

Keep (a). It is faster here, costs less CPU, and puts no cluster-wide constant into the wire format.
The second limit turned out to be [the disk](disk-bandwidth.md). Look at shards again if a node with
its own machine fills its data thread with replication work alone.
