# X52: redis-rs and redis-rb apply part of a pipeline twice

Rank 1. Fixed for redis-rb with the manual's `id`. One case remains for redis-rs.

**Found by** a tester (a model): 622 of 556,500 jobs were queued twice in 12 drains, with no error.

**Cause.** The node applied a pipeline's head, and answered `MOVED` to its tail, or the reverse. These libraries then resend all of it.

**Fix.** `session/pipelines.rs` holds back a reply that they would retry, until the requests that arrived with it are answered. If any of those has written, it sends a plain error in its place. A blocking read counts as unanswered until its wait ends.

redis-rb sends a pipeline's requests one by one, and another Ruby thread can pause it between any two. So the connection also remembers what last happened to each slot:

| Earlier on this connection | Now | Reply |
|---|---|---|
| A write was applied | `MOVED` | A plain error |
| `MOVED` | A write is applied | A malformed reply, since redis-rb acts on a pipeline's first error and ignores later ones |

In 12 drains and undoings, redis-rb then queued none of 585,600 jobs twice, and redis-rs none of 1,205,600.

**What failed (`12ea3efa`).** redis-rb got an error in place of every `MOVED`. A tester then saw two thirds of its `zunion`s fail with no fault: it relies on `MOVED` to find some commands' slots.
A connection has never written such a slot at that node, so these now get their `MOVED`.

**A false lead.** The tester's run with redis-rs often stopped because a node did not get a partition back. `status` showed why: the run keeps all its load on that node, which then lends a busy partition, as it should.

**What remains.** The protocol does not mark a pipeline's end. If redis-rs's rest arrives after the head was answered, it is byte for byte a new request. The network must split the pipeline exactly between two requests, and delay the rest past a commit and a move.
redis-rb's rule would stop that, but redis-rs cannot name a connection for its pipelines alone. So every writer would get an error in every move, and a rebalance promises none.
Also open: redis-rb with no `id`, and a redis-rb pipeline that pauses between two slots.

**Cost.** redis-rb with its `id` gets one error when a slot that it has written moves. Concurrent redis-rs requests for one slot can get one too.

**Tests.** Those on pipelines and on redis-rb in `seats/tests/port/libraries.rs`. `a_pipeline_whose_rest_is_delayed_across_a_move_is_not_resent` is an expected failure.
