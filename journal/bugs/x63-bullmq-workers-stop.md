# X63: BullMQ's workers stop after pauses

Rank 2. Fixed by a setting. **Found by** a tester (a model): up to 22 of 24 workers did no more jobs.

**Cause.** BullMQ resets a connection whose blocking read is late, and waits for `connect()`. If ioredis's ready check then times out, ioredis reconnects, but never ends that call.
No reply of ours can help, since the node is paused.

**Fix.** [The manual](../../docs/clients.md#job-queues) sets `enableReadyCheck: false`. Leaving out `socketTimeout` avoids it too, but then a frozen node holds its clients.

**Test.** `check_pause` in `tests/clients/bullmq_jobs.py` pauses the nodes at that very moment. `job_queues.py` now uses the manual's settings too.
