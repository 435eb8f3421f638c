# Journal

One file for each decision: the problem, the options with their numbers, and the wrong guesses. Each bug has a report in [bugs/](bugs/README.md).

The tag `baseline` is commit `5e6a1c9`, the first version that ran the whole job. Its demo held 400,000
on-sale writes/s on 32 cores with a p99 of 55 ms, moved 300 partitions in 0.2 s, and failed over in
30 ms (one run).

## Decisions

| Area | File | Decision |
|---|---|---|
| Design | [prior-art](prior-art.md) | What we took from production systems, and where we depart |
| | [stream-protocol](stream-protocol.md) | Refusals are ends, the map is the election query, snapshots hold only committed state |
| | [paced-links](paced-links.md) | Small writes pass bulk on a link |
| | [write-budget](write-budget.md), [write-pace](write-pace.md) | One budget for a node's unapplied writes, which follows the pace of its commits |
| | [write-credit](write-credit.md) | Grants from the disk's own node, which lost to that pace |
| | [catch-up](catch-up.md) | Send changed items and tombstones, not the log |
| | [embedding](embedding.md) | An application is a table and a router, and a table on disk follows the log |
| | [tail](tail.md) | A consumer is a replicator that counts for nothing |
| Control | [elections](elections.md) | When an election may be decided |
| | [failure-detection](failure-detection.md) | Telling a dead node from a slow one |
| | [sick-nodes](sick-nodes.md) | Compare delays with the second slowest peer, and hand over without the disk |
| | [weights](weights.md) | One weight for each node, in place of the detectors of narrow networks |
| | [placement](placement.md) | Few peers, contiguous actives, few moves |
| | [control-plane](control-plane.md) | Raft elections, and the map's way to the nodes |
| | [forgetful-voters](forgetful-voters.md) | Raft voters with old or empty disks |
| | [identity](identity.md) | Founding by command, and telling a node from its copy |
| | [lineages](lineages.md) | The operator states a cluster's identity: moves, recoveries and fences |
| | [recover-command](recover-command.md) | What `move` and `recover` confirm, and how backups follow a lineage |
| | [upgrade-command](upgrade-command.md) | Why folders of earlier releases serve only after a command |
| | [restarts-on-the-same-boot](restarts-on-the-same-boot.md) | A restart with no reboot is like a pause |
| | [forced-leases](forced-leases.md) | A forced election outwaits the old active |
| | [old-machines](old-machines.md), [two-old-disks](two-old-disks.md) | What no node can tell apart, and what it can |
| | [sizes-in-the-map](sizes-in-the-map.md) | One rule for what fits |
| | [five-copies](five-copies.md), [preferred-racks](preferred-racks.md), [three-regions](three-regions.md) | Surviving two nodes or a region, and what it costs |
| | [stopped-partitions](stopped-partitions.md), [cut-off-nodes](cut-off-nodes.md) | Who tells a node that waiting is useless |
| | [name-addresses](name-addresses.md) | Trying all of a name's addresses |
| | [control-simulation](control-simulation.md) | The real Raft hosting on a paused clock, and the seven faults that it showed |
| | [lost-site](lost-site.md) | Survivors take over by a snapshot from a later era |
| | [which-side-stops](which-side-stops.md) | Ranking two sides when they meet, which lineages replaced |
| | [force-then-restart](force-then-restart.md) | A lead that was no bug |
| | [operators-word](operators-word.md) | The operator's word, in place of a timer |
| | [cluster-time](cluster-time.md) | A hold starts and ends only at times that most members vouch for |
| | [ask-first](ask-first.md) | Ask the members before every request, and log nothing unconfirmed |
| | [slews](slews.md) | The steady clock counts on the raw oscillator, and follows the wall clocks by at most 100 ppm |
| | [clock-spread](clock-spread.md) | Why a move of the median is not a step |
| | [clock-leads](clock-leads.md) | The map remembers where each wall clock was |
| | [boot-record](boot-record.md) | What a machine remembers between processes, and `reset-clock` |
| | [who-counts](who-counts.md) | Which members count, and where a new process gets its time |
| Speed | [speed](speed.md) | One replicator against shards that share nothing, and the thread that was really full |
| | [one-pace](one-pace.md) | The roofline, and a pace for nodes that are short of cores, since deleted |
| | [one-loop](one-loop.md) | One thread for a node with one core, and what makes the tail |
| | [folding](folding.md) | Replicas that fold their changes, and longer rounds |
| | [link-cpu](link-cpu.md) | What a record costs on the links, and why frames are not acknowledged whole |
| | [witnesses](witnesses.md) | Asking fewer members for the time, and reads in one round trip |
| | [unpipelined-clients](unpipelined-clients.md) | The kernel is the limit, and io_uring saves too little |
| | [tls-handshakes](tls-handshakes.md) | Handshakes on their own threads, newest first |
| | [request-age](request-age.md) | What replaced the port's guesses at a request's age |
| | [node](node.md) | One owner for each table, spare threads for slow jobs, and sends that are held back |
| | [one-machine](one-machine.md) | Checkpoints that never pause, the number of shards, and a disk that eight nodes share |
| | [scheduler](scheduler.md) | Lanes by a connection's mean cost, and what crowds did to the old and the new order |
| | [threads](threads.md), [pacing](pacing.md) | What that replaced: lent tables, and pauses between turns |
| | [slow-requests](slow-requests.md) | Interrupts, page faults and handbacks: where the tail came from |
| | [tables](tables.md) | Shared items in copy-on-write pages, and the allocator |
| | [rows](rows.md) | Large hashes as rows, the tree that holds them, and how to add a type |
| | [panics](panics.md) | What a bug that one request reaches may cost, and how a failed copy is rebuilt |
| | [memory-limit](memory-limit.md) | A limit on live data, a ceiling on the process, and blind compaction |
| | [disk-bandwidth](disk-bandwidth.md) | Trickling checkpoints, a compressed log, and a thin disk |
| | [store-io](store-io.md) | Direct I/O and reused segments |
| | [checkpoints](checkpoints.md) | Deltas against whole images, and catch-up of a hot partition |
| | [sorted-runs](sorted-runs.md) | Our own files against RocksDB and fjall, and what reading from disk will need |
| Storage | [store-recovery](store-recovery.md) | Telling a torn log from a damaged one |
| | [reads-from-disk](reads-from-disk.md) | Tables over runs: eviction, repeated jobs, ranks, scans and expiry |
| | [merges](merges.md), [copies-as-files](copies-as-files.md) | Merging runs, a full disk, and catch-up from files |
| | [collection-types](collection-types.md) | Sorted sets, sets, lists and streams as rows |
| | [blocking-reads](blocking-reads.md) | A blocking read is a series of ordinary requests |
| | [field-expiry](field-expiry.md) | The expiry of a hash's fields |
| Clients | [client-port](client-port.md) | Batches, order and push-back |
| | [dead-node-reminders](dead-node-reminders.md) | Telling libraries about a dead node, since undone |
| | [events](events.md) | Messages ride on replies, and the copy that staged a change tells of it |
| | [lua](lua.md) | Sandboxed, bounded scripts |
| | [watch-modes](watch-modes.md) | The login says whether a transaction needs its watch |
| | [noisy-clients](noisy-clients.md) | What costly clients do to the others, before and after the rebuilt node |
| Operations | [status-and-verify](status-and-verify.md) | Status and verify run in the client |
| | [backup](backup.md) | Store the stream, ask the nodes what is acknowledged, and restore as a client |
| | [monitoring](monitoring.md) | Time requests by the turn, and sample keys by the second |
| | [access](access.md) | Two passwords, certificates that name a node, reloading, and full ports |
| | [users](users.md) | Users live in the map, and are checked in one place |
| | [containers](containers.md) | One StatefulSet, the boot record's place, and the trial in namespaces |
| | [import](import.md) | Plain scans of the source, and a check before anything is written |
| | [bulk-write-fence](bulk-write-fence.md) | The nodes refuse the writes of a `restore` or `import` that is over |
| | [switches](switches.md) | What is off by default, and why |
| | [tls-provider](tls-provider.md) | aws-lc-rs |
| Checking | [simulator](simulator.md) | How the simulator judges a run |
| | [simulator-faults-and-hardware](simulator-faults-and-hardware.md) | Faults aimed at one commit or read, five copies, bandwidth, disks and memory limits |
| | [quick-ci](quick-ci.md) | How CI shares the machine among the tests, and keeps their ports apart |
| | [scripted-peer](scripted-peer.md) | The stream promises on real nodes |
| | [known-failures](known-failures.md) | Fifty failures of other systems, as tests |
| | [chaos](chaos.md) | Checking the promises from the clients' side |
| | [audit](audit.md) | Assumptions, defaults and the bugs that a fresh reader found |
| | [admitted-risks](admitted-risks.md) | Each admitted risk and loosened check, judged |
| | [unsafe-code](unsafe-code.md) | What the unsafe code rests on, and one data race |
| | [final-check](final-check.md) | The promise check on the finished code |
| Measuring | [load-generator](load-generator.md) | A load that checks every answer |
| | [valkey-comparison](valkey-comparison.md) | Setting Valkey up in its own favour |
| | [earlier-scale](earlier-scale.md) | Runs at scale that have not been repeated |
| | [traffic](traffic.md) | The first runs of the other workloads |

