# After a move, a redis-rs pipeline with a `PUBLISH` fails for good

Ranks 2 and 1. The first is fixed. **Found by** a tester, a model. The first came with [X52's fix](x52-pipeline-runs-twice.md).

After one drain, every pipeline of a write and a `PUBLISH` got an error, and published all the same. With the `PUBLISH` first, it worked, but its message came twice.

**Cause.** `PUBLISH` has no slot, so it ran at the old node. After a write, it made the pipeline count as half applied, and the `MOVED` was hidden each time. Before one, it was taken for another caller's.

**Fix.** A `PUBLISH`, or a script with no key, takes the slot of the requests before it. So all of the pipeline is redirected.

**Tried and undone.** Commit 33d45334 routed each `PUBLISH` by its channel, as the cluster client does. But the plain client has the same name and handshake, and follows no `MOVED`. A second tester found that it failed for 19 of 30 channels, with no move.

**What remains.** A pipeline that publishes before it names a key can publish twice in a move. Its slot is not yet known when the message arrives.

**Tests.** `a_pipeline_of_redis_rs_is_redirected_whole_with_its_messages`, and the two expected failures after it.
