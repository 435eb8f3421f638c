# phpredis runs half of a transaction when its node fails

Rank 1. Fixed for watched transactions. No fix exists for plain ones.

phpredis 5.3 sends `MULTI` and each command in a round trip of its own. If the node stops between two of them, it sends the remaining commands to another node, with no `MULTI`.
They run there at once, and `exec()` then returns false.

**Found by** a tester (a model) of [the `WATCH` modes](../watch-modes.md): 2 of 12 seats were sold twice, after a kill and in a rolling restart.

**Fix.** The login `watch` is refused every write outside a transaction, and the other logins cannot watch by default.

**What remains.** The second half of a plain transaction looks exactly like plain writes, so no node can refuse it. A program that logs in as `phpredis`, and does not notice that its `WATCH` was refused, sold 2 of 12 seats twice in this way. The fault is the library's. A script is one request, and is safe.

**Test.** `a_library_that_replaces_a_lost_connection_sells_no_seat_twice` in `tests/routing/watch_modes.rs` sends those requests. The plain case has no test.
