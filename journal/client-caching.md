# Client-side caching

## The problem

A seat map is read a thousand times for each change. Libraries can keep it in memory if the server tells them when it changes. 0.7.0 could not: it invalidated every reply at once, so valkey-go got 1 hit in 1,000. It refused the plain mode, at which node-redis hung.

A cached value that is never invalidated is a wrong answer for good. The aim was that none outlives its change by over 2 s, through any fault, and that a node with no caching client pays nothing.

## When to invalidate

| Option | Verdict |
|---|---|
| Reuse keyspace events | Rejected on paper. They leave when a change is applied, about 50 ms after its reply, and the courier adds up to 50 ms. So `await set; await get` would give the old value from the client's own cache, which it does not on Valkey. They are also made only for changes evaluated after the subscription, and one subscriber has every write copy its keys. |
| When a change is applied, from its effects | The same 50 ms. A read also sees staged changes, so it would be invalidated by writes that it has seen. |
| **When a change is staged** | Chosen. Staging is the order in which reads see changes, and comes before the write's reply. |

It looks wrong to invalidate before the commit, but the next read waits for that commit (W5), and an abort costs only a miss. A stale read would break this, since it sees only what is committed. So a tracked read always goes to the active.
The hook reads the change's effects, so expiry, fields' expiry, flushes, bulk writes and scripts need no code of their own.

## Where to register

Valkey registers a key when it runs the read. Here a reply leaves a round trip after its evaluation, by another thread, and a read may be evaluated several times. So the port registers the key **before** it sends the read, and no table knows of clients.
Every change that the read misses is then staged after the registration. The price is a needless invalidation if a write falls between the two, as in a pipelined `SET k; GET k`. It is also why `NOLOOP` does nothing.

## Where the push goes

My first design put it behind all of the connection's open requests, as messages are. That is in order, but a gateway holds a request for up to 10 s while its partition has no active, and the whole cache would be stale for as long.
Sending it at once is not enough either: a reply that it has passed would be cached for good. So it is sent at once, and again right behind each open read of its key.

## Losing the active

Every doubt is settled by invalidating, and no connection is closed. Rules C2 and C3 list the cases.

- The end of a tenure is taken from the map, and not from the table, which may be stuck in a script.
- A doubt is a state, and not an event. A node that is cut off can still confirm reads for a while, so each of those is invalidated at once.
- I first used the node's *cut off* state alone. That comes 1.9 s after a silent cut, and the test measured a value that was stale for 1.38 s. Invalidating as soon as most members are unheard, a second earlier, made that 0.35 s with the same seed.
- A gateway's link may be silent for 3 s before it ends, which is too long. So keys stay cached only for 1 s from the sending of the last ping that was answered.

No server can help a client whose own process is frozen or out of reach, since the protocol has no lease. The manual names the setting.

## Memory

One table for each slot makes a partition's keys easy to drop. When the registry is full, slots are emptied in turn. A database past 0 has one slot, so it loses all its keys at once.
Closed connections are swept from a key's readers when that list would grow, and the last client to leave empties the registry.

## What it costs a write

The limit is one load of a counter that nobody writes, and that is what staging does while nothing is cached. Otherwise it decodes the change again, and looks each key up under its slot's lock.

One node on two cores took 150,000 `SET`s a second for 6 s, in optimised builds without LTO that took turns. The figure is the node's CPU time for each write. The machine was busy, and has no instruction counter.

| | Runs | Median, µs | Range |
|---|---|---|---|
| Before | 14 | 7.98 | 7.27 to 8.54 |
| No tracking client | 14 | 8.04 | 7.43 to 8.64 |
| One client that tracks 50,000 other keys | 8 | 8.56 | 7.98 to 9.45 |

The first two cannot be told apart. The third cost 0.45 µs more than the second, as a mean of pairs of runs.

## Checks

- `tests/caching` compares each mode's replies and pushes with Valkey's, and the keys that 2,000 random requests invalidate: at a node, and through a gateway in two databases.
- Its seeded test caches counters at four nodes and a gateway, through a kill, a pause, a cut, moves and a paused gateway. In five seeds the stalest value was 0.18 to 0.35 s old at a node, and at most 0.05 s at the gateway. A paused process's own clients are timed from its waking.
- Each of nine mutations failed its test, in debug builds. Four are found by the seeded test, with values 5 to 50 s stale.
- node-redis works unchanged. redis-py refuses to cache unless `HELLO` says "redis" and 7.4 or later. We kept our own name, and the manual has the two lines that tell the library of it.
- valkey-go was not run, for want of its module. Its sequence, `CLIENT CACHING YES` and then a transaction, is in the comparison with Valkey.
- No test mends a table under a cached key.

## What stands in the way

- The keys that a gateway has registered stay at the node until they change or its link ends, so that node's writes go on paying after the gateway's clients have left.
- A link that is over a second behind loses its lease, and the misses add to the load that delayed it. That was not measured.
- `BCAST` and `REDIRECT` are missing, and so is caching in RESP2.
