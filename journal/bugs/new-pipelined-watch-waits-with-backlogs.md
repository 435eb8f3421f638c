# In an overload, a pipelined `WATCH` waited with the backlogs

Rank 3. Fixed. A tester, a model, measured 0.6 s, against 0.13 s on 0.8.0.

**Cause.** The commands behind a `WATCH` start only once it is answered. The port took any input that a turn left for a backlog, and backlogs rest while the shards are busy.

**Fix.** Up to 1 KiB that only waits for such an answer is no backlog.

**Test.** `a_transaction_behind_its_watch_does_not_wait_with_the_backlogs` counts the rounds. The overload was not measured again.

**Cost.** None.
