# redis-rb followed a `MOVED` away from its `WATCH`, and sold a seat twice

Rank 1. Fixed.

After a drain, a redis-rb buyer who read another key between `WATCH` and `MULTI` sent `EXEC` to the new node, where it ran unguarded.

**Found by** a tester (a model): 10 of 10 seats were sold twice, in 2 runs of 2. With no drain, or no read, none was. The manual did not name redis-rb as unsafe.

**Cause.** redis-rb 4.8 gives no name, so its `WATCH` cannot be [refused](new-watch-left-behind.md). We had deleted the first fix of that bug, an error in place of `MOVED`, because it does not cover every case. It covers this one, which needs no fault.

**Fix.** A connection that has named no library, and is watching, gets an error in place of its first `MOVED`, also for a further `WATCH`. Only the first, so that an application which never sends `UNWATCH` still learns where the keys are.

A nameless library that learns of the move from another node, or reconnects in silence, is [still unguarded](new-watch-left-behind.md). So is an application that ignores the error. The manual now names redis-rb.

**Cost.** A nameless client that handles `MOVED` rightly gets one error when a partition moves under its watch. `CLIENT SETINFO LIB-NAME` avoids it. So does one that has [left a watch open](new-abandoned-watch-errors-in-a-move.md).

**Test.** `a_nameless_library_gets_an_error_before_it_is_sent_away_from_its_watch`, in `tests/routing/watches.rs`.
The first tester's script now ends at the error, which it does not catch. A second tester's copy, which does, sold 0 of 40 seats twice, against 40 of 40.
