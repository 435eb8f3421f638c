# An edit of any user refuses Celery's watch

Rank 3. Fixed before any release had it.

**Found by** a tester (a model), in [the fix of the old watch rule](new-old-watch-rule-is-served.md). While other users were edited, half of the edits failed a `WATCH unacked`, which the mode `refused` allows.

**Cause.** The table's second check of the mode lacked the port's exception.

**Fix.** Both ask `WatchMode::taken_jobs`.

**Cost.** None.

**Test.** `celery_may_still_watch_its_taken_jobs_where_watches_are_refused`.
