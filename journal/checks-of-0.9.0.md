# The checks of 0.9.0

Every tester was a model that had written none of the code, and ran real processes on a shared machine, mostly on four cores.

## Testers

| Part | Finds | Also held |
|---|---|---|
| A record of clients' requests; limits; operators' tools. These three began on 0.8.0. | 18 | |
| Fixes of the port, stops and gateways' sessions | 4, two of them made or worsened by the fixes | A rolling upgrade under load |
| Fixes of users and rights | 4, three of them new | 76 random faults on 3 and 7 nodes gave no old password, right or function |
| Fixes of standbys and tools | 6, four of them new | Standbys and backups begun by 0.8.0 |
| Fixes of events, watches and gateways' files | 2, one of them new | None of 11,000 watches of changed keys passed |
| Fixes of storage, replication and clocks | None | Three upgrades with data on disk, eight rounds of `mend`, and 9,416 timed reads |
| The fixes of four of those finds | 3, of which two are fixed and one is a limit | 85 random rounds of switchovers among three sites, and 66 faults under subscribers |
| Fixes of `recover`, far stops and logins | 1, new | 142,000 jobs under kills, pauses and drains, and nine moves |
| Fingerprints, lookups and collectors | None | 22.6 million checked replies through 149 faults, on real disks and 16 nodes too |
| Overload and the balancer | 2, both new, and fixed | A rolling upgrade at 100,000 writes/s |
| The last fixes of sites, pops, stops and gaps in the log | 4, one of them new. Two are fixed. | 12,343 pops of up to 4 MB through 29 faults |
| At `1c25f71d`: the core at its limits | 2, both new, and no loss | 26 million requests through 230 faults, with 4,096 partitions, bad disks and 18 nodes |
| A record against the promises | 3, two of them new | Five new seeds of the first tester's recorder, with 391,608 requests and 114 faults. 130 more faults under a wider one. |
| Operators' tools and the upgrade | 6, two of them new | Five upgrades of a cluster, its standby, backup and gateway, three with faults. 28 changes of seller with data of seven times the memory. |
| Job queues, and commands on disk | 6, three of them new or worse | 643,000 commands matched Valkey through 28 faults. 49,000 jobs through 16 stops of gateways. |
| Fixes of the salvage, `mend` and sites | 6, two of them new | 61 salvages, 34 mends, and 17 switchovers beside a silent node |
| Fixes of edits, subscribers and stops | 5, four of them new | 271,000 messages, and 295,000 writes through stops |
| Fixes of overload and memory | 1, new | 5.3 million reads through 76 power cuts, kills and disk errors. 11,181 pipelines kept their order. |
| Fixes of K48, `mend` and logins | 3. Two were new losses, so [that fix was undone](bugs/k48-080-sixty-four-elections.md). | 14 salvages, and 5,500 denied pipelines |
| The last fixes of scripts on disk, stops and edits | 2. One was new, and [undone](bugs/new-stop-closes-a-slow-pipeline.md). [The other](bugs/new-queued-edit-undoes-a-later-one.md) is open. | Eight BullMQ workers on a backlog of 75,000 jobs on disk, and 13 faults under cached reads |
| A last record, and the last fixes of eviction and `mend` | 2. One was new, and is fixed. | 142,000 requests through 28 faults, and 660,000 reads through 13 crashes with little memory |

Each find has a report in [bugs/](bugs/README.md). **About one fix in ten brought a new bug**, and CI found three more. Most were where a fix replaced an old check by a new rule that holds only in the common case: one standby, one cluster version, one tenure. So the newest code deserves the next testers.

## The first scripts, on the last code

