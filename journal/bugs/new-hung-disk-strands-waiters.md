# Blocked clients stayed at a node whose disk hung

Rank 2. Fixed.

**Found by** a tester, a model. The active's reads hung, and its slots left after 1.1 s. A client in `BLPOP jobs 0` heard nothing until the disk returned, while its job waited at the new active.

**Cause.** Only the table woke its waiters, when it was told that its tenure had ended. That task queued behind a change that waited for a block. Any job that does not end would do the same.

**Fix.** The port's sweep, once a second, sends a new attempt for each blocked client whose slot is listed elsewhere. The gate redirects that without the table. A needless attempt only goes on waiting.

**Cost.** One lookup a second for each blocked client, which we did not measure.

**Test.** `a_blocked_client_is_sent_on_though_its_table_does_not_wake_it`.
