# Asking fewer members for the time (rules W6 and T4)

[docs/time.md](../docs/time.md#ten-members-or-more) describes the result. [Asking first](ask-first.md) stays. Models did all of this work.

## The problem

Every round of questions went to all members, so a timer kept rounds 2 ms apart for every 8 of them. One client's `GET` took 1 ms on 8 nodes and 10 ms on 48.
A read then waited for a second round trip, a ping, which also went to every peer. In an on-sale most requests are reads or refused holds.

## The three changes

1. **The answers about the time confirm a read** (`b75d807`). A replica closes its stream before it promises a newer epoch, so its answer on an open stream shows that
   no other active had committed when the request came. Only the partition's copies that were not asked are pinged.
2. **A round goes to a bare majority and a spare** (`b16a889`), with no timer. Doubt or a late answer brings a round to all.
3. **From ten members on, five witnesses do**, within a lease from most members.

## Choices

The options that lost were reasoned about, and not built.

| Question | Chosen | Rejected |
|---|---|---|
| Which replies still need a ping? | Those that say that a time has come: `PTTL`, `TIME`, and a key found overdue by a request that logs nothing. | None: that time may have been read after a failover. |
| How do questions ride on other frames? | Links that are sending anyway are preferred. | Adding the question to every frame: each answer is a packet, and takes the send period's turn from an acknowledgement. Letting answers wait too would widen the readings that steer the clocks. |
| Who is asked first? | The nearest, in steps of 4 ms. Then the copies of the first two partitions that wait. | Any members: on 48 nodes, four reads in five would need the ping after all. |
| What spaces the rounds? | The next waits for the last one's answers, but at most 2 ms. A quiet client has no round under way. | One round at a time: between regions that adds half a round trip. |
| What bounds do witnesses give? | They span all five clocks, so one right clock is enough. | Three of five: three wrong machines would then do. |
| A witness disagrees, and the spare agrees | The lease ends. | Going by the other five: that one may have the only right clock. |
| When does a lease begin? | At the last time that was witnessed before its question. After it has ended, it thus takes two rounds to all. | The node's own clock at the question: a leap and then a freeze would lengthen it. |
| How long is it? | 3 s, which a busy node's routine rounds renew up to 120 members. | Growing with the cluster: `recover` would depend on the old side's map. |
| Routine rounds | Unchanged: 40 questions a second for each node, at any size. | Spreading them over the pause: no majority would answer any one round. |

## What it costs

- Five machines that go wrong alike can break the promise about holds until a routine round notices.
- Five that are cut off together can serve for one lease. `recover` waits for that if its map has ten members or more. `force-election` does not.
- An absolute expiry on a large cluster is evaluated twice, since only the first evaluation shows that it needs most members.
