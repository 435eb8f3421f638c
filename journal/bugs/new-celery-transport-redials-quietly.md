# The example's Celery transport lost a job, or stopped its worker

Rank 1. Fixed. It came with [X62's recipe](x62-celery-strands-jobs.md), and no release had it.

**Found by** `check_celery`, on a busy machine. It failed in 2 runs of 12: one job was never done, and one worker took no more. In both, a node had paused while the worker was reconnecting.

**Cause (from reading).** All connections retried by themselves, also those that Celery's event loop reads. One that dialled again while it sent a `BRPOP` looked idle to the loop, which sent a second.

**Fix.** Those connections fail, and Celery reconnects. Then 47 runs of 48 passed. The other ended in its set-up, which now waits for the node to have slots.

**Cost.** None was seen.

**Test.** `check_celery`, which shows the bug only in some runs.
