# phpredis 5.3 crashes when a node is added or returns

Rank 2. Open.

A phpredis 5.3 client that is redirected to a node which had no slots when the client was made ends its PHP process. Keep its clients short-lived, or use Predis.

**Found by** the project's own test of the libraries, [in every run](dead-node-reminders.md#phpredis-crashes-on-a-node-that-it-does-not-know).

**Cause.** It walks the old owner's list of replicas, which does not exist, since `CLUSTER SLOTS` lists none.

**To try.** Listing replicas for everybody breaks redis-py and valkey-glide, and phpredis does not name itself. It may do to list them only to a
RESP2 connection that has named no library, if Predis, redis-rb and `valkey-benchmark` bear that.

**Test.** `expect_crash` in `tests/clients/driver.py`. The driver used to stop phpredis before the node returned. It now leaves it running, and fails unless it crashes.
