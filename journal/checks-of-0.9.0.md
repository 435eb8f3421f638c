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

Each find has a report in [bugs/](bugs/README.md). **About one fix in ten brought a new bug**, and CI found three more. Most were where a fix replaced an old check by a new rule that holds only in the common case: one standby, one cluster version, one tenure. So the newest code deserves the next testers.

## The first scripts, on the last code

The 80 scripts of the rank 1 bugs of 0.8.0, and of Y4 and Y11, ran again on `bd7e181b`, ten at a time. 78 passed. That of [Y4's small runs](bugs/y04-dead-indexes-fill-the-memory.md) still fails, in two runs of two. That of a late function load fails in its set-up.

On a quiet machine the demo's figures were like 0.8.0's, in one run each: a p99 of 21 ms at 620,000 writes/s, and a restart that was in step after 2 s. In CI that took 11 s, and beside other work 119 s, with errors.

## The simulator

Seeds 6000000 to 6019999 of the data simulator ran when about half of the fixes had landed. Two failed, and neither lost a write. Both pass on later code, where they may be other runs, so neither is traced.

| Seed | Failure |
|---|---|
| 6003815 | A read got `OOM` with no cause |
| 6010260 | A minority of the clocks moved the lag by 363 ms |

Seeds 7100000 to 7106999 ran on `ca2fc497`. Only 7105589 failed: a minority of the clocks moved the lag to 374 ms, much as in 6010260. It is not traced.

Seed 5001396 of an earlier search ended with a bad block that was not replaced.

## Leads

- A checker twice saw `DBSIZE` too high after faults. An instrumented run showed the checker comparing a count with a much later listing. The other case is unexplained.
- On four cores, a hot partition on disk gave `TRYAGAIN slow requests` where 0.8.0 did not. A controlled test showed no difference. One restore test got the same on a machine with six times its load.
- Counting a hash after 60,000 fields have expired takes twice as long as on 0.8.0.
- Beside a replica of 32 MiB and large renewals, one kill stopped a bystander for 6 to 7 s, on 0.8.0 too.
- A gateway warns of a damaged CA file only when it next connects.
- `a_crowd_of_new_costly_connections_does_not_delay_a_newcomer` fails about one run in five on a crowded machine, on 0.8.0 too.
- Lookups on a hung or failing disk, bad blocks met while taking fingerprints, a damaged log just after it was freed early, and collectors while members change.
- In an overload, a pipelined `WATCH` takes 0.6 s, against 0.13 on 0.8.0. `chaos sick late-packets` once named its node late, while verdicts waited for room.
- On eight servers, `status` never called the cluster healthy after a fault under the sale, and named an overloaded server.
- `endless_scripts_on_all_partitions` has twice given a bystander `TRYAGAIN` on a very crowded machine.
- While other builds took its cores, one run of CI had `UNAVAILABLE slow requests` beside BullMQ's long scripts, and node-redis took 5.2 s to recover from a freeze, where the limit is 5. Neither is traced.

## Not checked

- The fixes of the finds in the last two rows of testers have had no tester. The tests of the fixes that the last row tried were not run without them, though several had been expected failures.
- No tester has tried the last fixes of a stop under pipelines, of `flush` beside hashes, of a full uneven standby, or of the last finds. A connection's first pipeline may still be cut, and replies that a stop holds for 250 ms may make impatient clients resend.
- No tester has triggered the withheld credit of Y6, or tried Y9, Y11, Y33, Y43, Y50, Y83, K19 or L3.
- Some scripts of 0.8.0 now fail in their set-up, since their users lack `alldbs`. One for Y76 still fails, since it ignores `unfinished`.
- Most new mutations, the long run of `chaos`, the full-size tests, and any run on separate machines.
