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
| | [control-simulation](control-simulation.md) | The real Raft hosting on a paused clock, and the seven faults that it showed |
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
| [Separate machines](../docs/scale.md#the-on-sale), and [the simulator's long run](../docs/simulator.md#the-long-run) | `8e46855`; later commits change only what `status` and `/ready` say |
| [Half an hour](../docs/scale.md#for-half-an-hour), [subscribers](../docs/events.md#what-subscribers-cost) and [loading](../docs/storage.md#speed) | About `1f1e705` |
| [One machine for 60 s](../docs/performance.md#for-60-seconds) | `39d09c9` |
| [Other traffic](../docs/traffic.md), [tail](../docs/tail.md#measured), [backup and restore](../docs/backup.md#speed), and import | Between `3e201bd` and `39d09c9` |
| [A rebalance and a crash on one machine](../docs/performance.md#through-a-rebalance-and-a-crash) | `679ad22` |
| [Sick nodes](../docs/health.md#results) | `1493f1c` |
| [Memory for each item](../docs/scale.md#memory) | A build before `d611409` |

## Targets still missed

### Right answers

| Target | Result | Cause | What to try next |
|---|---|---|---|
| The promise check passes on the release | [It failed twice on `8e46855`](final-check.md). No seat was sold twice. On separate machines, holds lasted up to 6 s too long during a cut, with one clock 90 s behind. On one machine, `chaos` stopped at 163 faults. | A node that hears a bare majority lets one slow clock keep overdue keys alive. `chaos` waits 60 s for actives that a flapping node gets back after 64. | Count every unheard member as able to outvote, as in a node's first 4 s, so that such keys are in doubt. Cap the wait for a flapping node at 32 s. Then repeat the check. |
| `cargo test` passes five times in a row | Not shown. Of about a dozen runs, most of them side by side on one machine, six failed, in four tests. | `/ready` and `status` each said something wrong for a moment. One test counted a repeated founding's error, and one recorded too little. All four are fixed. | Run it five times, once on 2 cores, which takes 20 minutes |
| An unacknowledged hold is whole | If its node was frozen and then loses an election within a round trip, it can be short. The manual promises it no length. | A later active commits what it inherits | [Ask first](cluster-time.md#asking-before-or-confirming-afterwards), which costs a quarter of the latency |
| The control plane has no known fault | [A founding can split](control-simulation.md#what-remains), with nothing lost. A moved node votes after 30 s with no leader, even beside a cut-off original. | No agreement before Raft; a dead machine looks like a cut | Keep the founding's id on the founders' disks; have the operator say that the original is gone |
| A million seeds | 200,000 pass. Of 500,000 on the commit before, 6 failed; [each is fixed](cluster-time.md#what-the-simulator-showed), and passes now. | 16 core-hours were not to be had | Run the rest |
| Tests as strict as their first form | The client libraries' [measure of recovery](final-check.md) forgives a worker that chooses other slots | Workers choose slots at random | Aim each at the failed slots |

### Speed

The figures are in [scale](../docs/scale.md), [performance](../docs/performance.md), [traffic](../docs/traffic.md) and [speed](speed.md).

| Target | Result | Cause | What to try next |
|---|---|---|---|
| On separate machines, 3 times `3d89793`'s rate at its p99, and two thirds of its p99 at 700,000; then 4 million writes/s at 20 ms | [The same rate at 0.7 to 1.06 of its p99](speed.md#the-release), and 1.4 million is held where it was not | [The machines' tunnels, scheduler and page faults](speed.md#where-the-tail-comes-from) | Machines with a real network; [compress only while the disk is behind](speed.md#switching-within-a-run) |
| Half of `3d89793`'s CPU a write at 1.4 million | About 6% less | The profile is flat, and its top is cache misses. [Twelve measured attacks](speed.md#what-was-tried) are listed. | Replicas that never store a hold which is soon released |
| Three nodes take 3 times as much on 8 cores as on 2 | [Under twice](speed.md#the-release), in one try | Not profiled; the tunnels are suspected | Real 2-core servers, and a real network |
| 48 small servers: p99 two thirds of `d611409`'s | Five times as high on 32 of them. [The cause is fixed](scheduler.md#a-connections-order-and-starved-threads), and three local 2-core nodes are now level or better. | Not measured again | Repeat it. Each round about the time now goes to all members. |
| At 1.4 million, a rebalance or a power loss costs at most two slow seconds | Met once for a rebalance on a faster set. [Missed](../docs/scale.md#through-faults) for a kill and a rebalance on a slow one, where calm seconds are slow too. | The servers are near their limit | A faster set, and a real power loss |
| 80% of the best rate in each overload | [81% or more in single runs](scheduler.md#figures), and 52 to 74% on a busier machine, before the last change of the scheduler | Not separated from the machine's noise | Run the full-size overload and stream tests on an idle machine |
| On one machine, twice `3d89793`'s rate at 20 ms, and 6 times Valkey's | [A little better than `3d89793`](one-machine.md#the-release); 700,000 against Valkey's 170,000 where the disk allows | The shared disk | A disk for each node |
| No workload slower than on `d611409` | [`counter` is far slower, and two others by about 1 ms](one-machine.md#the-workloads-again) | Each request is a job of its own | One job for a run of requests to one table |
| No client error while growing to 12 nodes and back | Met on 32 cores. With all 12 on 8 overloaded cores, 4 runs of 36 had a few `AMBIGUOUS` replies. | [The lower limit on moves](slow-requests.md#a-rebalance) was suspected, and is gone | Measure again |
| Beside a sick node, no gap of 1.5 s, and p99 back within 3 s in the worst trial | [Missed](../docs/health.md#results): one stutter trial had a gap of 1.6 s, and some trials have a slow second | Not found. Slow seconds come without a fault too. | Find those first, on a machine with no neighbours |

### Memory, disk and operations

| Target | Result | Cause | What to try next |
|---|---|---|---|
| Loading at 2.5 GB/s on 32 cores | [1.4 to 1.7](../docs/storage.md#speed) | The disk reads no faster | A faster disk |
| Catching up within 15 s, with at most 1.5 times the missed log | Met on the standard loads; missed in bytes for one very hot partition, for small edits of large items, and on a saturated machine | Snapshots send whole items, and a hot partition needs several | Field-level deltas |
| 64 bytes of overhead an item | 66 and 91 bytes at two of six sizes | The allocator's size classes | Slabs with finer classes |
| A restore at 500 MB/s | [Met on one machine, and just missed on another](../docs/backup.md#speed) | The nodes write at the disk's rate | Hand nodes images, with no log |
| A follower raises p99 by at most a quarter | On one machine, 19% for a backup and 34% for `tail`. [46% for both together](tail.md#five-minutes-on-separate-machines) on separate ones. | Each takes half as much again through the servers' tunnels and link threads | Compress observers' links; measure each alone |
| A follower within 2 s when a node falls silent | 2.8 s | A failover, and a request for the status that must time out | Skip nodes whose link is quiet |
| Every client library gets through a failover | Ten do. Those for Go and Java could not be installed, so their fixes are untested. phpredis 5.3 [crashes](../docs/clients.md) when it is sent to a node that its map lacks. | `CLUSTER SLOTS` lists no replicas | Test phpredis 6, and the others |

### Checks still owed

- Each follower's cost in p99, alone, on separate machines.
- The full-size stream tests (`a_minute_with_*`) in a release build. They failed in a test build on 8 busy cores, after the retention of
  records was rewritten, and were not run again.
- The test of a resumed snapshot against `3d89793`, which has no such feature.
- The short `deep_pipelines` test fails on 2 busy cores with a bystander of 8 connections. It has 32, each 8 deep, and only the full size has 8.
- The test of closed pipes records more since it failed for want of any message. Nobody else has read that change.

### Code to simplify

- `tests/identity/site.rs`, `tests/monitoring/rig.rs` and `testing/local/tests/launcher.rs` have their own `eventually`. They should call `braidstream_local::until`.
- Two scenarios in `observers.rs` share their last seven lines. `Timekeeper::review` should be split into its starts and its ends.
- `impl Replicator` spans 15 files and `impl Shard` five. Each concern should be a type with its own state.
- There are two RESP parsers and client ports, and two traits for embedders. Ids are aliases of `u64`. Three types are called `Slot`.
- The server links `chaos` and `bench`, and `runtime` names the seat store as a folder's default owner.
- The three clock fixes of `8e46855` have no tests of their own, nor has the gate's wait for aborted requests.
- The simulator has no memory limit, and its tests of single old seeds no longer meet the faults that they were kept for.

### Not explained

On a heavily overloaded machine, handing actives back to a returned
node left some dozens of partitions without an active for about 8 s. No answer was wrong.
