# redis-rb publishes a pipeline's message twice after a move

Rank 1. Fixed for a pipeline that also writes. **Found by** a tester (a model) of the fix of [X52](x52-pipeline-runs-twice.md), in up to 3 of 200 pipelines.

**Cause.** `PUBLISH` has no slot. So when it arrived after the `MOVED` of its pipeline's write, nothing tied the two together.

**Fix.** A redirected write counts as redirected for requests with no slot too. That covers both orders.
Giving the `PUBLISH` the previous request's slot would cover one, and would fail it after a `ZUNION`, which redis-rb has redirected with no move.

**What remains.** For that same reason, a pipeline of only reads and a `PUBLISH` can still publish twice.

**Cost.** A connection that both publishes and writes can get one more error in a move.

**Tests.** `redis_rb_is_not_told_to_resend_a_pipeline_that_has_published`, and the expected failure after it.
