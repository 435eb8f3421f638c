# A planned stop cuts a pipeline, and redis-py repeats its first part

Rank 1. Fixed, but for [long pauses](../stopping.md#a-sender-that-pauses). A tester, a model, found it in the fix of [Y30](y30-stop-drops-replies.md).

**How it showed.** Stock redis-py clients sent pipelines of 1,000 `INCR`s through a gateway's stop. 45 of 160 had up to 984 applied twice, and saw no error. In 0.8.0, 2 of 96 did.

**Cause.** A stopping port started nothing more, even in the middle of a pipeline. redis-py resends the whole pipeline if any reply is missing. Nodes share the code.

**Fix.** A stop goes on with a connection that pipelines, until it has started all its input and had no more for 250 ms. It keeps back the last replies until then, so that the client begins no further pipeline. [The options](../stopping.md#where-a-pipeline-ends)

**Test.** `a_stop_answers_the_whole_of_a_pipeline_and_nothing_of_the_next`.

**Cost.** In a stop, such a client's last replies come 250 ms late. One that never pauses is served for 3 s more. The stop's deadlines are the same.

**Pipelines that are slow or block.** These were still cut. redis-py now gets `UNAVAILABLE` for each request that the stop will not start, and for a blocking command behind others. It then has every reply, so it raises the error and repeats nothing. `a_stop_leaves_redis_py_no_reason_to_repeat_a_pipeline_that_is_slow_or_blocks` shows both. Libraries that resend only what is unanswered are better off with the close.

**Pipelines that pause.** One whose sender paused for 250 ms looked ended, and so did one whose blocking command came after the first replies. Now a connection of redis-py that has pipelined in the last 5 s is not closed. It gets one `UNAVAILABLE` unasked, and one more for each request. If its pipeline had ended, its pool finds the unread error and reconnects. If not, it has a reply to every command, and raises the error. A connection of any library that awaits no reply is served for the whole 3 s. [The options](../stopping.md#a-sender-that-pauses)

**Their tests.** `a_stop_answers_the_whole_of_a_pipeline_that_comes_with_a_long_pause`, `a_stop_answers_redis_pys_pipeline_that_goes_on_after_the_stop_took_it_for_ended` and `a_stop_answers_redis_pys_blocking_command_that_came_after_a_pause`. Of 30 clients of redis-py 8.2 that paused for 0.4 to 3.5 s in each pipeline, 9 miscounted before, and none of 90 after, with two versions and parsers.

**A pipeline's first command.** Another tester, a model, found two more cuts. With `BLPOP jobs 2; LLEN jobs`, 5 stops of 10 lost jobs: the stop had begun to close while the pop took its element. It now withdraws the pop, and lets the answer decide. And a connection's first pipeline passed for a lone request if its first command filled one of redis-py's pieces. Every request of redis-py's now waits out the 250 ms, and one of over 6,000 bytes counts as a piece. The tests are `a_stop_answers_what_is_behind_a_pop_that_it_was_too_late_to_withdraw` and `a_stop_does_not_take_the_start_of_redis_pys_first_pipeline_for_a_lone_request`.

**Their cost.** These get `UNAVAILABLE`, where they used to reconnect in silence:

- A request that crosses the unasked error: 1 of 80 clients that never paused.
- A blocking command, or a connection that is kept outside the pool, within 5 s after such a piece.
- redis-py 8.1 with RESP3, whose pool ignores unread replies, for up to 5 s.

A tester, a model, found that each refused request renews those 5 s, so that such a client fails for the whole stop of 20 s. `e58ad32f` counted them from the first refusal, and [was undone](new-stop-closes-a-slow-pipeline.md). `a_stop_does_not_refuse_a_connection_that_redis_py_keeps_for_longer_than_a_pause` is expected to fail.

**The limit.** A pause of over 5 s ends with a close. So does one of 250 ms for another library, or a nameless one, which by then has the reply to all that applied. And so it does after a first piece that is one short command, as hiredis writes before a long one. To take every lone request for a piece would give those errors to clients that never pipeline. `a_stop_answers_redis_pys_pipeline_that_pauses_after_one_short_command` is expected to fail.
