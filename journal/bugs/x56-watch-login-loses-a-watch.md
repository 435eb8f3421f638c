# X56: the login `watch` loses a watch

Rank 1. Fixed wherever a node can see it. One part cannot be fixed.

**Found by** reading, and shown by a tester (a model) with ioredis and node-redis.

- **Shared connection.** Ada and Bob watch a seat, and Ada buys it, which ends the connection's watch. Cy watches it anew, and Bob's `EXEC` passes on Cy's watch.
- **Two `WATCH`es.** The node restarts between them, and the transaction runs with only the second.

**Cause.** The node let a connection add to an open watch, so both kinds of program worked until they sold a seat twice.

**Fix.** In the mode `required`, a second `WATCH` is refused and ends the first. Unless a move explains the first, that connection never watches again.

| Option | Judgement (on paper) |
|---|---|
| Refuse the second, and fail the next `EXEC` | The refused caller's `UNWATCH` clears that, and the first caller's `EXEC` then passes on a third's watch |
| Close the connection | The callers share the next one, which knows nothing |
| **Refuse all later `WATCH`es on the connection** | Safe, though one forgotten `UNWATCH` stops a whole client |
| Bar only the ended watch's keys | Built first, and [wrong in two ways](new-barred-keys-miss-a-third-caller.md) |

A script could also write a key that it did not declare, since the port checks only declared keys. Now the transaction's program says that its scripts are confined to the watched keys, and the table checks each of their writes.
`redis.pcall` cannot hide that failure. Confining them to their declared keys would have been simpler, but would refuse a safe script.

**What cannot be fixed.** If the connection is replaced between two `WATCH`es, the new one carries a login, one `WATCH` and a transaction. So does a correct program's. Failing each connection's first transaction would starve every program that connects for each attempt.
A Valkey 9.1 cluster does the same: with ioredis and a restart between the two `WATCH`es, it wrote the order although the hold had changed.
No reply can tell them apart. We recorded what ioredis sends across a kill, for a program with two `WATCH`es and for a correct one with only the second: the new connection's bytes were equal.
The first `WATCH` is also a correct program's, and a killed node keeps nothing that ties it to the new connection. That leaves what a reply to it could set in the library:

| Means | Why not |
|---|---|
| ioredis fails a transaction whose watch closed during a maintenance notice | Its cluster client switches those notices off, in `ConnectionPool.js` |
| Demand a read between `WATCH` and `EXEC` | It would pass the tester's script, but not a program that reads its second key. It would also stop those that read through another client |

Likewise, a stray `UNWATCH` from a caller who never watched looks like the watcher's own. A program with two `WATCH`es now fails in every run with no fault, so it cannot be deployed unnoticed.

**Cost.** Programs must name all keys in one `WATCH`, and end each watch. One that abandons a watch needs a new connection. One that a move takes away from its watch gets one error at that connection's next `WATCH`, and then one nil.

**Tests.** `callers_who_share_a_connection_cannot_use_each_others_watches`, `the_watch_login_writes_no_unwatched_key_that_a_script_leaves_undeclared`, and the expected failure `a_second_watch_is_refused_even_if_the_connection_was_replaced_before_it`, in `tests/routing/watch_modes.rs`.

## What is left, looked at again (K10)

| Case | Why no reply can close it |
|---|---|
| Two `WATCH`es across a reconnect | As above: the new connection's bytes are a correct program's. |
| Sharers whose first overlap comes with a move | A correct program whose `EXEC` followed the move sends the same bytes, and must be able to watch again. Failing one more `EXEC` only hands the stolen watch to the next sharer. Closing the connection gives the first case. |
| `watch=unguarded` | RQ and arq send plain writes, plain transactions and watched ones by one login. A transaction that has lost its watch in a reconnect is then, byte for byte, a plain one. The manual's user for queues has `db=1`, so it reaches no seat outside that database. Both use redis-py, which raises `WatchError` if it loses a watching connection. |
| Celery's `unacked` | The same, for one key whose name ends so, and only with an `HDEL` of it. A lost watch there repeats a job. |

These are arguments, and nothing was built.
