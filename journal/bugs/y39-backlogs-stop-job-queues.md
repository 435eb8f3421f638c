# Y39: beside a backlog, RQ's workers quit, and BullMQ fails good jobs

Rank 1. Fixed for a backlog of 200,000 jobs, on the manual's settings. It is also K13, and the limit L10.

RQ trims its finished jobs with one `ZREMRANGEBYSCORE`. With 100,000 of them that passed the limit on work, so the set was never trimmed, and each worker that tried quit. BullMQ deletes all surplus jobs in the script that finishes one. With 200,000 that passed its second of CPU, and the job was marked as failed.

**Found by** an independent tester who used stock job queues (a model).

**Fix.**

- A sorted set's trim writes the members that go or those that stay, whichever are fewer, as `LTRIM` did.
- Trims of sorted sets, lists and streams draw on an allowance of their own, four times the usual. A client cannot ask for them in smaller parts. It is still a bound, since a transaction could trim and delete any number of keys.
- A user's extra script time is granted again for each 40,000 keys that the script deletes, up to seven times. See [the design](../script-time.md#time-for-progress).

A record that deletes a range of rows would cost the same for any range. It needs a new kind of row in changes, staged layers, runs, snapshots and `tail`, and was not built.

**What is left.** A change has at most 16 MiB. So a trim fails if the members that go and those that stay both pass that, which with RQ's ids is about 180,000 of each. BullMQ's script fails past about 300,000 surplus jobs, and sooner [if they are on disk](new-backlog-on-disk-fails-jobs.md).

**Cost.** A trim can hold its partition four times as long as another command. A script of the manual's user can hold it for 7.7 s of CPU, if it deletes 280,000 keys. Past 1.5 s the node answers `AMBIGUOUS`, and refuses that partition's other requests. A gateway hides both.

**Tests.** `any_range_of_200_000_jobs_is_trimmed_at_once`, `a_trim_that_keeps_little_writes_little_from_disk_too`, `the_trims_of_one_transaction_have_a_limit` and `a_script_earns_its_users_extra_time_again_by_deleting_many_keys`.
