# A subscriber that may have missed a message is disconnected

## The problem

A tester (a model) had one client publish as fast as its node answered. The other nodes' subscribers lost 46 to 74% and stayed connected, and the log
said nothing until the flood had ended. The queue for each peer held 8 MiB, and dropped the rest. Reading the whole path found six more silent losses:

| Where | Why | Now |
|---|---|---|
| A call to a peer got no answer | It might have arrived, so it was never repeated. | Notes have numbers, so it is repeated, through each other member in turn. |
| The map had the peer as dead | Nothing was queued for it. | On its return it is told the count, and sees the gap. |
| The publisher's node died | Its queues died with it, after `PUBLISH` had been answered. So did the messages of scripts that had committed and were not yet answered. | Every other node closes its plain subscribers. |
| A write that published was answered `AMBIGUOUS` | Its messages ride on its reply, but its change can still commit. | All nodes close their plain subscribers, and this one its sharded ones too. |
| A snapshot replaced a deposed active's table | The events of its last changes went with it. | The node closes its subscribers to events. |
| A channel's slot left and came back within a second | The check looked only at where the slot was. | `sunsubscribe` |

## The flood

Three nodes on three cores, messages of 10 kB for 20 s, one run each of a development build and of 0.7.0:

| | Published | Heard on the other nodes | Closed |
|---|---|---|---|
| 0.7.0 | 480,800 | 67,241 and 67,367 | 0 |
| Now | 71,700 | 71,700 and 71,700 | 0 |

The old rate was never real: both deliver about 35 MB/s, which is what calls of 128 KiB with a pause carry. Other clients' writes had a p99 of 6 ms meanwhile.

Once 4 MiB wait for some peer, a connection may publish 16 KiB more, and then starts no request until that backlog is gone. The allowance keeps a buyer's script that publishes
from waiting for another client's flood. A peer whose calls have all failed for 3 s slows nobody, and past 40 MiB its notes are dropped.

We did not let a node's own matching slow publishers. One subscriber with costly patterns could then stall every script in the cluster that publishes. Its overflow already closed the subscribers.

## A node's death

Only the last of these was built. The others were weighed on paper.

| Way | Against it |
|---|---|
| Answer `PUBLISH` only once every node has it | A frozen node then stalls every script that publishes, and the pipeline behind it. A script that commits as its node dies still loses its message, and its idempotent resend publishes nothing. |
| Close subscribers only if the dead node had published lately | Its first message after a quiet time can die with it. Ending that needs the wait above. |
| Put messages in the change | A sync for each `PUBLISH`, and it reaches only three nodes. |
| Close them at every crash | Mostly nothing was lost, and a subscriber misses what is published while it reconnects. But it knows. |

Subscribers to sharded channels, or only to keyspace events, are spared: they hear only their own node. A clean stop closes nobody, since the node names its last note.
A removal does close them, because the others refuse a removed node's calls.

Our first plan was to look for that last note when the map shows the node as stopped. But it is shown so once it has handed over, and its port serves for up to 3 s more. So the others wait 5 s.

## Through faults

Three publishers, one at each of three nodes, sent about 90,000 numbered messages through three kills, three clean restarts, three pauses of 3 s and three of 0.3 s. Each node had a subscriber that reconnected.
A connection counted as wrong if it heard one publisher out of order, or missed an answered message and was not closed within 7 s.

| | Connections | Wrong |
|---|---|---|
| 0.7.0 | 9 | 8 |
| Now | 30 | 0 |

The longest from a missed message to the close was 0.9 s, or the length of the subscriber's own node's pause. In an upgrade from 0.7.0, one node at a time, it was 11 s.

## What is left

- A subscriber can hear a later message from another node in the second before it is closed.
- While members run 0.7.0, notes have no numbers, and can be lost as before. Subscribers are closed when the upgrade ends.

## Tests

`tests/events/losses.rs` on real nodes, `seats/tests/lost_messages.rs`, and those in `crates/control/src/broadcasts/incoming.rs`.

## Events in a quick move

`holds_that_lapse_while_partitions_move_are_each_told_once` failed once in CI, having heard 37,540 of 44,740 events. We first guessed that a subscriber was closed for a change that had never been logged.

It was closed for a real loss, which 0.7.0's code has too. A copy gathers committed changes for up to 50 ms before it applies them, and tells of its events only then. If a move deleted the copy within that time, it never did.
A deleted copy now applies what it has committed first.

| Gathering | Before: runs that dropped a table with untold events | After |
|---|---|---|
| 50 ms, on crowded cores | 2 of about 140 | Not run as often |
| 1 s, to make it likely | 2 of 4 | None of over 50 |

A copy that leaves before it has heard of its last commit still closes its subscribers.
