# redis-rb publishes a pipeline's message twice after a move

Rank 1. Fixed in part. **Found by** a tester (a model) of the fix of [X52](x52-pipeline-runs-twice.md), in up to 3 of 200 pipelines.

**Cause.** `PUBLISH` has no slot. So when it arrived after the `MOVED` of another request of its pipeline, nothing tied the two together.

**Fix.** A redirected request counts as redirected for requests with no slot too. That covers both orders.

Commands that take a list of keys are left out, unless redis-rb always finds their first key. It sends the others to any node, and so is redirected with no move.

**Tried and undone.** Commit 4d653a84 counted those too, and told the library each first key's position. But it finds no key in an array, and `blpop` and `mapped_mset` make one themselves. A second tester found that a worker which publishes and calls `blpop` failed 14 of 20 rounds, with no move.

**What remains.** A pipeline of only such commands and a `PUBLISH` can publish twice in a move.
And a client whose every pipeline publishes is never told of a move, so it fails until the program makes a new one. `redis_rb_hears_of_a_move_even_if_all_its_pipelines_publish` is expected to fail.

**Cost.** A connection that publishes can get one more error for each slot that it finds moved. It can get one with no move if the library misroutes a request, as it does for a name in capitals.

**Tests.** `redis_rb_is_not_told_to_resend_a_pipeline_that_has_published`, and the two after it.
