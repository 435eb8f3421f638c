# A redis-py client that only listened lost its sharded channels for good

Rank 3. Fixed.

After a drain or a clean restart, such a client heard nothing more on that node's channels, and raised no error.

**Found by** a tester (a model): 4 channels of 16 were still silent 20 s after the cluster was healthy.

**Cause.** redis-py 8.2 passes a `sunsubscribe` on to the application, and subscribes again only when its slot map changes. A client that sends nothing never gets the `MOVED` that changes it.

**Fix.** A connection that names redis-py is closed instead. The library reconnects, subscribes again, gets `MOVED` and follows it. The tester's script then heard all 16, after a drain and after a restart.

**Cost.** Its other subscriptions on that connection miss what is sent until it has reconnected.

**Test.** `a_redis_py_subscriber_is_closed_when_its_channel_leaves` in `tests/routing/redirections.rs`, which fails without the fix.
