# A watched transaction was resent without its watch

Rank 1. Fixed.

A watched `EXEC` got `MOVED` or `TRYAGAIN`. The library sent `MULTI` to `EXEC` again, with no watch, and two buyers were told OK for one seat.

**Found by** an independent tester (a model), with ioredis and a `drain`.

**Cause.** The port passed the node's refusal on as for any command, and the refusal also ended the watch. The manual said to resend.

**Fix.** A watched `EXEC` that was not applied answers nil (`seats/src/port/session/watches.rs`). Every user of `WATCH` already starts again
after nil, and that `WATCH` gets the `MOVED`. The port looks at the reply's code, not at the node's kind of refusal, so a new kind cannot slip by.

The same mistake was in `WATCH` itself: a refused one watched nothing, and a pipelined `EXEC` behind it ran unguarded. That `EXEC` now [fails too](new-plain-transaction-gets-nil.md).

| Option for a refused `WATCH` | Judgement |
|---|---|
| Fail the connection's next `EXEC`, whatever its keys | A client that follows the `MOVED` leaves this connection behind, and another caller's plain transaction would fail in every rebalance |
| Forget the refusal once a `WATCH` of the same keys succeeds | ioredis retries the `WATCH` 100 ms later, perhaps after the read that it should have guarded |
| Fail the next `EXEC` on that slot | Chosen. A transaction on another slot could not have been guarded by it anyway |

**Cost.** A watched transaction may answer nil once more than before.

**What remains.** An `EXEC` that a library sends [on another connection](new-watch-left-behind.md) is not covered, so `WATCH` is still not safe with ioredis.

**Tests.** `tests/routing/watches.rs` on real nodes (a drain, no majority, a refused `WATCH`): all three failed before the fix.
`a_refusal_never_invites_the_resend_of_a_watched_transaction` goes through every refusal. The tester's case passes with ioredis, after a drain and in a stall.
