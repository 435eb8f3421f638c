# X62: Celery strands its jobs when a worker restarts

Rank 2. Fixed: every login [may now watch](../script-time.md#celery) the key that Celery needs. At first a recipe gave it a user of its own.

**Found by** a tester (a model): 32 of 40 jobs were never done.

**Cause.** Celery uses `WATCH` only to put jobs back, so it meets the refusal late. The login `watch` does not suit it, since it makes plain writes and writes unwatched keys. The manual did not mention Celery.

**Fix.** [The manual](../../docs/clients.md#job-queues) gives it a user with `watch=unguarded`. A lost watch can then only put a job back twice.
Its transport is not made for clusters either, so `examples/celery` has one that follows the queue's slot.

| Other option | Judgement (on paper) |
|---|---|
| Allow `WATCH` to the default login | Brings back the double sale |
| Recognise Celery by its keys' names | They can be configured, and lists of libraries have [failed four times](../watch-modes.md) |

**Test.** `check_celery` in `tests/clients/celery_jobs.py`: a worker's restart, a drain, a pause and a kill. Its faults come while the queue is empty, since Celery can lose a job whose pop is in flight.
