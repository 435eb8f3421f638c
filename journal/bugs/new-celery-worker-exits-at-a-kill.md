# A Celery worker exits when its queue's node is killed

Rank 2. Fixed in the manual's transport. **Found by** a tester, a model, within three kills in each of four runs. The jobs that the worker held stayed unacknowledged.

**Cause.** kombu's clean-up fails midway, having dropped its settings. It then needs them to dial a connection for putting the jobs back. Its own transport does the same when Valkey restarts.

**Fix.** `braidstream_transport.py` keeps a channel's settings from their first use. Copy it anew.

**Test.** `check_late_return_of_jobs`, in `tests/clients/celery_jobs.py`, takes those steps in that order.
