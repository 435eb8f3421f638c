# `TIME` in a transaction gave the time at which it was queued

Rank 3. Fixed.

After `MULTI`, `TIME`, a pause of 2 s and `EXEC`, the time was 2 s old. An expiry worked out from it was early by as much.

**Found by** an independent tester, a model, comparing with Valkey.

**Cause.** The port made the reply when the command was queued, as it does for `PING`.

**Fix.** `TIME` is a step of the transaction's program, and is told the time at which the rest is evaluated. It came with [K5](k05-time-with-slow-clock.md).

**Test.** `cargo test --test surroundings a_node_that_wakes_to_a_request_for_the_time`, which queues it 300 ms before `EXEC`.