## Where the manual's figures come from

| Figures | Commit |
|---|---|
| [Separate machines](../docs/scale.md#the-on-sale), and the counts of [the simulator's long run](../docs/simulator.md#the-long-run) | `8e46855`; later commits change only what `status` and `/ready` say |
| [Against 0.2.0](../docs/performance.md#against-020) | `47c26fa` against `9a762b6` |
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
| The promise check passes on the release | [One bug that it found is open](final-check.md), and the long `chaos` is from before the last fixes | [A pipeline's date](bugs/new-pipeline-stalls-twice.md) | Repeat `chaos` |
| `.ci/run` passes five times in a row, twice beside 16 busy loops, and `cargo test` on 2 cores | Not shown. Some tests [of nodes](bugs/new-node-tests-on-a-stalling-machine.md) and [of the crates](bugs/new-tests-on-a-stalled-machine.md) fail on a machine that stalls. | They bound times | Move those bounds to the simulator's scenarios |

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

- Neither simulator has run 100,000 seeds since data moved to disk and restarts kept their proofs. Shorter searches found a few failing seeds: [freezes](freezes-add-up.md), a bad block on the only current copy, and seed 1,000,000,445, whose bad block is not traced.
- The simulator does not notice a removed [lease](witnesses.md). Only unit tests guard that rule.
- An independent tester checked data on disk through 401 faults, but with no clock faults, no loss of unsynced pages, and at most 1.5 GB a node.
- Another checked restarts on the same boot, five copies and witnesses, but not `force-election` or `recover` during a lease. It lost writes only with two old folders among five copies, and has not tested [that fix](restarts-on-the-same-boot.md#a-folder-that-is-known-to-have-gone-back).
- `power_losses_during_checkpoints_lose_no_seat` waited in vain for a checkpoint in two CI runs of three, beside the tests that write gigabytes. Its fake disk makes a call for each 4 KiB, and those took up to 7 ms on a busy disk. That is the likely cause, but it is not proven. CI now runs the unchanged test alone.
- Of the 26 full-size tests, 23 passed on `69380f6`, mostly beside other load. One of those, the replica that takes a tenth, failed beside the whole test suite, and passed alone. [Two of isolation's](bugs/k74-crowds.md) failed.
  `a_node_loading_4_gb_refuses_every_stream` failed 5 runs of 5, once on a quiet machine. In the four that were read, its fill got `MOVED`, which it does not follow. In three, the logs show a node called slow for a sync of 276 to 1,055 ms. So it has shown nothing about loading on this release.
- The whole of `scripts/mutations` has not been run on this release, nor the kinds of fault of seed 71 in that order.
- At a load average of 130 on 32 cores, the tests of a loader that outruns the links failed half of their runs, before [one cause](bugs/new-late-write-on-a-quiet-shard.md) was fixed. Near 190, a chaos test had answers of 2.5 s, and a `force-election` timed out.
- Each follower's cost in p99, alone, on separate machines.
- The test of a resumed snapshot against `3d89793`, which has no such feature.
- The short `deep_pipelines` test fails on 2 busy cores with a bystander of 8 connections. It has 32, each 8 deep, and only the full size has 8.

### Code to simplify

- Two scenarios in `observers.rs` share their last seven lines. `Timekeeper::review` should be split into its starts and its ends.
- `impl Replicator` spans 15 files and `impl Shard` five. Each concern should be a type with its own state.
- There are two RESP parsers and client ports, and two traits for embedders. Ids are aliases of `u64`. Three types are called `Slot`.
- The server links `chaos` and `bench`, and `runtime` names the seat store as a folder's default owner.
