# Sick nodes

A killed node cost clients 0.1 s. In release 0.1.0, one that was alive but unwell cost them far more, and
`status` said healthy throughout:

| Fault on one node | What clients got |
|---|---|
| Its syncs hung | Only `TRYAGAIN` from its 512 partitions, once 64 MiB were waiting |
| Its disk took 10 MiB/s, at 718,000 writes/s | Waits of up to 8 s, and about 22,000 failed writes |
| Its packets were 50 ms late | A p99 of 130 ms |
| It ran for 20 ms in every 320 | A p99 of 6.7 s |

[Failure detection](failure-detection.md) takes care not to call a slow node dead, so it could not help.
[Node health](../docs/operations.md#slow-and-busy-nodes) describes what was built.

## Who judges, and against what

All but the last were weighed and not built.

| Option | Outcome |
|---|---|
| A node exits when its own disk stalls for a fixed time | It cannot tell its own trouble from everyone's, so the time must be long. A disk that is slow on all nodes would stop them all. |
| The coordinator uses replication lag | Lag is measured by the well nodes, shows nothing at a light load, and does not show late packets. |
| It compares each node's delays with the median | One costly partition slows three nodes of eight, and the median is then an idle node's. All three would be evicted, and the cost would follow. |
| It compares with the slowest peer | Two sick nodes would excuse each other. |
| **It compares with the second slowest peer** | A partition has three copies, so its cost excuses all three nodes, while one or two sick nodes stand out. It needs no measure of how much each disk was given to do. |

The verdict is in the map, so that it survives a change of leader, a slow leader sees it and steps down, and
every node can show it. `Member` could not gain a field without a new file format. Its last field was a
boolean, which postcard encodes as it does an enum's first two variants, so it became an enum with a third.

Being slow is not a member state like being down. That would raise the epochs of all 1,536 of the node's
partitions, to move 512, and leave writes in doubt where a handover leaves none.

## How the actives leave

A write commits on any two copies, and an active sends records before it syncs them. So a handover already
worked with a hung disk. What had to change was the election after it, which waited 300 ms for the old
active's answer, and the limit of 32 handovers at a time.

The first version treated a stalling process like the rest: three stalls to judge it, then a handover, and an
election 300 ms later. The node never took part in the handover. Slots went 1,469 ms without a write, and
1,627 ms when it was the Raft leader, which has to judge itself in the 20 ms that it runs. Now a stall counts
with its own length when it is reported, so the second one decides, and the election is called at once.

A stalling leader still decided two stalls late (a gap of 1,508 ms). Its own report arrived just after the one
sample that fitted in its 20 ms, and two stalls of 295 ms fell short of the 600 then required.

## A stalling leader

That was not enough: with the Raft leader stuttering, two trials of two had gaps of 2,005 and 2,656 ms, against
727 ms for another node. The logs showed why. Its stalls of 300 ms were shorter than the 550 ms that start an
election, so it stayed in charge of its own failover. Marking itself, committing that and stepping down each
waited for its next 20 ms. Once it lost its majority and was elected again.

| Attack | Longest gaps with the leader stuttering |
|---|---|
| It steps down after one stall of its own | Not built: it still has to run, and any hiccup would reset the coordinator's timers. |
| For a second after a silence of 250 ms, the voters campaign after 250 ms, and it waits | 315 and 1,615 ms on a busy machine. The new leader came in time, but then waited a second for a heartbeat to judge it by. |
| The new coordinator also counts that stall against it | 966 to 1,037 ms in six trials at 700,000 writes/s, and 1,603 ms in a seventh |
| It counts both stalls, so it decides in 100 ms and not 250 | 420 to 885 ms in six trials at 50,000 writes/s, on a machine at a load average of up to 100 |

The cause of the 1,603 ms is not established. That trial's p99 was also 110 to 177 ms later on, and the host kept
the machine's cores waiting. Peers that are late themselves do hide a stall, by design.

In some trials p99 rose again three seconds into the stutter. One suspect was the throttle that slows a partition
for a copy that is catching up, so a slow node now throttles nothing. That was a guess, and it is not confirmed:
the ten trials at full rate that should have tested these last two changes overran their time limit, and their
output was lost.

## Overload

Moving nothing was right from the start, but `status` said healthy at a p99 of 3 s: flat out, every thread still
kept its deadlines, and only requests queued. So the wait in the queue is measured too. It is reported and
never judged, since it would move with the actives.

| Measure | Outcome |
|---|---|
| The mean wait, over 50 ms | On four cores, healthy for the first 2.6 s. One costly partition raised it. |
| The same, with one sample for each partition | One client's pipeline of `DBSIZE`, which touches them all, made its node overloaded. |
| The median of samples that share no partition and no connection | No false alarm, but on 32 cores it stayed healthy at a p99 of 900 ms. The nodes' own queues were only 3 to 40 ms long, and the rest waited in the clients. |
| The time until the reply | Not built: distant nodes would be overloaded for good. |
| **That median, over 5 ms if the node answers 50,000 requests/s** | Never healthy in 15 s flat out. |

## How they return

The mark stays for 7 s after the last evidence, which covers a node that is sick for every other 5 s. A node
may also be well only because it has no actives. Nothing but giving them back can show that, so they return
four at a time, and each relapse doubles the wait.

## A node that keeps dying

`rebuild_delay` counted from the node's last change of state, and each start is one. It now counts from the
death, until the node has loaded and its copies count again. Only a node that is down can be declared lost,
so one long load never is.

## The first trials

These are `chaos sick FAULT --rate 100000 --seconds 7`, 10 trials each, on 32 cores that other work kept at a load
average of 45 to 85. The last column shows how little they say about p99.

| Fault | Longest gap | Trials with p99 under 20 ms after 3 s | Trials with p99 over 20 ms before the fault |
|---|---|---|---|
| Hung syncs | 293 ms | 7 | 5 |
| A throttled disk | 220 ms | 3 | 7 |
| Late packets | 286 ms | 5 | 2 |
| Stutter, at a load average of 80 | **2,151 ms**, and four trials over 1.5 s | 0 | 8 |
| Stutter again, unchanged, at 65 | 1,373 ms | 1 | 5 |

No trial named a wrong node, and the actives were home 12 to 16 s after each fault. The long gaps led to
[the stalling leader](#a-stalling-leader). The later trials are below. One
more of those, of hung syncs on a real disk, missed with a p99 of 57 ms, from 29 to 37 before the fault.

## The later trials

These are from a release build on one virtual machine with 32 cores, which also ran the load. The data was in
`/dev/shm`, because on the nodes' one shared disk p99 was 29 to 37 ms before any fault. Each fault lasted 5 s,
or 6 s for the stutter. The last column is the time that the machine's cores spent waiting for its host.

| Fault | Writes/s | Longest gap | Trials with p99 under 20 ms after 3 s | Worst p99 after 3 s | Host wait |
|---|---|---|---|---|---|
| Hung syncs | 700,000 | 422 ms | 7 of 10 | 82 ms | 7% |
| Throttled disk | 700,000 | 343 ms | 7 of 7 | 15 ms | 0.2% |
| Late packets, through proxies | 400,000 | 238 ms | 7 of 10 | 37 ms | 18% |
| Stutter | 700,000 | **1,603 ms**; the next was 1,037 | 7 of 10 | 177 ms | 9% |

So the limit on p99 is not shown to hold in the worst trial, and one stutter trial missed the limit on gaps. Five of
the nine trials that missed on p99 were over 20 ms before the fault too. The stutter row predates
[two later changes](#a-stalling-leader). In every trial, `status` named the right node
within 2 s, and the actives were home 12 to 17 s after the fault.

| Other case | Result |
|---|---|
| Each fault for every other 5 s, for 60 s, at 50,000 writes/s on a busy machine | No active came back in between, and the longest gap was 335 ms. p99 passed 20 ms with late packets (23) and the stutter (158), as other work grew. |
| The stutter after those changes: 10 trials of a debug build at 50,000 writes/s, at a load average of up to 100 | The longest gap was 1,492 ms. Only 2 trials kept p99 under 20 ms, from 11 to 59 ms before the fault. |
| Ten minutes flat out, and ten with all disks throttled under 100,000 plain writes/s, on one 8-core machine | No election, and `status` was not healthy from 2 s on. The throttled disks could not carry that load, and most writes were refused. |
| A slow disk and late packets on separate machines | See [earlier-scale](earlier-scale.md#with-a-sick-node). |
| Two of 8 nodes dead, at 300,000 writes/s | From 3 s on, writes that shared connections with the stuck partitions had a p99 of 9.8 ms, and none was refused. Run `cargo test --release --test isolation -- --ignored stuck_partitions`. |

## In detail

This describes commit `121f299e`.

### What `status` says

`status` begins with `healthy` only if every partition has an active, it has all its copies, those are proven and in
step, every member that [counts](../docs/guarantees.md#time) is up and has links to most of the others, and no node has one of these conditions. It names the node and the reason, as do `top` and
`conditions` in `status --json`. A cluster of one or two nodes is healthy with as many copies.

| Condition | Meaning | `/ready` | Metric |
|---|---|---|---|
| slow | It is much slower than its peers, or was in the last 7 s. It gives up its actives. | 503 | `braidstream_slow`, by `cause` |
| overloaded | For a second or more, its process, disk, tables or checkpoints have been 250 ms behind, or requests have queued for 50 ms on most of its connections and partitions (5 ms, above 50,000 requests/s). It is not slow. It sheds load only if its peers have room. | 200, with the reason | `braidstream_overloaded` |
| full | It is at its [capacity or its `memory_limit`](memory-limit.md#at-the-limit), and the partitions that it holds refuse writes. | 200, with the reason | `braidstream_data_bytes`, `braidstream_memory_bytes` |
| skewed | [Its clock is wrong](cluster-time-rules.md#a-skewed-clock). | 200, with the reason | `braidstream_clock_skew_milliseconds` |
| lagging | It causes a second or more of lag. | Not affected: only its peers know. | `braidstream_link_lag_milliseconds`, by `peer` |

**Lag** is the age of the oldest committed change that a replica has not applied. The `lag ms` column,
and `caused_lag_ms` in JSON, show it beside the node that causes it. That is the replica's node, unless
the active's is slow or has more of the lagging links. A node that is being filled by a move is not blamed.

### When a node is slow

| Cause | Measure | At least | Times its peers' | For |
|---|---|---|---|---|
| `process` | How late its link [stage](workers.md#threads) runs | 80 ms | 5 | 0.5 s |
| `disk` | How long its log waits for a sync, or its oldest unfinished read has taken | 100 ms | 10 | 0.9 s |
| `disk` | The quickest of its last four reads | 50 ms | 10 | 0.9 s |
| `tables` | How long a shard leaves its queue unread | 250 ms | 10 | 0.9 s |
| `network` | The median round trip that its peers measure, less the distance between their racks | 35 ms | 3 | 1 s |
| `checkpoints` | How long writes have waited for a checkpoint to free memory or log | 750 ms | 10 | 0.5 s |

These do not make a node slow:

- **Trouble that is shared.** The comparison is with the second slowest peer. A costly partition slows its
  three nodes alike, and an overload slows them all. Half of the nodes or more are never slow at once.
- **Distance.** The distance between two [racks](../docs/operations.md#copies-and-racks) is the shortest round trip of any link between them, since that link began.
  So a node that is alone in its rack, and whose packets were late from the start, is taken to be far.
- **Its clients' cost.** Slow scripts get [threads of their own](scheduler.md#sharing-a-node), and the time that requests
  queue is never held against a node.
- **Extra work.** A node that is being filled, or that has twice the [load](weights.md#load-and-weight) or the bytes to send of its second busiest peer, may be
  four times over the figures for disk, tables and network.
- **A full network.** Bulk leaves in short bursts, which pings pass. The node's [weight](weights.md#load-and-weight) falls instead.
- **A hiccup.** One stall is never enough, and time within the limits cancels twice as much outside them.

### What happens then

1. The node hands over all its actives at once, which needs no sync of its own and costs no error. If that
   takes 300 ms, or its process is stalling, the other copies elect without it. Its writes in flight then
   have an unknown outcome, as after a crash.
2. If it leads the Raft group, it passes that on. A leader that stalls twice in a second is replaced by the other voters.
3. It keeps its copies. Writes do not wait for its catch-up. Elections do not wait for it, and pick it only if the others cannot decide alone.
4. After 7 s of being well, or a restart, it is no longer slow. Its actives return 2 s later, a few at a time.
5. Each relapse within 30 minutes doubles those 2 s, up to 32 s. A node that lost its actives for lack of links waits in the same way, from when its links last changed. A new Raft leader starts the count again.

While a node is slow, its partitions may have only two copies that keep up. Fix it, or remove it with
`rebalance --remove ID`; its copies are not rebuilt unasked. Stopping it starts the `rebuild_delay`.

If another node is dead, the partitions on both have no majority. They answer `TRYAGAIN` at once from when the slow node has
synced nothing for 750 ms, until it syncs again. A stall that most nodes share is waited for instead.

### Drain a node

```sh
braidstream drain 3 --password-file cluster/admin-password          # returns when node 3 has no actives
braidstream drain 3 --undo --password-file cluster/admin-password   # returns when it has them back
```

A drained node keeps its copies in step, and the cluster stays healthy. The drain outlasts restarts. The node
serves a partition only while no other copy can, and a drain that would cover all the copies of a partition
is refused. If no active moves for 20 s, the command fails and says why, and the drain stays in force.

### What it cannot judge

- Judging and moving need a Raft leader, and at least three live nodes.
- A node that is 35 ms or more from most of its peers, and three times as far as they are from each other,
  is slow for good. Keep a cluster's nodes at like distances.
- Three nodes that turn slow in the same way at the same moment look like a costly partition. They keep
  their actives, and are reported only if they are overloaded or lagging.
- A node still receives and stores all its copies' changes, whatever its weight. If that alone is too much for it, replace it.
- A hot partition stays even on a weak node. Drain the node to move it.
- A node that can carry none of its partitions gets one back about every 45 s, and loses it again.
- Stale reads, subscribers and followers do not count as load.
- A node sees only the requests that it has read. Time that they wait in a client does not count as overload.

### Measuring it

`braidstream chaos sick FAULT` starts 8 local nodes under on-sale load, and makes one of them unwell. It
prints each second's p99, and the longest that any slot went without a write. Every other trial hits the
Raft leader.

| Command | It fails unless |
|---|---|
| `chaos sick hung-syncs`, `throttled-disk`, `late-packets` or `stutter` | No gap reaches 1.5 s, and every second after the third has a p99 under 20 ms. From 2 s on, `status` names that node and no other. Its actives leave, and come back after the fault. |
| The same with `--intermittent --seconds 60` | The same, with the fault lifted for every other 5 s. No active comes back in between. |
| `chaos sick throttled-disks` or `overload`, with `--trials 1 --seconds 600` | No partition has an election, and from 2 s on `status` is not healthy. |

`scripts/balance weak RATE` halves one node's cores, and `scripts/balance venue RATE` opens 24 hot slots, mostly on two nodes.
[The journal](weights.md#a-weak-node-and-a-venue) has such runs.

On separate machines, run `bench` and cause the fault by other means. Its `gap` line is the same measure.
[The journal](earlier-scale.md#with-a-sick-node) has such runs.

The limit on p99 is not shown to hold, and a stutter once missed the limit on gaps. [The journal](#the-later-trials) has those trials.
