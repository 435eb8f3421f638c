# A library that moves to another connection leaves its `WATCH` behind

Rank 1. Partly fixed.

ioredis, and libraries like it, can send `EXEC` on another connection than its `WATCH`, after a lost connection or a new slot map. It then runs unguarded, as on Valkey, and a seat can be sold twice. With those libraries, use a script or `SET IFEQ`.

**Found by** an independent tester (a model). Two ioredis buyers watched a seat, its node was drained, and each read the price. That got `MOVED`, so both
sent `EXEC` to the new node, and both were told OK.

**Cause.** The watch is state of one connection. The library routes each command by its newest map, and reconnects in silence.

| Option | Judgement |
|---|---|
| The old node gives a watching ioredis connection an error in place of its first `MOVED` | Built. It covers drains and moves, when the client is used by one buyer at a time and first hears of the move from that node. It cannot cover a node that has died, or a map that comes from another node. |
| The same for every client | redis-py and go-redis handle the `MOVED` rightly, and would get errors in a rebalance |
| The new node fails each connection's first transaction in a partition | It sees the same bytes for a plain transaction. Applications that never watch do not look for nil, and would lose writes in silence. |
| Log each `WATCH` with the client's address, so that any active knows of it | An address does not name a caller, and a record must expire, which proves nothing. Every `WATCH` becomes a write. |
| Refuse `WATCH` to libraries that name themselves as one of these | It closes the hole for them, and breaks every program that uses `WATCH` with them, those on a connection of their own too. phpredis and older ioredis give no name. This is the one fix left to try. |

**Cost.** An ioredis client that is watching when its keys move gets one error, where it got a chance of a double sale.

**Tests**, in `tests/routing/watches.rs`. `a_library_that_would_leave_its_watch_behind_is_not_redirected` failed before.
`a_library_that_replaces_a_lost_connection_sells_no_seat_twice` shows the rest, and is expected to fail.
