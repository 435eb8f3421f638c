# X52: redis-rs and redis-rb apply part of a pipeline twice

Rank 1. Open for redis-rb. One case remains for redis-rs.

**Found by** a tester (a model): 622 of 556,500 jobs were queued twice in 12 drains, with no error.

**Cause.** The node applied a pipeline's head, and answered `MOVED` to its tail. These libraries then resend all of it.

**Fix.** `session/pipelines.rs` sends a plain error in place of one that they would retry. For redis-rs it does so among requests for one slot that arrived together.

**What failed (`12ea3efa`).** redis-rb's pipelines have no such shape, so it got an error in place of every `MOVED`. A tester then saw two thirds of its `zunion`s fail with no fault: it relies on `MOVED` to find some commands' slots. Its fault test also had to ignore that error. Both were undone. Hiding `MOVED` only for slots that have just left the node is untried.

**What remains.** The protocol does not mark a pipeline's end. If its rest arrives after the head was answered, it looks like a new request. Refusing those would give every redis-rs writer an error in every move.
A redis-rs pipeline whose head is redirected just before its slot arrives at that node is also resent.

**Cost.** Concurrent redis-rs requests for one slot can get an error at a move.

**Tests.** The last two in `seats/tests/port/libraries.rs`. The second is an expected failure.
