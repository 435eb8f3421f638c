# Two libraries raise errors in a plain drain

Rank 3. Open. **Found by** a tester, a model.

| How it shows | Cause | What to use |
|---|---|---|
| phpredis's `rawCommand` throws at every call, once its slot has moved | It follows no `MOVED`. The only replies at which it does not throw would read as nil. | `eval`, which follows it, or a new client |
| ioredis gives `MOVED` for the later transactions of a pipeline | An earlier one was applied, so it rightly does not resend the pipeline | One transaction for each pipeline, or resend those that failed |

Only forwarding the request to its node would hide either, and [the client would then never learn the map](new-pipelines-raise-moved.md). That was not built.

With `enableAutoPipelining`, ioredis also rejects commands that it has grouped by an older slot map: 700 to 900 in nine drains. It sends none of them, so no reply can help. The manual says to leave it off.

**Tests.** `expect_errors_in_a_drain` and `expect_automatic_pipeline_to_fail`, in `tests/clients/redirections.py`.
