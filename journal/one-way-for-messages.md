# One way for a gateway's messages, and stamps on events

## The problem

A gateway sent all its messages through one node, and a copy of each sharded one straight to its slot's node. Testers (models) lost those copies [in a cut](bugs/new-sharded-message-lost-at-a-gateway.md) and [in a plain restart](bugs/new-restart-loses-sharded-messages.md). The copies also passed plain messages.

## Sharded messages

Only the last was built. The others were weighed on paper.

| Way | Against it |
|---|---|
| Send the copy to the last active | It mends only the restart. The gateway's chart also lags the map, so a subscriber at a slot's new node misses the first messages. |
| Declare a loss whenever a copy cannot be sent | During a lasting cut, each message closes subscribers all over the cluster. |
| Send a copy on every link | It still needs the way above for a cut, and still passes plain messages. |
| **The carrying node broadcasts them, like plain ones** | They share the 35 MB/s of broadcasts. Any node may have carried one, so a crash closes sharded subscribers too. |

Broadcasts are numbered, are repeated round a cut, and report their gaps. So this deletes a route and adds no new way to lose.

A node did not slow a gateway's publishers, so their flood overflowed its queues and closed every subscriber. Now it tells the gateway when its peers are behind.

A cluster without gateways should not pay. So a peer's crash closes a node's sharded subscribers only once a gateway has linked to that process, or it has heard a gateway's message. A gateway that loses its carrier says so itself, which closes them in any case.

## Events

A gateway heard a new active's events [before the old one's](bugs/y40-events-change-order-at-a-gateway.md). The tester's script drains a node ten times under 12,000 to 37,000 writes.

| Way | Result |
|---|---|
| Stamp with the seqno | My first plan, not built. A forced election takes seqnos back. I took the table's history id for a way to tell, but each copy has its own. |
| Stamp with the epoch, and close subscribers at a late event | Built, in "Close subscribers whose events come late, or not at all". **It failed the script:** 23 breaks of order, and 6 closings. Nothing was silent, but a subscriber heard the new events across a gap before it was closed. |
| Hold a new epoch's events for a fixed time | Not built. The same would happen whenever the old active is slower than that. |
| **Hold them until every node has flushed** | No break, and no closing. |

The port sees each map before the shards do, so it knows the epoch of every change that is staged. An event of a new epoch proves that all committed changes of earlier ones were staged before it. So one round of flushing that starts afterwards is enough.

A flush waits for all that the node had staged, and not only for one partition. That needs no list of tables, since the deadlines of [Y41](bugs/y41-partial-cut-hides-events.md) already count who waits. Those also end a flush that cannot finish.

The closing stays, for gateways of 0.8.0. A gateway forgets the epochs when it has no link left, since the cluster may return from old data folders.

## What is left

- A node that no gateway has ever reached misses the loss if its peer's [word of a gateway](bugs/new-first-sharded-message-dies-unnoticed.md) dies with the first messages.
- A subscriber that connects to every node must order their events itself.
