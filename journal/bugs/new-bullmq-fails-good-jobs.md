# In an outage, BullMQ fails jobs that succeeded, and its workers stop

Ranks 1 and 2. Fixed by a recipe: without it, both still happen. **Found by** a tester, a model, with 24 workers.

| How it showed | Cause | [The manual's code](../../docs/clients.md#job-queues) |
|---|---|---|
| After nine cuts, up to 29 jobs were `failed`, though no handler threw | BullMQ takes any error in recording a completion for the job's own, unless it is a connection's | Marks the cluster's errors as a connection's, so it records the completion again |
| After 11 restarts of all nodes, 8 to 11 workers did no more jobs | BullMQ waits for its blocking client to end. ioredis never ends if it hears of a node while it disconnects | Disconnects again |

No reply of ours would do: ioredis makes some of those errors itself, after a timeout or too many redirections. `attempts: 3` also hides the first, but runs the job again.
With the recipe, the tester's script passed in two runs of cuts and one of restarts, and no job ran twice.

**Cost.** It patches a private method of BullMQ, so it holds only for the version in the manual.

**Tests.** `check_outage` and `expect_outages_to_upset_it`, in `tests/clients/bullmq_jobs.py`. They inject the two events.
