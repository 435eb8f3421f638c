# X87: the log's own brake gets a healthy disk called slow

Rank 3, fixed. A tester, a model, found it.

**How it showed.** A node with syncs of 10 ms and a late checkpoint lost its actives, since "its disk kept a sync waiting for 190 ms".

**Cause.** The log rests after each write while a round is late, and the meter counted that as the disk's time.

**Fix.** The rest is taken off the disk's delay, and reported under a new cause, `checkpoints`. It is at most 250 ms, so it can show as an overload but moves nothing. A log that is full still counts as a hung disk.

**Test.** `the_logs_rest_is_not_held_against_the_disk`.
