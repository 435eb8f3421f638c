# After a long pause, a gateway refuses the waiters that have timed out

Rank 2, fixed. A tester, a model, found it in the fix of [Y47](y47-gateway-waits-too-long.md). No release had it.

**How it showed.** After a gateway's pause of 13 s, every `BLPOP q 1` got `TRYAGAIN`, though the nodes were well. RQ and Celery exit at that.

**Cause.** A waiter's last attempt is dated at its timeout. Since Y47 the router counts its 10 s from that date, so it gave the attempt up before sending it.

**Fix.** A gateway dates each later attempt from when it makes it.

**Test.** `a_waiter_whose_timeout_passes_in_a_long_pause_of_its_gateway_gets_nil`.

**Cost.** If the attempt before it is answered after the timeout, the last one's 10 s begin then, as in 0.8.0.
