# A pipeline's read is refused while the write behind it succeeds

Rank 1. Fixed.

`INCR k; GET k; INCR k` was answered `n, MOVED, n+1`. Libraries resend only the read, which then sees the later write. With redis-py, `LRANGE` gave `[]` and the `DEL` behind it gave 1.

**Found by** a tester of the clients (a model), who paused nodes for 1.2 s.

**Cause.** A deposed active gave up its unconfirmed reads at once, with `MOVED`. It went on waiting for its logged writes, which the new active could commit. More generally, a refused request did not stop those behind it.

**Fix.** [Rule W9](../pipeline-order.md). Its first part, `ec323120`, was undone for 0.7.0, because it gives reads `AMBIGUOUS`, which `chaos` rejected and the simulator allowed. The two now share that check.

**Cost.** Such a read waits for the write, within the usual 2 s, and so do the partition's replies that are queued between the two.

**Tests.** The simulator and `chaos` fail any answer behind a refusal. `tests/clients/pipeline_order.py` runs ioredis and redis-py through pauses and kills.
