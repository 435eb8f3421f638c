# X64: a backlog makes BullMQ repeat jobs, and stops the waiting room

Rank 2. The example is fixed. BullMQ needs a setting: trimming by `count` still fails.

**Found by** a tester (a model), with backlogs of 20,000.

**Cause.** Each did all its overdue work in one script. That passed 50 ms and was undone, so the backlog never shrank.

**Fix.** A visit to the waiting room drops and admits at most 100 fans. [The manual](../../docs/clients.md#job-queues) has BullMQ trim by `age`, which takes a `limit`.
A higher limit on scripts would only move the threshold, and let one client hold a partition for longer. An operator can now [give one user more](../script-time.md).

**Tests.** `check_waiting_room` in `tests/clients/overdue_fans.py` and `check_backlog` in `bullmq_jobs.py`, with backlogs of 100,000.
