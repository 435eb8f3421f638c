# iovalkey's pipelines hung for ever after a restart of the cluster

Rank 2. Fixed.

A pipeline or transaction of iovalkey that met a node which was still loading never returned.

**Found by** the libraries' test, once it had a full restart. One or two workers of four stopped, in each of three processes.

**Cause.** The node answered `LOADING`. iovalkey 0.4 puts such a pipeline in its queue of retries, and then drops it there unless it reads from replicas. redis-py and node-redis raised the error.

**Fix.** A request that needs the active gets `TRYAGAIN`, which means the same, and which libraries retry. Only stale reads, and `TIME`, still get `LOADING`.

**Tests.** The restart in `tests/clients`, with `--libraries iovalkey`, and `scan_and_dbsize_cover_exactly_this_nodes_partitions` in `seats/tests/port/data.rs`, which had pinned the old reply.
