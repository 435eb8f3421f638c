# The promise check of 0.8.0

A model that had written none of the code listed what the brief and the manual of `121f299e` promise. It then recorded what clients sent and got back while real nodes failed under load, and checked the record against each promise.
It found **no lost write, no seat held twice and no mistimed hold**. It found one wrong order, of a gateway's published messages, and [fixed that](gateway.md#blocking-reads-and-subscribers) itself in `547e1f60`. So that fix has had no outside reader.
A second model made the checks stricter, and [repeated them after the last fixes](#the-repeat). It found no loss either, but three smaller promises that are not kept.

The recorder is written in Python, and shares no code with [`chaos`](chaos.md). It is not in the repository.

## Method

Each scenario had four cores of a machine whose load was 100 to 220, with files in memory. A library shifted the nodes' clocks and delayed their disks, and a relay cut their links.
A round starts up to four faults at once, and the cluster must then be healthy within 60 s.

| Faults of | Were |
|---|---|
| Processes | Kills of one, two or all, crash loops, clean stops, pauses. Gateways too. |
| Disks | Old, empty, damaged, slow and hung ones, power cuts, and late checkpoints with a kill as they catch up |
| The network | Cuts of every shape, one way or both, lost and late packets, broken connections |
| Clocks | Steps, leaps and freezes of a minority, and reboots |
| Operators | Moves, cancels, drains, added and removed nodes, changes of the number of copies, switchovers |

| Scenario | Nodes | Aimed at |
|---|---|---|
| Direct | 6 | Racing holds, scripts, `WATCH`, fields, queues, scans, users, `tail` and backups, and every type beside a Valkey that gets the same commands |
| Gateways | 5 | Exactly once, order, databases, caching and messages |
| On disk | 4 | Two to three times the memory. Half of the writes are holds, some of which are read just before or after their ends |
| Large partitions | 3 | Four partitions, so that a run has several filters |
| Sale | 3 | `bench` at about four times the memory, with the brake on, the encoding threads at work, and workers confined |
| One node | 1 | Values of up to 12 kB, and kills in the middle of rounds. No peer can hide a wrong replay, or a log that was freed too soon. |
| Calm | 4 | One fault at a time, with limits on gaps and errors |
| Two sites | 3 and 3 | Switchovers, with clients writing to both |
| Five copies | 6 | Two nodes or disks at once |
| Storm | 5 | Brief faults with no wait for health |

## Results

| Run | Code | Scenarios | Faults | Outcome |
|---|---|---|---|---|
| A | `121f299e` | All but large partitions and two sites, which ran by themselves and passed | 201 | One message out of order |
| B | `547e1f60`, without LTO | All | 171 | No wrong answer. Limits on time were passed. |
| C | The same, and B's seed | Direct, gateways and calm, with first claim on their cores | 98 | Deaf subscribers at nodes that were not yet added. Every limit on time held. |
| D | The same | Gateways, on crowded cores again | 19 | No wrong answer. Once it stayed overloaded for over 60 s. |

In B a kill cost a gap of 1.3 s, and a pause 2.8 s. One node refused requests after another's disk had hung, and the gateways' cluster was not healthy within 60 s, which ended that scenario after 3 faults.
The machine's load was then about 200. `status` called nodes overloaded that used 2 to 4% of their time, since their tables kept requests waiting for up to 0.9 s. C was made to tell the machine from the code, and points to the machine.
We did not find out whether workers that are confined to a core suffer more from such neighbours than free ones.

The figures are what run A checked, unless they name another.

| Promise | How it is checked | Of | Result |
|---|---|---|---|
| No acknowledged write is lost, and requests are linearizable | One order of each slot's requests fits their times and replies, and ends with a read. Other keys have one writer, who knows what they may hold. | 2.1 million requests | Held |
| Copies are equal | `verify` at the end | Each scenario | Held |
| A transaction or script is one step | The order, and whole changes in `tail` | 21,939 | Held |
| A connection's requests take effect in order | Numbers are streamed onto lists, and each reply names a place | 155,145 | Held |
| A refusal means "not applied", and `AMBIGUOUS` "once or never" | Unique values | 38,167 errors | Held |
| A hold lasts its time within 100 ms, on disk too | Reads just before and after its end | 16,649 | Held |
| So does a hash's field | The same order check | 25,693 requests | Held |
| Holds that nobody reads are deleted | Stale reads at the end | 22,282 | Held |
| A gateway applies a write once, and keeps a connection's order | The lists, with two writers to each | 751,242 | Held |
| Holds and `WATCH` are linearizable through two gateways, which give no `MOVED` | The order check | 55,738 | Held |
| Databases 1 to 15 each act as one server, and do not mix | Lists of the same names in all, transactions across slots, and Valkey's replies | 602,573 | Held |
| A cached value outlives its change by at most 2 s | Clients at every node and gateway cache counters | 117,089 values | Held. The stalest in any run was 1.3 s. |
| Messages and events are committed, single and in order | `tail`, and numbered messages | 242,458 | **Broken once**, and fixed |
| A subscriber that misses a message is disconnected | Within 8 s | 47,877 | Held at members. **Broken in C.** |
| Stale reads show whole states, and never go back | The states that `tail` passed through | 6,615 | Held |
| Scans miss nothing | Keys and elements that last throughout | 1,135 scans | Held |
| Blocked clients lose and repeat nothing | Numbered jobs | 33,884 | Held |
| Every type answers as Valkey does | Replies and contents | 55,774 | Held |
| `WAIT` is truthful, and users' rules hold | Replies | 2,693 and 306 | Held |
| `tail` prints each committed change once | The clients' record | 67,730 | Held |
| A restore has exactly the writes up to its time | The same | 5 restores | Held |
| A switchover loses nothing, and only one site sells | The lists, holds and caches | 13 in B | Held |
| Memory and disk stay in their bounds, `DBSIZE` is exact, and no node exits or panics | Samples, a scan at rest, and the logs | Each scenario | Held |
| A request is answered in 2 s, or 10 s at a gateway | Reply times, less the pauses of its node and of the recorder. A gateway was allowed 12 s. | 265,713 in B | Held |
| One fault costs a short gap, and through a gateway no error | Probes of every partition | 10 trials, and 13 in C | Held. **Gaps were too long in B.** |
| The cluster heals by itself | `status` | 58 rounds | Held. **Late once in B, and in D.** |

## Can the checks fail?

A run falsifies its own record in 29 ways, such as a doubled or lost write, two requests in the other order, a hold that ends 150 ms early, and an invalidation that is 2.2 s late. A, B and C each noticed every way, though a later write sometimes hid a single try.
One more scenario gives all three nodes an old disk, so that the cluster really loses writes. The order check, the check of keys on disk, and the lists of both gateways and direct clients each reported that.

Nothing was falsified for the queues, the collections' scans, the users, the comparison with Valkey, or the bounds on memory and disk.

## What was found

| Found | Outcome |
|---|---|
| **A gateway's message arrived 3.6 s late, behind a later one of its connection**, after the node that carried it was cut off. | Fixed. The recorder met it once, and not again in 26 faults aimed at it, so only the project's own test guards it well. |
| **Subscribers at two nodes that waited to be added heard nothing for 8.3 s**, and were disconnected only when those joined. Nothing bounds that time. | Fixed. A node with no map closes a subscriber, as one that is cut off does. That includes a member that is starting, and libraries connect again. Subscribers to keyspace events stay, since those are the node's own. |
| By reading: a gateway's sharded message can pass its plain ones, on the way to a node's own subscriber. | The manual now says so. |
| A node's `INFO` counts the keys of databases 1 to 15 under `db0`. `DBSIZE` and `SCAN` are right. | Left. |
| After a switchover, `PEXPIRETIME` was 1 to 4 ms later, and came back after the next. | The manual then allowed the link's delay, and the check was given 100 ms. [The repeat](#the-repeat) undid that. |
| Three nodes on five cores, with six times their memory, were offered 40,000 writes/s. After a cut and a kill of all they stayed overloaded until the load ended, 60 s later. Every answer was right. | It looks like [the known backlog](bugs/x85-backlog-outlasts-restarts.md), and we did not trace it. The scenario was lowered to 25,000, and it and two others went on to the next fault if overload was the only complaint. [The repeat](#the-repeat) undid both. |

**The recorder's own mistakes.** It blamed nodes for closing a named library's connection while cut off, which is documented. It blamed a killed gateway for closes that it noticed 100 ms late, and a lone node for its truthful `WAITAOF`. It also counted keys while holds were still expiring.
In a last run, on a trial build, it blamed 44 keys' events that `tail` did not bear out. The five that we traced were of acknowledged holds that came and went behind a snapshot. With such keys excused the record passes, and doubled events still fail.

We also read the newest core for races and lost entries: the slabs, removal from a page, reading images ahead, freeing the log during a round, replay in groups, and the batches of filters. We found none.

## The repeat

A second model, which had written neither the code nor the recorder, read each check that had been loosened after it fired, beside the manual. It changed them before its runs, and nobody has read its changes.

| Had been loosened | Verdict | Now |
|---|---|---|
| The sale offered 25,000 writes/s, for 40,000. | A failing test was made easier. | 40,000 |
| Three scenarios accepted overload as healed. | Looser: an overloaded cluster is not healthy. | Healthy within 60 s, under load |
| Any events passed, for a key that was written behind a snapshot. | A right reason, but too wide. | One stretch of events may be missing from `tail`, and each needs a hidden request that can cause it. |
| Any node could close a library's connection, in most rounds. | Looser: only one that is cut off may. | Only a node that is faulty, or lacks links to a majority, and for 3 s after |
| A connection could close up to 500 ms after its gateway's kill. | A right reason, but it covered the next process too. | Only one that was dialled before the restart |
| A gateway had 12 s to answer. | Looser: the manual says 10 s. | 10.25 s, since it only gives up at 10 s |
| A switchover could move a key's stated end by 100 ms. | Looser: the manual no longer allows any move. | Any move is reported. The order is judged apart from that. |
| A subscriber could be deaf at a node that was not yet added. | That has been fixed. | A violation |

One older excuse stays: a key's events go unjudged if a snapshot has that key, or its partition has several. In E, 0.4% of the events were excused in one of these ways.

Two more fixes landed during run E, so F was made of their commit. Each is one run of all scenarios, on a release build and a new seed. The machine's load was 24 to 86, and other work shared E's cores for its first three minutes.

| Run | Code | Seed | Faults | Requests checked for loss and order | Writes lost, or seats held twice |
|---|---|---|---|---|---|
| E | `c92c091c` | 460819 | 320 | 6.8 million | None |
| F | `a4bcbc87` | 779902 | 332 | 6.7 million | None |

These are all the failures. Every other promise above held in both runs, each noticed all 33 kinds of false record, and no subscriber was deaf.

| Run | Failure | What the record shows | Verdict |
|---|---|---|---|
| F | **The sale was not healthy within 60 s.** | All three nodes were killed during a cut, and one lost its disk. It had caught up within 23 s, but all stayed overloaded, with waits of up to 0.7 s. They were healthy only after the load had ended. Every answer was right. In E the slowest healing took 37 s. | **Not kept.** It fits [the known backlog](bugs/x85-backlog-outlasts-restarts.md), with data of eight times the memory. We took no profile. |
| F | **A clean stop cost one request its connection.** | The node handed over its actives, redirected clients for 500 ms, and exited. A client had sent `WATCH` before the stop, and sent its transaction 1 ms before the close. | **Not kept.** The manual says that a rolling restart causes no error. |
| E, F | **A switchover moved `PEXPIRETIME`**, in 25 of 659 and 35 of 549 groups of keys. | By 1 or 2 ms. With that allowed, every group has an order, and every hold ends in time. | **Not kept**, though [by design](standby.md#deadlines). The manual did not say so. |
| F | Two running nodes closed connections on 63 requests. | A cut parted them from two of the six nodes. A third had restarted, and had no link yet. So they did lack a majority, and logged that they were cut off. | Kept. The stricter check wrongly counts a running process as linked. |
| E | The search for one order gave up. | 20 of those 21 requests had lost their connections. With a higher limit on the search, the same record gave an order in 3 s. | Kept |

**Upgrades** to `a4bcbc87` passed all 121 checks, in one run with clusters and backups of the older releases: 0.7.0 one node at a time and after a crash, and 0.6.0 both stopped and by way of 0.7.0.

## Not checked

| Promise | Why, or what checks it |
|---|---|
| Anything, on the commits after `a4bcbc87` | The last run was of that commit. |
| The brief's four on single streams: isolation, refusals while loading, the exact rollback, and one end message | Clients cannot see streams. We saw only that copies end equal, and that no node logs a violation. See the [stream tests](../docs/testing.md). |
| 700,000 writes/s on 4,096 partitions, and 48 nodes | Our loads were 10,000 to 40,000 requests a second, on at most 1,024 partitions. |
| A disk keeps what it has synced | No sync was real. A power cut held writes back and then killed the process, so none was torn. |
| Cuts between a gateway or a client and its node, TLS, and passwords | See [the earlier checks](checks-of-0.8.0.md). |
| A forced promotion, `vouch`, `mend`, `recover`, forced elections, racks, upgrades, `import` and `export` | The same |
| Steps and slews of most clocks, full disks, `data_limit`, `KEYS` and flushes, real client libraries | Only the project's own tests |
| At a gateway: blocking reads, keyspace events, named users, and that `SIGTERM` leaves nothing in doubt | Only the project's tests and the earlier checks |
| That a cached key is invalidated when it expires, or before the reply to the client's own write | Only the project's own tests |
| That `status` names a slow node, and p99 beside one | We timed only the gaps. |
