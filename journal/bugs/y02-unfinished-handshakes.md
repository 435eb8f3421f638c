# Y2: unfinished TLS handshakes take a node past its bound

Rank 1. Fixed.

**Found by** a tester (a model). With no credentials, 15,000 connections each sent 60 KB of a ClientHello. The node took 1,190 MiB, with a bound of 845.

**Cause.** The door bounded the number of guests, and nothing bounded what rustls kept for each.

**Fix.** A port's unfinished handshakes may have received 48 MiB in all. Past that, the one that has sent most is closed, and of equals the oldest. Gateways share the code.

| Option | Judgement (on paper) |
|---|---|
| A timeout | It bounds nothing, since the crowd can dial again. It would also close the slow clients of a storm after a failover. |
| A limit on handshakes that have begun | A storm of ordinary clients over a slow network has thousands under way. |
| A limit for each handshake | A client's chain of certificates can take 16 KB, which is still 240 MB for this crowd. |
| **A budget of bytes** | An ordinary client has sent 2 KiB while it waits, so 24,000 fit, and they go last. |

**Test.** `unfinished_handshakes_that_pass_their_budget_are_closed_and_ordinary_ones_are_not`, in `crates/net/tests/streams.rs`.
