# Journal

One file for each decision: the problem, the options with their numbers, and the wrong guesses. And one for each [bug](#bugs).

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

## Bugs

Rank 1 loses confirmed data, sells a seat twice, misleads about lost data, or stops a node. Rank 2 is any other wrong answer, or an
outage or hang. Rank 3 is the rest. Files named `k` and a number were known at `9a762b6`; those named `new` were found later. The testers are all models.

| Rank | State | Bug |
|---|---|---|
| 2 | Partly fixed | [phpredis 5.3 crashes when a node is added or returns](bugs/k40-phpredis-crashes.md) |
| 1 | No fix exists | [phpredis runs half of a transaction when its node fails](bugs/new-phpredis-splits-a-transaction.md) |
| 2 | Partly fixed | [Many freezes on slow links leave cluster time behind](freezes-add-up.md) |
| 2 | Partly fixed | [A restart just after another node's death stopped the cluster](bugs/k52-restart-after-a-death.md) |
| 2 | Open | [Unexplained pauses on overloaded machines](bugs/k73-unexplained-pauses.md) |
| 2 | Fixed | [A node that returns with an empty disk is given waiting moves, and passes its limit](bugs/new-empty-disk-takes-waiting-moves.md) |
| 2 | Partly fixed | [A command with an unknown outcome can take effect when the Raft majority returns](bugs/new-failed-command-commits-late.md) |
| 2 | Fixed | [A hot key's readers get a healthy node called slow](bugs/new-hot-reads-called-slow.md) |
| 2 | Open | [A node that is cut off loses its vote, and cannot stand in for one that dies meanwhile](bugs/new-live-voter-demoted.md) |
| 2 | Partly fixed | [On slow disks that a loader fills, other clients' small writes wait](bugs/new-loader-fails-small-writes.md) |
| 2 | Fixed | [A narrowed uplink is named late under large writes](bugs/new-narrow-uplink-named-late.md) |
| 2 | Fixed | [A node with a narrow uplink is not named if clients wait for their answers](bugs/new-narrow-uplink-not-named.md) |
| 2 | Fixed | [When all lines are equal and full, the loader's node is called slow](bugs/new-overload-on-equal-lines-called-slow.md) |
| 2 | Partly fixed | [Large writes are refused when most disks are very late](bugs/new-pace-collapses-on-slow-commits.md) |
| 2 | Partly fixed | [A stall of a second makes a returning node pass its memory limit for good](bugs/new-passing-stall-fills-node.md) |
| 2 | Partly fixed | [The end of a long pipeline can be answered after 2.9 s](bugs/new-pipeline-stalls-twice.md) |
| 3 | No fix exists | [A plain transaction was dropped with nil, long after a redirected `WATCH`](bugs/new-plain-transaction-gets-nil.md) |
| 2 | Open | [While a clock is in doubt, a read of many ending holds is refused](bugs/new-reads-of-a-row-starve.md) |
| 2 | Fixed | [Clients that retry hide a narrow uplink](bugs/new-retries-hide-a-narrow-uplink.md) |
| 2 | Partly fixed | [One slow wall clock delays or refuses holds, with all nodes up](bugs/new-slow-clock-delays-holds.md) |
| 3 | Partly fixed | [With many partitions, the log outgrows its bound](bugs/k70-log-outruns-rounds.md) |
| 3 | Partly fixed | [Crowds cost more than the full-size tests allow](bugs/k74-crowds.md) |
| 3 | Partly fixed | [Beside a dead node, `TIME` can stay refused though the wall clocks are equal](bugs/new-equal-clocks-refuse-time.md) |
| 3 | Partly fixed | [A frozen node among the seeds holds up new phpredis and redis-rb clients](bugs/new-frozen-seed-holds-up-clients.md) |
| 3 | Partly fixed | [node-redis fails a few commands with no key when a drained node stops](bugs/new-node-redis-keyless-errors.md) |
| 3 | Partly fixed | [Four tests of real nodes failed on a machine that stalled](bugs/new-node-tests-on-a-stalling-machine.md) |
| 3 | Open | [phpredis shuns a node that has restarted](bugs/new-phpredis-shuns-a-restarted-node.md) |
| 3 | Open | [Pipelines of node-redis and valkey-glide can raise `MOVED`](bugs/new-pipelines-raise-moved.md) |
| 3 | No fix exists | [A quiet client meets a removed node's closed port](bugs/new-quiet-client-misses-farewell.md) |
| 3 | Fixed | [`rebalance --add` waits for good if the new node fills](bugs/new-rebalance-waits-for-added-node.md) |
| 3 | Fixed | [A survivor's restart gives away some of the room kept for a forced election](bugs/new-restart-frees-kept-room.md) |
| 3 | Open | [A slow but steady reader is closed while memory for replies is short](bugs/new-steady-reader-is-closed.md) |
| 3 | Partly fixed | [Sharded subscribers of valkey-py and iovalkey do not follow a move](bugs/new-subscribers-that-do-not-follow.md) |
| 3 | Partly fixed | [Tests of the crates failed on a machine that stalls](bugs/new-tests-on-a-stalled-machine.md) |
| 3 | Partly fixed | [Another program's write into the open log file is not noticed](bugs/new-write-to-open-log-unnoticed.md) |
| 1 | Fixed | [A copy stayed proven though it had lost a write that it had loaded](load-counts-as-a-sync.md) |
| 1 | Fixed | [Two processes behind one host name both voted](bugs/new-displaced-process-votes.md) |
| 1 | Fixed | [Setting slow clocks right in a rolling restart, beside a dead node, ends holds early](bugs/new-restarts-beside-a-dead-node-end-holds.md) |
| 1 | Fixed | [After a takeover, the old log could win the new era's term](bugs/new-old-log-takes-the-new-term.md) |
| 1 | Fixed | [A library that moves to another connection leaves its `WATCH` behind](bugs/new-watch-left-behind.md) |
| 1 | Fixed | [Drill folders for most of the voters serve the drill's data](bugs/new-two-drill-folders.md) |
| 1 | Fixed | [A forced copy of one node's disk stops the healthy cluster](bugs/new-forced-copy-stops-cluster.md) |
| 1 | Fixed | [A first write just as two sides of a takeover meet stops nodes of both](bugs/new-first-write-at-the-meeting.md) |
| 1 | Fixed | [Holds end early when nodes restart after NTP has set their clocks forward](bugs/k01-restart-after-a-step.md) |
| 1 | Fixed | [Holds end early when the cluster grows after a step of the clocks](bugs/k02-growth-after-a-step.md) |
| 1 | Fixed | [A hold until a given time was sold twice after most wall clocks were set back](bugs/k03-absolute-hold-after-step-back.md) |
| 1 | Fixed | [A hold that a frozen node had started ended early](bugs/k04-inherited-short-hold.md) |
| 1 | Fixed | [`TIME` was wrong on a node whose clock was right](bugs/k05-time-with-slow-clock.md) |
| 1 | Fixed | [A restore's or an import's writes arrive after it has returned](bugs/k14-late-bulk-writes.md) |
| 1 | Fixed | [A stalled restore wakes and overwrites live data](bugs/k15-stalled-restore-wakes.md) |
| 1 | Fixed | [A backup said "complete" for a moment that it could not restore](bugs/k16-run-adds-no-moment.md) |
| 1 | Fixed | [A backup was "complete" beside a cluster whose writes it did not have](bugs/k17-complete-beside-another-cluster.md) |
| 1 | Fixed | [A drop on a machine with a fast clock destroyed recent moments](bugs/k18-drop-by-own-clock.md) |
| 1 | Fixed | [After the follower's machine was frozen, a restore had later writes](bugs/k19-frozen-follower.md) |
| 1 | Fixed | [With a slow or frozen node, a restore had later writes](bugs/k20-unvouched-times.md) |
| 1 | Fixed | [An import through a balancer, or from a replica, is wrong](bugs/k21-import-from-several-servers.md) |
| 1 | Fixed | [An import makes its source evict live holds](bugs/k22-import-evicts-holds.md) |
| 1 | Fixed | [An import misses a write if the source then saves](bugs/k23-import-misses-writes.md) |
| 1 | Fixed | [`--overwrite` deletes a hash that it leaves out](bugs/k24-overwrite-deletes-left-out.md) |
| 1 | Fixed | [A watched transaction was resent without its watch](bugs/k33-watched-exec-is-resent.md) |
| 1 | Fixed | [A reminder made an older write overwrite a newer one](bugs/k34-reminder-reorders-writes.md) |
| 1 | Fixed | [`force-election` went on without nodes that were running](bugs/k43-force-beside-running-nodes.md) |
| 1 | Fixed | [A takeover's dry run said "nothing is lost", and writes were lost](bugs/k44-dry-run-promises.md) |
| 1 | Fixed | [One old disk emptied a cluster that a sole survivor had once taken over](bugs/k45-sole-survivor-restored.md) |
| 1 | Fixed | [A moved node voted beside its cut-off original](bugs/k46-twin-votes.md) |
| 1 | Fixed | [Two sides of a cluster both went on](bugs/k47-two-clusters.md) |
| 1 | Fixed | [Two disks that go back to before a failover lose writes, and the cluster says healthy](bugs/k48-two-old-disks.md) |
| 1 | Fixed | [A command that had failed ran later, after its undoing](bugs/k49-late-commands.md) |
| 1 | Fixed | [A node stopped itself while it received a large snapshot](bugs/k61-refill-stops-node.md) |
| 1 | Fixed | [Nodes that the losing side had added went on serving](bugs/new-added-nodes-outlive-their-side.md) |
| 1 | Fixed | [A survivor with an empty disk let the old site go on](bugs/new-blank-survivor-shields-old-site.md) |
| 1 | Fixed | [Clean stops just after a forward step leave it unrecorded, and holds end early](bugs/new-clean-stop-after-a-step.md) |
| 1 | Fixed | [`--accept-data-loss` accepted the loss of a node that the dry run had not listed](bugs/new-death-after-the-dry-run.md) |
| 1 | Fixed | [Two drill folders serve beside a real node that has run all along](bugs/new-drill-folders-pass-a-running-node.md) |
| 1 | Fixed | [A drop destroyed recent moments while the nodes' clocks were days ahead](bugs/new-drop-after-a-step-forward.md) |
| 1 | Fixed | [The dry run left out partitions whose survivor was still loading](bugs/new-dry-run-omits-loading.md) |
| 1 | Fixed | [`force-election` took a node with an untrusted certificate for one that was off](bugs/new-force-beside-untrusted-nodes.md) |
| 1 | Fixed | [Given-up nodes served for ever once the survivors had been replaced or moved](bugs/new-given-up-never-told.md) |
| 1 | Fixed | [An import copies one primary of a cluster, and reports success](bugs/new-import-one-address.md) |
| 1 | Fixed | [A killed restore or import could bring back a deleted key](bugs/new-killed-run-revives-keys.md) |
| 1 | Fixed | [Two sides met and both went on, after an unrelated takeover](bugs/new-later-takeover-both-go-on.md) |
| 1 | Fixed | [A minority of drill folders could take a restarted cluster over](bugs/new-minority-of-drill-folders.md) |
| 1 | Fixed | [The manual called node-redis safe for `WATCH`, and it sold seats twice](bugs/new-node-client-is-shared.md) |
| 1 | Fixed | [`force-election` said "nothing was changed" after it had given nodes up](bugs/new-nothing-changed-after-takeover.md) |
| 1 | Fixed | [Two old nodes, forced to read their data, stopped the survivor that served](bugs/new-old-nodes-outrank-a-survivor.md) |
| 1 | Fixed | [redis-py before 8.2 lost its `WATCH`, and a seat was sold twice](bugs/new-old-redis-py-loses-its-watch.md) |
| 1 | Fixed | [The real cluster stopped for an old site that had never known its survivors](bugs/new-old-site-from-snapshots.md) |
| 1 | Fixed | [Nodes that version 0.2.0 had given up were never looked for](bugs/new-old-takeovers-not-looked-for.md) |
| 1 | Fixed | [redis-rb followed a `MOVED` away from its `WATCH`, and sold a seat twice](bugs/new-redis-rb-follows-moved-from-its-watch.md) |
| 1 | Fixed | [Two restarts that set the clocks forward, beside one cut link, ended holds early](bugs/new-restarted-clock-hides-step.md) |
| 1 | Fixed | [A step back that takes cluster time to just before 1970 could end a hold early](bugs/new-step-back-to-1970.md) |
| 1 | Fixed | [After the clocks were set back, a restore could give the wrong turn of a time](bugs/new-time-that-came-twice.md) |
| 1 | Fixed | [Two drops at once could destroy a backup on some S3 servers](bugs/new-two-drops-at-once.md) |
| 1 | Fixed | [Two followers and a drop still destroyed a backup where S3 was slow](bugs/new-two-followers-on-slow-s3.md) |
| 1 | Fixed | [Two followers and a drop destroyed a backup on some S3 servers](bugs/new-two-followers.md) |
| 1 | Fixed | [A lone stale node stopped survivors that it had never heard of](bugs/new-unknown-survivors-yield.md) |
| 1 | Fixed | [A cluster stopped for a forced node that it had removed, if they met while it restarted](bugs/new-winner-restarts.md) |
| 1 | Fixed | [A lone old node outranked the real cluster, which stopped](bugs/new-word-outranks-cluster.md) |
| 1 | Fixed | [Wrong clocks that were outvoted one at a time spoiled a backup](bugs/new-wrong-clocks-in-turn.md) |
| 2 | Fixed | [One emptied disk stops a partition whose other copy was never filled](bugs/new-unfilled-copy-counts-as-lost.md) |
| 2 | Fixed | [A long request waits over 2 s behind hundreds of uploads](bugs/new-long-request-waits-behind-uploads.md) |
| 2 | Fixed | [Fresh requests are refused 1.5 s after a burst](bugs/new-fresh-requests-get-a-bursts-date.md) |
| 2 | Fixed | [A node that had lost only its control connections kept its clients](bugs/new-control-cut-keeps-clients.md) |
| 2 | Fixed | [One old disk keeps a cluster from electing after a move back](bugs/new-old-disk-holds-back-move-back.md) |
| 2 | Fixed | [A removed founder's entry ties a drill to its original](bugs/new-drill-tied-by-removed-founder.md) |
| 2 | Fixed | [A drill's `backup` was accepted once the nodes that gave it away stopped answering](bugs/new-drill-passes-the-backups-wait.md) |
| 2 | Fixed | [Overdue holds refused buyers beside one slow clock](bugs/k06-slow-clock-bare-majority.md) |
| 2 | Fixed | [Holds lasted for hours beside one fast clock](bugs/k07-fast-clock-bare-majority.md) |
| 2 | Fixed | [A leap of one machine's clocks made a few holds last as much longer](bugs/k08-leap-lengthens-holds.md) |
| 2 | Fixed | [After a freeze, `PTTL` was too high and overdue seats refused buyers](bugs/k09-pttl-after-freeze.md) |
| 2 | Fixed | [An absolute hold taken after a forward step ends late by the whole step](bugs/k10-absolute-hold-after-a-step.md) |
| 2 | Fixed | [Added nodes that hold no copy stop every hold when they are switched off](bugs/k11-empty-members-stop-holds.md) |
| 2 | Fixed | [An active that reaches a replica, but not most members, refuses holds for good](bugs/k12-active-without-most-members.md) |
| 2 | Fixed | [A drop that ran out of room left the backup's disk full](bugs/k25-drop-fills-the-disk.md) |
| 2 | Fixed | [A drop that root ran locked the follower out](bugs/k26-drop-as-root.md) |
| 2 | Fixed | [A backup of large hashes cannot be restored on busy cores](bugs/k27-restore-of-large-hashes.md) |
| 2 | Fixed | [`tail` and a follower waited for ever beside a cluster that had lost its data](bugs/k28-observer-waits-for-ever.md) |
| 2 | Fixed | [A restarted node gave out an empty slot map](bugs/k35-empty-slot-map.md) |
| 2 | Fixed | [A node that was cut off from its peers kept its clients](bugs/k36-cut-off-node-keeps-clients.md) |
| 2 | Fixed | [`EVALSHA` at the wrong node got `NOSCRIPT`](bugs/k37-noscript-hides-moved.md) |
| 2 | Fixed | [Commands with no key were redirected by a node with no actives](bugs/k38-keyless-commands-moved.md) |
| 2 | Fixed | [A script could tear its reply](bugs/k39-weak-table-reply.md) |
| 2 | Fixed | [After a cut, one connection's messages arrived out of order](bugs/k50-messages-out-of-order.md) |
| 2 | Fixed | [A Raft leader that nobody could dial stayed the leader](bugs/k51-deaf-leader.md) |
| 2 | Fixed | [`rebalance --add` and `--cancel` hang while a rebuild waits for memory](bugs/k53-add-beside-a-waiting-rebuild.md) |
| 2 | Fixed | [A node in a crash loop undoes its own rebuild at every start](bugs/k54-crash-loop-undoes-rebuild.md) |
| 2 | Fixed | [After a crash loop, a node gets its actives back only after 64 s](bugs/k55-actives-return-late.md) |
| 2 | Fixed | [`/ready` is 200 on a node that is far behind, or cut off with one other](bugs/k56-ready-while-behind.md) |
| 2 | Fixed | [Moving the founders one by one locked the last one out](bugs/k57-founders-move.md) |
| 2 | Fixed | [A node with another `partitions` is added, and panics or hides](bugs/k58-wrong-partition-count.md) |
| 2 | Fixed | [One dry run took 3 GiB on the leader](bugs/k59-unbounded-dry-run.md) |
| 2 | Fixed | [A founding could split, and a takeover could drop a partition that had just moved](bugs/k60-split-founding-and-late-map.md) |
| 2 | Fixed | [After a failover, small partitions waited for a rebalance](bugs/k62-failover-behind-a-move.md) |
| 2 | Fixed | [A bulk loader stops buyers in other partitions](bugs/k63-loader-stops-buyers.md) |
| 2 | Fixed | [One busy hash tag gets well nodes called slow in turn](bugs/k64-hot-tag-moves-actives.md) |
| 2 | Fixed | [Small requests make a node pass its memory bound](bugs/k65-small-requests-take-much.md) |
| 2 | Fixed | [Large requests, or many TLS connections, make a node pass its memory bound](bugs/k66-large-requests-and-tls.md) |
| 2 | Fixed | [A returning node passes its memory bound, and a slow `tail` makes writers get `OOM`](bugs/k67-returning-node-and-slow-observer.md) |
| 2 | Fixed | [Deleting a hash's fields frees no memory](bugs/k68-deleting-fields-frees-nothing.md) |
| 2 | Fixed | [The advice to bring a node back first could sell a seat twice](bugs/new-advice-to-bring-a-node-back-ends-holds.md) |
| 2 | Fixed | [Long requests that were answered still held up others](bugs/new-answered-long-requests-hold-the-turn.md) |
| 2 | Fixed | [A restarted replica never caught up with a large, busy partition](bugs/new-catch-up-never-ends.md) |
| 2 | Fixed | [One hung disk stops a partition whose third copy lacks memory](bugs/new-declined-copy-and-hung-disk.md) |
| 2 | Fixed | [After a power loss, a copy that lacks memory keeps its partition from failing over](bugs/new-declined-copy-blocks-failover.md) |
| 2 | Fixed | [A drain gave a busy node-redis client errors](bugs/new-drain-fails-node-redis.md) |
| 2 | Fixed | [A data folder from a drill at the cluster's former addresses is taken for the node's own](bugs/new-drill-at-former-addresses.md) |
| 2 | Fixed | [A drill's backup takes over the place of its original](bugs/new-drill-backs-up-to-the-original.md) |
| 2 | Fixed | [A data folder from a restore drill is taken for the node's own](bugs/new-drill-folder-returns.md) |
| 2 | Fixed | [Changing a large string's expiry stalled its partition](bugs/new-expire-counts-shared-value.md) |
| 2 | Fixed | [A failover took 3.4 s if one survivor was a little behind everywhere](bugs/new-failover-by-serial-snapshots.md) |
| 2 | Fixed | [A node's own disk from before a move is refused after an upgrade](bugs/new-folder-from-before-an-upgrade.md) |
| 2 | Fixed | [On slow links, repeated freezes made holds last longer](bugs/new-freezes-lose-time.md) |
| 2 | Fixed | [After a takeover, `status` says healthy while partitions have two copies](bugs/new-healthy-with-two-copies.md) |
| 2 | Fixed | [Holds taken after most clocks had stepped back lasted longer by the step](bugs/new-holds-after-step-back.md) |
| 2 | Fixed | [A healthy node whose downlink its clients fill is called slow](bugs/new-hot-uploads-called-slow.md) |
| 2 | Fixed | [`import` and `restore` failed while one node was cut off](bugs/new-import-beside-a-cut-off-node.md) |
| 2 | Fixed | [`import` and `restore` failed beside a long rebalance](bugs/new-import-beside-a-rebalance.md) |
| 2 | Fixed | [A very late disk stopped a partition whose third copy lacked memory](bugs/new-late-disk-stops-declined-partition.md) |
| 2 | Fixed | [A loader's write was admitted too late to commit](bugs/new-late-write-on-a-quiet-shard.md) |
| 2 | Fixed | [A sole survivor whose config listed only itself could not grow](bugs/new-listed-survivor-cannot-grow.md) |
| 2 | Fixed | [iovalkey's pipelines hung for ever after a restart of the cluster](bugs/new-loading-hangs-iovalkey.md) |
| 2 | Fixed | [A cluster that moves back, beside a node that missed the move, never starts](bugs/new-move-back-refused.md) |
| 2 | Fixed | [Moves to a new node that has died wait for good](bugs/new-moves-to-a-dead-newcomer.md) |
| 2 | Fixed | [A node with a narrow downlink is often not named](bugs/new-narrow-downlink-not-named.md) |
| 2 | Fixed | [A client that sold one show stayed with a dead node](bugs/new-no-reminder-for-one-show.md) |
| 2 | Fixed | [The way back failed if the side that was stopped had added a node](bugs/new-no-way-back.md) |
| 2 | Fixed | [A step forward just after a cut sent cluster time back, again and again](bugs/new-old-reading-sets-time-back.md) |
| 2 | Fixed | [Reads at its peers got a healthy node with a loader called slow](bugs/new-peers-readers-get-node-called-slow.md) |
| 2 | Fixed | [Predis stayed with a node that was cut off](bugs/new-predis-stays-with-cut-node.md) |
| 2 | Fixed | [The Raft group could stay without a leader, though all its nodes ran](bugs/new-recovery-stops-asking.md) |
| 2 | Fixed | [redis-py's transactions stayed with a frozen node for 8 s](bugs/new-redis-py-transactions-stay.md) |
| 2 | Fixed | [On a slow uplink, a refill or a move never ends](bugs/new-refill-never-ends.md) |
| 2 | Fixed | [One refused backup of the wrong cluster keeps the real one out of its place](bugs/new-refused-run-locks-the-cluster-out.md) |
| 2 | Fixed | [Reminders stalled redis-rs in partitions that a failure did not touch](bugs/new-reminder-stalls-bystanders.md) |
| 2 | Fixed | [A removed node exited before its clients had left](bugs/new-removed-node-leaves-clients.md) |
| 2 | Fixed | [A removed node confirmed messages and delivered none](bugs/new-removed-node-swallows-publish.md) |
| 2 | Fixed | [While a replacement waits, three nodes have two Raft voters](bugs/new-replacement-drops-a-vote.md) |
| 2 | Fixed | [A dead node cannot be replaced while the survivors' steady clocks differ](bugs/new-replacement-never-starts.md) |
| 2 | Fixed | [A restart let moves fill a node past its limit](bugs/new-restart-looks-empty.md) |
| 2 | Fixed | [As a node returned after a step forward, `TIME` was behind and absolute holds were late](bugs/new-returning-node-hides-step.md) |
| 2 | Fixed | [`status` took the wait for the members' time for an overload](bugs/new-round-trip-counted-as-a-queue.md) |
| 2 | Fixed | [A node that ran on through a move and back refuses the others, and nothing says to restart it](bugs/new-running-node-refuses-move-back.md) |
| 2 | Fixed | [With no fault, costly scripts beside a loader fill the log, and the node stops serving](bugs/new-scripts-fill-the-log.md) |
| 2 | Fixed | [Short stalls, seconds apart, made a returning node pass its memory limit](bugs/new-short-stalls-add-up.md) |
| 2 | Fixed | [With a slow reader, `tail` may never get to the larger partitions](bugs/new-slow-tail-starves-partitions.md) |
| 2 | Fixed | [A dozen slow uploads make an idle node refuse long writes](bugs/new-slow-uploads-hold-the-turn.md) |
| 2 | Fixed | [One stuck large write stops large writes to healthy partitions](bugs/new-stuck-write-holds-budget.md) |
| 2 | Fixed | [A survivor at a given-up node's address exits at every start](bugs/new-survivor-at-lost-address.md) |
| 2 | Fixed | [A survivor that restarted just after a takeover could serve by the lost side's map](bugs/new-survivor-follows-lost-side.md) |
| 2 | Fixed | [A restarted `tail` said that data was lost when it was not](bugs/new-tail-blames-a-replaced-active.md) |
| 2 | Fixed | [After a site was lost, the survivors were filled past their memory limit](bugs/new-takeover-overfills.md) |
| 2 | Fixed | [After `rebuild_delay`, third copies take the room that a forced election needs](bugs/new-third-copies-take-the-room.md) |
| 2 | Fixed | [Cluster time could be pushed before 1970, where no hold ended](bugs/new-time-before-zero.md) |
| 2 | Fixed | [Nodes that came back on each other's addresses never started](bugs/new-traded-addresses.md) |
| 2 | Fixed | [A backup could miss a step back of all the clocks](bugs/new-unnoticed-step-back.md) |
| 2 | Fixed | [A request that has waited can find a hold beside a write from after its end](bugs/new-waiting-request-sees-an-ended-hold.md) |
| 2 | Fixed | [A third node that starts just as it is removed never leaves](bugs/new-withdrawn-node-cannot-leave.md) |
| 3 | Fixed | [When checkpoints hang beside large checkpoint files, the folder passes its bound](bugs/new-full-log-passes-the-bound.md) |
| 3 | Fixed | [A node that is cut off keeps its sharded subscribers](bugs/new-cut-off-node-keeps-subscribers.md) |
| 3 | Fixed | [A step of decades that is taken back in a restart makes holds last 57 years](bugs/new-huge-step-mended-by-reboots.md) |
| 3 | Fixed | [`backup` can take the real cluster for a copy after a node has moved](bugs/new-real-cluster-called-a-copy.md) |
| 3 | Fixed | [A founder that moves with old entries in its config is taken for a copy](bugs/new-moved-founder-taken-for-a-copy.md) |
| 3 | Fixed | [A drill does not start while its original is paused](bugs/new-drill-waits-for-paused-original.md) |
| 3 | Fixed | [A folder from a drill that ran before the upgrade to 0.4.0 is not refused](bugs/new-drill-from-before-an-upgrade.md) |
| 3 | Fixed | [A watch that was left open costs a nameless client an error in a move](bugs/new-abandoned-watch-errors-in-a-move.md) |
| 3 | Fixed | [Scripts that call `TIME` were refused on slow links](bugs/k13-script-time-on-slow-links.md) |
| 3 | Fixed | [A backup of large hashes does not fit a cluster like its own](bugs/k29-restore-into-the-same-size.md) |
| 3 | Fixed | [A restore or a check beside a drop called a sound backup damaged](bugs/k30-restore-beside-a-drop.md) |
| 3 | Fixed | [Each restart of a follower on S3 lost half a minute of moments](bugs/k31-follower-lists-first.md) |
| 3 | Fixed | [`import` notices `CLUSTER MIGRATESLOTS` only after writing](bugs/k32-import-during-slot-migration.md) |
| 3 | Fixed | [An odd S3 prefix or answer damaged a backup, and SIGHUP killed a follower](bugs/k32-s3-answers-and-sighup.md) |
| 3 | Fixed | [Some odd transactions and scripts ended otherwise than on Valkey](bugs/k41-unlisted-differences.md) |
| 3 | Fixed | [A scan could not get past a page of very long keys](bugs/k42-scan-of-long-keys.md) |
| 3 | Fixed | [Buffers that large values grew are kept](bugs/k69-large-buffers-are-kept.md) |
| 3 | Fixed | [Many keys that lapse in one tag delay other partitions' expiry](bugs/k71-one-tag-delays-expiry.md) |
| 3 | Fixed | [An embedder's files were changed before a foreign folder was refused](bugs/k72-foreign-folder-changed.md) |
| 3 | Fixed | [`10M` meant ten months, and `6m` six minutes](bugs/k75-ambiguous-units.md) |
| 3 | Fixed | [A backup that has succeeded sometimes dies of SIGABRT as it exits](bugs/new-abort-at-exit.md) |
| 3 | Fixed | [A node that was back for a moment was rebuilt early](bugs/new-absence-outlives-return.md) |
| 3 | Fixed | [`rebalance --add` blamed the new node while the cluster had no map](bugs/new-add-blames-the-config.md) |
| 3 | Fixed | [Adding a node may not help a copy that lacks memory](bugs/new-added-node-and-declined-copy.md) |
| 3 | Fixed | [`backup` did not say that the nodes were too old for it](bugs/new-backup-silent-beside-old-nodes.md) |
| 3 | Fixed | [A CA whose name repeats an attribute is refused](bugs/new-ca-with-repeated-attribute.md) |
| 3 | Fixed | [`restore` and `import` ran out of open files](bugs/new-commands-run-out-of-files.md) |
| 3 | Fixed | [Three sentences about a slow wall clock were false](bugs/new-false-sentences-about-a-slow-clock.md) |
| 3 | Fixed | [The first message to a node that had lost power never arrived](bugs/new-first-publish-after-power-loss.md) |
| 3 | Fixed | [A follower that started in an outage took the cluster for a copy](bugs/new-follower-exits-in-an-outage.md) |
| 3 | Fixed | [A forced election that was only partly done said that all or nothing was](bugs/new-force-partly-done.md) |
| 3 | Fixed | [`force-election` takes a forwarder for a running node](bugs/new-forwarder-blocks-force.md) |
| 3 | Fixed | [`found` blames a Raft leader when two founders cannot reach each other](bugs/new-founding-across-a-cut.md) |
| 3 | Fixed | [With a short `hold_limit`, an idle node refused writes behind a writer that had gone](bugs/new-gone-writer-keeps-its-place.md) |
| 3 | Fixed | [Fast senders of long requests were closed when they halted for a moment](bugs/new-halting-senders-are-closed.md) |
| 3 | Fixed | [A host name with a final dot gave certificates that no node accepted](bugs/new-host-with-final-dot.md) |
| 3 | Fixed | [`import` failed if the first node died as it started](bugs/new-import-asks-one-node.md) |
| 3 | Fixed | [An import's rehearsal passes a source that does not fit](bugs/new-import-does-not-fit.md) |
| 3 | Fixed | [`import` refused a source whose writes were paused](bugs/new-import-from-a-paused-source.md) |
| 3 | Fixed | [The manual's steps for moving the last founder give a config that is refused](bugs/new-last-founder-cannot-move.md) |
| 3 | Fixed | [A Raft leader could be left neither leading nor able to campaign](bugs/new-leader-meets-its-own-name.md) |
| 3 | Fixed | [The test of leaks miscounted a node's sockets](bugs/new-leak-test-miscounts-sockets.md) |
| 3 | Fixed | [A test of the ledger failed in one run of 34](bugs/new-ledger-test-meets-a-round.md) |
| 3 | Fixed | [A transaction went on after one of its strings had passed the limit](bugs/new-long-string-keeps-transaction.md) |
| 3 | Fixed | [New nodes on the lost hosts cannot be added while the rebuild waits for memory](bugs/new-lost-hosts-cannot-be-added.md) |
| 3 | Fixed | [A step of "Losing a site" failed if the survivors had the Raft leader](bugs/new-lost-site-rebalance-refused.md) |
| 3 | Fixed | [The manual's steps after a missed move and move back leave the cluster without a leader](bugs/new-move-back-needs-the-word.md) |
| 3 | Fixed | [The manual's last step after a move back waits for a leader that never comes](bugs/new-move-back-without-a-disk.md) |
| 3 | Fixed | [A simulated move crawled in tiny fragments](bugs/new-move-in-tiny-fragments.md) |
| 3 | Fixed | [A node could ask for `force-election` with no need](bugs/new-needless-request-for-the-word.md) |
| 3 | Fixed | [node-redis stayed 7 s with a machine that was off](bugs/new-node-redis-powered-off.md) |
| 3 | Fixed | [A late offer kept memory set aside, and other copies stayed behind](bugs/new-offer-after-its-snapshot.md) |
| 3 | Fixed | [After a pause, a node refused heavy writers for four times as long](bugs/new-pause-counts-as-a-slow-commit.md) |
| 3 | Fixed | [A launcher found its own ports in use](bugs/new-ports-held-by-a-fork.md) |
| 3 | Fixed | [Each killed drop can leave a file in the bucket for good](bugs/new-probe-files-stay.md) |
| 3 | Fixed | [`status` advised a rebalance that could move nothing](bugs/new-rack-advice-ignores-memory.md) |
| 3 | Fixed | [`rebuild_delay` starts again with each Raft leader](bugs/new-rebuild-delay-restarts.md) |
| 3 | Fixed | [A rebuild waits for one full node while the others have room](bugs/new-rebuild-keeps-full-target.md) |
| 3 | Fixed | [On a busy machine, a rebuild fills a node past 90% of its limit](bugs/new-rebuild-overfills-its-target.md) |
| 3 | Fixed | [A redis-py client that only listened lost its sharded channels for good](bugs/new-redis-py-subscriber-goes-deaf.md) |
| 3 | Fixed | [A removed founder's address cannot be used again](bugs/new-removed-founders-address.md) |
| 3 | Fixed | [A node that was removed while it was dead never exited](bugs/new-removed-node-runs-on.md) |
| 3 | Fixed | [A removed node stayed ready while it saw its clients off](bugs/new-removed-node-stays-ready.md) |
| 3 | Fixed | [A restore of another version leaves a key, and does not say why it failed](bugs/new-restore-of-another-version.md) |
| 3 | Fixed | [`restore --memory` takes far more than it is given](bugs/new-restore-passes-its-memory.md) |
| 3 | Fixed | [A backup to an S3 prefix with a backslash could not be read](bugs/new-s3-prefix-with-backslash.md) |
| 3 | Fixed | [A backup fails with a bare 501 on an S3 server that rejects conditional writes](bugs/new-s3-rejects-conditions.md) |
| 3 | Fixed | [A restore that is run again from a shorter copy calls that copy damaged](bugs/new-shorter-copy-called-damaged.md) |
| 3 | Fixed | [An absolute hold taken just after a small step forward ended late](bugs/new-small-step-delays-absolute-hold.md) |
| 3 | Fixed | [`status` blamed a clock that was ahead when one was behind](bugs/new-status-blames-a-fast-clock.md) |
| 3 | Fixed | [A few stuck tables hold up all of a node's acknowledgements](bugs/new-stuck-tables-stop-acknowledgements.md) |
| 3 | Fixed | [`tail` waited for ever beside another application's cluster](bugs/new-tail-of-another-application.md) |
| 3 | Fixed | [A group that shared `tail`'s output could not read its position](bugs/new-tail-position-not-shared.md) |
| 3 | Fixed | [The dry run offered a takeover by no nodes](bugs/new-takeover-by-nobody.md) |
| 3 | Fixed | [`TIME` in a transaction gave the time at which it was queued](bugs/new-time-in-multi-is-old.md) |
| 3 | Fixed | [A newer program failed unclearly against older nodes](bugs/new-tool-newer-than-nodes.md) |
| 3 | Fixed | [Clients that never read get others' largest replies refused](bugs/new-unread-replies-block-large-ones.md) |
| 3 | Fixed | [A drill's waiting `backup` kept the original's out of their folder](bugs/new-waiting-backup-holds-the-place.md) |
| 3 | Fixed | [A follower that waited out an outage exited if the last node fell silent](bugs/new-waiting-follower-exits.md) |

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
