# A stop closed a pipeline that was still arriving, and redis-py repeated it

Rank 1. Fixed before any release had it.

A pipeline of 51,428 pushes came over a slow link, through a gateway's stop. Every reply was `OK`, and over 21,000 had applied twice.

**Found by** an independent tester, a model.

**Cause.** `e58ad32f` ended a stop's refusals 5 s after the first, for clients that keep one connection. The first empty input buffer then closed the connection, in the middle of the pipeline.

**Fix.** That part was undone, since errors are better than a second count.

**Test.** `a_stop_does_not_close_redis_pys_pipeline_while_that_keeps_arriving`.

**Cost.** [Those clients](new-stop-cuts-a-pipeline.md) get `UNAVAILABLE` for the whole stop again. A pipeline that outlasts the stop's own deadline is still cut.
