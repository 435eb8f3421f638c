# redis-rb publishes a pipeline's message twice after a move

Rank 1. Fixed. **Found by** a tester (a model) of the fix of [X52](x52-pipeline-runs-twice.md), in up to 3 of 200 pipelines.

**Cause.** `PUBLISH` has no slot. So when it arrived after the `MOVED` of another request of its pipeline, nothing tied the two together.

**Fix.** A redirected request counts as redirected for requests with no slot too. That covers both orders.

The first fix left reads out, since redis-rb sent `ZUNION` and its kin to any node, and so was redirected with no move. It routes by the first key's position in `COMMAND`, which is 0 for those.
A connection with the manual's `id` is now given the real position.

**Cost.** A connection that publishes can get one more error for each slot that it finds moved. It can get one with no move if the library misroutes a request, as it does for a name in capitals.

**Tests.** `redis_rb_is_not_told_to_resend_a_pipeline_that_has_published`, and the two after it.
