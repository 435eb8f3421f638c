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
| | [short-absences](short-absences.md) | Send the missed records first, from files on the active, and queue the streams that wait |
| | [embedding](embedding.md) | An application is a table and a router, and a table on disk follows the log |
| | [gateway](gateway.md) | One address, and a logged fence in place of resends, so that no write applies twice |
| | [databases](databases.md) | Databases 1 to 15 are prefixes in one slot each, so plain programs may mix any keys |
| | [client-caching](client-caching.md) | Keys are registered before their read, and invalidated when a change is staged or the active is in doubt |
| | [audit-log](audit-log.md) | Refusals and admins' actions are logged at a bounded rate, and admins and certificates are named by rules |
| | [kubernetes](kubernetes.md) | A script prints the objects from `init`'s folder, so racks are zones and the cluster can grow |
| | [java-go-and-carts](java-go-and-carts.md) | What Jedis needs, and two-phase commit for a cart in several slots |
| | [functions](functions.md) | Libraries live beside the users in the map, and a call is a script |
| | [everyday-commands](everyday-commands.md) | Valkey's own formats for sketches, places and payloads, and an export |
| | [standby](standby.md) | Turns in the map and in each log decide which of two sites sells |
| | [formats-of-0.8.0](formats-of-0.8.0.md) | What changes, runs and snapshots need for cheap upkeep, gateways and a standby |
| | [formats-of-0.9.0](formats-of-0.9.0.md) | One new cluster version, and optional fields for the rest |
| | [which-site-sells](which-site-sells.md) | Every step between two sites is conditional on what it read |
| | [one-order-of-rules](one-order-of-rules.md) | Tables check that a request was admitted by the current users and functions |
| | [session-memory](session-memory.md) | Gateways' sessions have one bound for a node, and go with no further write |
| | [one-way-for-messages](one-way-for-messages.md) | A gateway's messages take one path, and events carry their place |
| | [blocking-reads-at-a-gateway](blocking-reads-at-a-gateway.md) | The node decides about the list, and the gateway about its client |
| | [older-programs](older-programs.md) | Run beside the last release only |
| | [tail](tail.md) | A consumer is a replicator that counts for nothing |
| Control | [elections](elections.md) | When an election may be decided |
| | [failure-detection](failure-detection.md) | Telling a dead node from a slow one |
| | [sick-nodes](sick-nodes.md) | Compare delays with the second slowest peer, and hand over without the disk |
| | [weights](weights.md) | One weight for each node, in place of the detectors of narrow networks |
| | [placement](placement.md) | Few peers, contiguous actives, few moves |
| | [control-plane](control-plane.md) | Raft elections, and the map's way to the nodes |
| | [forgetful-voters](forgetful-voters.md) | Raft voters with old or empty disks |
| | [identity](identity.md) | Founding by command, and telling a node from its copy |
| | [founding-token](founding-token.md) | `found` uses up a file, so that losing it is safe |
| | [lineages](lineages.md) | The operator states a cluster's identity: moves, recoveries and fences |
| | [provenance](provenance.md) | Registrations tell an old disk from one that has run with snapshots |
| | [recover-command](recover-command.md) | What `move` and `recover` confirm, and how backups follow a lineage |
| | [upgrade-command](upgrade-command.md) | Why folders of earlier releases serve only after a command |
| | [restarts-on-the-same-boot](restarts-on-the-same-boot.md) | A restart with no reboot is like a pause |
| | [trusting-the-boot-record](trusting-the-boot-record.md) | Why that now takes a setting or an operator's word, and what shows a revert |
| | [forced-leases](forced-leases.md) | A forced election outwaits the old active |
| | [boots-beside-a-lost-clock](boots-beside-a-lost-clock.md) | What time is after most machines boot beside a frozen one |
| | [old-machines](old-machines.md), [two-old-disks](two-old-disks.md), [heard-marks](heard-marks.md) | What no node can tell apart, and what it can |
| | [bad-blocks](bad-blocks.md) | A bad block costs at most its own keys |
| | [gaps-in-runs](gaps-in-runs.md) | A run opens with any number of bad sectors |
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
| | [cluster-time-rules](cluster-time-rules.md) | The exact rules, and where the 100 ms go |
| | [shared-rounds](shared-rounds.md) | Packets of a large cluster, and two collectors that ask the time for all |
| | [clock-limits](clock-limits.md) | The seeds in which the lag rose, the proofs of what is left, and the wait for NTP |
| | [freezes-add-up](freezes-add-up.md) | Why many freezes on slow links leave cluster time behind |
| | [repeated-times](repeated-times.md) | Why the map cannot tell a backup that a time came twice, and what a backup does when the nodes have forgotten |
| | [boot-record](boot-record.md) | What a machine remembers between processes, and `reset-clock` |
| | [who-counts](who-counts.md) | Which members count, and where a new process gets its time |
| Speed | [speed](speed.md) | One replicator against shards that share nothing, and the thread that was really full |
| | [whole-sale](whole-sale.md) | The benchmark of long holds on a full store, its roofline, and what to fix first |
| | [where-the-time-goes](where-the-time-goes.md) | The same on eight servers: each phase, each server, and why the last were last |
| | [one-pace](one-pace.md) | The roofline, and a pace for nodes that are short of cores, since deleted |
| | [one-loop](one-loop.md) | One thread for a node with one core, and what makes the tail |
| | [workers](workers.md) | One loop that spreads its stages over more cores as the load grows |
| | [patient-clients](patient-clients.md) | Longer cycles once a trial shows that they cost no rate, and what twice the cores give |
| | [backlogs](backlogs.md) | A worker helps one that is behind, and a large node keeps a core for its links |
| | [slowest-requests](slowest-requests.md) | Upkeep yields to requests, workers keep to their cores, and why cycles are spaced no further |
| | [sizes](sizes.md) | A change says how much the data grows, so no copy reads a key for its size |
| | [eviction](eviction.md) | Sold seats and replicas' items leave memory before holds and keys in use |
| | [real-holds](real-holds.md) | Where the time goes with the customer's holds, what each step gained, and what stands in the way |
| | [fingerprints](fingerprints.md) | Evicted holds are confirmed and released with no read |
| | [upkeep-cpu](upkeep-cpu.md) | Eviction reads each item once, and what did not make rounds cheaper |
| | [folding](folding.md) | Replicas that fold their changes, and longer rounds |
| | [returns](returns.md) | What requests wait for after a kill, a return and a drain, and why actives do not go back sooner |
| | [room-for-faults](room-for-faults.md) | What a kill, a return, a drain and moves cost beyond their CPU, and how weights came to settle |
| | [balance-by-room](balance-by-room.md) | A smaller balancer, which goes by idle time, and why verdicts do not wait for room |
| | [uneven-servers](uneven-servers.md) | Why a server with stolen cores kept its actives, and why the brake passed for a slow disk |
| | [warm-replicas](warm-replicas.md) | Why folding was deleted, a first try at pacing handovers, and gentler lending |
| | [link-cpu](link-cpu.md) | What a record costs on the links, and why frames are not acknowledged whole |
| | [early-holds](early-holds.md) | How the allowances for clocks add up, and what can still mistime a hold |
| | [witnesses](witnesses.md) | Asking fewer members for the time, and reads in one round trip |
| | [unpipelined-clients](unpipelined-clients.md) | The kernel is the limit, and io_uring saves too little |
| | [tls-handshakes](tls-handshakes.md) | Handshakes on their own threads, newest first |
| | [request-age](request-age.md) | What replaced the port's guesses at a request's age |
| | [node](node.md) | One owner for each table, spare threads for slow jobs, and sends that are held back |
| | [one-machine](one-machine.md) | Checkpoints that never pause, the number of shards, and a disk that eight nodes share |
| | [scheduler](scheduler.md) | Lanes by a connection's mean cost, and what crowds did to the old and the new order |
| | [batches](batches.md) | Cheap requests and changes run with no job each |
| | [overload](overload.md) | Backlogs wait in the port, which refuses them only in time that the shards can spare |
| | [admission](admission.md) | One list of reasons to wait, and four ways in which overload fed itself |
| | [threads](threads.md), [pacing](pacing.md) | What that replaced: lent tables, and pauses between turns |
| | [slow-requests](slow-requests.md) | Interrupts, page faults and handbacks: where the tail came from |
| | [table-cpu](table-cpu.md) | Hints into the second level of the cache, the worth of huge pages, and decoding a change once |
| | [table-misses](table-misses.md) | Slabs for small items, prefetched filters, and paced eviction |
| | [cold-connections](cold-connections.md) | The port prefetches connections; one hot key; every workload beside 0.7.0 |
| | [tables](tables.md) | Shared items in copy-on-write pages, and the allocator |
| | [rows](rows.md) | Large hashes as rows, the tree that holds them, and how to add a type |
| | [panics](panics.md) | What a bug that one request reaches may cost, and how a failed copy is rebuilt |
| | [memory-limit](memory-limit.md) | A limit on live data, a ceiling on the process, and blind compaction |
| | [disk-bandwidth](disk-bandwidth.md) | Trickling checkpoints, a compressed log, and a thin disk |
| | [store-io](store-io.md) | Direct I/O and reused segments |
| | [checkpoints](checkpoints.md) | Deltas against whole images, and catch-up of a hot partition |
| | [sorted-runs](sorted-runs.md) | Our own files against RocksDB and fjall, and what reading from disk will need |
| Storage | [store-recovery](store-recovery.md) | Telling a torn log from a damaged one |
| | [exact-sizes](exact-sizes.md) | One ledger for a table's size |
| | [merges-for-memory](merges-for-memory.md) | Merges also start for the indexes that they free |
| | [load-counts-as-a-sync](load-counts-as-a-sync.md) | Why a copy stayed proven after it lost a write that it had loaded |
| | [lookups](lookups.md) | Keys on disk are read as their requests arrive, with no thread |
| | [reads-from-disk](reads-from-disk.md) | Tables over runs: eviction, repeated jobs, ranks, scans and expiry |
| | [upkeep](upkeep.md) | Checkpoints and merges get time by their debt, and merges go by level |
| | [even-rounds](even-rounds.md) | A round frees the log as it goes and never waits for the brake, and replay goes in groups |
| | [merges](merges.md), [copies-as-files](copies-as-files.md) | Merging runs, a full disk, and catch-up from files |
| | [collection-types](collection-types.md) | Sorted sets, sets, lists and streams as rows |
| | [blocking-reads](blocking-reads.md) | A blocking read is a series of ordinary requests |
| | [expiry-from-lists](expiry-from-lists.md) | Holds on disk expire with no lookups: lists of deadlines, and a second filter |
| | [field-expiry](field-expiry.md) | The expiry of a hash's fields |
| Clients | [client-port](client-port.md) | Batches, order and push-back |
| | [typed-refusals](typed-refusals.md) | A refusal is a type until the port writes it |
| | [stopping](stopping.md) | What a planned stop still starts, and when it closes |
| | [pipeline-order](pipeline-order.md) | A refusal stops what is behind it, and a pipeline is never told to try again |
| | [dead-node-reminders](dead-node-reminders.md) | Telling libraries about a dead node, since undone |
| | [events](events.md) | Messages ride on replies, and the copy that staged a change tells of it |
| | [lost-messages](lost-messages.md) | A subscriber that may have missed a message is disconnected |
| | [listings](listings.md) | Why a library's listing is refused once anything has moved |
| | [script-time](script-time.md) | Celery and BullMQ with no settings, and more time for a user's scripts |
| | [lua](lua.md) | Sandboxed, bounded scripts |
| | [watch-modes](watch-modes.md) | The login says whether a transaction needs its watch |
| | [noisy-clients](noisy-clients.md) | What costly clients do to the others, before and after the rebuilt node |
| Operations | [status-and-verify](status-and-verify.md) | Status and verify run in the client |
| | [flush-fence](flush-fence.md) | A flush deletes only what is older than itself |
| | [backup](backup.md) | Store the stream, ask the nodes what is acknowledged, and restore as a client |
| | [monitoring](monitoring.md) | Time requests by the turn, and sample keys by the second |
| | [access](access.md) | Two passwords, certificates that name a node, reloading, and full ports |
| | [users](users.md) | Users live in the map, and are checked in one place |
| | [containers](containers.md) | Three pods, the boot record's place, and the trial in namespaces |
| | [import](import.md) | Plain scans of the source, and a check before anything is written |
| | [bulk-write-fence](bulk-write-fence.md) | The nodes refuse the writes of a `restore` or `import` that is over |
| | [manual](manual.md), [rules-in-full](rules-in-full.md) | A short manual, and where its details went |
| | [switches](switches.md) | What is off by default, and why |
| | [tls-provider](tls-provider.md) | aws-lc-rs |
| Checking | [simulator](simulator.md) | How the simulator judges a run |
| | [simulator-faults-and-hardware](simulator-faults-and-hardware.md) | Faults aimed at one commit or read, five copies, bandwidth, disks and memory limits |
| | [quick-ci](quick-ci.md) | How CI shares the machine among the tests, and keeps their ports apart |
| | [steady-tests](steady-tests.md) | Files in memory, set-ups that resend, two flakes traced, and stages that overlap |
| | [scripted-peer](scripted-peer.md) | The stream promises on real nodes |
| | [known-failures](known-failures.md) | Fifty failures of other systems, as tests |
| | [chaos](chaos.md) | Checking the promises from the clients' side |
| | [one-checker](one-checker.md) | One model and one set of rules for chaos runs and the simulator |
| | [replaced-tests](replaced-tests.md) | A second reader's verdict on each test that changed |
| | [full-size-tests](full-size-tests.md) | The tests that CI does not run, and how they last ran |
| | [audit](audit.md) | Assumptions, defaults and the bugs that a fresh reader found |
| | [admitted-risks](admitted-risks.md) | Each admitted risk and loosened check, judged |
| | [unsafe-code](unsafe-code.md) | What the unsafe code rests on, and one data race |
| | [limits-and-bugs](limits-and-bugs.md) | Telling a limit from a bug or a library's quirk, and the promises that other pages took back |
| | [final-check](final-check.md) | The promise check on the finished code |
| | [promise-check](promise-check.md) | The promises of 0.8.0, checked against what clients saw, and those that were not |
| Measuring | [load-generator](load-generator.md) | A load that checks every answer |
| | [valkey-comparison](valkey-comparison.md) | Setting Valkey up in its own favour |
| | [figures-0.6.0](figures-0.6.0.md) | Every target for speed and storage, met or missed, and what to try next |
| | [separate-servers](separate-servers.md) | Power cuts, three sites, and turns with 0.5.0 on 8 and 32 servers |
| | [cost-of-fixes](cost-of-fixes.md) | What the fixes since 0.6.0 cost in speed |
| | [cost-of-the-fixes-after-0.8.0](cost-of-the-fixes-after-0.8.0.md) | What the fixes after 0.8.0 cost in speed |
| | [cost-of-the-fixes-after-0.8.0](cost-of-the-fixes-after-0.8.0.md) | The same for the fixes since 0.8.0 |
| | [seeds-of-0.7.0](seeds-of-0.7.0.md) | The long runs of both simulators before 0.7.0 |
| | [checks-of-0.7.0](checks-of-0.7.0.md) | The last checks before 0.7.0, and those that failed |
| | [long-tests-of-0.8.0](long-tests-of-0.8.0.md) | The simulators' searches, recovery times, 48 nodes and the mutations |
| | [checks-of-0.8.0](checks-of-0.8.0.md) | What testers tried against the fixes of 0.8.0, and what they found |
| | [checks-of-0.9.0](checks-of-0.9.0.md) | What testers tried against the fixes of 0.9.0, and what is unchecked |
| | [seeded-checks](seeded-checks.md) | Seeded checks of requests, folds and space |
| | [earlier-scale](earlier-scale.md), [earlier-figures](earlier-figures.md), [earlier-targets](earlier-targets.md) | The figures and missed targets of earlier releases |
| | [earlier-performance](earlier-performance.md) | Every run of 0.6.0 beside 0.5.0 and Valkey, and of the tools |
| | [traffic](traffic.md) | The first runs of the other workloads |

