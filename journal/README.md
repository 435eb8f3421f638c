# Journal

One file for each decision: the problem, the options with their numbers, and the wrong guesses.

The tag `baseline` is commit `5e6a1c9`, the first version that ran the whole job. Its demo held 400,000
on-sale writes/s on 32 cores with a p99 of 55 ms, moved 300 partitions in 0.2 s, and failed over in
30 ms (one run).

## Decisions

| Area | File | Decision |
|---|---|---|
| Design | [prior-art](prior-art.md) | What we took from production systems, and where we depart |
| | [stream-protocol](stream-protocol.md) | Refusals are ends, the map is the election query, snapshots hold only committed state |
| | [catch-up](catch-up.md) | Send changed items and tombstones, not the log |
| | [embedding](embedding.md) | An application is a table and a router, and a table on disk follows the log |
| | [tail](tail.md) | A consumer is a replicator that counts for nothing |
| Control | [elections](elections.md) | When an election may be decided |
| | [failure-detection](failure-detection.md) | Telling a dead node from a slow one |
| | [sick-nodes](sick-nodes.md) | Compare delays with the second slowest peer, and hand over without the disk |
| | [placement](placement.md) | Few peers, contiguous actives, few moves |
| | [control-plane](control-plane.md) | Raft elections, and the map's way to the nodes |
| | [forgetful-voters](forgetful-voters.md) | Raft voters with old or empty disks |
| | [identity](identity.md) | Founding by command, and telling a node from its copy |
| | [lost-site](lost-site.md) | Survivors take over by a snapshot from a later era |
| | [cluster-time](cluster-time.md) | Nodes take the time from each other, and only slew toward their wall clocks |
| Speed | [node](node.md) | One owner for each table, spare threads for slow jobs, and sends that are held back |
| | [scheduler](scheduler.md) | Lanes by a connection's mean cost, and what crowds did to the old and the new order |
| | [threads](threads.md), [pacing](pacing.md) | What that replaced: lent tables, and pauses between turns |
| | [slow-requests](slow-requests.md) | Interrupts, page faults and handbacks: where the tail came from |
| | [tables](tables.md) | Shared items in copy-on-write pages, and the allocator |
| | [memory-limit](memory-limit.md) | A limit on live data, a ceiling on the process, and blind compaction |
| | [disk-bandwidth](disk-bandwidth.md) | Trickling checkpoints, a compressed log, and a thin disk |
| | [store-io](store-io.md) | Direct I/O and reused segments |
| | [checkpoints](checkpoints.md) | Deltas against whole images, and catch-up of a hot partition |
| Storage | [store-recovery](store-recovery.md) | Telling a torn log from a damaged one |
| Clients | [client-port](client-port.md) | Batches, order and push-back |
| | [dead-node-reminders](dead-node-reminders.md) | Telling libraries about a dead node |
| | [events](events.md) | Messages ride on replies, and the copy that staged a change tells of it |
| | [lua](lua.md) | Sandboxed, bounded scripts |
| | [noisy-clients](noisy-clients.md) | What costly clients do to the others, before and after the rebuilt node |
| Operations | [status-and-verify](status-and-verify.md) | Status and verify run in the client |
| | [backup](backup.md) | Store the stream, ask the nodes what is acknowledged, and restore as a client |
| | [monitoring](monitoring.md) | Time requests by the turn, and sample keys by the second |
| | [access](access.md) | Two passwords, certificates that name a node, reloading, and full ports |
| | [import](import.md) | Plain scans of the source, and a check before anything is written |
| | [tls-provider](tls-provider.md) | aws-lc-rs |
| Checking | [simulator](simulator.md) | How the simulator judges a run |
| | [scripted-peer](scripted-peer.md) | The stream promises on real nodes |
| | [known-failures](known-failures.md) | Fifty failures of other systems, as tests |
| | [chaos](chaos.md) | Checking the promises from the clients' side |
| | [audit](audit.md) | Assumptions, defaults and the bugs that a fresh reader found |
| | [final-check](final-check.md) | The promise check on the finished code |
| Measuring | [load-generator](load-generator.md) | A load that checks every answer |
| | [valkey-comparison](valkey-comparison.md) | Setting Valkey up in its own favour |
| | [traffic](traffic.md) | The first runs of the other workloads |

## Where the manual's figures come from

