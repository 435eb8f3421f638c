# Bugs

Rank 1 loses confirmed data, sells a seat twice, misleads about lost data, or stops a node. Rank 2 is any other wrong answer, or an
outage or hang. Rank 3 is the rest. Files named `k` and a number were known at `9a762b6`; those named `x` at `b7778e03`, and those named `y`, `l` or with `080` at `5add08da`. Those named `new` were found at other times. The testers are all models.

"A limit" means that what is left of the bug breaks one of [the guarantees' assumptions](../../docs/guarantees.md#limits). "A quirk" means that it is [a library's own](../../docs/clients.md#quirks).

## Open issues

[The manual](../../docs/known-issues.md) has the worst of these. Most have a test that is expected to fail: search the code for `known bug:`.

### Losses and wrong answers

- After bad sectors in the only current log, a forced election loses later writes too if a stale copy wins, if a repair from a peer was cut short, or if the damage is within a catch-up. [More](k01-080-damage-costs-later-writes.md)
- If most machines boot beside one whose clock has lost less time than they were off, as in a freeze during their outage, holds end late by that loss. [More](../boots-beside-a-lost-clock.md#late-ends)
- An abandoned change of users can undo a later one, if no close of its connection arrives. That takes a delay in the network, a wait behind a blocking command or a long pipeline of changes, or a later one within about a second. [More](../one-order-of-rules.md#what-is-left)
- BullMQ marks good jobs as failed if it must trim over about 100 MB of finished ones that are on disk, or less on a slow node. [More](new-backlog-on-disk-fails-jobs.md)
- A planned stop can cut a pipeline that outlasts it, or pauses for 5 s, or for 250 ms after one short command. redis-py then repeats its first part. [More](new-stop-cuts-a-pipeline.md)
- A switchover moves a key's `PEXPIRETIME` by the link's delay, if that is over 20 ms. [More](k07-080-switchover-moves-expiries.md)

### Full and hung disks

- If a node's disk hangs and another node starts, the first counts as cut off until the disk returns. [More](../provenance.md#what-is-left)
- A disk that another program has filled, so that not even the log has room, refuses `DEL` until it gets more space. [More](x40-unwritten-changes-wedge-disks.md)
- If another program leaves too little disk for a node's unwritten changes, deletions get `TRYAGAIN` for some seconds. [More](x40-unwritten-changes-wedge-disks.md)
- If another program leaves too little disk for a node's unwritten changes, deleting older keys frees no room. Growth gets `OOM` until the newly written keys are deleted, or the disk gets more space. [More](new-round-that-fits-is-suspended.md)
- If a node dies while another's disk is full of waste, and that has too little space left to catch up, their partitions refuse even reads until its merges end, which has taken 8 to over 28 s. Beyond three nodes, other partitions' writes can use that space up. [More](new-death-beside-waste-stops-reads.md)
- Members that share their first 128 KiB stay in memory. [More](x36-long-names-in-the-index.md)
- Under 100 MB/s of overwrites on crowded cores, a folder has passed its bound by 2%. [More](../checks-of-0.7.0.md#the-testers-scripts)
- After a manifest could not be read, a disk that is over half full may lack room for its refill. If such a start, or one with an unreadable log, ends before it registers, its copies count as lost, and may need a forced election. [More](x06-read-error-erases-copy.md)

### Operators' tools

- Running an interrupted `restore` again can take over twenty times as long as a first run. [More](new-second-restore-is-slow.md)
- An admin command that is under way as the Raft leader stops says that its outcome is unknown. Run it again.
- A removed node that starts with an empty disk is refused, but does not exit. Stop it. [More](new-removed-node-runs-on.md)
- `promtool check metrics` 2.42 rejects the metric of type `info`. Prometheus itself takes it.
- For a node whose process has reached its ceiling, `status` names the `memory_limit`, though its data is below that. [More](new-idle-node-stays-full.md)

### Elections that do not end

- After a reboot of all, a node whose link port is blocked keeps the partitions in which it has the longest log, and they serve nothing. [More](x14-unlinked-node-keeps-winning.md)

### Several failures at once

- A node that has missed a move or removal, and 16 starts of itself or of the member that had started last, is fenced and must be emptied. [More](../provenance.md#what-is-left)
- If one node of three dies over half a second before the other two, those two must both return. The first and one other are not enough. [More](../restarts-on-the-same-boot.md)
- If one voter of three dies, and a second restarts before the first has lost its vote, all partitions wait until the first returns or an operator runs `vouch`. So they do with two of five, and a third. Losing the vote takes up to 1 s if the process of one of three died, and otherwise about 4 s. With `trust_boot_record`, this takes a reboot. [More](k52-restart-after-a-death.md)
- If one node of three is cut off, and a second dies before the cut ends, nothing fails over until the second returns or an operator runs [`recover`](../../docs/recovery.md#losing-a-site). This takes a cut of over 3 s, or one of half a second that resets the node's connections. No data is lost. [More](new-live-voter-demoted.md)
- With no Raft majority, writes in flight at a partition that has stopped wait 1.75 s, once. [More](../stopped-partitions.md)

### Wrong clocks

- After a power loss that one member does not survive, holds and `TIME` get `TRYAGAIN` until it returns or is lost, or an operator acts. [More](new-reboots-outvote-a-running-clock.md)
- `XADD *` and group reads stop while both the steady and the wall clocks are apart. Setting the wall clocks right ends it. [More](new-job-queues-stop-with-time.md)
- Beside a dead node, one machine's freeze stops new holds until `reset-clock`. Any other rule would mistime them. [More](new-clocks-apart-beside-a-dead-node.md)
- While a node is down, one machine whose oscillator is over 100 ppm slow makes `TIME`, absolute expiries and in the end new holds fail. [More](../slews.md)
- With right clocks over 60 ms apart and a third that is ahead too, `TIME` and absolute expiries are refused until that one is set right. `status` says so. [More](../clock-spread.md)
- Beside a dead node, new holds can wait or be refused after a reboot sets a clock right by under 560 ms, and after some steps back. [More](../clock-leads.md#what-it-costs)
- While one clock is 100 ms slow or more, and a node is down or far away, a read of many holds that keep ending gets `TRYAGAIN` for as long as other clients use its partition. With a larger error, so do `PTTL`, and `TIME` in a script. Set the clock right. [More](new-reads-of-a-row-starve.md)
- While one wall clock of three is behind, new holds wait for the slower link, and a cut link stops the holds of one node or two. With two nodes, all wait or are refused. `status` says so, and setting the clock right ends it. [More](new-slow-clock-delays-holds.md)
- While a node is down, a step of the other wall clocks by 60 to 90 ms can leave `TIME` and absolute expiries refused until it returns. `status` says so. [More](new-equal-clocks-refuse-time.md)
- If most clocks go back by under 500 ms and one stays, new holds wait out the difference until that one is set too. [More](../clock-spread.md)
- With slow links and right clocks nearly 60 ms apart, a small step of all, or freezes and power cuts, can leave `TIME` and absolute expiries refused for minutes. [More](new-small-step-is-not-followed.md)

### Disks and damaged copies

- If a partition's only current copy has a bad block that the other copies need, the partition waits for [an operator](../../docs/recovery.md#bad-blocks). [More](../bad-blocks.md)
- A node that returns with a smaller disk or a lower `data_limit` may have no room for a copy. If no other node has room either, and another copy then fails for a second, the node takes the copy all the same, and refuses writes with `OOM`. [More](new-passing-stall-fills-node.md)
- If syncs stall for seconds while a node restarts without room for one of its copies, its partitions can refuse growth with `OOM` for some seconds. [More](new-return-brings-passing-oom.md)
- A script that draws hundreds of random members, one by one, from a collection on disk can reach its time limit. [More](../reads-from-disk.md)
- If a panic fails a partition's active while its only good copy is behind, the partition waits until the node that `status` names is restarted. [More](../panics.md#what-is-left)
- A bug that panics in expiring a key fails each active of its partition in turn. [More](../panics.md#what-is-left)
- While a bulk load fills most nodes' disks of about 40 MB/s or less, other clients' small writes take up to about 0.9 s. At 4 MB/s, many of them get errors, `AMBIGUOUS` included. [More](../write-credit.md)
- When commits take about 600 ms or more, as with 300 ms added to every write of most disks, heavy writers get `TRYAGAIN` for part of a load that the disks could carry. At 1 s a commit they get half of its rate or less. Light loads of small writes go on. [More](new-pace-collapses-on-slow-commits.md)
- A copy that is not a third faster than its partition's writes slows that partition while it catches up. One whose node is marked slow does not, so a move to it may never end. [More](../copies-as-files.md)
- A dry run of `recover` just after a quick fill may not warn of a lack of room.
- The sizes in the map lag behind deletions. A `rebalance` just after a large one may leave copies where they are for lack of room. Run it again. So may one just after a node has declined a copy.
- Nodes that share a file system each count all of its free space. [More](../merges.md)
- A node stops if another program changes its files, but not if that falls between its own write to the file and the sync, which on a busy node is most of the time. The checksums then find the damage only when that file is next read. [More](new-write-to-open-log-unnoticed.md)

### Slow networks and weak nodes

- A node that can carry no active gets one back about every 45 s, and loses it again. [More](k60-080-actives-move-back-and-forth.md)
- A loader that fills a shared uplink can get `AMBIGUOUS` with no fault. In simulation that happened in 1 run of 24 at 80 Mbit/s, and in nearly every run at 24 Mbit/s. [More](../weights.md#what-repeated-runs-corrected)
- In simulation, a node that can receive only slowly can stop a partition for 1.9 s. [More](../simulator-faults-and-hardware.md#what-the-scenarios-show)

### Overload

- If buyers decide after their holds have left memory, the disk reads can overload a cluster for the rest of the sale. [More](../where-the-time-goes.md#with-2-gib-a-node-121f299e)
- At the peak, on virtual servers with busy hosts, a lost zone overloads some survivors while others have room. Slots have had no write for 23 s. The nodes of a smaller rack hold more copies, yet [lead as many partitions](../uneven-servers.md#what-stands-in-the-way), and fall behind first. [More](../where-the-time-goes.md#after-the-second-speed-work)
- `chaos sick overload` failed 1 short run of 4, since three actives were lent as the overload ended. [More](../uneven-servers.md#an-overload)
- Between nodes with no cores to spare, moves wait for room, and have taken two minutes. [More](k29-080-moves-without-room-are-slow.md)
- Beside 0.7.0, one hot key is about a tenth slower, and a write on an idle cluster takes 0.07 to 0.3 ms longer. Bursts of a few seconds, flat out, may be up to a fifth slower. [More](../cold-connections.md#beside-070)
- Old deadlines on disk can delay the `expired` events of other keys by some seconds.
- A boot record on a disk that hangs blocks the node's links. Keep it in memory.
- A failover under heavy load [can pass 1 s](../earlier-performance.md#through-a-rebalance-and-a-crash) on nodes with no cores to spare. [More](../warm-replicas.md)
- With 256 MiB or less, a lasting overload can still fill a node's memory, which stops its writes for up to 4 s, and then costs it its actives. [More](new-overload-starves-the-checkpoints.md)
- Flat out, on nodes of one core, one request of an on-sale in 300 gets `TRYAGAIN`. That has no test. [More](new-flat-out-sale-has-errors.md)
- With 4,096 partitions and a `memory_limit` of 128 MiB, a sale near its best rate can fall to a third of it. [More](y04-dead-indexes-fill-the-memory.md)
- If its machine becomes overloaded after `demo` has chosen its rate, the rebalance can last as long as the overload, and client errors then fail the demo. [More](new-demo-blames-loans-on-moves.md)
- On crowded cores, a loaded node's healthy disk can be called slow. So was one, once, in a stall of a disk that all nodes shared. [More](../checks-of-0.7.0.md#the-testers-scripts)
- Beside a flood of costly scripts in all partitions, other clients' writes have waited 0.44 s, and 0.66 s on too few cores. [More](../full-size-tests.md#noisy-clients-on-080)
- With data of several times `memory_limit`, repeated restarts under heavy load can leave [a backlog that outlasts them](../separate-servers.md#through-power-cuts). Lower the load until it clears. [More](x85-backlog-outlasts-restarts.md) Near the limit, [one restart is enough](k26-080-restart-leaves-a-backlog.md).
- On machines with too few cores, partitions have gone up to 8 s without an active, and answers have taken up to 3.6 s or been `AMBIGUOUS` with no fault. No answer was wrong. [More](k73-unexplained-pauses.md)
- Under a crowd of clients, a node may keep only half of its best rate. A connection that opens amid a crowd of new ones with costly scripts can wait 1.5 s, or get `TRYAGAIN`. [More](k74-crowds.md)
- While many connections leave large replies unread, a script that reads `TIME` and has a large reply holds up its partition until some are closed. Other requests have waited 0.6 s, and one client's rate fell 14-fold. [More](../checks-of-0.8.0.md#the-last-fixes)
- An upload of megabytes can wait over 2 s among hundreds that are as long. [More](../request-age.md#what-is-left)
- If clients' buffers are half full, and a pipeline of thousands of requests waits at a node with no majority, moves on, and then meets a partition that is still stuck, its last requests can be answered after up to 2.9 s, not 2. No answer is wrong. [More](new-pipeline-stalls-twice.md)
- In a storm of 12,000 TLS clients on a two-core node, 7% were still not connected after 15 s, in one run of three. [More](../tls-handshakes.md)
- While clients leave over 192 MiB of large replies unread and another waits for that memory, a client that reads a large reply at under about 300 kB/s can lose its connection. [More](new-steady-reader-is-closed.md)

### Clients

- A client that has been quiet for 5 s when its node stops finds its connection closed. A library that does not reconnect then raises an error. [More](k49-080-node-exits-before-clients-hear.md)
- A TLS 1.2 client with AES-GCM loses its connection after 2^24 records, and with it a reply. That is from reading rustls. Use TLS 1.3.
- A client that sends a removed node nothing for 10 s gets a connection error at its next request there, and then recovers as after a kill. [More](new-quiet-client-misses-farewell.md)
- With `watch = "unguarded"`, if a connection's `WATCH` was redirected, and its next transaction is a plain one on that slot, that gets `EXECABORT`, however much later it comes. `UNWATCH` avoids it. [More](new-plain-transaction-gets-nil.md)

### Commands

- 200,000 fields of a hash that expire together take 7 to 18 s to delete. [More](new-many-fields-expire-slowly.md)
- After many large elements with names of over about 55 bytes are overwritten or deleted on disk, a listing can meet the limit on blocks, until a merge. [More](new-scan-loads-old-values.md)
- `INFO` does not count the keys that have an expiry, and shows `expires=-1`. [More](y51-info-miscounts-keys.md)

### Tests

- These have no expected-failure test yet:
  - Delays: lagging checkpoints, actives that keep moving, the entries that compare rates or times, and those that take crowded or too few cores.
  - Tools and clients: gateways, `promtool`, TLS 1.2, what `status` says of a node at its ceiling, a `rebalance` just after a declined copy, and the demo's errors under overload.
- The data simulator has only small collections, forces only elections that lose nothing, and by our reading never gives a copy a stand-in.
- Seen, but not traced: drains that took over 60 s on saturated disks beside a stalling node, and `OOM` for 4 s after a replica full of waste restarted beside a frozen one.
- About 1 in 10,000 of the data simulator's seeds fails, and 1 in 1,000 of those with storms of freezes, mostly since its checks do not excuse every case in which [most clocks are not right](../../docs/guarantees.md#limits). None of those lost a write. [More](../clock-limits.md#earlier-seeds)
- The last long search of the control simulator failed in about 1 seed of 7,000. The causes that were traced are fixed, and 15,000 new seeds have passed since. [More](../long-tests-of-0.8.0.md#the-simulators)
- The simulator's scenario of a narrow downlink misses its bound in 40 of 150 seeds. CI runs three that pass.
- Of the 45 full-size tests, which CI does not run, one fails on a time limit, two failed once and are not traced, and 7 have not run on 0.8.0. [More](../full-size-tests.md)
- The last long run of `chaos` [failed on time limits](../checks-of-0.8.0.md#the-core-from-outside), on a crowded machine. `chaos trials` [passed](../long-tests-of-0.8.0.md#recovery), at half its length.
- Two mutations are not noticed by the tests that they name. 21 new ones have not been run, nor have most of the older ones that only a simulator can notice. [More](../long-tests-of-0.8.0.md#mutations)
- Once, on a crowded machine, redis-py took 5.4 s to recover from a kill, where its test allows 2 s. It is not traced, and about 100 more tries did not repeat it.
- Some tests can fail on a machine that is [crowded](../steady-tests.md), or that [stalls](new-tests-on-a-stalled-machine.md) for about a second.
- [A few tests](../replaced-tests.md) are looser than they were.
- No container engine has run [the Dockerfile or the manifest's pods](../../docs/operations.md#containers).

## Reports

| Rank | State | Bug |
|---|---|---|
| 1 | A quirk | [ioredis reorders commands that are not awaited](new-ioredis-reorders-unawaited-commands.md) |
| 1 | A limit | [ioredis reordered a pipeline when its node was killed](new-ioredis-reorders-at-a-kill.md) |
| 1 | Fixed | [A pipeline's read is refused while the write behind it succeeds](new-read-overtaken-by-its-write.md) |
| 1 | Fixed | [Carrying a layer over, and merging a run, did not use a restored sector](new-readers-bypass-the-parity.md) |
| 1 | Fixed | [The upgrade's steps copied the folders of running nodes](new-going-back-to-live-copies.md) |
| 1 | A quirk | [A full cluster made Celery's workers lose jobs](new-full-cluster-loses-celery-jobs.md) |
| 1 | Partly fixed | [BullMQ recorded a job that had succeeded as failed, when many fell due](new-due-jobs-fail-a-finished-one.md) |
| 1 | Fixed | [X6: one read error at a start erased a sound copy](x06-read-error-erases-copy.md) |
| 1 | A limit | [Rebooted machines follow one whose steady clock is behind](new-reboots-follow-a-slow-survivor.md) |
| 1 | A quirk | [After a move, a redis-rs pipeline with a `PUBLISH` fails for good](new-redis-rs-publishes-for-ever.md) |
| 1 | A limit | [Rebooted machines stayed ahead of a far survivor](new-far-survivor.md) |
| 1 | A quirk | [In an outage, BullMQ fails jobs that succeeded, and its workers stop](new-bullmq-fails-good-jobs.md) |
| 1 | Fixed | [One bad sector with keys and their index cost a whole copy](new-sector-with-keys-and-index.md) |
| 1 | Fixed | [A clock that was a little behind stayed a guess](new-right-clock-stays-a-guess.md) |
| 1 | Fixed | [A restart of the only witness let a reverted machine sell again](new-restart-drops-heard-marks.md) |
| 1 | Fixed | [An old answer took a peer's right clock forward](new-old-answer-takes-a-peer-forward.md) |
| 1 | Fixed | [`mend` gave up keys beside a node that had just started](new-mend-misses-a-starting-node.md) |
| 1 | Fixed | [Hidden channels count toward a user's limit](new-hidden-channels-count.md) |
| 1 | A limit | [Rebooted machines followed the first running clock that they heard](new-guesses-follow-the-first-survivor.md) |
| 1 | Fixed | [A start that could not read its journal emptied a durable table](new-durable-table-emptied-at-a-start.md) |
| 1 | Fixed | [A reverted machine sold seats again beside an active without links](new-revert-beside-an-unlinked-active.md) |
| 1 | A limit | [Old snapshots replaced a live cluster, on the advice of `status`](new-snapshots-replace-a-live-cluster.md) |
| 1 | Fixed | [A voter that was reverted with its boot record went on as if it had only paused](new-reverted-voter-resumes.md) |
| 1 | Fixed | [The example's Celery transport lost a job, or stopped its worker](new-celery-transport-redials-quietly.md) |
| 1 | Fixed | [A second start hid that a machine had been reverted](new-second-start-hides-a-revert.md) |
| 1 | Fixed | [Absent nodes hid a step back from the backup](new-absent-nodes-hide-a-step-back.md) |
| 1 | Fixed | [A restore left out what a restarted follower had stored](new-restore-omits-stored-changes.md) |
| 1 | Fixed | [Moves after the upgrade from 0.6.0 fenced no snapshots](new-moves-after-the-upgrade.md) |
| 1 | Fixed | [Snapshots at left addresses sold while the real nodes had no leader](new-snapshots-sell-without-a-leader.md) |
| 1 | Fixed | [The first fix of X56 let a third caller through, and stopped a correct program](new-barred-keys-miss-a-third-caller.md) |
| 1 | Fixed | [The simulator left out a bad block beside an emptied disk](new-simulator-left-out-a-pair.md) |
| 1 | Fixed | [phpredis still takes some refusals for nil](new-phpredis-takes-limits-for-nil.md) |
| 1 | A limit | [Answers that had waited out a pause confirmed a slow clock](new-slow-answers-confirm-a-guess.md) |
| 1 | Partly fixed | [Restarts hid a step back from the backup](new-restarts-hide-a-step-back.md) |
| 1 | A quirk | [redis-rb publishes a pipeline's message twice after a move](new-redis-rb-publishes-twice.md) |
| 2 | Fixed | [After plain kills, an idle node with a small limit stays full](new-idle-node-stays-full.md) |
| 2 | Fixed | [A replica withheld the credit for the snapshot that would have freed its memory](new-snapshot-waits-for-its-own-checkpoint.md) |
| 2 | Fixed | [Blocked clients stayed at a node whose disk hung](new-hung-disk-strands-waiters.md) |
| 2 | Fixed | [A handover went on waiting for a successor that was called slow](new-handover-waits-for-a-slow-successor.md) |
| 2 | Fixed | [The example never paid a job behind ten that kept failing](new-example-starves-a-payment.md) |
| 2 | Partly fixed | [A death beside a replica that was full of waste stopped reads](new-death-beside-waste-stops-reads.md) |
| 2 | Fixed | [`LINSERT` in the very middle makes a small list too costly to search](new-linsert-positions-grow.md) |
| 2 | Fixed | [BullMQ meets two limits that its settings cannot avoid](new-bullmq-meets-limits.md) |
| 2 | A quirk | [A node-redis program that uses `UNWATCH` stops selling](new-node-redis-misroutes-unwatch.md) |
| 2 | Partly fixed | [A replica whose disk fills with waste gives OOM to all writers](new-waste-on-a-replica-gives-oom.md) |
| 2 | Partly fixed | [A round that fitted was suspended for good](new-round-that-fits-is-suspended.md) |
| 2 | Partly fixed | [Requests on large collections are refused too soon](new-collections-below-their-limits.md) |
| 2 | Fixed | [`status` did not say that a copy had writes which its active lacked](new-status-omits-a-diverged-copy.md) |
| 2 | Partly fixed | [Guessed sizes added up for good](new-sizes-drift.md) |
| 2 | Fixed | [A hash with a few large expiring fields could not be restored](new-restore-of-a-few-large-holds.md) |
| 2 | Fixed | [A hash that had expired was taken for a client's deletion](new-resent-part-of-an-expired-hash.md) |
| 2 | Fixed | [A kill of all just after a refill needed all three nodes back](new-refill-then-kill-needs-all.md) |
| 2 | Fixed | [A follower gave up if the nodes died before its first link](new-follower-exits-at-its-start.md) |
| 2 | Open | [Beside a dead node, one wrong steady clock stops new holds](new-clocks-apart-beside-a-dead-node.md) |
| 2 | Fixed | [A Celery worker exits when its queue's node is killed](new-celery-worker-exits-at-a-kill.md) |
| 2 | Fixed | [A compaction left out the table that it was working on](new-compaction-passes-its-own-table.md) |
| 2 | Fixed | [One replica with a slow disk gives OOM to all writes](new-slow-replica-gives-oom.md) |
| 2 | Partly fixed | [Scans and listings load values that have been replaced](new-scan-loads-old-values.md) |
| 2 | Fixed | [A scan loads a large element of every collection](new-scan-loads-large-rows.md) |
| 2 | Fixed | [A round waited for an image that a failed table would never give](new-round-waits-for-an-abandoned-image.md) |
| 2 | Fixed | [A restart read a block for each overwrite in its log](new-restart-reads-for-sizes.md) |
| 2 | Fixed | [A restart after a large deletion stopped all writes](new-restart-after-a-deletion-stops-writes.md) |
| 2 | Fixed | [A write that has waited for a merge gets OOM as it ends](new-oom-after-a-merge.md) |
| 2 | Partly fixed | [Deleting collections took off the size of their large neighbours](new-deleted-collections-shrink-the-size.md) |
| 2 | Partly fixed | [A small step of all clocks was not followed, and `TIME` stayed refused](new-small-step-is-not-followed.md) |
| 2 | Fixed | [A round and a failed copy's snapshot waited for each other](new-round-and-rebuild-wait-for-each-other.md) |
| 2 | Fixed | [A restart beside an active without links stopped its partitions](new-restart-beside-an-unlinked-active.md) |
| 2 | Fixed | [A panic in staging could leave a damaged table in service](b4-panic-in-staging-harms-the-table.md) |
| 2 | Fixed | [A queue of large jobs on disk stopped for good](x25-queue-on-disk-stops.md) |
| 2 | Fixed | [A request that needed too many blocks got `TRYAGAIN` for ever](x26-too-many-blocks.md) |
| 2 | Fixed | [A scan went round its partition again and again](x31-scan-goes-round.md) |
| 2 | Fixed | [A set of 1,000 could not be read once millions had passed through it](x27-small-set-after-churn.md) |
| 2 | Fixed | [B2: a full node took new streams, groups and consumers](b2-full-node-takes-new-groups.md) |
| 2 | Fixed | [Blocked clients stayed on a table that had failed](b3-failed-table-keeps-its-waiters.md) |
| 2 | Fixed | [Nodes that had run by hand served nothing under their units](x16-run-by-hand-then-by-unit.md) |
| 2 | Fixed | [Nodes that returned just after `force-election` undid it](x15-return-undoes-a-force.md) |
| 2 | Fixed | [One node's packet loss made healthy nodes call themselves cut off](x17-lossy-peer-cuts-off-others.md) |
| 2 | Fixed | [One transaction of `ZLEXCOUNT`s held a partition for 12 s](new-long-member-holds-a-partition.md) |
| 2 | Fixed | [Sealed hosts never learned that they were replaced](new-seal-hides-the-successor.md) |
| 2 | Fixed | [The snapshots' roster made the real nodes exit](new-stale-roster-stops-real-nodes.md) |
| 2 | Fixed | [Two of five copies that were cut off took turns as active](x13-cut-off-pair-keeps-winning.md) |
| 2 | Fixed | [X30: an expiry keeps its blocks after a move](x30-expiry-keeps-its-blocks.md) |
| 2 | Fixed | [X38: one hung read of a scrubber stopped all writes](x38-hung-scrubber-stops-writes.md) |
| 2 | Fixed | [X41: merges fell behind, and nothing slowed the writers](x41-merges-fall-behind.md) |
| 2 | Fixed | [X43: the same data counted differently after a restart](x43-small-sets-shrink-on-disk.md) |
| 2 | Fixed | [X44: a copy is never rebuilt while a trickle of writes goes on](x44-trickle-holds-snapshots.md) |
| 2 | Fixed | [X45: a disk whose reads hung was never noticed](x45-hung-reads-go-unnoticed.md) |
| 2 | Fixed | [X60, X61, X65, X66, X67: blocking reads stop, crawl, or go out of turn](x60-waiters-without-an-owner.md) |
| 2 | Fixed | [X65: a restricted user's request stalls a port thread](x65-refused-key-stalls-the-port.md) |
| 2 | Fixed | [X75: a backup never succeeded if one partition took over 60 s to arrive](x75-backup-of-a-slow-partition.md) |
| 2 | Fixed | [X76: a restore took ten times its `--memory`](x76-restore-passes-its-memory.md) |
| 2 | Fixed | [X77: `FLUSHALL` left a half-restored collection](x77-flush-leaves-an-unfinished-key.md) |
| 2 | Fixed | [X78: `import` failed if a source with streams saved, or if a stream expired](x78-import-of-streams.md) |
| 2 | Fixed | [X83: moves never end on busy disks, and a drain fails between far racks](x83-handovers-never-end.md) |
| 2 | Fixed | [X84: an overloaded node stops for seconds, and answers OOM with room to spare](x84-overload-gives-oom.md) |
| 2 | Fixed | [X86: on a far link, a snapshot starts again after each short cut](x86-far-snapshot-starts-again.md) |
| 2 | Fixed | [phpredis's `keys()` ends PHP after a move](new-phpredis-keys-is-fatal.md) |
| 2 | Open | [X85: a backlog outlasts the restarts that caused it](x85-backlog-outlasts-restarts.md) |
| 2 | Partly fixed | [After a reboot of all, a node without links kept its partitions](x14-unlinked-node-keeps-winning.md) |
| 2 | Partly fixed | [X40: unwritten changes filled every disk for good](x40-unwritten-changes-wedge-disks.md) |
| 2 | Partly fixed | [X42: holds shrank the counted data to 1%](x42-holds-shrink-the-counted-size.md) |
| 2 | Fixed | [X62: Celery strands its jobs when a worker restarts](x62-celery-strands-jobs.md) |
| 2 | A quirk | [X63: BullMQ's workers stop after pauses](x63-bullmq-workers-stop.md) |
| 2 | Partly fixed | [X64: a backlog makes BullMQ repeat jobs, and stops the waiting room](x64-backlogs-pass-the-script-limit.md) |
| 1 | Fixed | [`mend` gave up keys that a running copy had intact](new-mend-gives-up-intact-keys.md) |
| 3 | Fixed | [Merges, checkpoints and scrubbers kept large buffers that nothing counted](new-storage-keeps-large-buffers.md) |
| 3 | Fixed | [Small changes to large values on disk took a lagging replica past its memory bound](new-small-changes-load-large-values.md) |
| 3 | Partly fixed | [Identity tests failed on slow starts in CI](new-slow-starts-in-ci.md) |
| 3 | Fixed | [An old, blank disk took the votes of a recovered cluster](new-runs-of-another-lineage.md) |
| 3 | Fixed | [The recorder gives up a scan that is getting on](new-recorder-gives-up-its-scan.md) |
| 3 | Fixed | [A former disk's mark stopped partitions if it came during the load](new-mark-during-the-load.md) |
| 3 | Fixed | [Two checks of phpredis failed on a crowded machine](new-library-checks-on-a-crowded-machine.md) |
| 3 | Fixed | [`demo` failed in a shell that was set up for a cluster](new-demo-reads-admin-variables.md) |
| 3 | Partly fixed | [Three small faults in `WATCH`, Lua and `ACL SETUSER`](new-small-faults-of-clients-commands.md) |
| 3 | Fixed | [Weights fall against peers that have no actives](new-weights-fall-against-idle-peers.md) |
| 3 | Fixed | [`verify` gave up on copies that took long to digest](new-verify-skips-large-partitions.md) |
| 3 | Fixed | [A cut-off node honours old rules, and applications can read hashes](new-users-rules-and-hashes.md) |
| 3 | Fixed | [Three admin commands said what was not so](new-three-wrong-admin-answers.md) |
| 3 | Fixed | [Data seed 74246, and control seeds 75256 and 89773](new-three-seeds-of-0.6.0.md) |
| 3 | Fixed | [A founder's steady clock started 1 ms ahead](new-start-past-the-floor.md) |
| 3 | Open | [An interrupted restore is slow to run again](new-second-restore-is-slow.md) |
| 3 | Fixed | [Each pod could read every node's key](new-pod-reads-every-key.md) |
| 3 | Fixed | [`pcall` wrote one slot past its frame](new-pcall-passes-its-frame.md) |
| 3 | Fixed | [A node that was moved just as it was heard again counted as up](new-moved-node-shown-as-up.md) |
| 3 | Fixed | [Over 128 scans at once of one partition on disk never end](new-many-scans-never-end.md) |
| 3 | Fixed | [Only the log said that a boot record could not be kept](new-lost-boot-record-not-shown.md) |
| 3 | Fixed | [`import` made a stream's deliveries older than they were](new-import-ages-deliveries.md) |
| 3 | A quirk | [Two libraries raise errors in a plain drain](new-errors-in-a-plain-drain.md) |
| 3 | Fixed | [A clean stop of the Raft leader made commands say that there was none](new-departing-leader-ends-the-search.md) |
| 3 | Fixed | [`rebalance --copies` was refused while a rebuild waited for room](new-copies-refused-beside-a-rebuild.md) |
| 3 | Fixed | [`bench` did not find a cluster that the other commands found](new-bench-finds-no-cluster.md) |
| 3 | Fixed | [`mend` reported success during an election, and mended nothing](new-mend-misses-an-election.md) |
| 3 | Fixed | [A test of a takeover killed its site before the map had the sizes](new-takeover-test-outruns-the-sizes.md) |
| 3 | Fixed | [The simulator excused more than two fixes cost](new-simulator-excused-too-much.md) |
| 3 | Fixed | [A collection that expired during its import stayed behind, hidden](new-expiry-between-parts.md) |
| 3 | Fixed | [Three gaps beside nodes of 0.6.0](new-commands-in-mixed-versions.md) |
| 3 | Fixed | [A finished import left keys of an interrupted one](new-intent-outlives-its-run.md) |
| 3 | Fixed | [A node with a narrow uplink kept its last active for too long](new-narrow-uplink-relieved-late.md) |
| 3 | Fixed | [A script could take 200 ms](x34-script-outlasts-its-limit.md) |
| 3 | Fixed | [Small differences from Valkey](x35-small-differences.md) |
| 3 | Fixed | [X33: one client's reads from disk delay the others' by over 1 s](x33-large-reads-starve-small-ones.md) |
| 3 | Fixed | [X47: tombstones took the folder past its bound](x47-tombstones-pass-the-disk-bound.md) |
| 3 | Fixed | [X48: a catch-up of small keys, and the expiry of large fields, passed the memory bound](x48-catch-up-and-field-expiry-pass-the-memory-bound.md) |
| 3 | Fixed | [X68: a long flush fails in a pipeline, and a message follows its `UNSUBSCRIBE`](x68-long-flush-and-late-message.md) |
| 3 | Fixed | [X81: `--prefer-racks` could not be changed while a rebuild waited for room](x81-preference-behind-a-rebuild.md) |
| 3 | Fixed | [X87: the log's own brake gets a healthy disk called slow](x87-brake-passes-for-a-slow-disk.md) |
| 3 | Open | [X88: a boot record on a hung disk blocks the link thread](x88-boot-record-on-a-hung-disk.md) |
| 3 | Partly fixed | [Doubt about the Unix time stopped job queues](new-job-queues-stop-with-time.md) |
| 3 | Fixed | [A node without links does not call itself cut off while the map keeps changing](new-busy-map-hides-cut.md) |
| 1 | Partly fixed | [`found` on emptied founders served an empty cluster](new-founded-twice.md) |
| 1 | Fixed | [Two halves of a cluster stayed 105 ms apart](new-halves-straddle-the-wall-clocks.md) |
| 2 | Fixed | [Heartbeats spun just after a recovery](new-heartbeats-spin.md) |
| 1 | Fixed | [A node took up a slew that it had missed](new-missed-slew-is-taken-up.md) |
| 1 | Fixed | [Two clocks that were wrong at different times made a majority](new-old-answers-make-a-majority.md) |
| 1 | A limit | [Rebooted machines outvoted one that had kept running](new-reboots-outvote-a-running-clock.md) |
| 1 | Fixed | [The commands behind a refused `MULTI` run as plain writes](new-refused-multi-splits-a-transaction.md) |
| 1 | A limit | [`reset-clock` cut holds short](new-reset-cuts-holds-short.md) |
| 1 | Fixed | [A `WATCH` from before a forced election overwrote a later sale](new-watch-outlives-a-forced-election.md) |
| 1 | Fixed | [X1: a power cut soon after a move lost sales](x01-copied-folder-not-synced.md) |
| 1 | Fixed | [X2: a data folder's own name was never synced](x02-folder-name-not-synced.md) |
| 1 | Fixed | [A copy that returned 64 elections after a forced one kept the writes that were given up](x03-no-branch-in-common.md) |
| 1 | Fixed | [Three nodes of nine called the others lost, and sold again](x04-minority-calls-the-rest-lost.md) |
| 1 | Partly fixed | [One bad block can cost every write that only its copy had](x07-bad-block-costs-the-partition.md) |
| 1 | Fixed | [Two old disks of five, and a fifth machine that booted late, lost sales](x08-four-do-not-wait-for-the-fifth.md) |
| 1 | Fixed | [A machine that is reverted with its boot record counts as proven](x09-reverted-machine-is-proven.md) |
| 1 | Fixed | [After a whole move, old hosts sold although the new ones could reach them](x10-old-hosts-sell-within-reach.md) |
| 1 | Fixed | [Snapshots at the addresses that `move` had left sold for good](x11-snapshots-at-left-addresses.md) |
| 1 | Fixed | [A lost site was never fenced once the survivors had a new CA](x12-new-ca-ends-fencing.md) |
| 1 | Fixed | [Five wrong clocks of twelve ended holds early or late](x18-five-clocks-outvote-seven.md) |
| 1 | Fixed | [Five frozen nodes sold seats again after a forced election](x19-frozen-five-sell-again.md) |
| 1 | Fixed | [A script that read streams from disk overwrote the heap](x20-script-overruns-lua-stack.md) |
| 1 | Fixed | [A script at both of Lua's limits made the node exit](x21-lua-exits.md) |
| 1 | Fixed | [One small request took gigabytes, or a partition for 10 s](x22-uncounted-names.md) |
| 1 | Fixed | [A scan missed a key that existed throughout](x23-scan-misses-recreated-key.md) |
| 1 | Fixed | [A draw that was seeded from `TIME` favoured the keys in memory](x24-draw-by-time.md) |
| 2 | Fixed | [A script that took jobs until none was left failed on disk](x28-script-spins-on-unread-rows.md) |
| 2 | Partly fixed | [A script never ended, and its partition stayed down](x29-script-never-ends.md) |
| 1 | Partly fixed | [X36 and X39: long keys and members filled the indexes](x36-long-names-in-the-index.md) |
| 2 | Fixed | [X37: a returning replica stops its partitions' writes](x37-returning-replica-stops-writes.md) |
| 2 | Fixed | [X46: a checkpoint file that could not be opened stopped the node at every start](x46-unopenable-checkpoint.md) |
| 1 | Fixed | [X49: phpredis takes the node's refusals for nil](x49-phpredis-takes-errors-for-nil.md) |
| 1 | Fixed | [A drill's folder without its Raft file replaced the real data](x5-folder-without-its-raft-file.md) |
| 1 | Fixed | [X50: after a failed `EXEC`, phpredis stays one reply behind](x50-phpredis-falls-a-reply-behind.md) |
| 1 | A quirk | [X52: redis-rs and redis-rb apply part of a pipeline twice](x52-pipeline-runs-twice.md) |
| 1 | Fixed | [X53: `KEYS`, `SCAN` and flushes miss keys in silence](x53-listings-miss-a-node.md) |
| 1 | Fixed | [X54: a flush goes on after its client has left](x54-flush-outlives-its-connection.md) |
| 1 | Fixed | [X55: the manual's recipe denies a sale that succeeded](x55-confirm-recipe-denies-a-sale.md) |
| 1 | A quirk | [X56: the login `watch` loses a watch](x56-watch-login-loses-a-watch.md) |
| 1 | A limit | [A worker that had closed or vanished took a job](x57-gone-worker-takes-a-job.md) |
| 1 | Fixed | [X58: `NOSCRIPT` inside `MULTI` commits the rest](x58-noscript-leaves-half-a-transaction.md) |
| 1 | Fixed | [A restricted user could spell out hidden keys from `SCAN`'s cursor](x59-cursor-tells-hidden-keys.md) |
| 1 | Fixed | [X69: `restore` and `import` succeeded without a hash](x69-restore-succeeds-without-a-hash.md) |
| 1 | Fixed | [X70: `import --overwrite` deleted a key that it did not bring](x70-overwrite-deletes-a-key.md) |
| 1 | Fixed | [X71: `init`, `certs` and `dev` synced nothing](x71-init-syncs-nothing.md) |
| 1 | Fixed | [`status` promised that no write is lost without the node that had the only copies](x72-status-promises-no-loss.md) |
| 1 | Fixed | [X73: `tail` erased its earlier output after a rotation and a power cut](x73-tail-erases-rotated-output.md) |
| 2 | Partly fixed | [X74: a large hash whose fields expire could not be restored](x74-cold-expiring-hash.md) |
| 3 | Fixed | [X79: a long expiring field passed the dry run, and failed the import](x79-long-expiring-field.md) |
| 3 | Fixed | [A `move` took effect after its undoing had reported success](x80-move-after-its-undoing.md) |
| 3 | Fixed | [A drill could not start a node that the original had since removed](x82-drill-of-a-removed-node.md) |
| 2 | A quirk | [phpredis 5.3 crashes when a node is added or returns](k40-phpredis-crashes.md) |
| 1 | Fixed | [phpredis runs half of a transaction when its node fails](new-phpredis-splits-a-transaction.md) |
| 2 | A limit | [Many freezes on slow links leave cluster time behind](../freezes-add-up.md) |
| 2 | Partly fixed | [A restart just after another node's death stopped the cluster](k52-restart-after-a-death.md) |
| 2 | Open | [Unexplained pauses on overloaded machines](k73-unexplained-pauses.md) |
| 2 | Fixed | [A node that returns with an empty disk is given waiting moves, and passes its limit](new-empty-disk-takes-waiting-moves.md) |
| 2 | Partly fixed | [A command with an unknown outcome can take effect when the Raft majority returns](new-failed-command-commits-late.md) |
| 2 | Fixed | [A hot key's readers get a healthy node called slow](new-hot-reads-called-slow.md) |
| 2 | Open | [A node that is cut off loses its vote, and cannot stand in for one that dies meanwhile](new-live-voter-demoted.md) |
| 2 | Partly fixed | [On slow disks that a loader fills, other clients' small writes wait](new-loader-fails-small-writes.md) |
| 2 | Fixed | [A narrowed uplink is named late under large writes](new-narrow-uplink-named-late.md) |
| 2 | Fixed | [A node with a narrow uplink is not named if clients wait for their answers](new-narrow-uplink-not-named.md) |
| 2 | Fixed | [When all lines are equal and full, the loader's node is called slow](new-overload-on-equal-lines-called-slow.md) |
| 2 | Partly fixed | [Large writes are refused when most disks are very late](new-pace-collapses-on-slow-commits.md) |
| 2 | Partly fixed | [A stall of a second makes a returning node pass its memory limit for good](new-passing-stall-fills-node.md) |
| 2 | Partly fixed | [The end of a long pipeline can be answered after 2.9 s](new-pipeline-stalls-twice.md) |
| 3 | No fix exists | [A plain transaction was dropped with nil, long after a redirected `WATCH`](new-plain-transaction-gets-nil.md) |
| 2 | Open | [While a clock is in doubt, a read of many ending holds is refused](new-reads-of-a-row-starve.md) |
| 2 | Fixed | [Clients that retry hide a narrow uplink](new-retries-hide-a-narrow-uplink.md) |
| 2 | Partly fixed | [One slow wall clock delays or refuses holds, with all nodes up](new-slow-clock-delays-holds.md) |
| 3 | Partly fixed | [With many partitions, the log outgrows its bound](k70-log-outruns-rounds.md) |
| 3 | Partly fixed | [Crowds cost more than the full-size tests allow](k74-crowds.md) |
| 3 | Partly fixed | [Beside a dead node, `TIME` can stay refused though the wall clocks are equal](new-equal-clocks-refuse-time.md) |
| 3 | A quirk | [A frozen node among the seeds holds up new phpredis and redis-rb clients](new-frozen-seed-holds-up-clients.md) |
| 3 | Partly fixed | [node-redis fails a few commands with no key when a drained node stops](new-node-redis-keyless-errors.md) |
| 3 | Partly fixed | [Four tests of real nodes failed on a machine that stalled](new-node-tests-on-a-stalling-machine.md) |
| 3 | A quirk | [phpredis shuns a node that has restarted](new-phpredis-shuns-a-restarted-node.md) |
| 3 | A quirk | [Pipelines of node-redis and valkey-glide can raise `MOVED`](new-pipelines-raise-moved.md) |
| 3 | No fix exists | [A quiet client meets a removed node's closed port](new-quiet-client-misses-farewell.md) |
| 3 | Fixed | [`rebalance --add` waits for good if the new node fills](new-rebalance-waits-for-added-node.md) |
| 3 | Fixed | [A survivor's restart gives away some of the room kept for a forced election](new-restart-frees-kept-room.md) |
| 3 | Open | [A slow but steady reader is closed while memory for replies is short](new-steady-reader-is-closed.md) |
| 3 | A quirk | [Sharded subscribers of valkey-py and iovalkey do not follow a move](new-subscribers-that-do-not-follow.md) |
| 3 | Partly fixed | [Tests of the crates failed on a machine that stalls](new-tests-on-a-stalled-machine.md) |
| 3 | Partly fixed | [Another program's write into the open log file is not noticed](new-write-to-open-log-unnoticed.md) |
| 1 | Fixed | [A copy stayed proven though it had lost a write that it had loaded](../load-counts-as-a-sync.md) |
| 1 | Fixed | [Two processes behind one host name both voted](new-displaced-process-votes.md) |
| 1 | Fixed | [Setting slow clocks right in a rolling restart, beside a dead node, ends holds early](new-restarts-beside-a-dead-node-end-holds.md) |
| 1 | Fixed | [After a takeover, the old log could win the new era's term](new-old-log-takes-the-new-term.md) |
| 1 | Fixed | [A library that moves to another connection leaves its `WATCH` behind](new-watch-left-behind.md) |
| 1 | Fixed | [Drill folders for most of the voters serve the drill's data](new-two-drill-folders.md) |
| 1 | Fixed | [A forced copy of one node's disk stops the healthy cluster](new-forced-copy-stops-cluster.md) |
| 1 | Fixed | [A first write just as two sides of a takeover meet stops nodes of both](new-first-write-at-the-meeting.md) |
| 1 | Fixed | [Holds end early when nodes restart after NTP has set their clocks forward](k01-restart-after-a-step.md) |
| 1 | Fixed | [Holds end early when the cluster grows after a step of the clocks](k02-growth-after-a-step.md) |
| 1 | Fixed | [A hold until a given time was sold twice after most wall clocks were set back](k03-absolute-hold-after-step-back.md) |
| 1 | Fixed | [A hold that a frozen node had started ended early](k04-inherited-short-hold.md) |
| 1 | Fixed | [`TIME` was wrong on a node whose clock was right](k05-time-with-slow-clock.md) |
| 1 | Fixed | [A restore's or an import's writes arrive after it has returned](k14-late-bulk-writes.md) |
| 1 | Fixed | [A stalled restore wakes and overwrites live data](k15-stalled-restore-wakes.md) |
| 1 | Fixed | [A backup said "complete" for a moment that it could not restore](k16-run-adds-no-moment.md) |
| 1 | Fixed | [A backup was "complete" beside a cluster whose writes it did not have](k17-complete-beside-another-cluster.md) |
| 1 | Fixed | [A drop on a machine with a fast clock destroyed recent moments](k18-drop-by-own-clock.md) |
| 1 | Fixed | [After the follower's machine was frozen, a restore had later writes](k19-frozen-follower.md) |
| 1 | Fixed | [With a slow or frozen node, a restore had later writes](k20-unvouched-times.md) |
| 1 | Fixed | [An import through a balancer, or from a replica, is wrong](k21-import-from-several-servers.md) |
| 1 | Fixed | [An import makes its source evict live holds](k22-import-evicts-holds.md) |
| 1 | Fixed | [An import misses a write if the source then saves](k23-import-misses-writes.md) |
| 1 | Fixed | [`--overwrite` deletes a hash that it leaves out](k24-overwrite-deletes-left-out.md) |
| 1 | Fixed | [A watched transaction was resent without its watch](k33-watched-exec-is-resent.md) |
| 1 | Fixed | [A reminder made an older write overwrite a newer one](k34-reminder-reorders-writes.md) |
| 1 | Fixed | [`force-election` went on without nodes that were running](k43-force-beside-running-nodes.md) |
| 1 | Fixed | [A takeover's dry run said "nothing is lost", and writes were lost](k44-dry-run-promises.md) |
| 1 | Fixed | [One old disk emptied a cluster that a sole survivor had once taken over](k45-sole-survivor-restored.md) |
| 1 | Fixed | [A moved node voted beside its cut-off original](k46-twin-votes.md) |
| 1 | Fixed | [Two sides of a cluster both went on](k47-two-clusters.md) |
| 1 | Fixed | [Two disks that go back to before a failover lose writes, and the cluster says healthy](k48-two-old-disks.md) |
| 1 | Fixed | [A command that had failed ran later, after its undoing](k49-late-commands.md) |
| 1 | Fixed | [A node stopped itself while it received a large snapshot](k61-refill-stops-node.md) |
| 1 | Fixed | [Nodes that the losing side had added went on serving](new-added-nodes-outlive-their-side.md) |
| 1 | Fixed | [A survivor with an empty disk let the old site go on](new-blank-survivor-shields-old-site.md) |
| 1 | Fixed | [Clean stops just after a forward step leave it unrecorded, and holds end early](new-clean-stop-after-a-step.md) |
| 1 | Fixed | [`--accept-data-loss` accepted the loss of a node that the dry run had not listed](new-death-after-the-dry-run.md) |
| 1 | Fixed | [Two drill folders serve beside a real node that has run all along](new-drill-folders-pass-a-running-node.md) |
| 1 | Fixed | [A drop destroyed recent moments while the nodes' clocks were days ahead](new-drop-after-a-step-forward.md) |
| 1 | Fixed | [The dry run left out partitions whose survivor was still loading](new-dry-run-omits-loading.md) |
| 1 | Fixed | [`force-election` took a node with an untrusted certificate for one that was off](new-force-beside-untrusted-nodes.md) |
| 1 | Fixed | [Given-up nodes served for ever once the survivors had been replaced or moved](new-given-up-never-told.md) |
| 1 | Fixed | [An import copies one primary of a cluster, and reports success](new-import-one-address.md) |
| 1 | Fixed | [A killed restore or import could bring back a deleted key](new-killed-run-revives-keys.md) |
| 1 | Fixed | [Two sides met and both went on, after an unrelated takeover](new-later-takeover-both-go-on.md) |
| 1 | Fixed | [A minority of drill folders could take a restarted cluster over](new-minority-of-drill-folders.md) |
| 1 | Fixed | [The manual called node-redis safe for `WATCH`, and it sold seats twice](new-node-client-is-shared.md) |
| 1 | Fixed | [`force-election` said "nothing was changed" after it had given nodes up](new-nothing-changed-after-takeover.md) |
| 1 | Fixed | [Two old nodes, forced to read their data, stopped the survivor that served](new-old-nodes-outrank-a-survivor.md) |
| 1 | Fixed | [redis-py before 8.2 lost its `WATCH`, and a seat was sold twice](new-old-redis-py-loses-its-watch.md) |
| 1 | Fixed | [The real cluster stopped for an old site that had never known its survivors](new-old-site-from-snapshots.md) |
| 1 | Fixed | [Nodes that version 0.2.0 had given up were never looked for](new-old-takeovers-not-looked-for.md) |
| 1 | Fixed | [redis-rb followed a `MOVED` away from its `WATCH`, and sold a seat twice](new-redis-rb-follows-moved-from-its-watch.md) |
| 1 | Fixed | [Two restarts that set the clocks forward, beside one cut link, ended holds early](new-restarted-clock-hides-step.md) |
| 1 | Fixed | [A step back that takes cluster time to just before 1970 could end a hold early](new-step-back-to-1970.md) |
| 1 | Fixed | [After the clocks were set back, a restore could give the wrong turn of a time](new-time-that-came-twice.md) |
| 1 | Fixed | [Two drops at once could destroy a backup on some S3 servers](new-two-drops-at-once.md) |
| 1 | Fixed | [Two followers and a drop still destroyed a backup where S3 was slow](new-two-followers-on-slow-s3.md) |
| 1 | Fixed | [Two followers and a drop destroyed a backup on some S3 servers](new-two-followers.md) |
| 1 | Fixed | [A lone stale node stopped survivors that it had never heard of](new-unknown-survivors-yield.md) |
| 1 | Fixed | [`verify` took nodes past their memory bound](new-verify-passes-memory-bound.md) |
| 1 | Fixed | [A cluster stopped for a forced node that it had removed, if they met while it restarted](new-winner-restarts.md) |
| 1 | Fixed | [A lone old node outranked the real cluster, which stopped](new-word-outranks-cluster.md) |
| 1 | Fixed | [Wrong clocks that were outvoted one at a time spoiled a backup](new-wrong-clocks-in-turn.md) |
| 1 | Partly fixed | [Damage in the only current log costs all later writes](k01-080-damage-costs-later-writes.md) |
| 1 | A limit | [After a forced promotion the old site sells until a command reaches it](k08-080-old-site-sells-until-reached.md) |
| 1 | Fixed | [A clean stop did not seal the log](l03-080-clean-stop-does-not-seal-the-log.md) |
| 1 | Partly fixed | [`recover` gives up writes that it can see, with no `--accept-data-loss`](l06-080-recover-gives-up-writes-unasked.md) |
| 1 | Fixed | [A certificate login's refused `MULTI` lets half a transaction apply](new-certificate-login-splits-a-transaction.md) |
| 1 | Fixed | [After a wake for nothing, a closed client takes a later job](new-empty-wake-lets-a-closed-client-take.md) |
| 1 | Fixed | [A flush applies in the middle of a refused pipeline](new-flush-passes-a-refused-request.md) |
| 1 | Fixed | [A mend at the source deleted the standby's good copy](new-mend-at-the-source-empties-the-standby.md) |
| 1 | Fixed | [A recovered standby showed a lag of 0.1 s, and sold old seats again](new-recovered-standby-hides-its-gap.md) |
| 1 | Fixed | [A clean restart of one node loses sharded messages at the others](new-restart-loses-sharded-messages.md) |
| 1 | Fixed | [A gateway drops confirmed sharded messages, and their subscriber stays connected](new-sharded-message-lost-at-a-gateway.md) |
| 1 | Fixed | [A returning node read every deleted row, and kept them all](new-snapshot-keeps-deleted-rows-in-memory.md) |
| 1 | Fixed | [After a later switchover, a replaced site could never be fenced](new-switchover-forgets-the-old-site.md) |
| 1 | Fixed | [Two promotions at once left both sites selling](new-two-promotions-both-sell.md) |
| 1 | Fixed | [In a rolling upgrade, a withdrawn password gets in for good](new-withdrawn-password-stays-in-an-upgrade.md) |
| 1 | Fixed | [The replies that nodes keep for a gateway fill them](y01-gateway-replies-fill-the-nodes.md) |
| 1 | Fixed | [Unfinished TLS handshakes take a node past its bound](y02-unfinished-handshakes.md) |
| 1 | Fixed | [One `FUNCTION LOAD` stops Raft](y12-one-library-stops-raft.md) |
| 1 | Partly fixed | [A late load or `SETUSER` undoes a later one](y13-late-edit-undoes-a-later-one.md) |
| 1 | Fixed | [A deleted user makes itself again, or replaces the functions](y14-deleted-user-edits.md) |
| 1 | Fixed | [A withdrawn password or user is still served](y15-old-rules-are-served.md) |
| 1 | Fixed | [A user of database 0 reads every database](y16-bulk-reads-cross-databases.md) |
| 1 | Fixed | [The applications' password reads every admin's hash](y17-remains-show-hashes.md) |
| 1 | Fixed | [With no `admin_password`, the applications' password makes itself an admin](y18-password-makes-an-admin.md) |
| 1 | Fixed | [A gateway serves the network with no password or TLS](y19-open-gateway.md) |
| 1 | Fixed | [The user for job queues replaces the shop's functions](y20-one-database-replaces-functions.md) |
| 1 | Fixed | [A gateway keeps the users that a recovery or old folders took away](y21-gateway-keeps-lost-users.md) |
| 1 | Fixed | [Other nodes run the old function after its load](y22-old-function-runs.md) |
| 1 | Fixed | [A planned stop drops replies, so clients count twice](y30-stop-drops-replies.md) |
| 1 | Fixed | [A gateway's `BLPOP` says nil beside a full list](y31-gateway-nil-beside-a-full-list.md) |
| 1 | Fixed | [A write passes a refusal that is only text](y32-refusals-were-text.md) |
| 1 | Fixed | [phpredis reads a sold seat as free after a switchover](y33-phpredis-reads-standby-as-free.md) |
| 1 | Fixed | [A watch fails though its key has not changed, and arq drops jobs](y34-watches-fail-with-no-change.md) |
| 1 | Fixed | [A gateway's pause ends Celery's and RQ's workers](y35-gateway-pause-ends-workers.md) |
| 1 | Fixed | [Dramatiq never recovers a dead worker's jobs](y36-scripts-lack-keys.md) |
| 1 | Fixed | [After a stall, closed clients take jobs that were pushed later](y37-closed-client-takes-a-job.md) |
| 1 | Fixed | [A drain throws away large popped jobs](y38-drain-throws-away-popped-jobs.md) |
| 1 | Partly fixed | [Beside a backlog, RQ's workers quit, and BullMQ fails good jobs](y39-backlogs-stop-job-queues.md) |
| 1 | Fixed | [A drain or a pause swaps a key's events at a gateway](y40-events-change-order-at-a-gateway.md) |
| 1 | Fixed | [A partial cut hides events, and disconnects nobody](y41-partial-cut-hides-events.md) |
| 1 | Fixed | [A write's reply passes its own invalidation](y42-reply-passes-its-invalidation.md) |
| 1 | Fixed | [After a restart, keys that `mend` removed stayed in clients' caches](y43-mend-leaves-cached-values.md) |
| 1 | Fixed | [A waiting switchover opened the standby after its source was promoted](y53-switch-opens-a-second-seller.md) |
| 1 | Fixed | [A replaced site outranked the one that was promoted after it](y54-replaced-site-outranks.md) |
| 1 | Fixed | [A follower reached both sites, and left both selling](y55-follower-leaves-both-selling.md) |
| 1 | Fixed | [A gateway sold every seat again from an empty cluster](y56-gateway-starts-at-empty-site.md) |
| 1 | Fixed | [Backups, listings and `tail` of a standby showed half a snapshot](y57-half-a-snapshot.md) |
| 1 | Fixed | [A standby confirms changes of users and functions, and drops them](y58-standby-confirms-edits.md) |
| 1 | Fixed | [A mended standby said that it was healthy, and then sold old seats](y59-mended-standby-says-healthy.md) |
| 1 | Fixed | [One slow clock at the source made holds last an hour after a switchover](y60-slow-clock-lengthens-holds.md) |
| 1 | Fixed | [Users are no longer copied once the source has gone back](y61-users-are-not-copied.md) |
| 1 | Fixed | [The old site's subscribers stayed connected, and heard nothing](y62-subscribers-stay-at-the-old-site.md) |
| 1 | Fixed | [The old site's backup claimed the present, and lacked every later sale](y63-old-sites-backup-claims-the-present.md) |
| 1 | Fixed | [A finished `flush` deleted later sales](y71-late-flush-deletes-sales.md) |
| 1 | Fixed | [A stalled `restore` brought back old functions, and a stalled `export` freed sold seats](y72-stalled-tools-undo-writes.md) |
| 1 | Fixed | [At one length of a stream's value, `RESTORE` changed data and `export` crashed Valkey](y73-stream-of-one-length.md) |
| 1 | Fixed | [`export` succeeded without some keys](y74-export-misses-a-failover.md) |
| 1 | Fixed | [`import` succeeded without the functions](y75-import-without-functions.md) |
| 1 | Fixed | [A hold ends early by a whole freeze](y80-hold-ends-early-after-a-freeze.md) |
| 1 | Partly fixed | [Holds end seconds late after two machines boot](y81-holds-end-late-after-reboots.md) |
| 1 | Fixed | [A replica's restart hides keyspace events](new-replica-restart-hides-events.md) |
| 1 | Partly fixed | [A planned stop cuts a pipeline, and redis-py repeats its first part](new-stop-cuts-a-pipeline.md) |
| 1 | Fixed | [Two switchovers to different standbys leave two sites selling](new-two-switchovers-leave-two-sellers.md) |
| 1 | Fixed | [`flush` deleted a hash that was written after it began](new-flush-deletes-a-written-hash.md) |
| 1 | Fixed | [A move of the active cuts the salvage short](new-hand-over-cuts-the-salvage.md) |
| 1 | Fixed | [The salvage drops the confirmation of an older hold](new-salvage-drops-a-confirmed-hold.md) |
| 1 | Fixed | [A gateway that reaches only an empty site sells there](new-gateway-reaches-only-an-empty-site.md) |
| 1 | Fixed | [A partition that is mended while it unpacks sells half a snapshot](new-mend-while-a-promoted-site-unpacks.md) |
| 1 | Fixed | [A recovered site that was promoted last is outranked](new-recovered-site-is-outranked.md) |
| 2 | Fixed | [One emptied disk stops a partition whose other copy was never filled](new-unfilled-copy-counts-as-lost.md) |
| 2 | Fixed | [A long request waits over 2 s behind hundreds of uploads](new-long-request-waits-behind-uploads.md) |
| 2 | Fixed | [Fresh requests are refused 1.5 s after a burst](new-fresh-requests-get-a-bursts-date.md) |
| 2 | Fixed | [A node that had lost only its control connections kept its clients](new-control-cut-keeps-clients.md) |
| 2 | Fixed | [One old disk keeps a cluster from electing after a move back](new-old-disk-holds-back-move-back.md) |
| 2 | Fixed | [A removed founder's entry ties a drill to its original](new-drill-tied-by-removed-founder.md) |
| 2 | Fixed | [A drill's `backup` was accepted once the nodes that gave it away stopped answering](new-drill-passes-the-backups-wait.md) |
| 2 | Fixed | [Overdue holds refused buyers beside one slow clock](k06-slow-clock-bare-majority.md) |
| 2 | Fixed | [Holds lasted for hours beside one fast clock](k07-fast-clock-bare-majority.md) |
| 2 | Fixed | [A leap of one machine's clocks made a few holds last as much longer](k08-leap-lengthens-holds.md) |
| 2 | Fixed | [After a freeze, `PTTL` was too high and overdue seats refused buyers](k09-pttl-after-freeze.md) |
| 2 | Fixed | [An absolute hold taken after a forward step ends late by the whole step](k10-absolute-hold-after-a-step.md) |
| 2 | Fixed | [Added nodes that hold no copy stop every hold when they are switched off](k11-empty-members-stop-holds.md) |
| 2 | Fixed | [An active that reaches a replica, but not most members, refuses holds for good](k12-active-without-most-members.md) |
| 2 | Fixed | [A drop that ran out of room left the backup's disk full](k25-drop-fills-the-disk.md) |
| 2 | Fixed | [A drop that root ran locked the follower out](k26-drop-as-root.md) |
| 2 | Fixed | [A backup of large hashes cannot be restored on busy cores](k27-restore-of-large-hashes.md) |
| 2 | Fixed | [`tail` and a follower waited for ever beside a cluster that had lost its data](k28-observer-waits-for-ever.md) |
| 2 | Fixed | [A restarted node gave out an empty slot map](k35-empty-slot-map.md) |
| 2 | Fixed | [A node that was cut off from its peers kept its clients](k36-cut-off-node-keeps-clients.md) |
| 2 | Fixed | [`EVALSHA` at the wrong node got `NOSCRIPT`](k37-noscript-hides-moved.md) |
| 2 | Fixed | [Commands with no key were redirected by a node with no actives](k38-keyless-commands-moved.md) |
| 2 | Fixed | [A script could tear its reply](k39-weak-table-reply.md) |
| 2 | Fixed | [After a cut, one connection's messages arrived out of order](k50-messages-out-of-order.md) |
| 2 | Fixed | [A Raft leader that nobody could dial stayed the leader](k51-deaf-leader.md) |
| 2 | Fixed | [`rebalance --add` and `--cancel` hang while a rebuild waits for memory](k53-add-beside-a-waiting-rebuild.md) |
| 2 | Fixed | [A node in a crash loop undoes its own rebuild at every start](k54-crash-loop-undoes-rebuild.md) |
| 2 | Fixed | [After a crash loop, a node gets its actives back only after 64 s](k55-actives-return-late.md) |
| 2 | Fixed | [`/ready` is 200 on a node that is far behind, or cut off with one other](k56-ready-while-behind.md) |
| 2 | Fixed | [Moving the founders one by one locked the last one out](k57-founders-move.md) |
| 2 | Fixed | [A node with another `partitions` is added, and panics or hides](k58-wrong-partition-count.md) |
| 2 | Fixed | [One dry run took 3 GiB on the leader](k59-unbounded-dry-run.md) |
| 2 | Fixed | [A founding could split, and a takeover could drop a partition that had just moved](k60-split-founding-and-late-map.md) |
| 2 | Fixed | [After a failover, small partitions waited for a rebalance](k62-failover-behind-a-move.md) |
| 2 | Fixed | [A bulk loader stops buyers in other partitions](k63-loader-stops-buyers.md) |
| 2 | Fixed | [One busy hash tag gets well nodes called slow in turn](k64-hot-tag-moves-actives.md) |
| 2 | Fixed | [Small requests make a node pass its memory bound](k65-small-requests-take-much.md) |
| 2 | Fixed | [Large requests, or many TLS connections, make a node pass its memory bound](k66-large-requests-and-tls.md) |
| 2 | Fixed | [A returning node passes its memory bound, and a slow `tail` makes writers get `OOM`](k67-returning-node-and-slow-observer.md) |
| 2 | Fixed | [Deleting a hash's fields frees no memory](k68-deleting-fields-frees-nothing.md) |
| 2 | Fixed | [The advice to bring a node back first could sell a seat twice](new-advice-to-bring-a-node-back-ends-holds.md) |
| 2 | Fixed | [Long requests that were answered still held up others](new-answered-long-requests-hold-the-turn.md) |
| 2 | Fixed | [A restarted replica never caught up with a large, busy partition](new-catch-up-never-ends.md) |
| 2 | Fixed | [One hung disk stops a partition whose third copy lacks memory](new-declined-copy-and-hung-disk.md) |
| 2 | Fixed | [After a power loss, a copy that lacks memory keeps its partition from failing over](new-declined-copy-blocks-failover.md) |
| 2 | Fixed | [A drain gave a busy node-redis client errors](new-drain-fails-node-redis.md) |
| 2 | Fixed | [A data folder from a drill at the cluster's former addresses is taken for the node's own](new-drill-at-former-addresses.md) |
| 2 | Fixed | [A drill's backup takes over the place of its original](new-drill-backs-up-to-the-original.md) |
| 2 | Fixed | [A data folder from a restore drill is taken for the node's own](new-drill-folder-returns.md) |
| 2 | Fixed | [Changing a large string's expiry stalled its partition](new-expire-counts-shared-value.md) |
| 2 | Fixed | [A failover took 3.4 s if one survivor was a little behind everywhere](new-failover-by-serial-snapshots.md) |
| 2 | Fixed | [A node's own disk from before a move is refused after an upgrade](new-folder-from-before-an-upgrade.md) |
| 2 | Fixed | [On slow links, repeated freezes made holds last longer](new-freezes-lose-time.md) |
| 2 | Fixed | [After a takeover, `status` says healthy while partitions have two copies](new-healthy-with-two-copies.md) |
| 2 | Fixed | [Holds taken after most clocks had stepped back lasted longer by the step](new-holds-after-step-back.md) |
| 2 | Fixed | [A healthy node whose downlink its clients fill is called slow](new-hot-uploads-called-slow.md) |
| 2 | Fixed | [`import` and `restore` failed while one node was cut off](new-import-beside-a-cut-off-node.md) |
| 2 | Fixed | [`import` and `restore` failed beside a long rebalance](new-import-beside-a-rebalance.md) |
| 2 | Fixed | [A very late disk stopped a partition whose third copy lacked memory](new-late-disk-stops-declined-partition.md) |
| 2 | Fixed | [A loader's write was admitted too late to commit](new-late-write-on-a-quiet-shard.md) |
| 2 | Fixed | [A sole survivor whose config listed only itself could not grow](new-listed-survivor-cannot-grow.md) |
| 2 | Fixed | [iovalkey's pipelines hung for ever after a restart of the cluster](new-loading-hangs-iovalkey.md) |
| 2 | Fixed | [A cluster that moves back, beside a node that missed the move, never starts](new-move-back-refused.md) |
| 2 | Fixed | [Moves to a new node that has died wait for good](new-moves-to-a-dead-newcomer.md) |
| 2 | Fixed | [A node with a narrow downlink is often not named](new-narrow-downlink-not-named.md) |
| 2 | Fixed | [A client that sold one show stayed with a dead node](new-no-reminder-for-one-show.md) |
| 2 | Fixed | [The way back failed if the side that was stopped had added a node](new-no-way-back.md) |
| 2 | Fixed | [A step forward just after a cut sent cluster time back, again and again](new-old-reading-sets-time-back.md) |
| 2 | Fixed | [Reads at its peers got a healthy node with a loader called slow](new-peers-readers-get-node-called-slow.md) |
| 2 | Fixed | [Predis stayed with a node that was cut off](new-predis-stays-with-cut-node.md) |
| 2 | Fixed | [The Raft group could stay without a leader, though all its nodes ran](new-recovery-stops-asking.md) |
| 2 | Fixed | [redis-py's transactions stayed with a frozen node for 8 s](new-redis-py-transactions-stay.md) |
| 2 | Fixed | [On a slow uplink, a refill or a move never ends](new-refill-never-ends.md) |
| 2 | Fixed | [One refused backup of the wrong cluster keeps the real one out of its place](new-refused-run-locks-the-cluster-out.md) |
| 2 | Fixed | [Reminders stalled redis-rs in partitions that a failure did not touch](new-reminder-stalls-bystanders.md) |
| 2 | Fixed | [A removed node exited before its clients had left](new-removed-node-leaves-clients.md) |
| 2 | Fixed | [A removed node confirmed messages and delivered none](new-removed-node-swallows-publish.md) |
| 2 | Fixed | [While a replacement waits, three nodes have two Raft voters](new-replacement-drops-a-vote.md) |
| 2 | Fixed | [A dead node cannot be replaced while the survivors' steady clocks differ](new-replacement-never-starts.md) |
| 2 | Fixed | [A restart let moves fill a node past its limit](new-restart-looks-empty.md) |
| 2 | Fixed | [As a node returned after a step forward, `TIME` was behind and absolute holds were late](new-returning-node-hides-step.md) |
| 2 | Fixed | [`status` took the wait for the members' time for an overload](new-round-trip-counted-as-a-queue.md) |
| 2 | Fixed | [A node that ran on through a move and back refuses the others, and nothing says to restart it](new-running-node-refuses-move-back.md) |
| 2 | Fixed | [With no fault, costly scripts beside a loader fill the log, and the node stops serving](new-scripts-fill-the-log.md) |
| 2 | Fixed | [Short stalls, seconds apart, made a returning node pass its memory limit](new-short-stalls-add-up.md) |
| 2 | Fixed | [With a slow reader, `tail` may never get to the larger partitions](new-slow-tail-starves-partitions.md) |
| 2 | Fixed | [A dozen slow uploads make an idle node refuse long writes](new-slow-uploads-hold-the-turn.md) |
| 2 | Fixed | [One stuck large write stops large writes to healthy partitions](new-stuck-write-holds-budget.md) |
| 2 | Fixed | [A survivor at a given-up node's address exits at every start](new-survivor-at-lost-address.md) |
| 2 | Fixed | [A survivor that restarted just after a takeover could serve by the lost side's map](new-survivor-follows-lost-side.md) |
| 2 | Fixed | [A restarted `tail` said that data was lost when it was not](new-tail-blames-a-replaced-active.md) |
| 2 | Fixed | [After a site was lost, the survivors were filled past their memory limit](new-takeover-overfills.md) |
| 2 | Fixed | [After `rebuild_delay`, third copies take the room that a forced election needs](new-third-copies-take-the-room.md) |
| 2 | Fixed | [Cluster time could be pushed before 1970, where no hold ended](new-time-before-zero.md) |
| 2 | Fixed | [Nodes that came back on each other's addresses never started](new-traded-addresses.md) |
| 2 | Fixed | [A backup could miss a step back of all the clocks](new-unnoticed-step-back.md) |
| 2 | Fixed | [A request that has waited can find a hold beside a write from after its end](new-waiting-request-sees-an-ended-hold.md) |
| 2 | Fixed | [A third node that starts just as it is removed never leaves](new-withdrawn-node-cannot-leave.md) |
| 2 | Fixed | [`mend` fetched a collection only whole](k02-080-mend-takes-collections-whole.md) |
| 2 | Partly fixed | [A switchover moves an expiry by the link's delay](k07-080-switchover-moves-expiries.md) |
| 2 | Partly fixed | [Messages on channels named like events, and sharded ones that pass](k14-080-messages-missed-in-silence.md) |
| 2 | Fixed | [Some cached replies are never invalidated](k15-080-cached-replies-never-invalidated.md) |
| 2 | Fixed | [A second manifest that could not be renamed stopped its node](k19-080-second-manifest-that-keeps-its-name.md) |
| 2 | Partly fixed | [A healthy node loses all its actives](k25-080-slow-verdict-takes-all-actives.md) |
| 2 | Open | [One restart leaves a backlog](k26-080-restart-leaves-a-backlog.md) |
| 2 | Open | [Moves between busy nodes take twenty times as long](k29-080-moves-without-room-are-slow.md) |
| 2 | Open | [After 64 missed elections, rollback is not exact](k48-080-sixty-four-elections.md) |
| 2 | Fixed | [A stopping node exits before its clients have heard](k49-080-node-exits-before-clients-hear.md) |
| 2 | Partly fixed | [A library that a node cannot recognise misses keys](l14-nameless-library-misses-keys.md) |
| 2 | Fixed | [`restore --until` missed a time that came again while the machines were off](l15-time-came-again-while-off.md) |
| 1 | Partly fixed | [A gateway's planned stop ends busy workers, and loses Celery's jobs](new-gateway-stop-ends-arq-workers.md) |
| 1 | Fixed | [A gateway's stop makes redis-py repeat a pipeline with two waits](new-stop-repeats-a-pipeline-behind-a-wait.md) |
| 1 | Partly fixed | [BullMQ fails good jobs when the backlog that it trims is on disk](new-backlog-on-disk-fails-jobs.md) |
| 1 | Fixed | [Edits that are followed by more input have wrong dates](new-edits-have-wrong-dates.md) |
| 1 | Fixed | [A kept tag let a diverged copy or follower go on](new-kept-tag-hides-a-divergence.md) |
| 1 | Fixed | [The site that was promoted last was outranked, and a gateway sold its seats again](new-last-promotion-is-outranked.md) |
| 1 | Fixed | [A login goes by an edit that most members lack](new-login-goes-by-unconfirmed-rules.md) |
| 1 | Fixed | [In mid-upgrade, `mend` took a source's lost keys from its standby too](new-mend-in-an-upgrade-empties-the-standby.md) |
| 1 | Fixed | [The only sound copy was ignored by `mend`, and then emptied itself](new-mended-copy-is-thrown-away.md) |
| 1 | Fixed | [A removed node accepts a withdrawn password](new-removed-node-takes-old-passwords.md) |
| 1 | Fixed | [The salvage left out snapshots, closed sites, and all after an earlier repair](new-salvage-leaves-out-parts-of-the-log.md) |
| 1 | Open | [A stale copy wins over the salvage, and the last sales are lost](new-salvage-loses-to-a-stale-copy.md) |
| 1 | Fixed | [A script's `KEYS` fails beside many keys, in memory or on disk](new-scripts-keys-do-not-scale.md) |
| 1 | Fixed | [A second follower cut the list of lost writes](new-second-follower-cuts-the-lost-writes.md) |
| 1 | Fixed | [Subscribers get messages by a user's old rules](new-subscribers-go-by-old-rules.md) |
| 1 | Open | [An edit that waits behind other commands undoes a later one](new-queued-edit-undoes-a-later-one.md) |
| 1 | Fixed | [A stop closed a pipeline that was still arriving, and redis-py repeated it](new-stop-closes-a-slow-pipeline.md) |
| 2 | Fixed | [The end of a hash's last deadline read another field's value](new-last-deadline-reads-a-field.md) |
| 2 | Fixed | [A costly crowd that has just logged in holds up other clients](new-logins-put-a-crowd-in-the-quick-lane.md) |
| 2 | Fixed | [A named user's redis-py gets `UNAVAILABLE` for single commands](new-named-login-counts-as-a-pipeline.md) |
| 2 | Fixed | [A node with a narrow uplink keeps its last active for a second too long](new-narrow-uplink-is-relieved-late.md) |
| 2 | Fixed | [A death during another node's catch-up has every missed record read at once](new-needed-catch-ups-read-everything.md) |
| 2 | Fixed | [A partial snapshot of ten times the memory is sent as items](new-partial-snapshot-is-misjudged.md) |
| 2 | Fixed | [After a long pause, a gateway refuses the waiters that have timed out](new-paused-gateway-refuses-waiters.md) |
| 2 | Fixed | [Pipelined writes to keys on disk pinned blocks without a bound](new-refused-requests-keep-their-blocks.md) |
| 2 | Fixed | [A returning node keeps a window for each catch-up that it holds back](new-returning-node-hoards-its-links.md) |
| 2 | Fixed | [On a full node, a write passes a refused read that was behind an `OOM`](new-write-passes-a-read-behind-oom.md) |
| 2 | Fixed | [About 75 starts of a gateway fill an empty cluster](y03-gateway-starts-fill-the-nodes.md) |
| 2 | Partly fixed | [Dead indexes and small runs filled the memory](y04-dead-indexes-fill-the-memory.md) |
| 2 | Fixed | [Expiring fields made sizes wrong both ways](y05-expiring-fields-and-sizes.md) |
| 2 | Fixed | [A replica hoards the changes that wait behind a `PERSIST`](y06-replica-hoards-deferred-changes.md) |
| 2 | Fixed | [Gateways' input is outside a node's budget](y07-gateways-input-outside-the-budget.md) |
| 2 | Fixed | [Observers' frames are outside a node's budget](y07-observers-frames.md) |
| 2 | Fixed | [A gateway passes its own bound by `PUBLISH`, `KEYS` or `DBSIZE`](y08-gateway-passes-its-bound.md) |
| 2 | Fixed | [One `SORT GET`, or one write's invalidations, doubles a node's memory bound](y09-copies-pass-the-bound.md) |
| 2 | Fixed | [Strangers get clients closed, and idle logins push out a gateway's links](y10-strangers-push-out-clients.md) |
| 2 | Fixed | [A gateway loads functions through its seeds, with a thread for each](y23-gateway-loads-at-its-seeds.md) |
| 2 | Fixed | [A gateway goes by old passwords, or an old `watch` mode](y24-gateway-keeps-old-terms.md) |
| 2 | Fixed | [A gateway hides a damaged file, and never takes a certificate that came early](y25-gateway-and-bad-files.md) |
| 2 | Fixed | [Loads, or their size, keep an admin from restricting a user](y26-loads-keep-an-admin-out.md) |
| 2 | Fixed | [Changes of a library fill a standby's Raft log](y27-libraries-fill-a-standby.md) |
| 2 | Fixed | [A gateway's stop ends RQ's workers, and closes every subscriber](y44-gateway-stop-ends-workers-and-subscribers.md) |
| 2 | Fixed | [A gateway's waiters spin once one is served](y45-gateway-waiters-spin.md) |
| 2 | Fixed | [A backlog of 4 s on a gateway's link fails every read](y46-backlog-fails-every-read.md) |
| 2 | Fixed | [A gateway's pipeline waits 40 s, and its `RANDOMKEY` 20 s](y47-gateway-waits-too-long.md) |
| 2 | Fixed | [`CLUSTERSCAN` never ends at a gateway](y48-clusterscan-never-ends.md) |
| 2 | Fixed | [In a split, a gateway serves nothing, though nodes do](y49-gateway-in-a-split.md) |
| 2 | Fixed | [One transaction of `RESTORE`s stops a partition for 15 s](y50-restores-hold-a-partition.md) |
| 2 | Fixed | [With data on disk, copying a partition again never ended](y64-copying-again-never-ends.md) |
| 2 | Fixed | [A full standby refused the deletions that would have freed it](y65-full-standby-stays-full.md) |
| 2 | Fixed | [A delayed order stopped the sales after `--cancel`](y66-cancelled-switch-stops-sales.md) |
| 2 | Fixed | [A standby that died in the pause left its source stopped](y67-dead-standby-stops-source.md) |
| 2 | Fixed | [Two followers starved each other](y68-two-followers-starve.md) |
| 2 | Fixed | [One waiting partition stopped a restarted follower](y69-waiting-partition-stops-follower.md) |
| 2 | Fixed | [`tail` left keys out, or showed half of one, in silence](y76-tail-leaves-keys-out.md) |
| 2 | Fixed | [Renewing large values' expiries stops other partitions](y82-one-gate-for-expanding-changes.md) |
| 2 | Fixed | [In a partial cut, a deposed active never redirects](y83-deposed-active-never-redirects.md) |
| 2 | Fixed | [`wait-for-clock` passes as soon as NTPsec starts](y84-wait-for-clock-trusts-a-starting-ntpd.md) |
| 2 | Fixed | [A clean stop between regions gives up its handover](y85-stop-between-regions-gives-up.md) |
| 2 | Fixed | [An overloaded node refuses nearly everything while its tables idle](y88-port-refuses-beside-idle-tables.md) |
| 2 | Fixed | [Paused clients get others' fresh requests refused as late](y89-fresh-requests-are-refused-as-old.md) |
| 2 | Fixed | [A backup with a library that only 0.8.0 took can never be restored](new-old-library-never-restores.md) |
| 2 | Fixed | [A starting gateway takes one node's old password](new-starting-gateway-takes-an-old-password.md) |
| 2 | Fixed | [After a switchover, no gateway started that also listed a second standby](new-gateway-beside-a-second-standby.md) |
| 2 | Fixed | [A standby with some full nodes refused the deletions that would have freed them](new-uneven-standby-stays-full.md) |
| 2 | Fixed | [A gateway's first sharded message is lost, and its subscriber stays open](new-first-sharded-message-dies-unnoticed.md) |
| 2 | Fixed | [After a failover, `import` and `restore` cannot count the keys](new-import-cannot-count-after-a-move.md) |
| 2 | Fixed | [`tail` and backups take a lossy `mend` with no warning](new-tail-and-backups-take-a-mend.md) |
| 2 | Fixed | [A watch of an absent key fails with no change while memory or disk is short](new-watch-fails-when-memory-is-short.md) |
| 2 | Fixed | [After one full moment, the write budget refuses most writes for good](k28-080-the-budgets-line-never-ends.md) |
| 2 | Partly fixed | [A flat-out sale has errors with no fault](new-flat-out-sale-has-errors.md) |
| 2 | Fixed | [In an overload, a light client's one large write waits for seconds](new-large-value-waits-in-an-overload.md) |
| 2 | Fixed | [A starved node keeps its actives](new-starved-node-keeps-its-actives.md) |
| 2 | Fixed | [A node at its memory ceiling refuses writes with half of it in use](new-writes-are-refused-at-the-ceiling.md) |
| 2 | Fixed | [A gateway does not start while any partition waits](new-gateway-needs-every-partition-to-start.md) |
| 2 | Partly fixed | [A sick node stops a partition for over 1.5 s](k42-080-late-verdicts.md) |
| 2 | Fixed | [A silent node made a switchover's pause last 13 s](k53-080-silent-node-lengthens-a-switchover.md) |
| 2 | Fixed | [A node whose load lies in a few partitions lends none of them](new-few-busy-partitions-are-not-lent.md) |
| 2 | Fixed | [At a gateway, a blocking pop starves beside a list that is never empty](new-gateway-pop-starves.md) |
| 2 | Fixed | [A backup of 0.8.0 with over 0.85 MB of libraries could not be restored](new-large-old-libraries-never-restore.md) |
| 2 | Fixed | [One block that no peer had made `mend` give up the keys of all the others](new-mend-gives-up-keys-that-a-peer-has.md) |
| 2 | Partly fixed | [`mend` waited an hour for a hung node](new-mend-waits-for-a-hung-node.md) |
| 2 | Fixed | [A standby that was mended with no loss could never take over](new-mended-standby-never-takes-over.md) |
| 2 | Partly fixed | [An overload starves the checkpoints, and slots get no write for seconds](new-overload-starves-the-checkpoints.md) |
| 3 | Fixed | [When checkpoints hang beside large checkpoint files, the folder passes its bound](new-full-log-passes-the-bound.md) |
| 3 | Fixed | [A node that is cut off keeps its sharded subscribers](new-cut-off-node-keeps-subscribers.md) |
| 3 | Fixed | [A step of decades that is taken back in a restart makes holds last 57 years](new-huge-step-mended-by-reboots.md) |
| 3 | Fixed | [`backup` can take the real cluster for a copy after a node has moved](new-real-cluster-called-a-copy.md) |
| 3 | Fixed | [A founder that moves with old entries in its config is taken for a copy](new-moved-founder-taken-for-a-copy.md) |
| 3 | Fixed | [A drill does not start while its original is paused](new-drill-waits-for-paused-original.md) |
| 3 | Fixed | [A folder from a drill that ran before the upgrade to 0.4.0 is not refused](new-drill-from-before-an-upgrade.md) |
| 3 | Fixed | [A watch that was left open costs a nameless client an error in a move](new-abandoned-watch-errors-in-a-move.md) |
| 3 | Fixed | [Scripts that call `TIME` were refused on slow links](k13-script-time-on-slow-links.md) |
| 3 | Fixed | [A backup of large hashes does not fit a cluster like its own](k29-restore-into-the-same-size.md) |
| 3 | Fixed | [A restore or a check beside a drop called a sound backup damaged](k30-restore-beside-a-drop.md) |
| 3 | Fixed | [Each restart of a follower on S3 lost half a minute of moments](k31-follower-lists-first.md) |
| 3 | Fixed | [`import` notices `CLUSTER MIGRATESLOTS` only after writing](k32-import-during-slot-migration.md) |
| 3 | Fixed | [An odd S3 prefix or answer damaged a backup, and SIGHUP killed a follower](k32-s3-answers-and-sighup.md) |
| 3 | Fixed | [Some odd transactions and scripts ended otherwise than on Valkey](k41-unlisted-differences.md) |
| 3 | Fixed | [A scan could not get past a page of very long keys](k42-scan-of-long-keys.md) |
| 3 | Fixed | [Buffers that large values grew are kept](k69-large-buffers-are-kept.md) |
| 3 | Fixed | [Many keys that lapse in one tag delay other partitions' expiry](k71-one-tag-delays-expiry.md) |
| 3 | Fixed | [An embedder's files were changed before a foreign folder was refused](k72-foreign-folder-changed.md) |
| 3 | Fixed | [`10M` meant ten months, and `6m` six minutes](k75-ambiguous-units.md) |
| 3 | Fixed | [A backup that has succeeded sometimes dies of SIGABRT as it exits](new-abort-at-exit.md) |
| 3 | Fixed | [A node that was back for a moment was rebuilt early](new-absence-outlives-return.md) |
| 3 | Fixed | [`rebalance --add` blamed the new node while the cluster had no map](new-add-blames-the-config.md) |
| 3 | Fixed | [Adding a node may not help a copy that lacks memory](new-added-node-and-declined-copy.md) |
| 3 | Fixed | [`backup` did not say that the nodes were too old for it](new-backup-silent-beside-old-nodes.md) |
| 3 | Fixed | [A CA whose name repeats an attribute is refused](new-ca-with-repeated-attribute.md) |
| 3 | Fixed | [`restore` and `import` ran out of open files](new-commands-run-out-of-files.md) |
| 3 | Fixed | [Three sentences about a slow wall clock were false](new-false-sentences-about-a-slow-clock.md) |
| 3 | Fixed | [The first message to a node that had lost power never arrived](new-first-publish-after-power-loss.md) |
| 3 | Fixed | [A follower that started in an outage took the cluster for a copy](new-follower-exits-in-an-outage.md) |
| 3 | Fixed | [A forced election that was only partly done said that all or nothing was](new-force-partly-done.md) |
| 3 | Fixed | [`force-election` takes a forwarder for a running node](new-forwarder-blocks-force.md) |
| 3 | Fixed | [`found` blames a Raft leader when two founders cannot reach each other](new-founding-across-a-cut.md) |
| 3 | Fixed | [With a short `hold_limit`, an idle node refused writes behind a writer that had gone](new-gone-writer-keeps-its-place.md) |
| 3 | Fixed | [Fast senders of long requests were closed when they halted for a moment](new-halting-senders-are-closed.md) |
| 3 | Fixed | [A host name with a final dot gave certificates that no node accepted](new-host-with-final-dot.md) |
| 3 | Fixed | [`import` failed if the first node died as it started](new-import-asks-one-node.md) |
| 3 | Fixed | [An import's rehearsal passes a source that does not fit](new-import-does-not-fit.md) |
| 3 | Fixed | [`import` refused a source whose writes were paused](new-import-from-a-paused-source.md) |
| 3 | Fixed | [The manual's steps for moving the last founder give a config that is refused](new-last-founder-cannot-move.md) |
| 3 | Fixed | [A Raft leader could be left neither leading nor able to campaign](new-leader-meets-its-own-name.md) |
| 3 | Fixed | [The test of leaks miscounted a node's sockets](new-leak-test-miscounts-sockets.md) |
| 3 | Fixed | [A test of the ledger failed in one run of 34](new-ledger-test-meets-a-round.md) |
| 3 | Fixed | [A transaction went on after one of its strings had passed the limit](new-long-string-keeps-transaction.md) |
| 3 | Fixed | [New nodes on the lost hosts cannot be added while the rebuild waits for memory](new-lost-hosts-cannot-be-added.md) |
| 3 | Fixed | [A step of "Losing a site" failed if the survivors had the Raft leader](new-lost-site-rebalance-refused.md) |
| 3 | Fixed | [The manual's steps after a missed move and move back leave the cluster without a leader](new-move-back-needs-the-word.md) |
| 3 | Fixed | [The manual's last step after a move back waits for a leader that never comes](new-move-back-without-a-disk.md) |
| 3 | Fixed | [A simulated move crawled in tiny fragments](new-move-in-tiny-fragments.md) |
| 3 | Fixed | [A node could ask for `force-election` with no need](new-needless-request-for-the-word.md) |
| 3 | Fixed | [node-redis stayed 7 s with a machine that was off](new-node-redis-powered-off.md) |
| 3 | Fixed | [A late offer kept memory set aside, and other copies stayed behind](new-offer-after-its-snapshot.md) |
| 3 | Fixed | [After a pause, a node refused heavy writers for four times as long](new-pause-counts-as-a-slow-commit.md) |
| 3 | Fixed | [A launcher found its own ports in use](new-ports-held-by-a-fork.md) |
| 3 | Fixed | [Each killed drop can leave a file in the bucket for good](new-probe-files-stay.md) |
| 3 | Fixed | [`status` advised a rebalance that could move nothing](new-rack-advice-ignores-memory.md) |
| 3 | Fixed | [`rebuild_delay` starts again with each Raft leader](new-rebuild-delay-restarts.md) |
| 3 | Fixed | [A rebuild waits for one full node while the others have room](new-rebuild-keeps-full-target.md) |
| 3 | Fixed | [On a busy machine, a rebuild fills a node past 90% of its limit](new-rebuild-overfills-its-target.md) |
| 3 | Fixed | [A redis-py client that only listened lost its sharded channels for good](new-redis-py-subscriber-goes-deaf.md) |
| 3 | Fixed | [A removed founder's address cannot be used again](new-removed-founders-address.md) |
| 3 | Partly fixed | [A node that was removed while it was dead never exited](new-removed-node-runs-on.md) |
| 3 | Open | [A node that returns without room for a copy can bring a passing `OOM`](new-return-brings-passing-oom.md) |
| 3 | Fixed | [`demo` blamed the balancer's handovers on its rebalance](new-demo-blames-loans-on-moves.md) |
| 3 | Probably fixed | [`recover` blamed sound copies for a wait that would have passed](new-recover-blames-sound-copies.md) |
| 3 | Fixed | [A removed node stayed ready while it saw its clients off](new-removed-node-stays-ready.md) |
| 3 | Fixed | [A restore of another version leaves a key, and does not say why it failed](new-restore-of-another-version.md) |
| 3 | Fixed | [`restore --memory` takes far more than it is given](new-restore-passes-its-memory.md) |
| 3 | Fixed | [A backup to an S3 prefix with a backslash could not be read](new-s3-prefix-with-backslash.md) |
| 3 | Fixed | [A backup fails with a bare 501 on an S3 server that rejects conditional writes](new-s3-rejects-conditions.md) |
| 3 | Fixed | [A restore that is run again from a shorter copy calls that copy damaged](new-shorter-copy-called-damaged.md) |
| 3 | Fixed | [An absolute hold taken just after a small step forward ended late](new-small-step-delays-absolute-hold.md) |
| 3 | Fixed | [`status` blamed a clock that was ahead when one was behind](new-status-blames-a-fast-clock.md) |
| 3 | Fixed | [A few stuck tables hold up all of a node's acknowledgements](new-stuck-tables-stop-acknowledgements.md) |
| 3 | Fixed | [`tail` waited for ever beside another application's cluster](new-tail-of-another-application.md) |
| 3 | Fixed | [A group that shared `tail`'s output could not read its position](new-tail-position-not-shared.md) |
| 3 | Fixed | [The dry run offered a takeover by no nodes](new-takeover-by-nobody.md) |
| 3 | Fixed | [`TIME` in a transaction gave the time at which it was queued](new-time-in-multi-is-old.md) |
| 3 | Fixed | [A newer program failed unclearly against older nodes](new-tool-newer-than-nodes.md) |
| 3 | Fixed | [Clients that never read get others' largest replies refused](new-unread-replies-block-large-ones.md) |
| 3 | Fixed | [A drill's waiting `backup` kept the original's out of their folder](new-waiting-backup-holds-the-place.md) |
| 3 | Fixed | [A follower that waited out an outage exited if the last node fell silent](new-waiting-follower-exits.md) |
| 3 | Fixed | [A table counted 3 keys for 2](k05-080-key-counted-twice.md) |
| 3 | Fixed | [A damaged copy that was moved away left its run on the disk](new-dropped-copy-keeps-its-bad-run.md) |
| 3 | Fixed | [Steady large writes keep a partition's expired holds from being deleted](new-large-writes-starve-expiry.md) |
| 3 | Fixed | [A local cluster does not start with under half a core for each node](new-local-cluster-on-few-cores.md) |
| 3 | Fixed | [A clean stop that waits for its clients closes the other nodes' subscribers](new-long-stop-closes-subscribers.md) |
| 3 | Fixed | [`standby lost` said nothing of lost users and libraries](new-lost-omits-users-and-functions.md) |
| 3 | Fixed | [A node goes by a user's old `watch=` rule](new-old-watch-rule-is-served.md) |
| 3 | Fixed | [`promote` said that nothing else sold, while a third site did](new-second-standby-promotes-beside-the-seller.md) |
| 3 | Fixed | [The login `watch` writes with no watch, by a script that declares no key](new-watch-login-writes-by-a-keyless-script.md) |
| 3 | Fixed | [Over 1,024 gateway threads starve a partition](y11-crowd-of-gateways.md) |
| 3 | Fixed | [The audit log misses refusals, restores and admin actions](y28-gaps-in-the-audit-log.md) |
| 3 | Fixed | [In mid-upgrade, a new rule locks a user out of the old nodes](y29-new-rule-locks-out.md) |
| 3 | Partly fixed | [`INFO` miscounts keys and expiries](y51-info-miscounts-keys.md) |
| 3 | Partly fixed | [Differences from Valkey that were not listed](y52-unlisted-differences.md) |
| 3 | Fixed | [A switchover aged pending jobs by the difference between the sites' clocks](y70-switchover-ages-pending-jobs.md) |
| 3 | Fixed | [`export` could not read a member of nearly 8 MiB](y77-export-of-a-large-member.md) |
| 3 | Fixed | [`RESTORE` refused Valkey 9.2's dumps and Redis 8.8's streams](y78-dumps-of-newer-servers.md) |
| 3 | Fixed | [`backup` failed for a user with `-function`, and hid why](y79-backup-hides-a-missing-right.md) |
| 3 | Fixed | [A far node catches up only 16 streams at a time](y86-far-node-catches-up-slowly.md) |
| 3 | Fixed | [`status` advises a `vouch` that is refused, or does nothing](y87-status-advises-a-useless-vouch.md) |
| 3 | Fixed | [The backup at a standby grows without bound](new-standbys-backup-grows.md) |
| 3 | Fixed | [An edit of any user refuses Celery's watch](new-edit-refuses-celerys-watch.md) |
| 3 | Partly fixed | [Actives move back and forth, and scans upset the balancer](k60-080-actives-move-back-and-forth.md) |
| 3 | Fixed | [A write gets OOM just as the merges that it waited for end](new-oom-as-merges-end.md) |
| 3 | Open | [Outages of the core that stay open: K34, K43 to K47, K57 and K58](core-outages-left-in-0.9.0.md) |
| 3 | Open | [Some faults stop the whole node](k18-080-a-disk-that-fills-at-once.md) |
| 3 | Fixed | [An active that died while it mended had to be emptied](k46-080-active-dies-while-it-mends.md) |
| 3 | Fixed | [A Celery producer held a gateway's stop for 20 s](new-celery-producer-holds-a-stop.md) |
| 3 | Fixed | [`export` missed the sales of another site](new-export-misses-a-switchover.md) |
| 3 | Fixed | [A gateway's errors blamed a missing majority](new-gateway-errors-blame-a-majority.md) |
| 3 | Open | [Fields that expire together are deleted slowly](new-many-fields-expire-slowly.md) |
| 3 | Fixed | [A new connection inherited a refused one's place in line](new-newcomer-inherits-a-place.md) |
| 3 | Fixed | [In an overload, a pipelined `WATCH` waited with the backlogs](new-pipelined-watch-waits-with-backlogs.md) |
| 3 | Fixed | [A read got `OOM`](new-read-gets-oom.md) |
| 3 | Fixed | [`recover` gave up on its forced elections while the nodes settled](new-recover-forces-too-soon.md) |
| 3 | Fixed | [A second follower refuses the keys that the first has copied](new-second-follower-sees-the-firsts-keys.md) |
| 3 | Partly fixed | [On busy hosts, `status` never calls a loaded cluster healthy](new-short-queue-is-never-healthy.md) |
| 3 | Fixed | [A disk whose reads take 50 to 99 ms is not called slow](new-slow-reads-go-unnoticed.md) |
| 3 | Partly fixed | [`demo` chose a rate that left no room for its rebalance](new-demo-picks-a-rate-with-no-room.md) |
