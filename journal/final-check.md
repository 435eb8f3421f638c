# The promises, checked again on the finished code

Each check was made by readers who wrote none of the system, so the judgements are model-labelled.
[docs/guarantees.md](../docs/testing.md) sums up the latest, which comes first here. The sections from
`6dd35c6` on are about the node before it was rebuilt. There, the check on `82ae3aa` found a real bug. On `27557b1` no answer
was wrong, but the 8-machine run failed its check of the 2 s limit. `6dd35c6` changed that check, and not the node. The change
proved less strict, and was taken back.

## On 0.6.0

A model that wrote none of the code did this check, on six cores of a shared and very busy 32-core machine.
It found one lost write and one regression. Both were fixed, and the check then passed on `20b5944c`.

### The promises, and what checks each

Clients record their requests and replies while nodes are killed, frozen, cut off and restarted. In the first four loads up to four faults overlap, and they
are also drawn from old, empty, damaged and hung disks, moves, and added or removed nodes. The two seat loads also draw wrong clocks. The balancer is on throughout.

| Promise | How it is checked | Load |
|---|---|---|
| An acknowledged write is never lost or rolled back | A last read of the keys must fit the record. | All |
| Reads, writes and refusals are linearizable, and no seat is held twice | One order of each slot's requests must fit all their times and replies. | Seats |
| A transaction or script is one step, a failed script has no effect, and `WATCH` sees every change | That order, and Valkey's replies to the same commands | Seats, types |
| A connection's commands take effect in order | Pipelines keep their order in both checks. | Seats, types |
| `MOVED`, `TRYAGAIN`, `LOADING` and `CLUSTERDOWN` mean "not applied", and `AMBIGUOUS` "once or never" | Unique values, receipts and exact counts | All |
| Every request is answered within 2 s | Reply times, less the pauses of the node and the recorder | Seats, trials |
| A hold or a hash field lasts its time within 100 ms, and never returns | Each read is compared with the earliest and latest end. | Seats, folds, balancer |
| Replicas apply in order and show no half snapshot | Stale reads must show whole, committed states. `verify` compares the copies. | Seats, types, folds |
| Replies are Valkey's, also for data on disk | Strings, hashes, sorted sets, sets, lists, streams and consumer groups are compared with Valkey's. | Types |
| Queues keep their order, and give no element twice | Rival consumers share a list, a sorted set and a stream. | Queues |
| A blocking read gives no element twice, and loses one only with an unknown reply | Counts for `BLPOP`, `BRPOP`, `BZPOPMIN` and `XREADGROUP BLOCK` | Folds, balancer |
| Messages and events tell only of committed changes, at most once | Each is matched with its write. | Seats |
| `CLUSTERSCAN` misses no key, and `tail` no change | Scans must show the receipts. Replaying `tail` must give the contents. | Seats, types |
| A restore has exactly the writes acknowledged by its time | Restores to random times are compared with the record. | Seats, queues |
| The cluster heals within 60 s, and no node exits or panics | `status` after each round, exit codes and logs | All |
| Writes resume within 1 s of a kill and 2 s of a silent failure. A rolling restart costs no error | `chaos trials` | Trials |

### On `20b5944c`

Seed 602 took 304 s, and had 101 faults and no violation. Seed 601 had passed on `6177dc70`, with 80 faults.

| Load | Nodes at first, and copies | Faults | What was checked |
|---|---|---|---|
| Seats | 5, 3 | 26 | 105,755 requests, 226,497 large edits, 71,953 events, 32 scans, 5 restores |
| Seats, on one loop | 7, 5 | 17 | 57,744 requests, 90,178 large edits, 40,755 events, 21 scans, 4 restores |
| Types, with 38 to 89 MiB on each node and 16 MiB of memory | 6, 5 | 29 | 136,757 replies, 6,984 stale reads, and 44,348 keys at the end and after a restore |
| Queues | 4, 3 | 16 | 7,912 sales, 13,154 pops and group reads, 5 restores |
| Folds, beside 50,000 offered writes/s | 3, 3 | 4, all during a fold | 299,212 replies, of which 48,799 were on hash fields and 7,536 were blocking pops |
| Balancer, with hot slots | 4, 3 | 9, all while actives were lent | 180,325 replies, of which 28,881 were on hash fields and 5,429 were blocking pops |

The slowest answer of the seat loads took 1,798 ms, and their slowest healing 9.2 s. The checkers can fail: those of seats and queues noticed all 40 kinds of planted error.
The others failed, as they must, when writes were left out of Valkey, pops were counted twice, all disks were put back, or a seat or user was deleted.

### On the last code

The authors ran these. After `3c7b2c25`, only tests, the `chaos` harness and documents changed.

| Build | Check | Result |
|---|---|---|
| `3c7b2c25` | The six loads above, unchanged, with seed 603 | Passed |
| `3c7b2c25` | `chaos --faults 200 --rate 80000 --seed 60481`, on 10 cores | **Failed** after 118 faults, through the harness's own fault. It reported no wrong answer, but made no last reads. |
| `3f117d5b` | The same | Passed: 204 faults, 117,086,648 requests, and 4,096 partitions with equal copies |
| `3f117d5b` | `chaos trials --seed 60483` | Passed: 56,383,504 requests. The longest gaps were 177 ms after a kill, 1,014 ms after a silent failure, 160 ms in a rolling restart, and 97 ms with no Raft leader. |

In the failed run, the harness was delaying node 10's packets to draw out a catch-up. It then restarted node 6 to make an old disk, and waited for a healthy cluster.
But node 10 was rightly called slow for as long as the delay lasted. `3f117d5b` lets that one wait accept a slow network as the only problem. Full health is still demanded once the delay has ended.

### The simulators

Seeds 0 to 99,999 of each ran on the code of `3c7b2c25`. No seed reported a lost write. These seven fail, and all are open.

