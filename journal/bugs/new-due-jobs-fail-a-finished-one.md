# BullMQ recorded a job that had succeeded as failed, when many fell due

Rank 1. Fixed in the manual's recipe.

**Found by** a tester, a model, with no fault: 40,000 delayed jobs of 3 to 6 KB were on disk. In five runs of six on a busy machine, one to three jobs failed with the scripts' time limit.

**Cause.** The script that finishes a job also fetches the next, and so promotes up to 1,000 that are due. From disk that took 30 to 90 ms. The recipe took every `ERR` as final.

**Fix.** After an `ERR`, the recipe finishes the job without fetching. That costs one more request.

**What is left.** Other scripts of BullMQ can pass the limit on large queues: `clean` of waiting jobs, `promoteJobs`, `retryJobs`, and flows of 900 children. They fail, and change nothing. So can the fetch itself: on crowded cores, one run of two finished one job in 40 s.

**Test.** The job `costly` in `tests/clients/node/bullmq-outage.js`, which puts the error in at the client. `bullmq-clean.js` expects `clean` to fail.
