# The manual called node-redis safe for `WATCH`, and it sold seats twice

Rank 1. Fixed.

Two buyers in one process who used `WATCH` through node-redis's `nodeClient`, as the manual advised, could both get the same seat, with no fault. Valkey does the same.

**Found by** a tester (a model): 50 seats of 50, and none with a client for each buyer.

**Cause.** `nodeClient` gives every caller the same connection. The first `EXEC` ends its watches, so the second runs unguarded. We had checked only that the library keeps its connection.

**Fix.** node-redis joins [the libraries that are refused `WATCH`](new-watch-left-behind.md), so a developer meets this at the first run. The manual says that the connection must be one caller's alone.
A node cannot tell two callers apart: their bytes are those of one who watches a key twice, and then sends a plain transaction.

**Cost.** A node-redis program that watches on a connection of its own was safe, and is refused too, since it gives the same name. It must use a script or `SET IFEQ`.

**Test.** `a_library_that_would_leave_its_watch_behind_may_not_watch` in `tests/routing/watches.rs`, which fails without the fix. The tester's script now ends at its first `WATCH`.