| Simulator | Seed | Failure | What is known |
|---|---|---|---|
| Data | 82250 | Holds from before the storm end 118 ms early. | Three members, with overlapping slews of most clocks. Not traced. |
| | 96248 | A minority of the clocks moved the lag to 75 ms. | Not traced. [Freezes](freezes-add-up.md) have the same effect. |
| | 60978 | One node's time stays 30 ms off. | Not traced |
| | 74246 | One partition stays degraded. | [Traced later](bugs/new-three-seeds-of-0.6.0.md) |
| Control | 75256, 89773 | A machine takes part in Raft where no command put it. | By the traces, the simulator is wrong. It replaced both nodes by another application's, and then founded those. |
| | 59529 | It reaches its limit on CPU time. | Just after `recover` on one node, the heartbeat and feed tasks run without pause, so the simulated clock stands still. We do not know whether a real clock would end that. |

### Single parts

These ran on builds from `ff51c59e` to `19503b2f`.

| Part | What was done | Result |
|---|---|---|
| Faults during a fold | 31 faults of 11 kinds came while a node had 8 MiB or more in `deferred_bytes`, and its checkpoint thread had written runs that no manifest named yet. When such a round was left alone, that metric fell as it was published, as from 108 to 19 MiB. | No violation |
| Backup after folding | Five restores of 0.8 to 2.0 million keys, each compared with its source, values and expiries included | All keys that had not expired since were equal. |
| Sizes in the map | With `data_limit`s of 12 to 40 MiB: rebuilds with and without room, restarts of the leader, an absent small node, removals without room, forced elections on nodes 92% and 99% full, and 84 random steps | Every `rebalance` ended, and no key was lost. The absent node returned to 102% of its limit. |
| Forced elections | Seven runs on 5 and 11 nodes. The old side kept its links, lost them early or late, or was paused, or the leader was killed. | The old side served nothing that was sent after the new side's first reply. |
| Two old disks of five | The fifth copy was started first, was slow, or had no control connections. Or one copy had not rebooted, or one was empty. | **The slow case lost writes.** The others lost none. |
| Folders that were set aside | 18 rounds of starts on old or empty folders, on 3 to 8 nodes | No old data was served. With the right folders, no operator was needed. |
| Users, on nodes with passwords | 98 changes through six faults, then `recover --replace`, `--copy`, and recoveries on two nodes and on one | All 1,731 checks held. No other login got the admin's rights. |
| Upgrade from 0.5.0 | Five nodes with TLS links, a following backup and a `tail` took an on-sale, kills and moves. They were upgraded by the changelog's steps while sales went on: once after a clean stop, and once after a kill. | All 336,610 and 336,901 keys were intact, in the cluster and in a restore of 0.5.0's backup. The backup and `tail` went on, and missed nothing. |

`chaos trials --seed 60482 --partitions 1024 --rate 52000` passed on `6177dc70` in 240 s, with 49 faults and 13,102,996 requests. The longest gaps were 172 ms after a kill,
1,115 ms after a silent failure, 417 ms in a rolling restart, and 125 ms with no Raft leader. It had a quarter of the usual partitions, since its limits need 50 requests/s for each, and it had only six cores.

### What failed

1. **Seats were sold twice** on `ff51c59e`, with five copies and two old disks. The only good copy was running, but its disk took 0.4 s a write, so it had not yet registered.
   The leader took it for dead. `19503b2f` waits for it. Twelve runs then passed: with the same seed, with a hung disk, with a copy that only one node heard, and with a change of leader.
   If that copy is not running, the write is still lost, which is a known issue. When it then returns, the cluster stays unhealthy. `status` says only that its copies have not caught up, and only its own log gives the cause.
