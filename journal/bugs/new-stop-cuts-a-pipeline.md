# A planned stop cuts a pipeline, and redis-py repeats its first part

Rank 1, fixed but for pipelines that pause. A tester, a model, found it in the fix of [Y30](y30-stop-drops-replies.md).

**How it showed.** Stock redis-py clients sent pipelines of 1,000 `INCR`s through a gateway's stop. 45 of 160 had up to 984 applied twice, and saw no error. In 0.8.0, 2 of 96 did.

**Cause.** A stopping port started nothing more, even in the middle of a pipeline. redis-py resends the whole pipeline if any reply is missing. Nodes share the code.

**Fix.** A stop goes on with a connection that pipelines, until it has started all its input and had no more for 250 ms. It keeps back the last replies until then, so that the client begins no further pipeline. [The options](../stopping.md#where-a-pipeline-ends)

**Test.** `a_stop_answers_the_whole_of_a_pipeline_and_nothing_of_the_next`.

**Cost.** In a stop, such a client's last replies come 250 ms late. One that never pauses is served for 3 s more. The stop's deadlines are the same.

**Pipelines that are slow or block.** These were still cut. redis-py now gets `UNAVAILABLE` for each request that the stop will not start, and for a blocking command behind others. It then has every reply, so it raises the error and repeats nothing. `a_stop_leaves_redis_py_no_reason_to_repeat_a_pipeline_that_is_slow_or_blocks` shows both. Libraries that resend only what is unanswered are better off with the close.

**What is left.** A pipeline whose sender pauses for 250 ms looks just like one that has ended, and whose sender awaits its last replies. To wait longer only moves the case, and delays every pipelining client. To refuse whatever comes later would fail the clients that keep one connection, which now reconnect unharmed. `a_stop_answers_the_whole_of_a_pipeline_that_comes_with_a_long_pause` is expected to fail.
