# What we took from production systems, and where we depart

The product is hundreds of independent partition streams on one connection, each with synchronous
commits. No one system has all of that, so the design is assembled from several. These choices come
from a survey of their documentation and bug histories; we measured none of them except Valkey.

## Taken

| From | What | Why |
|---|---|---|
| Couchbase DCP | Streams with their own open, rollback, end and close; histories as (id, first seqno); snapshots that readers see whole; dropping a slow consumer's place in memory | It is the closest relative, and its shape fits the promises. |
| Kafka | Ordered epochs in the history, and finding the newest shared one | Random ids alone cannot order branches, and a consumer that names only its newest is sent back to zero. |
| Raft | An elected copy commits inherited records only by committing one of its own | The simplest known way not to lose a write that the old active had answered. |
| QUIC | Credit as absolute limits, at two levels | A repeated or late limit does no harm, and shared credit is spent only when sending. |
| TiKV | One log for all partitions, with one sync for a combined write | A partition alone has too few writes to batch. |
| CockroachDB | Liveness per node, not per partition | 4,096 heartbeats and elections would cost more than the writes. |
| TigerBeetle | A core with no I/O under a seeded simulator; telling "never had it" from "had it and lost it" | Most bugs here need three faults in a row. |
| Valkey | Copy, stream, pause briefly, switch, for a move; and the client protocol | Users have the clients already. |

## Departures

| They do | We do | Because |
|---|---|---|
| DCP drops the connection on an unexpected message, including a commit with no prepare. | The stream ends. Each part of a frame has its own length. | One partition must not cost 290 others a resync. |
| DCP deduplicates the live log, so rollback points are approximate and commits can arrive alone. | Only catch-up snapshots are deduplicated, and they carry committed state alone. | Rollback is exact, and a lone commit or abort is always an error. |
| DCP locks a key while its prepare is in flight. | Commands are evaluated on top of pending prepares. | A hot counter would be limited to one write per sync. |
| DCP has one window per connection, computed by both ends. | Per-stream windows under a link budget, in bytes as they are on the wire. | That design has had leak after leak, and one stream can take the whole window. |
| DCP lets the later arrival win between two connections. | The newer incarnation and attempt win. | A delayed old attempt must not evict a live link. |
| Kafka waits for every in-sync replica, and does not sync. | Any two of three, synced. | One slow node must not stall writes, and power fails. |
| Multi-Raft holds an election in each group. | One small Raft group decides for all partitions, in batches. | A node's death is a few map entries, not 1,500 elections. |
| Most systems trust a restarted disk. | No copy is trusted after a start until it is proven. | A restored disk looks healthy from inside. |
| Leases make reads cheap. | A ping round confirms reads. | No clock has to be right. One round serves every stream on a link. |
| Valkey's `WAITAOF` does not constrain who is promoted. | Elections compare logs. | Otherwise a confirmed write can vanish. |