| Figures | Commit |
|---|---|
| The present node in [performance](../docs/performance.md) and [scale](../docs/scale.md), and with a sick node | `1493f1c` |
| The earlier node beside it | `d611409` |
| The runs beside Valkey, and [other traffic](../docs/traffic.md) | `82ae3aa` and `27557b1` |
| The `lua` workload, and the cost of [tail](../docs/tail.md) | `f5652e4` |
| Many nodes on one machine | `27557b1`; the rest of that page is from builds before it |
| [Backup and restore](../docs/backup.md#speed) | The commit "Restore partitions in a random order" |
| [The million seeds](../docs/simulator.md#the-long-run) | `4d3a899` |

## Targets still missed

The figures are in [performance](../docs/performance.md), [traffic](../docs/traffic.md),
[scale](../docs/scale.md) and [catch-up](catch-up.md).

| Target | Result | Cause | What to try next |
|---|---|---|---|
| 1.4 million on-sale writes/s for 60 s at p99 20 ms, on one machine | 700,000 in two runs of three; 1.2 million for 15 s | Eight nodes share a disk that takes new blocks at 0.32 to 0.5 GB/s, and 1.4 million needs 0.55. Without a disk, p99 at that rate was still 157 ms, with the machine 70% busy. | A disk for each node, or reused segments for short-lived records. Then less CPU a write: table lookups and compression lead the profile. |
| 4 times Valkey at that bound | 3.5 times in two runs of three, and 4 times in one; over 4 times for 15 s | The disk | The same |
| p99 10 ms at 700,000 writes/s | 8.6, 11 and 143 ms | The disk's slump, and cores that the host takes away | The same, on a machine with no neighbours |
| Every second under 20 ms through a rebalance and a crash | One run of three. The kill and the 10 s after the restart were under it in all. | Slow seconds on a busy host, one of them in the rebalance, and a slow end that looks like the disk's slump | The same |
| Twice Valkey with large values | 1.7 to 2 times | Both meet the disk's limit | The same |
| An idle write under 2 ms | Met at p50; p99 was 1.8 to 3.8 ms | Probably the nine wake-ups of idle cores on its way | Trace one; skipping two of them did not help |
| No client error while growing to 12 nodes and back | Met on 32 cores. With all 12 on 8 overloaded cores, 4 runs of 36 had a few `AMBIGUOUS` replies, and growing is three times slower than in 0.1.0. | [Not confirmed](slow-requests.md#a-rebalance); the lower limit on moves is suspected | Let lag halve only the upper limit |
| A restore at 500 MB/s | [170 to 340 MB/s](../docs/backup.md#speed), on a machine that was more than half busy | Four fifths of the CPU time is the nodes' | Measure on an idle machine |
| A backup stays within 2 s at 700,000 writes/s for five minutes, through a kill and a rebalance, and raises p99 by at most a quarter | Within 1.2 s for 16 s with no fault. The rest is not shown, and a kill under load leaves a gap of a few seconds in the moments. | The machine could not hold the rate. Replicas keep no committed records, so a new active must send a snapshot. | Separate machines; let replicas keep a second of records while an observer is linked |
| `tail` keeps up with 700,000 writes/s, and costs nothing when stuck | Fell behind in one run of three; write p99 was 32 to 38 ms with a stuck one, and 19 to 28 without | Not profiled; a stuck one makes nodes keep records up to their bound | Format on several threads; drop a stuck observer's records sooner |
| Loading at 1 GB/s on 8 cores | Met up to 20 GB from a memory file system; 0.86 GB/s for 2 GB on a disk, after an on-sale | Replay inserts small changes one by one, with no prefetching | Replay in prefetched groups, as live commits are |
| Catching up within 15 s, with at most 1.5 times the missed log | Met on the standard loads; missed in bytes for one very hot partition, for small edits of large items, and on a saturated machine | Snapshots send whole items, and a hot partition needs several | Field-level deltas; resuming within a partition |
| 64 bytes of overhead an item | 66 and 91 bytes at two of six sizes | The allocator's size classes | Slabs with finer classes |
| 700,000 writes/s on 8 small machines at p99 100 ms; 4.8 times that on 48 | Met on fast machines only; scaling was 4.5 to 4.9 times, in single runs | The slowest machine sets p99, and one hot key caps one key set | Measure again, now that a slow node gives up its actives |
| The rebuilt node is no slower on one machine, and has a median of 10 ms on separate ones | [p99 is two to six times as high](../docs/performance.md#the-present-node) on one; the median on separate ones is 5 to 13 ms, by the set | Not found; checkpoints on the shared disk are suspected | [Run without them](node.md#what-it-costs) |
| Beside a sick node, no gap of 1.5 s, and p99 back within 3 s in the worst trial | [Missed](../docs/health.md#results): one stutter trial had a gap of 1.6 s, and 9 trials of 37 had a slow second | Not found. Slow seconds come without a fault too. | Find those first, on a machine with no neighbours |
| A hold lasts its time whatever one node's clock does | Met for the wall clock, [not for the monotonic one](../docs/time.md#limits) | A node learns of a freeze or a leap only from its next poll | Let replicas check a change's time before they acknowledge it |

One observation is not explained. On a heavily overloaded machine, handing actives back to a returned
node left some dozens of partitions without an active for about 8 s. No answer was wrong.
