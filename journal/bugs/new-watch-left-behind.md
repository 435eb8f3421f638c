# A library that moves to another connection leaves its `WATCH` behind

Rank 1. Fixed by [giving the login a mode](../watch-modes.md), and tested by `a_library_that_replaces_a_lost_connection_sells_no_seat_twice`.
The rest is the record of 0.5.0. Its claim that no fix exists overlooked the login.

A library that does not name itself, such as iovalkey, redis-rb or an old ioredis, can send `EXEC` on another connection than its `WATCH`, if it reconnects or learns of a move from another node. It then runs unguarded, as on Valkey, and a seat can be sold twice. No node can detect that, so use a script or `SET IFEQ` with such a library.

**Found by** an independent tester (a model). Two ioredis buyers watched a seat, its node was drained, and each read the price. That got `MOVED`, so both
sent `EXEC` to the new node, and both were told OK.

**Cause.** The watch is state of one connection. The library routes each command by its newest map, and reconnects in silence.

| Option | Judgement |
|---|---|
| The old node gives a watching ioredis connection an error in place of its first `MOVED` | Built first. It could not cover a node that has died, or a map that comes from another node. |
| The new node fails each connection's first transaction in a partition | It sees the same bytes for a plain transaction, so a rebalance would give errors to applications that never watch |
| Log each `WATCH`, so that any active knows of it | An address does not name a caller, and a record that expires proves nothing. One that stays would refuse plain transactions on that slot for ever. |
| Refuse `WATCH` to libraries that name themselves as one of these | Built |

**Fix.** A connection that names ioredis, iovalkey, valkey-glide, redis-rs or phpredis gets an error for `WATCH`, which says what to use. Its next `EXEC` fails too, in case it did not wait
to hear. A developer meets this at the first run, and not a buyer in a failover.

We deleted the first fix as needless, which was wrong. A tester (a model) found that phpredis's `watch()` returns true after an error, and that a drain then still sold a seat twice. So after the refusal, a `MOVED` is
again replaced by an error: once for most libraries, and until its `EXEC` for phpredis. A nameless connection that is watching [gets the same](new-redis-rb-follows-moved-from-its-watch.md).

**What remains** has no fix. The node that gets the stray `EXEC` sees exactly the bytes of a plain transaction, so it must refuse either every `WATCH` of nameless clients, or their plain transactions.

**Cost.** Programs that use `WATCH` with those libraries stop working, even on a connection of their own. The manual already told them not to, except for phpredis, which is refused only under its new user name.

**Tests**, in `tests/routing/watches.rs`. `a_library_that_would_leave_its_watch_behind_may_not_watch` and `a_library_that_ignores_the_refusal_is_not_redirected_before_its_exec` replace the test of the first fix.
`a_nameless_library_that_replaces_a_lost_connection_sells_no_seat_twice` shows the rest, and is expected to fail.
