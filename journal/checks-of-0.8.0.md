# The checks of 0.8.0

Testers who had written none of the fixes tried to break them. They were models.

## Upgrades, disks and operators

These ran real processes of `a4813f5d` on three cores of a crowded machine, with files in memory. So no sync was real, and a reboot was a deleted boot record. The scripts are not in the repository.
The load wrote strings, holds, hashes, sorted sets, sets, lists and streams, and knew which values each could have.

| What | Runs | Result |
|---|---|---|
| The scripts that had shown the bugs of old disks, second clusters, bad sectors, draws, upgrades, marks, `PUBLISH` and waiting workers | 15 | All exit with 0. The upgrade by new machines began from 0.7.0. |
| A rolling upgrade of five nodes from 0.7.0, with data on disk, kills, a step back to 0.7.0, a kill of all and a removal half way | 2, with 49,501 acknowledged writes | No key differs in the cluster or in a restore, nor any string in `tail`. The cluster version became 3, and 0.7.0 then refused the folder. A backup of 0.7.0 restores whole. |
| One of 3 or 5 nodes comes back intact, old, empty or reverted, another has lagged, and a third stays away. With and without `trust_boot_record`, and with spoilt `peers.json`. No `vouch` named a disk that only the operator knew to be old. | 54 | No loss. 0.7.0 lost committed writes at its third such revert. |
| Rolling restarts of 3, 5 and 8 nodes, and each of three racks cut off, paused and lost | 3 | None needed an operator. |
| `found` three times at once, killed at five moments, on emptied nodes, in a read-only folder, through a link, and with spoilt tokens | 10 clusters | Only `--again` founded one twice. |
| Old snapshots at the first addresses, after 75 moves | 6 starts | They sold nothing. |
| Bad sectors in every checkpoint file of one to three nodes, then `mend`, restarts and merges. 7 runs had files of 0.7.0, 6 a bad sector in the manifest, and 6 a stale copy that returned after `mend`, and a backup. | 25, of 1,510 keys | No wrong, old or deleted value. Keys went only with `--accept-data-loss`. |
| `restore --until` around crashes, absent nodes and steps back | 6, with 66 restores | 48 were right, and all 18 of times that came twice were refused. 0.7.0 gave a wrong turn in 2 runs of 4. |
| `wait-for-clock` against a mock of `adjtimex` | 7 | It returns only within 20 ms. No real NTP daemon ran. |

