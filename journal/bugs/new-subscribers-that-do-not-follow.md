# Sharded subscribers of valkey-py and iovalkey do not follow a move

Rank 3. Partly fixed.

When a channel's slot moves, a sharded subscriber of iovalkey 0.4 hears nothing more, and gets no error. One of valkey-py 6.2 gets an error. Make a new client and subscribe again, or use `SUBSCRIBE`. The fault is the libraries'.

**Found by** an independent tester of the clients, a model: both were still deaf 14 s after a drain. ioredis, node-redis, valkey-glide and redis-py followed.

**Cause.** They do nothing about the `sunsubscribe` that a node sends, as Valkey does, when a slot leaves.

**Fix.** valkey-py's connection is closed, as [redis-py's](new-redis-py-subscriber-goes-deaf.md) is. It reconnects, but raises the `MOVED` that it gets and does not follow it. So the application now knows.
The manual first said only to subscribe again. A second tester (a model) showed that valkey-py then uses its old slot map, and that a new client hears again within 0.9 s.

**What remains.** iovalkey gives no name, and to close every nameless subscriber would cost those that do follow their other channels' messages.

**Tests.** `a_redis_py_subscriber_is_closed_when_its_channel_leaves`, in `tests/routing/redirections.rs`, has a valkey-py connection too. Beside it,
`a_nameless_subscriber_that_ignores_sunsubscribe_hears_on_or_gets_an_error` is expected to fail. `tests/clients/subscribers.py` expects the errors of the real valkey-py and redis-py.

**Judged on paper.** iovalkey's subscriber does have a connection name, and picks another node at random when it is closed. But it ignores the `MOVED` there, so each wrong node would have to close it too.
It reconnects with no pause, so one that does not know the right node would do that for ever, and lose its plain channels too.
