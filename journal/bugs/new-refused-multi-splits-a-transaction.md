# The commands behind a refused `MULTI` run as plain writes

Rank 1. Fixed.

**Found by** a tester (a model), with a user who had `+@write` but not `+@transaction`. redis-py raised an error for each of 200 transactions, yet all were applied, and readers saw halves of them.

**Cause.** Libraries send a whole transaction at once. After `NOPERM` for `MULTI`, the connection was not queueing.

**Fix.** The node closes the connection after that error. Queueing a doomed transaction instead would answer `QUEUED` to the plain reads of a client that had seen the error.

**Cost.** Other requests behind it on that connection fail.

**Test.** `the_commands_behind_a_refused_multi_do_not_run` in `tests/routing/differences.rs`.