| Found | Outcome |
|---|---|
| `vouch` for an old disk lost a change of the map, though a named peer had the mark that shows it. Where the boot record overruled it, it reported success. | [Fixed](trusting-the-boot-record.md#the-operators-word). With no such mark, a false word still does that. |
| `status` offers `vouch` for folders that are empty or known to be old, and beside a node that had lost its vote before the others died. | Open. The command refuses the first two. In the third it succeeds, and the cluster goes on waiting. |
| In 6 of the 25 runs with bad sectors, a partition needed `force-election`. Half of those had files of 0.7.0. | [Known](gaps-in-runs.md#what-is-left). We traced only repeats of one run: its newest runs had 256 KiB of entries, too many for an outline, and the sectors at both footers were bad. The damage was aimed at indexes and footers. |

Not tried: a process that is reverted as it runs, a real hypervisor, five copies, sectors that fail with `EIO`, and an upgrade with TLS or S3.

## Clients

These ran release builds of `a4813f5d` and `4f848eab` on four cores of a crowded machine, with files in memory. The scripts are not in the repository.

Each write pushed a new number onto a list, and the lists were read at the end. ioredis, node-redis, redis-py and phpredis had the manual's settings, and a plain client never resent.
They sent single commands, transactions, scripts, blocking reads, and pipelines of up to 6,000 writes or several megabytes. Six runs on four nodes had 5.75 million commands and 59 faults:
kills, pauses, cuts, drains, rebalances, restarts, floods of slow scripts, and an upgrade from 0.7.0. The checks did fail on 0.7.0's pipelines and subscribers, and on a list that we had altered.

| Promise | Result |
|---|---|
| An acknowledged write stays, and its reply is right | Kept |
| A refusal means "not applied", and stops what is behind it. No read sees a later write. | Kept in the plain client's 2.19 million commands. Three times ioredis raised `UNAVAILABLE` for its own resend of a write that had applied. The manual now warns of that. |
| A pipeline with no error kept its order | Kept by redis-py and node-redis. **Not by ioredis:** see below. |
| A subscriber hears each message once and in order, or is disconnected | Kept in 874,391 messages, except during the upgrade: two subscribers of nodes that had just started missed about 30 each, and stayed connected. Messages have no numbers until cluster version 3. The manual now says so. |
| A clean stop or a slow subscriber harms no other | Kept. One that read nothing was closed, and the others heard all 12,000 messages. A restarted node closes its own new subscribers up to three times, in its first 0.3 s. |
| BullMQ and Celery lose no job, with the manual's recipes | None of 8,662 and 2,569 was lost or repeated, in 12 kills, 4 pauses and 2 restarts. No worker was killed. |
| A library's listing is whole, or fails | 1,976 were whole, and the rest failed, around a kill, a pause, a drain and a rebalance. `flush` left no key through 10 kills. |
| `script-time=` | Bad values are refused, and the rule survives a restart. Pipelines of slow scripts kept their order, and each refused one had not applied. |
| `import` fails if its source takes writes | It did for five kinds of write while keys expired, from Valkey 9.1 and Redis 8.8. |
| The scripts that had shown the bugs of order and `PUBLISH` | 11 of 13 variants exit with 0. The others are valkey-glide's quirk, and ioredis through kills. |
| 16 programs that do a seller's jobs with stock libraries | All pass on a new cluster, pottery with `watch = "unguarded"`. **After one clean restart, three fail**, as [decided](listings.md): those of connect-redis, django-redis's `delete_pattern`, and the `reset` of limits. |

**ioredis** reordered 3 pipelines in 16 kills. Two traces of other runs showed a `MOVED` to a node that had just been killed, [as suspected](bugs/new-ioredis-reorders-at-a-kill.md). Two more pipelines changed order where the client had also resent after lost connections, and were not traced.
With `retryDelayOnFailover: 0` it raises the lost connection instead, and reordered none in 40 kills, 24 pauses, 24 restarts and 60 drains. Commands that are [not awaited](bugs/new-ioredis-reorders-unawaited-commands.md) change order in most kills.

**The cost of `UNAVAILABLE`.** The same faults ran beside 0.7.0. No client got that error from a rebalance, a drain, a clean restart or a single kill, except publishers on a node that had just started, where 0.7.0 gave `TRYAGAIN`.
In two cuts of 4 s, twelve ioredis callers of single commands got it 204 times, and had seen no error on 0.7.0.

**Wrong guess:** that draws from `TIME` still favoured memory, since keys on disk won only 137 to 148 of 400 with reads of 2 ms. The script's first random number nearly repeats every 5 ms, and so long was its pause between draws.
With a hashed seed they won 501 of 1,000, and with random pauses 490. With a hashed seed and reads of 60 ms they won 497, and on 0.7.0 141.

Not tried: sharded and keyspace subscribers, TLS, five copies, a listing while a node is added, and an import from Redis 8.12, Valkey 9.2 or a cluster.

## What the fixes cost

Every request now passes the rule that keeps pipelines in order, so we timed `aeca3444` in turns with 0.7.0 on a quiet machine of 32 cores:
`scripts/sale BINARY --shape minute --faults none --cores 8 --rate 0`. That is eight nodes flat out for 60 s, with every answer checked. None was wrong.

| | Thousand writes/s | CPU a write, µs |
|---|---|---|
| 0.7.0 | 426, 569, 574 | 18.2, 13.7, 13.6 |
| With the fixes | 558, 577, 564 | 14.0, 13.6, 13.8 |

The medians differ by 1%, which is within the noise. In 0.7.0's first run, which was the machine's first, mapping fresh pages took 25 times as long as in its last. We did not time faults.

## New seeds of the data simulator

A model ran these, in release builds. None lost a write. Both failures are about clocks.

| Build | Seeds | Failed |
|---|---|---|
| `82feffdf` | 200,000 to 205,999 | 0 |
| With `cd7e9f9f` and `dc491156` | 206,000 to 208,999 | 0 |
| With `1db0219f` too | 209,000 to 215,499 | 1 |
| The same | 0 to 2,499 | 0 |
| The same | 5,000,020,000 to 5,000,025,999, about clocks | 0 |
| The same | 3,000,003,000 to 3,000,003,399, with freezes | 0 |
| The same, altered as below | 300,000 to 302,499 | 1 |

| Seed | Lag (ms) | Cause |
|---|---|---|
| 210252 | 1,303 | Two of three boot beside one that froze for 1,025 ms. The slower guess goes back by its answer's delay as well. It passes without `1db0219f`: see [what that costs](clock-limits.md#old-answers-of-guesses). |
| 301564 | 109 | One wall clock of three is always 106 ms ahead, but its first lead is 0. A second goes 168 ms ahead. That is [5000017720's kind](clock-limits.md#earlier-seeds), and `82feffdf` fails it too. |

The altered build gave the simulator's copies a standing, and had every corruption cut a checkpoint file short. Loads then kept [the layers beneath a bad one](gaps-in-runs.md#layers-without-a-run) 8 times, and took an image from the outlines 228 times. No check of the data failed.

An earlier search of the clock seeds had one failure of a disk check. Its seed was not noted, and these did not show it again.

## The last fixes

A model that wrote none of them tried four late fixes on real processes, with a debug build of `b8e49661`. It saw no loss and no wrong answer.

| Fix | Trial | Result |
|---|---|---|
| [Redirections](pipeline-order.md#a-link-is-no-proof) | The three scripts that had shown reorderings | All exit with 0, and on 0.7.0 with 1. ioredis reordered none of 213,296 pipelines in 24 kills, 24 pauses and 24 drains. |
| | New connections to a wrong node, of three or seven, or beside nodes of 0.7.0 | Medians of 0.3 to 2 ms, idle or beside a dead or paused node. The slowest took 114 ms, just after a start. A request for the paused node's key waited up to 0.9 s, and went to its successor. |
| [Outlines](gaps-in-runs.md#layers-without-a-run) | 23 starts of an only copy with spoiled checkpoints, after writes and deletions | Each of 400 keys was right or refused. With the bytes put back, all were right. We did not establish that any damage hit carried entries. |
| | Two rolling upgrades from 0.7.0, each with two nodes taken back in turn | Every key was right and all copies were equal after each of 20 restarts, 5 of them with spoiled checkpoints. |
| `vouch` | 8 true ones after a kill or reboot of all, one with a refilled disk, and 2 for an old disk | The true ones served every write. The false ones failed, and nothing was served until the third node returned with all of it. |

**A script that [keeps its time](bugs/x24-draw-by-time.md) can slow its partition.** Connections sent scripts with replies of 15 MiB ten times a second, read nothing, and connected again when they were closed. Another client sent `INCR` to that partition, with pauses of 5 ms, for 8 s.

| Connections | Scripts read `TIME` | Its answers | The slowest | On 0.7.0 |
|---|---|---|---|---|
| 20 | No | 1,133 | 0.31 s | 1,029 and 0.07 s |
| 20 | Yes | 270 | 0.55 s | 1,097 and 0.05 s |
| 60 | No | 1,182 | 0.05 s | 955 and 0.05 s |
| 60 | Yes | 66 | 0.60 s | 902 and 0.05 s |

These are single runs on one node. None gave an error. One such connection delayed nobody. Beside floods of 1 MiB writes, the slowest answer took 0.4 to 0.7 s, and on 0.7.0 0.3 to 0.6 s.

## Redirections and events, through moves and kills

A model that wrote neither tested `b8e49661` and `090d671d` on four or five real nodes, which shared two cores. 24 clients sent pipelines of up to 24 commands, a quarter of them to a random node.
Each node had a publisher and two subscribers. Four runs, of 345 s in all, had 119 shuffles of 8 partitions in 16, 19 drains, 27 kills, 26 pauses and 10 clean stops, most of the faults during a shuffle.
One run of 40 s on 0.7.0, with 3 kills and 5 pauses, shows that the checks can fail. So did a record that we spoilt.

| Check | Of | Wrong | On 0.7.0 |
|---|---|---|---|
| Each reply agrees with the final data, and a pipeline applies in order with no gap | 3.4 million commands | 0 | 0 |
| What follows a refusal gets the same refusal | The same | 0 | 9 |
| No `MOVED` names a node that was dead or paused from before the request until its reply | 666,000 | 0 | 9 |
| A subscriber hears a `set` once and in order, or is closed within 7 s | 1.2 million | 0 | 1 |
| The same for a message | 269,000 | 0 | 374 |
| A hold's expiry is told once, unless some subscriber was closed about then | 302,000 | 0 | 22 |

A move with no fault closed one node's subscriber to events, once. That is the [stated limit](lost-messages.md#events-in-a-quick-move), so these runs say little about how often `090d671d` helps.
Sharded channels, scripts, network cuts and client libraries were not tried.

Once, just after a kill of one node in five, `rebalance` failed with the advice to run `recover`. The cluster healed by itself within seconds. We did not trace it.

**Seed 712138** failed for a request that was refused in plain moves. It went to a node that had been removed and restarted, and waited there for 1,471 of its 1,500 ms.
The node was then added again, and had no link to the active yet. So it answered `Unavailable`, where it would have answered `Loading`, which the check allows.
We excused that in the check (`eecce2be`), and took it back, since it made the check looser. Nothing was applied, and the refusal says so.
On `4861fee2` this seed and 2934 pass, but only because other changes have redrawn them. Both were refusals, and neither cause is fixed. Seeds 2,700,000 to 2,702,999 passed there.

**`deletions_are_taken_with_a_few_mib_free`** failed once in CI, when its node stopped on a full disk. The filling disk started a round, and the ballast took the space between that round's measurement and its write.

| Set-up | The first deletion | With each checkpoint write a second late |
|---|---|---|
| Fill the disk at once | In 1 run of 4 the log had no room, which is the test's bug. In 3 it waited for a round, which is another test's. | The node stopped, once the round was made to begin first |
| Fill it while the node is paused | Always waited for a round, so this lost | The node ran on |
| Leave 60 MiB, wait for the round, then fill it | The log had no room in 10 runs of 10 | The same |

Its neighbours leave at least 35 MiB, and a round or a merge measures again before each write of about 512 KiB, so by reading they have no such race.

## Mutations

On `3f7c596e` we ran each of the 190 mutations that name a test, one at a time, at optimisation level 1. 188 behaved as expected, among them all 45 new ones. Two old ones went unnoticed, in code that has not changed since 0.7.0:

| Mutation | What we saw |
|---|---|
| S7, a far link has the snapshot window of a near one | The scenario's refill ends at 3,830 ms in place of 3,790, and its bound is 4,200. It no longer depends on that window. |
| F5, a change leaves a sole voter | Not traced. |

Of the 215 others, we ran 11 on `b8e49661`, and a simulator noticed each within 600 seeds. The rest were not run.

## The gateway

A model that wrote none of it tested a debug build from just before it landed. Two gateways and four or five nodes shared two cores of a crowded machine. It saw no loss and no wrong answer.

Three runs, of 305 s in all, had 24 kills, 10 pauses, 7 clean stops, 5 drains and one pause of two nodes for 11.5 s. A gateway was paused 13 times, five of them across a kill.

| Check | Of |
|---|---|
| In pipelines of up to 1,500, with transactions and scripts, each reply agrees with a model or with the final lists. A spoilt record fails this. | 917,210 requests |
| An item is popped once, and in order | 2,009 |
| `BLMOVE` loses and repeats nothing, while 3,833 blocked clients leave | 1,378 items |
| A subscriber hears each message once and in order, or is closed. In two runs scripts sent them. | 5,843 |
| `SCAN`, `KEYS` and `DBSIZE` miss no key | 138 rounds |

One run had errors only from the pause of two nodes, by our reading, and one had none. In the third, single faults cost 5,685 `UNAVAILABLE` and 153 `AMBIGUOUS`, each of them truthful.
The machine's load was then about 500, and a node of another run took 13 s to start. We did not trace them further.
A fourth run, on a build of `724a2239`, checked 714,468 more requests through 38 faults, and found none wrong. It had 534 errors, and one pause of two nodes.

| Trial | Result |
|---|---|
| A blocked client leaves just after its node is killed or paused, or its gateway is paused | The next item stays in the list. |
| 23 commands from two limited users, and with no login | No right was gained. Withdrawn rights stop a blocked client and a subscriber. |
| Two nodes of five die, and 20 clients flood a stuck partition | A client of another partition got no error, and waited 0.46 s at most. |
| Then six elections are forced | All 15,889 replies held. Of 21 `AMBIGUOUS` writes 6 had applied, once and in order. No acknowledged write happened to be lost, so that case is untested. |
| A gateway is paused across a kill, while 1,152 other gateway threads write, which should push out its session; twice | 578 writes were `AMBIGUOUS`, and none of them had applied. The other 23,072 were right. |
| Pipelines of 100 writes, each behind a read of 30 kB, through 16 kills | Every count was right. One pipeline's end was refused, at that load of 500. |
| A client asks for an 8 MiB value 200 times, and reads nothing | **The gateway grew from 70 MB to 1,050 MB**, where a node did not grow. Eight clients with 1,000 requests each took it to 2,120 MB. |
| Ten such clients | Another client of their partition got 5 answers in 4 s through the gateway, and 386 directly. It took 6 to 8 s to recover after they left. A client of another node waited 0.06 s at most. |

A node holds a large reply's memory until the reply has left. By our reading a gateway takes replies from its links regardless, which frees the node to make the next. Not tried: TLS, network cuts, keyspace events, flushes, and a gateway's own death.

**The simulator's two allowances** loosen no check of direct clients. A table with no sessions has none to leave out of its memory, and only a gateway's writes of unknown outcome get the longer window of time.
Each of those still explains at most one change. But no seed counts sessions against a memory limit, and none checks that an `AMBIGUOUS` write stays ahead of its connection's later ones.

## The gateway through cuts, and `vouch` again

A model that wrote neither ran a release build of `efac1a78` on eight crowded cores, with files in memory, and TLS on both sides. Each gateway had a network namespace, so a link could be cut one way or both. The scripts are not in the repository.

| Trial | Result |
|---|---|
| Two gateways, with pipelines, transactions, scripts, blocking pops, subscribers and listings. 39 faults: cuts of up to 12 s, also across kills and drains, a gateway's death, stop and freeze, restarts of all nodes, and forced elections. | 697,950 replies to pipelines agree with the final lists. No item was popped twice, and no listing missed a key. A spoilt record fails. Our check blamed four subscribers of a gateway that was frozen for 11 s, which closed them as it woke. |
| 98 `FLUSHALL`s in the middle of a pipeline, through 15 faults | Each deleted all that came before it, and nothing after. |
| A forced election and a `recover` that did lose writes | The gateways went on, with no duplicate, reordering or later loss. |
| `WATCH` through a kill, a cut and a drain | All 24 touched keys stopped their `EXEC`. |
| 100 ioredis buyers, through 15 kills, freezes and cuts, without TLS to the gateway | 14,504 sales, and no error |
| A user is deleted behind a cut | **It still read and wrote.** [Fixed](gateway.md#rights-behind-a-cut). |
| 11 more faults, on a debug build with that fix | **One sharded message came out of order.** [Fixed](gateway.md#blocking-reads-and-subscribers). |
| A password is withdrawn behind a cut | The gateway still takes it, which is a known issue. |
| 87 clusters of 3 to 5 nodes stop at once, or all but one. One or two nodes stay away, and another has a disk that is old in whole or in part, reverted, empty, swapped or intact. The operator vouches as `status` says, but only for intact disks. | No loss, and each healed once its missing nodes returned. |
| 39 such, with a `vouch` for all that `status` names | Three lost writes, as the manual warns. We had aimed those at 120 ms that only the missing node and the reverted one had. |

**`hidden_channels_do_not_change_a_users_list_of_channels`** failed once in CI, and never alone. A process has one set of subscribers, so under `cargo test` another test's cut closed this one's.
Beside the three tests that cut a port off, it failed 61 runs of 150. Now that they take turns, it failed none.

## The core, from outside

Somebody who wrote none of it tried a release build of `efac1a78`, on a machine of 32 cores whose load was 80 to 200.

**`chaos --faults 200 --rate 80000 --seed 10968` got to its end, and failed on time limits only.** It had 211 faults and 138 million requests. No answer was wrong, and all 4,096 partitions ended with equal copies.

| Violation | What the kernel's scheduler showed, in spans of 10 s |
|---|---|
| Four gaps of 4.7 to 7.4 s, with errors, while most or all nodes had an impostor | Those are up to eight more nodes on the same nine cores. No core idled, and workers waited for one 3 to 5 times as long as they ran. The median of the run was 1.9. |
| One such gap of 2.7 s | Nothing unusual. Not explained. |
| 55 answers took up to 2,079 ms | 31 came in one of those gaps. The other 24 came beside a paused leader, a damaged checkpoint and leaping clocks, and were not traced. |

So we blame the machine for most, but only a quiet one can prove it. A first try, at a lower priority, got 1.0 to 2.3 cores for all its nodes, and ended after 8 faults because they stayed overloaded.

**Another recorder** checked holds, pipelines, queues, events and `tail`, and compared collections with Valkey. Nodes had 16 or 32 MiB of memory, and up to six times as much data.
Five runs of a minute had 85 overlapping faults and 880,000 requests: kills, pauses, drains, power cuts, and slow or old disks. It found no lost write, no wrong order and no mistimed hold.
It did flag closed connections. Those that we traced were closed by a node that was cut off, as [documented](../docs/clients.md#errors-and-resending).

**A wrong guess.** One run had six answers of 2.0 to 2.05 s, and we suspected that a request behind `WATCH` was dated anew. It is not. That recorder's slow disk also delayed the boot record, which the links write themselves since it belongs in memory.
With that left out, the same seed's slowest answer took 1.8 s. So a boot record on a slow disk stalls its node whenever that saves its proofs.

## The standby, databases, `export` and caching

A model that wrote none of them followed the manual, with a release build of `4f36a163`, and then a debug build with its fixes. Each site had three nodes, 16 partitions and its own CA, on crowded cores with files in memory.
The scripts are not in the repository. We did not spoil a record to show that their checks can fail.

| Trial | Result |
|---|---|
| 52 switchovers, with clients writing to both sites. In most, the command, the follower or a node was killed, or the command or a whole site was frozen, or a second command or a `--cancel` ran. | All 78,249 acknowledged pushes are at the place that their reply named, and no refused one applied. Sales changed sides exactly 52 times. None of 1,104 holds was taken again early. A user, a function and database 3 arrived. |
| 9 switchovers under one gateway for both sites, each beside a frozen second command | 28,257 `INCR`s counted with no gap, repeat or error, and the slowest took 0.46 s. A cached key was invalidated each time. |
| 8 promotions: beside a frozen, a killed and a running source, and with a frozen follower. Then the list, and the way back. | The standby plus the list always gave the source's acknowledged state. Lists of changes had nothing needless. Lists of keys had up to 8 keys that both sites lacked. After the way back no key differed. Holds were 1 to 16 ms late. |
| 22 commands that name another database's stored keys, or list keys, at a node and a gateway. `SORT`, functions, transactions and events as limited users. | No key was seen or changed without the right. |
| `export` beside a gateway's write or a function's, to a full Valkey, to one with too few databases, and from a standby | Each fails, and says why. |
| Cached reads beside `RESTORE`, `SORT STORE`, a function, a flush, a rename, expiries and frozen nodes | Each was invalidated. |

| Found | Outcome |
|---|---|
| **`export` said `exported 3028 keys` to a Valkey that had evicted all but 1,320.** | It now compares each server's `evicted_keys` and `run_id` before and after. It also compares their counts of commands, so another client's write or deletion there fails it. |
| **`export` left out a function that was loaded meanwhile**, and succeeded. | It now compares the libraries too. |
| With a CA for each site, as `init` makes them, a lost site could not follow again. That `follow` reads both sites' links, had one certificate, and hung in silence. | `--node-link-tls` gives the second. |
| A frozen `switch` waited 59 s for a standby that had taken over. | Found by a seeded test too, and fixed in `477f91a9`. |
| A cached `SORT_RO` stays stale when a key that its pattern names changes. | The manual now says so. |
| A user of one database who may send `FUNCTION LOAD` changes the libraries of all. | The manual now says so. |

Not tried: cut links, other than by freezing, clocks that differ, data on disk, and caching in a real library.

## Upgrades and the newest features

A model that wrote none of it tested a release build of `121f299e`, on five crowded cores with files in memory. **It saw no loss and no wrong answer.** The scripts are not in the repository.

### Upgrades

The old release wrote 54,000 keys of every type, small and large, with expiring fields, stream groups and 42,000 holds. Nodes had 16 MiB of memory, and three to four times as much data.
Three writers changed all types throughout, beside `bench` at 1,500 writes/s. Each write also went to Valkey, as the model. The old `tail` and `backup --follow` ran across the upgrade, and were then replaced.

| From | Steps | Faults |
|---|---|---|
| 0.7.0, with TLS, and with 32 or 4,096 partitions | One node at a time | Each new node's first three starts were killed. Half way: a kill of an old node, of a new one, and of all. |
| 0.7.0, with plain clients | All at once, after a kill of all | The same first starts |
| 0.6.0, with TLS | All at once, after a clean stop | The same |
| 0.6.0, with TLS | To 0.7.0 and on, one node at a time | None |

Each cluster then lost a disk, and had all its nodes killed. Five things equalled the model, in every key, expiry and element: the cluster, the replay of `tail`, a backup that only the old release wrote,
and the followed backup before and after the upgrade. Deleting one field fails that comparison.
In each run `tail` showed about 32,000 old keys expire, nearly all of them unread. None was early. The median was deleted 0.5 s late, and the last up to 12 s, where all nodes were down for about 10 s.

Two earlier runs failed for faults of the script: it used the old `bench`, which takes `UNAVAILABLE` for a wrong answer, and it read keys as they expired.
In a mixed cluster, functions, gateways, standbys, `export` and the new rules are refused with the reason. Replacing the last old node by a new machine also ends the upgrade.

### Features

| Trial | Result |
|---|---|
| 17 kinds of client certificate, and none, at a node and a gateway. Among them: another CA of the same name, expired, not yet valid, a server's, two names, and built-in users' names. | Only valid ones with a user's name logged in. A TLS session did not resume after its certificate expired, or its CA was withdrawn. |
| Users that are turned off, demoted or deleted; named admins; 3,000 failed logins and as many denials | Rights ended as documented. The log had no password or value, a key's name could not forge a line, and the floods were counted exactly. |
| Caching in the plain and `OPTIN` modes, at four nodes and a gateway, each in a network namespace. 94 faults: kills, freezes, drains, and cuts one way or both. | Of 34,935 cached values that a write overtook, the stalest lasted 0.96 s. A client's own frozen process was excused. Dropping 1% of invalidations fails the check. |
| Functions through kills of all, a lost disk, absences, cuts, backups and a drop | Every node and restore had the latest libraries, and a restore beside a clashing one failed. A node that is cut off confirms no change. |
| `RESTORE` of 31,400 damaged payloads with right checksums, and 31 made by hand | No panic, and no refusal changed the key. The 10,774 that it took came through `verify`, a restart, a backup and `export`, and Valkey took each one's `DUMP`. Of the streams, 20 then read otherwise than on Valkey, and 39 did after use. The eight that we read differed only in a counter of 2^63 or more, or in the key that an error names. |
| 46 switchovers, 2 cancelled ones and 9 promotions, with data on disk. Links were cut for 1 to 20 s, one way or both, within a site or between it and the follower, the command or a gateway. 28 cuts were aimed at the pause. | Of 106,986 acknowledged pushes, switchovers lost none. Promotions lost 14,081, and `lost` listed each. No refused one applied. The follower fenced the old source within 2.2 s of the cut's end. |

### Stock programs

| Programs | Result |
|---|---|
| Django, Dramatiq, express-session, Laravel, redis-py and Sidekiq, in database 1 | Pass unchanged |
| RQ and arq | Pass as a user with `watch=unguarded`. The login `watch` is not enough. |
| Socket.IO through two gateways behind haproxy; a cluster client at one address; node-redis's cache; functions; twelve everyday commands | Pass |
| 100 ioredis buyers at a gateway, through 67 kills, 67 freezes and 66 drains, one at a time | 1,515,176 sales, with no error, duplicate or loss |
| 2,500 workers that wait on 100 queues | All still wait. |
| 1,000 such workers, with 50 jobs a second | On quiet cores each job is taken once, within 11 ms. On crowded ones the workers got 4,184 errors, and 33 pushes failed. |
| Jedis 5.1, and redisc 1.1 | Pass the flow, its faults and the TLS examples, with 22,088 holds |
| Prometheus's Redis exporter | **Fails**, since `INFO` says `expires=-1` |

A count of the keys with an expiry needs a new number in each change and run. Memory alone is no estimate, since eviction takes sold seats first, and the runs' lists of deadlines include keys that were replaced. So it stays unknown.

### Found

| Found | Outcome |
|---|---|
| An upgraded cluster had no `gateway` folder, and its operator had to write three files. | `certs reissue gateway` writes it. |
| A node that fell silent during a switchover's pause made that last 11 to 13 s, in five trials of seven. One that was already silent made it 2.1 to 2.4 s. | A known issue, with no test. By our reading, the command waits out one timeout for that node. |
| A library past the limit of 1 MiB was refused for the size of users' rules. | The error names both. |
| The manual revoked a certificate with `CLIENT KILL`, which reaches one node. It also gave `bench` flags that it lacks. | Corrected |
| A gateway that is cut off can say that a library exists, or does not, by its old map. | Left. It changes nothing then. |

On a build of `4b147e00`, which has the later fixes of start-up, the four upgrades passed again. So did the functions, 15 more faults of caching, and 6 more changes of site.

Not tried: upgrades with five copies, from before 0.6.0, with backups on S3, or on real disks through power cuts; sites whose clocks differ; caching with `OPTOUT` or at its memory limit; and the audit log as JSON.

## A review before the release

These ran real processes of a release build of `9c6b4262`, on five cores of a crowded machine, with files in memory. A preloaded library hung syncs, or added 300 ms to each. The scripts are not in the repository.
Six writers read each acknowledged value back at every node, which had to give it or refuse. None of 27,000 writes was lost, and none of 110,000 such reads was stale. Most rows ran once.

| What | Result |
|---|---|
| A disk of five nodes hangs, a peer restarts, and a user is deleted | **The hung node went on honouring that user**, and gave out its old slot map. See below. |
| A rolling restart of three nodes beside a slow disk | No operator. Writes paused for 1.5 and 4.2 s, and on `121f299e` for 1.2 and 3.1 s. |
| All three reboot with slow disks | They served after 30 s, and on `121f299e` after 27 s. |
| Kills at five moments of a slow disk's wait for a registration | No operator |
| Of three nodes, one hangs and another restarts | No writes until the disk returns, as on `121f299e` |
| After a move, a folder lacks its `raft` folder or label, has an old or cut label, or is old or empty. A node misses 18 starts of a peer, misses a move and loses its Raft file, or hangs through a move and is killed. | None was fenced, and the copies were equal. |
| Six nodes: three pairs reboot in turn, two rolling restarts, and a reboot of all | No operator |
| `restore --until` after a rolling restart, a reboot of all, and two new disks of three | Right. It asked for `--trust-clocks` only once the third node had restarted too. |
| `new-ca` with an empty key, and another cluster's | Refused, with `ca.pem` unchanged |
| `export` beside `DEL`, `FLUSHALL`, a script, `SWAPDB` and `GETEX`, and beside expiries | It fails for all five, and passes beside expiries. |
| A standby's source goes back to an old folder, and has 68 elections | `follow` refuses, and the standby keeps its only copy. |
| Messages through a gateway, while nodes freeze 12 times | All 207,382 were heard in order. On `121f299e`, 11 of 172,488 were not. |
| Eight ways around Celery's exception for `WATCH` | No other key can be watched. A transaction that watches a hash whose name ends in `unacked`, and deletes from it, may write other keys too. That is unguarded, as Celery needs. |

**The hung node.** A registration waits for the disk, and every later map waits behind it. Peers name each new map only to a member that is down, so the node was not always cut off. `121f299e` was right.
Now a node whose disk has held up a map for a second counts as cut off. Naming every map to every peer would do too, but would also cut off a node that is only short of CPU. So a restart beside syncs of over a third of a second can now send that node's clients away for a moment. We did not time that on real disks.

We also read how [workers help each other](backlogs.md), and found no race. Two turns of one shard can now overlap without a slow job. But a job owns its tables, and all else, the sending of results included, happens under the shard's lock. Only a stage's owner hands it over, between cycles, so nobody helps a loop.

**`chaos`, with that fix.** None of three short runs of all kinds passed, at 1,500 requests/s and 4,096 partitions. None showed a loss or a wrong answer, though only the last got as far as checking its whole history.

| Failure | Cause |
|---|---|
| Five nodes drew five copies, and a move was refused, since no node lacked a copy. | The tool's. Give `--copies 3`, or more nodes. |
| After `kill-all-old-disk` with five copies, no partition waited. | [The check was wrong](replaced-tests.md#a-second-reading-of-all-changes-since-121f299e). It passes now, with three copies and with five. |
| Impostors' trials showed gaps of 9 s, about their whole length, with no error. | The same on `121f299e`. Probably that rate leaves some partitions without a write: with 256 partitions the gaps were under 0.8 s. We did not trace it. |
