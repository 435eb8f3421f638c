# Listings by a cluster library

## The problem

A library sends `KEYS`, `SCAN`, `DBSIZE` or a flush to each node of its slot map. If that map is old, or a partition moves between two nodes' turns, keys are left out, and nothing says so.
[Three libraries listed 614 of 900 keys](bugs/x53-listings-miss-a-node.md) after one clean restart. We wanted every such listing to be complete or to fail.

**A node cannot tell a good listing from a bad one.** Take a node that has returned. Client A fetched its map while the node was away, and has closed its connections. Client B, on the same machine, fetches one now, from another node than X.
Each opens a connection to X, and sends the same bytes. X must give both the same answer:

| X's answer | A, which omits the returned node | B |
|---|---|---|
| Its own keys | Misses keys | Right |
| An error | Right | Fails, although its answer would have been right |
| The missing node's keys too, or the whole cluster's | Complete | Gets keys twice or more, and a `DBSIZE` that is a multiple |

Knowing which maps the other nodes gave to that machine does not help, since it got both.

## The two designs that were built

| | Guess from the connection's age (0.7.0, `2fa49833`) | Refuse unless every map is the same |
|---|---|---|
| Refuses | A connection that is older than a node's arrival, and each connection once within 10 s of a move | Every library, once a partition may have changed its node |
| An old map with new connections | Misses keys | Fails |
| A node that is first dialled over 10 s after a move, or that has restarted since | Misses keys | Fails |
| A new client after a restart | Works | Fails |
| State | Five times, a list of served partitions, and a timer | None. It is read from the map. |

We first kept the guess, to spare B, and narrowed it to nameless clients too. That left a wrong answer which nobody could notice. The second design won because its failure is loud and has cures:
`CLUSTERSCAN`, `braidstream flush`, and `listings = "unguarded"`.

**Its cost is that development differs from production.** A program that lists passes its tests on a new cluster, and fails for good after the first restart or move, which uneven load can cause too.
A starved machine can cause it in tests too, since a node that is called slow gives up its actives. With three clusters starting at once on three crowded cores, 8 of 21 clusters of eight nodes refused from the start, and none of 27 smaller ones. One at a time, none of 12 did.
We first blamed the first election, but the three logs that we read each had a slow node.
Refusing always would show the difference at the first run. But it would stop every test suite's flush, and the `reset()` of Python's `limits`, where the answer is certainly right. All would then set the option, in production too.

## The condition

A node serves a library if, in its own map, **every partition is in its first epoch, and has its first copy as its active, or no active yet**. A cluster that has only had one node always serves.

| Case | Why nothing is missed |
|---|---|
| The node's map is current | An epoch has one active, and the copies change only after a new epoch. So every map that was given out is this one. |
| The first election | Slot maps are never partial: they list the first copy until there is an active. If another copy wins, there were two maps, and nodes refuse. |
| A later election | It raises the epoch. Maps list the last active meanwhile. A node that had just started used to list the first copy, which might not have heard of any change. |
| The node's map is old | It answers for the partitions that it was founded with, by reads that fail if it has lost one. So a listing is complete if it reaches every founder. |
| The client's map omits a founder | It then lists a node that won a later election. That node's port had the new epoch before its copy could vote, so it refuses. |
| A move between two turns | Each node that answers does so for its founding partitions. The one that lost a partition first refuses. |
| Restarts and upgrades | Epochs are in the map, and have been since the first release. So there is no past to guess, and no new format. A node of 0.7.0 keeps its old rule. |

A restart raises epochs even if every partition returns to its node, and the map does not say who served in between. A flag in the map could, but nearly every restart moves partitions, so it would spare few clusters.

## The flush

`CLUSTERSCAN` with `UNLINK` would leave [half-restored collections](bugs/x77-flush-leaves-an-unfinished-key.md), which no scan shows. `FLUSHALL` on each node, repeated until the map stands still, might never end beside a long rebalance.
So `BULKFLUSH` exposes the step that `FLUSHALL` already had, by slot, and the pipeline of `restore` follows the redirections.

## Options that were only weighed

| Way | Against it |
|---|---|
| Every node answers for the whole cluster | Wrong for `KEYS` and `DBSIZE`, as above. Right for `SCAN`, at N times the work. Right for a flush, but one that an operator aims at one node would then delete everything. |
| One node answers for all, and the others give nothing | A client that lacks that node gets no keys at all. |
| List absent nodes with no slots | Libraries then send commands without keys to a dead node. Added nodes are still missed. |
| Track the last map that each client address was given | It needs a broadcast for each fetch, which races with the listing, and fails with two clients on one machine. |

## What is left

A library must show itself, by its name or by fetching the map on that connection. One that does neither sends the same bytes as `valkey-cli`, which asks about one node and is owed that node's answer.
[Since 0.9.0](bugs/l14-nameless-library-misses-keys.md) only an admin gets that answer.
A user whose rules have `-keys -scan -dbsize -flushall -flushdb` closes that too. A map that a client kept from another cluster on the same addresses is not covered either.
