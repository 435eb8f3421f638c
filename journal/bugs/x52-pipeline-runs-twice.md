# X52: redis-rs and redis-rb apply part of a pipeline twice

Rank 1. Fixed for redis-rb with the manual's settings. One case remains for redis-rs.

**Found by** a tester (a model): 622 of 556,500 jobs were queued twice in 12 drains, with no error.

**Cause.** The node applied a pipeline's head, and answered `MOVED` to its tail. These libraries then resend all of it.

**Fix.** `session/pipelines.rs` sends a plain error in place of one that they would retry. For redis-rs it does so among requests for one slot that arrived together. redis-rb's pipelines have no such shape, so it never gets `MOVED`. It must name itself with `id`.

**What remains.** The protocol does not mark a pipeline's end. If its rest arrives after the head was answered, it looks like a new request. Refusing those would give every redis-rs writer an error in every move.
A redis-rs pipeline whose head is redirected just before its slot arrives at that node is also resent.

**Cost.** redis-rb sees an error at each move. Concurrent redis-rs requests for one slot can too.

**Tests.** The last two in `seats/tests/port/libraries.rs`. The second is an expected failure.
