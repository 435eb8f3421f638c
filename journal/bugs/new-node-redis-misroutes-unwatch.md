# A node-redis program that uses `UNWATCH` stops selling

Rank 2. Open. It came with [X56's fix](x56-watch-login-loses-a-watch.md).

**Found by** the tester of that fix, a model. One client watched a sold seat, sent `UNWATCH`, and then sold 0 of 10 free seats. On 0.6.0 it sold all.

**Cause.** node-redis 6.4 sends `UNWATCH` to any node, even with a routing key. Its next `WATCH` is then a second one. A node cannot tell that from two callers who share a connection, so it bars the connection.

**Why the bar stays.** Without it, such callers sell a seat twice. The manual and the upgrade steps say to end a watch with a transaction that only reads, with which the tester sold all 10.

**Test.** `a_client_whose_unwatch_went_to_another_node_can_watch_again`, in `seats/tests/port/libraries.rs`, is expected to fail.
