# BullMQ fails good jobs when the backlog that it trims is on disk

Rank 1. Partly fixed. A tester, a model, found it with 40,000 finished jobs of 1 KB under a `memory_limit` of 48 MiB. It is [Y39](y39-backlogs-stop-job-queues.md) on cold data.

**How it showed.** The script that finishes a job got `AMBIGUOUS` or `UNAVAILABLE` after 10 s, and BullMQ marked the job as failed. The backlog stayed, so the next job fared the same.

**Causes.** We traced each attempt. One took 0.5 to 0.8 s, and needed 40 MB of blocks.

- An attempt that lacked blocks was stopped after 256 commands that asked for no new one. Ids of four digits lie among those of five, so the second attempt gained 2 blocks, and the third 19.
- After 1.5 s, or two or three attempts, the request was given up, and its blocks left the small cache. So each of the gateway's resends began with nothing.

**Fix.**

- An attempt is stopped only once half of all its commands have been fruitless in a row. That at most doubles its cost.
- A request with 512 blocks or more that runs out of time leaves them pinned for another 1.5 s, and its reads go on. A resend finds them, and takes them over. A shard keeps one request's.

Letting the request go on after its answer would have saved a resend, but later requests of its connection could then overtake it.

The 40,000 jobs then took 1.5 s, 80,000 under 64 MiB took 7.1 s on shared cores, and 100,000 under 256 MiB took 4.2 s, in one run each. 160,000 still got `AMBIGUOUS`, which we did not trace.

**Cost.** Those blocks take up to 1.5 s longer from the room that all requests share. While the attempts run, the partition's other requests wait: 4 s with the 100,000 jobs.

**What is left.** The script reads every job that it deletes. So it fails if those on disk pass the 128 MiB that a request may read, or if its attempts pass a gateway's 10 s.
BullMQ then marks each job that finishes as failed, until the backlog has been deleted in batches. Deleting without reading would not help, since the script asks each job for its parent.

**Tests.** `a_script_deletes_a_backlog_on_disk_in_a_few_attempts` and `a_request_that_runs_out_of_time_leaves_its_many_blocks_to_a_resend`. `a_backlog_on_disk_is_deleted_whatever_its_jobs_hold` is expected to fail.
