# Setting Valkey up in its own favour

`compare` runs Valkey 9.1.0 as 8 shards of 3 copies with `appendfsync always`, and follows each batch
of writes with `WAITAOF 1 1`. These choices favour it by construction, and were not measured apart:

- AOF rewrites and snapshots are off, while Braidstream keeps taking checkpoints.
- Replicas' output buffers have no limit, so overload causes no resync.
- A batch goes only to a connection that is not blocked in `WAITAOF`. Reads and refusals count as soon
  as they are answered.
- `cluster-node-timeout` is 1 s when a failover is timed, and the default 15 s otherwise.

## Settings tried

On-sale, single runs of 6 s. The 32-core machine was shared with builds and other tests, and the noise
was larger than most differences. **These runs do not show which connection count is best.**

| Connections a node | 200,000/s, load average 19 to 26: p50, p99 (ms) | 150,000/s, load average 39 to 84, two runs: p99 (ms) |
|---|---|---|
| 16 | 10, 43 | 2,343 and 1,352 |
| 32 | 10, 39 | 2,425 and 668 |
| 64 | 17, 92 | 1,450 and over 10,000 |
| 128 | 12, 117 | 518 and 69 |

| With 64 connections, at 200,000/s | p50, p99 (ms) |
|---|---|
| Sending at most every 100 µs, not 400 | 14, 82 |
| Sending at most every 1,500 µs | 111, 619 |
| `io-threads 2` | 4,145, 8,847; only 96,000 writes/s |

Only `io-threads` is a clear loss: it cost 80 µs of CPU a write against 32, on a machine that already
runs 24 Valkey processes. The default is 64 connections, one I/O thread and the usual pace.
`--valkey-connections`, `--valkey-pace-us` and `--valkey-config` repeat the experiment.

## Valkey double-holds seats during a rebalance

The first timeline run reported 216 wrong answers from Valkey, and I suspected the checker. The ten that
it described were all in slots that had moved. A test with two Valkey nodes and none of our code showed
the cause: 9.1.0 does not redirect `MSETEX`. On a node that does not own the slot, `SET` answers `MOVED`
and `MSETEX` answers 1, so a client with an old map writes holds that the new owner never sees. With
holds made by a Lua script, a rebalance and a crash gave no wrong answer.

`compare` prints Valkey's wrong answers, but they do not change its exit code.

Valkey's slots move in two rounds. With all 8 shards giving and taking slots at once, one of two
rebalances had not finished after 60 s; I did not find out why.
