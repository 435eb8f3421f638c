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
| | [cluster-time](cluster-time.md) | A hold starts and ends only at times that most members vouch for |
| Speed | [speed](speed.md) | One replicator against shards that share nothing, and the thread that was really full |
| | [node](node.md) | One owner for each table, spare threads for slow jobs, and sends that are held back |
| | [one-machine](one-machine.md) | Checkpoints that never pause, the number of shards, and a disk that eight nodes share |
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
| | [unsafe-code](unsafe-code.md) | What the unsafe code rests on, and one data race |
| | [final-check](final-check.md) | The promise check on the finished code |
| Measuring | [load-generator](load-generator.md) | A load that checks every answer |
| | [valkey-comparison](valkey-comparison.md) | Setting Valkey up in its own favour |
| | [earlier-scale](earlier-scale.md) | Runs at scale that have not been repeated |
| | [traffic](traffic.md) | The first runs of the other workloads |

## Where the manual's figures come from

| Figures | Commit |
|---|---|
| [Separate machines](../docs/scale.md) | `4978bbd`; later commits change only a node's first 4 s, and the rounding of its clock |
| [The simulator's long run](../docs/simulator.md#the-long-run) | `1f4735d` |
| [One machine](../docs/performance.md), but for import, and [other traffic](../docs/traffic.md) | `679ad22` |
| The cost of [tail](../docs/tail.md) | `f5652e4` |
| [Sick nodes](../docs/health.md#results) | `1493f1c` |
| [Memory for each item](../docs/scale.md#memory), and [the store alone](../docs/storage.md) | Builds before `d611409` |
| [Backup and restore](../docs/backup.md#speed) | `99a91fd` |

## Targets still missed

### Right answers

| Target | Result | Cause | What to try next |
|---|---|---|---|
| No minority of clocks gives a wrong answer | [Three limits remain](../docs/time.md#limits): a freeze and then a leap within one round trip; a freeze and then an election, for a hold that was not acknowledged; four frozen together in a cluster of more than eight | A start is confirmed after it is evaluated, by four members at most | [Ask before evaluating](cluster-time.md), at a round trip for each hold, and ask most members |
| The control plane under seeded simulation | Not begun. The simulator runs the map and its decisions, but not the Raft hosting. | | A simulated network and clock under `crates/cluster/src/raft` |
| A million seeds | 100,000 pass. That search found a panic in placement and a skipped expiry round, both fixed. | Not run | |

### Speed

The figures are in [scale](../docs/scale.md), [performance](../docs/performance.md), [traffic](../docs/traffic.md) and [speed](speed.md).

| Target | Result | Cause | What to try next |
|---|---|---|---|
| On separate machines, 3 times `3d89793`'s rate at its p99; then 4 million writes/s at 20 ms | [About the same rate at a lower p99](speed.md#the-result), and 1.4 million is held where it was not | [The slowest server's stalls, new memory and uneven load](speed.md#where-the-tail-comes-from) | Move actives by load; stage in place; profile-guided optimisation |
| Half of `3d89793`'s CPU a write at 1.4 million | 6% less | The link and port threads take a turn whenever there is work, so savings become smaller batches | Measure at saturation; fewer turns |
| 48 small servers: p99 two thirds of `d611409`'s | [Five times as high](speed.md#small-machines), on the 32 that could be had | A starved table thread, on machines whose tunnels took half their cores | Time jobs by their thread's CPU clock |
| A server at half its CPU gives up load; a power loss at 1.4 million costs two seconds | Not built; not measured | | Move actives by load |
| 80% of the best rate in each overload | [81% or more in single runs](scheduler.md#figures), and 52 to 74% on a busier machine | Not separated from the machine's noise. On two contended cores the short `deep_pipelines` test missed its rate in 5 runs of 24. | Repeat on an idle machine |
| On one machine, twice `3d89793`'s rate at 20 ms, and 6 times Valkey's | [700,000 writes/s is held](one-machine.md#two-shards-again), a little better than by `3d89793`. With four shards, on another machine, it lost five pairs of six | The shared disk sets the limit. The loss against `3d89793` is not explained. | Repeat 800,000 with two shards, with and without the pause in checkpoints; more images in flight |
| No workload slower than on `d611409` | [`counter` is slower](one-machine.md#the-result), and probably four more | Not profiled | Profile one key's path; repeat on a quiet host |
| No client error while growing to 12 nodes and back | Met on 32 cores. With all 12 on 8 overloaded cores, 4 runs of 36 had a few `AMBIGUOUS` replies, and growing is three times slower than in 0.1.0. | [The lower limit on moves](slow-requests.md#a-rebalance) was suspected, and is gone | Measure again |
| Beside a sick node, no gap of 1.5 s, and p99 back within 3 s in the worst trial | [Missed](../docs/health.md#results): one stutter trial had a gap of 1.6 s, and 9 trials of 37 had a slow second | Not found. Slow seconds come without a fault too. | Find those first, on a machine with no neighbours |

### Memory, disk and operations

| Target | Result | Cause | What to try next |
|---|---|---|---|
| A hot tag's return stays within the memory bound; a snapshot resumes inside a partition | Not built. A copy that takes snapshots without end also grows on disk. | A snapshot is assembled beside the table | Resume by page; have the node offer `Offer::Beneath`, which the store already takes |
| 20 GB load at 1 GB/s from a real disk | 4.4 GB in 5.1 s on 8 busy cores; 20 GB was not run | | |
| 30 minutes of on-sale on separate machines | Not run | The machines' 8 GiB disks hold a few minutes of it | Larger disks |
| Catching up within 15 s, with at most 1.5 times the missed log | Met on the standard loads; missed in bytes for one very hot partition, for small edits of large items, and on a saturated machine | Snapshots send whole items, and a hot partition needs several | Field-level deltas; resuming within a partition |
| 64 bytes of overhead an item | 66 and 91 bytes at two of six sizes | The allocator's size classes | Slabs with finer classes |
| A restore at 500 MB/s | [170 to 340 MB/s](../docs/backup.md#speed), on a machine that was more than half busy | Four fifths of the CPU time is the nodes' | Measure on an idle machine |
| A backup stays within 2 s at 700,000 writes/s for five minutes, through a kill and a rebalance, and raises p99 by at most a quarter | Within 1.2 s for 16 s with no fault. The rest is not shown. | The machine could not hold the rate | Separate machines |
| `tail` keeps up with 700,000 writes/s, and costs nothing when stuck | Fell behind in one run of three; write p99 was 32 to 38 ms with a stuck one, and 19 to 28 without | Not profiled; a stuck one makes nodes keep records up to their bound | Format on several threads; drop a stuck observer's records sooner |
| Publish/subscribe and bitmaps in `chaos`; the on-sale's p99 with 1,000 subscribers; settings for Java and Go libraries through a freeze | Not done | | |

### Code to simplify

- `Timekeeper::review` treats a node's first 4 s twice, once for starts and once for ends. Counting an unheard member as a reading
  with wide bounds, in `Readings`, should serve both.
- The rigs of `tests/backup`, `tail`, `events`, `import` and `surroundings` each have their own polling loop. One in `testing/local` would do.
- The hold script is in both of the seat store's benchmarks, and in `testing/bench`.

### Not explained

On a heavily overloaded machine, handing actives back to a returned
node left some dozens of partitions without an active for about 8 s. No answer was wrong.
