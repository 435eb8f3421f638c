# A watch that was left open costs a nameless client an error in a move

Rank 3. Fixed by [giving the login a mode](../watch-modes.md), for every request but a further `WATCH`. Its test now passes. The rest is the record of 0.5.0.

If a library that gives no name, such as redis-rb, leaves a `WATCH` open, the connection's first request that should be redirected gets an error instead, however much later it comes. That request has not run, and the next is redirected.

**Found by** the tester (a model) who tried to break [the fix for redis-rb](new-redis-rb-follows-moved-from-its-watch.md), which caused it: 10 of 10, and 0 before. The error first told the client to send `UNWATCH`, which redis-rb cannot route. It now says to start again.

**Why it stays.** The node sees the same requests from a buyer who has given up and from one who will still send `EXEC`. To redirect the second sells a seat twice.

**Test.** `a_plain_write_is_redirected_long_after_a_nameless_watch`, in `tests/routing/watches.rs`, is expected to fail.
