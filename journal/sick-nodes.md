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

## How they return

The mark stays for 7 s after the last evidence, which covers a node that is sick for every other 5 s. A node
may also be well only because it has no actives. Nothing but giving them back can show that, so they return
four at a time, and each relapse doubles the wait.

## A node that keeps dying

`rebuild_delay` counted from the node's last change of state, and each start is one. It now counts from the
death, until the node has loaded and its copies count again. Only a node that is down can be declared lost,
so one long load never is.
