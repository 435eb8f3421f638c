# redis-py before 8.2 lost its `WATCH`, and a seat was sold twice

Rank 1. Fixed.

With redis-py 6.4, 7.4 or 8.1, a drain or a kill between `WATCH` and `EXEC` let the transaction run unguarded. The manual recommended redis-py's pipelines, and named no version.

**Found by** an independent tester of the clients, a model: 9 of 9 such runs sold the seat twice, and none did with 8.2.1 or with no fault.

**Cause.** Those versions drop the watching connection after an error, and send the rest on a new one. 8.2.0 remembers that it had a watch, and raises `WatchError`.
Our list of [libraries that may not watch](new-watch-left-behind.md) was made by trying only the newest version of each.

**Fix.** `WATCH` is refused to a connection that names redis-py, unless it also gives a version of 8.2 or later. The other libraries on the list are refused in every version.

**Cost.** A program that uses `WATCH` with an older redis-py gets an error, and must upgrade the library or use a script. That includes the plain `Redis` class, which may be safe, since it gives the same name.

**Test.** `redis_py_may_watch_only_from_the_version_that_notices_a_lost_watch`, in `tests/routing/watches.rs`, fails without the fix.
