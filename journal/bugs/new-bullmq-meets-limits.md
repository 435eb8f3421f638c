# BullMQ meets two limits that its settings cannot avoid

Found by a tester, a model. Valkey has neither fault.

## Stalled jobs

Rank 2. Fixed by a recipe: without it, it still happens.

Workers with 1,500 active jobs were killed, and new ones did none of those. With 1,000 they did all.

**Cause.** One script takes back the whole stalled set, passes the limit of 50 ms, and is undone each time. It searches the active list once for each job, so its work is quadratic, and a higher limit would gain little.

**Fix.** [The manual](../../docs/clients.md#job-queues) has a handler for that error, which runs BullMQ's own script on 100 active jobs at a time. That script leaves alone a job that still has its lock.

**Tests.** `check_stalled` in `tests/clients/bullmq_jobs.py` runs the manual's text on 4,000 jobs. `expect_backlogs_to_meet_the_limit` shows the rest.

## Large flows

Rank 3. Fixed. A flow of 700 children passed the 16 MiB of a transaction, since each `EVALSHA` held its script's whole text. Now only the first step that names a script does.
A flow's scripts still share one limit of 50 ms.

**Test.** `a_transaction_can_call_one_script_a_thousand_times`.
