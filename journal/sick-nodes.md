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
[Node health](../docs/health.md) describes what was built.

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

## Overload

Moving nothing was right from the start, but `status` said healthy at a p99 of 3 s: flat out, every thread still
kept its deadlines, and only requests queued. So the mean wait in the queue is measured too. It is reported and
never judged, since it would move with the actives. On four cores, `status` still said healthy for the first 2.6 s
of an overload trial, which misses that trial's limit.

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

No trial named a wrong node, and the actives were home 12 to 16 s after each fault. Why the four long gaps were
long is not established. Starved peers may hide a stall, and a failover has about seven steps that each took
longer. Whether a stuttering replica raises its actives' p99 on a quiet machine is also still open.
