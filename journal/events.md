# Telling subscribers what has committed

## The problem

Applications want messages and keyspace events. Neither may tell of a change that did not commit, and
the on-sale must not pay for them while nobody listens.

## Options

These were weighed from the code, and only the last was built.

| Way | Against it |
|---|---|
| Each node with a subscriber runs an observer, as `tail` does | It takes in the whole cluster's changes, 8/3 of what it holds as a copy on 8 nodes. It starts with a snapshot of everything. |
| A message is an effect in the change | A new change format, and a sync for each `PUBLISH`. It reaches only the three copies, not every node. |
| Messages ride on the reply, and events are read where a change is applied | Both are lost if the node dies just after the commit. |

A reply leaves only after its commit, so a message in front of it needs no rule of its own. Valkey's
subscribers lose messages in a failover too, and `tail` is there for those who must not. While nobody
listens, the cost is a look at each reply's first byte, and one atomic load for each batch that is applied.

## Which copy tells

The one that staged the change. The map cannot say: it changes a moment before or after the last
changes of a handover are applied, which would lose events or double them, and a restarted node would
repeat its log. Nor can the overlay of staged changes, which a handover discards first. So a table
remembers the last seqno that it staged.

A deposed active may have staged seqnos that its successor then fills, so both tell of those. That is the price of never
asking the map.

## What subscribers cost

Three nodes on six cores of a busy machine took 150,000 writes/s, with 375 subscribers to 50,000 events/s
(`bench --subscribers 375 --watched 10`). The figures are percentages of a core, for all three nodes, in each run.
The machine was too busy for the latencies to mean anything.

| | Courier | Port |
|---|---|---|
| No subscriber | 0 | 37 and 39 |
| Rounds of 50 µs for each subscriber woken | 26 and 21 | 55 and 40 |
| Rounds of 500 µs for each, and foldhash on the board | 13 | 45 |

At 50 µs, the rounds were too short for anything to gather, and a quarter of the courier's time went on being woken. The old
round also worked for at most 5 ms before its pause of up to 50, so a backlog for many subscribers could only grow.

## Reaching the other nodes

`PUBLISH` uses the control connections, which exist between all members and are already authenticated.
The links carry only partitions' streams. To protect the heartbeats, each peer has one call open at a
time, of 128 KiB and at most one request's messages more, with 2 ms between calls.

## Client-side caching

valkey-go does not connect unless `CLIENT TRACKING ON OPTIN` is accepted. Accepting it and sending
nothing would leave stale seats in its cache. Tracking keys would cost every write. So a cached reply is
invalidated right behind it.
