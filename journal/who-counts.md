# Which members count, and where a new process gets its time

The design behind [K1](bugs/k01-restart-after-a-step.md), [K2](bugs/k02-growth-after-a-step.md) and [K11](bugs/k11-empty-members-stop-holds.md).

## A new process's time

A steady clock dies with its process. The next one starts from the wall clock less the lag, so the lag must be right whenever a process may start.

| Option | Why, or why not |
|---|---|
| **Follow most wall clocks after 300 ms** (chosen) | It deletes the rule that a step must last as long as it is large, and mends absolute expiries too. A step that is taken back lengthens the holds of that moment. |
| Keep the slow lag, and add a quick second number that only starting processes read | A brief step would cost nothing. But absolute holds would still be late for up to ten minutes, and the map would have two times. |
| Copy a peer's steady clock | One frozen machine would become two wrong clocks, and after a full restart there is nobody to ask. |
| No wait at all | One late reading from each of two nodes could raise the lag, which never falls. 300 ms is three heartbeats. |

Only nodes that were heard in the last 300 ms have a say. The tolerance went from 100 ms to 30, since a new process may be ahead by that much.

**What cannot be fixed.** Suppose most wall clocks step while half of the members are down, or just before they crash. Those come back and see a later time. That looks
exactly like an outage of that length, after which the holds must be over. A survivor does not settle it, since it looks like one frozen machine, which the others must outvote.
A clean stop is different, because the controller sees the step in the stopping node's own heartbeat, and keeps the node until the lag is recorded.

## Who counts

| Option | Why, or why not |
|---|---|
| Whoever holds a copy now | It needs no stored state. But with few partitions, a move would change the majority by several members at once, and a minority of wrong clocks could become most. |
| A set in the map, filled by the existing `Rebalance` entry | Nodes replay their Raft logs from different snapshots after an upgrade. They would disagree for good about a node that an earlier release had added. |
| **A mark on the member, set by a new entry, `Grow`** (chosen) | Old entries mean what they did. The mark is cleared by the step that first makes the node a copy, and is in the map's JSON, so `status` uses the same function. |

The first version of the voters' rule kept a leaving voter for as long as there were fewer than three others. That hung a removal from two voters, because a node is forgotten
only after it has lost its vote. It now stays only while it has copies.

The simulator's checker had its own copy of the old rule. Three of its 2,500 seeds then blamed a raised lag on a minority that was in fact half of the counted members or more.
