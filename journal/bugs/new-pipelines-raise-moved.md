# Pipelines of node-redis and valkey-glide can raise `MOVED`

Rank 3. Open.

node-redis's `execAsPipeline()` raises `MOVED` when its slot has moved, and the next call works. valkey-glide's non-atomic batches can raise it when a node that was stopped for some seconds gets its slots back, and its sharded subscribers hear nothing while that node is away, for up to 40 s. A command that got `MOVED` has not run.

**Found by** a tester of the clients (a model). node-redis raised it once in each of 4 rebalances. Five glide clients raised it 24 to 63 times after a stop of 7 s, in 4 runs of 4, and never after a drain, an added node or a stop of 40 s. Single commands of both were fine.

**Cause.** node-redis fetches the map, and then throws. glide's was not traced: what it remembers of the dead node seems to outlast a short stop.

**Options.** None was built. A node could forward the request in place of `MOVED`, but the client would then never learn the map. The promise of no error in a rebalance was tested with node-redis's automatic pipelines, and with glide's batches only where no node had stopped.

**Test.** `expect_moved_pipeline` in `tests/clients/driver.py` expects node-redis's error, and then a pipeline that works. glide's case has no test, since its trigger is not understood.
