# A gateway's stop makes redis-py repeat a pipeline with two waits

Rank 1. Fixed.

Stock redis-py sent two `BLPOP`s in one pipeline. The first took a job and the second blocked. The stop closed the connection, so redis-py sent both again, and the first job was lost with no error. `INCR`, `DBSIZE`, `BLPOP` counted twice.

**Found by** a tester, a model, in [the fix of pipelines that block](new-stop-cuts-a-pipeline.md).

**Cause.** A request counted as part of a pipeline only if another was unanswered when it started. Behind a command that makes the session wait, it starts only once all is answered.

**Fix.** It also counts if it had been read before the last reply was sent, or if a reply is still unsent. The stop then answers it with `UNAVAILABLE`.

**Test.** `a_stop_leaves_redis_py_no_reason_to_repeat_a_pop_that_another_waits_behind`.

**Cost.** A few instructions for each request, and 8 bytes for each connection.

**What is left.** A blocking command that arrives only after all earlier replies have left looks like a lone one, and gets the close.