2. **A scan made the balancer move actives, which ended the scan.** One client that ran `SCAN` and `GET` over 3.2 million keys of an idle cluster failed 5 times of 6. Since `34d9f5a2`, it fails 0 times of 6.
3. **`chaos --faults 200 --rate 80000 --seed 60481` failed** on `ff51c59e` after 7 faults, with late answers from 136 s on, and a cluster that did not heal in 60 s. The tester had started nine other tests
   on the same six cores at about 133 s. The checker reported no wrong answer, but the last reads were never made. That run shows nothing either way. [The seed was run again](#on-the-last-code) on cores of its own.

These failures were the tests' own.

| Failure | Cause | Change |
|---|---|---|
| An earlier check's restore node refused connections. | The test's relay still held its link port, so it exited with "Address already in use". | The relay is stopped first. |
| Seed 601 first had 16 answers that took up to 2.5 s beside a hung disk. | The fault also hung writes to the boot record, which is in memory. An aimed test showed the link thread waiting there, and an answer of 7.2 s. | The fault spares the boot record. The aimed test's slowest answer is then 1.8 s. The limit is the same. [A second reader](replaced-tests.md) has checked the change. |
| In that run, the fold load met no fold, two loads did not start, and one ran out of time. | Too few cores, and a wrong setting of the test | The loads were reordered and resized, and the fold load uses plain writes. |
| Keys were missing after `--accept-data-loss`, in five runs. | Their partitions had no surviving copy. | Only those partitions are left out of the last read. |

### Not covered

- The full-size tests have [their own record](full-size-tests.md).
- Clients cannot see single streams, so their end messages, rollback points, credit and isolation rest on the stream tests and the simulator.
- These loads skip syncs and keep their files in memory, so they cannot find a missing sync.
- The order in which blocked clients are served, capacities that come from a full disk, S3, `import`, and client libraries.

## On 0.5.0

**No record shows a lost write or a seat held twice. The independent checks found four bugs:** [a late end of a pipeline](bugs/new-pipeline-stalls-twice.md), which is open, [a hold seen beside a later write](bugs/new-waiting-request-sees-an-ended-hold.md),
[a node that kept its clients](bugs/new-control-cut-keeps-clients.md), and [a misleading error](bugs/new-add-blames-the-config.md). `75e6f8b` has the last change to the product. The check of `47c26fa` came after it, and found nothing. The long `chaos` runs came before it. All were release builds on one shared 32-core machine.

| Build | Command, run by the authors | Result |
|---|---|---|
| `1396455` | `chaos --faults 200 --rate 80000 --seed 2701` | Passed: 203 faults, 79,279,492 requests, 25 whole scans |
| `69726dd` (0.4.0) | The same with seed 61, which had failed | Passed: 204 faults, 105,159,124 requests, at a load average of up to 140 |
| `c636998` | `chaos trials --rate 80000 --partitions 1024 --seed 62` | Passed: 18,030,744 requests. The longest gaps were 137 ms after a kill, 1,016 ms after a silent failure, 154 ms in a rolling restart, and 76 ms with no Raft leader. |

Four testers used a load and a checker that are not the project's, on 3 to 8 nodes. The faults were kills, pauses, dropped packets, old, empty and damaged disks, moves, and wrong clocks. Power losses were simulated, and most runs skipped real syncs.

| Build | Runs | Faults | Requests | Result |
|---|---|---|---|---|
| `47c26fa` | 6 | 239 | 1,556,656 | All passed at the first run, with no allowance for a hold beside a later write. |
| `d894ea3` | 22 | 1,121 | 4.1 million | All passed, five only after the harness was corrected. They allowed the hold beside a later write. |
| `1396455` | 4 | 149 | 597,231 | Three passed. One found the hold beside a later write. |
| `c6e63f3` | 9 | 328 | 1,172,863 | Seven passed, one of them beside nodes of 0.4.0. One found the late pipeline. One had four gaps over their limits on overloaded cores, and its seed passed when it ran nearly alone. |
| `69726dd` | 11 | 424 | 1.42 million | Seven passed. Three broke the checker's model, which took a `PXAT` in the past for a write; their records pass the corrected one. In one, a stalled recorder noticed a kill late. |

The checker failed as it should when every disk went back, and on all 22 kinds of falsified record. These records do not cover single streams, differences from Valkey, the memory bound, monitoring or access control, and only parts of backup and of the operator's procedures.

### The cost on a quieter host

[The manual's comparison](earlier-figures.md#against-020), with `a6f3d85` for 0.5.0. The first runs were on a cold machine.

| Run | Version | p50 (ms) | p99 (ms) | Nodes' CPU a write (µs) |
|---|---|---|---|---|
| In memory | 0.2.0 | 2.3, 2.0, 2.0 | 9.0, 4.8, 4.5 | 30.2, 28.2, 28.0 |
| | 0.5.0 | 3.0, 2.9, 2.9 | 6.5, 5.9, 5.7 | 29.1, 29.2, 29.2 |
| With faults | 0.2.0 | 4.2, 4.4, 4.3 | 10.8, 11.5, 10.6 | |
| | 0.5.0 | 6.0, 5.5, 5.8 | 15.0, 13.1, 13.8 | |

## On `8e46855`

**Two runs of three failed, so the check has not passed on this commit.** In one, holds lasted too long. In the other, the harness
gave up early. Neither was rerun. No record shows a lost write, a seat held twice, a hold that ended early, or a late answer from a
running node. All were release builds with 8 nodes. The first two had 16 cores of a shared machine, at a load average of up to 83.

| Command | Result |
|---|---|
| `chaos --faults 200 --rate 80000 --seed 61` | **Failed** after 163 faults and 68,425,592 requests: "the cluster did not settle". So the last reads and the comparison of copies were not made. |
| `chaos trials --rate 80000 --partitions 1024 --seed 62` | Passed: 17,707,784 requests. The longest gaps were 69 ms after a kill, 986 ms after a silent failure, 115 ms in a rolling restart, and 69 ms with no Raft leader. |
| `chaos record --rate 60000 --seconds 200 --seed 71 --deaths FILE`, with a 4-core virtual machine for each node | **Failed**: "a hold lasts its time" was broken 8 times in 12,373,688 requests. 4 scans ended, and all copies were equal. Beside it, `bench --rate 10000 --seed 71` **failed** with 1,113 wrong answers. |

The last had 4 power losses, one of all nodes; an empty disk; a pause; 2 cuts; 2 slow disks; late packets; 15 noisy clients; and wall
clocks wrong by +10 minutes, -90 s and +6 hours, across restarts too. The simulator passed seeds 700000..750000, and
`cargo test --release --test surroundings clocks` passed.

**Seed 61.** A crash loop killed a node six times, so the controller kept its actives away for 64 s, its longest wait after flapping.
The next fault needs every active at home, and the harness waits 60 s for that. `status` named no problem, and the actives went back
after 64.1 s. No page of the docs gives the 64 s. Cluster time had no part in this.

**Seed 71.** In the three cases that were printed, a hold was confirmed at least 2.6, 3.1 and 5.8 s after its end. That was during a cut
in halves, or within 0.3 s of its repair. A copy of the checker that lets holds last longer in those 8.3 s finds nothing else. The ten
answers that `bench` printed are all "free seat refused", which fits; the others are unknown. The likely cause: a node hears just five clocks
of eight, the one that is 90 s behind among them. It then takes an overdue key for live, and not for one in doubt. `8e46855` did not change that
rule, and [the rule](cluster-time-rules.md#how-it-is-kept) allows it when too few answer to outvote a wrong clock. But
[the manual](../docs/testing.md#chaos) promises 100 ms under these faults. Either the node should wait or refuse there, or that promise is too wide.

Not covered: `chaos sick`, the stream tests, and all that the check on `0e9b826` left out but the simulator and the tests of stepped clocks.

### The change, and its tests

Reading the change found no way to end a hold early. A node catches up less far than before, and most members still confirm each start.
The steady clock starts once the control plane has read its disk, a little later than in the simulator. None of the three fixes has a
test or a mutation of its own, and the first 100,000 seeds passed without them.

| Change | Judgement |
|---|---|
| The simulator does not count a machine as silent before it is a member | Right. In seed 355692 the peer had been a member for under 0.3 s, and the check means to allow 0.8 s. The mutation of H3 fails 86 seeds of 2,000, with the old check and with the new. |
| `hot_tag` resends until every key has changed | Stricter, as the last check asked. It passed. |
| The error counts start from the count after founding | Right, and as strict for the test's own errors. It no longer shows that a start counts no `ERR`. It passed. |
| "A tenure opens before aborted requests are redone" is marked redundant | It survives 40,000 seeds, but **the reason is not shown to be complete**. An earlier reply can wait for a hold's start as well as for pings, and a gate can be reviewed between a commit and the replies that it releases. Keep the guard. It needs a test of its own. |

## On `0e9b826`

**No run gave a wrong answer, or a late one from a running node. Two of six failed:** one missed a limit on p99, and in one no
scan ended. Neither was rerun. All were release builds with 8 nodes. The 18 short stream tests passed too.

The first four had 16 cores of a shared 32-core machine, at a load average of 18 to 56. `chaos sick` kept its data in memory.

| Command | Result |
|---|---|
| `chaos --faults 200 --rate 80000 --seed 41` | Passed: 204 faults, 75,462,612 requests, 29 whole scans |
| `chaos trials --rate 80000 --partitions 1024 --seed 42` | Passed: 17,639,360 requests. The longest gaps were 85 ms after a kill, 964 ms after a silent failure, 106 ms in a rolling restart, and 62 ms with no Raft leader. |
| `chaos sick hung-syncs --rate 200000 --trials 4` | **Failed.** One second of trial 3 had a p99 of 30 ms, and the limit is 20. The cause was not found. The longest gap was 63 ms, with no errors. |
| `chaos sick stutter --rate 200000 --trials 4` | Passed. The longest gap was 755 ms. |

The other two had a 4-core virtual machine for each node. Each was `chaos record --rate 60000 --deaths FILE`, beside an on-sale from
`bench` with the same seed. For part of each, 15 noisy clients ran slow and endless scripts, sent pipelines of 50,000, or never read.

| Seed | On-sale | Faults | Result |
|---|---|---|---|
| 51, for 400 s | 100,000 writes/s | 11 power losses, two of them of all nodes; an empty disk; 3 pauses; 5 cuts; up to 3 clocks wrong by 10 minutes or 6 hours, across restarts too; a slow disk; late and lost packets | **Failed** with "no scan ended". Nothing else was broken in 24,795,624 requests. |
| 52, for 260 s | 50,000 writes/s, for the first 130 s | First two slow disks, late packets and a stutter, one at a time. Then 4 power losses, one of all nodes and one beside a slow disk; a pause; a cut in halves; 3 clocks wrong by 3 or 90 s. | Passed: 16,019,972 requests, 1 whole scan. Beside the first four faults the longest gap was 524 ms, and each time the right node was called slow. |

The failure is the recorder's. Its scan walks the on-sale's keys too, and gives up 60 s after the load. There were 23.6 million, and
a step covered 125 in 5.7 ms, so a scan needed about 18 minutes. That run therefore does not show that a scan misses no key.

**The 2 s limit held in both.** 5,112 later requests went to a process that was dead in time, and 21,120 to a silent node. Each of
the 41 silences in the records matches a planned pause or power loss. `bench` saw no wrong answer.

Not covered: the peak rate, the simulators, the full-size stream tests, backups, lost sites, the memory limit, hashes, `WATCH`, `WAIT`,
and steps of most clocks. Freezes and leaps of all a node's clocks, and changes of members, were made only on one machine.

### Changed tests, since `558495f`

| Change | Judgement |
|---|---|
| `chaos`: charts, messages and scans | Stricter. The seats' model, load and limits are the same. |
| The client libraries' `recovered_at` | Stricter than the committed test, which had no limit but 60 s. **Weaker than its first form**, which failed at 2.0 and 2.1 s. It counts only a worker's longest wait, so one that sells elsewhere every 0.5 s, and on the failed slots after 5.2 s, scores 0.7 s. The first form did count luck, but redis-py's refresh interval was shortened in the same change, so the cause of the failure is not known. To be as strict, keep the first form and aim every worker at the failed slots. In four runs here, the first form gave redis-py and valkey-glide at most 1.31 s. |
| The same test restarts phpredis before the frozen node returns | It steps around a documented crash of that library, in a new stage. |
| The crowd sends as it makes its requests; the overload tests' bystander | As strict; stricter, since unanswered writes now count. |
| The simulator's checks, and `split.rs` | Stricter: two excuses about time are gone, and a resumed snapshot must repeat the same chunks. Its start is not checked again against the consumer's commit. |
| `hot_tag` allows half of its set-up's overwrites to be refused | New, and **weaker than it claims**. By its own arithmetic, twice the tag only just passes the bound, so with many refusals it may pass with the fault that it is for. It should resend until every key has changed. |
| The control simulator excuses a split founding | New, documented, and only after faults during a founding. Its safety checks stay on. It does not limit how often that happens, or check that neither half served. |
| It does not move a cluster that has no founder left | New, and a documented limit. |

Reading `4b230b8` and `7f75808` found no way to a wrong answer. A request that is set aside or redone stays ahead of its connection's
later ones to that partition, and a partition commits only up to its first open claim.

## On `1f4735d`

**All five runs finished and passed**, with 233 faults and 44,145,668 requests. The author of the fix built the program and
started the runs. A reader who wrote none of it read their logs.

Each was `chaos --faults F --rate 40000 --seed N`, with 8 nodes and 4,096 partitions, at about 24,000 changes/s. That is half of
the rate in the guarantees. Seeds 24 and 25 had the same `--kinds` as below, and seed 29 `clock-restart-all,clock-restart`.

| Seed | F | Faults | Of them `clock-restart-all` | Requests | Result |
|---|---|---|---|---|---|
| 24 | 40 | 40 | 5 | 6,077,320 | Passed |
| 25 | 40 | 40 | 4 | 6,350,528 | Passed |
| 27 | 60 | 61 | 1 | 10,990,344 | Passed |
| 28 | 60 | 62 | 1 | 11,213,272 | Passed |
| 29 | 30 | 30 | 12 | 9,514,204 | Passed |

Seed 27 had failed on `4978bbd`, and ran once after the fix, `3adbe74`. That failure depends on the order of first answers, and
seeds 24 and 25 passed without the fix too. So these runs support the fix, but do not prove it. Its unit test sets up that order.
`chaos trials`, the stream tests and the full check of 200 faults were not part of this repeat.

Reading `3adbe74`, `1f4735d` and `7073356` found no way to a wrong answer or a lost write. `7073356` deleted a unit test with the
pause that it tested, and the other tests of the pacer expect the same numbers. The saturating subtraction of `6326f1a` is as
strict: it counts a peak of memory that fell as no growth, and leaves the limit alone.

## On `4978bbd`

**One run of seven failed: some holds lasted too long after a restart of all nodes.** No run lost a write, held a seat twice,
ended a hold early, or had a late answer from a running node.

Each run was `chaos --faults F --rate 40000 --seed N` in a release build, with 8 nodes and 4,096 partitions, at about 24,000
changes/s. That is half of the rate in the guarantees. Up to four clusters shared one 32-core machine, at a load average of 23 to 77.
Seed 24 had `--kinds clock-forward,clock-back,clock-restart-all,freeze-one,freeze-two,leap-one,leap-two`, and seed 25
`clock-restart` too. Seeds 21 to 25 also ran before the last fix, on `ec18bbc`.

| Seed | F | Faults | Requests | Result | On `ec18bbc` |
|---|---|---|---|---|---|
| 21 | 50 | 51 | 9,163,364 | Passed | Passed: 52 faults, 9,521,568 requests |
| 22 | 50 | 50 | 9,359,920 | Passed | Passed: 50, 9,292,364 |
| 23 | 40 | 40 | 7,651,548 | Passed | Passed: 40, 7,647,404 |
| 24 | 40 | 40 | 6,008,520 | Passed | Passed: 40, 6,016,948 |
| 25 | 40 | 40 | 6,312,960 | Passed | Passed: 40, 6,397,812 |
| 26 | 60 | 61 | 11,044,512 | Passed | |
| 27 | 60 | 61 | 10,806,432 | **Failed** | |

`chaos trials --seed 11 --partitions 1024 --rate 80000` passed, with 49 faults and 16,654,996 requests. The longest gaps were
118 ms after 20 kills, 971 ms after 20 silent failures, 112 ms in a rolling restart, and 87 ms with no Raft leader.

### The failure

Seed 27 broke "a hold lasts its time" 14 times. In the three that were read, one node granted the hold 0.6 s after
`clock-restart-all` had restarted every node, one of them 6 hours ahead. Holds of 40 and 152 ms still stood at least 129 and 162 ms after
their ends. The load then replaced them, so the record does not show how long they would have lasted.

The likely cause is the rule for too few answers. A hold starts by the latest of the four earliest clocks that the node has heard.
While it has heard just four, the fast one may be among them, and the hold then lasts 6 hours too long. `2451a27` made ends
wait for the members' first answers, but not starts.

### Failures on earlier commits

| Commit | Failure | Since |
|---|---|---|
| `22178c0` | Seed 24 broke "a hold lasts its time" 24 times. The three that were read lasted too long after `clock-restart-all`. | `2451a27` fixed it, and the seed passed twice. |
| `22178c0` | Pausing 2 of 4 nodes for 2.5 s made holds end up to 2.1 s late, and `bench` saw 96 free seats refused. | The same commit. In four repeats, none of 57,801 holds started 100 ms late, and no answer was wrong. |
| `ad59d41` | Seed 23 had 60 answers of up to 2,036 ms after `power-loss-all`, at a load average of up to 188. | Not diagnosed. It did not recur. |
| `afe9bb1` | The simulator's seed 57 broke H3. A cut-off node's clock leapt by 2.1 s. The node took that for a pause of its own, gave its peers time again, and held requests for up to its hold limit. | The check was wrong, since a process cannot tell a leap from a pause. `cad41ea` allows the same time after both. With that line alone, the seed passes on `afe9bb1`. |

On `22178c0`, a run of seed 31 with freezes, leaps and clock restarts was cut short after 41 faults. Its 8,011,736 requests broke
nothing, but it has no final reads. Three runs on `ad59d41`, seed 23 among them, also have none.

### Each promise

| Promise | Evidence |
|---|---|
| An acknowledged write stays; requests are linearizable and in order; errors mean what they say; answers come within 2 s | The record |
| Replicas apply changes in order and show whole states; an old, empty or damaged disk catches up before it counts | The record's stale and final reads, and `verify` |
| No hold ends early or returns, whatever a minority of the clocks does | The record |
| Impostors and blank founders change nothing; nodes are added and removed | The record |
| Failover takes under 1 s, or 2 s if the failure is silent | The trials |
| An error ends only its stream, and others lag under 2 s; a loading node refuses; rollback is exact; a stream ends once | The 17 short stream tests. Clients cannot see streams. |
| Messages and keyspace events tell only of committed changes | On `22178c0`, 59,418 requests through rebalances, a pause and a kill |
| Most wall clocks being stepped; 1.5 s beside a sick node; `CLUSTERSCAN`, `WAIT`, lost sites, backups, the peak rate | Not part of this check. Each has its own tests. |

### Changed tests

| Change | Judgement |
|---|---|
| The overload tests served every bystander once before the crowd came | Weaker, and restored, except beside costly scripts, where waiting is a documented limit. New bystanders saw no error in over 40 runs, 32 of them on two cores. |
| The short isolation tests kept their data in memory | Weaker, and restored for noisy clients and dead nodes. Four runs of five passed on the real disk. The other overflowed a subtraction in the test, which is fixed. The overload tests never used the disk. |
| The comparison with Valkey left out an uncaught error for an unknown command | Weaker, and restored. It allows only for the name that Braidstream adds. |
| `tail` stays stopped for 15 s in the test of every fault | As strict. It has the same faults and assertions, and the wait outlasts the documented 10 s. A new test covers the shorter absence. |

On two cores that other work also used, `overload::short::deep_pipelines` kept under a third of its best rate in 5 runs of 24,
and in 2 of 24 with bystanders served first. The lowest share was 20%. It passed every run on four cores or more.

## On `ad59d41`, with the new cluster time

`chaos --faults 40 --rate 40000 --seed 24`, with only the kinds that upset clocks, **failed**. A node that had been frozen for 1 s
answered a hold of 2,031 ms with `AMBIGUOUS`, since the members refuted its start. The hold was committed all the same. A read
showed it, and it was gone at least 156 ms before its time. After a restart of all nodes, answers also took up to 2,348 ms,
while the 32 cores had a load average of up to 188.

Losing a site was tried 11 times on 6 nodes in two racks, under load: killed, paused and returning, and with a survivor that missed the
takeover. No partition with two surviving copies lost a write. Only those with no copy left lost their keys, as announced. When the
lost site woke while no node that knew of the takeover ran, it served, and those writes were lost, as the guarantees say.
The ledger was refused in a seat store's place, and no answer of the others was wrong.

| Changed test | Judgement |
|---|---|
| `chaos`: stale reads may show overdue holds | Needed, but it also passed one whose holder had been told that it was over. That fails again. |
| The HTTP tests always closed their side first | Weaker. They now do both. |
| The deleted model of cluster time | Replaced by the simulator, except for a clock that runs fast. That now has a test on real nodes. |
| The simulator's bounds on time; `chaos`'s time in doubt | Looser only after a clock fault, and never for early ends while most clocks are right. The one excuse is the freeze and leap in the manual. |
| The ledger's checkpoints and trims, the idle image, the hot move, limits on moves, stuck jobs, a removed key | As strict as at first, or stricter. |
| Tests side by side, `--deaths`, two nodes' restart, the frozen node, the model's founding, when evaluations are noted | As strict. |

## On the rebuilt node

Each run was `chaos --faults 50 --rate 80000 --seed N` in a release build, with 8 nodes and 4,096 partitions, on one 32-core
machine that other work also used. Two ran at a time, except for the first. No run failed, and none was left out.

| Commit | Seed | Faults | Requests | Changes/s | Result |
|---|---|---|---|---|---|
| `98def03` | 10 | 51 | 17,562,224 | 46,137 | Passed |
| `1493f1c` | 11 | 51 | 18,773,484 | 46,786 | Passed |
| `1493f1c` | 12 | 51 | 22,505,620 | 47,066 | Passed |
| `1493f1c` | 13 | 51 | 18,900,804 | 46,555 | Passed |
| `1493f1c` | 14 | 52 | 18,066,704 | 46,752 | Passed |
| `4d3a899` | 11 | 51 | 17,483,464 | 46,531 | Passed |
| `4d3a899` | 12 | 51 | 20,689,876 | 47,064 | Passed |
| `4d3a899` | 13 | 51 | 20,878,768 | 47,272 | Passed |
| `4d3a899` | 14 | 52 | 18,794,584 | 46,567 | Passed |

`4d3a899` fixes a fault that the simulator found in `1493f1c`, and that these runs had not: a late refusal of a chunk ended
the next stream. So the four runs were repeated on it. The trials and the other tests below were not.

On `1493f1c` every kind struck. Most struck 3 or 4 times, `power-loss-one` once, `clock-back` and `impostor-all` twice,
and `kill`, which also sets scenes, 50 times. Of the 205, 25 came in a catch-up, 17 in a move, 22 in a repair, 8 while a
node was added or removed, and 11 beside a dead node. 32,218 requests took over 2 s, all to nodes that the harness had paused.

`chaos trials --seed 11 --partitions 1024 --rate 80000` passed on `1493f1c`, with 49 faults and 16,661,488 requests.

| Trial | Longest gap | Median |
|---|---|---|
| 20 kills, 6 of the Raft leader | 139 ms | 71 ms |
| 20 silent failures, 6 of the leader | 1,239 ms | 925 ms |
| A rolling restart | 104 ms | |
| No Raft leader | 76 ms | |

### Each promise

| Promise | Evidence on `1493f1c` |
|---|---|
| An acknowledged write survives, and is never rolled back | The record |
| Replicas apply changes in order, and show no half snapshot | The record's stale reads, `verify`, and the stream tests |
| Requests are linearizable and keep their connection's order; each error means what it says | The record |
| A hold lasts its time whatever one wall clock does, and never returns | The record |
| A running node answers within 2 s | The record |
| An old, empty or damaged disk catches up before it counts; a failed one stops its node | The record, and the harness's waits |
| Impostors and blank founders change nothing; nodes are added and removed | The same |
| Failover takes under 1 s, or 2 s if the failure is silent | The trials |
| An error ends only its stream, and the others lag under 2 s; a stream ends once | The 17 short stream tests. Clients cannot see streams. |
| A loading node refuses streams; a diverged replica is told the exact seqno | The same |
| A noisy client costs other partitions no error | The short isolation test, on two cores |
| A sick node leaves no partition 1.5 s without a write | Only the answers and the 2 s limit. `chaos sick` was not run. |
| The memory limit, hashes, `WATCH`, `WAIT`, `tail`, passwords, certificates and Valkey's exact replies | Not part of this check. Each has its own tests. |

Nor were the runs on separate machines or the full-size stream tests repeated.

### Tests that their authors had changed

| Change | Judgement |
|---|---|
| The short isolation test allowed any number of `TRYAGAIN`s beside scripts on all partitions, after it had failed | **Weaker, and restored.** It then failed 4 runs of 4 on two cores: a script that lacked a core held its table for over 200 ms, which counted as stuck. `96d7721` fixed the node. |
| Its probes skipped a few dozen partitions under every noise | Weaker, and restored. |
| Long holds fell from 70% to 40% of `chaos`'s holds | Weaker for lost writes, and restored. [Planted bugs](chaos.md#the-new-checks-against-release-010) still fail it. |
| The greeting test, and `searching_is_bounded` | Each had lost a case, a newer peer and a script. Both are back. |
| The expiry model | Stricter. |
| The excuse for a dead process | Only `chaos record` has it. It needs proof of a new process, and never excuses a late reply. |
| A run without final reads | It still fails, once instead of for each section. |
| One proxy for all tests | The same faults. It queues 1,024 chunks, not 256. |
| A second process under a node's name, and the two tests of slow nodes | The rules changed on purpose, and the tests are as strict for the new ones. |
| `a_node_of_another_cluster_is_kept_out` | As strict. It fails once the check of the cluster's id is removed. |
| Scripts' shared budget, and two sandbox cases | The limit is now time, not steps. The cases must still be stopped, with no effect. |
| The port's fake node; the alert rules' metrics | As strict. The metrics now come from a real node, and cover the dashboard too. |
| The simulator, by reading | Stricter on order and on tables' keys. Of 81 mutations 79 are kept, and two have successors for the new code. One moved from the simulator to a scenario. |

### An upgrade from 0.1.0

Release 0.1.0 wrote a cluster of 4 nodes with TLS and a password: a node added, a founder removed, checkpoints, and one
node killed at the end. It was upgraded to about `d01cadf` by the changelog's steps alone, with a new CA. `tail` gave the same 523,389
keys, values and expiries before, after, and again after adding a node and killing all five. Just after the start, `status` said
healthy while it counted a quarter of the keys. The count was right about 10 s later.

### Limits behind which an answer can still be wrong

- A leap of one node's monotonic clock ends its holds early. A short freeze of its virtual machine shortens new ones.
- After all nodes were down, holds follow the median wall clock, which with one node is its only clock.
- Two copies of a partition that both return to an older disk can lose writes, unnoticed.
- `found`, on emptied founders that cannot reach the rest, makes an empty cluster.
- Nodes of different applications do not refuse each other.

## On `6dd35c6`

Only the 8-machine run was repeated, once, with the same plan, seeds and rate as
[before](#set-up-of-the-final-runs). It **passed**: 204 faults, 88,197,832 requests, 110,866 changes/s,
and equal copies of all 4,096 partitions.

The pass does not rest on the change. 65,692 requests took over 2 s, and each overlapped one of 40
silences, which the old check also excuses. So the failure did not recur, and only a unit test has exercised the new
excuse. The failed history has no notes of broken probe connections, so it cannot be judged again.

### The diagnosis

A second reader of the failed run's record agrees with [the first](#the-8-machine-run-failed). None of the
8 connections ever got a reply, and other connections to the same nodes broke within 2 s of their first
requests. Around both power losses, the slowest reply from those nodes took 1.55 s.

### The changed check

The recorder noted each time that a probe's connection breaks, as the window from the probe's last
answer to its error. `chaos check` excuses a request that never got a reply, if it overlaps such a window
of its node that starts within 2 s of the request.

A late reply gets no new excuse, the limit is the same, and `chaos` on one machine ignores these notes.
But the check is **not quite as strict**. A running node can now leave a request unanswered for over 2 s and
pass, in three narrow cases:

| Case | Why it passes | What would close it |
|---|---|---|
| It closes the probe's connection, or sends it a malformed reply, within 2 s of the request | Any I/O error counts as a death. | Confirm that the process is a new one. |
| It dies just after the limit | The death is dated from the window's start. That is about 25 ms early, or up to 1 s if the node had stopped answering the probe. | Require the window to end within the 2 s. |
| It has restarted, and gets the request before the window ends | The request may be sent at any time up to the window's end. | Require a connection to the old process. |

The run noted 222 breaks. Outside the silences, their windows lasted 25 to 454 ms.

A replacement must be as strict, so the author restored the old check. Its false alarm can recur.

## On `27557b1`

Everything ran at once on separate virtual machines, and nothing was rerun. The 8-machine run had the
same plan, seeds and rate as [before](#set-up-of-the-final-runs), and 512 partitions were moved 29 times.

### The 8-machine run failed

`chaos check` said "BROKEN 4 times: a running node answers within 2 s". That was 364 requests on 8
connections, none of which ever got a reply. Each connection had been opened to a node that had just
restarted after a power loss, and that then lost power again.

| Node | Late requests | First sent | Power lost between | Connections ended |
|---|---|---|---|---|
| 2 | 232 | 317.97 s | 318.9 and 319.3 s | 320.1 to 322.3 s |
| 1 | 28 | 318.11 s | 318.9 and 319.3 s | 320.1 s |
| 1 | 104 | 369.24 s | 369.9 and 370.3 s | 371.7 s |

So the node died at most 1.4 s after a request was sent, and it may hold one for 1.5 s. A power loss
closes no connection. Each of the 8 lay idle, and ended at the recorder's next write to it, which drew a
reset. Busier connections to node 2 ended by 319.4 s. The probe noted no silence of either node, since
they were back within the second that it requires.

The reader's judgement is that the check is wrong here: it times a request to a dead process until the
client notices. The run stands as failed. A replacement as strict could
stop a request's clock when the probe finds the node's connection broken, and only for a request that
never got a reply. Excusing every short silence would be weaker.

### Growing and moving

30 runs grew from 8 nodes to 12 and back, on seven machines, under 95 s of load that outlasted the moves.
None gave a wrong answer. The old bug showed in 1 run of 9, and at that rate 30 would all miss it 3% of
the time. Growing took 12 to 33 s, which is still well above the 5.5 s that an earlier commit took on another
8-core machine. Two runs got `AMBIGUOUS` replies, 4 and 5. The promises allow that, and the cause was not
found. Three runs moved 300 partitions. In two, `bench` shed 718 and 11,860 writes, and its 12 s of load
ended about a second before the moves.

### The changes since `82ae3aa`

| Change | Judgement |
|---|---|
| The clock is read for each batch of requests | Complete, by reading. Writes, reads and stale reads take their time from it. A request that is held or handed back is queued again with a later reading. |
| `tests/expiry.rs` | It checks that a new hold does not end early. That an expired hold refuses no buyer rests on the same reading, and has no test of its own. |
| `three_hundred_moves_take_few_map_changes` | The old limits of 500 ms and 30 changes still apply at 16 moves a node. The default of 4 gets limits twice as wide, so for the default it is looser. It tests speed, not a promise. |
| `fewer_moves_run_at_once_when_lag_is_high` | The same assertions, with 16 moves a node now set by the test. |

### What is not checked

Each promise of the brief and of the guarantees has a named test. These are the gaps:

- `chaos check` does not check when a hold expires, and the simulator does not run the data thread's
  real loop. Only `bench` and `tests/expiry.rs` cover the two together.
- `chaos` does not add or remove nodes, so only the simulator does that under faults.
- The full-size stream tests and the ten minutes of overload were last run on `f5652e4`.

## On `82ae3aa`

| Run | Result |
|---|---|
| 8 machines, first run: 205 faults, 90,339,568 requests, 110,085 changes/s | **Failed** with "node 6 is down". No illegal history or late answer. |
| 8 machines, with the script corrected: 204 faults, 99,480,280 requests, 112,925 changes/s | Passed |
| One 8-core machine: 200 faults, 40,474,312 requests, 54,148 changes/s | Passed |
| Trials | Passed: 204 ms after a kill, 1,091 ms after a silent failure |
| 1,000,000 seeds | Passed |
| Growing to 12 nodes and back, 9 runs | **One gave 4 wrong answers** |

**The node that stayed down** was the fault script's doing. It deleted the file that filled the disk, without
a sync, and a power loss 0.2 s later brought the file back. The node then stopped, as documented. The
script now also removes that file when it starts a node. A second reader found it as strict.

**The wrong answers** were "free seat refused", under 150,000 on-sale writes/s on an overloaded 8-core
machine. The data thread read the clock once a turn, and then took requests that had arrived later. So after
a stall, an expired hold still refused a buyer. The author got the same message by forcing 450 ms stalls on one node
at 20,000 writes/s: 107 wrong answers, and none with the fix, which is `27557b1`. At 150,000 writes/s the forced stalls
do not show it, since a turn takes only 1,024 requests. `tests/expiry.rs` fails without the fix. The bug is
older than the work on speed.

Growing also took 25 to 53 s instead of 5.5 s, after moves per node had gone from 16 to 4. Now 4 applies
only while few moves are left. Two runs got 1 and 3 `AMBIGUOUS` replies with no fault injected.

## On `f5652e4`

No run found a broken promise.

| Run | Faults | Requests | Changes/s |
|---|---|---|---|
| One 32-core machine | 200 | 78,481,428 | 126,326 |
| 8 machines | 204 | 82,147,780 | 112,563 |
| Trials: 134 ms after a kill, 974 ms after a silent failure | 49 | 53,601,220 | 144,708 |

The full-size stream tests, on `f5652e4` and 32 cores, are
`cargo test --release --test streams -- --ignored --nocapture NAME`.
The first three carry 320,000 writes/s, and no request failed.

| NAME | Result |
|---|---|
| `a_minute_with_a_replica_that_takes_a_tenth` | The others lagged by at most 72 ms |
| `a_minute_with_a_replica_that_takes_nothing` | At most 140 ms |
| `a_minute_with_a_stalled_stream` | At most 262 ms |
| `a_node_loading_4_gb_refuses_every_stream` | It refused all 837,632 opens while it loaded 4.6 GB from tmpfs |
| `a_hundred_thousand_reconnects_leave_nothing_behind` | After 458,672 streams, sockets, streams and credit were back at idle |

**Overload caused no failover** on `f5652e4`. On one 8-core machine, `dev` took 1,152,578 writes/s for
ten minutes of `bench --workload plain --rate 3000000 --duration 600`, and `bench` shed the rest. The map did not
change, no link was reopened, and no answer was wrong. Counting its wait in the client's backlog, the
slowest answer took 6.8 s.

### What failed

Both failures were tests that log compression (4248caa) had left behind.

1. **The simulator failed 10 of its first 51 seeds**, with "malformed bytes". Its tap on the disk
   reads the log's frames itself, and took a compressed one for journal entries. It now decompresses
   them (d418c2a). No check changed.
2. **The 4 GB loading test failed its own check of the size.** Its values were one letter repeated,
   and the log held them in 39 MB. The node had still refused every open while loading. The values
   are now random, and the assertions are the same (1a08ceb).

The author of the compression read both changes, and found them as strict.

### Runs that were superseded

The checks began on `dac2db9`. Then the store changed once more, so they were all started again.

| On `dac2db9` | Result |
|---|---|
| 8 machines, 204 faults | 81.3 M requests, 112,262 changes/s, no violation |
| Seeds 0 to 999,999, with d418c2a | All passed, with the same counts as later |
| Overload at twice the flat-out rate | Stopped after a minute, as too light: the cluster took up to 1.47 M of the 1.83 M writes/s. Flat out, `bench` keeps too few requests in flight to find the peak. |
| Overload at 3 M writes/s | Stopped after 410 s, with the map unchanged |

### Set-up of the final runs

**Eight machines.** The plan and its seeds were those of run 4 in [chaos.md](chaos.md), which had
failed with two late answers. A ninth machine recorded at 220,000 requests/s, and kept asking to move
512 partitions, which completed 31 times. The plan fixes 81 power losses, cuts, delays and capped
disks. The other 123 faults were drawn on the machines, with no seed:

| Fault | Count |
|---|---|
| Kill; pause (5 of these hit the leader); clean stop; stall then kill | 9; 10; 8; 6 |
| Clock forward; back | 11; 12 |
| Empty disk; old disk; corrupt log, checkpoint and Raft log | 11; 10; 14, 5, 10 |
| Failed sync; full disk | 14; 3, of which 2 lasted until the node needed more space |

**One machine.** The 200 faults ran beside the stream tests, and then beside the trials. The load
average was between 20 and 52 at the starts and ends of the runs.

**Overload** ran on a machine of its own, so as not to starve the rest. Its 8 cores also ran the
load. Single seconds ranged from 0.66 M to 1.53 M writes/s, with slow ones at the very end, and the
cause was not looked for. No node passed 853 MiB of memory, nor the eight folders 15 GiB. A failover
would have raised the map's version. This run does not test the 2 s limit, since `bench` counts from
when a request was due.

### Fault tests that their authors had changed

| Change | Judgement |
|---|---|
| 7bf842a: chaos partitions that are only written, or mostly read | Right, and stricter. The model and limits are the same, and at the full rate mixed traffic did not shrink. One thing is looser: in one partition of 13, the trials time reads instead of writes. Such a read needs an established active and a majority too, and every node has hundreds of other partitions. |
| The simulator's last write at 1 ms, for seed 13247 | The reason is right: no system can answer in 43 ms over 30 ms hops and 50 ms syncs. But it sped up every seed, and so was weaker than it had to be. Now only seeds whose reply limit is under four hops and syncs get it (5518fbd). The million seeds ran that way. |
| A precondition in the replication scenarios, corrected before their first commit | The first form is lost, so all but the observers' scenarios were read against their names. None sets up something else. Seven set-ups were only implied, such as data in flight or chunks on disk. They are now asserted, and all held (74c2820). The "consumer" in `half_a_snapshot_is_seen_by_no_reader_consumer_or_restart` shows little, since a learner streams only from the active. |
| The 48-node run syncs its config files ([pacing.md](pacing.md)) | Right, and as strict. It syncs the config's folder and files, and nothing under `data`. |
