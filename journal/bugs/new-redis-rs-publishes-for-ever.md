# After a move, a redis-rs pipeline with a `PUBLISH` fails for good

Ranks 2 and 1. Fixed. **Found by** a tester, a model. The first came with [X52's fix](x52-pipeline-runs-twice.md).

After one drain, every pipeline of a write and a `PUBLISH` got an error, and published all the same. With the `PUBLISH` first, it worked, but its message came twice.

**Cause.** `PUBLISH` has no slot, so it ran at the old node. After a write, it made the pipeline count as half applied, and the `MOVED` was hidden each time. Before one, it was taken for another caller's.

**Fix.** redis-rs routes `PUBLISH` by its channel, and a pipeline has one slot. So the node routes it that way too, and all of the pipeline is redirected. A script with no key takes the slot of the requests before it.

**Cost.** A `PUBLISH` of redis-rs waits while its channel's partition fails over.

**What remains.** A script that has no key, publishes, and starts its pipeline can run twice in a move. Its slot is not yet known when it arrives.

**Tests.** `a_pipeline_of_redis_rs_is_redirected_whole_with_its_messages`, and the expected failure after it.
