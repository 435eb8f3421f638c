# A full cluster made Celery's workers lose jobs

Rank 1. Fixed in the manual's transport.

**Found by** a tester, a model. The cluster was full for 5 s. In three runs of three, workers exited, and one or two jobs were gone.

**Cause.** A full node allows `BRPOP`, and refuses the write with which Celery then records the job. The transport did not count `OOM` as a refusal. It also gave up after 20 s, so any longer outage could do the same.

**Fix.** `OOM` is a refusal, and that one write is repeated for as long as it takes.

**Cost.** Such a worker does nothing else until there is room. A producer hears of a full cluster only after its retries.

**What is left.** If the queue itself fills the cluster, no room comes by itself, and the workers wait; before, they exited. A worker could run the job unrecorded, but would lose it if it stopped first. A tester's prototype of that ran once, and was not kept.

**Test.** `check_full_cluster` in `tests/clients/celery_jobs.py`, which puts the refusals in at the client.