## Where the earlier figures come from

| Figures | Commit |
|---|---|
| [Performance](earlier-performance.md) and [other traffic](earlier-performance.md#workloads) | `ff51c59e`, `caf7f865` and `39fbe91a`, against `7b301d6` |
| [Separate machines](separate-servers.md#the-figures-of-060) | `ff51c59e`, against `7b301d6` |
| [Subscribers](earlier-performance.md#what-subscribers-cost) and [loading](earlier-performance.md#loading) | About `1f1e705` |
| [Tail](earlier-performance.md#followers), and [backup and restore](earlier-performance.md#backup-and-restore) | Between `3e201bd` and `39d09c9` |
| [Sick nodes](sick-nodes.md#the-later-trials) | `1493f1c` |

## Targets still missed

| Area | Missed | More |
|---|---|---|
| Speed | [Those of 0.9.0](real-holds.md#what-stands-in-the-way). 700,000 writes/s at a p99 of 20 ms on 8 cores, or on eight separate servers. One hot key and an idle write are slower than 0.7.0's. A gateway's core passes 45,000 to 60,000 unpipelined requests, against 80,000. | [cold-connections](cold-connections.md), [where-the-time-goes](where-the-time-goes.md) |
| Overload | A lost zone at the peak, real holds through a crash at 350,000 writes/s, a backlog after restarts, and 48 nodes on one machine | [where-the-time-goes](where-the-time-goes.md#a-zone-goes-dark-with-real-holds), [backlogs](backlogs.md), [long-tests-of-0.8.0](long-tests-of-0.8.0.md) |
| Standby | The source's p99 rises by 25 to 47%, against a tenth. | [standby](standby.md#speed) |
| Storage | Disk bytes a write, the speed of a refill, and the outage on full cores. Five minutes beside 5 GB were not run. | [figures-0.6.0](figures-0.6.0.md#the-targets-for-storage) |
| Failures | While a zone catches up, p99 is 1.64 times what it was, against 1.5. Between sites, small servers wait over 30 ms. | [three-regions](three-regions.md), [separate-servers](separate-servers.md) |
| Load | A few of a weak node's actives keep moving. The write pace was not replaced. | [weights](weights.md), [write-credit](write-credit.md) |
| Collections | One line takes 83,000 to 95,000 joins a second, against 100,000. Writes to large keys are slower than Valkey's. | [collection-types](collection-types.md) |

[Earlier releases](earlier-targets.md) missed others.

### Checks still owed

- The simulators have had [about a seventh of their long search](long-tests-of-0.8.0.md). One [full-size test](full-size-tests.md) fails, and two failed once and are not traced.
- `.ci/run` has not passed five times in a row on one commit, nor beside 16 busy loops. `cargo test` has not been run on 2 cores.
- Only a third of the mutations were [run on 0.7.0](checks-of-0.7.0.md).
- `power_losses_during_checkpoints_lose_no_seat` has waited in vain for a checkpoint beside the tests that write gigabytes. A busy disk is the likely cause, but that is not proven.
- Each follower's cost in p99, alone, on separate machines.
- The short `deep_pipelines` test fails on 2 busy cores with a bystander of 8 connections. It has 32, each 8 deep, and only the full size has 8.

### Code to simplify

- Two scenarios in `observers.rs` share their last seven lines. `Timekeeper::review` should be split into its starts and its ends.
- `impl Replicator` spans 15 files and `impl Shard` five. Each concern should be a type with its own state.
- There are two RESP parsers and client ports, and two traits for embedders. Ids are aliases of `u64`. Three types are called `Slot`.
- The server links `chaos` and `bench`, and `runtime` names the seat store as a folder's default owner.
