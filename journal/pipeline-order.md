# No reply makes a library reorder a pipeline

**The problem.** The node ran a connection's requests in order, and refused each by itself. Libraries resend a refused request, so it landed behind those that had run. Kills or pauses were enough, and no program saw an error:

| On 0.7.0 | Seen |
|---|---|
| A deposed active gave a read `MOVED`, and committed the write behind it | redis-py deleted 14 jobs unread in 6 pauses |
| A write got `TRYAGAIN`, and the next one ran. ioredis also resends each `TRYAGAIN` to a random node. | 48 and 77 ioredis pipelines reordered, in two runs that paused the replicas |
| Before the election, survivors sent clients to the dead active. ioredis failed to connect, and dealt the commands out to random nodes. | 33 pipelines in 72 kills |

No check had seen any of it. Both checkers left a refused request out of the order, and no test client resent as libraries do.

## The rule (W9)

1. **A refusal stops what is behind it.** A connection's requests to a partition form a *chain*. A refusal breaks it, and all of it that has arrived gets the same refusal. A whole refused tail is resent in order, so `MOVED` stays `MOVED`, and a rebalance gives no error.
2. **A read that cannot be stopped in time shares the fate of its write** (`ec323120`, restored). It is answered if that write commits in its epoch, and otherwise gets `AMBIGUOUS`.
3. **A connection that has pipelined gets `UNAVAILABLE`** in place of `TRYAGAIN`, `LOADING` and `CLUSTERDOWN`. Libraries do not know the word, and raise it.
4. **`MOVED` names only a node that [has answered since the request came](#a-link-is-no-proof).** Otherwise the request waits for the election, for 1.5 s at most.

The rest of a chain can be in five places: the port's buffer, a batch on its way to the shard, the shard's queues, a result on its way to the link thread, and that thread's waiters.
So a request carries its chain's number, and the shard and the link thread remember broken ones for 1.75 s. When the link thread refuses, it also ends the tenure, which sends results in transit back to the shard.

## Options

| Option | Why not |
|---|---|
| Only the port: hold a refusal until all behind it is answered, and turn it into an error if something ran | No library reorders, but `LRANGE` fails while the `DEL` behind it deletes the job. It also needs a record for each request in flight. |
| Refuse by time of arrival | Dates are in milliseconds, and runs of input within 25 ms share one. A client's own resend could be refused. |
| Refuse until the connection is idle | A connection that many callers share is never idle. |
| Let each inherited refusal break the chain anew | The same: a steady sender always has a request behind the last refused one. Only a refusal of the current chain starts a new one. |
| `TRYAGAIN` whenever nothing behind it ran | ioredis resends each one to a random node, so even a wholly refused pipeline is shuffled. |
| Hold a pipeline for 1.5 s at a partition that is known to be stuck | Replies leave in order, so it would hold up that connection's other partitions (H3). |

These were judged on paper. What remains is input that reaches the node after the refusal: nothing in the protocol marks the end of a pipeline.

## A node that is cut off

It used to answer named libraries with `MOVED`, to members that it could not reach, a different one for each request. That shuffled pipelines by design.

**Wrong guess:** that closing the connection would do for every library. These are seconds until writes resumed after a cut of one node of four, in one to four runs each:

| Answer | redis-py | ioredis | phpredis | redis-rs | node-redis | valkey-glide |
|---|---|---|---|---|---|---|
| Close | 3.3 | 2.9 | 1.4 | 2.4 to 2.8 | **over 60** | **45** |
| `MOVED` to itself | | | | | 2.5 to 2.7 | **over 60** |
| `MOVED` to a member out of reach | | | | | | 2.4 to 2.7 |

The last two reconnect at once, and so never fetch the map. node-redis does after any `MOVED`, and ignores the address, so it is sent to the node itself.
valkey-glide learns only the address. It keeps the guess, which now changes every 250 ms, and not with each request. This is the one exception to point 4. That library reorders batches whenever a node is dead, on Valkey too.

A close is silent only if no write has applied since the connection was last idle, since some libraries resend a whole pipeline after a lost connection.

## The checks

`testing/check` fails any answer behind a refusal of its pipeline and partition, any `TRYAGAIN` with a request behind it, and an `AMBIGUOUS` read with no write behind it.

**Wrong guess:** that nothing behind a refusal gets `AMBIGUOUS`. In seeds 166 and 179 a shard gave up a slow write just as the link thread refused the read ahead of it.
The write could no longer apply, but the shard cannot know that. So the check allows the reply, and demands that the write has not applied.

That demand then found a hole in the fix, in seed 485. A shard answers a slow write with `AMBIGUOUS`, and still proposes its change when the job ends.
The link thread had no waiter for it, so it refused the reads ahead, and the write applied. Such a write now joins the waiters, and gets no second reply.

**Wrong guess:** the first version of `tests/clients/pipeline_order.py` passed on 0.7.0. It paused nodes for 1.2 s, and a node takes 1.3 s to give up on its peers.

| One run each | 0.7.0's nodes | Now |
|---|---|---|
| `chaos record` for 22 s at 10,000 requests/s, through five pauses of 1.4 s | 128 violations | 0 |
| `tests/clients/pipeline_order.py` | Fails, with 3 ioredis pipelines shuffled | 0 of 68,716 pipelines |
| `RPUSH`, `LRANGE` and `DEL`, resent as redis-py does, through 6 pauses | As above | 0 of 103,333 |
| ioredis through kills | As above | 0 in the first 24 kills, but 8 in 101 over five runs, until [point 4 was mended](#a-link-is-no-proof) |

With one part of the rule removed at a time, the simulator first fails at seed 41 (a read's shared fate), 0 (the shard's breaks) and 98 (the link thread's word to the shard).

## A link is no proof

**Wrong guess:** that an open link showed its peer to be alive. [ioredis still reordered](bugs/new-ioredis-reorders-at-a-kill.md) in 2 kills of 101.
To make it frequent, six clusters shared four cores, and twelve workers on each also sent a pipeline the moment that a connection closed. A log of the errors that ioredis handled then showed this, in milliseconds:

```text
 0  the connection to node 0 closes, so a new pipeline goes to a random node
11  MOVED to node 0, 20 times: ioredis splits the pipeline
20  "Connection is closed", 20 times
121 each command goes to a random node, and 11 of them get MOVED to node 1
```

The dead process's sockets close one by one, and a survivor's shard can answer before its link thread has run. So a shard now holds the request until the active has answered a question about the time that was asked after the request came.
Every request already carries the number of that round, for rule T2. If no answer comes, the election does, and the request runs here or is sent to the successor.

| Debug builds | Kills | With a reordering | Pipelines reordered |
|---|---|---|---|
| An open link is enough | 624 | 68 | 201 |
| The first form of the wait | 408 | 0 | 0 |
| The final form | 459 | 0 | 0 |

The first form also had none in 75 drains, 24 pauses and 64 clean restarts. A redirection now takes one more round trip between nodes. Other requests do no more work.

| Option | Outcome |
|---|---|
| Tell the shards of a closed link sooner | Not built. It only shortens the race. |
| Ask all members for each redirection | Built first. One client with a stale map would keep a large cluster asking everyone. Now the active is only added to the next round, unless it has answered already. |
| Wait at a partition with no majority too | 9 of 1,541 seeds failed rule H3, which wants a refusal at once. |
| Wait there for only 25 ms | Seed 448 failed: the request stood behind another of its connection, which waited for its round. Such a partition now refuses, even if its active has a link. |

Asking all also changed the draws of `a_loader_that_outruns_the_uplink_delays_only_itself`, which then met [a known `AMBIGUOUS`](weights.md#what-repeated-runs-corrected). Of 20 seeds, one did so with the wait and one without.

The new draws found an older hole, in seed 1207. The link thread forgot a break after 1.75 s, when all behind it is overdue, but it looks for overdue waiters only every 50 ms. One was confirmed in between, and passed a refused request.
A break now stays while its partition has a waiter that old.

## A node that dies after the redirection

Take two runs that are the same until a node sends `MOVED`. In one the active lives, and in the other it is killed just then. The node cannot tell them apart, so it sends `MOVED` in both, or in neither.
ioredis splits a pipeline at `MOVED`, and after a lost connection sends each part to a random node. Those get single commands on separate connections, with nothing to say which came first. So no reply of theirs can restore the order.

Sending `MOVED` in neither run means an error in every rebalance, or forwarding, after which libraries would not learn the map. So this is a limit. It takes a stale map, as after a move, and then a death before the new active has answered.
The same goes for the unconfirmed reads of a deposed active, which are sent to its successor without a question.

With `retryDelayOnFailover: 0`, ioredis raises the lost connection instead. In 40 kills during rebalances, it then reordered no pipeline and raised 151 of 99,833, where its defaults reordered 4. That was measured before the wait above.

## Cost

- In an outage, programs that pipeline or share a connection see errors which their library used to retry for them.
- Under overload, one overdue request takes its connection's later ones for that partition with it.
- A request is 8 bytes larger. The shard looks for a break only in the 3.5 s after a refusal. Speed was not measured.

## The two limits, looked at again

A review called both of them choices. These are arguments, and nothing was built.

**A late part of a pipeline (L12).** Take a request that reaches a node after it has sent a refusal for the same partition. In one run it is the delayed end of the refused pipeline. In the other the client has read the refusal, and this is its next try. The bytes and their times are the same, for any delay. So a node that is safe in the first run refuses in the second, and since that is a refusal too, it does so for ever on that connection. It could close the connection to end that. But ioredis and others resend unanswered commands on their next one, where the late part looks like a new client's first request, which must be served. So no node can be safe here and ever recover. Refusing for longer only moves the edge.

**A node that dies after a redirection (L13).** A node cannot redirect only the requests that stand alone: by the argument above, it cannot tell one from the start of a pipeline. So any node that ever sends `MOVED` to a stock ioredis can have it reorder, and the one safe way is to forward everything. That exists: a gateway with `--cluster-address` serves cluster libraries, and never redirects. Forwarding in the nodes would be the same design, and would cost every direct client the hop that it connects directly to save.