The 80 scripts of the rank 1 bugs of 0.8.0, and of Y4 and Y11, ran again on `bd7e181b`, ten at a time. 78 passed. That of [Y4's small runs](bugs/y04-dead-indexes-fill-the-memory.md) still fails, in two runs of two. That of a late function load fails in its set-up.

On a quiet machine the demo's figures were like 0.8.0's, in one run each: a p99 of 21 ms at 620,000 writes/s, and a restart that was in step after 2 s. In CI that took 11 s, and beside other work 119 s, with errors.

## The simulators

| Search | Code | Failed |
|---|---|---|
| Data, 6000000 to 6019999 | When about half of the first fixes had landed | 6003815, 6010260 |
| Data, 7100000 to 7106999 | `ca2fc497` | 7105589 |
| Data, 8000000 to 8099999 | `1c25f71d` | 8003800, 8010113, 8066693, 8093633 |
| Data, 8200000 to 8219999 | `13cb5f1c` | 8200190, 8203701, 8207755, 8217917 |
| Control plane, 3000000 to 3081999 | `545fdb96` | 3052596 |
| Standby, 0 to 19999 | `545fdb96` | None |

None lost a write. A seed is another run on other code, so 6003815 and 6010260 were not traced. Their messages are those of the first and the third kind here.

| Seeds | What the trace shows | Verdict |
|---|---|---|
| 8003800 | A read got the `OOM` of a later write. | [Fixed](bugs/new-read-gets-oom.md) |
| 8010113, 8066693, 8093633 | A machine boots 130 to 370 ms behind. Its links are so slow that the answers do not refute that, and it confirms its clock by waiting. Two others then boot, and go back to it. In the last seed that first showed in a change's time. | Holds end late by that much. It is [the kind of 37925](clock-limits.md#why-those-three-cannot-end-on-time), which has an expected failure. |
| 7105589 | One machine freezes for 376 ms. A second boots and hears it. The first then loses power, the third boots, and the two go back to the first's last answer. | [The same limit](boots-beside-a-lost-clock.md#late-ends). The check excuses a frozen survivor only while it runs, and we left it so. |
| 8200190, 8207755 | A machine whose clock is about 90 ms behind counts as running, and others boot beside it. | [A limit](clock-limits.md#the-proofs), by a quick reading of the clocks alone |
| 8203701 | All machines boot through a step of 337 ms, and go back 12 to 27 ms too far. A reply that takes a hold is then not explained. Its values are right, so we infer that the hold starts some milliseconds before it was sent. | [The kind of 5000005214](clock-limits.md#earlier-seeds) |
| 8217917 | A removed node is started again, blank, and a client asks it during a run of planned changes. It gets `TRYAGAIN`. | The simulator's client should not ask a node that is no member. We left it so. |
| 3052596 | During `found`, the founder that campaigns is cut off, and restarts with an older disk. The other two then wait for a leader, it waits for them, and `found` says that the cluster exists. | Open. By our reading those two have voted, but have no entry. No write has been taken, so emptying all three should end it. It was not shown on real processes. |

Seed 5001396 of an earlier search ended with a bad block that was not replaced.

## Mutations

Sixteen entries named a crate that does not exist, so they could never have been noticed. `scripts/mutations --check` now finds each entry's test.

109 ran on `1c25f71d`: those that name a test and were new since 0.8.0, had never run, or had gone unnoticed. **Five went unnoticed:** F5's sole voter and S7's window, as before, and one each of W8, C3 and G4. Each now has a test that notices it. Thirteen new ones that only a simulator can notice have not run, nor have most that were added since.

## Leads

- A checker twice saw `DBSIZE` too high after faults. An instrumented run showed the checker comparing a count with a much later listing. The other case is unexplained.
- On four cores, a hot partition on disk gave `TRYAGAIN slow requests` where 0.8.0 did not. A controlled test showed no difference. One restore test got the same on a machine with six times its load.
- Counting a hash after 60,000 fields have expired takes twice as long as on 0.8.0.
- Beside a replica of 32 MiB and large renewals, one kill stopped a bystander for 6 to 7 s, on 0.8.0 too.
- A gateway warns of a damaged CA file only when it next connects.
- `a_crowd_of_new_costly_connections_does_not_delay_a_newcomer` fails about one run in five on a crowded machine, on 0.8.0 too.
- On shared cores, two recorded runs had `UNAVAILABLE slow requests` around a rebalance, and one took 45 s to become healthy. A quieter run had none.
- After a rack's kill, ten times as many requests lose their connection as on 0.8.0, and the failover takes about 30 ms longer. We guess that the kernel first destroys the process's queues of reads.
- Collectors in forced elections, over 256 checkpoint files, and a first gateway at a standby or after `recover`.
- An overloaded sale with a drain and an emptied node had a gap of 65 s, once. Floods of `MGET`s from disk give a light client `TRYAGAIN`.
- `DBSIZE` took 5 to 15 s to come right during faults. Another tester's 3,200 counts were all exact.
- Restarting a lone gateway ends RQ's and arq's workers. A new gateway says that it is ready while most nodes are still of 0.8.0, and refuses their keys.
- While one node's links are cut, a gateway confirms no subscription. A backup that waits for its site exits with 1 on SIGTERM.
- In an overload, a pipelined `WATCH` takes 0.6 s, against 0.13 on 0.8.0. `chaos sick late-packets` once named its node late, while verdicts waited for room.
- On eight servers, `status` never called the cluster healthy after a fault under the sale, and named an overloaded server.
- `endless_scripts_on_all_partitions` has twice given a bystander `TRYAGAIN` on a very crowded machine.
- While other builds took its cores, one run of CI had `UNAVAILABLE slow requests` beside BullMQ's long scripts, and node-redis took 5.2 s to recover from a freeze, where the limit is 5. Neither is traced.

## Not checked

- No tester has tried the undoing of the stop's 5 s, `mend`'s refusal beside a silent node or in mid-upgrade, `recover`'s further attempts, observers' frames, or a blocked audit log. Nor has one tried `flush` beside hashes, or a full uneven standby.
- No tester has triggered the withheld credit of Y6, or tried Y9, Y11, Y33, Y43, Y50, Y83, K19 or L3.
- Some scripts of 0.8.0 now fail in their set-up, since their users lack `alldbs`. One for Y76 still fails, since it ignores `unfinished`.
- The changes to eviction after `ee214de6` have not been timed, and the simulators' searches are from before the last fixes.
- The long run of `chaos`, `chaos trials`, the full-size tests, a run on two cores, and an installation from a git URL.
