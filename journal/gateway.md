# One address, and no write applied twice

## The problem

Of 11 programs that use a plain Redis client, one Valkey server ran all and we ran none. And through four kills, ioredis on its defaults counted 12 sales twice and refused 18 buyers their own seat.
The write survives its node, its reply does not, and the library resends. Stock clients send no request id, so only a process between them and the nodes can end that.

## The gateway is the client port

A gateway is `Port` with a router where a node has its shards. So the parser, sessions, users, transactions, script cache and push-back are the node's own, and the port gained about 100 lines.
Its port is told that one node serves every partition, which made `KEYS`, `DBSIZE` and the flushes cover the cluster with no new code.

| Option | Outcome |
|---|---|
| **Chosen:** the gateway sends programs, and the node trusts them | A node parses nothing twice. But a gateway needs the admin password, and the programs' format now has a version. |
| It sends RESP, and the node keeps a session for each of its clients | Not built. It needs no trust, but a transaction, a watch and a login would live on a node that can die. |
| Nodes forward to each other | Not built. The entry node's death loses the reply all the same. |

## Exactly once: a fence, and no resends

[The design on paper](formats-of-0.8.0.md#gateways) resent a request under its number, and had the partition answer it from memory. That needs a lookup for every request, a floor that refuses old numbers, the epoch in each request,
and a second memory, in the active, of the requests that logged nothing. That last must follow evaluations that are dropped and redone, which a table does not hear of.

Writing it down showed a shorter way. **No number is sent twice.** A gateway in doubt logs a fence, and its reply lists what ran before it. Each request names its fence, so all that is still on its way is dead, on every node and in every later epoch.
That deletes all four mechanisms. The floor only frees memory. It costs one more commit for each partition that had a write in doubt, and one for a partition's first write.

| Case from the review on paper | Now | Test |
|---|---|---|
| A `SET NX` that failed logs nothing, and its first sending succeeds later | The fence stops it. | `a_refused_hold_is_not_taken_by_its_first_sending` |
| One copy forgets a session, and an old one is valid again elsewhere | A fence is logged, and ends the old one on every copy. | `a_late_fence_is_refused` |
| A session is known, and one of its numbers is not | State is lost only whole. Each copy knows since which fence it has missed nothing. | `a_copy_that_has_forgotten_says_so_however_often_it_is_asked` |
| The active dies before it closes sessions after a forced election | The gateway drops its own fence when the map's `forced_epoch` changes. A node sends its map before its answers. | `after_a_forced_election_a_write_in_doubt_is_ambiguous` |
| Observers get replies | They get no notes. | `an_observer_gets_the_very_bytes_of_version_2` |

**Wrong guess:** that a fence could trust any session that it finds. A late fence can open a forgotten session anew, with an empty list, and the next would conclude that nothing had run.
So a fence names the one that its doubts are about, and that must lie within what the copy has seen.

## Order

| Option | Why not |
|---|---|
| One request at a time for each client and partition | A pipeline on one hash tag would get one request through for each commit. |
| A client's queued requests as one program | A script's error, or a limit, would undo the others. |
| The node's chains (rule W9) | `AMBIGUOUS` breaks no chain, so a write can run behind one that is then aborted. |
| A write carries the replies of the earlier requests that logged nothing | It needs that second memory. |
| **Chosen:** flights, in which a request with a write behind it is logged, even a read | See below. |

A request that comes while its client's last flight to that partition is out waits for it, which can double its latency. A read with a write behind it costs a change. An unpipelined client pays for neither.

## What the simulator found

About one seed of six has a gateway. In 1,500 seeds it gave 44,353 replies, and 3,745 fences after a doubt listed 12,370 replies and stopped 2,037 late calls. No seed showed a wrong answer.

| Seed then | Finding |
|---|---|
| 884 | A flight that was refused left again at once, so the timer never found it idle, and a request outlived its 10 s. It also showed 130 requests being sent again for each few that ran. A flight's length now follows the last one's success. |
| 359 | The check assumed that a request is evaluated before it is given up. A dead gateway's call can be later, so its window of time now runs to the end. |
| 49 and 7 more | Sessions outweighed the few hundred bytes that these seeds' nodes have. The simulator leaves them out, as it does the indexes. |

All 14 mutations are noticed: seven by the simulator, by seeds 14 to 304, and seven by the router's own tests. The simulator has no copy that forgets a session at will, and no forced election, so only those tests cover them.

On real processes, with 4 nodes on a busy machine:

| Run | Result |
|---|---|
| 100 ioredis buyers who count and hold, through 112 kills and 28 freezes of 2.5 s, one at a time | 460,164 sales. No error, none counted twice or lost, and no buyer refused their own seat. |
| `chaos --gateway`, 40 faults of any kind | 505,258 replies, all right, and none an error |
| `chaos trials --gateway`: 10 kills, 10 silent failures and a rolling restart | 409,102 replies, the same |

## Blocking reads and subscribers

A blocked client's attempts are ordinary calls, so a pop is exactly once too. The node keeps only its place in line, and says when to try again.
Waking by keyspace events would need nothing on the node, but they come 50 ms after the commit, and keep no order among waiters.

A gateway subscribes at **every** node, and each sends only what begins there. So keyspace events cover the cluster, sharded channels need not be followed, and any node can count all gateways' subscribers, which socket.io relies on.
One home node would have been less to send, but misses the other nodes' events. The price is that any node's stop or return disconnects the gateway's subscribers.

**Wrong guess:** that a sharded message could simply go to its slot's node. A tester froze that node, and a connection's second message arrived behind its tenth, which had gone through the next active. Channels on different nodes need no fault for that.
Now every message of a gateway thread goes through one node, and the slot's node gets a copy for its own subscribers alone. Closing subscribers at each change of route would not do: the late message could reach their next subscription.

**The same wrong guess again:** that one node would keep the order. When the gateway loses that node it takes another, and the first can still pass on what it held. [The promise check](promise-check.md) saw a message come 3.6 s late, behind a later one.
Each message now has a stamp of 10 to 12 bytes: the gateway's thread, and how many links that has lost. A subscriber's process remembers each thread's newest stamp, and closes the subscribers of a message with an older one.

| Option | Why it lost |
|---|---|
| Close the clients that have published through the lost node | Their other writes would be in doubt, which a gateway exists to prevent. |
| Wait before using another node | A frozen node can wake at any time. |
| Number every message | A sharded message goes straight to its slot's node, and so passes plain ones with no fault. That would close subscribers for nothing. |

## Rights behind a cut

A node that is cut off refuses named users. A gateway did not, and it queues requests. A tester cut its links, deleted a user, and 7 s later sent that user's `GET` and `SET`.
Both ran when the cut ended, and the `GET` showed a value from after the deletion.

| Option | Outcome |
|---|---|
| Tell the port that it is cut off, as a node does | Not built. That also sends libraries away, some with `MOVED`, and a gateway's clients have nowhere to go. |
| Trust the rules while any link is up | Not built. After a pause, heartbeats that have waited in the socket make a dead link look alive. |
| Check the rights again as a request leaves the queue | Not built. Named users could then wait out any outage, but the queue holds programs, and the check needs the words. |
| **Chosen:** trust them for 3 s from the sending of a ping that some node has answered | A node's chart comes before its answer, and a node that is cut off closes its links. It costs a named user's request one reading of the clock, which was not timed. |

So named users get `TRYAGAIN` when all nodes are away for over 3 s, or just after the gateway was paused for that long. Other logins wait, as before.
A request that came in those first 3 s can still run under the old rules, up to 10 s later.

## Memory, and clients that delay others

An outside test [took a gateway to 2 GB](checks-of-0.8.0.md#the-gateway) with replies that nobody read. A node frees a reply's memory once that is on the link, so it made the next at once. And the port's budget was a twentieth of the machine.

| Option | Outcome |
|---|---|
| The node keeps its reservation until the gateway's client has read | The bound grows with the nodes, and a node would have to close a gateway's clients. |
| The node holds a large reply until it is fetched | It needs a timeout, whose expiry makes a write ambiguous. |
| Stop reading the link | That stalls every client of the link. |
| **Chosen:** a call names the longest reply that it takes (rule G6) | The table undoes a longer one, as it already does when its own node has no room. The gateway reserves by the node's own budget, and guesses from the client's last replies. A wrong guess costs a second evaluation. |

Blocked clients are exempt: two that were undone in turn could push each other to the back of the line for ever.

A stuck partition did the same harm with requests. They wait for 10 s, and 128 MiB of them stopped the port from starting any. Now a short request may pass that bound, and large ones give up after 2 s. The two were not measured apart.

One thread and five nodes on nine crowded cores, with 8 MiB values. The times are of one other client, which shares the idlers' partition. One run before, and three after.

| Load | Peak MiB before | After | Its median and worst wait before, ms | After |
|---|---|---|---|---|
| 1 client leaves 200 replies unread | 1,805 | 102 to 110 | 68, 382 | 3, 64 to 165 |
| 10 leave 1,000 each | 2,683 | 195 to 202 | 275, 1,671 | 4 to 6, 195 to 780 |
| 100 leave 50 each | 2,705 | 235 to 299 | 1,238, 1,872 | 5 to 14, 301 to 1,816 |
| The 3 s after those have left | | | 1,058, 1,785 | 3 to 4, 104 to 489 |
| 30 send 7 MiB writes to a stuck partition | | 259 to 318 | 16, 5,011, and 3 errors | 3 to 5, 34 to 69 |

The worst waits that remain are not traced. We guess that they are the first flights, of which the table builds every reply before it drops it.

## For operators

`/ready` needs most nodes, and not all: one node's death must not take every gateway out of its balancer. A stop waits for 15 s, where a node waits for 3, since a write that it cut off in a failover would be sent again elsewhere.
A gateway cannot list itself in `CLUSTER SLOTS` unless it is told its address, since a port-forward can change the port. Hence `--cluster-address`.

## Speed

One gateway thread, three nodes on three cores with their files in memory, 1,024 partitions, and `valkey-benchmark` on one core with random keys. The build had no LTO, and builds shared the hyperthreads,
which makes this machine about 1.5 times slower. Three runs; a fourth under `perf` was 5 to 30% worse than these.

| Load | Requests/s | The gateway's CPU a request, µs | The nodes' |
|---|---|---|---|
| 500 clients, unpipelined `SET` | 36k, 41k, 39k | 25, 23, 25 | 63, 42, 45 |
| The same, directly (one run) | 38k | | 52 |
| 50 pipelines of 64 `SET` | 177k, 164k, 150k | 3.8, 4.1, 4.7 | 12, 14, 14 |
| 51 such, directly, with the tool's own hash tags (one run) | 399k | | 5.6 |
| 50 pipelines of 64 `GET` | 441k, 289k, 333k | 2.1, 3.4, 2.9 | 3.9, 5.1, 4.6 |
| 4 pipelines of 256 `INCR` on one partition | 201k, 184k, 185k | 1.7, 2.2, 2.0 | 8.7, 10.4, 9.5 |

One idle client's median `SET` took 0.75, 0.66 and 0.83 ms, against 0.52, 0.43 and 0.38 directly.

A core should pass 80,000 unpipelined requests a second or 400,000 pipelined, and add at most 0.3 ms. That version passed about 40,000 and 250,000 writes, and added 0.23, 0.23 and 0.46 ms.

- Unpipelined, 65% of the time is the kernel's, for one read and one write on loopback. That alone is 16 µs here, so 62,000 a second is this machine's limit.
- Pipelined, the router's maps missed the cache: two B-trees and a queue for each partition, and two allocations a request.
- About 15% went on looking for timeouts in every flow each 10 ms. A partition now looks each 100 ms. The table is from before that, and its gain was not measured.
- Sessions are about 7% of a node's profile, and the relay 6%. The rest of the gap to direct pipelines is not traced. We guess that the tool's tags put each pipeline on one partition.
- A direct client pays one comparison for each program, and a look for notes in each change. That was not timed.

**Wrong guess:** that removing the trees and the allocations would mend that. It gained under a tenth. A request still followed four pointers to cold memory, one after another: lane, queue, flow and entry.
Loading those for 32 requests at a time, in four passes, gained the rest. This is the gateway's CPU a request in µs, in three alternating runs, set up as above:

| Load | Trees | Reused flows, and rule G6 | And prefetching | The kernel's part of that |
|---|---|---|---|---|
| Unpipelined `SET` | 25.4, 26.1, 24.5 | 24.7, 23.7, 24.7 | 24.9, 23.5, 28.2 | 16.4 to 19.2 |
| Pipelined `SET` | 4.35, 4.30, 4.27 | 4.37, 4.04, 3.92 | 3.05, 3.44, 3.32 | 1.0 to 1.2 |
| Pipelined `GET` | 2.92, 3.11, 2.77 | 2.83, 3.17, 3.04 | 2.23, 2.05, 2.28 | 0.55 |

So a core's time is enough for 440,000 to 490,000 pipelined reads, or 290,000 to 330,000 writes. The runs themselves reached 355,000 to 446,000 and 158,000 to 173,000, with the gateway partly idle.
**The aims for writes and for unpipelined requests are missed** on this machine. The kernel alone takes more than the 12.5 µs that the latter allows. A quiet machine and a full build were not tried.

## What stands in the way

- If the gateway itself dies, its clients are where they were without it.
- It has the admin password. For a node to trust it less, the node must check programs, and logins must go to a node.
- The port's own work on a cold connection is most of the 8 µs that an unpipelined request takes outside the kernel.
- A gateway keeps the memory that a burst has left free, within its bound.
- All of a gateway's `PUBLISH`es go through one node, and are not slowed when that node's peers fall behind.
